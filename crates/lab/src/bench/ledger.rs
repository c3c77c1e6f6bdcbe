//! Where the exchange said that it put the generator's trades.
//!
//! With the seed, this is all that a checker needs to know every trade without asking a relay.

use anyhow::{Result, ensure};
use rayon::prelude::*;
use tickproof_core::codec::{Put, Reader};
use tickproof_core::{Epoch, Feed, Seq, Submission};

use crate::market::{Fill, Market};

const PREAMBLE: &[u8; 4] = b"TPL1";

/// Consecutive trades of the market that got consecutive sequence numbers and one time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Entry {
    /// The first one's place in the market, as [`Market::count_before`] counts.
    pub index: u64,
    /// How many there are.
    pub count: u64,
    /// The first one's sequence number.
    pub first_seq: u64,
    /// Their exchange time.
    pub time_ns: u64,
}

/// Entries in the order of the feed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Ledger(Vec<Entry>);

/// A trade with its sequence number and time.
pub type Placed<'a> = (Seq, u64, Submission<'a>);

impl Ledger {
    /// Appends an entry.
    pub fn push(&mut self, entry: Entry) {
        match self.0.last_mut() {
            Some(last) if last.following() == (Entry { count: 0, ..entry }) => last.count += entry.count,
            _ if entry.count == 0 => {}
            _ => self.0.push(entry),
        }
    }

    /// Appends a later ledger.
    pub fn append(&mut self, later: Self) {
        self.0.extend(later.0);
    }

    /// Regenerates the trades of each epoch that has any, on all cores, and collects what `visit` makes of them.
    pub fn replay<T: Send>(
        &self,
        market: &Market,
        feed: &Feed,
        visit: impl Fn(Epoch, &[Placed<'_>]) -> T + Sync,
    ) -> Vec<T> {
        let epoch = |entry: &Entry| feed.epoch_at(entry.time_ns).unwrap_or_default();
        let replay_epoch = |entries: &[Entry]| {
            let mut placed = Vec::with_capacity(entries.iter().map(|entry| entry.count as usize).sum());
            for run in entries.chunk_by(|a, b| a.index + a.count == b.index) {
                let places = run.iter().flat_map(|e| (0..e.count).map(|k| (Seq(e.first_seq + k), e.time_ns)));
                let trades = places.zip(fills_from(market, run[0].index));
                placed.extend(trades.map(|((seq, time_ns), fill)| (seq, time_ns, market.submission(&fill))));
            }
            visit(epoch(&entries[0]), &placed)
        };
        self.0.par_chunk_by(|a, b| epoch(a) == epoch(b)).map(replay_epoch).collect()
    }

    /// About seven bytes an entry: each field as its difference from what the entry before predicts.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut out = PREAMBLE.to_vec();
        out.put_varint(self.0.len() as u64);
        let mut expected = Entry::default();
        for entry in &self.0 {
            out.put_varint(entry.index.wrapping_sub(expected.index));
            out.put_varint(entry.count);
            out.put_varint(entry.first_seq.wrapping_sub(expected.first_seq));
            out.put_varint(entry.time_ns.wrapping_sub(expected.time_ns));
            expected = entry.following();
        }
        out
    }

    /// Reads [`Self::to_bytes`].
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let mut reader = Reader::new(bytes);
        ensure!(reader.array()? == *PREAMBLE, "this is no ledger");
        let (mut entries, mut expected) = (Vec::new(), Entry::default());
        for _ in 0..reader.varint()? {
            let entry = Entry {
                index: reader.varint()?.wrapping_add(expected.index),
                count: reader.varint32()?.into(),
                first_seq: reader.varint()?.wrapping_add(expected.first_seq),
                time_ns: reader.varint()?.wrapping_add(expected.time_ns),
            };
            entries.push(entry);
            expected = entry.following();
        }
        reader.finish()?;
        Ok(Self(entries))
    }
}

impl Entry {
    /// The empty entry that continues this one.
    fn following(&self) -> Self {
        let (index, first_seq) =
            (self.index.wrapping_add(self.count), self.first_seq.wrapping_add(self.count));
        Self { index, count: 0, first_seq, time_ns: self.time_ns }
    }
}

/// The market's trades from number `index` on, without end.
fn fills_from(market: &Market, index: u64) -> impl Iterator<Item = Fill> {
    let first_ms = market.ms_of(index as i64);
    let slice = |ms| {
        let mut fills = Vec::new();
        market.slice(ms, &mut fills);
        fills
    };
    (first_ms..).flat_map(slice).skip((index as i64 - market.count_before(first_ms)) as usize)
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Digest, PublicKey};

    use super::*;
    use crate::market::MarketSpec;

    fn sample() -> Ledger {
        let mut ledger = Ledger::default();
        for (index, count, first_seq, time_ns) in
            [(3, 9, 1, 5), (12, 4, 10, 5), (16, 2, 14, 7), (70, 30, 16, 10)]
        {
            ledger.push(Entry { index, count, first_seq, time_ns });
        }
        ledger
    }

    #[test]
    fn replay_gives_the_markets_trades_their_places() {
        let market = Market::new(&MarketSpec { rate: 5000, ..Default::default() }, 1).unwrap();
        let mut fills = Vec::new();
        (0..100).for_each(|ms| market.slice(ms, &mut fills));
        let feed = Feed { id: Digest([0; 32]), root_key: PublicKey([0; 32]), genesis_ns: 0, epoch_ns: 10 };
        let epochs = sample().replay(&market, &feed, |epoch, trades| {
            for (Seq(seq), time_ns, trade) in trades {
                let (index, time) =
                    if *seq < 16 { (seq + 2, if *seq < 14 { 5 } else { 7 }) } else { (seq + 54, 10) };
                assert_eq!((*trade, *time_ns), (market.submission(&fills[index as usize]), time));
            }
            (epoch.0, trades.len())
        });
        assert_eq!(epochs, [(0, 15), (1, 30)]);
    }

    #[test]
    fn bytes_round_trip_and_a_cut_is_noticed() {
        let bytes = sample().to_bytes();
        assert_eq!(Ledger::from_bytes(&bytes).unwrap(), sample());
        assert!((0..bytes.len()).all(|length| Ledger::from_bytes(&bytes[..length]).is_err()));
    }
}
