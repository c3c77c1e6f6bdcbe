//! Publishers and their streams: what makes a retried batch one trade with one acknowledgement.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use serde::{Deserialize, Serialize};
use tickproof_core::Epoch;
use tickproof_publisher::protocol::{
    Ack, KEPT_ACKS, Listed, MAX_STREAM_NAME_BYTES, Mode, Open, Refusal, Rows, Source, Summary, Survey,
};
use tickproof_publisher::{Beginning, FileName, Fingerprint, Trail, is_unnamed};

use super::beginnings::{Beginnings, UNNAMED, from_log};
use super::places::Place;
use super::repeats::Repeats;
use super::revoked::Revoked;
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

/// This many checksums are kept of the others' names. Beyond that, a publisher of that name starts no stream.
const MAX_FORGOTTEN: usize = 1 << 20;

const TAKEN_OVER: &str = "another process has opened this stream since";

const REVOKED: &str = "this publisher is unknown or revoked. Recovering a restored exchange also revokes its \
    publishers. The operator makes a new file with `tickproof publishers add`";

const MAY_NOT_AMEND: &str = "this publisher may not amend trades. The operator makes a file for one \
    that may with `tickproof publishers add NAME --may-amend`";

const RESTORED: &str = "the exchange was restored from a copy that is older than the feed, so it cannot know which \
    rows this publisher published since, under any stream's name. Look in the feed for what is missing, and start a \
    stream of a new name with that, without resuming. Only a publisher of a new name, which the operator makes with \
    `tickproof publishers add`, can start streams by resuming them";

pub(super) const START_THE_REST: &str = "look at the feed's last trades, and start a stream of a new name with the rows that it lacks, without resuming";

/// A name that no stream has now, but under which rows may have been published.
pub(super) struct Past {
    /// The name is known to have been used. Otherwise the record of names is incomplete.
    pub(super) is_certain: bool,
    pub(super) why_not_resumed: String,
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
    #[serde(skip)]
    pub(super) repeats: Repeats,
    /// By publisher, for the names in [`Hints::forgotten`].
    #[serde(skip)]
    pub(super) twins: BTreeMap<u64, Twins>,
    /// By writer.
    #[serde(skip)]
    pub(super) places: BTreeMap<u64, Place>,
    /// See [`Self::last_note`].
    #[serde(skip)]
    pub(super) last_notes: BTreeMap<u64, (u64, Epoch)>,
}

/// What the leader tells publishers. It decides nothing when the log is applied, since a node that started
/// from a snapshot of version 1 knows less than one that did not.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Hints {
    /// By writer.
    fingerprints: BTreeMap<u64, Fingerprint>,
    /// By publisher, the checksums of the names of all its forgotten streams, if all are known.
    forgotten: BTreeMap<u64, BTreeSet<u32>>,
    /// The publishers whose streams were forgotten in a restore.
    restored: BTreeSet<u64>,
}

/// More that the leader tells, and that decides nothing for the same reason. Snapshots got it later than [`Hints`].
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Records {
    /// By writer.
    pub(super) trails: BTreeMap<u64, Trail>,
    /// By publisher, and for those that were revoked by [`name_key`].
    last_trades_ns: BTreeMap<u64, u64>,
    /// By the publisher's name.
    pub(super) revoked: BTreeMap<String, Revoked>,
}

/// What stands for a forgotten stream's name.
pub(super) fn checksum(name: &str) -> u32 {
    crc32fast::hash(name.as_bytes())
}

/// What stands for a publisher's name among publishers' numbers, which have only 63 bits.
fn name_key(name: &str) -> u64 {
    1 << 63 | u64::from(checksum(name))
}

/// Those of a forgotten stream's name, and of the hash of trades in it.
pub(super) fn checksums(name: &str) -> Vec<u32> {
    aliases(name).map(checksum).collect()
}

