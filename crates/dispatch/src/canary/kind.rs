//! The statistics of one kind of input.
