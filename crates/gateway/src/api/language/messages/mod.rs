//! Anthropic's `/v1/messages`. No I/O.

mod read;
mod write;

pub(super) use self::{
    read::read,
    write::{Blocks, error},
};
