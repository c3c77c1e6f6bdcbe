//! The `tickproof` command. Each subcommand is one module in [`commands`].

#[macro_use]
mod output;

mod allocator;
mod commands;
mod connect;
mod exit;
mod headroom;
mod listen;
mod logging;
mod once;
mod operator_file;
mod progress;
mod seconds;
mod show;
mod signals;
mod stdin;
mod survey;
mod token_flags;
mod trade_file;
mod trial;

use std::process::ExitCode;

use clap::Parser;

/// Verified sliding-window trade feeds through untrusted relays.
#[derive(Parser)]
#[command(name = "tickproof", version, after_help = "New here? Run `tickproof demo`.")]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
    #[command(flatten)]
    logging: logging::Args,
}

fn main() -> ExitCode {
    allocator::start();
    output::overwrite_nothing();
    tickproof_relay::abort_on_other_panics();
    let cli = Cli::try_parse().unwrap_or_else(|error| exit::without_secrets(error).exit());
    tickproof_lab::cluster::lifeline::hold();
    exit::report(logging::start(&cli.logging).and_then(|()| cli.command.run()))
}
