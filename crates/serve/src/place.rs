//! Where a reader's results go on.

use std::fmt;
use std::str::FromStr;

use tickproof_client::{Answer, Epoch, History};

/// A result's `id`: its epoch, and after an `@` its history, unless that is timeline 0.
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
}

impl fmt::Display for EventId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { epoch, history } = self;
        if *history == History::default() { write!(f, "{epoch}") } else { write!(f, "{epoch}@{history}") }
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
