//! One connection to a relay.

use std::sync::Arc;

use super::action::LinkId;
use super::datagram::Datagrams;
use super::leeway::Leeway;
use super::timing::{NEVER, Nanos};
use super::waste::Waste;
use tickproof_core::QueryId;
use tickproof_core::{Epoch, Nonce, SignedHead};

#[derive(Debug)]
pub(crate) struct Link {
    pub id: LinkId,
    pub relay: Arc<str>,
    /// Whether it carries the queries. Otherwise it is a probe, which carries at most one, on trial.
    pub current: bool,
    /// The oldest signing key that its relay was told would do.
    pub lowest_serial: u32,
    /// Bytes that are not yet a whole frame, or that wait for room among the events.
    pub inbox: Vec<u8>,
    pub opened_at: Nanos,
    /// When bytes last came, or it was opened.
    pub heard_at: Nanos,
    /// What its next updates are proven against.
    pub head: Option<SignedHead>,
    /// The nonce that it has yet to answer.
    pub nonce: Option<Question>,
    /// Whether any byte has come.
    pub has_spoken: bool,
    /// Whether it has brought a verified head or time.
    pub has_answered: bool,
    /// Whether it has brought a verified update.
    pub has_served: bool,
    /// Its notice that its upstream is quiet holds until a little after its next head.
    pub stalled_until: Nanos,
    /// How much later than the best its last head came.
    pub lag: Nanos,
    pub leeway: Leeway,
    /// When to look for another relay although this one still serves.
    pub leave_at: Nanos,
    pub waste: Waste,
    pub datagrams: Option<Box<Datagrams>>,
    /// In the order of their ids.
    streams: Vec<Stream>,
    next_stream: u32,
}

/// A nonce, and how things stood when it was made.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Question {
    pub nonce: Nonce,
    pub made: Nanos,
    /// No older key can have signed the epoch that commits it.
    pub lowest_serial: u32,
}

/// A query as one relay knows it.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Stream {
    pub id: u32,
    pub query: QueryId,
    /// On a probe, the first epoch that its relay will send.
    pub from: Epoch,
}

impl Link {
    pub fn new(id: LinkId, relay: Arc<str>, lowest_serial: u32, now: Nanos) -> Self {
        Self {
            id,
            relay,
            current: false,
            lowest_serial,
            inbox: Vec::new(),
            opened_at: now,
            heard_at: now,
            head: None,
            nonce: None,
            has_spoken: false,
            has_answered: false,
            has_served: false,
            stalled_until: 0,
            lag: 0,
            leeway: Leeway::default(),
            leave_at: NEVER,
            waste: Waste::default(),
            datagrams: None,
            streams: Vec::new(),
            next_stream: 0,
        }
    }

    /// Whether its relay has said that the feed has stalled, and sent no head since.
    pub fn is_stalled(&self) -> bool {
        self.stalled_until == NEVER
    }

    pub fn streams(&self) -> &[Stream] {
        &self.streams
    }

    /// The open stream with this id. Frames for a closed one may still be on their way.
    pub fn stream(&self, id: u32) -> Option<Stream> {
        self.streams.binary_search_by_key(&id, |stream| stream.id).ok().map(|index| self.streams[index])
    }

    pub fn has_opened(&self, id: u32) -> bool {
        id < self.next_stream
    }

    /// Returns the new stream's id.
    pub fn open_stream(&mut self, query: QueryId, from: Epoch) -> u32 {
        self.streams.push(Stream { id: self.next_stream, query, from });
        self.next_stream += 1;
        self.next_stream - 1
    }

    /// Notes how far a probe's one stream has come.
    pub fn trial_reached(&mut self, from: Epoch) {
        self.streams[0].from = from;
    }

    /// Returns the id of the query's stream, if it had one.
    pub fn close_stream(&mut self, query: QueryId) -> Option<u32> {
        let index = self.streams.iter().position(|stream| stream.query == query)?;
        Some(self.streams.remove(index).id)
    }
}
