//! The injector by itself. Whether volunteers can spot its canaries is the red team's question.

mod schedule;
mod sessions;
