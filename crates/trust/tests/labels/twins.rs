//! Two machines whose names or invitations are alike share no blame.

use hearthmesh_model::Class;
use hearthmesh_protocol::{Address, Change, Flag, Holder, Member, Name, PublicKey, Standing};
use hearthmesh_trust::{Label, Receipt};

use crate::rig::{DATE_MS, Ledger, Run, holder, key};

fn member(name: &str, invitation: u64, key: PublicKey) -> Member {
    Member {
        name: name.parse().unwrap(),
        key,
        invitation,
        class: Class::Exact,
        address: Address::Tcp(String::new()),
        standing: Standing::Serving,
        orders: Default::default(),
    }
}

/// Each an honest volunteer, and a cheater that its invitation does not tell from it.
fn twins() -> [(Member, Member); 2] {
    let (honest_key, mut chosen_key) = (PublicKey([7; 32]), PublicKey([8; 32]));
    chosen_key.0[..4].fill(7);
    let founder = "s2-1".parse::<Name>().unwrap().counted_serial();
    let (use_of_link, chosen_secret) = (0x1_8000_0001, 16 << 36);
    [
        (
            member("s2-1", founder, honest_key),
            member("s2-9", chosen_secret | use_of_link, chosen_key),
        ),
        (member("s2-9", use_of_link, honest_key), member("s2-9", use_of_link, chosen_key)),
    ]
}

/// One that began with `volunteer`, and one that went on through it.
fn answers_through(ledger: &mut Ledger, run: &mut Run, volunteer: Holder) -> [Receipt; 2] {
    let route = [holder("s1-0"), volunteer];
    let answers = [run.book.open(0, DATE_MS, 7, &route), ledger.open(run)];
    for receipt in &answers {
        run.book.add_route(0, receipt, &route);
        run.book.hand_over(0, receipt, true);
    }
    ledger.commit(run);
    answers
}

fn flag(ledger: &mut Ledger, cheater: &Member) {
    ledger.change(Change::Flag(Flag::new(&key(99), cheater.holder_by_invitation(), cheater.key)));
}

#[test]
fn a_stop_and_a_flag_reach_only_the_answers_that_their_key_served() {
    for (honest, cheater) in twins() {
        let identities = [&honest, &cheater].map(|it| it.holder_by_invitation().identity());
        assert_eq!(identities[0], identities[1]);
        let mut ledger = Ledger::new();
        let mut run = ledger.start(0, 1);
        let answers =
            [&honest, &cheater].map(|it| answers_through(&mut ledger, &mut run, it.holder()));
        let labels = |ledger: &Ledger| answers.map(|pair| pair.map(|it| ledger.label(&it)));

        ledger.change(Change::Stop(cheater.holder_by_invitation(), 1));
        ledger.change(Change::Stop(cheater.holder(), 1));
        assert_eq!(labels(&ledger), [[Label::Audited; 2], [Label::Unverified; 2]]);
        flag(&mut ledger, &cheater);
        assert_eq!(labels(&ledger), [[Label::Audited; 2], [Label::Tainted; 2]]);
    }
}

#[test]
fn a_flag_taints_an_answer_of_format_2() {
    let [(_, cheater), _] = twins();
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let answers = answers_through(&mut ledger, &mut run, cheater.holder_by_invitation());
    flag(&mut ledger, &cheater);
    assert_eq!(answers.map(|it| ledger.label(&it)), [Label::Tainted; 2]);
}

#[test]
#[should_panic(expected = "its twin's flag taints it")]
fn known_issue_2037_an_answer_of_format_2_cannot_tell_twins_of_one_name_apart() {
    let ([_, (honest, cheater)], mut ledger) = (twins(), Ledger::new());
    let mut run = ledger.start(0, 1);
    let [answer, _] = answers_through(&mut ledger, &mut run, honest.holder_by_invitation());
    flag(&mut ledger, &cheater);
    assert_ne!(ledger.label(&answer), Label::Tainted, "its twin's flag taints it");
}

#[test]
#[should_panic(expected = "its twin's flag taints it")]
fn known_issue_2037_nor_a_twin_that_was_flagged_before_the_upgrade() {
    let ([(honest, cheater), _], mut ledger) = (twins(), Ledger::new());
    let mut run = ledger.start(0, 1);
    let [answer, _] = answers_through(&mut ledger, &mut run, honest.holder_by_invitation());
    flag(&mut ledger, &cheater);
    assert_ne!(ledger.label(&answer), Label::Tainted, "its twin's flag taints it");
}
