//! Machines that joined by a link after the backup from which the ledger is restored.

use hearthmesh_judge::{Budget, Judge};
use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Address, Ban, Binding, Enrolment, Report, Standing, VolunteerId,
    placed::{LinkTerms, LinkUse},
};

use crate::{
    bench::{Bench, identity, stage_of},
    links::{convict, link, machine, revoke},
    restores::{deliver, restore},
    vetting::{VERIFIER, founding, key},
};

/// An empty pool, and its backup.
fn backed_up() -> (Bench, Judge) {
    let mut bench = Bench::with(Budget::default(), 0, Class::Exact, 1);
    bench.submit(vec![founding(|it| it.evidence = key(VERIFIER).public_key())]);
    let backup = bench.judge.clone();
    (bench, backup)
}

/// Its binding, if it then serves. `id` gives its stage and its key.
fn join(bench: &mut Bench, own: LinkUse, id: u32) -> Option<Binding> {
    let (terms, own_key) = (own.terms(stage_of(VolunteerId(id))), identity(VolunteerId(id)));
    let enrolment = Enrolment {
        invitation: terms.into(),
        key: own_key.public_key(),
        class: Class::Exact,
        address: Address::Tcp(String::new()),
    };
    bench.batch.entropy[0] += 1;
    bench.submit(vec![Report::Enrol(enrolment)]);
    bench.judge.sign(&[], &key(VERIFIER));
    let serves = standing(bench, id) == Some(Standing::Serving);
    serves.then(|| bench.judge.roster().register.bound[&terms.serial])
}

fn standing(bench: &Bench, id: u32) -> Option<Standing> {
    let own_key = identity(VolunteerId(id)).public_key();
    bench.judge.roster().members.values().find(|it| it.key == own_key).map(|it| it.standing)
}

fn personal(seed: u8) -> LinkUse {
    LinkTerms::new(1 << 20, 1).claim([seed; 32]).numbered(1)
}

#[test]
fn a_stranger_on_a_lost_use_gets_another_name_and_both_machines_serve() {
    let (mut bench, backup) = backed_up();
    let honest = join(&mut bench, machine(1), 0).unwrap();
    restore(&mut bench, &backup);
    let stranger = join(&mut bench, machine(2).numbered(1), 8).unwrap();
    assert_ne!(stranger.name, honest.name);

    deliver(&mut bench, vec![Report::Bindings(vec![honest])]);
    assert_eq!(join(&mut bench, machine(1), 0), Some(honest));
    assert_eq!(join(&mut bench, machine(2).numbered(1), 8), Some(stranger));
    revoke(&mut bench, stranger.terms);
    let standings = [0, 8].map(|id| standing(&bench, id));
    assert_eq!(standings, [Some(Standing::Serving), Some(Standing::Revoked)]);
}

#[test]
fn two_machines_on_a_link_for_one_are_both_out_like_two_keys_of_a_word() {
    let (mut bench, backup) = backed_up();
    let first = join(&mut bench, personal(1), 0).unwrap();
    restore(&mut bench, &backup);
    join(&mut bench, personal(2), 1).unwrap();
    deliver(&mut bench, vec![Report::Bindings(vec![first])]);
    assert_eq!([0, 1].map(|id| standing(&bench, id)), [Some(Standing::Revoked); 2]);
}

#[test]
fn a_revocation_by_name_holds_in_every_stage_though_its_binding_is_lost() {
    let (mut bench, backup) = backed_up();
    let lost = [join(&mut bench, personal(1), 0), join(&mut bench, machine(1), 1)];
    restore(&mut bench, &backup);
    lost.into_iter().for_each(|it| revoke(&mut bench, it.unwrap().terms));
    for own in [personal(1), personal(2), machine(1), machine(1).at_offset(1).numbered(2)] {
        assert_eq!(join(&mut bench, own, 2), None);
    }
    assert!(join(&mut bench, machine(2).numbered(1), 2).is_some(), "nobody revoked this one");
}

#[test]
fn a_lost_member_of_a_closed_link_comes_back_by_its_binding() {
    let (mut bench, backup) = backed_up();
    let lost = join(&mut bench, machine(1), 0).unwrap();
    restore(&mut bench, &backup);
    revoke(&mut bench, link().terms());
    deliver(&mut bench, vec![Report::Bindings(vec![lost])]);
    assert_eq!(join(&mut bench, machine(1), 0), Some(lost));
}

#[test]
fn a_lost_flag_reaches_a_name_that_its_machine_has_taken_since_and_closes_no_link() {
    for is_reversed in [false, true] {
        let (mut bench, backup) = backed_up();
        let own = |offset: u32| machine(1).at_offset(offset as usize).numbered(offset as u16 + 1);
        let lost = [0, 1, 2].map(|offset| join(&mut bench, own(offset), offset).unwrap());
        convict(&mut bench, VolunteerId(2));
        bench.judge.sign(&bench.verdicts, &key(VERIFIER));
        let flags = bench.judge.roster().flags.iter().copied().map(Ban::Flag);
        let mut bans = Vec::from_iter(flags.chain(lost.map(Ban::Spent)));
        if is_reversed {
            bans.reverse();
        }

        restore(&mut bench, &backup);
        let since = join(&mut bench, own(3), 3).unwrap();
        for ban in bans {
            bench.judge.apply_ban(ban);
            bench.judge.sign(&[], &key(VERIFIER));
        }
        assert_ne!(standing(&bench, 3), Some(Standing::Serving));
        assert!(bench.judge.roster().flags.iter().any(|it| it.key == since.key));
        assert!(join(&mut bench, machine(5), 4).is_some(), "only one machine is flagged");
    }
}
