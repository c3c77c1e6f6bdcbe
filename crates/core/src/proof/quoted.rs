//! Updates by [quotes](super::quote) and [movers](super::movers): what is signed, how their one frame starts, and which
//! updates they can prove. Prover and verifier both ask here.

use super::bars::COLUMNS;
use super::movers::Movers;
use super::pass::{Pass, Use};
use super::plan::Plan;
use super::quote::{HORIZONS, Quote, Salt, Short};
use super::schedule::Schedule;
use super::stats::Stats;
use super::totals::{Depth, Totals};
use crate::codec::{Encoded, Malformed, Put, Reader};
use crate::query::{Bounds, Overlap};
use crate::{Epoch, Feed, Qty, Standing, Stint, Tag};

/// The kind of the frame.
pub const QUOTED: u8 = 14;
/// The most quotes in one, which bounds the memory that a false frame can take.
pub const MAX_QUOTES: usize = 1 << 15;

/// What the exchange says of one edge. It signs three of these: with the salt, with the movers, and with both.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Statement {
    /// The epoch that ends at that edge.
    pub epoch: Epoch,
    /// As in that epoch's head.
    pub serial: u32,
    /// The [first](Stint::first) epoch of the stint, and where it [resumed](Stint::resumed). All of the stint is signed, and
    /// a subscriber works out the rest from its own.
    pub stint: [Epoch; 2],
    /// The edge of the feed's newest notice of amendments, or 0.
    pub amended_at: u64,
    /// As in that epoch's head.
    pub standing: Option<Standing>,
    /// With this, the root of the quotes is signed too.
    pub salt: Option<Salt>,
    /// The edge's movers.
    pub movers: Option<Movers>,
}

impl Statement {
    /// The bytes that are signed. There is a `root` just if there is a salt.
    pub fn message(&self, feed: &Feed, stint: &Stint, root: Option<&Short>) -> Vec<u8> {
        let mut out = feed.signing_prefix(Tag::Statement);
        self.encode(&mut out);
        stint.stamp().unwrap_or_default().encode(&mut out);
        out.extend(root.into_iter().flatten());
        out
    }

    /// The edge at which every update under it ends.
    pub fn edge(&self) -> u64 {
        self.epoch.0 + 1
    }

    /// Whether it can prove a query's update from the edge `from`, as far as that does not depend on its lanes.
    #[inline]
    pub fn serves(&self, plan: &Plan, schedule: &Schedule, from: u64) -> bool {
        let (to, since) = (self.edge(), self.standing.map_or(0, |standing| standing.since.0));
        plan.takes_quotes()
            && (schedule.first..to).contains(&from)
            && plan.renewal(schedule).is_none_or(|last| to <= last)
            // An earlier result would need a word of the sources.
            && (since <= from || since < schedule.next_end(from))
    }

    /// The same for its movers.
    #[inline]
    pub fn serves_by_movers(&self, plan: &Plan, schedule: &Schedule, from: u64) -> bool {
        self.movers.is_some() && self.amended_at <= from && self.serves(plan, schedule, from)
    }
}

impl Encoded for Statement {
    fn encode(&self, out: &mut Vec<u8>) {
        let has = [self.salt.is_some(), self.movers.is_some(), self.standing.is_some(), self.amended_at > 0];
        let flags = has.iter().rfold(0, |flags, has| flags << 1 | u64::from(*has));
        self.epoch.encode(out);
        out.put_varint(u64::from(self.serial) << has.len() | flags);
        let [first, resumed] = self.stint;
        first.encode(out);
        out.put_varint(resumed.0.wrapping_sub(first.0));
        out.extend(self.salt.iter().flat_map(|salt| salt.0));
        self.movers.iter().for_each(|movers| movers.encode(out));
        self.standing.inspect(|standing| standing.put(self.epoch, out));
        if self.amended_at > 0 {
            out.put_varint(self.edge().wrapping_sub(self.amended_at));
        }
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        const WRONG: Malformed = Malformed("integer out of range");
        let (epoch, code, first) = (Epoch::decode(reader)?, reader.varint()?, Epoch::decode(reader)?);
        let stint = [first, Epoch(first.0 + Epoch::decode(reader)?.0)];
        let has = |bit: u8| code >> bit & 1 == 1;
        let salt = has(0).then(|| reader.array().map(Salt)).transpose()?;
        let movers = has(1).then(|| Movers::decode(reader)).transpose()?;
        let standing = has(2).then(|| Standing::read(epoch, reader)).transpose()?;
        let amended_at = if has(3) { epoch.0.checked_sub(reader.varint()?).ok_or(WRONG)? + 1 } else { 0 };
        let serial = u32::try_from(code >> 4).map_err(|_| WRONG)?;
        Ok(Self { epoch, serial, stint, amended_at, standing, salt, movers })
    }
}

