//! A bundle that may take long to prove: a piece of a first window or a catch-up, or a costly step.

use jiff::{SignedDuration, Timestamp};
use tickproof_core::{Epoch, Refusal};
use tickproof_delivery::relay::{Declined, Job};
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS, Packing, Prover, Stream, Unavailable, Unproven, View};

use crate::OpenQuery;
use crate::budget::Budget;
use crate::panics::contain;

/// One of the machine's jobs, with all that another thread needs for it.
#[derive(Clone, Debug)]
pub struct Task {
    /// What the machine asked for.
    pub job: Job,
    /// For its driver: the file that it waits for.
    pub awaited: Option<FileId>,
    pub(crate) query: OpenQuery,
    pub(crate) budget: Budget,
}

/// The outcome of a [`Task`], for [`Proving::finish`](crate::Proving::finish). It holds no view.
#[derive(Debug)]
pub struct Proved {
    pub(crate) task: Task,
    pub(crate) outcome: Result<(OpenQuery, Vec<u8>), Declined>,
    /// Of the key that signed what it is proven against.
    pub(crate) key_serial: u32,
    has_panicked: bool,
}

impl Proved {
    /// The query and its place, if its proof panicked. That is a bug, which a driver should log.
    pub fn panicked_at(&self) -> Option<&Stream> {
        self.has_panicked.then_some(&self.task.query.stream)
    }
}

impl Task {
    /// Proves it against a view that its machine has, or is about to get. If that fails for want of a file, run it
    /// again once the file has been fetched, or [decline](Self::decline) it.
    pub fn run(&self, view: &View, prover: &mut Prover) -> Result<Proved, FileId> {
        contain(|| self.prove(view, prover)).unwrap_or_else(|| {
            *prover = Prover::default();
            // Its cause may pass, so it must not end the query.
            let declined = Declined::busy("this relay met a bug of its own while it proved the query");
            Ok(Proved { has_panicked: true, ..self.decline(declined) })
        })
    }

    /// The epoch that an old view must have, if its subscriber takes proofs that rest on a [vouch](View::under).
    pub fn due_for_vouch(&self) -> Option<Epoch> {
        let stream = &self.query.stream;
        stream.reads_quotes().then(|| stream.due())
    }

    /// The same as [`Self::run`], against an `old` view for which the key of the `present` one has vouched.
    pub fn run_vouched(&self, old: &View, present: &View, prover: &mut Prover) -> Result<Proved, FileId> {
        self.run(old, prover).map(|proved| Proved { key_serial: present.era().0, ..proved })
    }

    fn prove(&self, view: &View, prover: &mut Prover) -> Result<Proved, FileId> {
        if !self.query.is_of(view) {
            return Ok(self.decline(Declined::busy("this relay has just left a history that was given up")));
        }
        let (mut query, mut bundle) = (self.query.clone(), Vec::new());
        if std::mem::take(&mut query.is_unweighed)
            && let Err(declined) = self.budget.weigh(&query.stream, query.is_fixed, view, prover)
        {
            return Ok(self.decline(declined));
        }
        query.consider_sending_ahead(view);
        let before = query.stream.cursor();
        let packing = Packing { budget_bytes: self.job.budget_bytes, delegation: false };
        let packed = prover.bundle_once(view, (self.job.query, &mut query.stream), packing, &mut bundle);
        match packed.failed.first().filter(|_| bundle.is_empty()) {
            Some((_, Unproven::History(Unavailable::Missing(file)))) => return Err(*file),
            Some((_, Unproven::History(Unavailable::Expired))) => return Ok(self.lack_history(view)),
            Some((_, lack @ (Unproven::IdleSymbols | Unproven::OldTables))) => {
                return Ok(self.decline(Declined(Refusal::OverLimit, format!("{lack}; name the symbols"))));
            }
            Some((_, limit @ Unproven::TooManyAmendments)) => {
                let reason = format!("{limit}, counting all since its window began; name fewer symbols");
                return Ok(self.decline(Declined(Refusal::OverLimit, reason)));
            }
            Some((_, end @ Unproven::Abandoned)) => return Ok(self.decline(Declined::busy(end))),
            Some((_, limit)) => {
                let reason = format!("{limit}; name fewer symbols or shorten the window");
                return Ok(self.decline(Declined(Refusal::OverLimit, reason)));
            }
            None => {}
        }
        let is_new = before.known >= query.reached && query.stream.cursor().known > before.known;
        query.note_bundle(before, bundle.len(), &self.budget);
        if before.known > before.first && before.known >= query.charged_from {
            query.not_before = self.budget.charge(&mut query.spent, bundle.len(), view.end());
            if is_new {
                self.budget.charge(&mut query.owed, bundle.len(), view.end());
            }
        }
        let key_serial = view.latest().map_or(0, |latest| latest.delegation.serial);
        Ok(Proved { task: self.clone(), outcome: Ok((query, bundle)), key_serial, has_panicked: false })
    }

    /// Gives it up.
    pub fn decline(&self, declined: Declined) -> Proved {
        Proved { task: self.clone(), outcome: Err(declined), key_serial: 0, has_panicked: false }
    }

    /// Gives it up, since a file that it needs is gone for good, and says how far back history goes.
    pub fn lack_history(&self, view: &View) -> Proved {
        let (kind, what) = if self.query.stream.plan().uses_bars {
            (Kind::Page, "summaries")
        } else {
            (Kind::Trades, "trades")
        };
        let pages = view.archive().files().filter(|file| file.kind == kind).map(|file| file.page);
        let oldest = Epoch(pages.min().unwrap_or(view.end().0 / PAGE_EPOCHS) * PAGE_EPOCHS);
        let since = Timestamp::UNIX_EPOCH + SignedDuration::from_nanos(view.feed().start_ns(oldest) as i64);
        let reason = format!(
            "this relay no longer keeps the history that the query needs: its {what} go back to {since}"
        );
        self.decline(Declined(Refusal::HistoryGone, reason))
    }
}
