//! Events in the order of their times.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::time::Duration;

/// Events with equal times come in the order in which they were added.
pub(super) struct Agenda<T> {
    /// The time in nanoseconds, the order of adding, and the place in `events`.
    order: BinaryHeap<Reverse<(u64, u64, u32)>>,
    events: Vec<Option<T>>,
    vacant: Vec<u32>,
    added: u64,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { order: BinaryHeap::new(), events: Vec::new(), vacant: Vec::new(), added: 0 }
    }

    pub fn add(&mut self, at: Duration, event: T) {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.events.push(None);
            self.events.len() as u32 - 1
        });
        self.events[place as usize] = Some(event);
        self.added += 1;
        self.order.push(Reverse((at.as_nanos() as u64, self.added, place)));
    }

    /// The first event, unless it comes after `until`.
    pub fn pop(&mut self, until: Duration) -> Option<(Duration, T)> {
        let Reverse((at, _, place)) = *self.order.peek()?;
        let at = Some(Duration::from_nanos(at)).filter(|at| *at <= until)?;
        self.order.pop();
        self.vacant.push(place);
        Some((at, self.events[place as usize].take()?))
    }
}
