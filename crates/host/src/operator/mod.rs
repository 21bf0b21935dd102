//! What an operator makes: a pool's files, tokens for its users and invitations for its volunteers.

mod changing;
mod copy_secrets;
mod founding;
mod issuer;
mod secret_file;
mod token;

pub use changing::has_manifest;
pub use copy_secrets::CopySecrets;
pub use founding::{Addresses, Plan, PoolDir, Role};
pub use issuer::{Issued, Issuer};
pub use secret_file::{check_unchanged, read_secret, read_secrets, write_secret};
pub use token::{BadToken, Grant, Rights, UserId};
