//! The judge, fed as the ledger feeds it. A test named `trap_N` is about that trap in DESIGN.md,
//! and first shows the obvious design falling into it. Trap 3 is among the lab's attacks.

mod bench;
mod cases;
mod direction;
mod escrow;
mod evidence;
mod hits;
mod replicas;
