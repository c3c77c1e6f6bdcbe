//! Finds the connections that are due in an epoch without looking at the others.

use std::collections::VecDeque;

use tickproof_core::Epoch;

/// Epochs that the wheel looks ahead. A connection due later is visited early, and enters again.
const EPOCHS: u64 = 64;

/// Entries are never removed: a needless visit is harmless, and none stays longer than one turn.
pub(crate) struct Wheel {
    /// The first epoch that has not come.
    end: u64,
    /// Each entry's place in the order of sending, and its connection.
    slots: [Vec<(u32, u32)>; EPOCHS as usize],
}

impl Wheel {
    pub fn new() -> Self {
        Self { end: 0, slots: std::array::from_fn(|_| Vec::new()) }
    }

    /// Makes sure that `connection` comes out by `due`, or with the next epoch if that has passed.
    /// `entered` is the connection's own note of its entry, and starts as `None`.
    #[inline]
    pub fn enter(&mut self, connection: u32, order: u32, due: Epoch, entered: &mut Option<Epoch>) {
        let epoch = due.0.clamp(self.end, self.end + EPOCHS - 1);
        if entered.is_none_or(|entered| !(self.end..=epoch).contains(&entered.0)) {
            self.slots[(epoch % EPOCHS) as usize].push((order, connection));
            *entered = Some(Epoch(epoch));
        }
    }

    /// Moves the connections of every epoch before `end` to `due`, each epoch's in their order.
    pub fn turn(&mut self, end: Epoch, due: &mut VecDeque<(u32, bool)>) {
        for epoch in (self.end..end.0).take(EPOCHS as usize) {
            let entries = &mut self.slots[(epoch % EPOCHS) as usize];
            entries.sort_by_key(|(order, _)| *order);
            due.extend(entries.drain(..).map(|(_, connection)| (connection, false)));
        }
        self.end = self.end.max(end.0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nobody_is_missed_across_jumps_and_far_epochs() {
        for (due, stride) in [(3, 1), (64, 1), (1000, 1), (1000, 7), (5, 500), (1000, 500)] {
            let (mut wheel, mut entered, mut out) = (Wheel::new(), None, VecDeque::new());
            wheel.enter(9, 0, Epoch(due), &mut entered);
            for end in (stride..=due + stride).step_by(stride as usize) {
                wheel.enter(9, 0, Epoch(due), &mut entered);
                out.clear();
                wheel.turn(Epoch(end), &mut out);
                assert!(out.len() <= 1);
            }
            assert_eq!(out, [(9, false)], "due at {due}, {stride} epochs at a time");
        }
    }
}
