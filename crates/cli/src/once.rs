//! Waiting for one result.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tickproof_client::{Event, NoReply};

use crate::exit::{Interrupted, bad_input};
use crate::show::{harmless, notice};
use crate::signals;

/// Says on standard error what holds the result up, or what to know about it. An old one is late by nature.
pub fn tell(event: Event) {
    notice(&event).filter(|_| !matches!(event, Event::Stale { .. })).inspect(|text| errln!("{text}"));
}

/// Waits for `reply` until a signal comes or `timeout` has passed.
pub async fn wait<T>(
    reply: impl Future<Output = Result<T, NoReply>>,
    timeout: Option<Duration>,
) -> Result<T> {
    let (stop, timeout) = (signals::stop_or_exit()?, timeout.unwrap_or(Duration::MAX));
    tokio::select! {
        reply = reply => reply.map_err(|error| match error {
            NoReply::Query(error) => bad_input(error),
            NoReply::Ended(reason) => anyhow!("{}", harmless(&reason)),
        }),
        () = tokio::time::sleep(timeout) => bail!("no result came within {timeout:?}"),
        () = stop => bail!(Interrupted),
    }
}
