//! The replicated state apart from the trades themselves. It is a pure function of the log.

mod beginnings;
mod kept;
mod pending;
mod places;
mod records;
mod repeats;
mod restores;
mod revoked;
mod roll_call;
mod sources;
mod streams;
mod twins;
mod witnesses;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use serde::{Deserialize, Serialize};
use tickproof_core::{
    Amendment, Delegation, Epoch, Feed, MAX_EDGE_AMENDMENTS, MAX_EPOCH_SYMBOLS, Nonce, Timeline,
};
use tickproof_forest::{Kept, MAX_NONCE_ROOTS, MAX_TREE_BYTES};
use tickproof_publisher::protocol::Rows;
use tickproof_publisher::{Ack, Note};

pub use self::kept::Keeping;
pub(crate) use self::pending::Pending;
pub(crate) use self::records::{MAX_RECORD_BYTES, RecordsKey};
pub(crate) use self::repeats::{Opening, Starting};
pub(crate) use self::restores::Finding;
pub(crate) use self::roll_call::{MAX_BEGAN_BYTES, RollCall};
pub use self::sources::ProgressStatus;
pub(crate) use self::sources::{ProgressChange, Said, Sources};
pub(crate) use self::streams::{Change, MAX_LIVE_STREAMS, Streams};
pub use self::witnesses::Witnesses;
use crate::agreement::Recorded;
use crate::command::Stamped;
use crate::member::NodeId;
use crate::register::Seats;
use crate::vault::WrappedKey;

/// The most that a trade takes in an epoch's body, beyond the bytes that it was submitted in, when the index
/// falls back on its plain shape: 11 for the widest numbers, and its share of two summaries a leaf.
const BODY_BYTES_PER_TRADE: usize = 20;

/// What an epoch's trades may take of its body. The rest is for each symbol's summary, of up to 365 bytes,
/// and its share of the tree above. A body past its limit could not be signed, and would stop every node.
const BODY_BUDGET: usize = MAX_TREE_BYTES - 448 * MAX_EPOCH_SYMBOLS;

pub(crate) const NOT_ENABLED: &str =
    "this feed takes no amendments until its operator runs `tickproof amendments enable`";

/// The epoch that takes trades, and how full it is.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct OpenEpoch {
    pub(crate) epoch: Epoch,
    body_bytes: usize,
    nonce_roots: usize,
}

impl OpenEpoch {
    pub(crate) fn new(epoch: Epoch) -> Self {
        Self { epoch, ..Self::default() }
    }

    /// Makes room for the rows, unless they must wait for the next epoch.
    pub(crate) fn admit_rows(&mut self, rows: &Rows) -> bool {
        let bytes = self.body_bytes + rows.trades.len() + rows.count as usize * BODY_BYTES_PER_TRADE;
        (bytes <= BODY_BUDGET).then(|| self.body_bytes = bytes).is_some()
    }

    /// The leader's count for the records of so many more streams. A batch that follows must still be admitted.
    pub(crate) fn reserve_records(&mut self, streams: usize) {
        self.body_bytes += streams * MAX_RECORD_BYTES;
    }

    /// The most trades that it can have.
    pub(crate) fn most_trades(&self) -> usize {
        self.body_bytes / BODY_BYTES_PER_TRADE
    }

    /// Makes room for `root`, and gives the leaves to add. If there is a `marker`, that becomes the root's sibling.
    pub(crate) fn admit_marked_root(&mut self, root: Nonce, marker: Option<Nonce>) -> Option<Vec<Nonce>> {
        let padding = marker.filter(|_| !self.nonce_roots.is_multiple_of(2));
        let leaves = Vec::from_iter([padding, marker, Some(root)].into_iter().flatten());
        self.nonce_roots = Some(self.nonce_roots + leaves.len()).filter(|all| *all <= MAX_NONCE_ROOTS)?;
        Some(leaves)
    }

    /// Makes room for one more root, if there is any.
    pub(crate) fn admit_nonce_root(&mut self) -> bool {
        (self.nonce_roots < MAX_NONCE_ROOTS).then(|| self.nonce_roots += 1).is_some()
    }
}

/// What only snapshots of release 0.5.0 fill. The last is the epochs that its restores took back.
type OldRepeats = (BTreeMap<String, Vec<(u32, Vec<u64>)>>, BTreeSet<String>, Vec<Range<u64>>);

