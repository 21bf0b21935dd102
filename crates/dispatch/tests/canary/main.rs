//! The injector by itself. Whether volunteers can spot its canaries is the red team's question.

mod content;
mod repeats;
mod schedule;
mod sessions;
