//! Other ways of deciding on one volunteer.
//!
//! Each is granted what it lacks here: checks of single hops, that nobody can evade by withholding
//! or lying, and that are judged at once. All but the fixed threshold use this pool's noise bound.

use hearthmesh_dispatch::canary::SHARE as CANARY_SHARE;

/// BOINC trusts a host after this many valid results in a row.
const TRUSTED_AFTER: u32 = 10;

#[derive(Clone, Copy, Debug)]
pub enum Rule {
    /// Only injected canaries are checked, and so many rows beyond the bound convict.
    Injected { hits: u32 },
    /// A checked hop fails above its class's 99.9th percentile of honest drift, and so many
    /// failures within `window` checks convict.
    Threshold { failures: u32, window: u32 },
    /// Wald's test of a failure rate `p0` against `p1`. It starts over whenever it acquits.
    Sprt { p0: f64, p1: f64, convict_at: f64, acquit_at: f64 },
    /// A host with `n` valid results in a row is checked with a chance of `1 / n` once trusted, but
    /// never less than `floor`. So many invalid results convict.
    Boinc { floor: f64, invalid: u32 },
}

/// What a rule remembers of one volunteer.
#[derive(Clone, Debug, Default)]
pub struct Memory {
    checks: u32,
    /// The numbers of the checks that it failed.
    failed: Vec<u32>,
    log_ratio: f64,
}

/// A checked hop.
#[derive(Clone, Copy)]
pub struct Check {
    pub beyond_bound: bool,
    pub above_threshold: bool,
}

impl Rule {
    /// The chance that the next hop is checked. `coverage` is this pool's.
    pub fn chance(self, memory: &Memory, coverage: f64) -> f64 {
        match self {
            Self::Injected { .. } => CANARY_SHARE,
            Self::Threshold { .. } | Self::Sprt { .. } => coverage,
            Self::Boinc { floor, .. } => match memory.checks - memory.failed.last().unwrap_or(&0) {
                ..TRUSTED_AFTER => 1.0,
                valid => floor.max(1.0 / f64::from(valid)),
            },
        }
    }

    /// Whether this check convicts.
    pub fn convicts(self, memory: &mut Memory, check: Check) -> bool {
        memory.checks += 1;
        let by_threshold = matches!(self, Self::Threshold { .. });
        let fails = if by_threshold { check.above_threshold } else { check.beyond_bound };
        memory.failed.extend(fails.then_some(memory.checks));
        match self {
            Self::Injected { hits: enough } | Self::Boinc { invalid: enough, .. } => {
                memory.failed.len() >= enough as usize
            }
            Self::Threshold { failures, window } => {
                memory.failed.retain(|check| check + window > memory.checks);
                memory.failed.len() >= failures as usize
            }
            Self::Sprt { p0, p1, convict_at, acquit_at } => {
                memory.log_ratio += if fails { p1 / p0 } else { (1.0 - p1) / (1.0 - p0) }.ln();
                if memory.log_ratio <= acquit_at {
                    memory.log_ratio = 0.0;
                }
                memory.log_ratio >= convict_at
            }
        }
    }
}
