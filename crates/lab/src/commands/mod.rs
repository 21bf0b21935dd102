//! The command line of `hearthmesh-lab`, with one file for each command.

mod demo;
mod drill;
mod hostile;
mod overload;
mod red_team;
mod remote;
mod reports;
mod score;
mod scripted;
mod simulate;
mod up;

use anyhow::Result;
use hearthmesh::{Outcome, stop_signal};

use crate::{
    campaign::Campaign,
    scripted::line::{Line, Place},
};

/// What the program is asked to do.
#[derive(clap::Subcommand)]
pub enum Command {
    /// Chat with a small pool, and watch it catch a cheater; needs no set-up
    Demo(demo::Args),
    /// Start a scenario's pool on this machine, with no traffic and no faults
    Up(up::Args),
    /// Run a scenario on real processes, and check what clients saw against each promise
    Drill(drill::Args),
    /// Run a drill, step by step, on a pool that is spread over several machines
    #[command(subcommand)]
    RemoteDrill(remote::Step),
    /// Find a pool's capacity, offer it more and less, and print each figure beside its limit
    Overload(overload::Args),
    /// Run a scenario in virtual time, with the same routing and deciding code
    Simulate(simulate::Args),
    /// Run a long experiment on the simulator, and print its tables
    #[command(subcommand)]
    Campaign(Campaign),
    /// Train a classifier to tell injected canaries from real requests
    RedTeam(red_team::Args),
    /// Score recorded hops against the noise bound
    Score(score::Args),
    /// What a scenario starts for each of its volunteers
    #[command(hide = true)]
    ScriptedVolunteer(scripted::Args),
    /// A volunteer that plays one trick on the wire, for tests
    #[command(hide = true)]
    HostileVolunteer(hostile::Args),
    /// The commands of `hearthmesh`, whose links a scenario can cut
    #[command(flatten)]
    Shipped(Box<hearthmesh::Command>),
}

impl Command {
    /// Runs it to its end. If it starts a node, that is in this `place`.
    pub fn run(self, place: Place) -> Result<Outcome> {
        match self {
            Self::Demo(args) => demo::run(args),
            Self::Up(args) => up::run(args),
            Self::Drill(args) => drill::run(args),
            Self::RemoteDrill(step) => remote::run(step),
            Self::Overload(args) => overload::run(args),
            Self::Simulate(args) => simulate::run(args),
            Self::Campaign(campaign) => campaign.run().map(Outcome::of),
            Self::RedTeam(args) => red_team::run(args),
            Self::Score(args) => score::run(args),
            Self::ScriptedVolunteer(args) => scripted::run(args, place),
            Self::HostileVolunteer(args) => hostile::run(args),
            Self::Shipped(mut command) => {
                if let Some(wire) = command.wire() {
                    *wire = Line::of_trusted(&place)?;
                }
                command.run()
            }
        }
    }
}
