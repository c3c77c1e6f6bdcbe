//! Publishers and their streams: what makes a retried batch one trade with one acknowledgement.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use serde::{Deserialize, Serialize};
use tickproof_core::Epoch;
use tickproof_publisher::protocol::{Ack, KEPT_ACKS, Listed, Mode, Open, Refusal, Rows, Summary};
use tickproof_publisher::{Fingerprint, Note, Trail};

use super::beginnings::{Beginnings, UNNAMED};
use super::places::Place;
use super::records::{Names, Record};
use super::restores::{Finding, Restores};
use super::revoked::{OldRevoked, Revoked};
use super::roll_call::Began;
use super::twins::Twins;

/// Publishers at one time. With the limits below, it bounds the replicated state.
const MAX_PUBLISHERS: usize = 128;

/// Streams that a publisher may run at once.
pub(crate) const MAX_LIVE_STREAMS: usize = 64;

/// Of a publisher's acknowledgements, this many of the newest are kept: all that its running streams can have, and a
/// quarter as many again for those that have been interrupted.
const MAX_ACKS: usize = (MAX_LIVE_STREAMS + MAX_LIVE_STREAMS / 4) * KEPT_ACKS;

/// Of its streams, this many of the most recently used keep their row count, so that resuming them repeats nothing.
pub(super) const MAX_STREAMS: usize = 1024;

const TAKEN_OVER: &str = "another process has opened this stream since";

const REVOKED: &str = "this publisher is unknown or revoked. Recovering a restored exchange also revokes its \
    publishers. The operator makes a new file with `tickproof publishers add`";

const MAY_NOT_AMEND: &str = "this publisher may not amend trades. The operator makes a file for one \
    that may with `tickproof publishers add NAME --may-amend`";

