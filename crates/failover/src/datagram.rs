//! Small updates by datagram, with the connection to fall back on.
//!
//! A datagram may be lost, repeated, overtaken or forged. So one that does not fit or verify is dropped without
//! blame, and the update is asked for again, in the end over the connection, where a relay answers for what it sends.

use std::time::Duration;

use super::Subscriber;
use super::action::Action;
use super::clock::Arrivals;
use super::link::{Link, Stream};
use super::timing::{KNOCK_BACKOFF, LOSSY_FOR, NEVER, Nanos, nanos};
use tickproof_core::wire::{
    DatagramTag, KNOCK_EVERY, MAX_DATAGRAM_BYTES, Method, Reply, Request, Ticket, Update, knock, split_frame,
};
use tickproof_core::{Rejection, SignedHead};

#[derive(Debug)]
pub(crate) struct Datagrams {
    tag: DatagramTag,
    /// What to knock with.
    pub ticket: Option<Ticket>,
    /// When to knock, or with no ticket, to ask for one.
    knock_at: Nanos,
    /// Knocks since the last answer.
    knocks: u8,
    confirmed: bool,
    /// Whether the relay has been asked to rewind, so that two tellings of the same epochs may be on their way.
    pub rewound: bool,
    /// Whether none has come since the connection was needed for a repair.
    pub silent: bool,
    /// Until when the last gap between them counts.
    pub lossy_until: Nanos,
}

impl Link {
    /// Whether some of its datagrams arrive and others do not.
    pub(crate) fn is_lossy(&self, now: Nanos) -> bool {
        self.datagrams.as_ref().is_some_and(|datagrams| now < datagrams.lossy_until)
    }

    /// Whether its updates have lately been late or lost.
    pub(crate) fn is_uneven(&self, now: Nanos) -> bool {
        self.leeway.at(now) > 0 || self.is_lossy(now)
    }

    pub(crate) fn takes_datagrams(&self) -> bool {
        self.datagrams.as_ref().is_some_and(|datagrams| datagrams.confirmed)
    }
}

impl Subscriber {
    /// Takes a datagram from the socket that knocks and pings, whoever sent it. Pass on the connections' waiting
    /// bytes first, since an update that overtakes them has to be sent again.
    pub fn handle_datagram(&mut self, datagram: &[u8], now: Duration) {
        let now = nanos(now);
        if let Some(link) = self.current().filter(|_| self.wants_bytes())
            && let Some(datagrams) = &mut self.links[link].datagrams
            && let Some(frames) = datagram.strip_prefix(&datagrams.tag)
        {
            datagrams.silent = false;
            self.survey.saw_datagram(now);
            let id = self.links[link].id;
            self.links[link].waste.frame(datagram.len(), now);
            self.read_datagram(link, frames, now);
            self.leave_if_wasteful(id, now);
        } else {
            self.read_answer(datagram, now);
        }
        if now >= self.wake_at || self.links.len() > 1 {
            self.tick(now);
        }
    }

    /// Stops at the first frame that is no good.
    fn read_datagram(&mut self, link: usize, mut frames: &[u8], now: Nanos) -> Option<()> {
        let mut head = None;
        loop {
            let (frame, length) = split_frame(frames, MAX_DATAGRAM_BYTES).ok()??;
            frames = &frames[length..];
            match Reply::decode(frame).ok()? {
                Reply::Head(signed) if head.is_none() => {
                    self.verify_head(link, &signed, now).ok()?;
                    head = Some(signed);
                }
                Reply::Update(update) => {
                    if let Some(stream) = self.links[link].stream(update.id) {
                        self.note_lateness(link, stream, &update, now);
                        if self.apply_unordered(link, stream, &head?, &update, length, now).is_err() {
                            self.ask_again(link, stream, &head?, now);
                        }
                    }
                }
                Reply::Late(millis) => self.read_late(link, millis, now),
                Reply::Stalled => self.links[link].stalled_until = NEVER,
                Reply::Ticket(ticket) => {
                    let datagrams = self.links[link].datagrams.as_mut().filter(|state| state.knocks > 0)?;
                    (datagrams.knocks, datagrams.confirmed) = (0, true);
                    datagrams.knock_at = now + self.random.about(nanos(KNOCK_EVERY));
                    self.send(link, &Request::Confirm(ticket));
                    self.tick_soon();
                }
                _ => return None,
            }
        }
    }

    fn note_lateness(&mut self, link: usize, stream: Stream, update: &Update<'_>, now: Nanos) {
        let (slot, known) = self.place(stream);
        let slot = &self.slots[slot];
        if update.from > known {
            self.links[link].datagrams.iter_mut().for_each(|state| state.lossy_until = now + LOSSY_FOR);
        } else if update.from == known
            && let Some(arrival) = slot.due().and_then(|due| self.verifier.clock().arrival(due, now))
        {
            self.links[link].leeway.note_datagram(now - arrival, slot.repairs.used_connection, now);
        }
    }

    /// Applies an update that came by either route on a link that takes datagrams.
    pub(crate) fn apply_unordered(
        &mut self,
        link: usize,
        stream: Stream,
        head: &SignedHead,
        update: &Update<'_>,
        length: usize,
        now: Nanos,
    ) -> Result<(), Rejection> {
        let (slot, known) = self.place(stream);
        if update.to <= known {
            return Ok(());
        }
        let rewound = self.links[link].datagrams.as_ref().is_some_and(|datagrams| datagrams.rewound);
        match self.apply(link, slot, head, update, length, now) {
            Err(Rejection::OutOfPlace { .. }) => self.ask_again(link, stream, head, now),
            // It builds on running totals that came with the other telling.
            Err(Rejection::Shape(_)) if rewound && update.method == Method::Totals => {
                self.ask_again(link, stream, head, now)
            }
            outcome => return outcome,
        }
        Ok(())
    }

    pub(crate) fn plan_datagrams(&mut self, link: usize, knock_at: Nanos) {
        if self.datagrams {
            let tag = self.random.bytes();
            let state = Datagrams {
                tag,
                ticket: None,
                knock_at,
                knocks: 0,
                confirmed: false,
                rewound: false,
                silent: false,
                lossy_until: 0,
            };
            self.links[link].datagrams = Some(Box::new(state));
        }
    }

    pub(crate) fn read_ticket(&mut self, link: usize, ticket: Ticket) {
        if let Some(datagrams) = self.links[link].datagrams.as_mut().filter(|state| state.knock_at == NEVER) {
            (datagrams.ticket, datagrams.knock_at) = (Some(ticket), 0);
        }
    }

    /// Asks for a ticket and knocks when it is time, and asks again for results that are late.
    pub(crate) fn tend_datagrams(&mut self, link: usize, now: Nanos) {
        let id = self.links[link].id;
        let Some(Datagrams { tag, ticket, knock_at: at, knocks, .. }) =
            self.links[link].datagrams.as_deref_mut()
        else {
            return;
        };
        if now >= *at {
            let Some(ticket) = ticket else {
                *at = NEVER;
                let request = Request::Datagrams(*tag);
                return self.send(link, &request);
            };
            self.actions.push_back(Action::Knock { link: id, bytes: knock(ticket) });
            *at = now + self.random.wait(KNOCK_BACKOFF, *knocks);
            *knocks = knocks.saturating_add(1);
        }
        self.wake_at = self.wake_at.min(*at);

        if self.links[link].takes_datagrams() {
            self.repair_late_updates(link, now);
        }
    }
}
