//! Subscribes at one relay as anyone would, to see whether it serves.

use std::time::Duration;

use tickproof_client::{Client, Event, FeedFile, Options, choose_relays};
use tokio::time::{Instant, timeout_at};

/// How long a first result may take.
const PATIENCE: Duration = Duration::from_secs(5);
/// How long results are then followed.
const LENGTH: Duration = Duration::from_secs(3);
/// How late one of them may be. A subscriber would have moved by then.
const LONGEST_GAP: Duration = Duration::from_millis(500);
/// Long enough to have a leaving edge within the trial.
const WINDOW_EPOCHS: u64 = 20;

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
    datagrams: bool,
) -> Result<(), Failure> {
    let cannot = |cause: &dyn ToString| Failure::CannotServe(cause.to_string());
    let options = choose_relays(file, Some(&[address.into()])).map_err(|error| cannot(&error))?;
    let mut client = Client::with(Options { datagrams, ..options });
    authority.map(|pem| client.trust(pem)).transpose().map_err(|error| cannot(&error))?;
    let window_ms = WINDOW_EPOCHS * file.feed.epoch_ns / 1_000_000;
    let query = format!("SELECT count, vwap, high, low FROM trades WINDOW {window_ms}ms");
    client.subscribe(&query).map_err(|error| cannot(&error))?;

    let longest_gap = LONGEST_GAP + Duration::from_nanos(file.feed.epoch_ns);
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
