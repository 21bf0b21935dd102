//! Which edition of the pool file may follow which.
//!
//! Invariants:
//! - A file that was made from an older copy follows no later one, so it undoes nothing.
//! - An edition follows all that came before it, so a ledger that is restored to any of them takes it.
//! - A key keeps its role and its cell for good. A gateway's keeps its seat too, by which receipts, records and tickets
//!   name it.

use super::{Peer, Pool};
use crate::{Cell, PublicKey};

/// Why a pool file cannot follow the one that a pool has.
#[derive(Clone, Debug, PartialEq, thiserror::Error)]
pub enum BadEdition {
    /// It was not made from that one.
    #[error("the pool has a later file")]
    Outdated,
    /// None of them could start from it.
    #[error("a pool's number of verifiers cannot change")]
    Verifiers,
    /// This field is the same for as long as the pool lasts.
    #[error("a pool's `{0}` cannot change")]
    Fixed(&'static str),
    /// What it says of the model would fit no folder.
    #[error(
        "only `hearthmesh change-model` can change `model`, `manifest`, `width` or `reference`"
    )]
    Model,
    /// Its nodes could not sign or open what they have to.
    #[error("only `hearthmesh rotate` can change `evidence`, `former_evidence` or `secrets`")]
    Secrets,
    /// A gateway or a verifier has another place in its list.
    #[error(
        "{0}-{1} must keep its place in the list; only the last gateway can be taken out, as the runbook says"
    )]
    Seat(&'static str, usize),
    /// A key is in another cell, or has another role.
    #[error("no node can move to another cell or role")]
    Cell,
    /// A key has gone with no trace.
    #[error(
        "the file lacks the key {0}, as an old copy would; if you took that out yourself, add it to `former_keys`"
    )]
    Dropped(PublicKey),
    /// A replaced key is in use again.
    #[error("the key {0} was replaced, and cannot come back")]
    Revived(PublicKey),
}

impl Pool {
    /// Whether it may follow `other`.
    pub fn succeeds(&self, other: &Self) -> bool {
        self.check_succession(other).is_ok()
    }

    /// Whether it comes after `other`, and could bring back no key that `other` has replaced. That is all that
    /// is known of any two that the ledger has saved.
    pub fn is_later_than(&self, other: &Self) -> bool {
        self.check_order(other).is_ok()
    }

    /// Fails unless it may follow `earlier`.
    pub fn check_succession(&self, earlier: &Self) -> Result<(), BadEdition> {
        self.check_order(earlier)?;
        // Some of the editions between them were held to no more than that.
        if earlier.lineage.is_empty() && earlier.edition < self.last_edition_before_format_3() {
            return Ok(());
        }
        if !self.descends_from(earlier) {
            return Err(BadEdition::Outdated);
        }
        if earlier.keys().any(|it| self.lists(it) && self.duty_of(it) != earlier.duty_of(it)) {
            return Err(BadEdition::Cell);
        }
        if !self.keeps_secrets_of(earlier) {
            return Err(BadEdition::Secrets);
        }
        if self.stages != earlier.stages {
            return Err(BadEdition::Fixed("stages"));
        }
        self.check_models(earlier)?;
        check_seats("gateway", &earlier.gateways, &self.gateways)?;
        check_seats("verifier", &earlier.verifiers, &self.verifiers)?;
        if let Some(key) = earlier.keys().find(|it| self.has_dropped(*it)) {
            return Err(BadEdition::Dropped(key));
        }
        // A file of format 2 may list a key that it also calls replaced.
        let was_both = |key| earlier.lists(key) && earlier.is_replaced(key);
        let is_revived = |key: &PublicKey| self.is_replaced(*key) && !was_both(*key);
        self.keys().find(is_revived).map_or(Ok(()), |key| Err(BadEdition::Revived(key)))
    }

    /// Whether it still bears the signature of `signed`.
    pub fn is_edit_of(&self, signed: &Self) -> bool {
        self.text.lines().next() == signed.text.lines().next()
    }

    /// Notes the nodes that were taken out of `earlier` by hand as replaced in routine.
    pub fn retire_dropped_nodes(&mut self, earlier: &Self) {
        let relay = earlier.relay.as_ref().map(|it| it.key).filter(|it| self.has_dropped(*it));
        self.former_keys.extend(relay);
        for key in earlier.gateways.iter().chain(&earlier.auditors).map(|it| it.key) {
            if self.has_dropped(key) {
                match Peer::index_in(&earlier.auditors, key) {
                    Some(_) => self.former_auditors.push(key),
                    None => self.former_keys.push(key),
                }
                self.routine_keys.push(key);
            }
        }
    }

