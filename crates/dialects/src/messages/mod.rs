//! Anthropic's `/v1/messages`.

mod read;
mod write;

pub(crate) use self::{
    read::read,
    write::{Blocks, error, input_of},
};
