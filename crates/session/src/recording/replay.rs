//! Reads a recording's frames, and has the verifier prove each result.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use tickproof_core::codec::{Encoded, Malformed, Reader};
use tickproof_core::evidence::{Anchor, Evidence, MAX_FRAME_BYTES, split_frame};
use tickproof_core::recording::{ANEW, CROSSED, DELIVERED, MAGIC, QUERY, SKIPPED, ZONE, ZoneRules, checksum};
use tickproof_core::{Answer, Delegation, Digest, Epoch, Feed, Keyring, Query};

use super::branches::Branches;
use super::extents::{Extent, Extents};
use super::replayed::{Replayed, Trust};
use super::{HEADER_BYTES, RecordingError};
use crate::{History, Incomplete};

/// In place of [`QUERY`], for one whose proofs have the [old shape](Query::has_old_shape).
const OLD_QUERY: u8 = 128;

/// What a recording holds, in the order in which its subscriber met it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    /// The query with this number. Whoever checks a recording must see that it is the one they mean. It comes
    /// again, without its `ALIGNED TO` or with `WINDOW` for its `SINCE`, before results that
    /// [stray](Replay::accepting_other_zone_rules) from this release's timetable.
    Query(u32, Query),
    /// A verified result of the query with this number. It may follow a [rewrite](Answer::follows_rewrite) or a [skip](Answer::follows_skip). The parts
    /// of an interval come once and in order, when the last of them has been proven.
    Result(u32, Answer),
}

/// Checks a recording, a piece at a time.
#[derive(Debug)]
pub struct Replay {
    feed: Feed,
    /// That of the present part. A key is retired there only by a later one in the same part.
    trust: Arc<Trust>,
    lowest_serial: u32,
    /// The first retired key that a proof rests on. No entry is given from then on.
    retired: Option<u32>,
    queries: BTreeMap<u32, Replayed>,
    /// The rules that the present part's subscriber had, by the zone's name.
    zones: BTreeMap<String, ZoneRules>,
    extents: Extents,
    branches: Branches,
    unread: Vec<u8>,
    checked_bytes: u64,
    /// The numbers that name a query over a fixed interval, unless it accepts incomplete results.
    receipts: Option<BTreeSet<u32>>,
    accepts_strays: bool,
}

impl Replay {
    /// Trusts the feed's root key, and its signing keys from `lowest_serial` on.
    pub fn new(feed: Feed, lowest_serial: u32) -> Self {
        Self {
            feed,
            trust: no_trust(feed),
            lowest_serial,
            retired: None,
            queries: BTreeMap::new(),
            zones: BTreeMap::new(),
            extents: Extents::default(),
            branches: Branches::default(),
            unread: Vec::new(),
            checked_bytes: 0,
            receipts: Some(BTreeSet::new()),
            accepts_strays: false,
        }
    }

    /// The same, but if it `accepts` them it gives the results that would be [`RecordingError::Incomplete`].
    pub fn accepting_incomplete(self, accepts: bool) -> Self {
        Self { receipts: self.receipts.filter(|_| !accepts), ..self }
    }

    /// The same, but if it `accepts` them it gives the results that would be [`RecordingError::Strays`].
    pub fn accepting_other_zone_rules(self, accepts: bool) -> Self {
        Self { accepts_strays: accepts, ..self }
    }

    /// Checks the next bytes, cut anywhere, and appends their entries. Those before an error are sound.
    pub fn read(&mut self, bytes: &[u8], entries: &mut Vec<Entry>) -> Result<(), RecordingError> {
        let mut unread = std::mem::take(&mut self.unread);
        unread.extend_from_slice(bytes);
        let (mut used, mut given) = (0, entries.len());
        while let Some(length) = self.read_next(&unread[used..], entries)? {
            self.check_receipts(&entries[given..]).inspect_err(|_| entries.truncate(given))?;
            (used, given) = (used + length, entries.len());
            self.checked_bytes += length as u64;
        }
        unread.drain(..used);
        self.unread = unread;
        Ok(())
    }

    /// Takes the entries of one frame. All the parts of an interval come with the same frame.
    fn check_receipts(&mut self, entries: &[Entry]) -> Result<(), Incomplete> {
        let (Some(receipts), mut parts) = (&mut self.receipts, Vec::new()) else { return Ok(()) };
        for entry in entries {
            match entry {
                Entry::Query(number, query) if query.interval.is_some() => _ = receipts.insert(*number),
                Entry::Query(number, _) => _ = receipts.remove(number),
                Entry::Result(number, answer) => parts.extend(receipts.contains(number).then_some(answer)),
            }
        }
        Incomplete::check(parts.into_iter())
    }

