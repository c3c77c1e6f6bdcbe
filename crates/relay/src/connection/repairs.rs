//! Sends again what a subscriber has missed.

use std::net::SocketAddr;

use tickproof_core::Epoch;
use tickproof_core::wire::Repair;

use super::{Connection, End};
use crate::admission::Declined;
use crate::metrics::Count;
use crate::worker::Context;

impl Connection {
    /// For a request over the connection, which is then answered there.
    pub(super) fn resend(&mut self, id: u32, known: Epoch, cx: &mut Context) -> Result<(), Declined> {
        self.queries.iter_mut().filter(|query| query.id == id).for_each(|query| query.reliable = true);
        if let Some(updates) = self.rewind(id, known, cx)?
            && let Some(route) = &mut self.route
        {
            route.lost(updates);
        }
        Ok(())
    }

    /// For a request by datagram. Its answer keeps to the pace: at the front of the queue, or in its usual place in
    /// the next epoch while the link is full.
    pub fn repair(&mut self, repair: &Repair, from: SocketAddr, cx: &mut Context) -> Result<(), End> {
        if !self.route.as_ref().is_some_and(|route| route.is_from_peer(&repair.ticket, from)) {
            return Ok(());
        }
        self.count_request(cx)?;
        if self.queries.iter().any(|query| query.id == repair.id && query.has_just_told(repair.known, cx.now))
        {
            return Ok(());
        }
        let Some(updates) = self.rewind(repair.id, repair.known, cx)? else {
            self.say_not_yet(cx);
            return Ok(());
        };
        self.route.iter_mut().for_each(|route| route.retell(updates));
        if cx.link.is_full() {
            self.enter_wheel(Epoch(0), true, cx);
        } else if !std::mem::replace(&mut self.continues, true) {
            cx.due.push_front((self.key.slot, true));
        }
        Ok(())
    }

    /// Takes a query back to `known` if a datagram was missed, and returns how many steps had been sent since.
    fn rewind(&mut self, id: u32, known: Epoch, cx: &mut Context) -> Result<Option<u64>, Declined> {
        let Some(query) = self.queries.iter_mut().find(|query| query.id == id) else { return Ok(None) };
        let missed = query.rewind(known)?;
        cx.tally.add(Count::Resends, missed.is_some().into());
        match missed {
            Some(_) if self.route.as_mut().is_some_and(|route| route.is_new_loss()) => {
                cx.link.gauge.add_packets(0, self.path.lose(1).into());
            }
            Some(_) => {}
            None => self.path.asked_needlessly(),
        }
        Ok(missed)
    }
}
