//! What a long command shows while it runs: a bar on a terminal, and a line now and then in a log.

use std::io::Write;

pub use hearthmesh_model::progress::Progress;
use hearthmesh_model::progress::SCREEN;

/// Prints a line on standard output, clear of any bar. A reader that has gone stops nothing.
pub fn say(line: impl AsRef<str>) {
    SCREEN.suspend(|| writeln!(std::io::stdout(), "{}", line.as_ref()).ok());
}

/// Prints something that happened at `at_s`.
pub fn announce(at_s: f64, what: String) {
    say(format!("{at_s:7.1} s  {what}"));
}
