//! How a command's outcome becomes a message and an exit code.

use std::fmt::Display;
use std::process::ExitCode;

use clap::error::{ContextKind, ContextValue};
use tickproof_core::secret::hide_urls;

use crate::output;

/// The user's arguments or input are wrong, so running the command again cannot help. Exits with 2, as
/// the argument parser does.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct BadInput(pub String);

/// Blames `error`, with its causes, on the user's input.
pub fn bad_input(error: impl Display) -> anyhow::Error {
    BadInput(format!("{error:#}")).into()
}

/// A signal stopped a command that had work left. Exits with 130.
#[derive(Debug, thiserror::Error)]
#[error("interrupted")]
pub struct Interrupted;

/// All of the input was dealt with but a last line that may still be being written. Exits with 3.
#[derive(Debug, thiserror::Error)]
#[error(
    "line {0} has no line end, so it may be cut short, and is not published; \
     it will be once it has its end, or with --finished if it is whole"
)]
pub struct UnendedLine(pub u64);

/// The parser's error quotes the argument that it refuses, which may be a URL.
pub fn without_secrets(mut error: clap::Error) -> clap::Error {
    for kind in [ContextKind::InvalidArg, ContextKind::InvalidValue, ContextKind::InvalidSubcommand] {
        if let Some(ContextValue::String(text)) = error.get(kind) {
            error.insert(kind, ContextValue::String(hide_urls(text).into_owned()));
        }
    }
    error
}

/// Prints an error with its causes. Errors of no special type exit with 1.
pub fn report(outcome: anyhow::Result<()>) -> ExitCode {
    match outcome {
        Err(error) if !output::was_closed(&error) => {
            errln!("error: {error:#}");
            ExitCode::from(match error {
                _ if error.is::<BadInput>() => 2,
                _ if error.is::<UnendedLine>() => 3,
                _ if error.is::<Interrupted>() => 130,
                _ => 1,
            })
        }
        _ => ExitCode::SUCCESS,
    }
}
