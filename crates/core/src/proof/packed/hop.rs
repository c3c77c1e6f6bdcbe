//! A packed hop: its three first numbers, the names of its new rows, its changes and its digests.

use super::bits::{BitReader, Coder, Model, length};
use crate::codec::{Malformed, Put};
use crate::proof::table::{Columns, IDLE_RUN};
use crate::proof::totals::Depth;

/// Among the counts of unchanged rows, this says that the next change has a scale. It costs less than a bit in each.
const RESCALED: u64 = 3;

/// What a hop starts with.
#[derive(Clone, Copy, Debug, Default)]
pub struct Start {
    /// What it reads, as a place in [`Columns::ALL`].
    pub columns: usize,
    /// How far it moves, how far back its era starts, and how many rows are new.
    pub numbers: [u64; 3],
    /// How many rows change.
    pub changes: u64,
    /// The unchanged rows after the last of those.
    pub idle: u64,
}

/// The numbers of one row's change, as the usual form has them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Change {
    /// The unchanged rows before it.
    pub idle: u64,
    /// The new scale, if any.
    pub scale: Option<u8>,
    /// The added count, which is not 0. It is 1 if no sums are read.
    pub count: u64,
    /// The added volume.
    pub volume: u64,
    /// The move of the last price.
    pub close: i64,
    /// The added turnover, less that price times the volume.
    pub turnover: i64,
}

/// The layout, and what it has learned of one hop.
#[derive(Default)]
pub struct Hop {
    /// Whether it reads each column.
    reads: [bool; 3],
    last_lane: i64,
    lanes: Model,
    name_bytes: Model,
    idle: Model,
    counts: Model,
    /// By the length of the count.
    volumes: [Model; 4],
    ticks: Model,
    closes: Model,
    turnovers: Model,
}

impl Hop {
    /// It comes first.
    pub fn start(&mut self, coder: &mut impl Coder, start: &Start) -> Start {
        let columns = coder.bits(2, || start.columns as u64) as usize;
        self.reads = Depth::ALL.map(|column| Columns::ALL[columns].has(column));
        let mut number = |value: u64| coder.number(&mut Model::about(8), || value);
        let numbers = start.numbers.map(&mut number);
        Start { columns, numbers, changes: number(start.changes), idle: number(start.idle) }
    }

    /// A new row's lane, and the length of its name. The name follows as it is.
    pub fn name(&mut self, coder: &mut impl Coder, lane: u32, bytes: u64) -> (u32, u64) {
        self.last_lane = coder.near(&mut self.lanes, 0, self.last_lane.wrapping_add(1), || lane.into());
        (self.last_lane as u32, coder.number(&mut self.name_bytes, || bytes))
    }

    /// The next row that changes.
    #[inline(always)]
    pub fn change(&mut self, coder: &mut impl Coder, row: &Change) -> Change {
        let mut new = Change { count: 1, ..Change::default() };
        let code = || if row.scale.is_some() { RESCALED } else { row.idle + u64::from(row.idle >= RESCALED) };
        let code = coder.number(&mut self.idle, code);
        new.idle = code - u64::from(code > RESCALED);
        if code == RESCALED {
            new.idle = coder.number(&mut self.idle, || row.idle);
            new.scale = Some(coder.bits(8, || row.scale.unwrap_or_default().into()) as u8);
        }
        let [reads_sums, reads_close, reads_turnover] = self.reads;
        if reads_sums {
            new.count = coder.number(&mut self.counts, || row.count - 1).wrapping_add(1);
            let shift = length(new.count);
            let model = &mut self.volumes[shift.clamp(1, 4) as usize - 1];
            new.volume =
                coder.shifted(model, shift, || row.volume.wrapping_sub(row.count)).wrapping_add(new.count);
        }
        if reads_close {
            let tick = coder.tick(&mut self.ticks, [row.close, row.turnover].into_iter());
            new.close = tick.times(coder.near(&mut self.closes, 0, 0, || tick.count(row.close)));
            if reads_turnover && new.count > 1 {
                let ticks = || tick.count(row.turnover);
                new.turnover = tick.times(coder.near(&mut self.turnovers, length(new.volume), 0, ticks));
            }
        }
        new
    }
}

pub(super) fn unpack(bits: &mut BitReader<'_>, out: &mut Vec<u8>) -> Result<(), Malformed> {
    let mut hop = Hop::default();
    let Start { columns, numbers, changes, idle } = hop.start(bits, &Start::default());
    numbers.into_iter().for_each(|number| out.put_varint(number));
    for _ in 0..numbers[2] {
        let (lane, bytes) = hop.name(bits, 0, 0);
        out.put_varint(lane.into());
        out.put_varint(bytes);
        bits.copy(bytes, out)?;
    }
    for _ in 0..changes {
        let row = hop.change(bits, &Change::default());
        put_idle(row.idle, out);
        out.put_varint(row.count << 1 | u64::from(row.scale.is_some()));
        out.extend(row.scale);
        let [reads_sums, reads_close, reads_turnover] = hop.reads;
        reads_sums.then(|| out.put_varint(row.volume));
        reads_close.then(|| out.put_signed(row.close));
        reads_turnover.then(|| out.put_signed(row.turnover));
        bits.check(out.len())?;
    }
    put_idle(idle, out);
    bits.copy(Columns::ALL[columns].digest_bytes() as u64, out)
}

/// Appends what says that so many `rows` are unchanged.
#[inline]
pub fn put_idle(rows: u64, out: &mut Vec<u8>) {
    if rows > 2 {
        out.put_varint(IDLE_RUN);
        out.put_varint(rows - 1);
    } else {
        out.extend_from_slice(&[0; 2]);
        out.truncate(out.len() - 2 + rows as usize);
    }
}
