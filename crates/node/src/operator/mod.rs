//! What an operator makes: a pool's files, and tokens for its users.

mod founding;
mod secret_file;
mod serial;
mod token;

pub use founding::{Addresses, Plan, PoolDir, Role};
pub use secret_file::{read_secret, write_secret};
pub use serial::{Credential, NeverIssued};
pub use token::{BadToken, Grant, Rights, TokenKey, UserId};
