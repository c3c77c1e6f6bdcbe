//! Checks the pieces of long logs of amendments, and keeps what later updates need of them.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Finding, Found, Lanes, Root, Walk, open_lanes};
use crate::codec::{Encoded, Reader};
use crate::proof::log::{Log, Parts};
use crate::proof::pass::Pass;
use crate::proof::plan::Plan;
use crate::proof::schedule::Schedule;
use crate::proof::stretch::{MAX_SERVED_EPOCHS, Stretch};
use crate::{Epoch, Rejection, Stint, Symbol};

/// What a subscriber keeps of a [`Stretch`].
#[derive(Clone, Debug)]
pub(crate) struct HeldLogs {
    pub stretch: Stretch,
    pub(super) by_lane: BTreeMap<Symbol, Run>,
}

/// Consecutive notices of one log. They hash from `before` to `after`, so they are right wherever `after` is signed,
/// whichever history they came from.
#[derive(Clone, Debug)]
pub(super) struct Run {
    pub before: Log,
    pub after: Log,
    /// Those that are [kept](crate::proof::amending::Amending::keeps), by their edges.
    pub notices: BTreeMap<u64, Kept>,
}

#[derive(Clone, Debug)]
pub(super) struct Kept {
    pub epochs: Range<u64>,
    pub parts: Parts<Box<[u8]>>,
}

impl HeldLogs {
    /// Adds a piece to what is `held` by a subscriber who knows all before the edge `known`. Unless the piece `builds`
    /// on that, it replaces it.
    pub fn take_piece(
        held: &mut Option<Box<Self>>,
        builds: bool,
        (plan, schedule, known): (&Plan, Schedule, u64),
        root: &mut Root<'_>,
        proof: &[u8],
    ) -> Result<(), Rejection> {
        let (mut reader, old, next) = (Reader::new(proof), held.as_deref(), schedule.next_end(known));
        let new @ Stretch { from, to, until } = Stretch::decode(&mut reader)?;
        let base = old.filter(|_| builds);
        let fits = match base {
            Some(Self { stretch, .. }) => from < stretch.from && until == stretch.until,
            None => (next..=next + MAX_SERVED_EPOCHS).contains(&until),
        };
        if !fits
            || to != root.epoch().0 + 1
            || to < until.max(plan.as_of)
            || !(Stretch::floor(plan, schedule, known)..to).contains(&from)
        {
            return Err(Rejection::Shape("a piece of the amendments is out of place"));
        }
        let (none, mut stint, mut runs) = (Lanes::default(), Stint::default(), Vec::new());
        for pass in Pass::of_piece(plan, schedule, &new) {
            let (lanes, findings) = Walk::proven(pass, root.most_lanes(pass.scope), &mut reader, |walk| {
                walk.held_logs = base;
                open_lanes(walk, root, &none)
            })?;
            stint = root.stint(&lanes.siblings);
            gather(findings, &mut runs);
        }
        reader.finish()?;
        if runs.is_empty() || new.precedes(&stint) {
            return Err(Rejection::Shape("a piece of the amendments is of no use"));
        } else if old.is_some_and(|old| !builds && !old.stretch.is_replaceable(&stint, to)) {
            // Another relay's first piece has come before this one's.
            return Err(Rejection::OutOfPlace { expected: Epoch(known), got: Epoch(known) });
        }

        // All is verified, and nothing below fails.
        let mut old = held.take().map(|old| old.by_lane).unwrap_or_default();
        let join = |(lane, mut run, spans_old): (Symbol, Run, bool)| {
            if let Some(Run { mut notices, .. }) = old.remove(&lane).filter(|_| spans_old) {
                notices.extend(run.notices);
                run.notices = notices;
            }
            (lane, run)
        };
        *held = Some(Box::new(Self { stretch: new, by_lane: runs.into_iter().map(join).collect() }));
        Ok(())
    }
}

/// Appends each lane's run with the notices that a piece has shown, and whether it spans the run that is held.
fn gather(findings: Vec<Finding<'_>>, runs: &mut Vec<(Symbol, Run, bool)>) {
    let mut notices = BTreeMap::new();
    for Finding { symbol, epochs, found } in findings {
        match found {
            Found::Notice(edge, parts) => {
                _ = notices.insert(edge, Kept { epochs, parts: parts.map(Box::from) })
            }
            Found::Run { before, after, spans_held } => runs.push((
                symbol.into(),
                Run { before, after, notices: std::mem::take(&mut notices) },
                spans_held,
            )),
            _ => {}
        }
    }
}
