//! The last few trades of a window, for `LAST n TRADES`.
//!
//! A tape's first window may start at any edge, since its proof has every matching trade from there on. The last `n` of those
//! are the window's last `n` if there are so many, or if that edge is the window's own start. Otherwise there is no result.

use std::collections::VecDeque;

use super::Subscription;
use crate::{Amended, Answer, Change, Content, Epoch, HistoryMark, Seq, Trade};

/// Beyond twice its length, how many trades a tape keeps to move up when newer ones are busted.
const SPARE: usize = 16;

/// Trades are in this order.
type Place = (u64, Seq);

#[derive(Clone, Debug)]
pub(super) struct Tape {
    length: usize,
    /// The edge at which its next first window starts, unless the window starts later.
    pub from: u64,
    /// Whether nothing suggests that enough trades follow that edge.
    is_unaimed: bool,
    /// Every matching trade of the last result's window from `floor` on.
    trades: VecDeque<Trade>,
    floor: Place,
}

fn place(trade: &Trade) -> Place {
    (trade.time_ns, trade.seq)
}

impl Tape {
    pub fn new(length: u32) -> Self {
        Self {
            length: length as usize,
            from: 0,
            is_unaimed: true,
            trades: VecDeque::new(),
            floor: (0, Seq(0)),
        }
    }

    /// Turns a change of the window that starts at `start_ns` into that of the tape. Says whether it knows enough for that.
    fn cut(&mut self, change: &mut Change, start_ns: u64) -> bool {
        let (shown, newest) = (self.trades.len().min(self.length), self.trades.back().map(place));
        if change.reset {
            self.trades.clear();
        }
        self.trades.drain(..self.trades.partition_point(|trade| trade.time_ns < start_ns));
        self.trades.extend(change.added.drain(..));
        for Amended { was, now, .. } in change.amended.iter().filter(|amended| amended.in_window) {
            let Some(at) = was.as_ref().or(now.as_ref()).map(place).filter(|at| *at >= self.floor) else {
                continue;
            };
            let found = self.trades.binary_search_by_key(&at, place);
            let (Ok(index) | Err(index)) = found.inspect(|index| _ = self.trades.remove(*index));
            now.iter().for_each(|now| self.trades.insert(index, now.clone()));
        }
        if self.trades.len() < self.length && self.floor > (start_ns, Seq(0)) {
            return false;
        }
        if let Some(surplus @ 1..) = self.trades.len().checked_sub(2 * self.length + SPARE) {
            self.trades.drain(..surplus);
            self.trades.shrink_to(4 * self.length + SPARE);
            self.floor = place(&self.trades[0]);
        }

        let tape = self.trades.range(self.trades.len().saturating_sub(self.length)..);
        let oldest = tape.clone().next().map(place).filter(|_| tape.len() == self.length);
        for amended in &mut change.amended {
            amended.in_window &= amended.was.as_ref().or(amended.now.as_ref()).map(place) >= oldest;
            // An older trade may move up, which no change can say.
            change.reset |= amended.in_window;
        }
        change.size = tape.len() as u64;
        change.added.extend(tape.filter(|trade| change.reset || Some(place(trade)) > newest).cloned());
        change.expired = if change.reset { 0 } else { (shown + change.added.len()) as u64 - change.size };
        true
    }
}

impl Subscription {
    /// The edge at which its first window is to start, if the window itself starts at `start`.
    pub(super) fn first_edge(&self, start: u64) -> u64 {
        self.tape.as_ref().map_or(start, |tape| tape.from.min(self.schedule.first - 1).max(start))
    }

    /// Whether it is a tape that should be [aimed](Self::aim_tape) before a relay is asked.
    pub(crate) fn needs_aim(&self) -> bool {
        self.tape.as_ref().is_some_and(|tape| tape.is_unaimed)
    }

    /// For a tape that is about to pass over some trades.
    pub(super) fn lose_aim(&mut self) {
        self.tape.iter_mut().for_each(|tape| tape.is_unaimed = true);
    }

    /// Has a tape that holds nothing start its first window at this edge. Any is safe.
    pub(crate) fn aim_tape(&mut self, from: Epoch) {
        let is_empty = self.reach() == Epoch(0) && self.logs.is_none();
        if let Some(tape) = self.tape.as_mut().filter(|_| is_empty) {
            (tape.from, tape.is_unaimed) = (from.0, false);
            self.begin_anew(self.due());
        }
    }

    /// Cuts the results of an update down to its tape, if it has one. It begins anew at the first for which that has too
    /// few trades. The last result `before` them had this mark.
    pub(crate) fn cut_tape(&mut self, answers: &mut Vec<Answer>, before: Option<HistoryMark>) {
        let Some(tape) = &mut self.tape else { return };
        tape.is_unaimed = false;
        let (feed, last_edge) = (&self.feed, self.schedule.first - 1);
        let proven = answers.iter_mut().position(|answer| {
            let start_ns = answer.start_ns();
            let Content::Trades(change) = &mut answer.content else { unreachable!("a tape lists trades") };
            if change.reset {
                tape.floor = (feed.start_ns(Epoch(tape.from.min(last_edge))).max(start_ns), Seq(0));
                // Nothing has traded before the genesis, where a window may start.
                tape.floor.0 *= u64::from(tape.floor.0 > feed.genesis_ns);
            }
            !tape.cut(change, start_ns)
        });
        if !answers.is_empty() {
            tape.from = tape.floor.0.saturating_sub(feed.genesis_ns) / feed.epoch_ns;
        }
        if let Some(proven) = proven {
            let (short, last) = (&answers[proven], answers[..proven].last().map(Answer::mark).or(before));
            let from = short.follows_skip().unwrap_or(short.epoch());
            self.skip(from, short.epoch(), Some((last, short.follows_rewrite())));
            answers.truncate(proven);
        }
    }
}
