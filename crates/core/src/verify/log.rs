//! Recomputes a lane's log of amendments from the notices that a proof shows.

use std::ops::{Bound, Range};

use super::stretch::{HeldLogs, Kept};
use super::work::Work;
use super::{Finding, Found, Walk};
use crate::codec::{Encoded, Malformed, Reader};
use crate::proof::log::{Log, Parts, parts_digest};
use crate::proof::node::PAGE_EPOCHS;
use crate::proof::record::Record;
use crate::proof::stats::{Mark, Scale, Stats};
use crate::proof::work::{BAR_NODES, NOTICE_NODES, RECORD_NODES};
use crate::query::Filter;
use crate::{Amendment, Digest, Epoch, Hasher, Rejection, Tag};

const LEFT_OUT: Rejection = Rejection::Shape("a notice of amendments is left out");
/// The place of the records among a notice's parts.
const RECORDS: usize = 2;
/// Restored records are hashed in runs of so many bytes, which is quicker than one by one.
const HASHED_TOGETHER: usize = 2048;

/// A notice that has verified. A [part](Parts) that the update does not open is empty.
pub(crate) struct Notice<'a> {
    /// The name of the lane in whose log it is.
    pub lane: &'a str,
    pub edge: u64,
    /// From the first that it amends to just after the last.
    pub epochs: Range<u64>,
    /// The edge that its lane [looks back to](crate::proof::pass::Pass::recalling_from), if it states one.
    pub recalled: Option<u64>,
    /// As `epochs`, for the lane of each symbol.
    pub symbols: Vec<(&'a str, Range<u64>)>,
    /// The restated bar of each amended epoch.
    pub bars: Vec<(u64, Stats)>,
    /// Those whose trade passes the filter, before or after. They have no bars.
    pub amendments: Vec<Amendment>,
}

impl<'a> Notice<'a> {
    /// Those among some verified findings. Each lane's are oldest first.
    #[inline]
    pub fn among(findings: &[Finding<'a>], filter: &Filter) -> Result<Vec<Self>, Malformed> {
        let (mut notices, mut recalled) = (Vec::new(), None);
        for Finding { symbol, epochs, found } in findings {
            if let Found::Recall = found {
                recalled = Some(epochs.start);
            } else if let Found::Notice(edge, [symbols, bars, records]) = *found {
                notices.push(Self {
                    lane: symbol,
                    edge,
                    epochs: epochs.clone(),
                    recalled,
                    symbols: rows(symbols, |reader| Ok((reader.text()?, read_epochs(reader)?)))
                        .collect::<Result<_, _>>()?,
                    bars: read_bars(bars).collect::<Result<_, _>>()?,
                    amendments: read_amendments(records, filter).collect::<Result<_, _>>()?,
                });
            }
        }
        Ok(notices)
    }
}

/// The rows of a part. Its caller must stop at the first error.
fn rows<'a, T>(
    part: &'a [u8],
    mut read: impl FnMut(&mut Reader<'a>) -> Result<T, Malformed>,
) -> impl Iterator<Item = Result<T, Malformed>> {
    let mut reader = Reader::new(part);
    std::iter::from_fn(move || (!reader.is_empty()).then(|| read(&mut reader)))
}

fn read_records(part: &[u8]) -> impl Iterator<Item = Result<Record<'_>, Malformed>> {
    let mut last = Record::START;
    rows(part, move |reader| last.read_next(reader).inspect(|next| last = *next))
}

/// Those of a part whose trade passes `filter`. No other can matter, and of a mass bust that is often nearly all.
fn read_amendments(part: &[u8], filter: &Filter) -> impl Iterator<Item = Result<Amendment, Malformed>> {
    let passing = read_records(part).filter(|record| record.as_ref().map_or(true, |it| it.passes(filter)));
    passing.map(|record| record?.amendment())
}

fn read_bars(part: &[u8]) -> impl Iterator<Item = Result<(u64, Stats), Malformed>> {
    let (mut epoch, mut base) = (0, Mark::default());
    rows(part, move |reader| {
        epoch = Epoch::MAX.0.min(epoch + Epoch::decode(reader)?.0);
        let bar = Stats::decode_or_none(Scale(reader.byte()?), base, reader)?;
        base = if bar.is_empty() { base } else { bar.base() };
        Ok((epoch, bar))
    })
}

fn read_epochs(reader: &mut Reader<'_>) -> Result<Range<u64>, Malformed> {
    Ok(Epoch::decode(reader)?.0..Epoch::decode(reader)?.0)
}

/// Reads a log that shows no notice.
pub(super) fn read_closed(reader: &mut Reader<'_>) -> Result<Log, Malformed> {
    let Epoch(edge) = Epoch::decode(reader)?;
    Ok(if edge == 0 { Log::default() } else { Log { edge, digest: Digest::decode(reader)? } })
}

