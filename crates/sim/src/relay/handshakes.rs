//! A relay's side of browsers' connections, until they carry the protocol.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::browser::{ANSWERS, REQUESTS};
use crate::ms;
use crate::net::{ConnectionId, End, Net};

/// A real relay accepts no connection while a hello has waited this long.
const LONGEST_WAIT: Duration = ms(100);

#[derive(Default)]
pub(super) struct Handshakes {
    /// Whether each has had its hello answered.
    opening: FxHashMap<ConnectionId, bool>,
    /// Where each has its repeated bytes, counted from what it brings next, until they have passed.
    repeats: FxHashMap<ConnectionId, Range<usize>>,
    hellos: VecDeque<(Duration, ConnectionId)>,
}

impl Handshakes {
    pub fn begin(&mut self, id: ConnectionId) {
        self.opening.insert(id, false);
    }

    pub fn forget(&mut self, id: ConnectionId) {
        self.opening.remove(&id);
        self.repeats.remove(&id);
    }

    pub fn is_opening(&self, id: ConnectionId) -> bool {
        self.opening.contains_key(&id)
    }

    /// Takes a connection's next bytes, and leaves those that are the protocol's.
    pub fn hear(&mut self, id: ConnectionId, bytes: &mut Vec<u8>, net: &mut Net) {
        match self.opening.get(&id) {
            Some(false) => {
                bytes.clear();
                self.hellos.push_back((net.now(), id));
            }
            Some(true) => {
                let ahead = usize::from(u16::from_le_bytes([bytes[0], bytes[1]]));
                bytes.drain(..REQUESTS[1].len());
                self.forget(id);
                self.repeats.insert(id, ahead..2 * ahead);
                net.write(id, End::Relay, ANSWERS[1]);
            }
            None => {}
        }
        if let Some(Range { start, end }) = self.repeats.remove(&id) {
            let length = bytes.len();
            bytes.drain(start.min(length)..end.min(length));
            self.repeats.extend((end > length).then(|| (id, start.saturating_sub(length)..end - length)));
        }
    }

    pub fn are_waiting(&self) -> bool {
        !self.hellos.is_empty()
    }

    pub fn are_backed_up(&self, now: Duration) -> bool {
        self.hellos.front().is_some_and(|(since, _)| *since + LONGEST_WAIT < now)
    }

    /// Answers the oldest hello, and says whether its browser was still there.
    pub fn answer(&mut self, net: &mut Net) -> bool {
        let Some((_, id)) = self.hellos.pop_front().filter(|(_, id)| self.is_opening(*id)) else {
            return false;
        };
        self.opening.insert(id, true);
        net.write(id, End::Relay, ANSWERS[0]);
        true
    }
}
