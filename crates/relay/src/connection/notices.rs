//! What a connection is told besides updates.

use std::net::SocketAddr;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tickproof_core::TimeProof;
use tickproof_core::wire::{Refusal, Reply, Ticket};

use super::{Connection, End, Stage, refuse};
use crate::admission::Declined;
use crate::congestion::LATENESS;
use crate::worker::Context;

/// A delay that a subscriber waits out in any case, with room left for the network.
const UNANNOUNCED_DELAY: Duration = Duration::from_millis(50);

impl Connection {
    /// Passes on that the feed has stalled, any newer list of relays, and that this one is draining.
    pub fn inform(&mut self, cx: &mut Context) -> Result<(), End> {
        if self.cold.stage != Stage::Greeted || self.link.is_blocked() {
            return Ok(());
        }
        if cx.shared.is_stalled() {
            Reply::Stalled.encode(&mut cx.out);
        }
        Self::put_lateness(Duration::ZERO, cx);
        self.put_relays(cx);
        if cx.shared.admission.draining.load(Relaxed) {
            refuse(None, &Declined(Refusal::Draining, "this relay is about to stop".into()), cx);
        }
        Ok(())
    }

    /// Passes on that its next epoch is late. A datagram will do, since losing it costs only a request. Without
    /// datagrams a subscriber asks for nothing, and needs to hear only of a stall.
    pub fn warn(&mut self, cx: &mut Context) -> Result<(), End> {
        if cx.shared.is_stalled() {
            return if self.send_notice(&Reply::Stalled, cx) { Ok(()) } else { self.inform(cx) };
        }
        if self.entered.is_some_and(|due| due >= cx.end()) {
            self.say_not_yet(cx);
        }
        Ok(())
    }

    /// Says by datagram that an update has yet to be sent. The feed's silence and its lag are one delay, so only the
    /// longer counts.
    pub(super) fn say_not_yet(&self, cx: &mut Context) {
        let late = cx.link.announced_delay() + cx.link.quiet_for(cx.now).max(cx.lag.announced());
        self.send_notice(&Reply::Late(late.max(LATENESS).as_millis() as u32), cx);
    }

    /// Sends one frame as a datagram, and says whether the connection takes those.
    fn send_notice(&self, notice: &Reply<'_>, cx: &mut Context) -> bool {
        let route = self.route.as_ref().and_then(|route| Some((route.open()?, &route.tag)));
        route.inspect(|(address, tag)| cx.datagrams.push_frame(*address, tag, notice)).is_some()
    }

    pub fn tell_time(&mut self, proof: TimeProof, spread: u8, cx: &mut Context) -> Result<(), End> {
        self.cold.nonces -= 1;
        self.put_delegation(cx);
        Reply::Time { spread, proof: Box::new(proof) }.encode(&mut cx.out);
        Ok(())
    }

    pub fn knock(&mut self, ticket: &Ticket, from: SocketAddr, cx: &mut Context) -> Result<(), End> {
        if let Some(route) = &mut self.route
            && let Some(challenge) = route.knock(ticket, from, cx.now)
        {
            cx.datagrams.push_frame(from, &route.tag, &Reply::Ticket(challenge));
        }
        Ok(())
    }

    pub(super) fn put_relays(&mut self, cx: &mut Context) {
        if let (Some(known), Some(list)) = (&mut self.cold.relays, &cx.relays)
            && list.serial > *known
        {
            *known = list.serial;
            Reply::Relays(Box::new((**list).clone())).encode(&mut cx.out);
        }
    }

    /// Warns of a delay that the subscriber could mistake for a loss, or for a failing relay: the link's, the feed's,
    /// and its path's `own`.
    #[inline]
    pub(super) fn put_lateness(own: Duration, cx: &mut Context) {
        let late = cx.link.announced_delay() + cx.lag.announced() + own;
        if late > UNANNOUNCED_DELAY {
            Reply::Late(late.as_millis() as u32).encode(&mut cx.out);
        }
    }

    /// Puts the current delegation, unless this connection has had it.
    #[inline]
    pub(super) fn put_delegation(&mut self, cx: &mut Context) {
        if let Some(newest) = &cx.newest
            && newest.delegation_number != self.delegation_number
        {
            self.delegation_number = newest.delegation_number;
            Reply::Delegation(newest.delegation).encode(&mut cx.out);
        }
    }

    #[inline]
    pub(super) fn put_head(&mut self, cx: &mut Context) {
        self.put_delegation(cx);
        if let Some(newest) = &cx.newest {
            cx.out.extend_from_slice(&newest.head);
        }
    }
}
