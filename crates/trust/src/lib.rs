//! How far an answer can be trusted, and how that is kept through any fault. No I/O: time and randomness are
//! arguments, `handle_*` takes events and `poll_*` gives work.
//!
//! One gateway process is a *run*. Its [`Book`] numbers its answers, gives each a [`Receipt`], and notes what becomes
//! of them, which [`Links`] works out from their attempts. It tells the ledger in signed [`Answers`] records, which
//! the ledger's [`Table`] merges by union. The [`Leader`] doubts what a lost run has left unsettled. A look-up takes
//! one [`Reading`] of that table, and [`label`] alone decides what to say.
//!
//! What must outlive a node is a signed record. A run's [`reporter`] makes its findings into such, each trusted node
//! keeps them in its [`outbox`] until the ledger has them, and the ledger's [`Intake`] counts each once.

mod answers;
mod book;
mod confirmation;
mod entry;
mod intake;
mod label;
mod leader;
mod links;
mod numbering;
pub mod outbox;
mod receipt;
mod reopening;
pub mod reporter;
mod rows;
mod stops;
mod table;
mod window;

pub use answers::Answers;
pub use book::{Book, BookOptions, Next};
pub use confirmation::{Confirmation, Poll};
pub use entry::{Entry, Tick};
pub use intake::{Intake, IntakeV2};
pub use label::{Label, Reading, Voucher, flagged_among, label};
pub use leader::{Leader, LeaderOptions};
pub use links::{Attempts, Links, Tidying};
pub use numbering::Numbering;
pub use receipt::{AnswerId, BegunIn, Receipt, ReceiptKey, ReceiptV1, RunId};
pub use reopening::Reopened;
pub use roaring::RoaringTreemap as Numbers;
pub use rows::{Check, Fact, Row, Rows};
pub use table::{Commit, Table, TableV2, TableV3};
