//! Dispatchers, a settlement clock and a roster, driven by hand.

mod auditing;
mod classes;
mod draw;
mod excuses;
mod full_checks;
mod gathering;
mod keeping;
mod long_audits;
mod look_backs;
mod machines;
mod open_draws;
mod outage;
mod overtaking;
mod pool;
mod power_cuts;
mod quarantine;
mod regions;
mod routing;
mod sequels;
mod sessions;
mod settling;
mod shares;
mod starving;
mod stranded;
mod turns;
mod withholding;
