//! Subscribes at one relay as anyone would, to see whether it serves.

use std::time::Duration;

use tickproof_client::{Client, Event, FeedFile, Options, Tokens, choose_relays};
use tickproof_probe::{LATE, PATIENCE, query};
use tokio::time::{Instant, timeout_at};

/// How long results are followed.
const LENGTH: Duration = Duration::from_secs(3);

/// What is wrong with a relay.
#[derive(Debug, thiserror::Error)]
pub enum Failure {
    #[error("it lies: {0}")]
    Lies(String),
    #[error("it lags: its results to a query come late, or stop")]
    Lags,
    #[error("it cannot serve a query: {0}")]
    CannotServe(String),
}

/// `authority` is PEM to trust for TLS, in place of the system's. Without `datagrams` it takes a connection.
pub async fn try_relay(
    file: &FeedFile,
    address: &str,
    authority: Option<&[u8]>,
    tokens: Option<Tokens>,
    datagrams: bool,
) -> Result<(), Failure> {
    let cannot = |cause: &dyn ToString| Failure::CannotServe(cause.to_string());
    let options = choose_relays(file, Some(&[address.into()])).map_err(|error| cannot(&error))?;
    let mut client = Client::with(Options { datagrams, ..options });
    authority.map(|pem| client.trust(pem)).transpose().map_err(|error| cannot(&error))?;
    tokens.into_iter().for_each(|tokens| client.use_tokens(tokens));
    client.subscribe(&query(&file.feed)).map_err(|error| cannot(&error))?;

    let longest_gap = LATE + Duration::from_nanos(file.feed.epoch_ns);
    let (mut until, mut first_at, mut cause) = (Instant::now() + PATIENCE, None, "no answer".to_string());
    while let Ok(Some(event)) = timeout_at(until, client.next()).await {
        match event {
            Event::Result { fresh, .. } if first_at.get_or_insert_with(Instant::now).elapsed() >= LENGTH => {
                return if fresh { Ok(()) } else { Err(Failure::Lags) };
            }
            Event::Result { .. } => until = Instant::now() + longest_gap,
            Event::Rejected { rejection, .. } => return Err(Failure::Lies(rejection.to_string())),
            Event::Ended { reason, .. } => return Err(Failure::CannotServe(reason)),
            Event::Refused { reason, .. } | Event::Unreachable { reason, .. } => cause = reason,
            _ => {}
        }
    }
    Err(if first_at.is_some() { Failure::Lags } else { Failure::CannotServe(cause) })
}
