//! What an operator makes: a pool's files, and tokens for its users.

mod founding;
mod secret_file;
mod token;

pub use founding::{Addresses, Plan, PoolDir, Role};
pub use secret_file::{read_secret, write_secret};
pub use token::{BadToken, Grant, Rights, TokenKey, UserId};

/// A serial for a token or an invitation. Random, so that operators need keep no count, and short
/// enough to survive a JSON reader that has only doubles.
pub fn fresh_serial() -> u64 {
    rand::random::<u64>() >> 11
}