/// Its default stands in until a snapshot is installed.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Ledger {
    pub(crate) open: OpenEpoch,
    /// Trades so far, which is also the last sequence number.
    pub(crate) trades: u64,
    pub(crate) streams: Streams,
    pub(crate) key: Option<WrappedKey>,
    /// What `key` may sign.
    #[serde(skip)]
    pub(crate) delegation: Option<Delegation>,
    #[serde(skip)]
    pub(crate) recorded: Recorded,
    /// Where the newest stint has resumed, even if it has signed nothing yet.
    #[serde(skip)]
    pub(crate) resumed: Epoch,
    /// Where any history ends that `init` has written, for as long as the log starts from there.
    #[serde(skip)]
    pub(crate) initial_end: Epoch,
    /// The key under which a relay holds another history, and what to tell the operator. No epoch is closed
    /// meanwhile, so no snapshot holds it.
    #[serde(skip)]
    pub(crate) fork: Option<(u32, String)>,
    /// Set from a recovery's halt until its new timeline starts. No snapshot holds this either.
    #[serde(skip)]
    pub(crate) is_recovering: bool,
    /// Whether each page that starts from now on has format 2.
    #[serde(skip)]
    pub(crate) upgraded: bool,
    /// Whether publishers may give trades a kind.
    #[serde(skip)]
    pub(crate) has_kinds: bool,
    /// Whether publishers may be given the right to amend.
    #[serde(skip)]
    pub(crate) has_amendments: bool,
    #[serde(skip)]
    pub(crate) sources: Sources,
    #[serde(skip)]
    pub(crate) pending: Pending<Amendment, MAX_EDGE_AMENDMENTS>,
    #[serde(skip)]
    pub(crate) witnesses: Witnesses,
    #[serde(skip)]
    pub(crate) seats: Seats,
    /// The index of the entry that gave those, unless a snapshot did.
    #[serde(skip)]
    pub(crate) seated_at: u64,
    /// The timeline that the last recovery has started.
    #[serde(skip)]
    pub(crate) first_timeline: Timeline,
    /// Of the entries since the first seats.
    #[serde(skip)]
    pub(crate) running_hash: Option<[u8; 32]>,
    /// Nothing, until a first leader of release 0.6.0 or later has said. See [`Self::keeping`].
    #[serde(skip)]
    pub(crate) kept: Option<Keeping>,
    /// The page at which this node's first snapshot ends.
    #[serde(skip)]
    pub(crate) first_page: u64,

    last_time_ns: u64,
    members: BTreeSet<NodeId>,
    /// Former members, whose certificates no longer count.
    retired: BTreeSet<NodeId>,
}

impl Ledger {
    /// The fields of version 1, and then those added since.
    pub(crate) fn encode(&self) -> postcard::Result<Vec<u8>> {
        let Streams { hints, records, beginnings, amenders, twins, .. } = &self.streams;
        let amending = (self.has_amendments, amenders, self.pending.version);
        postcard::to_stdvec(&(
            self,
            hints,
            self.upgraded,
            records,
            beginnings,
            self.has_kinds,
            amending,
            (OldRepeats::default(), twins),
            &self.witnesses,
            self.streams.later_fields(),
            (&self.seats, self.first_timeline, self.running_hash),
            &self.sources,
            &self.kept,
        ))
    }

    pub(crate) fn decode(bytes: &[u8]) -> postcard::Result<Self> {
        let (mut ledger, mut added): (Self, _) = postcard::take_from_bytes(bytes)?;
        let mut repeats = OldRepeats::default();
        if !added.is_empty() {
            ((ledger.streams.hints, ledger.upgraded), added) = postcard::take_from_bytes(added)?;
        }
        if !added.is_empty() {
            (ledger.streams.records, added) = postcard::take_from_bytes(added)?;
        }
        if !added.is_empty() {
            (ledger.streams.beginnings, added) = postcard::take_from_bytes(added)?;
        }
        if !added.is_empty() {
            (ledger.has_kinds, added) = postcard::take_from_bytes(added)?;
        }
        if !added.is_empty() {
            ((ledger.has_amendments, ledger.streams.amenders, ledger.pending.version), added) =
                postcard::take_from_bytes(added)?;
        }
        if !added.is_empty() {
            ((repeats, ledger.streams.twins), added) = postcard::take_from_bytes(added)?;
        }
        if !added.is_empty() {
            (ledger.witnesses, added) = postcard::take_from_bytes(added)?;
        }
        match added {
            [] => ledger.streams.upgrade(!repeats.2.is_empty()),
            _ => added = ledger.streams.read_later_fields(added)?,
        }
        if !added.is_empty() {
            ((ledger.seats, ledger.first_timeline, ledger.running_hash), added) =
                postcard::take_from_bytes(added)?;
        }
        if !added.is_empty() {
            (ledger.sources, added) = postcard::take_from_bytes(added)?;
        }
        if !added.is_empty() {
            ledger.kept = postcard::from_bytes(added)?;
        }
        Ok(ledger)
    }