    fn check_order(&self, earlier: &Self) -> Result<(), BadEdition> {
        if self.root != earlier.root {
            return Err(BadEdition::Fixed("root"));
        }
        if self.verifiers.len() != earlier.verifiers.len() {
            return Err(BadEdition::Verifiers);
        }
        if self.edition <= earlier.edition || !earlier.replaced().all(|it| self.is_replaced(*it)) {
            return Err(BadEdition::Outdated);
        }
        Ok(())
    }

    fn check_models(&self, earlier: &Self) -> Result<(), BadEdition> {
        if !self.former_models.starts_with(&earlier.former_models) {
            return Err(BadEdition::Outdated);
        }
        let present = self.present_model();
        let kept = self.former_models.get(earlier.former_models.len()).unwrap_or(&present);
        let is_kept = kept.model == earlier.model
            && kept.manifest == earlier.manifest
            && kept.width == earlier.width
            && kept.reference == earlier.reference;
        if is_kept { Ok(()) } else { Err(BadEdition::Model) }
    }

    /// All that can be replaced.
    fn keys(&self) -> impl Iterator<Item = PublicKey> {
        let nodes = [&self.gateways, &self.auditors, &self.verifiers].into_iter().flatten();
        nodes.map(|it| it.key).chain(self.relay.iter().map(|it| it.key)).chain([self.issuer])
    }

    /// Its cell as a gateway, as an auditor and as a verifier.
    fn duty_of(&self, key: PublicKey) -> [Option<Cell>; 3] {
        [&self.gateways, &self.auditors, &self.verifiers]
            .map(|nodes| nodes.iter().find(|it| it.key == key).map(|it| it.cell))
    }

    fn lists(&self, key: PublicKey) -> bool {
        self.keys().any(|it| it == key)
    }

    fn has_dropped(&self, key: PublicKey) -> bool {
        !self.lists(key) && !self.is_replaced(key)
    }
}

