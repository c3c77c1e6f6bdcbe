//! Reads and answers a subscriber's requests.

use std::time::Duration;

use socket2::SockRef;
use tickproof_core::proof::plan::Plan;
use tickproof_core::wire::{self, MAX_REQUEST_BYTES, Refusal, Reply, Request};
use tickproof_core::{Cursor, Query};

use super::query::Served;
use super::{Connection, End, Stage, refuse};
use crate::admission::{Class, Declined, Pressure};
use crate::datagram::Route;
use crate::load::Load;
use crate::worker::Context;

/// Requests a second, beyond four for each query allowed: enough to subscribe, repair and end them all.
const SPARE_REQUESTS: usize = 100;
/// Nonces that one connection may have unanswered. A subscriber needs one.
const MAX_NONCES: u8 = 4;
/// What a result is taken to cost until it has been measured.
const GUESSED_RESULT_COST: Duration = Duration::from_micros(8);
/// The same for each further query of a connection, which shares the write.
const GUESSED_SHARED_RESULT_COST: Duration = Duration::from_micros(2);

impl Connection {
    /// Reads once and handles the requests that are complete. Says whether more may wait.
    pub(super) fn read_requests(&mut self, cx: &mut Context) -> Result<bool, End> {
        let tls = cx.shared.config.certificate.as_deref();
        let more = self.link.receive(&mut cx.scratch[..], &mut self.cold.partial, tls)? || self.cold.hung_up;
        let mut used = 0;
        if self.cold.stage == Stage::Preamble {
            match self.cold.partial.first_chunk() {
                None => return Ok(more),
                Some(&tickproof_feed::PREAMBLE) if self.link.is_bare() => return Err(End::Feed),
                Some(_) if cx.shared.config.tls_only && !self.link.is_encrypted() => {
                    return Err(Declined::invalid("this relay serves subscribers only over TLS").into());
                }
                Some(&wire::PREAMBLE) => (self.cold.stage, used) = (Stage::Hello, wire::PREAMBLE.len()),
                Some(_) => {
                    return Err(Declined::invalid("this relay speaks another protocol or version").into());
                }
            }
        }
        let (bytes, mut probed) = (std::mem::take(&mut self.cold.partial), false);
        while let Some((frame, length)) = wire::split_frame(&bytes[used..], MAX_REQUEST_BYTES)? {
            used += length;
            self.count_request(cx)?;
            match Request::decode(frame)? {
                // One head answers all the probes of a read.
                Request::Probe if std::mem::replace(&mut probed, true) => {}
                request => self.handle(request, cx)?,
            }
        }
        self.cold.partial = bytes[used..].to_vec();
        Ok(more)
    }

    pub(super) fn count_request(&mut self, cx: &Context) -> Result<(), Declined> {
        self.cold.requests += 1;
        if self.cold.requests as usize > 4 * cx.shared.config.limits.queries_per_connection + SPARE_REQUESTS {
            return Err(Declined(Refusal::OverLimit, "too many requests in a second".into()));
        }
        Ok(())
    }

    fn handle(&mut self, request: Request<'_>, cx: &mut Context) -> Result<(), End> {
        if matches!(request, Request::Hello { .. }) != (self.cold.stage == Stage::Hello) {
            return Err(Declined::invalid("a connection starts with one hello").into());
        }
        match request {
            Request::Hello { feed, lowest_serial } => {
                if feed != cx.shared.config.feed.feed.id {
                    return Err(Declined::invalid("this relay serves another feed").into());
                }
                if cx.serial() < lowest_serial {
                    return Err(Declined::busy("this relay has not caught up with a change of key").into());
                }
                cx.shared.admission.greet(Class::Resume, cx.pressure())?;
                self.cold.stage = Stage::Greeted;
                self.inform(cx)?;
            }
            Request::Subscribe { id, cursor, query } => match self.subscribe(id, cursor, query, cx) {
                Ok(()) => {}
                Err(busy @ Declined(Refusal::Busy | Refusal::Congested, _)) if !self.is_seated() => {
                    return Err(busy.into());
                }
                Err(declined) => refuse(Some(id), &declined, cx),
            },
            Request::Unsubscribe(id) => self.forget(id, cx),
            Request::Nonce(_) if self.cold.nonces == MAX_NONCES => {
                return Err(Declined(Refusal::OverLimit, "too many nonces are unanswered".into()).into());
            }
            Request::Nonce(nonce) => {
                // A joiner starts with a nonce. Refusing it now spares a full link the proof and the query.
                // Some resumes do too, so the lower limit on load waits for the query.
                if !self.is_seated() {
                    cx.shared.admission.bear(Class::Join, Pressure { load: 0.0, ..cx.pressure() })?;
                }
                self.cold.nonces += 1;
                cx.nonces.push((self.key, nonce));
            }
            Request::Probe => self.put_head(cx),
            Request::Relays(serial) => {
                self.cold.relays.get_or_insert(serial);
                self.put_relays(cx);
            }
            // Whoever uses TLS wants no update in the clear.
            Request::Datagrams(tag) if cx.udp.is_some() && self.link.is_bare() => {
                let (peer, segment_bytes) = (self.cold.peer, SockRef::from(&self.link.socket).tcp_mss()?);
                let (route, ticket) = Route::new(tag, self.key, peer, segment_bytes as usize, cx.now);
                self.route = Some(route);
                Reply::Ticket(ticket).encode(&mut cx.out);
            }
            Request::Datagrams(_) => {}
            Request::Confirm(ticket) => self.route.iter_mut().for_each(|route| route.confirm(&ticket)),
            Request::Resend { id, known } => self.resend(id, known, cx)?,
        }
        Ok(())
    }

    fn subscribe(&mut self, id: u32, cursor: Cursor, text: &str, cx: &mut Context) -> Result<(), Declined> {
        let (feed, admission) = (&cx.shared.config.feed.feed, &cx.shared.admission);
        // A refusal ends whichever query has this id, here as at the subscriber.
        if self.queries.iter().any(|query| query.id == id) {
            self.forget(id, cx);
            return Err(Declined::invalid("this id is in use"));
        }
        let plan =
            text.parse::<Query>().and_then(|query| Plan::new(feed, &query)).map_err(Declined::invalid)?;
        let (class, step_ns) = (Class::of_arrival(&plan, cursor), plan.step * feed.epoch_ns);
        let claim = admission.query(&plan, class, self.queries.len(), cx.pressure())?;
        let cost = if self.is_seated() { GUESSED_SHARED_RESULT_COST } else { GUESSED_RESULT_COST };
        let mut guess = Load::new(cx.now);
        guess.expect(cost.div_duration_f64(Duration::from_nanos(step_ns)), cx.now);
        let query = Served::new(id, plan, cursor, class, cx.end(), guess, claim)?;
        if !self.is_seated() {
            self.cold.seat = Some(admission.seat(class)?);
            self.queries.reserve_exact(1);
        }
        self.queries.push(query);
        cx.busy.expect(guess.share(cx.now), cx.now);
        Ok(())
    }

    pub(super) fn forget(&mut self, id: u32, cx: &mut Context) {
        for query in self.queries.extract_if(.., |query| query.id == id) {
            cx.busy.retract(query.guess, cx.now);
        }
        if self.queries.is_empty() {
            self.cold.seat = None;
            self.queries = Vec::new();
        }
    }
}