/// Reads the log of a lane that the query wants, notes its notices, and gives the walk the lane's holes.
pub(super) fn read_opened<'a>(walk: &mut Walk<'a, '_>, lane: &'a str) -> Result<Log, Rejection> {
    if walk.pass.nets_lasts() {
        let from = walk.pass.epochs().start;
        let page = (from / PAGE_EPOCHS).checked_sub(walk.reader.varint()?);
        let edge = page.ok_or(Rejection::Shape("a last price lies before the first epoch"))? * PAGE_EPOCHS;
        walk.pass = walk.pass.recalling_from(Some(edge));
        walk.note(Finding { symbol: lane, epochs: edge..from, found: Found::Recall });
    }
    let (amending, before, mut holes) = (walk.pass.amending(), read_closed(walk.reader)?, Vec::new());
    if before.edge > amending.since() {
        return Err(LEFT_OUT);
    }
    let mut log = read_notices(walk, lane, before, &mut holes)?;
    let held = match walk.held_logs {
        Some(held) if !walk.reader.skip(0) => Some(held),
        _ => None,
    };
    if let Some(HeldLogs { stretch, by_lane }) = held {
        let run = by_lane.get(lane).filter(|_| walk.reader.skip(1)).ok_or(LEFT_OUT)?;
        // Nothing is shown before a run that reaches back far enough.
        if log != if amending.since() < stretch.from { run.before } else { Log::default() } {
            return Err(LEFT_OUT);
        }
        let needed = if amending.is_piece { u64::MAX } else { amending.since() };
        for (&edge, Kept { epochs, parts }) in run.notices.range((Bound::Excluded(needed), Bound::Unbounded))
        {
            let opened = amending.opens(edge, epochs);
            let parts = std::array::from_fn(|part| if opened[part] { &*parts[part] } else { &[] });
            note(walk, lane, (edge, epochs.clone(), parts), &mut holes)?;
        }
        log = read_notices(walk, lane, run.after, &mut holes)?;
    }
    if amending.is_piece && log != before {
        let found = Found::Run { before, after: log, spans_held: held.is_some() };
        walk.note(Finding { symbol: lane, epochs: 0..0, found });
    }
    walk.holes = holes.into();
    Ok(log)
}

/// Reads and notes the notices that follow `log`, and returns the log with them.
fn read_notices<'a>(
    walk: &mut Walk<'a, '_>,
    lane: &'a str,
    mut log: Log,
    holes: &mut Vec<u64>,
) -> Result<Log, Rejection> {
    let amending = walk.pass.amending();
    for _ in 0..walk.reader.length()? {
        walk.work.spend(NOTICE_NODES)?;
        let (Epoch(edge), epochs) = (Epoch::decode(walk.reader)?, read_epochs(walk.reader)?);
        if edge <= log.edge.max(amending.since()) {
            return Err(Rejection::Shape("a notice of amendments is out of place"));
        }
        let (parts @ [_, bars, _], digest) = read_parts(amending.opens(edge, &epochs), walk)?;
        for row in read_bars(bars) {
            walk.work.spend(BAR_NODES)?;
            row?;
        }
        log = log.then(edge, &epochs, &digest);
        if amending.keeps(edge, &epochs) {
            note(walk, lane, (edge, epochs, parts), holes)?;
        }
    }
    Ok(log)
}

/// Notes a notice, and adds the `holes` that it makes.
fn note<'a>(
    walk: &mut Walk<'a, '_>,
    lane: &'a str,
    (edge, epochs, parts @ [_, bars, records]): (u64, Range<u64>, Parts<&'a [u8]>),
    holes: &mut Vec<u64>,
) -> Result<(), Malformed> {
    let (amending, plan) = (walk.pass.amending(), walk.pass.plan);
    if plan.has_holes() && !amending.is_piece {
        for row in read_bars(bars) {
            holes.extend(Some(row?.0).filter(|epoch| amending.may_net(edge, &(*epoch..epoch + 1))));
        }
        for amendment in read_amendments(records, &plan.filter) {
            holes.extend(amending.nets(edge, &[amendment?]).map(|netted| netted.epoch.0));
        }
    }
    walk.note(Finding { symbol: lane, epochs, found: Found::Notice(edge, parts) });
    Ok(())
}

/// The digest of the records that a proof shows as `part`.
fn records_digest(part: &[u8], work: &mut Work) -> Result<Digest, Rejection> {
    let (mut hasher, mut hashed) = (Hasher::new(Tag::Records), Vec::new());
    for record in read_records(part) {
        work.spend(RECORD_NODES)?;
        record?.put(&mut hashed);
        if hashed.len() >= HASHED_TOGETHER {
            hasher.put(&hashed);
            hashed.clear();
        }
    }
    hasher.put(&hashed);
    Ok(hasher.finish())
}

/// Reads the parts that are `opened`, and returns them with the digest of all.
fn read_parts<'a>(
    opened: Parts<bool>,
    walk: &mut Walk<'a, '_>,
) -> Result<(Parts<&'a [u8]>, Digest), Rejection> {
    let (mut parts, mut digests) = <(Parts<&[u8]>, Parts<Digest>)>::default();
    if !opened.contains(&true) {
        return Ok((parts, walk.closed()?));
    }
    for (index, is_opened) in opened.into_iter().enumerate() {
        parts[index] = if is_opened { walk.reader.blob()? } else { &[] };
        digests[index] = match index {
            _ if !is_opened => walk.closed()?,
            RECORDS => records_digest(parts[index], &mut walk.work)?,
            _ => Digest::of(Tag::Records, parts[index]),
        };
    }
    Ok((parts, parts_digest(&digests)))
}