fn aliases(name: &str) -> impl Iterator<Item = &str> {
    FileName::parse(name).map(|file| file.trades).into_iter().chain([name])
}

impl Streams {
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
        self.records.revoked.contains_key(name)
    }

    /// Admits a publisher in the place of one that a restore has lost.
    pub(crate) fn readmit_publisher(&mut self, name: String, id: u64) -> Result<(), String> {
        self.add_publisher(name.clone(), id)?;
        self.records.revoked.entry(name).or_default().forget();
        Ok(())
    }

    pub(crate) fn revoke_publisher(&mut self, name: &str) -> Result<(), String> {
        let id = self.numbers().remove(name).ok_or_else(|| format!("there is no publisher {name:?}"))?;
        self.keep_names(id);
        self.accounts.remove(&id);
        self.amenders.remove(&id);
        self.by_writer.retain(|_, stream| stream.publisher != id);
        self.hints.fingerprints.retain(|writer, _| self.by_writer.contains_key(writer));
        self.records.trails.retain(|writer, _| self.by_writer.contains_key(writer));
        self.places.retain(|writer, _| self.by_writer.contains_key(writer));
        self.last_notes.retain(|writer, _| self.by_writer.contains_key(writer));
        let last_trade_ns = self.records.last_trades_ns.remove(&id);
        self.records.last_trades_ns.extend(last_trade_ns.map(|time_ns| (name_key(name), time_ns)));
        self.hints.restored.remove(&id);
        Ok(())
    }

    /// Files a publisher's streams under its name, where they outlast it and them.
    fn keep_names(&mut self, id: u64) {
        let streams = Vec::from_iter(self.list(id));
        for Listed { name, summary, .. } in &streams {
            self.keep_trail(id, name, summary.trail.as_ref());
        }
        self.twins.remove(&id);
        let account = &self.accounts[&id];
        let forgotten = self.hints.forgotten.remove(&id).or((!account.forgot_a_stream).then(BTreeSet::new));
        self.records.revoked.entry(account.name.clone()).or_default().add(streams, forgotten);
    }

    /// Keeps how a stream began that is about to be forgotten.
    fn keep_trail(&mut self, publisher: u64, name: &str, trail: Option<&Trail>) {
        for stream in [checksum(name)].into_iter().chain(is_unnamed(name).then_some(UNNAMED)) {
            self.keep_beginnings(publisher, stream, trail.map(Trail::beginning));
        }
    }

    fn keep_beginnings(
        &mut self,
        publisher: u64,
        stream: u32,
        beginnings: impl IntoIterator<Item = Beginning>,
    ) {
        let kept = self.beginnings.entry(self.accounts[&publisher].name.clone()).or_default();
        beginnings.into_iter().for_each(|beginning| kept.add(beginning, stream));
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

    /// The leader's decision on an [`Open`]: the mode to log it in, or why it is refused. Applying the log decides none
    /// of this, so the logs of releases with other rules replay as they ran.
    pub(crate) fn may_open(&self, publisher: u64, open: &Open) -> Result<Mode, Refusal> {
        self.account(publisher)?;
        if open.stream.len() > MAX_STREAM_NAME_BYTES {
            return Err("the stream's name is too long".into());
        }
        if open.mode == Mode::Reconnect {
            return Ok(Mode::Reconnect);
        }
        if let Some(writer) = self.writer_of(publisher, &open.stream) {
            // An empty stream may have rows on their way, which starting it anew would leave uncounted.
            return self.by_writer[&writer].admits(open.mode).map(|()| Mode::Resume);
        }
        let is_of_a_file = FileName::parse(&open.stream).is_some();
        match (open.mode, self.past(publisher, &open.stream)) {
            (Mode::Resume, Some(past)) => Err(past.why_not_resumed.into()),
            (_, Some(past)) if past.is_certain => {
                Err(Refusal::stream_exists("a stream of this name has been published before"))
            }
            (_, Some(_)) if is_of_a_file => {
                Err(Refusal::stream_exists("this file may have been published before"))
            }
            _ if self.forgotten_count(publisher) >= MAX_FORGOTTEN => Err(format!(
                "it can remember no more names of this publisher's streams, since it has {MAX_FORGOTTEN}. The operator \
                 makes a publisher of a new name with `tickproof publishers add`"
            ).into()),
            _ => Ok(Mode::New),
        }
    }

    /// Whether release 0.4.0 or an earlier one forgot the stream with this checksum, and with it whether it had a name.
    pub(super) fn may_have_been_unnamed(&self, publisher: u64, stream: u32) -> bool {
        self.hints.forgotten.get(&publisher).is_some_and(|names| names.contains(&stream))
            && !self.twins.get(&publisher).is_some_and(|twins| twins.knows(stream))
    }

    fn forgotten_count(&self, publisher: u64) -> usize {
        self.hints.forgotten.get(&publisher).map_or(0, BTreeSet::len)
            + self.revoked_before(publisher).map_or(0, Revoked::forgotten_count)
    }

    /// `None` if no stream that is gone can have had this name.
    pub(super) fn past(&self, publisher: u64, name: &str) -> Option<Past> {
        let is_twin = self.twins.get(&publisher).is_some_and(|twins| twins.rule_out(name));
        let forgotten =
            self.hints.forgotten.get(&publisher).map(|names| names.contains(&checksum(name)) && !is_twin);
        let revoked = self.revoked_before(publisher).and_then(|revoked| revoked.past(name));
        if !self.accounts.get(&publisher)?.forgot_a_stream || forgotten == Some(false) {
            return revoked;
        }
        let is_certain = forgotten == Some(true) || revoked.is_some_and(|past| past.is_certain);
        Some(Past { is_certain, why_not_resumed: self.why_forgotten(publisher) })
    }

    fn why_forgotten(&self, publisher: u64) -> String {
        match self.hints.restored.contains(&publisher) {
            true => RESTORED.into(),
            false => format!(
                "this stream is not among the publisher's last {MAX_STREAMS}, so it cannot be resumed; {START_THE_REST}"
            ),
        }
    }

    /// The streams of those who had this publisher's name.
    fn revoked_before(&self, publisher: u64) -> Option<&Revoked> {
        self.records.revoked.get(&self.accounts.get(&publisher)?.name)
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
        stream.ok_or_else(|| match self.hints.restored.contains(&publisher) {
            true => format!("either {TAKEN_OVER}, or {RESTORED}"),
            false => TAKEN_OVER.into(),
        })
    }

    /// The feed has trades that these streams do not account for, under any name.
    pub(super) fn forget_all(&mut self) {
        self.numbers().into_values().for_each(|id| self.keep_names(id));
        self.by_writer.clear();
        self.records.trails.clear();
        self.places.clear();
        self.last_notes.clear();
        self.accounts.values_mut().for_each(|account| account.forgot_a_stream = true);
        self.records.revoked.values_mut().for_each(Revoked::forget);
        self.hints = Hints { restored: self.accounts.keys().copied().collect(), ..Hints::default() };
    }

    /// Who writes the publisher's stream of this name.
    pub(crate) fn writer_of(&self, publisher: u64, name: &str) -> Option<u64> {
        let named =
            self.by_writer.iter().find(|(_, stream)| stream.publisher == publisher && stream.name == name);
        named.map(|(writer, _)| *writer)
    }

    /// Whether nothing can have been published under this name.
    pub(super) fn is_unused(&self, publisher: u64, name: &str) -> bool {
        self.writer_of(publisher, name).is_none() && self.past(publisher, name).is_none()
    }

    /// Of a writer that has a stream.
    pub(crate) fn summary(&self, writer: u64) -> Summary {
        Summary {
            rows: self.by_writer[&writer].next_row - 1,
            fingerprint: self.hints.fingerprints.get(&writer).copied(),
            trail: self.records.trails.get(&writer).cloned(),
        }
    }

    /// The last used first.
    fn list(&self, publisher: u64) -> impl Iterator<Item = Listed> {
        let mut own =
            Vec::from_iter(self.by_writer.iter().filter(|(_, stream)| stream.publisher == publisher));
        own.sort_unstable_by_key(|(_, stream)| Reverse(stream.used));
        own.into_iter().map(|(writer, stream)| Listed {
            name: stream.name.clone(),
            first_kept_row: stream.first_kept_row(),
            summary: self.summary(*writer),
        })
    }

    pub(crate) fn survey(
        &self,
        publisher: u64,
        mut names: Vec<String>,
        source: &Source,
    ) -> Result<Survey, String> {
        self.account(publisher)?;
        names.retain(|name| !self.is_unused(publisher, name));
        let revoked = self.revoked_before(publisher).into_iter().flat_map(|revoked| revoked.streams.clone());
        let streams = Vec::from_iter(self.list(publisher).chain(revoked));
        let alike = self.alike(publisher, source, &streams);
        Ok(Survey { streams, used: names, alike: Some(alike), objection: None })
    }

    /// Whether the stream has been quiet for so long that others may soon push it out.
    pub(crate) fn is_fading(&self, stream: &Stream) -> bool {
        self.uses - stream.used >= MAX_STREAMS as u64 / 2
    }

    /// Gives a stream to a new writer, unless its writer is no longer `replaces`.
    pub(crate) fn open(&mut self, publisher: u64, open: Open, replaces: Option<u64>) -> Result<(), String> {
        let forgot_a_stream = self.account(publisher)?.forgot_a_stream;
        if let Some(Source { beginnings, stream: Some(stream) }) = from_log(&open) {
            self.keep_beginnings(publisher, checksum(&stream), beginnings);
        }
        if open.mode == Mode::Reconnect || self.by_writer.contains_key(&open.writer) {
            return self.get(publisher, open.writer).map(drop);
        }
        if self.writer_of(publisher, &open.stream) != replaces {
            return Err(TAKEN_OVER.into());
        }
        let fingerprint = replaces.and_then(|writer| self.hints.fingerprints.remove(&writer));
        let trail = replaces.and_then(|writer| self.records.trails.remove(&writer));
        let place = replaces.and_then(|writer| self.places.remove(&writer));
        self.places.extend(place.filter(|_| open.mode == Mode::Resume).map(|place| (open.writer, place)));
        replaces.map(|writer| self.last_notes.remove(&writer));
        let (next_row, acks) = match (open.mode, replaces.and_then(|writer| self.by_writer.remove(&writer))) {
            (Mode::Resume, Some(earlier)) => (earlier.next_row, earlier.acks),
            (Mode::Resume, None) if forgot_a_stream => return Err(self.why_forgotten(publisher)),
            _ => (1, VecDeque::new()),
        };
        let fingerprint = if next_row == 1 { Some(Fingerprint::default()) } else { fingerprint };
        self.hints.fingerprints.extend(fingerprint.map(|fingerprint| (open.writer, fingerprint)));
        let trail = if next_row == 1 { Some(Trail::default()) } else { trail };
        self.records.trails.extend(trail.map(|trail| (open.writer, trail)));
        self.uses += 1;
        let stream = Stream { publisher, name: open.stream, next_row, acks, refusal: None, used: self.uses };
        self.by_writer.insert(open.writer, stream);
        self.trim(publisher);
        Ok(())
    }

    /// Keeps a publisher's streams within their limits.
    fn trim(&mut self, publisher: u64) {
        let mut own: Vec<_> =
            self.by_writer.iter_mut().filter(|(_, stream)| stream.publisher == publisher).collect();
        own.sort_unstable_by_key(|(_, stream)| Reverse(stream.used));
        drop_oldest_acks(own.iter_mut().map(|(_, stream)| &mut stream.acks).collect());
        let Some((oldest, stream)) = own.get(MAX_STREAMS) else { return };
        let (oldest, name) = (**oldest, stream.name.clone());
        self.by_writer.remove(&oldest);
        self.hints.fingerprints.remove(&oldest);
        self.places.remove(&oldest);
        self.last_notes.remove(&oldest);
        let trail = self.records.trails.remove(&oldest);
        self.keep_trail(publisher, &name, trail.as_ref());
        let account = self.accounts.get_mut(&publisher).expect("only a publisher opens streams");
        if !std::mem::replace(&mut account.forgot_a_stream, true) {
            self.hints.forgotten.insert(publisher, BTreeSet::new());
        }
        if let Some(names) = self.hints.forgotten.get_mut(&publisher) {
            let twins = self.twins.entry(publisher).or_default();
            aliases(&name).for_each(|name| twins.add(name, names.insert(checksum(name))));
        }
    }

    /// Notes the rows that the writer's stream takes.
    pub(super) fn took(&mut self, writer: u64, rows: &Rows, ack: Ack) {
        self.by_writer.entry(writer).and_modify(|stream| stream.record(ack));
        self.hints.fingerprints.entry(writer).and_modify(|fingerprint| fingerprint.add(&rows.trades));
        self.records.trails.entry(writer).and_modify(|trail| trail.add(rows));
        self.records.last_trades_ns.insert(self.by_writer[&writer].publisher, ack.time_ns);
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
            (Mode::New, rows @ 1..) => {
                Err(Refusal::stream_exists(&format!("the stream {:?} is at row {rows}", self.name)))
            }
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

    pub(super) fn record(&mut self, ack: Ack) {
        if self.acks.len() == KEPT_ACKS {
            self.acks.pop_front();
        }
        self.next_row = ack.end_row();
        self.acks.push_back(ack);
    }
}

#[cfg(test)]
mod tests {
    use tickproof_core::{Price, Qty, Side, Submission};
    use tickproof_publisher::TradeBatch;
    use tickproof_publisher::protocol::Alike;

    use super::*;
    use crate::ledger::{Ledger, to_log};

    fn open(streams: &mut Streams, name: &str, writer: u64, mode: Mode) -> Result<u64, String> {
        let replaces = streams.writer_of(1, name);
        streams.open(1, Open { stream: name.into(), writer, mode, first_unseen_row: 1 }, replaces)?;
        Ok(streams.get(1, writer)?.next_row)
    }

    fn publish(streams: &mut Streams, writer: u64, first_row: u64) -> bool {
        let ack = Ack { first_row, count: 1, first_seq: streams.uses, time_ns: 0, epoch: 0 };
        streams.expecting(writer, first_row).map(|stream| stream.record(ack)).is_some()
    }

    fn file(hash: u64, rest: &str) -> String {
        format!("file-{hash:032x}{rest}")
    }

    fn with_a_publisher() -> Streams {
        let mut streams = Streams::default();
        streams.add_publisher("desk".into(), 1).unwrap();
        streams
    }

    #[test]
    fn only_the_next_rows_of_the_latest_writer_count() {
        let mut streams = with_a_publisher();
        assert_eq!(open(&mut streams, "a", 10, Mode::New), Ok(1));
        assert_eq!([1, 1, 3, 2].map(|row| publish(&mut streams, 10, row)), [true, false, false, true]);
        assert_eq!(open(&mut streams, "a", 10, Mode::New), Ok(3), "a repeated request starts nothing anew");
        assert_eq!(open(&mut streams, "a", 11, Mode::Resume), Ok(3));
        assert!(!publish(&mut streams, 10, 3));
        assert!(open(&mut streams, "a", 10, Mode::Reconnect).is_err());
        assert_eq!(open(&mut streams, "a", 12, Mode::New), Ok(1));
    }

    /// So no later release can tell which streams a publisher had when release 0.2.0 revoked it.
    #[test]
    fn the_fields_of_release_0_2_keep_no_trace_of_a_revoked_publisher_s_names() {
        let snapshot = |name| {
            let mut streams = with_rows_in(name);
            streams.revoke_publisher("desk").unwrap();
            postcard::to_stdvec(&(&streams, &streams.hints)).unwrap()
        };
        assert_eq!(snapshot("monday"), snapshot("tuesday"));
    }

    #[test]
    fn an_opening_that_another_has_overtaken_changes_nothing() {
        let mut streams = with_a_publisher();
        let late = Open { stream: "a".into(), writer: 10, mode: Mode::New, first_unseen_row: 1 };
        let replaces = streams.writer_of(1, "a");
        assert_eq!(open(&mut streams, "a", 11, Mode::Resume), Ok(1));
        assert!(publish(&mut streams, 11, 1));
        assert!(streams.open(1, late, replaces).is_err());
        assert!(publish(&mut streams, 11, 2));
    }

    #[test]
    fn state_is_bounded_and_a_forgotten_stream_is_not_published_again() {
        let mut streams = with_a_publisher();
        for writer in 0..=MAX_STREAMS as u64 {
            assert_eq!(open(&mut streams, &writer.to_string(), writer, Mode::Resume), Ok(1));
            assert!(publish(&mut streams, writer, 1));
        }
        assert!((2..5000).all(|row| publish(&mut streams, MAX_STREAMS as u64, row)));
        assert_eq!(streams.by_writer.len(), MAX_STREAMS);
        let acks: usize = streams.by_writer.values().map(|stream| stream.acks.len()).sum();
        assert_eq!(acks, KEPT_ACKS + MAX_STREAMS - 1);
        assert!(open(&mut streams, "0", 5000, Mode::Resume).is_err());
        assert_eq!(open(&mut streams, "1", 5001, Mode::Resume), Ok(2));
        assert_eq!(["0", "1", "new"].map(|name| streams.is_unused(1, name)), [false, false, true]);
    }

    #[test]
    fn the_oldest_acknowledgements_go_first_and_never_a_stream_s_last() {
        let mut streams = with_a_publisher();
        open(&mut streams, "live", 1000, Mode::New).unwrap();
        for writer in 0..100 {
            open(&mut streams, &writer.to_string(), writer, Mode::New).unwrap();
            assert!((1..=KEPT_ACKS as u64).all(|row| publish(&mut streams, writer, row)));
        }
        assert!((1..=5).all(|row| publish(&mut streams, 1000, row)));
        (2000..2100).for_each(|writer| _ = open(&mut streams, &writer.to_string(), writer, Mode::New));
        assert_eq!(streams.by_writer.values().map(|stream| stream.acks.len()).sum::<usize>(), MAX_ACKS);
        assert_eq!([0, 99, 1000].map(|writer| streams.by_writer[&writer].acks.len()), [1, KEPT_ACKS, 5]);
    }

    #[test]
    fn a_forgotten_file_s_hash_is_not_taken_for_unused() {
        let mut streams = with_a_publisher();
        for writer in 0..=MAX_STREAMS as u64 {
            open(&mut streams, &file(writer, "~title"), writer, Mode::New).unwrap();
        }
        assert_eq!(
            [file(0, "~title"), file(0, ""), file(1, "")].map(|name| streams.is_unused(1, &name)),
            [false, false, true]
        );
    }

    fn with_rows_in(name: &str) -> Streams {
        let mut streams = with_a_publisher();
        open(&mut streams, name, 5000, Mode::New).unwrap();
        assert!(publish(&mut streams, 5000, 1));
        streams
    }

    fn may_open(streams: &Streams, name: &str, mode: Mode) -> Result<Mode, String> {
        let open = Open { stream: name.into(), writer: 9000, mode, first_unseen_row: 1 };
        streams.may_open(streams.numbers()["desk"], &open).map_err(|refusal| refusal.reason)
    }

    fn readmit(streams: &mut Streams) {
        streams.revoke_publisher("desk").unwrap();
        streams.add_publisher("desk".into(), 1).unwrap();
    }

    fn crowd_out(streams: &mut Streams) {
        (0..MAX_STREAMS as u64).for_each(|writer| _ = open(streams, &writer.to_string(), writer, Mode::New));
    }

    #[test]
    fn a_stream_that_release_0_4_forgot_is_known_by_its_first_eight_rows() {
        let (mut streams, [whole, short]) =
            (with_rows_in("monday"), [&[1, 2, 3, 4][..], &[5]].map(Beginning::new));
        streams.keep_beginnings(1, checksum("monday"), [whole, short]);
        crowd_out(&mut streams);
        assert!(!streams.forgot_unnamed(1, &[], whole));
        // That release's snapshots have no such field.
        streams.twins.clear();
        let others = [short, Beginning::new(&[1]), Beginning::new(&[1, 2, 3, 5])];
        assert!(streams.forgot_unnamed(1, &[], whole));
        assert!(others.into_iter().all(|first| !streams.forgot_unnamed(1, &[], first)));
        streams.add_publisher("other".into(), 2).unwrap();
        assert!(streams.forgot_unnamed(2, &[], whole));
    }

    #[test]
    fn so_is_an_unnamed_one_whose_publisher_that_release_revoked() {
        let mut batch = TradeBatch::default();
        batch.push(&Submission {
            symbol: "TIN",
            price: Price(1),
            qty: Qty(1),
            side: Side::Buy,
            reference: "",
        });
        let rows = batch.into_rows(1);
        for (name, is_known) in [("pipe-00000000000000aa", true), ("monday", false)] {
            let mut streams = with_rows_in(name);
            streams.took(5000, &rows, Ack { first_row: 1, count: 1, first_seq: 1, time_ns: 0, epoch: 0 });
            streams.revoke_publisher("desk").unwrap();
            // That release marked no beginning as an unnamed stream's.
            streams.beginnings.clear();
            streams.add_publisher("other".into(), 2).unwrap();
            assert_eq!(streams.forgot_unnamed(2, &[], Beginning::of(&rows)), is_known);
        }
    }

    /// Small named batches of that release left the same record, and recur by chance.
    #[test]
    #[should_panic(expected = "its rows are signed twice")]
    fn known_issue_so_is_a_shorter_unnamed_one() {
        let (name, first) = ("pipe-00000000000000aa", Beginning::new(&[5]));
        let mut streams = with_rows_in(name);
        streams.keep_beginnings(1, checksum(name), [first]);
        crowd_out(&mut streams);
        streams.twins.clear();
        assert!(streams.forgot_unnamed(1, &[], first), "its rows are signed twice");
    }

    #[test]
    fn a_name_with_rows_is_never_started_again_whatever_befalls_its_record() {
        let events: [fn(&mut Streams); 4] = [|_| {}, readmit, crowd_out, Streams::forget_all];
        for (first, second) in
            events.iter().flat_map(|first| events.iter().map(move |second| (first, second)))
        {
            let mut streams = with_rows_in("monday");
            first(&mut streams);
            second(&mut streams);
            assert!(
                may_open(&streams, "monday", Mode::New).unwrap_err().ends_with("cannot be started again")
            );
            assert_ne!(may_open(&streams, "monday", Mode::Resume), Ok(Mode::New));
            assert_eq!(may_open(&streams, "tuesday", Mode::New), Ok(Mode::New));
        }
    }

    #[test]
    fn how_a_stream_began_is_known_whatever_befalls_its_record() {
        let mut batch = TradeBatch::default();
        batch.push(&Submission {
            symbol: "TIN",
            price: Price(1),
            qty: Qty(1),
            side: Side::Buy,
            reference: "",
        });
        let (rows, text) = (batch.into_rows(1), Beginning::new(&[7, 8]));
        let restart = |streams: &mut Streams| {
            let ledger = Ledger { streams: streams.clone(), ..Ledger::default() };
            *streams = Ledger::decode(&ledger.encode().unwrap()).unwrap().streams;
        };
        let events: [fn(&mut Streams); 5] = [|_| {}, restart, readmit, crowd_out, Streams::forget_all];
        for pair in events.iter().flat_map(|first| events.iter().map(move |second| [first, second])) {
            let mut streams = with_rows_in("monday");
            let source = Source { beginnings: [text, Beginning::default()], stream: Some("monday".into()) };
            streams.open(1, to_log(&source, 6000), None).unwrap_err();
            streams.took(5000, &rows, Ack { first_row: 1, count: 1, first_seq: 1, time_ns: 0, epoch: 0 });
            let trades = streams.summary(5000).trail.unwrap().beginning();
            pair.iter().for_each(|event| event(&mut streams));
            let is_known = |beginning| {
                let source = Source { beginnings: [beginning; 2], stream: None };
                streams.survey(1, Vec::new(), &source).unwrap().alike.unwrap() != Alike::default()
            };
            assert!(is_known(trades));
            let texts = [&[7][..], &[7, 8], &[7, 8, 9], &[7, 9], &[8], &[]].map(Beginning::new);
            assert_eq!(texts.map(is_known), [true, true, true, false, false, false]);
        }
    }

    #[test]
    fn rows_that_overtake_a_second_start_are_counted_and_get_it_refused() {
        let mut streams = with_a_publisher();
        open(&mut streams, "a", 10, Mode::New).unwrap();
        let logged = may_open(&streams, "a", Mode::New).unwrap();
        assert!(publish(&mut streams, 10, 1));
        assert_eq!(open(&mut streams, "a", 11, logged), Ok(2));
        assert!(streams.get(1, 11).unwrap().admits(Mode::New).is_err());
    }

    #[test]
    fn resuming_starts_a_stream_of_any_new_name() {
        let mut streams = with_rows_in("plumless");
        crowd_out(&mut streams);
        assert_eq!(checksum("plumless"), checksum("buckeroo"));
        for name in ["file-eu", &file(0, ""), "buckeroo"] {
            assert_eq!(may_open(&streams, name, Mode::Resume), Ok(Mode::New));
        }
        assert!(may_open(&streams, "plumless", Mode::New).is_err());
    }

    #[test]
    fn a_file_needs_a_name_once_a_restore_has_lost_the_record() {
        for events in [[readmit, Streams::forget_all], [Streams::forget_all, readmit]] {
            let mut streams = with_a_publisher();
            events.iter().for_each(|event| event(&mut streams));
            assert!(may_open(&streams, &file(0, ""), Mode::New).is_err());
        }
    }

    /// The leader decides, and other openings may be logged before this one.
    #[test]
    fn a_new_name_is_known_to_be_unused_before_any_is_forgotten() {
        assert!(with_a_publisher().is_unused(1, "new"));
    }

    #[test]
    fn forgotten_names_are_bounded_and_no_stream_is_then_started() {
        let mut streams = with_rows_in("monday");
        crowd_out(&mut streams);
        streams.hints.forgotten.get_mut(&1).unwrap().extend(2..MAX_FORGOTTEN as u32);
        assert_eq!(may_open(&streams, "one more", Mode::Resume), Ok(Mode::New));
        open(&mut streams, "one more", 6000, Mode::New).unwrap();
        for event in [|_: &mut Streams| {}, readmit] {
            event(&mut streams);
            assert!(
                may_open(&streams, "monday", Mode::New).unwrap_err().ends_with("cannot be started again")
            );
            assert!(
                may_open(&streams, "new", Mode::Resume).unwrap_err().contains("can remember no more names")
            );
        }
    }
}
