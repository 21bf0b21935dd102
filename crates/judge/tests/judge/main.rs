//! The judge, fed as the ledger feeds it. A test named `trap_N` first shows the obvious design
//! falling into one of these traps:
//!
//! 1. Injected canaries alone are too few to keep promise 2.
//! 2. Drift from end to end blames the hops after a bad one.
//! 3. Relative error lets crafted inputs frame the honest. That test is among the lab's attacks.
//! 4. A fixed threshold flags some honest volunteer of a large pool sooner or later.
//! 5. A test of direction catches colluders, but whoever chooses the inputs can frame others by it.
//! 6. A cheater says that it lost the record, as an honest volunteer with a bad disk does.

mod admission;
mod bench;
mod choices;
mod direction;
mod evidence;
mod hits;
mod links;
mod links_in_restores;
mod machines;
mod quarantine;
mod readmission;
mod replicas;
mod restores;
mod signs;
mod signs_on_sessions;
mod silence;
mod vetting;
