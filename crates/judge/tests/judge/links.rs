//! What the ledger allows the machines that join by a link.

use hearthmesh_model::{Class, STAGES_DEFAULT};
use hearthmesh_protocol::{
    Address, Cause, Enrolment, Holder, Identity, Invitation, Mark, Member, Name, Notice, Pool,
    Report, Serial, Stage, Standing, Terms, VolunteerId,
    message::Refusal,
    placed::{FLAGS_TO_CLOSE, JoinLink, LinkTerms, LinkUse, PROBATION_HOPS},
};

use crate::bench::{Bench, identity, stage_of};

pub fn link() -> LinkTerms {
    LinkTerms::new(7, 5)
}

pub fn machine(number: u16) -> LinkUse {
    link().claim([number as u8; 32]).numbered(number)
}

/// Whether it serves, once it has asked to under this `id`, which gives its stage and key.
fn enrol(bench: &mut Bench, own: LinkUse, id: VolunteerId, class: Class) -> bool {
    let (invitation, key) = (own.terms(stage_of(id)).into(), identity(id).public_key());
    let address = Address::Tcp(String::new());
    bench.submit(vec![Report::Enrol(Enrolment { invitation, key, class, address })]);
    bench.judge.roster().members.get(&id).is_some_and(|it| it.standing == Standing::Serving)
}

/// Under a new name.
fn join(bench: &mut Bench, own: LinkUse) -> Option<VolunteerId> {
    let id = VolunteerId(bench.judge.roster().register.bound.len() as u32);
    enrol(bench, own, id, Class::Exact).then_some(id)
}

fn member(bench: &Bench, id: VolunteerId) -> &Member {
    &bench.judge.roster().members[&id]
}

fn hit(bench: &mut Bench, id: VolunteerId) {
    let hit = bench.hit_in(true);
    bench.report(id, Cause::Drawn, hit);
}

pub fn convict(bench: &mut Bench, id: VolunteerId) {
    while !bench.judge.roster().is_flagged(id) {
        hit(bench, id);
    }
}

pub fn revoke(bench: &mut Bench, terms: Terms) {
    let notice = Notice::Revoke(Serial::Invitation(terms.serial), Default::default());
    bench.submit(vec![Report::Notice(notice)]);
}

#[test]
fn the_issuers_signature_covers_each_use_of_a_link_and_nothing_more() {
    let issuer = Identity::generate();
    let pool = Pool { issuer: issuer.public_key(), ..Pool::default() };
    let invitation = Invitation::issue(&issuer, pool.root, link().terms(), u64::MAX);
    let text = JoinLink { url: "https://example.org:8100/".into(), invitation }.to_string();
    let JoinLink { url, invitation } = format!(" {text}\n").parse().unwrap();
    assert_eq!(url, "https://example.org:8100");
    let is_good = |terms| invitation.with_terms(terms).is_from(&pool);
    let last = machine(5).terms(Stage::at(15).unwrap());
    assert!(is_good(last) && last.link_use() == Some(machine(5)));
    assert!(!is_good(machine(6).terms(Stage::FIRST)));
    assert!(!is_good(Terms { stage: Stage::FIRST, ..last }));
    assert!(!is_good(Terms { formerly: Some(0), ..last }));
    assert!(!is_good(LinkTerms::new(7, 9).claim([1; 32]).numbered(1).terms(Stage::FIRST)));
}

#[test]
fn a_newcomer_serves_in_exact_and_has_its_first_hops_all_drawn() {
    let mut bench = Bench::new(Class::Exact);
    assert!(!enrol(&mut bench, machine(1), VolunteerId(24), Class::Bf16));
    let id = join(&mut bench, machine(1)).unwrap();
    for _ in 0..PROBATION_HOPS {
        assert!(member(&bench, id).orders.drawn && !member(&bench, id).orders.quarantined);
        let clean = bench.clean();
        bench.report(id, Cause::Drawn, clean);
    }
    assert!(!member(&bench, id).orders.drawn);
    let personal = join(&mut bench, LinkTerms::new(1 << 20, 1).claim([1; 32]).numbered(1));
    assert!(!member(&bench, personal.unwrap()).orders.drawn);
}

