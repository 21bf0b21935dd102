//! Identities, signed hops, evidence and the messages between nodes.
//!
//! A gateway sends a [`Ticket`] along a [`Route`], and each volunteer adds a [`SignedHop`] for its
//! [`Hop`]. An auditor turns the resulting [`Trail`] into [`Findings`], with a [`RowProof`] for each
//! hit. Those reach the ledger in a [`Batch`], and the [`Roster`] comes back. [`message`] lists what
//! each role can be sent.

mod admission;
mod answers;
mod audit;
mod ban;
mod cell;
mod convoy;
mod delivery;
pub mod displaced;
mod draws;
mod flag;
mod holder;
mod hop_signature;
mod identity;
mod invitation;
pub mod message;
mod names;
mod orders;
pub mod placed;
mod pool;
mod prefix;
mod recheck;
mod record;
mod register;
mod register_update;
mod report;
mod roster;
mod row_proof;
mod rules;
mod seats;
mod settlement;
mod share;
mod signed_hop;
mod signer;
mod version;
mod waypoints;

pub use answers::{CheckError, Epoch, LedgerTime, SignedAnswers};
pub use audit::{
    Attestation, Audit, Cause, DIVERGENCE_MAX, Finding, Findings, Outcome, Reading, SKETCH_LEN,
};
pub use ban::Ban;
pub use cell::{CELLS_MAX, Cell, NoSuchCell, Pipeline};
pub use convoy::Convoy;
pub use delivery::{Carried, Delivered, NodeStart, Offered, ToLeader, ToOutbox};
pub use draws::{DrawNews, LoggedDraws};
pub use flag::Flag;
pub use holder::{Holder, Mark};
pub use hop_signature::{CONVOY_MAX, HopSignature};
pub use identity::{Address, BadSignature, Identity, PublicKey, Signature};
pub use invitation::{Garbled, Invitation, Pass, Terms};
pub use names::{Name, PerStage, RequestId, Route, Stage, StageSet, VolunteerId};
pub use orders::{FewUsers, Orders, UserTag, Whose};
pub use pool::{GATEWAYS_MAX, Peer, Pool, PoolError, PoolModel, Relay, RoleSecret, SignedPool};
pub use prefix::{PrefixCall, PrefixHop};
pub use recheck::{ABSENCE_MAX_MS, LostRecheck, Recheck};
pub use record::{
    Author, Counts, Found, FromRun, KeyTag, Observation, Parcel, Record, RecordId, Statement,
    Subject, Total,
};
pub use register::{Binding, BindingState, Notice, Register, Revoked, Serial};
pub use register_update::RegisterUpdate;
pub use report::{
    AnswerUpdate, AnswerUpdates, Batch, BatchId, Enrolment, Hops, PassedCheck, Report,
};
pub use roster::{Change, Member, Roster, RosterUpdate, Standing};
pub use row_proof::{Attachment, BadRowProof, RowProof};
pub use rules::Rules;
pub use seats::Seats;
pub use settlement::{EarlyTurn, Marks, OpenDraw, Progress, Settled, SignedUpdate, Stamp, Waiting};
pub use share::Share;
pub use signed_hop::{
    CheckedHop, Digest, GUESSES_MAX, HOPS_KEPT, Hop, MacKey, MacTicket, REWINDS_MAX, RunningDigest,
    STEP_ROWS_MAX, SignedHop, Ticket, Trail,
};
pub use signer::{SignedRoot, Signer};
pub use version::{
    UnknownVersion, VERSION, VERSIONS, check_version, decode_versioned, split_version,
};
pub use waypoints::{Waypoint, Waypoints};

use std::{fmt, marker::PhantomData};

use bytes::Bytes;
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{DeserializeOwned, Error, SeqAccess, Visitor},
};

