//! What a relay knows of one upstream, and its end of the link to it.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;

use bytes::Bytes;
use tickproof_core::{Epoch, MS, NEVER, Nanos, SECOND};
use tickproof_forest::Body;
use tickproof_protocol::Backoff;

use crate::wire::{Assembly, Beat, Channel, Fork, Label, Portion, Request};

/// How long an upstream may take to announce an epoch that another has: beside the round trip that
/// asking that one costs, and at most.
const ANNOUNCE_WITHIN: [Nanos; 2] = [12 * MS, 50 * MS];
/// How long an upstream that failed is passed over. Failures are forgotten after twice the longest.
const REST: Backoff = Backoff { first: 2 * SECOND, longest: 60 * SECOND };

/// What must be sent to an upstream.
#[derive(Debug)]
pub enum Transmit {
    /// On its link's stream.
    Frame(Bytes),
    /// To its UDP port.
    Datagram(Vec<u8>),
}

pub(super) struct Upstream {
    pub link: Option<Uplink>,
    /// Until when others are preferred.
    pub rests_until: Nanos,
    failures: u32,
    failed_at: Nanos,
    /// Until when it is not followed at all.
    pub barred_until: Nanos,
    /// Whether it has ever had no slot for this relay.
    pub was_full: bool,
    /// When it last lacked an epoch that it had announced, or had it only under a retired key.
    pub declined_at: Nanos,
    /// Why it was left, until it shows this relay's history again.
    pub fork: Option<Fork>,
}

#[derive(Default)]
pub(super) struct Uplink {
    pub channel: Channel,
    pub round_trip: Nanos,
    /// The first epoch that it has not announced. Those before are known to be signed.
    pub end: Epoch,
    /// The last that has come.
    pub beat: Option<Beat>,
    /// Whether its newest epoch was announced late.
    pub late: bool,
    /// Whether its last epoch came in pieces.
    pub coded: bool,
    /// What the stream has brought of the next epoch that it carries.
    pub parts: Vec<u8>,
    /// The end of the epochs that it was last asked for.
    pub asked_until: Epoch,
    /// When some of an epoch last came.
    pub piece_at: Nanos,
    pub assemblies: BTreeMap<Label, Assembly>,
    /// When to ask for what these still lack.
    pub repairs: BTreeMap<Label, Nanos>,
    /// The checked bodies, and the packed rests, that wait for their epoch's other portion.
    pub bodies: BTreeMap<Epoch, Body>,
    pub rests: BTreeMap<Epoch, Bytes>,
    pub receipt_at: Nanos,
    pub outbox: VecDeque<Transmit>,
}

impl Upstream {
    pub fn new() -> Self {
        Self {
            link: None,
            rests_until: -NEVER,
            failures: 0,
            failed_at: -NEVER,
            barred_until: -NEVER,
            was_full: false,
            declined_at: -NEVER,
            fork: None,
        }
    }

    /// The first epoch that it has not announced on an open link.
    pub fn end(&self) -> Epoch {
        self.link.as_ref().map_or(Epoch(0), |link| link.end)
    }

    pub fn rest(&mut self, now: Nanos) {
        let failures = if now > self.failed_at + 2 * REST.longest { 0 } else { self.failures };
        // The clock's lowest bits stand in for a random number.
        let pause = REST.pause(failures, (now as u32).reverse_bits());
        (self.rests_until, self.failures, self.failed_at) = (now + pause, failures + 1, now);
    }

    /// Asks for these epochs, in place of any others.
    pub fn ask(&mut self, epochs: Range<Epoch>) {
        self.link.iter_mut().for_each(|link| link.asked_until = epochs.end);
        self.send(&Request::Follow(epochs));
    }

    pub fn send(&mut self, request: &Request) {
        if let Some(link) = &mut self.link {
            let frame = request.frame();
            link.outbox.extend(link.channel.send(&frame, false).map(Transmit::Datagram));
            link.outbox.push_back(Transmit::Frame(frame));
        }
    }
}

impl Uplink {
    /// Whether it has brought this portion of an epoch, which waits for the other.
    pub fn holds(&self, Label(epoch, portion): Label) -> bool {
        portion == Portion::Body && self.bodies.contains_key(&epoch)
            || portion == Portion::Rest && self.rests.contains_key(&epoch)
    }

    pub fn announce_within(&self) -> Nanos {
        (ANNOUNCE_WITHIN[0] + self.round_trip).min(ANNOUNCE_WITHIN[1])
    }

    pub fn new(key: u64, round_trip: Nanos, now: Nanos) -> Self {
        Self { channel: Channel::new(key), round_trip, piece_at: now, receipt_at: now, ..Self::default() }
    }
}