fn check_seats(role: &'static str, earlier: &[Peer], next: &[Peer]) -> Result<(), BadEdition> {
    for (seat, peer) in earlier.iter().enumerate() {
        if Peer::index_in(next, peer.key).is_some_and(|it| it != seat) {
            return Err(BadEdition::Seat(role, seat));
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::{Identity, PoolModel};

    fn new_key() -> PublicKey {
        Identity::generate().public_key()
    }

    fn peer() -> Peer {
        Peer {
            key: new_key(),
            address: String::new(),
            url: String::new(),
            cell: Default::default(),
        }
    }

    fn first() -> Pool {
        let [gateways, auditors, verifiers] = [(); 3].map(|()| vec![peer(), peer()]);
        edited(&Pool { gateways, auditors, verifiers, ..Pool::default() }, |_| {})
    }

    fn edited(pool: &Pool, edit: impl FnOnce(&mut Pool)) -> Pool {
        let mut next =
            Pool { edition: pool.edition + 1, lineage: pool.next_lineage(), ..pool.clone() };
        edit(&mut next);
        next
    }

    fn change_model(pool: &mut Pool) {
        *pool = pool.serving(PoolModel { model: [7; 32], ..pool.present_model() });
    }

    #[test]
    fn an_edit_that_no_running_pool_could_follow_is_refused() {
        let first = first();
        let refusal = |edit: fn(&mut Pool)| edited(&first, edit).check_succession(&first).err();
        assert_eq!(refusal(|it| _ = it.gateways.remove(0)), Some(BadEdition::Seat("gateway", 1)));
        assert_eq!(
            refusal(|it| it.gateways.insert(0, peer())),
            Some(BadEdition::Seat("gateway", 0))
        );
        assert_eq!(refusal(|it| it.verifiers.swap(0, 1)), Some(BadEdition::Seat("verifier", 0)));
        assert_eq!(refusal(|it| it.evidence = new_key()), Some(BadEdition::Secrets));
        assert_eq!(refusal(|it| it.stages += 1), Some(BadEdition::Fixed("stages")));
        assert_eq!(refusal(|it| it.width += 1), Some(BadEdition::Model));
        assert_eq!(refusal(|it| it.max_rows += 1), None);
        assert_eq!(refusal(|it| it.gateways[0].address = "elsewhere:7100".into()), None);
    }

    #[test]
    fn an_old_copy_undoes_no_change_of_model_and_drops_no_node() {
        let first = first();
        let old_copy = Pool { edition: 9, ..first.clone() };
        let edits: [fn(&mut Pool); 3] =
            [change_model, |it| it.gateways.push(peer()), |it| it.auditors.push(peer())];
        for edit in edits {
            let second = edited(&first, edit);
            assert!(second.succeeds(&first) && !old_copy.succeeds(&second));
        }
    }

    #[test]
    fn what_format_2_allowed_between_two_editions_is_no_reason_to_refuse_a_later_one() {
        let first = Pool { lineage: Default::default(), ..first() };
        let second =
            Pool { edition: 2, gateways: vec![first.gateways[1].clone()], ..first.clone() };
        assert!(edited(&second, |_| {}).succeeds(&first));
        assert!(!edited(&second, |it| it.stages += 1).succeeds(&second));
    }

    #[test]
    fn an_edition_that_format_2_signed_and_never_sent_skips_none() {
        let first = Pool { lineage: Default::default(), ..first() };
        let second = Pool { edition: first.edition + 1, ..first.clone() };
        assert!(!second.skips_past(&first) && !edited(&second, |_| {}).skips_past(&second));
        assert!(edited(&second, |_| {}).skips_past(&first));
    }

    #[test]
    #[should_panic(expected = "it undoes the move")]
    fn known_issue_2442_a_node_takes_an_old_copy_whose_number_was_raised() {
        let first = Pool { lineage: Default::default(), ..first() };
        let mut moved = Pool { edition: first.edition + 1, ..first.clone() };
        moved.gateways[0].address = "elsewhere:7100".into();
        let raised = edited(&Pool { edition: 9, ..first }, |_| {});
        assert!(!raised.succeeds(&moved), "it undoes the move");
    }

    /// Anything that an operator may try, allowed or not.
    fn edit_at_random(pool: &mut Pool, rng: &mut StdRng) {
        let earlier = pool.clone();
        let known = Vec::from_iter(earlier.keys().chain(earlier.replaced().copied()));
        let known = known[rng.random_range(0..known.len())];
        let key = if rng.random_bool(0.7) { PublicKey(rng.random()) } else { known };
        let cell = Cell::in_turn(rng.random_range(0..2), 2);
        let (nodes, others) = match rng.random() {
            true => (&mut pool.gateways, &mut pool.auditors),
            false => (&mut pool.auditors, &mut pool.gateways),
        };
        let (seat, is_new) = (rng.random_range(0..nodes.len()), !earlier.lists(key));
        match rng.random_range(0..8) {
            0 if is_new => nodes.push(Peer { key, cell, ..nodes[0].clone() }),
            1 if is_new => nodes[seat].key = key,
            2 if nodes.len() > 1 => _ = nodes.remove(seat),
            3 if nodes.len() > 1 => others.push(nodes.remove(seat)),
            4 => nodes[seat].cell = cell,
            5 => nodes.swap(0, seat),
            6 => pool.former_keys.push(known),
            _ => change_model(pool),
        }
        pool.retire_dropped_nodes(&earlier);
    }

    #[test]
    fn an_edition_succeeds_all_that_came_before_it() {
        for seed in 0..300 {
            let (mut rng, mut editions) = (StdRng::seed_from_u64(seed), vec![first()]);
            for _ in 0..30 {
                let latest = editions.last().unwrap();
                let next = edited(latest, |it| edit_at_random(it, &mut rng));
                if next.succeeds(latest) {
                    for earlier in &editions {
                        assert_eq!(next.check_succession(earlier), Ok(()), "seed {seed}");
                    }
                    editions.push(next);
                }
            }
            assert!(editions.len() > 8, "seed {seed}");
        }
    }

    #[test]
    fn a_node_that_is_taken_out_leaves_its_key_behind_and_never_comes_back() {
        let first = first();
        let gone = first.gateways[1].clone();
        let mut second = edited(&first, |it| it.gateways.truncate(1));
        assert_eq!(second.check_succession(&first), Err(BadEdition::Dropped(gone.key)));
        second.retire_dropped_nodes(&first);
        assert!(second.succeeds(&first) && !second.is_stolen(gone.key));
        let third = edited(&second, |it| it.gateways.push(gone.clone()));
        assert_eq!(third.check_succession(&second), Err(BadEdition::Revived(gone.key)));
    }
}
