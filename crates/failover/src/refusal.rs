//! What follows when a relay declines. Its word proves nothing, so only that of all relays ends a query.

use super::Subscriber;
use super::connect::Fault;
use super::slot::Standing;
use super::timing::{Nanos, REFUSED_REST};
use tickproof_core::wire::Refusal;
use tickproof_core::{Event, QueryId};

/// How much of a relay's reason is kept.
const MAX_REASON_BYTES: usize = 300;

impl Subscriber {
    pub(crate) fn read_refusal(
        &mut self,
        link: usize,
        id: Option<u32>,
        refusal: Refusal,
        reason: &str,
        now: Nanos,
    ) {
        let state = &mut self.links[link];
        let query = id.and_then(|id| state.stream(id)).map(|stream| stream.query);
        if id.is_some() && query.is_none() {
            return;
        }
        if id.is_none() && refusal == Refusal::Draining && state.current && state.has_served {
            return self.plan_to_leave(link, now);
        }
        let (relay, reason) = (state.relay.clone(), &reason[..reason.floor_char_boundary(MAX_REASON_BYTES)]);
        self.verifier.notify(Event::Refused { relay, query, refusal, reason: reason.to_owned() });

        if !self.links[link].current && !self.links[link].has_answered {
            self.probing.answered(now, &mut self.random);
        }
        let refused: Vec<QueryId> = self
            .slots
            .iter()
            .map(|slot| slot.id)
            .filter(|id| query.is_none_or(|query| query == *id))
            .collect();
        for query in refused {
            self.note_refusal(link, query, refusal, reason, now);
        }
        let all_refused = self.slots.iter().all(|slot| matches!(slot.standing, Standing::Refused { .. }));
        if all_refused || !self.links[link].current {
            if refusal == Refusal::Congested {
                self.restraint.refused(self.waits_long(now), now, &mut self.random);
            } else if refusal == Refusal::Busy && self.survey.works(now) {
                self.probing.dismiss(now);
            }
            self.give_up(link, Fault::Refused, &format!("it refused: {reason}"), now);
        } else if refusal == Refusal::Congested {
            self.restraint.saw_congestion(now);
        }
    }

    fn note_refusal(&mut self, link: usize, query: QueryId, refusal: Refusal, reason: &str, now: Nanos) {
        let slot = self.slot(query);
        let (slot, link) = (&mut self.slots[slot], &mut self.links[link]);
        link.close_stream(query);
        if link.current {
            slot.standing =
                Standing::Refused { retry_at: now + self.random.wait(REFUSED_REST, slot.refusals) };
        }
        slot.refusals = slot.refusals.saturating_add(1);
        slot.refused_for_good.retain(|relay| *relay != link.relay);
        let why = match refusal {
            Refusal::Busy | Refusal::Draining | Refusal::Congested => return,
            Refusal::HistoryGone => "the history that it needs is gone",
            Refusal::OverLimit => "it is over the limit",
            Refusal::Invalid => "the request is invalid",
        };
        slot.refused_for_good.push(link.relay.clone());
        if self.relays.list().iter().all(|relay| slot.refused_for_good.contains(relay)) {
            let reason = format!("every relay refused the query; {} says that {why}: {reason}", link.relay);
            self.verifier.end(query, reason);
            self.remove(query);
        }
    }
}