    /// Takes the stamps of stints from another, whole `recording`, for those that release 0.3.0 left out of this one. They
    /// need no trust, since each counts only if a signed stint's hash leads to it.
    pub fn take_stamps(&mut self, mut recording: &[u8]) -> Result<(), RecordingError> {
        let header = tickproof_core::recording::header(&self.feed);
        if !recording.starts_with(&header) {
            let is_recording = recording.starts_with(&MAGIC);
            return Err(if is_recording { RecordingError::OtherFeed } else { RecordingError::NotRecording });
        }
        while let rest @ [_, ..] = recording.strip_prefix(&header[..]).unwrap_or(recording) {
            let (frame, length) = split_frame(rest, MAX_FRAME_BYTES)?.ok_or(RecordingError::CutShort)?;
            if let Ok(Evidence::Update(update)) = Evidence::decode(frame) {
                self.branches.note_stamps(update.proof);
            }
            recording = &rest[length..];
        }
        Ok(())
    }

    /// If it has failed for lack of stamps, the result after which they are missing. A relay sends them to a subscriber
    /// that resumes from there.
    pub fn lacks_stamps_after(&self) -> Option<(Epoch, History)> {
        self.branches.unlinked.map(|(epoch, mark)| (epoch, History::of_mark(mark, epoch)))
    }

    /// How far it has checked, which after an error is where the bad frame starts.
    pub fn checked_bytes(&self) -> u64 {
        self.checked_bytes
    }

    /// What it proves of each query. Fails unless it ended with a whole frame, has a result, and every receipt's,
    /// and has no gap, no retired key, and no result that it shows to have been rolled back untold.
    pub fn finish(mut self) -> Result<Vec<Extent>, RecordingError> {
        if self.checked_bytes == 0 {
            return Err(RecordingError::NotRecording);
        } else if !self.unread.is_empty() {
            return Err(RecordingError::CutShort);
        }
        self.end_part();
        let extents = self.extents.finish(&self.branches)?;
        self.retired.map_or(Ok(extents), |serial| Err(RecordingError::Retired(serial)))
    }

    fn end_part(&mut self) {
        self.extents.end_part(self.queries.values().map(|query| query.place));
        self.queries.clear();
        self.zones.clear();
    }

    fn read_next(&mut self, bytes: &[u8], entries: &mut Vec<Entry>) -> Result<Option<usize>, RecordingError> {
        // No frame starts like a header, since there is no kind `P`.
        if self.checked_bytes == 0 || bytes.starts_with(&MAGIC) {
            self.end_part();
            self.trust = no_trust(self.feed);
            let Some(header) = bytes.get(..HEADER_BYTES) else { return Ok(None) };
            let feed = header.strip_prefix(&MAGIC).ok_or(RecordingError::NotRecording)?;
            return if feed == self.feed.id.0 {
                Ok(Some(HEADER_BYTES))
            } else {
                Err(RecordingError::OtherFeed)
            };
        }
        let Some((frame, length)) = split_frame(bytes, MAX_FRAME_BYTES)? else { return Ok(None) };
        let given = entries.len();
        match frame.split_first() {
            Some((&kind @ (QUERY | OLD_QUERY), payload)) => {
                entries.push(self.read_query(kind, &mut Reader::new(payload))?)
            }
            Some((&DELIVERED, payload)) => self.read_delivery(&mut Reader::new(payload), entries)?,
            Some((&ZONE, payload)) => {
                let (name, rules) = ZoneRules::read(payload)?;
                self.zones.insert(name.into(), rules);
            }
            Some((&CROSSED, payload)) => {
                let mut reader = Reader::new(payload);
                let (id, grant) = (reader.varint32()?, Delegation::from_bytes(reader.rest())?);
                self.trust.keyring.check_delegation(&grant)?;
                self.branches.note_grant(&grant);
                self.read_step(id, frame)?
            }
            Some((&SKIPPED, payload)) => {
                let mut reader = Reader::new(payload);
                let query = self.queries.get_mut(&reader.varint32()?).ok_or(Malformed("no such query"))?;
                query.skip(&self.feed, Epoch::decode(&mut reader)?, Epoch::from_bytes(reader.rest())?)?
            }
            Some((&ANEW, payload)) => self.read_step(Reader::new(payload).varint32()?, frame)?,
            _ => self.read_evidence(frame)?,
        }
        if self.retired.is_some() {
            entries.truncate(given);
        }
        Ok(Some(length))
    }

