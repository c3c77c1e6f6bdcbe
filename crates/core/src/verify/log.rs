//! Recomputes a lane's log of amendments from the notices that a proof shows.

use std::ops::Range;

use super::{Finding, Found, Walk};
use crate::codec::{Encoded, Malformed, Reader};
use crate::proof::log::{Log, Parts, parts_digest};
use crate::proof::stats::{Mark, Scale, Stats};
use crate::{Amendment, Digest, Epoch, Rejection, Tag};

/// How many nodes a notice or a record counts as. A bar counts as one.
const WORK: usize = 4;

/// A notice that has verified. A [part](Parts) that the update does not open is empty.
pub(crate) struct Notice<'a> {
    /// The name of the lane in whose log it is.
    pub lane: &'a str,
    pub edge: u64,
    /// From the first that it amends to just after the last.
    pub epochs: Range<u64>,
    /// The same for the lane of each symbol.
    pub symbols: Vec<(&'a str, Range<u64>)>,
    /// The restated bar of each amended epoch.
    pub bars: Vec<(u64, Stats)>,
    /// These have no bars.
    pub amendments: Vec<Amendment>,
}

impl<'a> Notice<'a> {
    /// Those among some verified findings. Each lane's are oldest first.
    #[inline]
    pub fn among(findings: &[Finding<'a>]) -> Result<Vec<Self>, Malformed> {
        let mut notices = Vec::new();
        for Finding { symbol, epochs, found } in findings {
            if let Found::Notice(edge, [symbols, bars, records]) = *found {
                notices.push(Self {
                    lane: symbol,
                    edge,
                    epochs: epochs.clone(),
                    symbols: rows(symbols, |reader| Ok((reader.text()?, read_epochs(reader)?)))
                        .collect::<Result<_, _>>()?,
                    bars: read_bars(bars).collect::<Result<_, _>>()?,
                    amendments: read_records(records).collect::<Result<_, _>>()?,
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

fn read_records(part: &[u8]) -> impl Iterator<Item = Result<Amendment, Malformed>> {
    rows(part, |reader| Amendment::read_without_bars(reader).map(|(amendment, _)| amendment))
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
    let (amending, mut log, mut holes) = (walk.pass.amending(), read_closed(walk.reader)?, Vec::new());
    if log.edge > amending.since() {
        return Err(Rejection::Shape("a notice of amendments is left out"));
    }
    for _ in 0..walk.reader.length()? {
        walk.work.spend(WORK)?;
        let (Epoch(edge), epochs) = (Epoch::decode(walk.reader)?, read_epochs(walk.reader)?);
        if edge <= log.edge.max(amending.since()) {
            return Err(Rejection::Shape("a notice of amendments is out of place"));
        }
        let (parts @ [_, bars, records], digest) = read_parts(amending.opens(edge, &epochs), walk.reader)?;
        for row in read_bars(bars) {
            walk.work.spend(1)?;
            holes.extend(Some(row?.0).filter(|epoch| amending.may_net(edge, &(*epoch..epoch + 1))));
        }
        for amendment in read_records(if walk.pass.plan.has_holes() { records } else { &[] }) {
            walk.work.spend(WORK)?;
            holes.extend(amending.nets(edge, &[amendment?]).map(|netted| netted.epoch.0));
        }
        log = log.then(edge, &epochs, &digest);
        walk.note(Finding { symbol: lane, epochs, found: Found::Notice(edge, parts) });
    }
    walk.holes = holes.into();
    Ok(log)
}

/// Reads the parts that are `opened`, and returns them with the digest of all.
fn read_parts<'a>(
    opened: Parts<bool>,
    reader: &mut Reader<'a>,
) -> Result<(Parts<&'a [u8]>, Digest), Malformed> {
    let (mut parts, mut digests) = <(Parts<&[u8]>, Parts<Digest>)>::default();
    if !opened.contains(&true) {
        return Ok((parts, Digest::decode(reader)?));
    }
    for ((part, digest), is_opened) in parts.iter_mut().zip(&mut digests).zip(opened) {
        *part = if is_opened { reader.blob()? } else { &[] };
        *digest = if is_opened { Digest::of(Tag::Records, part) } else { Digest::decode(reader)? };
    }
    Ok((parts, parts_digest(&digests)))
}
