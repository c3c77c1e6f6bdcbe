//! Keeps one target subscribed to, and reports what it does.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tickproof_client::{Client, Event, Feed};
use tickproof_session::harmless;
use tokio::time::{sleep_until, timeout_at};

use crate::scores::{Scores, Trouble};
use crate::target::Labels;

/// How long a relay may take over a result before its subscriber gives up.
pub const PATIENCE: Duration = Duration::from_secs(5);
/// How often a subscription is made anew. One that runs does not show whether a newcomer would be served.
const REJOIN: Duration = Duration::from_secs(30);
/// Short, so that trades soon leave the window too.
const WINDOW_EPOCHS: u64 = 20;
/// Each kind of trouble is logged this often at most for one target.
const LOG_PAUSE: Duration = Duration::from_secs(60);

/// What a relay is tried with. It is cheap, depends on every trade, and has a result each epoch.
pub fn query(feed: &Feed) -> String {
    let window_ns = WINDOW_EPOCHS * feed.epoch_ns;
    let (whole_ms, rest_ns) = (window_ns / 1_000_000, window_ns % 1_000_000);
    format!("SELECT count, vwap, high, low FROM trades WINDOW {whole_ms}.{rest_ns:06}ms")
}

/// A client that gets no result is replaced. Its retries would grow rare, and the relay would be blamed for the wait.
pub(crate) async fn follow(
    labels: Arc<Labels>,
    query: String,
    new_client: impl Fn() -> Client,
    scores: Arc<Mutex<Scores>>,
) {
    let mut logged_at = BTreeMap::new();
    let mut report = |trouble: Trouble, reason: &str| {
        let (now, outcome) = (Instant::now(), trouble.outcome().name());
        scores.lock().note_trouble(&labels, trouble, now);
        if logged_at.get(outcome).is_none_or(|at| now >= *at + LOG_PAUSE) {
            logged_at.insert(outcome, now);
            let Labels { relay, company, transport, .. } = &*labels;
            tracing::warn!(%relay, %company, %transport, reason = %harmless(reason), "{outcome}");
        }
    };
    let note_result = |client: &Client, epoch| {
        scores.lock().note_result(&labels, epoch, client.ages().of(epoch), Instant::now());
    };
    // It goes on delivering until its successor does, or has failed.
    let mut former: Option<Client> = None;
    loop {
        let (mut client, joined_at, mut is_explained) = (new_client(), Instant::now(), false);
        let mut until = joined_at + PATIENCE;
        client.subscribe(&query).expect("the query fits every feed");
        let is_served = loop {
            let event = tokio::select! {
                event = timeout_at(until.into(), client.next()) => event,
                Some(event) = async { former.as_mut()?.next().await } => {
                    if let (Event::Result { answer, .. }, Some(former)) = (event, &former) {
                        note_result(former, answer.epoch());
                    }
                    continue;
                }
            };
            let Ok(Some(event)) = event else { break false };
            let (trouble, reason) = match event {
                Event::Result { answer, .. } => {
                    note_result(&client, answer.epoch());
                    (until, is_explained, former) = (Instant::now() + PATIENCE, false, None);
                    if joined_at.elapsed() >= REJOIN {
                        break true;
                    }
                    continue;
                }
                Event::Rejected { rejection, .. } => {
                    (Trouble::Rejected(rejection.into()), rejection.to_string())
                }
                Event::Refused { refusal, reason, .. } => (Trouble::Refused(refusal), reason),
                Event::Unreachable { reason, .. } => (Trouble::Unreachable, reason),
                _ => continue,
            };
            report(trouble, &reason);
            is_explained = true;
        };
        former = is_served.then_some(client);
        if is_served {
            continue;
        } else if !is_explained {
            report(Trouble::Silent, &format!("no result has come for {PATIENCE:?}"));
        }
        sleep_until(until.into()).await;
    }
}