/// The log's entries about streams since release 0.6.0. A new kind goes last.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Change {
    /// Has the bodies after the open epoch's hold [records](Record).
    Record,
    /// Opens a stream that a revoked publisher of the same name has left so.
    Inherit { publisher: u64, writer: u64, record: Box<Record> },
    /// See [`Streams::restore`].
    Restore { index: u64, findings: Vec<Finding> },
    /// Has the open epoch's body [repeat](super::roll_call) these.
    Repeat(Vec<Began>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stream {
    pub(super) publisher: u64,
    pub(super) name: String,
    pub(crate) next_row: u64,
    /// The last acknowledgements, in order. They are due once their epochs are signed.
    pub(crate) acks: VecDeque<Ack>,
    /// Why the stream takes no more rows from this writer.
    pub(crate) refusal: Option<String>,
    /// Orders streams by their last use.
    used: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Account {
    pub(super) name: String,
    /// Once a stream is forgotten, an unknown name no longer proves that nothing was published under it.
    forgot_a_stream: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Streams {
    accounts: BTreeMap<u64, Account>,
    pub(super) by_writer: BTreeMap<u64, Stream>,
    uses: u64,
    #[serde(skip)]
    pub(super) hints: Hints,
    #[serde(skip)]
    pub(super) records: Records,
    /// By the publisher's name, so that they outlast it and its streams. Like [`Hints`], they decide nothing in the log.
    #[serde(skip)]
    pub(super) beginnings: BTreeMap<String, Beginnings>,
    /// The publishers that may amend.
    #[serde(skip)]
    pub(super) amenders: BTreeSet<u64>,
    /// By publisher, for the names in [`Hints::forgotten`].
    #[serde(skip)]
    pub(super) twins: BTreeMap<u64, Twins>,
    /// By writer.
    #[serde(skip)]
    pub(super) places: BTreeMap<u64, Place>,
    /// See [`Self::last_note`].
    #[serde(skip)]
    pub(super) last_notes: BTreeMap<u64, (u64, Epoch)>,
    /// By the publisher's name. They decide nothing in the log either.
    #[serde(skip)]
    pub(super) revoked: BTreeMap<String, Revoked>,
    #[serde(skip)]
    pub(super) restores: Restores,
    /// The first epoch whose body holds records.
    #[serde(skip)]
    pub(super) recorded_from: Option<Epoch>,
    /// Those of the open epoch. There are none at a page's end, so no snapshot holds them.
    #[serde(skip)]
    pub(super) changed: BTreeMap<Names, Record>,
    /// Likewise, what that epoch repeats.
    #[serde(skip)]
    pub(super) repeated: Vec<Began>,
}

/// What the leader tells publishers. It decides nothing when the log is applied, since a node that started
/// from a snapshot of version 1 knows less than one that did not.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Hints {
    /// By writer.
    fingerprints: BTreeMap<u64, Fingerprint>,
    /// By publisher, the checksums of the names of all its forgotten streams, if all are known.
    forgotten: BTreeMap<u64, BTreeSet<u32>>,
    /// Only stored snapshots have any.
    unused: BTreeSet<u64>,
}

/// More that the leader tells, and that decides nothing for the same reason. Snapshots got it later than [`Hints`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Records {
    /// By writer.
    pub(super) trails: BTreeMap<u64, Trail>,
    /// By publisher, and for those that were revoked by [`name_key`].
    last_trades_ns: BTreeMap<u64, u64>,
    /// By the publisher's name, until [`Streams::upgrade`].
    revoked: BTreeMap<String, OldRevoked>,
}

/// What stands for a forgotten stream's name.
pub(super) fn checksum(name: &str) -> u32 {
    crc32fast::hash(name.as_bytes())
}

/// What stands for a publisher's name among publishers' numbers, which have only 63 bits.
fn name_key(name: &str) -> u64 {
    1 << 63 | u64::from(checksum(name))
}

impl Streams {
    /// What snapshots hold since release 0.6.0.
    pub(super) fn later_fields(&self) -> impl Serialize {
        (&self.places, &self.last_notes, &self.revoked, &self.restores, self.recorded_from)
    }

    /// Returns the bytes after them.
    pub(super) fn read_later_fields<'a>(&mut self, mut bytes: &'a [u8]) -> postcard::Result<&'a [u8]> {
        ((self.places, self.last_notes, self.revoked, self.restores, self.recorded_from), bytes) =
            postcard::take_from_bytes(bytes)?;
        Ok(bytes)
    }

    /// Brings what a snapshot of release 0.5.0 or earlier holds into the present form. `has_lost_names` says that it knew of a
    /// restore that did.
    pub(super) fn upgrade(&mut self, has_lost_names: bool) {
        for (name, old) in std::mem::take(&mut self.records.revoked) {
            self.revoked.insert(name.clone(), old.upgrade(&name));
        }
        self.restores.is_whole =
            (has_lost_names || self.revoked.values().any(|it| it.has_unknown)).then_some(false);
        for record in Vec::from_iter(self.revoked.values().flat_map(|revoked| revoked.streams.clone())) {
            self.keep_beginning(&record);
        }
        // Release 0.4.0 and earlier ones did not record whether a stream that they forgot had a name.
        let is_older = |id, name: &u32| !self.twins.get(id).is_some_and(|twins| twins.knows(*name));
        let older =
            self.hints.forgotten.iter().filter(|(id, names)| names.iter().any(|name| is_older(id, name)));
        let marked = self.beginnings.iter().filter(|(_, kept)| kept.has_unnamed()).map(|(name, _)| name);
        for name in older.filter_map(|(id, _)| Some(&self.accounts.get(id)?.name)).chain(marked) {
            self.revoked.entry(name.clone()).or_default().has_unnamed = true;
        }
    }

    /// `open` is the epoch that takes trades.
    pub(crate) fn apply(&mut self, change: Change, open: Epoch) -> Result<(), String> {
        match change {
            Change::Record => self.record_from(open.next()),
            Change::Inherit { publisher, writer, record } => self.inherit(publisher, writer, *record)?,
            Change::Restore { index, findings } => self.restore(index, findings)?,
            Change::Repeat(began) if self.recorded_from.is_some_and(|first| first <= open) => {
                self.repeated = began
            }
            Change::Repeat(_) => {}
        }
        Ok(())
    }

    pub(crate) fn add_publisher(&mut self, name: String, id: u64) -> Result<(), String> {
        match self.accounts.iter().find(|(other, account)| **other == id || account.name == name) {
            Some((other, account)) if *other == id && account.name == name => Ok(()),
            Some((_, account)) => Err(format!("there is a publisher {:?} already", account.name)),
            None if self.accounts.len() >= MAX_PUBLISHERS => {
                Err(format!("there are {MAX_PUBLISHERS} publishers already"))
            }
            None => {
                self.accounts.insert(id, Account { name, forgot_a_stream: false });
                Ok(())
            }
        }
    }

    /// Whether it is known what earlier publishers of this name have published.
    pub(crate) fn remembers(&self, name: &str) -> bool {
        self.revoked.contains_key(name)
    }

    /// Admits a publisher in the place of one that the log does not remember. If recoveries have found every record, or
    /// may yet, that one has published nothing else.
    pub(crate) fn readmit_publisher(&mut self, name: String, id: u64) -> Result<(), String> {
        self.add_publisher(name.clone(), id)?;
        self.revoked.entry(name).or_default().has_unknown |= self.restores.is_whole != Some(true);
        Ok(())
    }

    pub(crate) fn revoke_publisher(&mut self, name: &str) -> Result<(), String> {
        let id = self.numbers().remove(name).ok_or_else(|| format!("there is no publisher {name:?}"))?;
        self.retire(id);
        self.accounts.remove(&id);
        self.amenders.remove(&id);
        let last_trade_ns = self.records.last_trades_ns.remove(&id);
        self.records.last_trades_ns.extend(last_trade_ns.map(|time_ns| (name_key(name), time_ns)));
        Ok(())
    }

    /// Ends a publisher's streams, and files them under its name.
    fn retire(&mut self, id: u64) {
        let records = Vec::from_iter(self.writers(id).into_iter().rev().map(|writer| self.remove(writer)));
        records.iter().for_each(|record| self.keep_beginning(record));
        let has_unknown = self.has_forgotten_unknown(id);
        let revoked = self.revoked.entry(self.accounts[&id].name.clone()).or_default();
        revoked.has_unknown |= has_unknown;
        revoked.forgotten.extend(self.hints.forgotten.remove(&id).into_iter().flatten());
        records.into_iter().for_each(|record| revoked.add(record));
        self.twins.remove(&id);
    }

    /// Of a writer that has a stream.
    fn remove(&mut self, writer: u64) -> Record {
        let record = self.record(writer);
        self.by_writer.remove(&writer);
        self.hints.fingerprints.remove(&writer);
        self.records.trails.remove(&writer);
        self.places.remove(&writer);
        self.last_notes.remove(&writer);
        record
    }

    /// Keeps how a stream began that has no writer any more.
    pub(super) fn keep_beginning(&mut self, record: &Record) {
        let (kept, trail) =
            (self.beginnings.entry(record.publisher.clone()).or_default(), &record.summary.trail);
        for stream in [checksum(&record.stream)].into_iter().chain(record.is_unnamed().then_some(UNNAMED)) {
            kept.add(trail.as_ref().map(Trail::beginning).unwrap_or_default(), stream);
        }
    }

    pub(crate) fn publishers(&self) -> Vec<String> {
        self.accounts.values().map(|account| account.name.clone()).collect()
    }

    pub(crate) fn allow_amending(&mut self, publisher: u64) -> Result<(), String> {
        self.account(publisher)?;
        self.amenders.insert(publisher);
        Ok(())
    }

    pub(crate) fn may_amend(&self, publisher: u64) -> Result<(), String> {
        self.account(publisher)?;
        self.amenders.contains(&publisher).then_some(()).ok_or_else(|| MAY_NOT_AMEND.into())
    }

    pub(crate) fn amenders(&self) -> Vec<String> {
        self.amenders.iter().map(|id| self.accounts[id].name.clone()).collect()
    }

    pub(crate) fn numbers(&self) -> BTreeMap<String, u64> {
        self.accounts.iter().map(|(id, account)| (account.name.clone(), *id)).collect()
    }

    /// By name, when each publisher, or a revoked one of the same name, last made a trade.
    pub(crate) fn last_trades_ns(&self) -> BTreeMap<String, u64> {
        let last = |id: u64| {
            let own = self.by_writer.values().filter(move |stream| stream.publisher == id);
            let acknowledged = || own.filter_map(|stream| Some(stream.acks.back()?.time_ns)).max();
            let inherited = || self.records.last_trades_ns.get(&name_key(&self.accounts[&id].name)).copied();
            self.records.last_trades_ns.get(&id).copied().or_else(acknowledged).or_else(inherited)
        };
        self.accounts.iter().filter_map(|(id, account)| Some((account.name.clone(), last(*id)?))).collect()
    }

    pub(super) fn forgotten_count(&self, publisher: u64) -> usize {
        self.hints.forgotten.get(&publisher).map_or(0, BTreeSet::len)
            + self.revoked_before(publisher).map_or(0, |revoked| revoked.forgotten.len())
    }

    /// Whether a stream of this name was forgotten.
    pub(super) fn is_forgotten(&self, publisher: u64, name: &str) -> bool {
        let is_twin = self.twins.get(&publisher).is_some_and(|twins| twins.rule_out(name));
        self.hints.forgotten.get(&publisher).is_some_and(|names| names.contains(&checksum(name)) && !is_twin)
            || self
                .revoked_before(publisher)
                .is_some_and(|revoked| revoked.forgotten.contains(&checksum(name)))
    }

    /// Whether an earlier release forgot streams of this publisher without keeping their names.
    pub(super) fn has_forgotten_unknown(&self, publisher: u64) -> bool {
        self.accounts[&publisher].forgot_a_stream && !self.hints.forgotten.contains_key(&publisher)
    }

    /// The streams of those who had this publisher's name.
    pub(super) fn revoked_before(&self, publisher: u64) -> Option<&Revoked> {
        self.revoked.get(&self.accounts.get(&publisher)?.name)
    }

    pub(crate) fn is_admitted(&self, publisher: u64) -> bool {
        self.accounts.contains_key(&publisher)
    }

    /// Of a publisher that is admitted.
    pub(super) fn publisher_name(&self, publisher: u64) -> &str {
        &self.accounts[&publisher].name
    }

    pub(super) fn account(&self, publisher: u64) -> Result<&Account, String> {
        self.accounts.get(&publisher).ok_or_else(|| REVOKED.into())
    }

    /// The stream, if `writer` still writes it for `publisher`.
    pub(crate) fn get(&self, publisher: u64, writer: u64) -> Result<&Stream, String> {
        self.account(publisher)?;
        let stream = self.by_writer.get(&writer).filter(|stream| stream.publisher == publisher);
        stream.ok_or_else(|| TAKEN_OVER.into())
    }

    /// Ends every stream, since the feed has other trades than these streams account for.
    pub(crate) fn retire_all(&mut self) {
        for id in self.numbers().into_values() {
            self.retire(id);
            self.hints.forgotten.insert(id, BTreeSet::new());
        }
        self.accounts.values_mut().for_each(|account| account.forgot_a_stream = true);
    }

    /// Who writes the publisher's stream of this name.
    pub(crate) fn writer_of(&self, publisher: u64, name: &str) -> Option<u64> {
        let named =
            self.by_writer.iter().find(|(_, stream)| stream.publisher == publisher && stream.name == name);
        named.map(|(writer, _)| *writer)
    }

    /// Whether a stream is known to have had this name.
    pub(crate) fn is_used(&self, publisher: u64, name: &str) -> bool {
        self.writer_of(publisher, name).is_some()
            || self.revoked_before(publisher).is_some_and(|revoked| revoked.get(name).is_some())
            || self.is_forgotten(publisher, name)
    }

    /// Of a writer that has a stream.
    pub(crate) fn summary(&self, writer: u64) -> Summary {
        Summary {
            rows: self.by_writer[&writer].next_row - 1,
            fingerprint: self.hints.fingerprints.get(&writer).copied(),
            trail: self.records.trails.get(&writer).cloned(),
        }
    }

    /// Those of a publisher's streams, the last used first.
    fn writers(&self, publisher: u64) -> Vec<u64> {
        let mut own =
            Vec::from_iter(self.by_writer.iter().filter(|(_, stream)| stream.publisher == publisher));
        own.sort_unstable_by_key(|(_, stream)| Reverse(stream.used));
        own.into_iter().map(|(writer, _)| *writer).collect()
    }

    /// The streams that a publisher can resume and whose names are wanted, the last used first.
    pub(crate) fn list(
        &self,
        publisher: u64,
        is_wanted: impl Fn(&str) -> bool,
    ) -> Result<Vec<Listed>, String> {
        self.account(publisher)?;
        let present = self.writers(publisher).into_iter().map(|writer| (writer, &self.by_writer[&writer]));
        let present = present.filter(|(_, stream)| is_wanted(&stream.name)).map(|(writer, stream)| Listed {
            name: stream.name.clone(),
            first_kept_row: stream.first_kept_row(),
            summary: self.summary(writer),
        });
        let earlier = self.revoked_before(publisher).into_iter().flat_map(|revoked| &revoked.streams);
        let earlier = earlier.filter(|record| is_wanted(&record.stream)).map(|record| Listed {
            name: record.stream.clone(),
            first_kept_row: record.summary.rows + 1,
            summary: record.summary.clone(),
        });
        Ok(present.chain(earlier).collect())
    }

    /// Whether the stream has been quiet for so long that others may soon push it out.
    pub(crate) fn is_fading(&self, stream: &Stream) -> bool {
        self.uses - stream.used >= MAX_STREAMS as u64 / 2
    }

    /// Gives a stream to a new writer, unless its writer is no longer `replaces`.
    pub(crate) fn open(&mut self, publisher: u64, open: Open, replaces: Option<u64>) -> Result<(), String> {
        let forgot_a_stream = self.account(publisher)?.forgot_a_stream;
        if open.mode == Mode::Reconnect || self.by_writer.contains_key(&open.writer) {
            return self.get(publisher, open.writer).map(drop);
        }
        if self.writer_of(publisher, &open.stream) != replaces {
            return Err(TAKEN_OVER.into());
        }
        let acks =
            replaces.and_then(|writer| Some(std::mem::take(&mut self.by_writer.get_mut(&writer)?.acks)));
        let (record, acks) = match (open.mode, replaces.map(|writer| self.remove(writer)).zip(acks)) {
            (Mode::Resume, Some(earlier)) => earlier,
            (Mode::Resume, None) if forgot_a_stream => {
                return Err("this stream may have been forgotten".into());
            }
            _ => Default::default(),
        };
        self.insert(publisher, open.writer, Record { stream: open.stream, ..record }, acks);
        Ok(())
    }

    fn inherit(&mut self, publisher: u64, writer: u64, record: Record) -> Result<(), String> {
        self.account(publisher)?;
        if self.by_writer.contains_key(&writer) {
            return self.get(publisher, writer).map(drop);
        }
        if self.writer_of(publisher, &record.stream).is_some() {
            return Err(TAKEN_OVER.into());
        }
        self.revoked.entry(record.publisher.clone()).or_default().take(&record.stream);
        self.insert(publisher, writer, record, VecDeque::new());
        Ok(())
    }

    fn insert(&mut self, publisher: u64, writer: u64, record: Record, acks: VecDeque<Ack>) {
        let Record { stream: name, summary: Summary { rows, fingerprint, trail }, place, .. } = record;
        let is_empty = rows == 0;
        self.hints
            .fingerprints
            .extend(fingerprint.or(is_empty.then(Fingerprint::default)).map(|it| (writer, it)));
        self.records.trails.extend(trail.or(is_empty.then(Trail::default)).map(|it| (writer, it)));
        self.places.extend(place.changed.map(|_| (writer, place)));
        self.uses += 1;
        let stream = Stream { publisher, name, next_row: rows + 1, acks, refusal: None, used: self.uses };
        self.by_writer.insert(writer, stream);
        self.trim(publisher);
    }

    /// Keeps a publisher's streams within their limits.
    fn trim(&mut self, publisher: u64) {
        let mut own: Vec<_> =
            self.by_writer.iter_mut().filter(|(_, stream)| stream.publisher == publisher).collect();
        own.sort_unstable_by_key(|(_, stream)| Reverse(stream.used));
        drop_oldest_acks(own.iter_mut().map(|(_, stream)| &mut stream.acks).collect());
        let Some(oldest) = own.get(MAX_STREAMS).map(|(writer, _)| **writer) else { return };
        let record = self.remove(oldest);
        self.keep_beginning(&record);
        if record.is_unnamed() {
            self.revoked.entry(record.publisher).or_default().has_unnamed = true;
        }
        let account = self.accounts.get_mut(&publisher).expect("only a publisher opens streams");
        if !std::mem::replace(&mut account.forgot_a_stream, true) {
            self.hints.forgotten.insert(publisher, BTreeSet::new());
        }
        if let Some(names) = self.hints.forgotten.get_mut(&publisher) {
            let twins = self.twins.entry(publisher).or_default();
            twins.add(&record.stream, names.insert(checksum(&record.stream)));
        }
    }

    /// Gives the writer's stream a batch that it [expects](Self::expecting). One with no rows gets no acknowledgement.
    pub(super) fn take(&mut self, writer: u64, rows: &Rows, note: &Note, ack: Ack) {
        let is_changed = self.take_note(writer, rows, note, Epoch(ack.epoch));
        if rows.count > 0 {
            self.by_writer.entry(writer).and_modify(|stream| stream.acknowledge(ack));
            self.hints.fingerprints.entry(writer).and_modify(|fingerprint| fingerprint.add(&rows.trades));
            self.records.trails.entry(writer).and_modify(|trail| trail.add(rows));
            self.records.last_trades_ns.insert(self.by_writer[&writer].publisher, ack.time_ns);
        }
        if is_changed {
            self.note_change(writer, Epoch(ack.epoch));
        }
    }

    /// The stream whose next rows these are. Any other batch is a repeat, follows a lost one, or comes
    /// from a writer that was replaced, and is ignored.
    pub(super) fn expecting(&mut self, writer: u64, first_row: u64) -> Option<&mut Stream> {
        let stream = self.by_writer.get_mut(&writer)?;
        self.uses += 1;
        stream.used = self.uses;
        (stream.next_row == first_row && stream.refusal.is_none()).then_some(stream)
    }
}

