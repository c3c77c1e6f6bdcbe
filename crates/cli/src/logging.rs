//! Logs, which go to standard error.

use std::io::{self, IsTerminal};

use anyhow::Result;
use tracing_subscriber::EnvFilter;

use crate::exit::BadInput;

#[derive(clap::Args)]
#[command(next_help_heading = "Logging")]
#[group(id = "logging")]
pub struct Args {
    /// What to log: a level such as `debug`, or a list such as `warn,tickproof_relay=debug`
    #[arg(
        long,
        global = true,
        value_name = "FILTER",
        env = "TICKPROOF_LOG",
        default_value = "error,openraft=off,tickproof=info"
    )]
    log: String,
    /// Log one JSON object a line
    #[arg(long, global = true, env = "TICKPROOF_LOG_JSON")]
    log_json: bool,
}

pub fn start(args: &Args) -> Result<()> {
    let filter = EnvFilter::try_new(&args.log).map_err(|error| BadInput(format!("--log: {error}")))?;
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(io::stderr);
    let logs = logs.log_internal_errors(false).with_ansi(io::stderr().is_terminal());
    if args.log_json {
        logs.json().flatten_event(true).init();
    } else {
        logs.init();
    }
    Ok(())
}