/// The bytes are not a message of the expected kind.
#[derive(Debug, thiserror::Error)]
#[error("malformed message: {0}")]
pub struct Malformed(#[from] postcard::Error);

/// The wire form of a message.
pub fn encode<T: Serialize + ?Sized>(message: &T) -> Bytes {
    // Sizing first saves regrowing a buffer around a large tensor.
    let size = postcard::serialize_with_flavor(message, postcard::ser_flavors::Size::default());
    let mut buffer = Vec::with_capacity(size.unwrap_or_default());
    encode_into(message, &mut buffer);
    buffer.into()
}

/// Adds the same to `buffer`.
pub fn encode_into<T: Serialize + ?Sized>(message: &T, buffer: &mut Vec<u8>) {
    /// serde gives a hash byte by byte, and postcard's own way into a `Vec` takes several times as long for each.
    struct Append<'a>(&'a mut Vec<u8>);
    impl postcard::ser_flavors::Flavor for Append<'_> {
        type Output = ();

        #[inline]
        fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
            self.0.push(byte);
            Ok(())
        }

        #[inline]
        fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
            self.0.extend_from_slice(bytes);
            Ok(())
        }

        fn finalize(self) -> postcard::Result<()> {
            Ok(())
        }
    }
    postcard::serialize_with_flavor(message, Append(buffer)).expect("every type can be encoded");
}

/// Reads what [`encode`] wrote, and refuses anything after it.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    match postcard::take_from_bytes(bytes)? {
        (message, []) => Ok(message),
        _ => Err(postcard::Error::DeserializeBadEncoding.into()),
    }
}

/// Reads a list that a volunteer sends, and gives up beyond `MAX` items. A frame has room for a tensor, and
/// so for millions of small items, each of which costs far more to decode than to send.
fn at_most<'de, const MAX: usize, T: Deserialize<'de>, D: Deserializer<'de>>(
    list: D,
) -> Result<Vec<T>, D::Error> {
    struct Short<const MAX: usize, T>(PhantomData<T>);
    impl<'de, const MAX: usize, T: Deserialize<'de>> Visitor<'de> for Short<MAX, T> {
        type Value = Vec<T>;

        fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
            write!(f, "at most {MAX} items")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut list: A) -> Result<Vec<T>, A::Error> {
            let mut items = Vec::with_capacity(list.size_hint().unwrap_or(0).min(MAX));
            while let Some(item) = list.next_element()? {
                if items.len() == MAX {
                    return Err(Error::invalid_length(MAX + 1, &self));
                }
                items.push(item);
            }
            Ok(items)
        }
    }
    list.deserialize_seq(Short::<MAX, T>(PhantomData))
}

/// What gets signed for `statement`. Each kind of statement has its own `context`.
pub fn digest_of<T: Serialize + ?Sized>(context: &str, statement: &T) -> [u8; 32] {
    // Tickets and hops fit, and each token has a dozen of those.
    match postcard::to_slice(&(context, statement), &mut [0; 384]) {
        Ok(bytes) => blake3::hash(bytes).into(),
        Err(_) => blake3::hash(&encode(&(context, statement))).into(),
    }
}

#[cfg(test)]
mod tests {
    use hearthmesh_model::{Matrix, STAGES_MAX, Tensor};

    use super::*;

    #[test]
    fn a_volunteer_s_lists_are_not_decoded_beyond_any_honest_length() {
        let output = Tensor::pack(&Matrix::zeros(1, 1));
        let signature = HopSignature::default();
        let signed_hop = SignedHop { output: Digest::of(&output), signature, mac: [0; _] };
        for (length, is_taken) in [(STAGES_MAX, true), (1_000, false)] {
            let direct = vec![([127, 0, 0, 1], 1).into(); length];
            let address = encode(&Address::Quic { direct, start: 0 });
            assert_eq!(decode::<Address>(&address).is_ok(), is_taken);
            let (request, signed_hops) = (RequestId::default(), vec![signed_hop; length]);
            let back = encode(&message::Return { request, signed_hops, output: output.clone() });
            assert_eq!(decode::<message::Return>(&back).is_ok(), is_taken);
        }
    }
}
