//! Packs hops and tiles.

use tickproof_core::Price;
use tickproof_core::codec::{Malformed, Reader};
use tickproof_core::proof::packed::hop::{Change, Hop, Start};
use tickproof_core::proof::packed::tiles::{Lane, MAX_TILES, Tiles};
use tickproof_core::proof::stats::Scale;
use tickproof_core::proof::table::{Columns, IDLE_RUN};
use tickproof_core::proof::tile::{Bar, Steps};
use tickproof_core::proof::totals::{Depth, Totals};

use super::TOO_WIDE;
use super::bits::BitWriter;
use crate::integers::offsets;
use crate::write::bars::bar_steps;

/// Packs a hop that reads these `columns`.
pub fn pack_hop(plain: &[u8], columns: Columns) -> Result<Vec<u8>, Malformed> {
    let (plain, digests) = plain.split_at(plain.len().saturating_sub(columns.digest_bytes()));
    let reader = &mut Reader::new(plain);
    let numbers @ [_, era, added] = [reader.varint()?, reader.varint()?, reader.varint()?];
    if era == 0 {
        return Err(Malformed("a table is of format 1"));
    }
    let names =
        (0..added).map(|_| Ok((reader.varint32()?, reader.blob()?))).collect::<Result<Vec<_>, _>>()?;
    let (mut changes, mut idle) = (Vec::with_capacity(reader.rest().len() / 3), 0);
    while !reader.is_empty() {
        match reader.varint()? {
            0 => idle += 1,
            IDLE_RUN => idle += 1 + reader.varint()?,
            code => changes.push(Change {
                idle: std::mem::take(&mut idle),
                scale: (code & 1 == 1).then(|| reader.byte()).transpose()?,
                count: code >> 1,
                volume: if columns.has(Depth::Volume) { reader.varint()? } else { 0 },
                close: if columns.has(Depth::Close) { reader.signed()? } else { 0 },
                turnover: if columns.has(Depth::Turnover) { reader.signed()? } else { 0 },
            }),
        }
    }
    let (mut bits, mut hop) = (BitWriter::with_room(plain.len()), Hop::default());
    let columns = Columns::ALL.iter().take_while(|other| **other != columns).count();
    hop.start(&mut bits, &Start { columns, numbers, changes: changes.len() as u64, idle });
    for (lane, name) in names {
        hop.name(&mut bits, lane, name.len() as u64);
        bits.copy(name);
    }
    if !changes.iter().all(|change| hop.change(&mut bits, change) == *change) {
        return Err(TOO_WIDE);
    }
    bits.copy(digests);
    Ok(bits.finish())
}

/// Packs up to [`MAX_TILES`] tiles against a `table`. Also returns what [`put_bars`](crate::write::put_bars) takes for them.
pub fn pack_tiles<'a>(
    tiles: &[&[Bar]],
    table: impl Fn(u32) -> Option<&'a Totals>,
) -> Result<(Vec<u8>, usize), Malformed> {
    assert!(tiles.len() <= MAX_TILES);
    // For each lane, a bit for each tile that has it.
    let lanes = tiles.iter().filter_map(|bars| bars.last()).map(|last| last.lane as usize + 1).max();
    let mut masks = vec![0u16; lanes.unwrap_or(0)];
    for (tile, bars) in tiles.iter().enumerate() {
        bars.iter().for_each(|bar| masks[bar.lane as usize] |= 1 << tile);
    }
    // Rows lie all over a large table, so all are read first, where their cache misses overlap.
    let traded = (0..).zip(&masks).filter(|(_, mask)| **mask != 0);
    let bases = Vec::from_iter(traded.map(|(lane, _)| table(lane).map(|row| (row.close, row.scale))));
    // Hardly any tile has a bar in billionths, and saying so spares each bar a bit.
    pack_bars(tiles, &masks, &bases, false).or_else(|_| pack_bars(tiles, &masks, &bases, true))
}

fn pack_bars(
    tiles: &[&[Bar]],
    masks: &[u16],
    bases: &[Option<(Price, Scale)>],
    has_billionths: bool,
) -> Result<(Vec<u8>, usize), Malformed> {
    let counts = Vec::from_iter(tiles.iter().map(|bars| bars.len() as u64));
    let mut bits = BitWriter::with_room(3 * counts.iter().sum::<u64>() as usize);
    let (mut layout, mut bases) = (Tiles::start(&mut bits, &counts, has_billionths), bases.iter());
    // Each tile's bars that are left, and the lane after its last.
    let mut left = Vec::from_iter(tiles.iter().map(|bars| (bars.iter(), 0)));
    let (mut plain_bytes, mut gap) = (counts.iter().copied().map(varint_bytes).sum::<usize>(), 0);
    let mut lane = Lane::default();
    for run in masks.chunk_by(|one, other| (*one == 0) == (*other == 0)) {
        if run[0] == 0 {
            gap = run.len();
            continue;
        }
        layout.run(&mut bits, gap as u64, run.len() as u64);
        for (&mask, &base) in run.iter().zip(&mut bases) {
            lane[..tiles.len()].fill(Steps::default());
            for tile in offsets(mask) {
                let (bars, next) = &mut left[tile];
                let bar = bars.next().expect("its bit is set");
                let steps = bar_steps(bar, base);
                // Two prices can lie further apart than any one from zero.
                if steps.high < 0 || steps.is_in_billionths && !has_billionths {
                    return Err(TOO_WIDE);
                }
                plain_bytes += plain_length(&steps, bar.lane - std::mem::replace(next, bar.lane + 1));
                lane[tile] = steps;
            }
            layout.lane(&mut bits, mask.into(), &lane, |_, _| {});
        }
    }
    Ok((bits.finish(), plain_bytes))
}

/// What [`Steps::put`] appends, worked out with no branch.
#[inline(always)]
fn plain_length(&Steps { low, high, open, .. }: &Steps, skipped: u32) -> usize {
    varint_bytes(u64::from(skipped) << 3)
        + varint_bytes((low << 1 ^ low >> 63).cast_unsigned())
        + usize::from(high != 0) * varint_bytes(high.cast_unsigned())
        + usize::from((open != 0) & (open != high)) * varint_bytes(open.cast_unsigned())
}

#[inline(always)]
fn varint_bytes(value: u64) -> usize {
    (value | 1).ilog2() as usize / 7 + 1
}
