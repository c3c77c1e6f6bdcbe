//! Recomputes a lane's log of amendments from the notices that a proof shows.

use std::ops::Range;

use super::{Finding, Found, Walk};
use crate::codec::{Encoded, Malformed, Reader};
use crate::proof::log::Log;
use crate::{Amendment, Digest, Epoch, Rejection, Tag};

/// How many nodes a notice or a record counts as.
const WORK: usize = 4;

/// A notice that has verified.
pub(crate) struct Notice<'a> {
    /// The name of the lane in whose log it is.
    pub lane: &'a str,
    pub edge: u64,
    /// Those that it amends.
    pub epochs: Range<u64>,
    /// Empty unless the update opens its records.
    pub amendments: Vec<Amendment>,
}

impl<'a> Notice<'a> {
    /// Those among some verified findings. Each lane's are oldest first.
    #[inline]
    pub fn among(findings: &[Finding<'a>]) -> Result<Vec<Self>, Malformed> {
        let mut notices = Vec::new();
        for Finding { symbol, epochs, found } in findings {
            if let Found::Notice(edge, records) = *found {
                let amendments = read_records(records).collect::<Result<_, _>>()?;
                notices.push(Self { lane: symbol, edge, epochs: epochs.clone(), amendments });
            }
        }
        Ok(notices)
    }
}

/// Its caller must stop at the first error.
fn read_records(records: &[u8]) -> impl Iterator<Item = Result<Amendment, Malformed>> {
    let mut reader = Reader::new(records);
    std::iter::from_fn(move || (!reader.is_empty()).then(|| Amendment::decode(&mut reader)))
}

/// Reads a log that shows no notice.
pub(super) fn read_closed(reader: &mut Reader<'_>) -> Result<Log, Malformed> {
    let Epoch(edge) = Epoch::decode(reader)?;
    Ok(if edge == 0 { Log::default() } else { Log { edge, digest: Digest::decode(reader)? } })
}

/// Reads the log of a lane that the query wants, notes its notices, and gives the walk the lane's holes.
pub(super) fn read_opened<'a>(walk: &mut Walk<'a, '_>, lane: &'a str) -> Result<Log, Rejection> {
    let (amending, mut log, mut holes) = (walk.pass.amending(), read_closed(walk.reader)?, Vec::new());
    if log.edge > amending.since() {
        return Err(Rejection::Shape("a notice of amendments is left out"));
    }
    for _ in 0..walk.reader.length()? {
        walk.work.spend(WORK)?;
        let mut number = || Epoch::decode(walk.reader).map(|number| number.0);
        let (edge, epochs) = (number()?, number()?..number()?);
        if edge <= log.edge.max(amending.since()) {
            return Err(Rejection::Shape("a notice of amendments is out of place"));
        }
        let (records, digest) = match amending.opens(edge, &epochs, walk.pass.scope.is_market()) {
            true => walk.reader.blob().map(|records| (records, Digest::of(Tag::Records, records)))?,
            false => (&[][..], walk.closed()?),
        };
        if walk.pass.plan.has_holes() {
            for amendment in read_records(records) {
                walk.work.spend(WORK)?;
                holes.extend(amending.nets(edge, &[amendment?]).map(|netted| netted.epoch.0));
            }
        }
        log = log.then(edge, &epochs, &digest);
        walk.note(Finding { symbol: lane, epochs, found: Found::Notice(edge, records) });
    }
    walk.holes = holes.into();
    Ok(log)
}
