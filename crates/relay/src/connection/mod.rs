//! One subscriber's connection: its life, its writes and its time limits.
//!
//! Methods put frames in the worker's `out`, and the worker then calls [`Connection::write`] once.

mod notices;
mod query;
mod repairs;
mod requests;
mod updates;

use std::io;
use std::net::IpAddr;
use std::time::{Duration, Instant};

use mio::Registry;
use mio::event::Event;
use tickproof_core::Epoch;
use tickproof_core::codec::Malformed;
use tickproof_core::wire::{Refusal, Reply};

pub(crate) use self::query::MAX_LIVE_EPOCHS;
use crate::admission::Declined;
use crate::backlog;
use crate::congestion::{Path, tcp};
use crate::datagram::Route;
use crate::door::{Arrival, close_in_order};
use crate::link::Link;
use crate::mail::Key;
use crate::metrics::Count;
use crate::quota::Claim;
use crate::websocket::CloseCode;
use crate::worker::Context;

/// How long a connection may take to say hello, TLS and WebSocket included.
const MAX_SILENCE: Duration = Duration::from_secs(5);
/// How long a connection may have no query. A new subscriber has none while the exchange is down.
const MAX_IDLENESS: Duration = Duration::from_secs(60);
/// Both of those, and how long a reader may leave bytes waiting, while files or memory are short.
const SHORT_PATIENCE: Duration = Duration::from_secs(1);
/// The longest reason in a refusal, which may quote a query.
const MAX_REASON_BYTES: usize = 1024;
/// A larger `out` is given back after use.
const MAX_IDLE_BUFFER_BYTES: usize = 1 << 20;

pub(crate) struct Connection {
    pub key: Key,
    link: Link,
    queries: Vec<query::Served>,
    route: Option<Route>,
    path: Path,
    /// Whether it has been written to since its losses were last counted.
    written: bool,
    /// This connection's entry in the wheel.
    entered: Option<Epoch>,
    /// Its address's place in the order of sending, as of its last review.
    site: u16,
    /// The number of the last delegation sent, or 0.
    delegation_number: u32,
    /// The memory of the bytes that the socket has not taken, and since when some have waited.
    blocked: Option<(Claim, Instant)>,
    /// Whether it is in the worker's queue of ready connections.
    queued: bool,
    /// Whether its last turn ended early, and it is in the worker's queue for another.
    continues: bool,
    /// What live updates do not need, kept out of their cache lines.
    cold: Box<Cold>,
}

struct Cold {
    stage: Stage,
    /// Whether the socket may have bytes, or an end, to read.
    readable: bool,
    /// Whether the peer has closed, which a short read would otherwise leave unnoticed.
    hung_up: bool,
    /// The start of a request.
    partial: Vec<u8>,
    /// Requests since the last review.
    requests: u32,
    /// Nonces not yet answered.
    nonces: u8,
    /// The serial of the newest relay list that the subscriber has, if it asked for newer ones.
    relays: Option<u64>,
    /// The job in the backlog.
    job: Option<backlog::Ticket>,
    /// What recent jobs cost, halved at each review.
    cost: Duration,
    /// Its counts when it was last sampled.
    packets: tcp::Packets,
    /// When it opened, or was last seen with a query.
    active: Instant,
    peer: IpAddr,
    seat: Option<Claim>,
    _socket: Claim,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Preamble,
    Hello,
    Greeted,
}

/// Why a connection ends.
pub(crate) enum End {
    Closed(io::Error),
    Declined(Declined),
    /// The relay needs its file, memory or bandwidth back.
    Evicted(&'static str),
    /// It is a downstream relay's, and the feed takes it.
    Feed,
}

impl From<io::Error> for End {
    fn from(error: io::Error) -> Self {
        Self::Closed(error)
    }
}

impl From<Declined> for End {
    fn from(declined: Declined) -> Self {
        Self::Declined(declined)
    }
}

impl From<Malformed> for End {
    fn from(error: Malformed) -> Self {
        Declined::invalid(error).into()
    }
}

impl Connection {
    pub fn new(key: Key, Arrival { socket, peer, claim, .. }: Arrival, cx: &mut Context) -> Self {
        cx.sites.enter(peer);
        let cold = Cold {
            stage: Stage::Preamble,
            readable: false,
            hung_up: false,
            partial: Vec::new(),
            requests: 0,
            nonces: 0,
            relays: None,
            job: None,
            cost: Duration::ZERO,
            packets: tcp::Packets::default(),
            active: cx.now,
            peer,
            seat: None,
            _socket: claim,
        };
        Self {
            key,
            link: Link::new(socket),
            queries: Vec::new(),
            route: None,
            path: Path::default(),
            written: false,
            entered: None,
            site: 0,
            delegation_number: 0,
            blocked: None,
            queued: false,
            continues: false,
            cold: Box::new(cold),
        }
    }

    /// The epoch of its last entry in the wheel, which is no later than its next result is sent.
    pub fn next_visit(&self) -> Option<Epoch> {
        self.entered
    }

    /// From 0 to 1, evenly spread, and the same for connections whose packets should leave together.
    pub fn phase(&self) -> f64 {
        let place = if self.site > 0 { self.site } else { (self.key.slot as u16).reverse_bits() };
        f64::from(place) / f64::from(u16::MAX)
    }

    pub fn is_seated(&self) -> bool {
        !self.queries.is_empty()
    }

