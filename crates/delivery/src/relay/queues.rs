//! The order in which leases take turns.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, VecDeque};

use tickproof_core::{Epoch, Nanos};

use crate::relay::tuning::HEAVY_PACKETS;
use crate::tuning::{BEHIND, MARGIN, SHED_WAIT};

/// Epochs ahead that have a list of their own. A lease that is due later takes an idle turn on the way.
const WHEEL_EPOCHS: u64 = 64;

/// Where a lease waits for its turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Queue {
    /// Repairs, first updates and answers: small, and already late.
    Repairs,
    /// Updates of the newest epochs.
    Live,
    /// Leases that are behind.
    CatchUps,
    /// The heaviest users, whatever they wait for. They get what is left, the lightest first.
    Bulk,
}

const ORDER: [Queue; 4] = [Queue::Repairs, Queue::Live, Queue::CatchUps, Queue::Bulk];

/// A lease's own note of where it waits. An entry of a queue counts only if it has the same turn.
#[derive(Clone, Copy, Default)]
pub(super) struct Filing {
    turn: u32,
    place: Option<Waiting>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Waiting {
    In(Queue),
    For(Epoch),
}

/// A lease's place in a queue.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Turn {
    pub slot: u32,
    number: u32,
}

impl Filing {
    #[inline]
    pub fn has(self, turn: Turn) -> bool {
        self.place.is_some() && self.turn == turn.number
    }

    /// The queue that it is in, now that the source ends at `end`.
    pub fn queue(self, end: Epoch) -> Option<Queue> {
        match self.place? {
            Waiting::In(queue) => Some(queue),
            Waiting::For(epoch) => (epoch < end).then_some(Queue::Live),
        }
    }
}

/// Whose turn it is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Next {
    Lease(Queue),
    Stranger,
}

/// How a lease ranks among those that are due together.
#[derive(Clone, Copy)]
pub(super) struct Rank {
    pub slot: u32,
    pub birth: u64,
    pub usage: f32,
    /// Whether its update has been held back already, to be merged with the next.
    pub is_held: bool,
}

pub(super) struct Queues {
    /// By epoch, each with its order.
    wheel: Vec<Vec<(u64, Turn)>>,
    /// The epochs before this have left the wheel.
    end: Epoch,
    /// Repairs, live updates and catch-ups, each with when it began to wait.
    lines: [VecDeque<(Nanos, Turn)>; 3],
    bulk: BinaryHeap<Reverse<(u64, Nanos, Turn)>>,
    turns_issued: u32,
    /// The turns since a stranger had one.
    lease_turns: usize,
    /// Whether live updates go first, and those that are late anyway get a turn just often enough to stay fresh.
    /// Otherwise all go in the order in which they came, so that everybody soon hears from the relay and stops asking.
    pub is_strict: bool,
}

impl Rank {
    pub fn is_bulk(self) -> bool {
        self.usage > HEAVY_PACKETS[1]
    }

    /// Light leases go first: those that were held back, and then the oldest. So each has a steady lateness, and the newest are shed.
    #[inline]
    fn order(self) -> u64 {
        if self.is_bulk() {
            BULK | self.usage as u64
        } else {
            u64::from(self.usage > HEAVY_PACKETS[0]) << 62 | u64::from(!self.is_held) << 61 | self.birth
        }
    }
}

const BULK: u64 = 1 << 63;

impl Queues {
    pub fn new(end: Epoch) -> Self {
        Self {
            wheel: (0..WHEEL_EPOCHS).map(|_| Vec::new()).collect(),
            end,
            lines: Default::default(),
            bulk: BinaryHeap::new(),
            turns_issued: 0,
            lease_turns: 0,
            is_strict: false,
        }
    }

    #[inline]
    pub fn end(&self) -> Epoch {
        self.end
    }

    /// Puts a lease at the back of a queue, and out of any other.
    pub fn push(&mut self, filing: &mut Filing, rank: Rank, queue: Queue, now: Nanos) {
        let queue = if rank.is_bulk() { Queue::Bulk } else { queue };
        let turn = self.issue(filing, rank.slot, Waiting::In(queue));
        match queue {
            Queue::Bulk => self.bulk.push(Reverse((rank.order(), now, turn))),
            _ => self.lines[queue as usize].push_back((now, turn)),
        }
    }

    /// Has a lease wait for the epoch `due`, which is still to come.
    #[inline]
    pub fn push_for(&mut self, filing: &mut Filing, rank: Rank, due: Epoch) {
        let due = Epoch(due.0.clamp(self.end.0, self.end.0 + WHEEL_EPOCHS - 1));
        if filing.place != Some(Waiting::For(due)) {
            let turn = self.issue(filing, rank.slot, Waiting::For(due));
            self.wheel[(due.0 % WHEEL_EPOCHS) as usize].push((rank.order(), turn));
        }
    }

