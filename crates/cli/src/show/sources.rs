//! What one query's results say of the feed's publishers, taken together.

use std::fmt;

use tickproof_client::Answer;
use tickproof_session::EdgeLags;

/// How to get past an interval in which they did not keep up.
pub const IF_ACCEPTED: &str = "To take it all the same, pass --accept-incomplete";

/// It reads as a sentence.
#[derive(Default)]
pub struct Tally {
    results: u64,
    incomplete: u64,
    without_word: u64,
    lags: EdgeLags,
}

impl Tally {
    pub fn note(&mut self, answer: &Answer) {
        self.results += 1;
        self.incomplete += u64::from(answer.may_be_incomplete());
        self.without_word += u64::from(answer.sources().is_none());
        self.lags = self.lags.with(answer);
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { results, incomplete, without_word, lags } = *self;
        let share = |count| {
            if count == results { String::new() } else { format!(" for {count} of {results} results") }
        };
        match (incomplete, without_word) {
            (0, 0) => write!(f, "the publishers kept up throughout{lags}"),
            (0, _) => {
                write!(f, "the exchange signed no word of its publishers' progress{}", share(without_word))
            }
            _ => write!(
                f,
                "warning: a publisher was silent or lagging{}, so trades may be missing{lags}",
                share(incomplete)
            ),
        }
    }
}
