//! What gateways and the ledger's leader exchange to bound each volunteer's unsettled work.
//!
//! A volunteer works for one cell, so "all gateways" means those of one cell here.

use serde::{Deserialize, Serialize};

use crate::{
    Identity, PublicKey, RequestId, Roster, RosterUpdate, Route, Share, Signature, StageSet,
    VolunteerId, digest_of,
};

/// A moment on the leader's logical clock.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    /// The leader's term.
    pub term: u64,
    /// Grows with every [`Progress`] that it takes.
    pub tick: u64,
}

/// How far the work through each volunteer is finished: all attempts that ended before a moment are.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Marks {
    /// For every volunteer that is not listed.
    pub rest: Stamp,
    /// Those that are further behind.
    pub laggards: Vec<(VolunteerId, Stamp)>,
}

/// A draw that a volunteer may have learnt of, and whose outcome not every gateway has acted on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpenDraw {
    /// The attempt.
    pub request: RequestId,
    /// A moment from before it ended.
    pub ended_after: Stamp,
    /// Who served it.
    pub route: Route,
    /// The hops that were drawn, and are not known to have passed.
    pub hops: StageSet,
}

/// Whose requests wait for settlement.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Waiting {
    /// None does.
    #[default]
    Nobody,
    /// Those of this user alone.
    Only(u64),
    /// Those of several users.
    Several,
}

impl Waiting {
    /// Both together.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Nobody, it) | (it, Self::Nobody) => it,
            _ if self == other => self,
            _ => Self::Several,
        }
    }
}

/// An unsettled turn whose caches a gateway hands on beyond its even share, or would like to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EarlyTurn {
    /// Its number at that gateway.
    pub serial: u64,
    /// The volunteers whose hops have neither settled nor passed.
    pub through: Route,
    /// Whether the leader has allowed it.
    pub has_leave: bool,
}

/// A gateway's regular word to the leader.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The gateway's index in the pool file.
    pub gateway: u16,
    /// Random for each of its starts.
    pub incarnation: u64,
    /// Of this report in that start, since one that was given up may come after a later one.
    pub number: u64,
    /// Whether it can have audits made.
    pub has_auditor: bool,
    /// The roster that it has acted on.
    pub roster_version: u64,
    /// How far its own work is finished.
    pub marks: Marks,
    /// How often it needs all gateways to report.
    pub pace_ms: u32,
    /// If not, it has none and takes none from the answer, so nobody need wait for it.
    pub wants_lease: bool,
    /// Whose requests wait there for settlement.
    pub waiting: Waiting,
    /// All that it has the leader's leave for, or asks it for.
    pub early_turns: Vec<EarlyTurn>,
    /// How many attempts it has lately had under way or unsettled. Shares are dealt by this.
    pub load: u32,
    /// The most unsettled attempts that it may have through one volunteer: by its quota, or by an
    /// earlier one whose attempts have yet to settle.
    pub quota_held: u32,
}

/// The leader's answer, given only while a majority has lately acknowledged it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Settled {
    /// When the leader took the [`Progress`].
    pub stamp: Stamp,
    /// How far the work of all live gateways is finished.
    pub marks: Marks,
    /// The oldest roster that a live gateway has acted on.
    pub everyone_has: u64,
    /// The quickest pace that any gateway needs.
    pub pace_ms: u32,
    /// Whose requests wait for settlement at any of them.
    pub waiting: Waiting,
    /// Whether any other than the one that asks can have audits made.
    pub has_auditor: bool,
    /// The open draws of gateways that have gone, until another lists them as its own.
    pub orphans: Vec<OpenDraw>,
    /// The serials of the gateway's early turns that have the leader's leave.
    pub early_turns: Vec<u64>,
    /// How many of its attempts through one volunteer may be unsettled from now on.
    pub quota: u32,
    /// Its share of the volunteers' and the auditors' room.
    pub share: Share,
    /// The judge's time.
    pub judge_ms: u64,
    /// The ledger's epoch and time. None only where a simulation has no table of answers.
    pub ledger: Option<crate::LedgerTime>,
    /// At most so long ago a majority still followed this leader.
    pub majority_age_ms: u64,
    /// What the gateway's roster lacks.
    pub roster: RosterUpdate,
    /// The verifiers' signature on that, if it is news.
    pub signature: Option<Signature>,
}