    /// Notes a socket's event, and says whether the worker should queue an [`Self::exchange`].
    pub fn notice(&mut self, event: &Event) -> bool {
        self.cold.hung_up |= event.is_read_closed() || event.is_error();
        self.cold.readable |= event.is_readable() || self.cold.hung_up;
        (self.cold.readable || self.link.is_blocked()) && !std::mem::replace(&mut self.queued, true)
    }

    /// Writes what waits, reads some requests and sends what is due. Says whether to come again.
    ///
    /// A peer that does not read is not read either, so its requests cannot pile up answers.
    pub fn exchange(&mut self, cx: &mut Context) -> Result<bool, End> {
        self.queued = false;
        if self.link.is_blocked() {
            self.link.flush()?;
            if self.link.is_blocked() {
                return Ok(false);
            }
            self.blocked = None;
        }
        if self.cold.readable {
            self.cold.readable = self.read_requests(cx)?;
        }
        self.serve(cx)?;
        self.queued = self.cold.readable;
        Ok(self.queued)
    }

    /// Sends the worker's `out`.
    #[inline]
    pub fn write(&mut self, cx: &mut Context) -> Result<(), End> {
        if !cx.out.is_empty() {
            let sent = self.link.send(&cx.out);
            self.written = true;
            cx.tally.add(Count::Writes, 1);
            cx.tally.add(Count::Bytes, cx.out.len() as u64);
            cx.out.clear();
            cx.out.shrink_to(MAX_IDLE_BUFFER_BYTES);
            sent?;
        }
        let bytes = self.link.buffered_bytes();
        if bytes > self.blocked.as_ref().map_or(0, |(claim, _)| claim.amount()) {
            let since = self.blocked.take().map_or(cx.now, |(_, since)| since);
            self.blocked = Some((cx.shared.admission.buffered.claim(bytes), since));
            if cx.shared.admission.is_congested(2) {
                return Err(End::Evicted("it reads too slowly"));
            }
        }
        Ok(())
    }

    /// Applies the time limits, about once a second.
    pub fn review(&mut self, cx: &mut Context) -> Result<(), End> {
        self.count_losses(cx);
        self.site = cx.sites.rank(self.cold.peer);
        let (admission, cold) = (&cx.shared.admission, &mut *self.cold);
        cold.requests = 0;
        cold.cost /= 2;
        self.route.iter_mut().for_each(|route| route.expire(cx.now));
        if !self.queries.is_empty() {
            cold.active = cx.now;
        }
        let patience = match cold.stage {
            _ if admission.is_crowded() => SHORT_PATIENCE,
            Stage::Greeted => MAX_IDLENESS,
            _ => MAX_SILENCE,
        };
        let slow = self.blocked.as_ref().is_some_and(|(_, since)| cx.now - *since > SHORT_PATIENCE);
        if cx.now - cold.active > patience {
            Err(End::Evicted("it has no query"))
        } else if slow && admission.is_congested(1) {
            Err(End::Evicted("it reads too slowly"))
        } else {
            Ok(())
        }
    }

    /// Tells the worker's gauge how the last write fared, which was a scout.
    pub fn report_queueing(&mut self, cx: &mut Context) -> Result<(), End> {
        tcp::queueing(&self.link.socket).inspect(|queueing| cx.link.gauge.add_queueing(*queueing));
        Ok(())
    }

    /// Asks TCP what it has sent and lost since the last time. The gauge counts the losses as one, as one path's.
    fn count_losses(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.written)
            && let Some(now) = tcp::packets(&self.link.socket)
        {
            let before = std::mem::replace(&mut self.cold.packets, now);
            let lost = now.sent_again.wrapping_sub(before.sent_again).cast_signed().max(0).cast_unsigned();
            let tells = lost > 0 && self.path.lose(lost);
            cx.link.gauge.add_packets(now.sent.wrapping_sub(before.sent), tells.into());
        }
    }

    pub fn close(mut self, end: End, registry: &Registry, cx: &mut Context) {
        self.queries.iter().for_each(|query| cx.busy.retract(query.guess, cx.now));
        cx.sites.leave(self.cold.peer);
        self.cold.job.inspect(|job| cx.shared.backlog.cancel(*job));
        if self.queries.is_empty() || !matches!(end, End::Closed(_)) {
            close_in_order(&self.link.socket);
        }
        match end {
            End::Closed(error) => {
                tracing::trace!(%error, "a connection ended");
                return cx.out.clear();
            }
            End::Declined(declined) => refuse(None, &declined, cx),
            End::Evicted(why) => {
                cx.tally.add(Count::Evicted, 1);
                let reason = &format!("the relay closed this connection because {why}");
                Reply::Refused { id: None, refusal: Refusal::Busy, reason }.encode(&mut cx.out);
            }
            End::Feed => {
                if registry.deregister(&mut self.link.socket).is_ok() {
                    let after_preamble = self.cold.partial.split_off(tickproof_feed::PREAMBLE.len());
                    cx.follower.adopt(self.link.socket.into(), after_preamble);
                }
                return;
            }
        }
        // The reason is a courtesy, and the connection ends whether or not it fits.
        let _ = self.link.send(&cx.out).and_then(|()| self.link.close(CloseCode::Policy, "refused"));
        cx.out.clear();
    }
}

fn refuse(id: Option<u32>, Declined(refusal, reason): &Declined, cx: &mut Context) {
    cx.shared.metrics.add_refusal(*refusal);
    tracing::debug!(?refusal, ?reason, "refused");
    let reason = &reason[..reason.floor_char_boundary(MAX_REASON_BYTES)];
    Reply::Refused { id, refusal: *refusal, reason }.encode(&mut cx.out);
}
