//! Publishers and their streams: what makes a retried batch one trade with one acknowledgement.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};

use serde::{Deserialize, Serialize};
use tickproof_publisher::protocol::{
    Ack, FAMILY_END, KEPT_ACKS, Listed, MAX_STREAM_NAME_BYTES, Mode, Open, Rows, Summary, Survey, is_family,
};
use tickproof_publisher::{Fingerprint, Trail};

use super::revoked::Revoked;

/// Publishers at one time. With the limits below, it bounds the replicated state.
const MAX_PUBLISHERS: usize = 128;

/// Streams that a publisher may run at once.
pub(crate) const MAX_LIVE_STREAMS: usize = 64;

/// Of a publisher's acknowledgements, this many of the newest are kept: all that its running streams can have, and a
/// quarter as many again for those that have been interrupted.
const MAX_ACKS: usize = (MAX_LIVE_STREAMS + MAX_LIVE_STREAMS / 4) * KEPT_ACKS;

/// Of its streams, this many of the most recently used keep their row count, so that resuming them repeats nothing.
pub(super) const MAX_STREAMS: usize = 1024;

/// This many checksums are kept of the others' names. Beyond that, no name can be shown to be new.
pub(super) const MAX_FORGOTTEN: usize = 1 << 20;

const TAKEN_OVER: &str = "another process has opened this stream since";

