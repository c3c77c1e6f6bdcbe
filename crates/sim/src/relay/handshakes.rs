//! A relay's side of browsers' connections, until they carry the protocol.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::browser::ANSWERS;
use crate::ms;
use crate::net::{ConnectionId, End, Net};

/// A real relay accepts no connection while a hello has waited this long.
const LONGEST_WAIT: Duration = ms(100);

#[derive(Default)]
pub(super) struct Handshakes {
    /// Whether each has had its hello answered.
    opening: FxHashMap<ConnectionId, bool>,
    hellos: VecDeque<(Duration, ConnectionId)>,
}

impl Handshakes {
    pub fn begin(&mut self, id: ConnectionId) {
        self.opening.insert(id, false);
    }

    pub fn forget(&mut self, id: ConnectionId) {
        self.opening.remove(&id);
    }

    pub fn is_opening(&self, id: ConnectionId) -> bool {
        self.opening.contains_key(&id)
    }

    /// Takes the next message of a connection that is opening.
    pub fn hear(&mut self, id: ConnectionId, net: &mut Net) {
        if self.opening[&id] {
            self.forget(id);
            net.write(id, End::Relay, ANSWERS[1]);
        } else {
            self.hellos.push_back((net.now(), id));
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
