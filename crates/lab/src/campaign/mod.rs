//! Long experiments on the simulator. Each prints its tables as Markdown, and is repeated exactly by
//! the same arguments. `journal/campaign-figures.md` has the results.

mod colluders;
mod edge;
mod faults;
mod honest;
mod loose;
mod pools;
mod signs;
mod splits;
mod table;
mod wary;

/// Each uses every core, or RAYON_NUM_THREADS of them.
#[derive(clap::Subcommand)]
pub enum Campaign {
    /// Days of 4,000 volunteers, of which no honest one may be flagged
    HonestDays(honest::Args),
    /// Budgets of 0.1 and 0.01, with honest volunteers at the very edge of each null
    LooseBudget(loose::Args),
    /// Cheaters at the edge of promise 2, of which none may be missed
    Edge(edge::Args),
    /// Neighbours who push inside their bounds, against strength and share
    Colluders(colluders::Args),
    /// Neighbours who split a distortion so that no direction shows
    Splits(splits::Args),
    /// Colluders who look out for their cases, and behave while they think that one is open
    Wary(wary::Args),
    /// Pushes inside a language model's bound, and what attackers can do to the honest
    Signs(signs::Args),
    /// Cheaters under random faults of every kind
    Faults(faults::Args),
}

impl Campaign {
    /// Whether it reached its targets.
    pub fn run(&self) -> anyhow::Result<bool> {
        match self {
            Self::HonestDays(args) => honest::run(args),
            Self::LooseBudget(args) => Ok(loose::run(args)),
            Self::Edge(args) => Ok(edge::run(args)),
            Self::Colluders(args) => Ok(colluders::run(args)),
            Self::Splits(args) => Ok(splits::run(args)),
            Self::Wary(args) => Ok(wary::run(args)),
            Self::Signs(args) => signs::run(args),
            Self::Faults(args) => faults::run(args),
        }
    }
}
