//! The answers that are no stream.

use std::future::{poll_fn, ready};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use hyper::StatusCode;
use tickproof_client::{Answer, Event, Incomplete};
use tokio::time::timeout;

use crate::csv;
use crate::driver::subscribe;
use crate::entry::{Entry, Kind};
use crate::failure::Failure;
use crate::hub::{Asker, Hub};
use crate::log::End;
use crate::memory::Share;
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
    pub fn parse(name: Option<&str>, topic: &Topic) -> Result<Self, Failure> {
        match name {
            None | Some("json") => Ok(Self::Json),
            Some("csv") => csv::check_names(&topic.query).map(|()| Self::Csv),
            Some(_) => Err(Failure::bad("format: expected json or csv")),
        }
    }

    pub fn content_type(self) -> &'static str {
        match self {
            Self::Json => "application/json",
            Self::Csv => "text/csv; charset=utf-8",
        }
    }

    fn write(
        self,
        out: &mut Vec<u8>,
        topic: &Topic,
        (answer, relay): (&Answer, &str),
        fresh_until_ns: Option<u64>,
    ) {
        match self {
            Self::Json => {
                let start = out.len();
                tickproof_json::write_result(out, 0, answer, fresh_until_ns.is_some(), Some(relay));
                fresh_until_ns.inspect(|until_ns| tickproof_json::add_fresh_until(out, start, *until_ns));
                tickproof_json::add_query(out, &topic.query, answer);
                out.push(b'\n');
            }
            Self::Csv => csv::write(out, answer, fresh_until_ns),
        }
    }
}

/// An answer, which counts against the server's memory until it has been sent.
struct Body {
    text: Vec<u8>,
    _share: Share,
}

impl AsRef<[u8]> for Body {
    fn as_ref(&self) -> &[u8] {
        &self.text
    }
}

pub(crate) async fn answer(
    hub: &Arc<Hub>,
    topic: Arc<Topic>,
    format: Format,
    accepts_incomplete: bool,
    from: IpAddr,
) -> Result<Bytes, Failure> {
    let text = if topic.is_fixed() {
        let late =
            |_| Failure::unavailable(format!("the interval was not over and proven within {FIXED_WAIT:?}"));
        timeout(FIXED_WAIT, Box::pin(fixed(hub, &topic, format, accepts_incomplete, from)))
            .await
            .map_err(late)??
    } else {
        timeout(NEWEST_WAIT, newest(hub, &topic, format, from))
            .await
            .map_err(|_| Failure::unavailable(NOTHING_FRESH))??
    };
    let mut share = hub.memory.share();
    share.claim(0, text.capacity() as u64)?;
    Ok(Bytes::from_owner(Body { text, _share: share }))
}

async fn newest(
    hub: &Arc<Hub>,
    topic: &Arc<Topic>,
    format: Format,
    from: IpAddr,
) -> Result<Vec<u8>, Failure> {
    let mut tap = hub.tap(topic, Place::Newest, Asker::Once, from)?;
    loop {
        let whole = match tap.first.take() {
            Some(whole) => Some(whole),
            None => match tap.next().await {
                Ok(entry) if entry.kind == Kind::Stale => return Err(Failure::unavailable(NOTHING_FRESH)),
                Ok(entry) if entry.kind.id().is_none() => continue,
                Ok(entry) => tap.log.borrow().whole.clone().or_else(|| entry.whole.clone()),
                Err(End::Closed | End::Complete) => None,
                Err(end) => return Err(end.into()),
            },
        };
        let Some(whole) = whole else {
            tap = hub.tap(topic, Place::Newest, Asker::Once, from)?;
            continue;
        };
        let (ages, epoch) = (tap.log.borrow().ages, whole.result().0.epoch());
        let (fresh_until_ns, mut out) = (ages.fresh_until_ns(epoch), Vec::new());
        if Asker::Once.takes(topic, &ages, epoch) {
            format.write(&mut out, topic, whole.result(), fresh_until_ns);
            // A large result can age while it is written.
            if fresh_until_ns.is_some() == ages.is_fresh(epoch) {
                return Ok(out);
            }
            tap.first = Some(whole);
        }
    }
}

/// It needs every result as a value, and none later, so it has a client and no log.
async fn fixed(
    hub: &Hub,
    topic: &Topic,
    format: Format,
    accepts_incomplete: bool,
    from: IpAddr,
) -> Result<Vec<u8>, Failure> {
    let _seats = (hub.replays.take(from)?, hub.seat(from)?);
    let (mut client, mut out) = (hub.new_client(), Vec::new());
    client.subscribe(&topic.query.text).map_err(Failure::bad)?;
    let mut share = hub.memory.share();
    while let Some(event) = poll_fn(|context| {
        let event = client.poll_next_unpin(context);
        share.weigh(&client, &event, out.capacity() as u64)?;
        event.map(Ok::<_, End>)
    })
    .await?
    {
        hub.counts.note(&event);
        match event {
            Event::Result { .. } if out.len() > MAX_BYTES => {
                return Err(refused(format!("the results take over {} MiB; use /watch", MAX_BYTES >> 20)));
            }
            Event::Result { answer, relay, .. } => {
                if !accepts_incomplete && let Err(why) = Incomplete::check([&answer].into_iter()) {
                    return Err(Failure(
                        StatusCode::CONFLICT,
                        format!("{why}. To take it all the same, add incomplete=accept"),
                    ));
                }
                format.write(&mut out, topic, (&answer, &relay), None);
            }
            Event::Rewritten { .. } => return Err(Failure::unavailable("history was rewritten meanwhile")),
            Event::Ended { reason, .. } => return Err(refused(reason)),
            _ => {}
        }
    }
    Ok(out)
}

/// For a reader that has had the last result of its interval: the `rewritten` event that it is owed, if any.
pub(crate) async fn rewrite(
    hub: &Hub,
    topic: &Topic,
    place: Place,
    from: IpAddr,
) -> Result<Option<Bytes>, Failure> {
    let (_seat, (mut client, _)) = (hub.seat(from)?, subscribe(hub, topic, place));
    let mut rewrites = (&mut client).filter(|event| ready(matches!(event, Event::Rewritten { .. })));
    let event =
        timeout(NEWEST_WAIT, rewrites.next()).await.map_err(|_| Failure::unavailable(NOTHING_FRESH))?;
    Ok(event.map(|event| Entry::notice(event).text(false)))
}

impl From<End> for Failure {
    fn from(end: End) -> Self {
        match end {
            End::Refused(reason) => refused(reason),
            _ => Self::unavailable("other large results fill this server's memory"),
        }
    }
}

fn refused(reason: String) -> Failure {
    Failure(StatusCode::UNPROCESSABLE_ENTITY, reason)
}
