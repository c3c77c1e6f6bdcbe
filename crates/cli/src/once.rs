//! Waiting for one result.

use std::cell::Cell;
use std::io::Write;
use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tickproof_client::{Event, NoReply};
use tokio::sync::oneshot;

use crate::exit::{Interrupted, bad_input};
use crate::output::Stdout;
use crate::show::sources::IF_ACCEPTED;
use crate::show::{harmless, notice};
use crate::signals;

/// Says on standard error what holds the result up, or what to know about it.
pub fn tell(event: Event) {
    match event {
        Event::Stale { .. } => {
            errln!("still waiting; if the exchange is down, --unconfirmed gives past results without it")
        }
        _ => notice(&event).into_iter().for_each(|text| errln!("{text}")),
    }
}

/// Why there is no result, with the exit code that suits it.
pub fn unanswered(error: NoReply) -> anyhow::Error {
    match error {
        NoReply::Query(error) => bad_input(error),
        NoReply::Ended(reason) => anyhow!("{}", harmless(&reason)),
        NoReply::Incomplete(why, _) => anyhow!("{why}. {IF_ACCEPTED}"),
    }
}

/// Writes to standard output, and can be cancelled meanwhile.
pub async fn write(text: Vec<u8>) -> Result<()> {
    let (done, outcome) = oneshot::channel();
    // The runtime would wait for a blocking task of its own.
    thread::spawn(move || done.send(Stdout.write_all(&text)));
    Ok(outcome.await??)
}

/// Waits for a `result` and then for `show` to [`write()`] it, until a signal comes or `timeout` has passed.
pub async fn print<T>(
    result: impl Future<Output = Result<T>>,
    show: impl AsyncFnOnce(T) -> Result<()>,
    timeout: Option<Duration>,
) -> Result<()> {
    let (stop, timeout, has_come) =
        (signals::stop_or_exit()?, timeout.unwrap_or(Duration::MAX), Cell::new(false));
    let printing = async {
        let result = result.await?;
        has_come.set(true);
        show(result).await
    };
    tokio::select! {
        biased;
        outcome = printing => outcome,
        () = stop => bail!(Interrupted),
        () = tokio::time::sleep(timeout) => {
            // Standard error may lead to the same full pipe.
            thread::spawn(|| signals::exit_soon(1));
            bail!("{} within {timeout:?}", if has_come.get() { "the result was not read" } else { "no result came" })
        }
    }
}
