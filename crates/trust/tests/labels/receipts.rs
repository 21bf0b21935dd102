//! Receipts' ids, in both formats.

use aes_siv::{KeyInit, siv::Aes128Siv};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use hearthmesh_protocol::{RoleSecret, encode};
use hearthmesh_trust::{Answers, Fact, Label, ReceiptKey, Row};

use crate::rig::{DATE_MS, Ledger, RETENTION_MS, key};

const SECRET: RoleSecret = RoleSecret([7; 32]);

#[test]
fn an_id_gives_its_receipt_back_only_unchanged_and_in_its_own_pool() {
    let mut ledger = Ledger::new();
    let mut run = ledger.start(0, 1);
    let (receipt, key) = (ledger.open(&mut run), ReceiptKey::new(&SECRET, 0));
    let id = key.encrypt(&receipt);
    assert_eq!(key.decrypt(&id), Some(receipt));
    assert_eq!([&id[4..], &id[..id.len() - 4], ""].map(|it| key.decrypt(it)), [None; 3]);
    assert_eq!(ReceiptKey::new(&RoleSecret([8; 32]), 0).decrypt(&id), None);
}

#[test]
fn an_id_of_format_1_reads_as_it_was_imported_until_a_restore() {
    let (gateway, incarnation, serial, user) = (1_u16, 77_u64, DATE_MS * 1_000 + 3, 5_u64);
    let plain = encode(&(gateway, incarnation, serial, user, vec![(4_u32, 9_u32)]));
    let mut cipher = Aes128Siv::new(&SECRET.derive("hearthmesh receipt ids").into());
    let id = BASE64_URL_SAFE_NO_PAD.encode(cipher.encrypt([b""; 0], &plain).unwrap());
    let receipt_key = ReceiptKey::new(&SECRET, RETENTION_MS);
    let receipt = receipt_key.decrypt(&id).unwrap();
    assert_eq!((receipt.time_ms, receipt.route(&[])[0].name.to_string()), (DATE_MS, "s1-4".into()));
    assert_eq!(receipt_key.encrypt(&receipt), id);

    let (mut ledger, mut row) = (Ledger::new(), Row::default());
    assert_eq!(ledger.label(&receipt), Label::NotEnded);
    [Fact::Ended, Fact::Settled].into_iter().for_each(|it| row.set(it, true));
    ledger.deliver(&Answers::of_one(receipt.id, &row).sign(&key(1)));
    assert_eq!(ledger.label(&receipt), Label::Audited);
    ledger.restore(&ledger.table.clone());
    assert_eq!(ledger.label(&receipt), Label::Unverified);
}
