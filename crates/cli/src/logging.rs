//! Logs, which go to standard error.

use std::io::{self, IsTerminal};
use std::sync::OnceLock;

use anyhow::Result;
use tracing_appender::non_blocking::{NonBlocking, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::writer::EitherWriter;

use crate::exit::BadInput;

/// A server's lines that may wait to be written. Further ones are dropped.
const WAITING_LINES: usize = 16_384;

/// These print a WebSocket's request as bytes, with any token in its path.
const SILENCED: [&str; 2] = ["tungstenite::handshake::client=off", "tungstenite::handshake::machine=off"];

static DETACHED: OnceLock<NonBlocking> = OnceLock::new();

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
    let filter =
        SILENCED.iter().fold(filter, |filter, it| filter.add_directive(it.parse().expect("it is valid")));
    let writer = || DETACHED.get().cloned().map_or_else(|| EitherWriter::A(io::stderr()), EitherWriter::B);
    let logs = tracing_subscriber::fmt().with_env_filter(filter).with_writer(writer);
    let logs = logs.log_internal_errors(false).with_ansi(io::stderr().is_terminal());
    if args.log_json {
        logs.json().flatten_event(true).init();
    } else {
        logs.init();
    }
    Ok(())
}

/// From now on a thread of its own writes the logs, so that a hung disk or a full pipe holds up no server. Dropping the
/// result gives the last lines a second to be written.
pub fn detach() -> WorkerGuard {
    let queue = NonBlockingBuilder::default().buffered_lines_limit(WAITING_LINES).thread_name("logs");
    let (writer, guard) = queue.finish(io::stderr());
    DETACHED.set(writer).ok();
    guard
}