/// A statement and its signature, not yet checked. Whoever checks it computes the root.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct SignedStatement {
    /// What is said.
    pub statement: Statement,
    /// Over [`Statement::message`].
    pub signature: [u8; 64],
}

impl Encoded for SignedStatement {
    fn encode(&self, out: &mut Vec<u8>) {
        self.statement.encode(out);
        out.extend_from_slice(&self.signature);
    }

    fn decode(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        Ok(Self { statement: Statement::decode(reader)?, signature: reader.array()? })
    }
}

/// One query's update in the frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Entry<'a> {
    /// The query.
    pub id: u32,
    /// How many epochs it covers, up to the statement's edge.
    pub epochs: u64,
    /// Whether the movers prove it, and not the quotes.
    pub by_movers: bool,
    /// What follows the lanes in an update by the directory: the leaving edge.
    pub tail: &'a [u8],
}

impl<'a> Entry<'a> {
    /// Appends it.
    #[inline]
    pub fn put(&self, out: &mut Vec<u8>) {
        out.put_varint(self.id.into());
        out.put_varint(self.epochs << 2 | u64::from(self.by_movers) << 1 | u64::from(!self.tail.is_empty()));
        if !self.tail.is_empty() {
            out.put_blob(self.tail);
        }
    }

    /// Reads what [`Self::put`] wrote.
    #[inline]
    pub fn read(reader: &mut Reader<'a>) -> Result<Self, Malformed> {
        let (id, code) = (reader.varint32()?, reader.varint()?);
        let tail = if code & 1 == 1 { reader.blob()? } else { &[] };
        if code & 1 == 1 && tail.is_empty() {
            return Err(Malformed("an empty tail"));
        }
        Ok(Self { id, epochs: code >> 2, by_movers: code & 2 == 2, tail })
    }
}

impl Quote<'_> {
    /// Appends it as a leaf of the frame that builds on nothing.
    pub fn put_whole(&self, out: &mut Vec<u8>) {
        out.put_varint(0);
        self.name.put(out);
        out.put_blob(self.next.as_bytes());
        out.put_varint(self.amended_at);
        self.totals.put_change(&Totals::ZERO, Depth::Turnover, out);
        out.put_blob(self.bars);
    }
}

impl Plan {
    /// Whether quotes may prove its updates: it names its symbols, and asks for no time that has passed.
    #[inline]
    pub fn takes_quotes(&self) -> bool {
        let is_list = self.symbols.as_ref().is_some_and(|names| !names.is_empty()) && !self.is_prefix;
        is_list && self.as_of == 0 && self.interval.0.is_none()
    }
}

/// The matching trades that entered a lane in the epochs of `pass`, if its `quote` at their end shows that. `before` are
/// its totals at their start, which a query with a filter can do without.
#[inline]
pub fn entered(pass: &Pass<'_>, before: Option<&Totals>, quote: &Quote<'_>) -> Option<Stats> {
    let (plan, epochs) = (pass.plan, pass.epochs());
    let sums = before.map(|before| quote.totals.sums.minus(&before.sums));
    let horizon = HORIZONS.iter().position(|horizon| *horizon >= epochs.end - epochs.start);
    if quote.amended_at > epochs.start {
        return None;
    } else if sums.is_some_and(|sums| sums.count == 0) {
        return Some(Stats::EMPTY);
    } else if !plan.uses_bars {
        let qty = (Qty(0), Qty(sums.and_then(|sums| sums.volume.try_into().ok()).unwrap_or(u64::MAX)));
        let bounds = quote.bar(horizon?).ok()?.map(|bar| Bounds { price: (bar.low, bar.high), qty });
        let is_clear = bounds.is_none_or(|bounds| plan.filter.overlap(&bounds) == Overlap::Outside);
        return is_clear.then_some(Stats::EMPTY);
    }
    let mut stats = Stats { sums: sums?, ..Stats::EMPTY };
    stats.close.price = quote.totals.close;
    match pass.span_use(&epochs) {
        Use::Skip => return Some(Stats::EMPTY),
        Use::Take if plan.columns < COLUMNS => {}
        _ => return None,
    }
    if plan.reads_range {
        let exact = horizon.filter(|at| HORIZONS[*at] == epochs.end - epochs.start)?;
        let bar = quote.bar(exact).ok()??;
        (stats.open.price, stats.high, stats.low) = (bar.open, bar.high, bar.low);
    }
    Some(stats)
}
