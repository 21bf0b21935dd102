//! Structured logs, on standard error.

use std::io::{self, IsTerminal};

use tracing_subscriber::{filter::Targets, fmt, prelude::*};

use crate::output::Output;

/// What to log, and how.
#[derive(clap::Args)]
#[group(skip)]
#[command(next_help_heading = "Logs")]
pub struct Args {
    /// What to log: a level, or a list such as `warn,hearthmesh_gateway=debug`
    #[arg(long, global = true, env = "HEARTHMESH_LOG", value_name = "FILTER")]
    // iroh warns of each packet that it drops, and a peer chooses how many those are.
    #[arg(
        default_value = "warn,hearthmesh=info,iroh::socket=error,openraft=error,tk_encode=error"
    )]
    log: Targets,
    /// Log one JSON object a line
    // Off, since people read text. Turn it on for a log collector. No measured gain. No journal
    // entry.
    #[arg(long, global = true, env = "HEARTHMESH_LOG_JSON")]
    log_json: bool,
}

impl Args {
    pub(crate) fn start(self) {
        let lines = fmt::layer().with_writer(|| Output::Error).log_internal_errors(false);
        let lines = if self.log_json {
            lines.json().flatten_event(true).boxed()
        } else {
            lines.with_ansi(io::stderr().is_terminal()).boxed()
        };
        tracing_subscriber::registry().with(lines).with(self.log).init();
    }
}
