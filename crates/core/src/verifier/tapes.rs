//! Finds how far back a [tape](crate::window) must start, by counting the trades of ever better guesses.
//!
//! A count costs about as much as some dozens of trades, whatever its window. Nothing rests on these: the tape's own proof
//! shows that it has enough.

use crate::query::duration_text;
use crate::{Answer, Column, Content, Epoch, Feed, Query, Timetable, Value};

/// So many trades beyond twice those that are needed cost less than another count and its round trip.
const CHEAP_TRADES: u64 = 100;
/// With this step a relay most likely hears that a count has come before it sends a second.
const PROBE_STEP_NS: u64 = 10_000_000_000;

#[derive(Debug)]
pub(super) struct Aim {
    /// The edge at which the counted windows end.
    end: u64,
    /// The tape's length, and some to spare for busts.
    needed: u64,
    /// The longest window that has too few trades, and the shortest that may have enough, each with its count.
    short: (u64, u64),
    long: (u64, u64),
    /// The window that is being counted, and how many have been.
    guess: u64,
    tries: u32,
}

impl Aim {
    /// For a tape of so many trades whose first result is for `due`, unless none of that window has passed.
    pub fn new(feed: &Feed, query: &Query, length: u32, due: Epoch, present: Epoch) -> Option<Self> {
        let start_ns = Timetable::new(feed, query).ok()?.start_ns(due);
        let end = due.min(present).next().0;
        let guess = end.checked_sub(start_ns.saturating_sub(feed.genesis_ns) / feed.epoch_ns)?;
        let needed = u64::from(length + length / 8 + 1);
        (guess > 1).then_some(Self { end, needed, short: (0, 0), long: (guess, 0), guess, tries: 0 })
    }

    /// The query that counts its guess, and the epoch of that result.
    pub fn probe(&self, feed: &Feed, query: &Query) -> (Query, Epoch) {
        let step = self.guess.max(PROBE_STEP_NS / feed.epoch_ns);
        let [window, step] = [self.guess, step].map(|epochs| duration_text(epochs * feed.epoch_ns));
        (query.counted(&format!("WINDOW {window} EVERY {step}")), Epoch(self.end - 1))
    }

    /// Takes the count of its guess, and says whether there is another.
    pub fn goes_on(&mut self, answer: &Answer) -> bool {
        let row = if let Content::Rows(rows) = answer.content() { rows.iter().next() } else { None };
        let Some(Value::Count(count)) = row.and_then(|row| row.get(Column::Count)) else { return false };
        self.take(count)
    }

    fn take(&mut self, count: u64) -> bool {
        let is_short = count < self.needed && self.tries > 0;
        *if is_short { &mut self.short } else { &mut self.long } = (self.guess, count);
        self.tries += 1;
        let ((short, few), (long, many)) = (self.short, self.long);
        if many <= 2 * self.needed + CHEAP_TRADES || long - short == 1 {
            return false;
        }
        // Trades most likely go on at the rate of the newest, or else at an even one. Halving finds the end of any burst.
        let wanted = self.needed * 3 / 2 + CHEAP_TRADES / 4 - few;
        let by_newest = (short * wanted).checked_div(few).filter(|more| short + more < long);
        let is_idle = short > 0 && by_newest.is_none() && few * 8 < self.needed;
        let more = match is_idle || self.tries > 1 && self.tries % 3 == 1 {
            true if short > 0 && long > 16 * short => (short * long).isqrt(),
            true => (long - short) / 2,
            false => by_newest.unwrap_or(((long - short) * wanted).div_ceil(many - few)),
        };
        self.guess = short + more.clamp(1, long - short - 1);
        true
    }

    /// Where the tape is to start.
    pub fn edge(&self) -> Epoch {
        Epoch(self.end - self.long.0)
    }
}

#[test]
fn a_few_counts_find_a_start_with_enough_trades_and_not_many_more() {
    // How many trades an epoch of this age has, and the most counts that may take.
    type Rate = fn(u64) -> u64;
    let markets: [(Rate, u32); _] = [
        (|_| 0, 1),
        (|_| 30, 2),
        (|age| u64::from(age % 50 == 0), 2),
        (|age| if age < 300 { 40 } else { 1 }, 5),
        (|age| if age < 3000 { 1 } else { 40 }, 8),
        (|age| if (20_000..20_100).contains(&age) { 100 } else { u64::from(age % 5000 == 0) }, 17),
        (|age| if age < 18_500 { 0 } else { 3 }, 13),
    ];
    for (rate, most) in markets {
        let count = |epochs| (0..epochs).map(rate).sum::<u64>();
        let mut aim =
            Aim { end: 36_000, needed: 57, short: (0, 0), long: (36_000, 0), guess: 36_000, tries: 0 };
        while aim.take(count(aim.guess)) {}
        let trades = count(aim.end - aim.edge().0);
        assert!((count(36_000).min(57)..=214).contains(&trades) && aim.tries <= most, "{trades}, {aim:?}");
    }
}
