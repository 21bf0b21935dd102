//! A looked-up receipt's signature, which anybody can check offline with the pool file. No I/O.
//!
//! It is on the receipt's canonical JSON (RFC 8785), less `signature` and the fields that are null. So a receipt
//! can be stored and written again by any library, and still no field can be added, dropped or changed.
//!
//! A response's `proof` ties its receipt to its request, its answer and the model. It is a second signature, on digests
//! that are written nowhere. So a receipt says nothing of any text, and no gateway has to keep anything for it.

use hearthmesh_protocol::{Identity, Peer, Pool, PublicKey, Signature, digest_of};
use serde::Deserialize;
use serde_json::{Value, json};

/// Whose key signed a receipt that holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Signer {
    /// The present key of the gateway with this index.
    Gateway(usize),
    /// One that was replaced as a routine.
    Retired,
}

/// Why a receipt does not hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadReceipt {
    /// It lacks a signature or a signer.
    #[error("it has no signature; save what `GET /v1/receipts/{{id}}` gives")]
    Unsigned,
    /// The signature is not on these fields.
    #[error("it was changed after it was signed")]
    Changed,
    /// A thief may have made it.
    #[error(
        "its gateway's key has been replaced as stolen, so a thief may have signed it; look the receipt up again"
    )]
    Stolen,
    /// The pool file does not list its signer.
    #[error(
        "no gateway in this pool file signed it; if a key has been replaced since, fetch the pool file again"
    )]
    Stranger,
    /// The response lacks a proof.
    #[error("the response has no `hearthmesh.proof`; save it as the gateway gave it")]
    Unproved,
    /// A thief may have made the proof, and no other can be had.
    #[error(
        "the key that signed the response has been replaced as stolen, so a thief may have made it"
    )]
    StolenProof,
    /// The proof is not on these digests.
    #[error(
        "it is not of this request and this response: one of them was changed, or is another's"
    )]
    OtherExchange,
    /// The pool file does not list the proof's model.
    #[error(
        "this pool file does not have the response's model; if that has been changed since, fetch the pool file again"
    )]
    OtherModel,
}

/// A request and its answer, by their digests.
pub struct Exchange<'a> {
    /// The id of the answer's receipt.
    pub receipt: &'a str,
    /// Of all that bears on the answer.
    pub request: [u8; 32],
    /// Of its thinking, words and calls.
    pub answer: [u8; 32],
}

impl Exchange<'_> {
    /// A `gateway`'s word that it gave this answer, with that `model`.
    pub fn prove(&self, model: [u8; 32], gateway: &Identity) -> Value {
        let signature = spell(gateway.sign(&self.digest(model)));
        json!({ "model": hex::encode(model), "signed_by": gateway.public_key(), "signature": signature })
    }

    /// The model, if a gateway of that `pool` gave this `proof` of it.
    pub fn check(&self, proof: &Value, pool: &Pool) -> Result<[u8; 32], BadReceipt> {
        let model = proof["model"].as_str().and_then(|it| hex::FromHex::from_hex(it).ok());
        let model = model.ok_or(BadReceipt::Unproved)?;
        signer(proof, &self.digest(model), pool).map_err(|why| match why {
            BadReceipt::Unsigned => BadReceipt::Unproved,
            BadReceipt::Changed => BadReceipt::OtherExchange,
            BadReceipt::Stolen => BadReceipt::StolenProof,
            why => why,
        })?;
        let is_known = pool.model == model || pool.former_models.iter().any(|it| it.model == model);
        is_known.then_some(model).ok_or(BadReceipt::OtherModel)
    }

    fn digest(&self, model: [u8; 32]) -> [u8; 32] {
        digest_of("hearthmesh exchange", &(self.receipt, model, self.request, self.answer))
    }
}

/// Adds `signed_by`, `signed_ms` and `signature` to a `receipt`, which is a JSON object.
pub fn sign(mut receipt: Value, gateway: &Identity, now_ms: u64) -> Value {
    receipt["signed_by"] = json!(gateway.public_key());
    receipt["signed_ms"] = json!(now_ms);
    receipt["signature"] = json!(spell(gateway.sign(&digest(&receipt))));
    receipt
}

/// Whether a gateway of that `pool` said just this.
pub fn check(receipt: &Value, pool: &Pool) -> Result<Signer, BadReceipt> {
    signer(receipt, &digest(receipt), pool)
}

