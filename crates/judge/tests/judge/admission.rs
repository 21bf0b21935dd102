//! What the invitations of a replaced key are still good for.

use hearthmesh_model::Class;
use hearthmesh_protocol::{
    Ban, Binding, BindingState, Invitation, Name, Notice, Pool, PublicKey, Register, Serial, Stage,
    Terms, VolunteerId, message::Refusal,
};

use crate::{
    links::machine,
    vetting::{GATEWAY, ISSUER, VERIFIER, key},
};

const FORMER_ISSUER: u8 = 30;

/// Its first issuer's key and a gateway's have been replaced as stolen.
fn pool() -> Pool {
    let [issuer, evidence, former, gateway] =
        [ISSUER, VERIFIER, FORMER_ISSUER, GATEWAY].map(|it| key(it).public_key());
    let (former_keys, former_issuers) = (vec![former, gateway], vec![former]);
    Pool { issuer, evidence, former_keys, former_issuers, ..Pool::default() }
}

fn invitation(signer: u8, terms: Terms) -> Invitation {
    Invitation::issue(&key(signer), pool().root, terms, u64::MAX)
}

fn binding(terms: Terms, holder: u8) -> Binding {
    let unsigned = Binding {
        terms,
        key: PublicKey([holder; 32]),
        member: VolunteerId(0),
        name: Name { stage: terms.stage, index: 0 },
        class: Class::Exact,
        state: BindingState::Unsigned,
    };
    unsigned.signed(&key(VERIFIER))
}

fn register_with(terms: Terms) -> Register {
    Register { bound: [(terms.serial, binding(terms, 1))].into(), ..Register::default() }
}

#[test]
fn a_former_issuers_link_moves_its_machines_and_admits_no_other() {
    let (register, second) = (register_with(machine(1).terms(Stage::FIRST)), Stage::at(1).unwrap());
    let admit = |signer, number| {
        let invitation = invitation(signer, machine(number).terms(second));
        register.admit(&pool(), (&invitation, Some(PublicKey([2; 32]))), 0).map(drop)
    };
    assert_eq!(admit(FORMER_ISSUER, 1), Ok(()));
    assert_eq!([admit(FORMER_ISSUER, 2), admit(GATEWAY, 1)], [Err(Refusal::ForeignInvitation); 2]);
}

#[test]
fn a_strangers_binding_counts_only_with_an_issuers_invitation() {
    let member = machine(1).terms(Stage::FIRST);
    let (register, lost) = (register_with(member), machine(2).terms(Stage::FIRST));
    let counts = |signer, shown, bound| {
        register.has_lost(&pool(), &invitation(signer, shown), &binding(bound, 2))
    };
    let signers = [ISSUER, FORMER_ISSUER, VERIFIER, GATEWAY];
    assert_eq!(signers.map(|it| counts(it, lost, lost)), [true, true, false, false]);
    assert!(!counts(ISSUER, member, lost), "that is another invitation");
    assert!(!counts(ISSUER, member, member), "anybody may have a shared link");
}

#[test]
#[should_panic(expected = "the thief's binding counts")]
fn known_issue_k39_a_restore_from_an_older_backup_revives_the_verifiers_stolen_secret() {
    let (stolen, terms) = (key(VERIFIER).public_key(), machine(2).terms(Stage::FIRST));
    let pool = Pool { evidence: key(20).public_key(), former_evidence: vec![stolen], ..pool() };
    let counts = |it: &Register| it.has_lost(&pool, &invitation(ISSUER, terms), &binding(terms, 2));
    let mut register = Register::default();
    assert!(!counts(&register));
    register.handle_restore();
    assert!(!counts(&register), "the thief's binding counts");
}

/// Format 2 listed both among the former keys of all roles, and the backup knows only the first.
#[test]
#[should_panic(expected = "its volunteer is put out")]
fn known_issue_2268_a_restore_forgets_the_second_of_two_issuers_that_format_2_replaced() {
    let (issuers, terms) = ([FORMER_ISSUER, 31], machine(2).terms(Stage::FIRST));
    let former_keys = Vec::from(issuers.map(|it| key(it).public_key()));
    let register = Register { unnamed_issuers: vec![former_keys[0]], ..Register::default() };
    let pool = Pool { former_keys, former_issuers: Vec::new(), ..pool() };
    let [first, second] =
        issuers.map(|it| register.has_lost(&pool, &invitation(it, terms), &binding(terms, 2)));
    assert!(first);
    assert!(second, "its volunteer is put out");
}

#[test]
fn only_an_issuers_key_revokes() {
    let pool = Pool { routine_keys: vec![key(GATEWAY).public_key()], ..pool() };
    let counts = |signer| match Notice::revoke(Serial::Token(1), &key(signer)) {
        Notice::Revoke(serial, signature) => Ban::Revocation(serial, signature).is_from(&pool),
        Notice::Pool(_) => unreachable!(),
    };
    assert_eq!([ISSUER, FORMER_ISSUER, GATEWAY].map(counts), [true, true, false]);
}
