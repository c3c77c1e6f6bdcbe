//! What a subscriber tells its application.

use std::sync::Arc;

use crate::{Answer, Epoch, QueryId, Rejection, Symbol};

/// For the application.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// A query that was to start now has its place. Save it, or a restart before the first result skips that result.
    Started {
        /// The query.
        query: QueryId,
        /// The epoch of its first result.
        first: Epoch,
    },
    /// A query's next result. Each comes once and in order, however late, unless it is [skipped](Self::Skipped). Only the verifier makes one.
    #[non_exhaustive]
    Result {
        /// The query.
        query: QueryId,
        /// The verified result.
        answer: Answer,
        /// Whether its window provably ended at most 2 s before this event was taken.
        fresh: bool,
        /// Who delivered it.
        relay: Arc<str>,
        /// The bytes of the query's updates since its last result.
        bytes: u32,
    },
    /// The last result of a query with `ON CHANGE` still holds. It is said every 10 s of the feed, and at once when the
    /// query is fresh again. Move the query's place past it, as for a result.
    Unchanged {
        /// The query.
        query: QueryId,
        /// A later result, which says nothing new.
        answer: Answer,
        /// Whether that one is fresh.
        fresh: bool,
    },
    /// A query with `LATEST ONLY` has passed over some results. The next, which needs no earlier one, follows.
    Skipped {
        /// The query.
        query: QueryId,
        /// The epoch of the first that it has passed over.
        from: Epoch,
        /// That of the result that follows.
        to: Epoch,
    },
    /// A query that started at an epoch has no result left that is over 2 s old. It is said once.
    CaughtUp {
        /// The query.
        query: QueryId,
    },
    /// Some of the symbols that a query names have provably never traded. Its first result follows.
    NeverTraded {
        /// The query.
        query: QueryId,
        /// Those symbols, sorted.
        symbols: Vec<Symbol>,
    },
    /// A query's last result has grown too old. It is fresh again with its next fresh result.
    Stale {
        /// The query.
        query: QueryId,
    },
    /// One of the feed's sources is silent or lagging, so that results [may be incomplete](Answer::may_be_incomplete).
    SourcesBehind {
        /// The query.
        query: QueryId,
        /// False if it is only that no relay has shown otherwise for 2 s. The event comes again if a signature proves it.
        proven: bool,
    },
    /// None is any longer. A result whose window reaches back into that time still says so.
    SourcesCaughtUp {
        /// The query.
        query: QueryId,
    },
    /// The exchange has given up a history that some of a query's earlier results came from. The next result is the
    /// one that was due, and is exact in the new history. If it lists trades, it has `reset` and its whole window.
    /// No result follows if the query has had its last, or is about to end.
    Rewritten {
        /// The query.
        query: QueryId,
        /// The results for this epoch and later ones may no longer hold. `None` if that may be so of any.
        from: Option<Epoch>,
    },
    /// No relay will serve a query. This is its last event.
    Ended {
        /// The query.
        query: QueryId,
        /// Why, partly in a relay's untrusted words.
        reason: String,
    },
    /// A message failed verification and changed nothing.
    Rejected {
        /// Who sent it.
        relay: Arc<str>,
        /// What was wrong.
        rejection: Rejection,
    },
    /// A relay declined.
    Refused {
        /// The relay.
        relay: Arc<str>,
        /// The query, unless it declined all.
        query: Option<QueryId>,
        /// The kind of reason.
        refusal: Refusal,
        /// The reason, in the relay's untrusted words.
        reason: String,
    },
    /// A connection failed before it brought anything. Failures in a row at one relay are reported once.
    Unreachable {
        /// The relay.
        relay: Arc<str>,
        /// What the driver said.
        reason: String,
    },
    /// Results come by another way from here on.
    Switched {
        /// The relay that was left.
        from: Arc<str>,
        /// The relay now in use, which may be the same.
        to: Arc<str>,
        /// Why, perhaps partly in a relay's untrusted words.
        reason: String,
    },
}

/// Why a relay declines.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// It is full or still starting. Later may do.
    Busy,
    /// The query is past one of its published limits.
    OverLimit,
    /// The history that the cursor needs has expired there.
    HistoryGone,
    /// It cannot read the request, or serves another feed.
    Invalid,
    /// It is about to stop, and goes on serving until the subscriber has moved.
    Draining,
    /// Its link or processor is full, and each try adds to that. Much later may do.
    Congested,
    /// The subscriber may not use it, as a web server in front of it says with status 401 or 403.
    Unauthorized,
}

impl Event {
    /// The query that this is about, if it is about one.
    pub fn query(&self) -> Option<QueryId> {
        match self {
            Self::Started { query, .. }
            | Self::Result { query, .. }
            | Self::Unchanged { query, .. }
            | Self::Skipped { query, .. }
            | Self::CaughtUp { query }
            | Self::NeverTraded { query, .. }
            | Self::Stale { query }
            | Self::SourcesBehind { query, .. }
            | Self::SourcesCaughtUp { query }
            | Self::Rewritten { query, .. }
            | Self::Ended { query, .. } => Some(*query),
            Self::Refused { query, .. } => *query,
            Self::Rejected { .. } | Self::Unreachable { .. } | Self::Switched { .. } => None,
        }
    }
}
