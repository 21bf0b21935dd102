//! A replicated log that survives lost and rolled-back disks.
