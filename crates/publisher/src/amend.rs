//! Has the exchange sign a list of amendments. The exchange recognises a row that it has, so this simply asks each new
//! leader for all of them.

use std::collections::HashMap;

use tickproof_core::codec::Encoded;
use tickproof_core::{Price, Qty, Seq};
use tokio::time::Instant;

use crate::protocol::{AmendAck, Amending, Found, Greeting, MAX_AMENDMENTS, Reply, Unmatched};
use crate::search::Search;
use crate::{Amendment, AmendmentByRef, PublishError, PublisherFile};

/// Why amendments were not acknowledged. The same rows can always be given again.
#[derive(Clone, Debug, thiserror::Error)]
pub enum AmendError {
    /// Some rows do not fit the feed.
    #[error("{}", .0.describe(|index| format!("row {}", index + 1)))]
    Unmatched(Unmatched),
    /// The rows were not judged to the end. After [`PublishError::Unavailable`] they may yet be applied.
    #[error(transparent)]
    Failed(#[from] PublishError),
}

/// Applies the rows in order, and returns an acknowledgement for each once all are signed. That takes until the end of a
/// page, which is 32 epochs long. A row that the feed has already is acknowledged again, and changes nothing.
///
/// Every row is checked before any is applied. The publisher needs the right to amend.
pub async fn amend(file: &PublisherFile, rows: &[Amendment]) -> Result<Vec<AmendAck>, AmendError> {
    submit(file, rows, Amending::Apply).await
}

/// Fails as [`amend`] would, and changes nothing. Returns how many of the rows the feed has already.
pub async fn check_amendments(file: &PublisherFile, rows: &[Amendment]) -> Result<usize, AmendError> {
    Ok(submit(file, rows, Amending::Check).await?.len())
}

/// Finds each row's trade, and returns the rows to give to [`amend`]. It changes nothing, and fails unless exactly one trade
/// fits each row. Repeating both calls is as harmless as repeating that one.
pub async fn find_amendments(
    file: &PublisherFile,
    rows: &[AmendmentByRef],
) -> Result<Vec<Amendment>, AmendError> {
    let found = match ask(file, rows.iter().map(|row| &row.trade), Amending::Find).await? {
        Reply::Found(found) => found.map_err(AmendError::Unmatched)?,
        other => return Err(unexpected(&other)),
    };
    let mut corrected = HashMap::new();
    let complete = |(row, Found { seq, time_ns, values: (price, qty) }): (&AmendmentByRef, _)| {
        let amendment =
            row.of(Seq(seq), time_ns, corrected.get(&seq).copied().unwrap_or((Price(price), Qty(qty))));
        corrected.extend(amendment.now.map(|now| (seq, now)));
        amendment
    };
    Ok(rows.iter().zip(found).map(complete).collect())
}

async fn submit(
    file: &PublisherFile,
    rows: &[Amendment],
    how: Amending,
) -> Result<Vec<AmendAck>, AmendError> {
    for (number, row) in (1..).zip(rows) {
        row.check().map_err(|error| PublishError::Invalid(format!("row {number}: {error}")))?;
    }
    match ask(file, rows.iter(), how).await? {
        Reply::Amended(outcome) => outcome.map_err(AmendError::Unmatched),
        other => Err(unexpected(&other)),
    }
}

async fn ask<'a, T: Encoded + 'a>(
    file: &PublisherFile,
    rows: impl ExactSizeIterator<Item = &'a T>,
    how: Amending,
) -> Result<Reply, PublishError> {
    if rows.len() > MAX_AMENDMENTS {
        return Err(PublishError::Invalid(format!("at most {MAX_AMENDMENTS} rows can be amended at once")));
    }
    let (mut search, mut encoded) = (Search::new(file)?, Vec::new());
    rows.for_each(|row| row.encode(&mut encoded));
    search.amendments = encoded.into();
    let greeting = Greeting { amending: Some(how), ..Greeting::of_survey(Vec::new()) };
    Ok(search.ask(&greeting, Instant::now()).await?.reply)
}

fn unexpected(reply: &Reply) -> AmendError {
    PublishError::Refused(format!("unexpected {reply:?}")).into()
}

impl Unmatched {
    /// A line for each reason, and one that says what became of the other rows. `name` is given a row's index.
    pub fn describe(&self, name: impl Fn(usize) -> String) -> String {
        let mut lines =
            Vec::from_iter(self.reasons.iter().map(|(index, why)| format!("{}: {why}", name(*index))));
        if self.count > self.reasons.len() {
            lines.push(format!("{} more rows do not match", self.count - self.reasons.len()));
        }
        lines.push(match self.applied {
            0 => "no row was applied".into(),
            applied => format!("the feed has {applied} of the other rows, and the rest were not applied"),
        });
        lines.join("\n")
    }
}
