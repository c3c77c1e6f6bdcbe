//! How other threads reach a worker.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use mio::{Registry, Token, Waker};
use parking_lot::Mutex;
use tickproof_core::wire::{Repair, Ticket};
use tickproof_core::{Nonce, RelayList};
use tickproof_feed::Proofs;
use tickproof_forest::View;

use crate::backlog::Piece;
use crate::door::Arrival;

/// The event that a [`Mailbox`] raises.
pub(crate) const MAIL: Token = Token(usize::MAX);

/// Names a connection, and none that later takes its slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Key {
    pub worker: u8,
    pub slot: u32,
    pub generation: u32,
}

/// Each kind is bounded where it starts: by open sockets, by one job or a few nonces a connection, by the feed, or by
/// the pace at which datagrams are read.
pub(crate) enum Mail {
    /// With when it was ready.
    View(Arc<View>, Instant),
    Stalled,
    Relays(Arc<RelayList>),
    Arrival(Arrival),
    Piece(Box<Piece>),
    Time(Vec<(Key, Nonce)>, Proofs),
    Knock(Ticket, SocketAddr),
    Repair(Repair, SocketAddr),
    Drain,
    Stop,
}

pub(crate) struct Mailbox {
    /// The mail, and whether the worker has been woken for it.
    inner: Mutex<(Vec<Mail>, bool)>,
    waker: Waker,
}

impl Mailbox {
    pub fn new(registry: &Registry) -> io::Result<Self> {
        Ok(Self { inner: Mutex::default(), waker: Waker::new(registry, MAIL)? })
    }

    pub fn post(&self, mail: Mail) {
        let mut inner = self.inner.lock();
        inner.0.push(mail);
        let woken = std::mem::replace(&mut inner.1, true);
        drop(inner);
        if !woken {
            self.waker.wake().expect("an open eventfd can be written");
        }
    }

    /// Leaves mail for when the worker next wakes, since a wake-up costs more than several updates.
    pub fn leave(&self, mail: Mail) {
        self.inner.lock().0.push(mail);
    }

    pub fn take(&self) -> Vec<Mail> {
        std::mem::take(&mut *self.inner.lock()).0
    }
}
