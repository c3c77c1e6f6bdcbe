//! What the driver has yet to do.

use std::collections::VecDeque;

use crate::subscriber::options::Action;

#[derive(Default)]
pub struct Outbox {
    actions: VecDeque<Action>,
    numbers: u32,
}

impl Outbox {
    /// A number that no tag or connection has had.
    pub fn new_number(&mut self) -> u32 {
        self.numbers += 1;
        self.numbers
    }

    pub fn push(&mut self, action: Action) {
        self.actions.push_back(action);
    }

    pub fn pop(&mut self) -> Option<Action> {
        let action = self.actions.pop_front();
        if action.is_none() {
            self.actions.shrink_to_fit();
        }
        action
    }

    pub fn len(&self) -> usize {
        self.actions.len()
    }

    /// The packets that the actions from the `first` on send by themselves. A connection's first write waits for the
    /// handshake, so the two count as one.
    pub fn packets_from(&self, first: usize) -> usize {
        self.actions.range(first..).filter(|action| !matches!(action, Action::Connect { .. })).count()
    }
}
