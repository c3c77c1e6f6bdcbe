//! One link of a lane's log of amendments, and the three parts that proofs show of it.

use std::collections::BTreeMap;
use std::ops::Range;

use tickproof_core::codec::{Encoded, Malformed, Put, Reader};
use tickproof_core::proof::log::{Log, Parts, parts_digest};
use tickproof_core::proof::record::Record;
use tickproof_core::proof::stats::Mark;
use tickproof_core::{Amendment, Digest, MAX_EDGE_AMENDMENTS, Symbol, Tag};

/// The amendments of one lane that took effect together.
#[derive(Debug)]
pub struct Notice {
    /// The end of a page. Results that end here or later reflect them.
    pub edge: u64,
    /// From the epoch of the oldest trade that they amend to just after that of the newest.
    pub epochs: Range<u64>,
    /// In the order in which they apply.
    pub amendments: Vec<Amendment>,
    /// The places among those of each amended epoch's.
    pub(crate) by_epoch: BTreeMap<u64, Vec<usize>>,
    /// The same as `epochs` for the lane of each symbol.
    pub(crate) by_symbol: BTreeMap<Symbol, Range<u64>>,
    pub(crate) before: Log,
    pub(crate) parts: Parts<Part>,
    /// That of all the parts.
    pub(crate) digest: Digest,
}

#[derive(Debug)]
pub(crate) struct Part {
    /// As a proof shows it.
    pub bytes: Vec<u8>,
    pub rows: usize,
    pub digest: Digest,
}

impl Notice {
    /// The one that follows the log `before` at `edge`, from encoded amendments.
    pub(crate) fn new(before: Log, edge: u64, is_market: bool, encoded: &[u8]) -> Result<Self, Malformed> {
        let (mut by_epoch, mut by_symbol) =
            (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<Symbol, Range<u64>>::new());
        let (mut amendments, mut scales, [mut symbols, mut bars, mut records]) =
            (Vec::new(), Vec::new(), Parts::<Vec<u8>>::default());
        let (mut last, mut shown) = (Record::START, Vec::new());
        for (amendment, bytes) in split(encoded)? {
            let (mut reader, epoch) = (Reader::new(bytes), amendment.epoch.0);
            let record = Record::read(&mut reader)?;
            std::mem::replace(&mut last, record).put_next(&record, &mut shown);
            scales.push(record.scale);
            records.extend_from_slice(&bytes[..bytes.len() - reader.rest().len()]);
            by_epoch.entry(epoch).or_default().push(amendments.len());
            let all = by_symbol.entry(amendment.lane().into()).or_insert(epoch..epoch + 1);
            *all = all.start.min(epoch)..all.end.max(epoch + 1);
            amendments.push(amendment);
        }
        for (lane, Range { start, end }) in &by_symbol {
            symbols.put_blob(lane.as_bytes());
            [start, end].into_iter().for_each(|edge| symbols.put_varint(*edge));
        }
        let (mut last_epoch, mut base) = (0, Mark::default());
        for (epoch, newest) in by_epoch.iter().filter_map(|(epoch, places)| Some((*epoch, *places.last()?))) {
            let Amendment { symbol_bar, market_bar, .. } = &amendments[newest];
            let bar = if is_market { market_bar } else { symbol_bar };
            bars.put_varint(epoch - std::mem::replace(&mut last_epoch, epoch));
            bars.push(scales[newest].0);
            bar.encode_or_none(scales[newest], base, &mut bars);
            base = if bar.is_empty() { base } else { bar.base() };
        }
        amendments.shrink_to_fit();
        let epochs = by_epoch.keys().next().map_or(0..0, |first| *first..last_epoch + 1);
        let [symbols, bars, records] =
            [(symbols, by_symbol.len()), (bars, by_epoch.len()), (records, amendments.len())]
                .map(|(bytes, rows)| Part { digest: Digest::of(Tag::Records, &bytes), bytes, rows });
        let parts = [symbols, bars, Part { bytes: shown, ..records }];
        let digest = parts_digest(&parts.each_ref().map(|part| part.digest));
        Ok(Self { edge, epochs, amendments, by_epoch, by_symbol, before, parts, digest })
    }

    /// About how much memory it takes.
    pub(crate) fn memory_bytes(&self) -> usize {
        /// Two maps with one node each, which most notices of a wide file of busts have.
        const MAPS_BYTES: usize = 1024;
        let parts: usize = self.parts.iter().map(|part| part.bytes.capacity()).sum();
        size_of::<Self>() + MAPS_BYTES + 3 * parts + self.amendments.capacity() * size_of::<Amendment>()
    }

    /// Its amendments of trades in `epochs`.
    pub(crate) fn within(&self, epochs: Range<u64>) -> impl Iterator<Item = &Amendment> {
        self.by_epoch.range(epochs).flat_map(|(_, places)| places).map(|place| &self.amendments[*place])
    }
}

/// Each of some encoded amendments, with its own bytes.
pub(crate) fn split(encoded: &[u8]) -> Result<Vec<(Amendment, &[u8])>, Malformed> {
    let (mut reader, mut all) = (Reader::new(encoded), Vec::new());
    while let unread @ [_, ..] = reader.rest() {
        if all.len() == MAX_EDGE_AMENDMENTS {
            return Err(Malformed("too many amendments"));
        }
        all.push((Amendment::decode(&mut reader)?, &unread[..unread.len() - reader.rest().len()]));
    }
    Ok(all)
}
