//! Packs hops and tiles.

use tickproof_core::codec::{Malformed, Reader};
use tickproof_core::proof::packed::hop::{Change, Hop, Start};
use tickproof_core::proof::packed::tiles::{Lane, MAX_TILES, Tiles};
use tickproof_core::proof::table::{Columns, IDLE_RUN};
use tickproof_core::proof::tile::Steps;
use tickproof_core::proof::totals::Depth;

use super::TOO_WIDE;
use super::bits::BitWriter;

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

/// Packs up to [`MAX_TILES`] tiles, which lie end to end.
pub fn pack_tiles(plain: &[u8]) -> Result<Vec<u8>, Malformed> {
    let (reader, mut counts, mut tiles) = (&mut Reader::new(plain), Vec::new(), Vec::new());
    // For each lane, a bit for each tile that has it.
    let (mut masks, mut has_billionths) = (Vec::<u32>::new(), false);
    while !reader.is_empty() {
        let (count, mut next) = (reader.length()?, 0);
        let mut bars = Vec::with_capacity(count);
        for _ in 0..count {
            let (skipped, bar) = Steps::read(reader)?;
            // Two prices can lie further apart than any one from zero.
            if bar.high < 0 {
                return Err(TOO_WIDE);
            }
            next += skipped as usize + 1;
            masks.resize(masks.len().max(next), 0);
            masks[next - 1] |= 1 << tiles.len();
            has_billionths |= bar.is_in_billionths;
            bars.push(bar);
        }
        counts.push(count as u64);
        tiles.push(bars.into_iter());
    }
    assert!(tiles.len() <= MAX_TILES);
    let mut bits = BitWriter::with_room(plain.len());
    let (mut layout, mut gap, mut lane) =
        (Tiles::start(&mut bits, &counts, has_billionths), 0, Lane::default());
    for run in masks.chunk_by(|one, other| (*one == 0) == (*other == 0)) {
        if run[0] == 0 {
            gap = run.len();
            continue;
        }
        layout.run(&mut bits, gap as u64, run.len() as u64);
        for mask in run {
            for ((tile, bars), bar) in tiles.iter_mut().enumerate().zip(&mut lane) {
                *bar = if mask >> tile & 1 == 1 { bars.next().unwrap_or_default() } else { Steps::default() };
            }
            layout.lane(&mut bits, *mask, &lane, |_, _| {});
        }
    }
    Ok(bits.finish())
}