/// Whose `signature` on that `digest` is in a `signed` object.
fn signer(signed: &Value, digest: &[u8; 32], pool: &Pool) -> Result<Signer, BadReceipt> {
    let key = PublicKey::deserialize(&signed["signed_by"]).map_err(|_| BadReceipt::Unsigned)?;
    let digits = signed["signature"].as_str().ok_or(BadReceipt::Unsigned)?;
    let signature = hex::decode(digits).ok().and_then(|it| Signature::from_bytes(&it));
    signature.and_then(|it| key.verify(digest, &it).ok()).ok_or(BadReceipt::Changed)?;
    match Peer::index_in(&pool.gateways, key) {
        Some(index) => Ok(Signer::Gateway(index)),
        None if pool.is_stolen(key) => Err(BadReceipt::Stolen),
        None if pool.is_retired_gateway(key) => Ok(Signer::Retired),
        None => Err(BadReceipt::Stranger),
    }
}

fn spell(signature: Signature) -> String {
    hex::encode(signature.0.as_flattened())
}

fn digest(receipt: &Value) -> [u8; 32] {
    let fields = receipt.as_object().into_iter().flatten();
    let signed = fields.filter(|(name, value)| *name != "signature" && !value.is_null());
    let signed = Value::from_iter(signed.map(|(name, value)| (name.clone(), value.clone())));
    let text = serde_json_canonicalizer::to_string(&signed).expect("all JSON has that form");
    digest_of("hearthmesh receipt", &text)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pool_of(gateway: &Identity) -> Pool {
        let peer = Peer {
            key: gateway.public_key(),
            address: String::new(),
            url: String::new(),
            cell: Default::default(),
        };
        Pool { gateways: vec![peer], ..Pool::default() }
    }

    fn receipt_of(gateway: &Identity) -> Value {
        let fields = json!({
            "status": "tainted",
            "route": ["s1-0", "s2-3"],
            "check": null,
            "time_ms": 1_800_000_000_000_u64,
        });
        sign(fields, gateway, 3_600)
    }

    #[test]
    fn it_holds_however_it_is_spelt_and_not_with_any_field_added_dropped_or_changed() {
        let gateway = Identity::generate();
        let (pool, receipt) = (pool_of(&gateway), receipt_of(&gateway));
        let respelt = format!(
            r#"{{ "signature": {}, "time_ms": 1.8e12, "signed_ms": 3600.0, "signed_by": {},
                 "route": ["\u00731-0", "s2-3"], "status": "tainted" }}"#,
            receipt["signature"], receipt["signed_by"],
        );
        for same in [receipt.clone(), serde_json::from_str(&respelt).unwrap()] {
            assert_eq!(check(&same, &pool), Ok(Signer::Gateway(0)));
        }
        let changes = [
            ("status", json!("checked")),
            ("status", Value::Null),
            ("route", json!(["s2-3", "s1-0"])),
            ("time_ms", json!(1_800_000_000_001_u64)),
            ("signed_ms", json!("3600")),
            ("signed_by", json!(Identity::generate().public_key())),
            ("signature", json!("00")),
            ("check", json!({})),
            ("exact", json!(true)),
        ];
        for (name, value) in changes {
            let mut changed = receipt.clone();
            changed[name] = value;
            assert_eq!(check(&changed, &pool), Err(BadReceipt::Changed), "{name}");
        }
        for other in [json!([]), json!("text"), json!({ "error": "no majority" })] {
            assert_eq!(check(&other, &pool), Err(BadReceipt::Unsigned));
        }
    }

    #[test]
    fn it_outlives_its_key_unless_that_was_stolen() {
        let old = Identity::generate();
        let (receipt, mut pool) = (receipt_of(&old), pool_of(&Identity::generate()));
        assert_eq!(check(&receipt, &pool), Err(BadReceipt::Stranger));
        pool.former_keys.push(old.public_key());
        assert_eq!(check(&receipt, &pool), Err(BadReceipt::Stolen));
        pool.routine_keys.push(old.public_key());
        assert_eq!(check(&receipt, &pool), Ok(Signer::Retired));
    }

    #[test]
    fn the_retired_key_of_another_role_signs_none() {
        let old = Identity::generate();
        let keys = || vec![old.public_key()];
        let retired = Pool { routine_keys: keys(), ..Pool::default() };
        let auditors = Pool { former_auditors: keys(), ..retired.clone() };
        let verifiers = Pool { former_keys: keys(), former_verifiers: keys(), ..retired };
        for pool in [auditors, verifiers] {
            assert_eq!(check(&receipt_of(&old), &pool), Err(BadReceipt::Stranger));
        }
    }
}