const RESTORED: &str = "the exchange was restored from a copy that is older than the feed, so it cannot know which \
    rows this publisher published since, under any stream's name. Look in the feed for what is missing, and publish \
    that and all later streams as a new publisher, which the operator makes with `tickproof publishers add`";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Stream {
    publisher: u64,
    name: String,
    pub(crate) next_row: u64,
    /// The last acknowledgements, in order. They are due once their epochs are signed.
    pub(crate) acks: VecDeque<Ack>,
    /// Why the stream takes no more rows from this writer.
    pub(crate) refusal: Option<String>,
    /// Orders streams by their last use.
    used: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Account {
    name: String,
    /// Once a stream is forgotten, an unknown name no longer proves that nothing was published under it.
    forgot_a_stream: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Streams {
    accounts: BTreeMap<u64, Account>,
    by_writer: BTreeMap<u64, Stream>,
    uses: u64,
    #[serde(skip)]
    pub(super) hints: Hints,
    #[serde(skip)]
    pub(super) records: Records,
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
    trails: BTreeMap<u64, Trail>,
    /// By publisher.
    last_trades_ns: BTreeMap<u64, u64>,
    /// By the publisher's name.
    revoked: BTreeMap<String, Revoked>,
}

/// What stands for a forgotten stream's name.
pub(super) fn checksum(name: &str) -> u32 {
    crc32fast::hash(name.as_bytes())
}

/// Only the names that `publish` gives to files have one.
fn family(name: &str) -> Option<&str> {
    name.split_once(FAMILY_END).map(|(family, _)| family).filter(|family| is_family(family))
}

/// Those of a forgotten stream's name, of its family, and of its [opening](Trail::opening).
pub(super) fn checksums(name: &str, trail: Option<&Trail>) -> [u32; 3] {
    let opening = trail.and_then(Trail::opening);
    [Some(name), family(name), opening.as_deref()].map(|other| checksum(other.unwrap_or(name)))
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
        let removed = self.accounts.extract_if(.., |_, account| account.name == name).next();
        let (id, account) = removed.ok_or_else(|| format!("there is no publisher {name:?}"))?;
        let forgotten = self.hints.forgotten.remove(&id).or((!account.forgot_a_stream).then(BTreeSet::new));
        let streams = self.list(id).collect();
        self.records.revoked.entry(account.name).or_default().add(streams, forgotten);
        self.by_writer.retain(|_, stream| stream.publisher != id);
        self.hints.fingerprints.retain(|writer, _| self.by_writer.contains_key(writer));
        self.records.trails.retain(|writer, _| self.by_writer.contains_key(writer));
        self.records.last_trades_ns.remove(&id);
        self.hints.restored.remove(&id);
        Ok(())
    }

    pub(crate) fn publishers(&self) -> Vec<String> {
        self.accounts.values().map(|account| account.name.clone()).collect()
    }

    pub(crate) fn numbers(&self) -> BTreeMap<String, u64> {
        self.accounts.iter().map(|(id, account)| (account.name.clone(), *id)).collect()
    }

    /// By name, when each publisher last made a trade.
    pub(crate) fn last_trades_ns(&self) -> BTreeMap<String, u64> {
        let last = |id: u64| {
            let own = self.by_writer.values().filter(move |stream| stream.publisher == id);
            let acknowledged = || own.filter_map(|stream| Some(stream.acks.back()?.time_ns)).max();
            self.records.last_trades_ns.get(&id).copied().or_else(acknowledged)
        };
        self.accounts.iter().filter_map(|(id, account)| Some((account.name.clone(), last(*id)?))).collect()
    }

    /// Checks what can be checked before an [`Open`] takes room in the log.
    pub(crate) fn may_open(&self, publisher: u64, open: &Open) -> Result<(), String> {
        self.account(publisher)?;
        if open.stream.len() > MAX_STREAM_NAME_BYTES {
            return Err("the stream's name is too long".into());
        }
        let writer = self.writer_of(publisher, &open.stream);
        if open.mode == Mode::Resume && writer.is_none() {
            self.revoked_before(publisher).map_or(Ok(()), |revoked| revoked.check(&open.stream))?;
        }
        if open.mode == Mode::Resume && writer.is_none_or(|writer| self.by_writer[&writer].next_row == 1) {
            let is_of_family = |stream: &&Stream| {
                stream.publisher == publisher
                    && stream.next_row > 1
                    && family(&stream.name) == Some(&open.stream)
            };
            if let Some(Stream { name, .. }) = self.by_writer.values().find(is_of_family) {
                return Err(format!(
                    "these trades may be those of the stream {name}; resume that, or start anew"
                ));
            }
        }
        Ok(())
    }

    /// The streams of those who had this publisher's name.
    fn revoked_before(&self, publisher: u64) -> Option<&Revoked> {
        self.records.revoked.get(&self.accounts.get(&publisher)?.name)
    }

    pub(crate) fn is_admitted(&self, publisher: u64) -> bool {
        self.accounts.contains_key(&publisher)
    }

    fn account(&self, publisher: u64) -> Result<&Account, String> {
        self.accounts.get(&publisher).ok_or_else(|| "this publisher is unknown or revoked".into())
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
    pub(crate) fn forget_all(&mut self) {
        self.by_writer.clear();
        self.records.trails.clear();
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

    /// Whether nothing can have been published under this name. Resuming it is then starting it.
    pub(crate) fn is_unused(&self, publisher: u64, name: &str) -> bool {
        let may_be_forgotten = self.account(publisher).is_ok_and(|account| account.forgot_a_stream)
            && self.hints.forgotten.get(&publisher).is_none_or(|names| names.contains(&checksum(name)));
        !may_be_forgotten
            && self.writer_of(publisher, name).is_none()
            && self.revoked_before(publisher).is_none_or(|revoked| revoked.check(name).is_ok())
    }

    /// Of a writer that has a stream.
    pub(crate) fn summary(&self, writer: u64) -> Summary {
        Summary {
            rows: self.by_writer[&writer].next_row - 1,
            fingerprint: self.hints.fingerprints.get(&writer).copied(),
            trail: self.records.trails.get(&writer).cloned(),
        }
    }

    fn list(&self, publisher: u64) -> impl Iterator<Item = Listed> {
        let own = self.by_writer.iter().filter(move |(_, stream)| stream.publisher == publisher);
        own.map(|(writer, stream)| Listed {
            name: stream.name.clone(),
            first_kept_row: stream.first_kept_row(),
            summary: self.summary(*writer),
        })
    }

    pub(crate) fn survey(&self, publisher: u64, mut names: Vec<String>) -> Result<Survey, String> {
        self.account(publisher)?;
        names.retain(|name| !self.is_unused(publisher, name));
        let revoked = self.revoked_before(publisher).into_iter().flat_map(|revoked| revoked.streams.clone());
        Ok(Survey { streams: self.list(publisher).chain(revoked).collect(), used: names })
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
        let fingerprint = replaces.and_then(|writer| self.hints.fingerprints.remove(&writer));
        let trail = replaces.and_then(|writer| self.records.trails.remove(&writer));
        let (next_row, acks) = match (open.mode, replaces.and_then(|writer| self.by_writer.remove(&writer))) {
            (Mode::Resume, Some(earlier)) => (earlier.next_row, earlier.acks),
            (Mode::Resume, None) if self.hints.restored.contains(&publisher) => return Err(RESTORED.into()),
            (Mode::Resume, None) if forgot_a_stream => {
                return Err(format!(
                    "this stream is not among the publisher's last {MAX_STREAMS}, so it cannot be resumed; \
                     if none of it was published, start it anew"
                ));
            }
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
        let (oldest, name) = (**oldest, checksums(&stream.name, self.records.trails.get(oldest)));
        self.by_writer.remove(&oldest);
        self.hints.fingerprints.remove(&oldest);
        self.records.trails.remove(&oldest);
        let account = self.accounts.get_mut(&publisher).expect("only a publisher opens streams");
        if !std::mem::replace(&mut account.forgot_a_stream, true) {
            self.hints.forgotten.insert(publisher, BTreeSet::new());
        }
        self.hints.forgotten.entry(publisher).and_modify(|names| names.extend(name));
        self.hints.forgotten.retain(|_, names| names.len() <= MAX_FORGOTTEN);
    }

    /// Notes the rows that the writer's stream has just taken.
    pub(super) fn took(&mut self, writer: u64, rows: &Rows, time_ns: u64) {
        self.hints.fingerprints.entry(writer).and_modify(|fingerprint| fingerprint.add(&rows.trades));
        self.records.trails.entry(writer).and_modify(|trail| trail.add(rows));
        self.records.last_trades_ns.insert(self.by_writer[&writer].publisher, time_ns);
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
    use super::*;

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

    #[test]
    #[should_panic(expected = "it starts at row 1")]
    fn a_stream_whose_publisher_the_release_before_has_revoked_is_not_published_again() {
        let mut streams = with_a_publisher();
        open(&mut streams, "a", 10, Mode::New).unwrap();
        assert!(publish(&mut streams, 10, 1));
        streams.revoke_publisher("desk").unwrap();
        // These fields are all that its snapshots hold.
        let mut streams: Streams = postcard::from_bytes(&postcard::to_stdvec(&streams).unwrap()).unwrap();
        streams.add_publisher("desk".into(), 2).unwrap();
        let again = Open { stream: "a".into(), writer: 11, mode: Mode::Resume, first_unseen_row: 1 };
        assert!(streams.may_open(2, &again).is_err(), "it starts at row 1");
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
    fn a_forgotten_stream_s_family_is_not_taken_for_unused() {
        let mut streams = with_a_publisher();
        for writer in 0..=MAX_STREAMS as u64 {
            open(&mut streams, &file(writer, "~title"), writer, Mode::New).unwrap();
        }
        assert_eq!(
            [file(0, "~title"), file(0, ""), file(1, "")].map(|name| streams.is_unused(1, &name)),
            [false, false, true]
        );
    }

    #[test]
    fn nor_is_its_opening() {
        let (mut streams, mut batch) = (with_a_publisher(), tickproof_publisher::TradeBatch::default());
        let (price, qty, side) = Default::default();
        let trade = tickproof_core::Submission { symbol: "TIN", price, qty, side, reference: "" };
        (0..9).for_each(|_| batch.push(&trade));
        open(&mut streams, "old", 5000, Mode::New).unwrap();
        streams.took(5000, &batch.into_rows(1), 0);
        let opening = streams.summary(5000).trail.unwrap().opening().unwrap();
        for writer in 0..MAX_STREAMS as u64 {
            assert!(streams.is_unused(1, &opening));
            open(&mut streams, &writer.to_string(), writer, Mode::New).unwrap();
        }
        assert!(!streams.is_unused(1, &opening));
    }

    #[test]
    fn resuming_a_family_s_name_does_not_repeat_one_of_its_streams() {
        let mut streams = with_a_publisher();
        for (name, writer) in [&file(0, "~title"), "eu~a", "file-eu~a"].into_iter().zip(3..) {
            open(&mut streams, name, writer, Mode::New).unwrap();
            assert!(publish(&mut streams, writer, 1));
        }
        let may_open = |name: &str, mode| {
            streams.may_open(1, &Open { stream: name.into(), writer: 2, mode, first_unseen_row: 1 })
        };
        assert_eq!(["eu", "file-eu"].map(|name| may_open(name, Mode::Resume)), [Ok(()), Ok(())]);
        assert!(may_open(&file(0, ""), Mode::Resume).unwrap_err().contains("0~title"));
        assert_eq!(may_open(&file(0, ""), Mode::New), Ok(()));
        assert_eq!(may_open(&file(0, "~other"), Mode::Resume), Ok(()));
    }

    /// Whether the command of the release before may resume its empty stream beside one of the same trades.
    fn may_resume_beside(has_rows: bool) -> bool {
        let mut streams = with_a_publisher();
        open(&mut streams, &file(0, ""), 3, Mode::New).unwrap();
        open(&mut streams, &file(0, "~title"), 4, Mode::New).unwrap();
        assert!(!has_rows || publish(&mut streams, 4, 1));
        let again = Open { stream: file(0, ""), writer: 5, mode: Mode::Resume, first_unseen_row: 1 };
        streams.may_open(1, &again).is_ok()
    }

    #[test]
    fn nor_does_resuming_its_empty_stream() {
        assert!(!may_resume_beside(true));
    }

    #[test]
    #[should_panic(expected = "both start at row 1")]
    fn known_issue_nor_while_the_other_s_first_rows_are_on_their_way() {
        assert!(!may_resume_beside(false), "both start at row 1");
    }

    /// The leader decides, and other openings may be logged before this one.
    #[test]
    fn a_new_name_is_known_to_be_unused_before_any_is_forgotten() {
        assert!(with_a_publisher().is_unused(1, "new"));
    }

    #[test]
    fn forgotten_names_are_bounded_and_none_is_then_taken_for_new() {
        let mut streams = with_a_publisher();
        (0..=MAX_STREAMS as u64)
            .for_each(|writer| _ = open(&mut streams, &writer.to_string(), writer, Mode::New));
        streams.hints.forgotten.get_mut(&1).unwrap().extend(1..MAX_FORGOTTEN as u32);
        assert!(streams.is_unused(1, "new"));
        open(&mut streams, "one more", 5000, Mode::New).unwrap();
        assert!(streams.hints.forgotten.is_empty());
        assert_eq!(["0", "new"].map(|name| streams.is_unused(1, name)), [false; 2]);
    }
}
