//! Publishers and their streams: what makes a retried batch one trade with one acknowledgement.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use serde::{Deserialize, Serialize};
use tickproof_publisher::Fingerprint;
use tickproof_publisher::protocol::{Ack, KEPT_ACKS, MAX_STREAM_NAME_BYTES, Mode, Open};

/// Publishers at one time. With the two limits below, it bounds the replicated state.
const MAX_PUBLISHERS: usize = 128;

/// Of a publisher's streams, this many of the most recently used keep their acknowledgements. It is
/// also how many connections a publisher may have to a node.
pub(crate) const MAX_LIVE_STREAMS: usize = 64;

/// This many keep their row count, so that resuming them repeats nothing.
const MAX_STREAMS: usize = 1024;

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

    pub(crate) fn revoke_publisher(&mut self, name: &str) -> Result<(), String> {
        let removed = self.accounts.extract_if(.., |_, account| account.name == name).next();
        let (id, _) = removed.ok_or_else(|| format!("there is no publisher {name:?}"))?;
        self.by_writer.retain(|_, stream| stream.publisher != id);
        self.hints.fingerprints.retain(|writer, _| self.by_writer.contains_key(writer));
        self.hints.forgotten.remove(&id);
        self.hints.restored.remove(&id);
        Ok(())
    }

    pub(crate) fn publishers(&self) -> Vec<String> {
        self.accounts.values().map(|account| account.name.clone()).collect()
    }

    /// By name, when each publisher last made a trade.
    pub(crate) fn last_trades_ns(&self) -> BTreeMap<String, u64> {
        let last = |id: u64| {
            let own = self.by_writer.values().filter(move |stream| stream.publisher == id);
            own.filter_map(|stream| Some(stream.acks.back()?.time_ns)).max()
        };
        self.accounts.iter().filter_map(|(id, account)| Some((account.name.clone(), last(*id)?))).collect()
    }

    /// Checks what can be checked before an [`Open`] takes room in the log.
    pub(crate) fn may_open(&self, publisher: u64, open: &Open) -> Result<(), String> {
        self.account(publisher)?;
        match open.stream.len() {
            ..=MAX_STREAM_NAME_BYTES => Ok(()),
            _ => Err("the stream's name is too long".into()),
        }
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
        self.accounts.values_mut().for_each(|account| account.forgot_a_stream = true);
        self.hints = Hints { restored: self.accounts.keys().copied().collect(), ..Hints::default() };
    }

    /// Who writes the publisher's stream of this name.
    pub(crate) fn writer_of(&self, publisher: u64, name: &str) -> Option<u64> {
        let named =
            self.by_writer.iter().find(|(_, stream)| stream.publisher == publisher && stream.name == name);
        named.map(|(writer, _)| *writer)
    }

    /// Whether the publisher has forgotten streams, and this name is provably neither one of them nor in use.
    /// Resuming it is then starting it.
    pub(crate) fn is_unused(&self, publisher: u64, name: &str) -> bool {
        let forgotten = self.hints.forgotten.get(&publisher);
        forgotten.is_some_and(|names| !names.contains(&crc32fast::hash(name.as_bytes())))
            && self.writer_of(publisher, name).is_none()
    }

    pub(crate) fn fingerprint(&self, writer: u64) -> Option<Fingerprint> {
        self.hints.fingerprints.get(&writer).copied()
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
        own.sort_unstable_by_key(|(_, stream)| std::cmp::Reverse(stream.used));
        own.iter_mut().skip(MAX_LIVE_STREAMS).for_each(|(_, stream)| stream.acks = VecDeque::new());
        let Some((oldest, stream)) = own.get(MAX_STREAMS) else { return };
        let (oldest, name) = (**oldest, crc32fast::hash(stream.name.as_bytes()));
        self.by_writer.remove(&oldest);
        self.hints.fingerprints.remove(&oldest);
        let account = self.accounts.get_mut(&publisher).expect("only a publisher opens streams");
        if !std::mem::replace(&mut account.forgot_a_stream, true) {
            self.hints.forgotten.insert(publisher, BTreeSet::new());
        }
        self.hints.forgotten.entry(publisher).and_modify(|names| _ = names.insert(name));
    }

    /// Notes the encoded rows that the writer's stream has just taken.
    pub(super) fn took(&mut self, writer: u64, trades: &[u8]) {
        self.hints.fingerprints.entry(writer).and_modify(|fingerprint| fingerprint.add(trades));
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

impl Stream {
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
        let ack = Ack { first_row, count: 1, first_seq: 0, time_ns: 0, epoch: 0 };
        streams.expecting(writer, first_row).map(|stream| stream.record(ack)).is_some()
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
        assert_eq!(acks, KEPT_ACKS + MAX_LIVE_STREAMS - 1);
        assert!(open(&mut streams, "0", 5000, Mode::Resume).is_err());
        assert_eq!(open(&mut streams, "1", 5001, Mode::Resume), Ok(2));
        assert_eq!(["0", "1", "new"].map(|name| streams.is_unused(1, name)), [false, false, true]);
    }
}