/// Leaves [`MAX_ACKS`] in all. Each stream keeps its last, which says when its rows are signed.
fn drop_oldest_acks(mut streams: Vec<&mut VecDeque<Ack>>) {
    let surplus = streams.iter().map(|acks| acks.len()).sum::<usize>().saturating_sub(MAX_ACKS);
    let front = |at: usize, acks: &VecDeque<Ack>| (acks.len() > 1).then(|| Reverse((acks[0].first_seq, at)));
    let mut fronts =
        BinaryHeap::from_iter(streams.iter().enumerate().filter_map(|(at, acks)| front(at, acks)));
    for _ in 0..surplus {
        let Some(Reverse((_, at))) = fronts.pop() else { break };
        streams[at].pop_front();
        fronts.extend(front(at, streams[at]));
    }
    streams.into_iter().filter(|acks| acks.len() == 1).for_each(VecDeque::shrink_to_fit);
}

impl Stream {
    /// Refuses to start a stream that has rows.
    pub(crate) fn admits(&self, mode: Mode) -> Result<(), Refusal> {
        match (mode, self.next_row - 1) {
            (Mode::New, rows @ 1..) => Err(Refusal::stream_at(&self.name, rows)),
            _ => Ok(()),
        }
    }

    /// The sequence number of a row whose acknowledgement is kept.
    pub(crate) fn seq_of(&self, row: u64) -> Option<u64> {
        let ack = self.acks.get(self.acks.partition_point(|ack| ack.end_row() <= row))?;
        Some(ack.first_seq + row.checked_sub(ack.first_row)?)
    }

    /// The acknowledgements of the rows before this are no longer kept.
    pub(crate) fn first_kept_row(&self) -> u64 {
        self.acks.front().map_or(self.next_row, |ack| ack.first_row)
    }

    fn acknowledge(&mut self, ack: Ack) {
        if self.acks.len() == KEPT_ACKS {
            self.acks.pop_front();
        }
        self.next_row = ack.end_row();
        self.acks.push_back(ack);
    }
}

#[cfg(test)]
mod tests;