    /// Queues the leases that wait for epochs before `end`. Those whose epoch is before `behind` are catch-ups.
    pub fn advance(&mut self, end: Epoch, behind: Epoch, now: Nanos) {
        for epoch in self.end.0..end.0.min(self.end.0 + WHEEL_EPOCHS) {
            let due = &mut self.wheel[(epoch % WHEEL_EPOCHS) as usize];
            due.sort_unstable_by_key(|(order, _)| *order);
            let (light, heavy) = due.split_at(due.partition_point(|(order, _)| *order < BULK));
            let queue = if epoch < behind.0 { Queue::CatchUps } else { Queue::Live };
            self.lines[queue as usize].extend(light.iter().map(|(_, turn)| (now, *turn)));
            self.bulk.extend(heavy.iter().map(|(order, turn)| Reverse((*order, now, *turn))));
            // The next to be filled takes over the memory, or each list of the wheel would grow to the longest.
            let mut spare = std::mem::take(due);
            spare.clear();
            let unused = (end.0..end.0 + WHEEL_EPOCHS / 4).map(|epoch| (epoch % WHEEL_EPOCHS) as usize);
            if let Some(index) = unused.into_iter().find(|index| self.wheel[*index].capacity() == 0) {
                self.wheel[index] = spare;
            }
        }
        self.end = self.end.max(end);
    }

    /// Drops void entries from the fronts, and sheds those that are late anyway.
    #[inline]
    pub fn tidy(&mut self, counts: impl Fn(Turn) -> bool, now: Nanos) -> u64 {
        let mut shed = 0;
        while let Some(&(since, turn)) = self.lines[Queue::Live as usize].front() {
            if counts(turn) {
                if now - since < SHED_WAIT {
                    break;
                }
                self.lines[Queue::CatchUps as usize].push_back((since, turn));
                shed += 1;
            }
            self.lines[Queue::Live as usize].pop_front();
        }
        for queue in [Queue::Repairs, Queue::CatchUps] {
            while self.lines[queue as usize].pop_front_if(|(_, turn)| !counts(*turn)).is_some() {}
        }
        while self.bulk.peek().is_some_and(|Reverse((.., turn))| !counts(*turn)) {
            self.bulk.pop();
        }
        shed
    }

    /// Whose turn it is, after [`Self::tidy`]. Strangers get every second one, since one that is ignored soon asks again.
    /// In a lasting overload they get few while live updates wait.
    #[inline]
    pub fn next(&mut self, has_stranger: bool, now: Nanos) -> Option<Next> {
        let mut queue = ORDER.into_iter().find(|queue| self.since(*queue).is_some());
        let overtakes = |since: Nanos| {
            self.since(Queue::Live)
                >= Some(if now - since < BEHIND + SHED_WAIT + crate::knob!("ov") * 1_000_000 { now - MARGIN } else { since })
        };
        if queue == Some(Queue::Live) && self.since(Queue::CatchUps).is_some_and(overtakes) {
            queue = Some(Queue::CatchUps);
        }
        let is_pressed = (self.is_strict || crate::on!("press")) && self.since(Queue::Live).is_some_and(|since| now - since > MARGIN);
        let is_strangers =
            has_stranger && (queue.is_none() || self.lease_turns >= if is_pressed { 8 } else { 1 });
        self.lease_turns = if is_strangers { 0 } else { self.lease_turns + 1 };
        if is_strangers { Some(Next::Stranger) } else { queue.map(Next::Lease) }
    }

    #[inline]
    pub fn pop(&mut self, queue: Queue) -> Option<Turn> {
        match queue {
            Queue::Bulk => self.bulk.pop().map(|Reverse((.., turn))| turn),
            _ => self.lines[queue as usize].pop_front().map(|(_, turn)| turn),
        }
    }

    /// The first so many live updates. Some may be void.
    #[inline]
    pub fn first_live(&self, count: usize) -> impl Iterator<Item = Turn> + Clone {
        self.lines[Queue::Live as usize].iter().take(count).map(|(_, turn)| *turn)
    }

    /// Since when the first of a queue has waited.
    #[inline]
    pub fn since(&self, queue: Queue) -> Option<Nanos> {
        match queue {
            Queue::Bulk => self.bulk.peek().map(|Reverse((_, since, _))| *since),
            _ => self.lines[queue as usize].front().map(|(since, _)| *since),
        }
    }

    /// Since when the first of any queue has waited.
    pub fn earliest(&self) -> Option<Nanos> {
        ORDER.into_iter().filter_map(|queue| self.since(queue)).min()
    }

    pub fn is_behind(&self, now: Nanos) -> bool {
        let has_waited = |queue, wait| self.since(queue).is_some_and(|since| now - since >= wait);
        has_waited(Queue::Repairs, MARGIN) || has_waited(Queue::Live, super::tuning::BUSY_WAIT) || has_waited(Queue::CatchUps, MARGIN)
    }

    pub fn catch_ups(&self) -> usize {
        self.lines[Queue::CatchUps as usize].len()
    }

    /// Those that wait for the epochs which are so far `ahead` of the end, in rising order. Some may be void.
    pub fn coming(&self, ahead: impl Iterator<Item = u64>) -> Vec<Turn> {
        let lists =
            ahead.take_while(|ahead| *ahead < WHEEL_EPOCHS).map(|ahead| (self.end.0 + ahead) % WHEEL_EPOCHS);
        lists.flat_map(|list| &self.wheel[list as usize]).map(|(_, turn)| *turn).collect()
    }

    #[inline]
    fn issue(&mut self, filing: &mut Filing, slot: u32, place: Waiting) -> Turn {
        self.turns_issued = self.turns_issued.wrapping_add(1);
        *filing = Filing { turn: self.turns_issued, place: Some(place) };
        Turn { slot, number: self.turns_issued }
    }
}