    /// Gives a batch the next sequence numbers and returns its time, unless it has no rows, its stream does not
    /// take it, or it would pass a `limit` on symbols.
    pub(crate) fn add(
        &mut self,
        feed: &Feed,
        batch: &Stamped,
        note: &Note,
        limit: Option<String>,
    ) -> Option<u64> {
        let Stamped { time_ns, writer, rows } = batch;
        // Even an ignored batch counts, as it did for the leader that made room for it.
        let admitted = self.open.admit_rows(rows);
        let is_new = rows.count > 0 || self.streams.is_new_note(*writer, note);
        let stream = self.streams.expecting(*writer, rows.first_row).filter(|_| is_new)?;
        let (epoch, first_row, count) = (self.open.epoch, rows.first_row, u64::from(rows.count));
        if let Some(limit) = if admitted { limit } else { Some("an epoch's size".into()) } {
            stream.refusal = Some(format!("the batch at row {first_row} would take the feed past {limit}"));
            return None;
        }
        let time_ns = (*time_ns).max(self.last_time_ns).clamp(feed.start_ns(epoch), feed.end_ns(epoch) - 1);
        if let Some(through_ns) = note.through_ns {
            let stream = &self.streams.by_writer[writer];
            self.sources.report(
                self.streams.publisher_name(stream.publisher),
                &stream.name,
                through_ns,
                time_ns,
            );
        }
        self.streams.take(
            *writer,
            rows,
            note,
            Ack { first_row, count, first_seq: self.trades + 1, time_ns, epoch: epoch.0 },
        );
        if count == 0 {
            return None;
        }
        self.trades += count;
        self.last_time_ns = time_ns;
        Some(time_ns)
    }

    pub(crate) fn allow_amending(&mut self, publisher: u64) -> Result<(), String> {
        self.has_amendments.then_some(()).ok_or(NOT_ENABLED)?;
        self.streams.allow_amending(publisher)
    }

    pub(crate) fn may_amend(&self, publisher: u64) -> Result<(), String> {
        self.has_amendments.then_some(()).ok_or(NOT_ENABLED)?;
        self.streams.may_amend(publisher)
    }

    /// What may be deleted. If the log has not said, that is nothing, and only the pages since its snapshot are owed.
    pub(crate) fn keeping(&self) -> Keeping {
        self.kept.clone().unwrap_or(Keeping { owed: self.first_page, ..Keeping::default() })
    }

    pub(crate) fn kept(&self) -> Kept {
        self.kept
            .as_ref()
            .map_or(Kept { page: 0, owed: self.first_page }, |it| Kept { page: it.page, owed: it.owed })
    }

    /// Whether the feed waits for `tickproof recover`.
    pub(crate) fn is_halted(&self) -> bool {
        self.fork.is_some() || self.is_recovering
    }

    /// The first epoch that cannot be closed as things stand.
    pub(crate) fn signable(&self) -> Epoch {
        self.delegation.filter(|_| !self.is_halted()).map_or(Epoch(0), |key| key.last.next())
    }

    pub(crate) fn set_members(&mut self, members: BTreeSet<NodeId>) {
        self.retired.extend(self.members.difference(&members));
        self.members = members;
    }

    /// Refuses nodes that were replaced in entries that are lost. The log may still count them among the members.
    pub(crate) fn retire(&mut self, replaced: BTreeSet<NodeId>) {
        self.retired.extend(replaced);
    }

    pub(crate) fn retired(&self) -> &BTreeSet<NodeId> {
        &self.retired
    }

    pub(crate) fn is_retired(&self, node: NodeId) -> bool {
        self.retired.contains(&node)
    }

    /// The lowest number above that of every node that ever was a member.
    pub(crate) fn unused_node_id(&self) -> NodeId {
        self.members.union(&self.retired).max().map_or(0, |highest| highest + 1)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};
    use tickproof_core::{Digest, Price, Qty, RootKey, Seq, Side, Submission};
    use tickproof_forest::Batch;
    use tickproof_publisher::TradeBatch;
    use tickproof_publisher::protocol::{Mode, Open};

    use super::*;

