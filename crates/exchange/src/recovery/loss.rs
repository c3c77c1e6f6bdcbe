//! Keeps a recovery from giving up acknowledged trades, unless the operator has named their epochs.

use std::fmt;
use std::ops::Range;
use std::str::FromStr;

use bytes::Bytes;
use rangemap::RangeSet;
use tickproof_core::{Epoch, Feed};
use tickproof_feed::{CallError, Visitor};
use tickproof_forest::{FileId, PAGE_EPOCHS};

use crate::file_set::FileSet;

/// A run of epochs, written `FIRST-LAST`, or `FIRST-` if it has no end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Epochs(pub Range<u64>);

impl Epochs {
    /// Every epoch.
    pub const ALL: Self = Self(0..u64::MAX);
}

impl FromStr for Epochs {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let read = |(first, last): (&str, &str)| {
            let end = if last.is_empty() { u64::MAX } else { last.parse::<u64>().ok()?.checked_add(1)? };
            Some(first.parse().ok()?..end).filter(|run| !run.is_empty())
        };
        text.split_once('-')
            .and_then(read)
            .map(Self)
            .ok_or("expected epochs as `recover` has named them, such as 64-127")
    }
}

impl fmt::Display for Epochs {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-", self.0.start)?;
        if self.0.end < u64::MAX { write!(f, "{}", self.0.end - 1) } else { Ok(()) }
    }
}

/// A recovery has stopped, since going on could lose acknowledged trades.
#[derive(Debug, thiserror::Error)]
#[error(
    "{what}. Nothing has been given up. Start any witness or member that may hold them, or restore a newer backup. To go on \
     without their trades, repeat this with {}",
    flags(epochs)
)]
pub struct Loss {
    what: String,
    epochs: RangeSet<u64>,
}

impl Loss {
    /// All that must be accepted.
    pub fn epochs(&self) -> Vec<Epochs> {
        self.epochs.iter().cloned().map(Epochs).collect()
    }
}

/// What accepts the loss of these epochs on the command line.
pub(crate) fn flags(epochs: &RangeSet<u64>) -> String {
    Vec::from_iter(epochs.iter().map(|run| format!("--accept-loss {}", Epochs(run.clone())))).join(" ")
}

/// The epochs of these files.
pub(crate) fn epochs_of(files: &FileSet) -> RangeSet<u64> {
    files.pages().into_iter().map(|pages| pages.start * PAGE_EPOCHS..pages.end * PAGE_EPOCHS).collect()
}

/// The files whose epochs are all `accepted`.
pub(crate) fn accepted_files(accepted: &[Epochs]) -> FileSet {
    let runs = RangeSet::from_iter(accepted.iter().map(|run| run.0.clone())).into_iter();
    runs.fold(FileSet::default(), |all, run| {
        all.with(&FileSet::of_pages(run.start.div_ceil(PAGE_EPOCHS)..run.end / PAGE_EPOCHS))
    })
}

/// A relay's file, still packed, unless it denies having that. It never denies one that its disk has failed to read, and that
/// counts as a denial only if the file is `forgone`.
pub(crate) async fn packed_file(
    visitor: &Visitor,
    relay: &str,
    id: FileId,
    forgone: &FileSet,
) -> Result<Option<Bytes>, CallError> {
    let mut visit = visitor.visit(relay).await?;
    match visit.packed_file(id).await {
        Err(error) if forgone.contains(id) => {
            let (holdings, _) = visit.holdings(&visitor.feed, relay, id.page + 1).await?;
            FileSet::of_runs(&holdings.lacked).contains(id).then_some(None).ok_or(error)
        }
        answer => answer,
    }
}

/// Fails unless the operator has `accepted` the epochs of a `gap`, and all from the first that the witnesses have left
/// `unattested`.
pub(crate) fn check(
    feed: &Feed,
    accepted: &[Epochs],
    gap: &FileSet,
    unattested: Option<Epoch>,
) -> Result<(), Loss> {
    let mut lost = epochs_of(gap);
    lost.extend(unattested.map(|first| first.0..u64::MAX));
    let accepted = RangeSet::from_iter(accepted.iter().map(|run| run.0.clone()));
    if lost.iter().all(|run| accepted.gaps(run).next().is_none()) {
        return Ok(());
    }
    let of_gap = (!gap.is_empty()).then(|| format!("no member and no relay has {}", gap.describe_gap(feed)));
    let of_end = unattested.map(|first| {
        format!("most witnesses are given up or have new folders, and they may have confirmed epochs from {first} on")
    });
    let what = Vec::from_iter(of_gap.into_iter().chain(of_end)).join("; ");
    Err(Loss { what, epochs: lost })
}

#[test]
fn a_loss_passes_only_if_all_its_epochs_are_named() {
    let root_key = tickproof_core::RootKey::new(&[1; 32]).public();
    let feed = Feed { id: Default::default(), root_key, genesis_ns: 0, epoch_ns: 1 };
    let gap = FileSet::of_pages(2..4).with(&FileSet::of_pages(6..7));
    let check = |named: &[&str], unattested| {
        check(&feed, &Vec::from_iter(named.iter().map(|it| it.parse().unwrap())), &gap, unattested)
    };
    let refusal = check(&[], Some(Epoch(300))).unwrap_err().to_string();
    assert!(
        refusal.ends_with("with --accept-loss 64-127 --accept-loss 192-223 --accept-loss 300-"),
        "{refusal}"
    );
    assert!(check(&["64-127", "192-223"], None).is_ok() && check(&["0-"], Some(Epoch(300))).is_ok());
    assert!(check(&["64-127"], None).is_err() && check(&["65-223"], None).is_err());
    assert!(check(&["64-222"], None).is_err() && check(&["0-999"], Some(Epoch(300))).is_err());
    assert!(
        ["", "5", "-5", "6-5", "a-b", "0-18446744073709551615"]
            .iter()
            .all(|it| it.parse::<Epochs>().is_err())
    );
    assert_eq!(accepted_files(&[Epochs(33..100), Epochs(100..130)]), FileSet::of_pages(2..4));
}