impl Settled {
    /// Signs the news for a roster of this `version`, with the pool's `evidence` key.
    pub fn sign(&mut self, evidence: &Identity, version: u64) {
        let is_news = !matches!(&self.roster, RosterUpdate::Changes(it) if it.is_empty());
        let digest = || SignedUpdate::digest(version, self.judge_ms, &self.roster);
        self.signature = is_news.then(|| evidence.sign(&digest()));
    }

    /// That news, if there is any.
    pub fn signed_update(&self, version: u64) -> Option<SignedUpdate> {
        let (signature, judge_ms) = (self.signature?, self.judge_ms);
        Some(SignedUpdate { version, judge_ms, update: self.roster.clone(), signature })
    }
}

/// What the ledger told one gateway of the roster, in a form that it can prove to another.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedUpdate {
    /// Of the roster that it was made for.
    version: u64,
    judge_ms: u64,
    update: RosterUpdate,
    signature: Signature,
}

impl SignedUpdate {
    fn digest(version: u64, judge_ms: u64, update: &RosterUpdate) -> [u8; 32] {
        digest_of("hearthmesh roster", &(version, judge_ms, update))
    }

    /// The version that it leads to.
    pub fn leads_to(&self) -> u64 {
        match &self.update {
            RosterUpdate::Changes(changes) => self.version.saturating_add(changes.len() as u64),
            RosterUpdate::Whole(roster) => roster.version,
        }
    }

    /// Takes `roster` further, if `evidence` signed it and nothing is missing in between. A restored ledger gives
    /// versions out again, so it must be no older than what was last heard from the ledger, at `heard_ms`.
    pub fn advance(self, roster: &mut Roster, evidence: PublicKey, heard_ms: u64) {
        let digest = Self::digest(self.version, self.judge_ms, &self.update);
        let is_news = self.leads_to() > roster.version && self.judge_ms >= heard_ms;
        if !is_news || evidence.verify(&digest, &self.signature).is_err() {
            return;
        }
        match (self.update, roster.version.checked_sub(self.version)) {
            (RosterUpdate::Whole(whole), _) => *roster = *whole,
            (RosterUpdate::Changes(changes), Some(known)) => {
                changes.into_iter().skip(known as usize).for_each(|it| roster.apply(it));
            }
            (RosterUpdate::Changes(_), None) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Change;

    #[test]
    fn a_roster_takes_only_signed_and_recent_changes_that_follow_on_its_own() {
        let (evidence, thief) = (Identity::generate(), Identity::generate());
        let pairs = [1, 2, 3].map(|it| (VolunteerId(0), VolunteerId(it)));
        let taken = |signer: &Identity, version, heard_ms, edit: fn(&mut SignedUpdate)| {
            let update = RosterUpdate::Changes(pairs.map(|(a, b)| Change::Separate(a, b)).into());
            let signature = signer.sign(&SignedUpdate::digest(10, 500, &update));
            let mut signed = SignedUpdate { version: 10, judge_ms: 500, update, signature };
            let mut roster = Roster { version, ..Roster::default() };
            edit(&mut signed);
            signed.advance(&mut roster, evidence.public_key(), heard_ms);
            assert_eq!(roster.version - version, roster.separated.len() as u64);
            Vec::from_iter(roster.separated)
        };
        assert_eq!(taken(&evidence, 10, 500, |_| {}), pairs);
        assert_eq!(taken(&evidence, 12, 0, |_| {}), pairs[2..]);
        assert_eq!([9, 13].map(|version| taken(&evidence, version, 0, |_| {})), [[], []]);
        assert_eq!(taken(&thief, 10, 0, |_| {}), []);
        assert_eq!(taken(&evidence, 10, 501, |_| {}), []);
        assert_eq!(taken(&evidence, 10, 501, |it| it.judge_ms = 501), []);
        assert_eq!(taken(&evidence, 9, 0, |it| it.version = 9), []);
    }
}