    /// Fills an epoch with `trade(index)`, as a symbol's number, a price and a quantity.
    fn assert_fits(mut trade: impl FnMut(usize) -> (usize, i64, u64)) {
        let root_key = RootKey::new(&[1; 32]).public();
        let feed = Feed { id: Digest::default(), root_key, genesis_ns: 0, epoch_ns: 1_000_000_000 };
        let (mut open, mut batch) = (OpenEpoch::default(), Batch::new(Seq(1 << 50)));
        for index in 0.. {
            let (number, price, qty) = trade(index);
            let (symbol, side) = (&format!("{number:x}"), Side::ALL[index % 3]);
            let trade = Submission { symbol, price: Price(price), qty: Qty(qty), side, reference: "" };
            let mut rows = TradeBatch::default();
            rows.push(&trade);
            if !open.admit_rows(&rows.into_rows(1)) {
                break;
            }
            batch.push(index as u64 * 1001, &trade);
        }
        let (count, body) = (batch.len(), batch.index(&feed, Epoch(0)));
        let bytes = body.bytes().len();
        assert!(bytes <= MAX_TREE_BYTES, "{bytes} bytes would stop every node");
        let seqs = body.trades(&feed, Epoch(0)).into_iter().map(|trade| trade.seq.0);
        assert!(seqs.eq((1 << 50..).take(count)));
    }

    #[test]
    fn a_batch_past_a_limit_ends_its_own_stream_and_no_other() {
        let root_key = RootKey::new(&[1; 32]).public();
        let feed = Feed { id: Digest::default(), root_key, genesis_ns: 0, epoch_ns: 1_000_000_000 };
        let (mut ledger, mut batch) = (Ledger::default(), TradeBatch::default());
        ledger.streams.add_publisher("desk".into(), 1).unwrap();
        for writer in [1, 2] {
            let open = Open { stream: writer.to_string(), writer, mode: Mode::New, first_unseen_row: 1 };
            ledger.streams.open(1, open, None).unwrap();
        }
        batch.push(&Submission {
            symbol: "TIN",
            price: Price(1),
            qty: Qty(1),
            side: Side::Buy,
            reference: "",
        });
        let rows = batch.into_rows(1);
        let mut add = |writer, limit| {
            ledger.add(&feed, &Stamped { time_ns: 5, writer, rows: rows.clone() }, &Note::default(), limit)
        };
        assert_eq!([add(1, Some("a limit".into())), add(1, None), add(2, None)], [None, None, Some(5)]);
        assert!(ledger.streams.get(1, 1).unwrap().refusal.as_ref().unwrap().ends_with("past a limit"));
        assert_eq!(ledger.trades, 1);
    }

    #[test]
    fn a_publisher_that_is_added_again_is_silent_since_the_last_trade_of_its_name() {
        let mut ledger = Ledger::default();
        ledger.streams.add_publisher("desk".into(), 1).unwrap();
        let open = Open { stream: "day".into(), writer: 7, mode: Mode::New, first_unseen_row: 1 };
        ledger.streams.open(1, open, None).unwrap();
        let (rows, ack) = (
            Rows { count: 1, ..TradeBatch::default().into_rows(1) },
            Ack { first_row: 1, count: 1, first_seq: 1, time_ns: 5, epoch: 0 },
        );
        ledger.streams.take(7, &rows, &Note::default(), ack);
        ledger.streams.revoke_publisher("desk").unwrap();
        assert!(ledger.streams.last_trades_ns().is_empty());
        let mut ledger = Ledger::decode(&ledger.encode().unwrap()).unwrap();
        ledger.streams.add_publisher("desk".into(), 2).unwrap();
        assert_eq!(ledger.streams.last_trades_ns(), [("desk".into(), 5)].into());
    }

    #[test]
    fn a_full_epoch_of_the_widest_numbers_in_every_symbol_fits_its_body() {
        let mut random = StdRng::seed_from_u64(1);
        assert_fits(|index| (index % MAX_EPOCH_SYMBOLS, random.random(), random.random()));
    }

    #[test]
    fn a_full_epoch_of_prices_that_unbalance_every_tree_fits_its_body() {
        // The index splits at the median of 15 trades, and here the first 8 of them are always the cheapest.
        let (mut left, mut order): (Vec<usize>, _) = ((0..240).collect(), Vec::new());
        while left.len() > 48 {
            let cheapest: Vec<_> = (0..8).map(|sample| left[sample * left.len() / 15]).collect();
            left.retain(|place| !cheapest.contains(place));
            order.extend(cheapest);
        }
        order.extend(left);
        let mut prices = [0; 240];
        (1..).zip(order).for_each(|(rank, place)| prices[place] = rank << 55 | 1);
        assert_fits(|index| (index / 240, prices[index % 240], u64::MAX));
    }
}