#[test]
fn a_use_is_one_machines_and_serves_one_stage_at_a_time() {
    let mut bench = Bench::new(Class::Exact);
    assert_eq!(join(&mut bench, machine(1).numbered(0)), None);
    let first = join(&mut bench, machine(1)).unwrap();
    assert_eq!(join(&mut bench, machine(1)), None);
    bench.submit(vec![Report::Leave(first)]);
    assert_eq!(join(&mut bench, machine(2).numbered(1)), None);
    let second = join(&mut bench, machine(1)).unwrap();
    assert_eq!(member(&bench, first).name.index, member(&bench, second).name.index);
}

#[test]
fn one_use_of_a_shared_link_holds_a_machines_stages_but_gives_no_second_seat_and_no_way_out() {
    let mut bench = Bench::new(Class::Exact);
    let at = |offset| machine(1).at_offset(offset).numbered(1);
    let [first, second] = [0, 1].map(|offset| join(&mut bench, at(offset)).unwrap());
    assert_eq!(join(&mut bench, machine(2).at_offset(2).numbered(1)), None);
    let admit = |bench: &Bench, stage| bench.judge.roster().admit_use(at(2).terms(stage));
    assert_eq!(admit(&bench, stage_of(second)), Err(Refusal::NotYet));
    let third_stage = Stage::at(stage_of(second).position() + 1).unwrap();
    assert_eq!(admit(&bench, third_stage), Ok(()));
    hit(&mut bench, first);
    assert_eq!(join(&mut bench, at(2)), None);
    convict(&mut bench, first);
    assert!(!enrol(&mut bench, at(1), second, Class::Exact));

    let personal = LinkTerms::new(1 << 20, 1).claim([1; 32]);
    assert!(join(&mut bench, personal.numbered(1)).is_some());
    assert_eq!(join(&mut bench, personal.at_offset(1).numbered(1)), None);
}

#[test]
#[should_panic(expected = "names in one stage")]
fn known_issue_3180_one_use_of_a_shared_link_gives_fresh_names_in_a_stage_that_it_has_left() {
    let mut bench = Bench::new(Class::Exact);
    let mut names = 0;
    for offset in 0..16 {
        let Some(id) = join(&mut bench, machine(1).at_offset(offset).numbered(1)) else { break };
        bench.submit(vec![Report::Leave(id)]);
        names += 1;
    }
    assert!(names <= STAGES_DEFAULT, "it has had several names in one stage");
}

#[test]
fn neither_a_move_nor_a_long_absence_wipes_a_hit() {
    let mut bench = Bench::new(Class::Exact);
    let first = join(&mut bench, machine(1)).unwrap();
    bench.submit(vec![Report::Leave(first)]);
    let second = join(&mut bench, machine(1)).unwrap();
    hit(&mut bench, first);
    assert!(!enrol(&mut bench, machine(1), second, Class::Exact));
    bench.pass_hours(50);
    assert_eq!(join(&mut bench, machine(1)), None);
    assert!(enrol(&mut bench, machine(1), first, Class::Exact));
    assert!(member(&bench, first).orders.quarantined);
}

#[test]
fn a_flag_ends_a_use_and_a_few_close_the_link_to_newcomers_only() {
    let mut bench = Bench::new(Class::Exact);
    let honest = join(&mut bench, machine(4)).unwrap();
    for number in 1..=FLAGS_TO_CLOSE as u16 {
        let cheater = join(&mut bench, machine(number)).unwrap();
        convict(&mut bench, cheater);
        assert_eq!(join(&mut bench, machine(number)), None);
    }
    assert_eq!(join(&mut bench, machine(5)), None);
    let why = bench.judge.roster().admit_use(machine(5).terms(Stage::FIRST));
    assert_eq!(why, Err(Refusal::LinkClosed));
    bench.submit(vec![Report::Leave(honest)]);
    assert!(join(&mut bench, machine(4)).is_some());
}

