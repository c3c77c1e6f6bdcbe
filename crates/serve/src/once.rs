//! The answer to `/query`.

use std::sync::Arc;
use std::time::Duration;

use hyper::StatusCode;
use tickproof_client::{Ages, Answer, Epoch, Event};
use tokio::time::timeout;

use crate::csv;
use crate::failure::Failure;
use crate::hub::Hub;
use crate::log::{End, Kind};
use crate::place::Place;
use crate::topic::Topic;

/// How long a fixed interval may take to end and be proven.
const FIXED_WAIT: Duration = Duration::from_secs(30);
/// How long results may keep coming too late. With none at all, the query turns stale sooner.
const NEWEST_WAIT: Duration = Duration::from_secs(5);
/// No further result of a fixed interval is added to an answer of this size.
const MAX_BYTES: usize = 64 << 20;
const NOTHING_FRESH: &str = "no relay has given a fresh result";

#[derive(Clone, Copy)]
pub(crate) enum Format {
    Json,
    Csv,
}

impl Format {
    pub fn parse(name: Option<&str>) -> Result<Self, Failure> {
        match name {
            None | Some("json") => Ok(Self::Json),
            Some("csv") => Ok(Self::Csv),
            Some(_) => Err(Failure::bad("format: expected json or csv")),
        }
    }

    pub fn content_type(self) -> &'static str {
        match self {
            Self::Json => "application/json",
            Self::Csv => "text/csv; charset=utf-8",
        }
    }

    fn write(self, out: &mut Vec<u8>, topic: &Topic, (answer, relay): (&Answer, &str), fresh: bool) {
        match self {
            Self::Json => {
                tickproof_json::write_result(out, 0, answer, fresh, Some(relay));
                tickproof_json::add_query(out, &topic.query, answer);
                out.push(b'\n');
            }
            Self::Csv => csv::write(out, answer, fresh),
        }
    }
}

pub(crate) async fn answer(hub: &Arc<Hub>, topic: Arc<Topic>, format: Format) -> Result<Vec<u8>, Failure> {
    if topic.is_fixed() {
        let late =
            |_| Failure::unavailable(format!("the interval was not over and proven within {FIXED_WAIT:?}"));
        timeout(FIXED_WAIT, Box::pin(fixed(hub, &topic, format))).await.map_err(late)?
    } else {
        timeout(NEWEST_WAIT, newest(hub, &topic, format))
            .await
            .map_err(|_| Failure::unavailable(NOTHING_FRESH))?
    }
}

/// A result will do if it is fresh, or if no later window of the query has ended, as for an hourly bar.
fn is_newest(topic: &Topic, ages: &Ages, epoch: Epoch) -> bool {
    let next = || topic.timetable.first_from(Epoch(epoch.0 + 1));
    ages.is_fresh(epoch) || next().and_then(|next| ages.of(next)) == Some(Duration::ZERO)
}

async fn newest(hub: &Arc<Hub>, topic: &Arc<Topic>, format: Format) -> Result<Vec<u8>, Failure> {
    let mut tap = hub.tap(topic, Place::Newest, is_newest)?;
    loop {
        let whole = match tap.first.take() {
            Some(whole) => Some(whole),
            None => match tap.next().await {
                Ok(entry) if entry.kind == Kind::Stale => return Err(Failure::unavailable(NOTHING_FRESH)),
                Ok(entry) if entry.kind.id().is_none() => continue,
                Ok(entry) => tap.log.borrow().whole.clone().or_else(|| entry.whole.clone()),
                Err(End::Refused(reason)) => return Err(refused(reason)),
                Err(End::Closed | End::Complete) => None,
            },
        };
        let Some(whole) = whole else {
            tap = hub.tap(topic, Place::Newest, is_newest)?;
            continue;
        };
        let (ages, epoch) = (tap.log.borrow().ages, whole.result().0.epoch());
        let (fresh, mut out) = (ages.is_fresh(epoch), Vec::new());
        if is_newest(topic, &ages, epoch) {
            format.write(&mut out, topic, whole.result(), fresh);
            // A large result can age while it is written.
            if fresh == ages.is_fresh(epoch) {
                return Ok(out);
            }
            tap.first = Some(whole);
        }
    }
}

/// It needs every result as a value, and none later, so it has a client and no log.
async fn fixed(hub: &Hub, topic: &Topic, format: Format) -> Result<Vec<u8>, Failure> {
    let _seats = (hub.replays.take()?, hub.subscriptions.take()?);
    let (mut client, mut out) = (hub.new_client(), Vec::new());
    client.subscribe(&topic.query.text).map_err(Failure::bad)?;
    while let Some(event) = client.next().await {
        hub.counts.note(&event);
        match event {
            Event::Result { .. } if out.len() > MAX_BYTES => {
                return Err(refused(format!("the results take over {} MiB; use /watch", MAX_BYTES >> 20)));
            }
            Event::Result { answer, relay, .. } => format.write(&mut out, topic, (&answer, &relay), false),
            Event::Rewritten { .. } => return Err(Failure::unavailable("history was rewritten meanwhile")),
            Event::Ended { reason, .. } => return Err(refused(reason)),
            _ => {}
        }
    }
    Ok(out)
}

fn refused(reason: String) -> Failure {
    Failure(StatusCode::UNPROCESSABLE_ENTITY, reason)
}
