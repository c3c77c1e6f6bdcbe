//! Where a reader's results go on.

use std::fmt;
use std::str::FromStr;

use tickproof_client::{Answer, Epoch, History, Timeline};

/// The key and the stint that proved a result. Histories part only where a later one begins.
pub(crate) type Era = (u32, Epoch);

/// A result's epoch and history. It prints as the epoch, and after an `@` the timeline, unless that is 0.
///
/// Results of one query with equal ids are equal, whichever process or subscription has verified them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct EventId {
    pub epoch: Epoch,
    pub history: History,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Place {
    /// At the query's newest result.
    Newest,
    /// At this epoch, which can have a result.
    At(Epoch),
    /// After a result that the reader has.
    After(EventId),
}

impl EventId {
    pub fn of(answer: &Answer) -> Self {
        Self { epoch: answer.epoch(), history: History::of(answer) }
    }

    pub fn timeline(self) -> Timeline {
        self.history.mark(self.epoch).timeline()
    }

    /// The text with its whole history, where that spares a reader a `rewritten` after a plain stop.
    pub fn in_full(self) -> Option<String> {
        self.history.follows_a_stop().then(|| format!("{}@{}", self.epoch, self.history))
    }
}

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.timeline() {
            Timeline(0) => write!(f, "{}", self.epoch),
            Timeline(timeline) => write!(f, "{}@{timeline}", self.epoch),
        }
    }
}

impl FromStr for EventId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (epoch, history) = text.split_once('@').unwrap_or((text, "0"));
        let epoch = epoch.parse().ok().map(Epoch).filter(|epoch| *epoch < Epoch::MAX);
        let id = epoch.zip(history.parse().ok()).map(|(epoch, history)| Self { epoch, history });
        id.ok_or("to resume, give the whole id of the last event that you have, such as 41 or 41@1")
    }
}