#[test]
fn one_machines_adjacent_stages_are_kept_apart_and_a_flag_on_one_ends_both() {
    let mut bench = Bench::new(Class::Exact);
    let uses = [machine(1), machine(1).at_offset(1).numbered(2), machine(3)];
    let [first, second, _] = uses.map(|it| join(&mut bench, it).unwrap());
    bench.pass_hours(31 * 24);
    assert_eq!(bench.judge.roster().separated, [(first, second)].into());
    convict(&mut bench, second);
    assert!(!enrol(&mut bench, machine(1), first, Class::Exact));
}

#[test]
fn a_flag_is_signed_for_every_name_of_its_machine_and_for_no_other() {
    let mut bench = Bench::new(Class::Exact);
    let former = join(&mut bench, machine(1)).unwrap();
    bench.submit(vec![Report::Leave(former)]);
    let uses = [machine(1), machine(1).at_offset(1).numbered(2), machine(3)];
    let [caught, beside, _] = uses.map(|it| join(&mut bench, it).unwrap());
    let mut names = [former, caught, beside].map(|id| member(&bench, id).holder_by_invitation());
    bench.pass_hours(31 * 24);
    assert!(!bench.judge.roster().members.contains_key(&former), "it is forgotten");
    convict(&mut bench, caught);
    bench.judge.sign(&bench.verdicts, &Identity::generate());
    let mut flagged = Vec::from_iter(bench.judge.roster().flags.iter().map(|it| it.holder));
    names.sort();
    flagged.sort();
    assert_eq!(flagged, names);
}

#[test]
fn a_flag_on_a_machine_that_chose_a_founders_bits_reaches_its_own_old_answers_and_not_the_founders()
{
    let mut bench = Bench::new(Class::Exact);
    let mut terms = machine(1).terms(Stage::FIRST);
    terms.serial = terms.serial % (1 << 36) + (16 << 36);
    let cheater = join(&mut bench, terms.link_use().unwrap()).unwrap();
    let own = member(&bench, cheater).holder_by_invitation();
    let Mark::Invitation(bits) = own.mark else { panic!("{own:?}") };
    let name = Name { index: bits >> 16, ..own.name };
    let founder =
        Holder::by_invitation(name, name.counted_serial(), identity(cheater).public_key());
    assert!(founder.identity() == own.identity() && founder.name != own.name);
    convict(&mut bench, cheater);
    bench.judge.sign(&bench.verdicts, &Identity::generate());
    let is_blamed = |holder| bench.judge.roster().flags.iter().any(|it| it.blames(&holder));
    assert_eq!(
        [member(&bench, cheater).holder(), own, founder].map(is_blamed),
        [true, true, false]
    );
}

#[test]
fn revoking_ends_a_use_under_all_its_names_and_a_shared_link_for_newcomers() {
    let mut bench = Bench::new(Class::Exact);
    let first = join(&mut bench, machine(1)).unwrap();
    bench.submit(vec![Report::Leave(first)]);
    let second = join(&mut bench, machine(1)).unwrap();
    revoke(&mut bench, link().terms());
    assert_eq!(join(&mut bench, machine(2)), None);
    assert_eq!(member(&bench, second).standing, Standing::Serving);
    revoke(&mut bench, machine(1).terms(stage_of(first)));
    assert!(!enrol(&mut bench, machine(1), second, Class::Exact));

    let personal = LinkTerms::new(1 << 20, 1);
    let id = join(&mut bench, personal.claim([1; 32]).numbered(1)).unwrap();
    revoke(&mut bench, personal.terms());
    assert_eq!(member(&bench, id).standing, Standing::Revoked);
}

#[test]
fn revoking_one_name_ends_all_uses_of_its_machine_and_no_other_machine() {
    let mut bench = Bench::new(Class::Exact);
    let uses = [machine(1), machine(1).at_offset(1).numbered(2), machine(3)];
    let ids = uses.map(|it| join(&mut bench, it).unwrap());
    revoke(&mut bench, uses[1].terms(stage_of(ids[1])));
    let standings = ids.map(|id| member(&bench, id).standing);
    assert_eq!(standings, [Standing::Revoked, Standing::Revoked, Standing::Serving]);
    assert!(!enrol(&mut bench, uses[0], ids[0], Class::Exact));
    assert_eq!(join(&mut bench, machine(1).at_offset(2).numbered(4)), None);
    assert!(join(&mut bench, machine(4)).is_some());
}
