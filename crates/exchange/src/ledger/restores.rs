//! Brings the streams back in step with the history that a recovery has taken back.
//!
//! That history has rows of which the log knows nothing, and may lack the log's last. Its epochs hold the
//! [records](super::records) of both, so the leader [reads](Lost::read) those and commits what it finds. No stream opens
//! meanwhile.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tickproof_core::Epoch;

use super::records::{Names, Record};
use super::roll_call::Began;
use super::streams::Streams;

/// What recoveries have done to the streams.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Restores {
    lost: Option<Lost>,
    /// Whether every recovery has found all names, if there has been one.
    pub(super) is_whole: Option<bool>,
}

/// The epochs that were taken back, until their records are read.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Lost {
    /// Where the log last took history back.
    pub(crate) index: u64,
    pub(crate) epochs: Range<Epoch>,
    /// Whether the log has given up epochs of which it does not know which streams they changed.
    is_blind: bool,
    /// Whether a [`Finding::Gap`] has been applied.
    has_gap: bool,
}

/// One step of the way. They are applied in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Finding {
    /// A stream's last record.
    Last(Box<Record>),
    /// The history has nothing of this stream.
    Unused(Names),
    /// It has an unknown part of this one.
    Uncounted(Names),
    /// Any stream so far may have had more rows in epochs whose records cannot be read, and others may have begun there.
    Gap,
    /// Streams may be opened again.
    End,
    /// An epoch has [repeated](super::roll_call) this. A stream that lay in a gap is known in no other way.
    Began(Began),
}

impl Lost {
    /// Reads the epochs from the last backwards. `records_of` gives `None` where they are not known. `ahead` has the
    /// [streams that the log may have counted too far](Streams::ahead), whose last records may lie before the lost epochs.
    pub(crate) fn read(
        &self,
        mut ahead: BTreeMap<Names, Epoch>,
        mut records_of: impl FnMut(Epoch) -> Option<Vec<Record>>,
    ) -> Vec<Finding> {
        let (mut found, mut seen, mut reached) = (vec![Finding::End], BTreeSet::new(), self.epochs.end);
        while reached > self.epochs.start || ahead.values().any(|began| *began < reached) {
            let epoch = Epoch(reached.0 - 1);
            let (records, is_lost) = (records_of(epoch), self.epochs.contains(&epoch));
            match records {
                None if !is_lost => break,
                None if found.last() != Some(&Finding::Gap) => found.push(Finding::Gap),
                _ => {}
            }
            for record in records.into_iter().flatten() {
                if (ahead.remove(&record.names()).is_some() || is_lost) && seen.insert(record.names()) {
                    found.push(Finding::Last(record.into()));
                }
            }
            reached = epoch;
        }
        found.extend(ahead.into_iter().map(|(names, began)| match began < reached {
            true => Finding::Uncounted(names),
            false => Finding::Unused(names),
        }));
        found.extend(self.is_blind.then_some(Finding::Gap));
        found.reverse();
        found
    }
}

impl Streams {
    /// The log's entry at `index` has taken these epochs back, and dropped whatever the log had of them and of later ones.
    /// The log's own signed history may have `parted` from that one earlier.
    pub(crate) fn note_lost(&mut self, index: u64, epochs: Range<Epoch>, parted: Option<Epoch>) {
        let earlier = self.restores.lost.take();
        let start = earlier.iter().map(|it| it.epochs.start).chain(parted).fold(epochs.start, Epoch::min);
        let is_blind = parted.is_some_and(|at| self.recorded_from.is_none_or(|first| at < first))
            || earlier.is_some_and(|it| it.is_blind);
        self.restores.lost = Some(Lost { index, epochs: start..epochs.end, is_blind, has_gap: false });
        self.changed.clear();
        self.repeated.clear();
    }

    /// Revokes every publisher, since the entries that were lost may have revoked any of them. Returns their names.
    pub(crate) fn start_timeline(&mut self) -> Vec<String> {
        let revoked = self.publishers();
        revoked.iter().for_each(|name| drop(self.revoke_publisher(name)));
        self.restores.is_whole.get_or_insert(true);
        revoked
    }

    pub(crate) fn lost(&self) -> Option<&Lost> {
        self.restores.lost.as_ref()
    }

    /// The streams that the log has changed from the first lost epoch on, each with the epoch in which it began.
    pub(crate) fn ahead(&self, lost: &Lost) -> BTreeMap<Names, Epoch> {
        let all = self.revoked.values().flat_map(|revoked| &revoked.streams);
        let later = all.filter(|record| record.place.is_changed_from(lost.epochs.start));
        later.map(|record| (record.names(), record.place.began)).collect()
    }

    /// Applies what was found of the history that the entry at `index` took back. A new leader may begin again.
    pub(super) fn restore(&mut self, index: u64, findings: Vec<Finding>) -> Result<(), String> {
        let lost = self.restores.lost.take_if(|lost| lost.index == index);
        let mut lost = lost.ok_or("other history has been taken back since")?;
        for finding in findings {
            match finding {
                Finding::Last(record) => {
                    self.keep_beginning(&record);
                    let revoked = self.revoked.entry(record.publisher.clone()).or_default();
                    revoked.has_unknown |= lost.has_gap;
                    revoked.add(*record);
                }
                Finding::Unused((publisher, stream)) => {
                    drop(self.revoked.entry(publisher).or_default().take(&stream))
                }
                Finding::Uncounted((publisher, stream)) => {
                    self.revoked.entry(publisher).or_default().forget(&stream)
                }
                Finding::Gap => {
                    self.revoked.values_mut().for_each(|revoked| revoked.forget_all());
                    (lost.has_gap, self.restores.is_whole) = (true, Some(false));
                }
                Finding::Began((publisher, (beginning, stream))) => {
                    self.beginnings.entry(publisher).or_default().add(beginning, stream)
                }
                Finding::End => return Ok(()),
            }
        }
        self.restores.lost = Some(lost);
        Ok(())
    }
}