    fn read_query(&mut self, kind: u8, reader: &mut Reader<'_>) -> Result<Entry, RecordingError> {
        let (id, first, text) = (reader.varint32()?, Epoch::decode(reader)?, reader.text()?);
        if Digest::from_bytes(reader.rest())? != checksum(id, first, text) || self.queries.contains_key(&id) {
            return Err(Malformed("a damaged query").into());
        }
        let query: Query = text.parse()?;
        let mut proven = query.clone();
        proven.has_old_shape = kind == OLD_QUERY;
        let since = query.anchor.as_ref().filter(|_| query.since);
        proven.zone_rules = since.and_then(|anchor| self.zones.get(&anchor.zone)).cloned();
        let place = self.extents.place(&query, &self.feed)?;
        self.queries.insert(id, Replayed::new(&self.feed, proven, first, place)?);
        Ok(Entry::Query(id, query))
    }

    fn read_delivery(
        &mut self,
        reader: &mut Reader<'_>,
        entries: &mut Vec<Entry>,
    ) -> Result<(), RecordingError> {
        let (id, epoch) = (reader.varint32()?, Epoch::from_bytes(reader.rest())?);
        let query = self.queries.get_mut(&id).ok_or(Malformed("no such query"))?;
        let (feed, timetable) = (&self.feed, self.extents.timetable(query.place));
        let answer = query.deliver(feed, timetable, epoch, &mut self.branches)?;
        self.branches.note_stint(answer.mark().stint().unwrap_or_default());
        let renamed = query.rename(feed, timetable, &answer)?;
        if query.strays && !self.accepts_strays {
            return Err(RecordingError::Strays { query: query.text().into(), epoch });
        }
        let answer = self.extents.add(query.place, answer, query.strays, &self.feed, &mut self.branches)?;
        let is_new = query.last_change.as_mut().is_none_or(|last| last.is_new(&answer)) || query.strays;
        entries.extend(renamed.map(|query| Entry::Query(id, query)));
        if is_new {
            entries.extend(
                self.extents
                    .release(query.place, answer, &self.branches)
                    .into_iter()
                    .map(|it| Entry::Result(id, it)),
            );
        }
        Ok(())
    }

    fn read_step(&mut self, id: u32, frame: &[u8]) -> Result<(), RecordingError> {
        let query = self.queries.get_mut(&id).ok_or(Malformed("no such query"))?;
        query.step(&mut self.trust, frame, &mut self.branches)
    }

    fn read_evidence(&mut self, frame: &[u8]) -> Result<(), RecordingError> {
        match Evidence::decode(frame)? {
            Evidence::Delegation(delegation) => {
                Arc::make_mut(&mut self.trust).keyring.admit(&delegation)?;
                self.branches.note_grant(&delegation);
            }
            Evidence::Anchor(anchor) => self.read_anchor(anchor)?,
            Evidence::Update(update) => {
                self.branches.note_stamps(update.proof);
                self.read_step(update.id, frame)?
            }
            Evidence::Standing(_) => return Err(Malformed("a bare head in a recording").into()),
            Evidence::Time { .. } => return Err(Malformed("a proof of time in a recording").into()),
        }
        Ok(())
    }

    /// Keys are judged here, in the file's order, and so whenever the anchor's updates come to be checked.
    fn read_anchor(&mut self, anchor: Anchor) -> Result<(), RecordingError> {
        let (trust, serial) = (Arc::make_mut(&mut self.trust), anchor.serial());
        if let Some(signed) = anchor.head() {
            trust.keyring.verify(signed)?;
        } else if let Anchor::Quoted(frame) = &anchor {
            frame.check_whole()?;
        }
        self.retired = self.retired.or((serial < self.lowest_serial).then_some(serial));
        trust.keyring.retire(serial);
        trust.anchor = Some(anchor);
        Ok(())
    }
}

fn no_trust(feed: Feed) -> Arc<Trust> {
    Arc::new(Trust { keyring: Keyring::new(feed, 0), anchor: None })
}
