//! How receipts and stops know a volunteer.
//!
//! Invariant: blame follows keys. Nothing that a volunteer chooses, and no restore, gives it another's mark.

use serde::{Deserialize, Serialize};

use crate::{Name, PublicKey, Stage, Terms};

/// To find a key that begins like any of a thousand others takes 2^62 tries.
const KEY_BYTES: usize = 9;
/// The high bits that mark a [counted serial](Name::counted_serial). Below them are its stage and index.
const COUNTED: u64 = 1 << 40;
const COUNTED_MASK: u64 = u64::MAX << 36;

/// A volunteer as its past work knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holder {
    /// Its name at the time, for showing.
    pub name: Name,
    /// What blame goes by.
    pub mark: Mark,
}

/// Tells a volunteer from all others. It is encoded as one number of any length, so the 32 bits that formats 1 and 2
/// stored and signed in its place are read and written unchanged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(from = "u128", into = "u128")]
pub enum Mark {
    /// Bits of its invitation, which is all that answers of formats 1 and 2 know of it. Two machines can share them.
    Invitation(u32),
    /// The start of its node key.
    Key([u8; KEY_BYTES]),
}

impl Holder {
    /// The volunteer with this `name` and `key`.
    pub fn new(name: Name, key: PublicKey) -> Self {
        Self { name, mark: Mark::of(key) }
    }

    /// The same as answers of formats 1 and 2 know it, by its invitation's `serial`.
    pub fn by_invitation(name: Name, serial: u64, key: PublicKey) -> Self {
        let mut bits = serial as u32;
        if serial & COUNTED_MASK == COUNTED {
            bits = bits << 16 | u32::from(u16::from_le_bytes([key.0[0], key.0[1]]));
        }
        Self { name, mark: Mark::Invitation(bits) }
    }

    /// The same for a [flag](crate::Flag::holder). A machine can choose a link's secret so as to have a founder's bits,
    /// and then gets none: its old answers are known by its name.
    pub fn for_flag(name: Name, terms: Terms, key: PublicKey) -> Self {
        match terms.link_use().is_some() && terms.serial & COUNTED_MASK == COUNTED {
            true => Self::new(name, key),
            false => Self::by_invitation(name, terms.serial, key),
        }
    }

    /// What is the same under any name.
    pub fn identity(&self) -> (Stage, Mark) {
        (self.name.stage, self.mark)
    }
}

impl Name {
    /// The serial of the invitation for which this name was counted out.
    pub fn counted_serial(self) -> u64 {
        COUNTED | (self.stage.position() as u64) << 32 | u64::from(self.index)
    }
}

impl Mark {
    /// That of the volunteer with this `key`.
    pub fn of(key: PublicKey) -> Self {
        Self::Key(std::array::from_fn(|at| key.0[at]))
    }
}

/// Fills the unused places of a route.
impl Default for Mark {
    fn default() -> Self {
        Self::Invitation(0)
    }
}

impl From<u128> for Mark {
    fn from(number: u128) -> Self {
        match u32::try_from(number) {
            Ok(bits) => Self::Invitation(bits),
            Err(_) => Self::Key(std::array::from_fn(|at| number.to_le_bytes()[at])),
        }
    }
}

impl From<Mark> for u128 {
    fn from(mark: Mark) -> Self {
        match mark {
            Mark::Invitation(bits) => bits.into(),
            Mark::Key(start) => {
                let mut bytes = [0; size_of::<u128>()];
                bytes[..KEY_BYTES].copy_from_slice(&start);
                // Keeps a key that is chosen for its zeros clear of the invitations' numbers.
                bytes[KEY_BYTES] = 1;
                Self::from_le_bytes(bytes)
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{decode, encode};

    #[test]
    fn the_bits_of_an_invitation_keep_their_bytes_and_no_key_is_read_as_such() {
        for bits in [0, 127, 128, 1 << 31, u32::MAX] {
            assert_eq!(encode(&Mark::Invitation(bits)), encode(&bits));
            assert_eq!(decode::<Mark>(&encode(&bits)).unwrap(), Mark::Invitation(bits));
        }
        for byte in [0, 1, u8::MAX] {
            let mark = Mark::of(PublicKey([byte; 32]));
            assert_eq!(decode::<Mark>(&encode(&mark)).unwrap(), mark);
        }
    }
}
