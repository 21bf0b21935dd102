//! The program that puts pools to the test.

use std::{ffi::c_int, process::ExitCode};

use clap::Parser;
use hearthmesh::{EXIT_CODES, LogArgs};
use hearthmesh_lab::{
    cluster::{launch_if_asked, synced},
    commands::Command,
    scripted::line::Place,
};

/// Starts, attacks and measures Hearthmesh pools. It also has every command of `hearthmesh`.
#[derive(Parser)]
#[command(version, after_help = EXIT_CODES)]
struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    logs: LogArgs,
    #[command(flatten)]
    place: Place,
}

fn main() -> ExitCode {
    if let Err(why) = launch_if_asked() {
        eprintln!("cannot launch the node: {why}");
        return ExitCode::FAILURE;
    }
    let Cli { command, logs, place } = Cli::parse();
    hearthmesh::run(logs, || command.run(place))
}

// These two take the place of the C library's in this program, and so see every sync of a node's code.

#[unsafe(no_mangle)]
extern "C" fn fsync(descriptor: c_int) -> c_int {
    synced::sync(descriptor, libc::SYS_fsync)
}

#[unsafe(no_mangle)]
extern "C" fn fdatasync(descriptor: c_int) -> c_int {
    synced::sync(descriptor, libc::SYS_fdatasync)
}
