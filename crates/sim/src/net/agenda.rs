//! Events in the order of their times.

use std::collections::VecDeque;
use std::time::Duration;

use rustc_hash::FxHashMap;

/// Events with equal times come in the order in which they were added.
///
/// Only the current millisecond is kept in order. A heap of all events misses the cache at every level.
pub(super) struct Agenda<T> {
    millisecond: u64,
    current: VecDeque<(Duration, T)>,
    later: FxHashMap<u64, Vec<(Duration, T)>>,
}

impl<T> Agenda<T> {
    pub fn new() -> Self {
        Self { millisecond: 0, current: VecDeque::new(), later: FxHashMap::default() }
    }

    pub fn add(&mut self, at: Duration, event: T) {
        let millisecond = at.as_millis() as u64;
        if millisecond > self.millisecond {
            self.later.entry(millisecond).or_default().push((at, event));
        } else {
            self.current.insert(self.current.partition_point(|(other, _)| *other <= at), (at, event));
        }
    }

    /// The first event, unless it comes after `until`.
    pub fn pop(&mut self, until: Duration) -> Option<(Duration, T)> {
        while self.current.is_empty() && self.millisecond < until.as_millis() as u64 {
            self.millisecond += 1;
            if let Some(mut events) = self.later.remove(&self.millisecond) {
                events.sort_by_key(|(at, _)| *at);
                self.current = events.into();
            }
        }
        self.current.pop_front_if(|(at, _)| *at <= until)
    }
}
