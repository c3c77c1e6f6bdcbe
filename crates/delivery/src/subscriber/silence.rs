//! What becomes of a contact that has had its time.

use tickproof_core::{Nanos, SECOND};

use super::Subscriber;
use super::contact::Role;
use crate::tuning::OPENING;

/// The candidates that are kept beyond that. A frozen relay looks just like a slow one, so one is not enough.
const MAX_KEPT: usize = 2;

impl Subscriber {
    /// Gives it up, unless it is kept. The application is told of a candidate whose connection has brought nothing.
    pub(super) fn end_wait(&mut self, index: usize, now: Nanos) {
        let contact = &self.contacts[index];
        if contact.role != Role::Candidate || now - contact.active_at < OPENING {
            return self.drop_contact(index);
        } else if contact.link.as_ref().is_some_and(|link| !link.has_spoken) {
            self.note_unreachable(index, &format!("it has not answered within {} s", OPENING / SECOND));
        }
        let Some(until) = self.kept_until(index, now).filter(|until| now < *until) else {
            return self.drop_contact(index);
        };
        let contact = &mut self.contacts[index];
        (contact.kept_until, contact.active_at) = (Some(until), now);
        // A trial would run out.
        if contact.link.is_none() {
            self.send_want(index, None, now);
        }
    }

    /// A candidate may be at work on a proof that takes long. Once a short cut would have ended, it gets as long again as its queries have waited, so
    /// a proof of any length is waited for in the end.
    fn kept_until(&self, index: usize, now: Nanos) -> Option<Nanos> {
        let contact = &self.contacts[index];
        let mut kept =
            self.contacts.iter().filter(|it| it.role == Role::Candidate && it.kept_until.is_some());
        let has_room = kept.clone().count() < MAX_KEPT && kept.all(|it| it.relay != contact.relay);
        let is_asked =
            (contact.has_lease || contact.link.is_some()) && !contact.was_standby && contact.ticket.is_none();
        let since = self.waited_since(contact).filter(|at| is_asked && *at <= contact.enlisted_at)?;
        contact.kept_until.or((has_room && now - since > 2 * OPENING).then_some(2 * now - since))
    }
}
