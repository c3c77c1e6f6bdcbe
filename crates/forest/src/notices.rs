//! Reads logs of amendments back from the files of their pages.
//!
//! A page may hold notices of thousands of lanes, and a log may lead through thousands of pages. So logs are read
//! together, page by page, and only the notices that are asked for are decoded.

use std::collections::BinaryHeap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use tickproof_core::Digest;
use tickproof_core::codec::{Malformed, Reader};
use tickproof_core::proof::log::Log;

use crate::logs::read_log;
use crate::notice::Notice;
use crate::store::PageFile;
use crate::{Archive, GENUINE, PAGE_EPOCHS, Unavailable, View};

/// A notice with more bytes of records than this is slow to decode, so it is kept whole once that has been done.
const LARGE_NOTICE_BYTES: usize = 16 << 10;

/// The notices at one page's end.
#[derive(Debug)]
pub(crate) struct Notices {
    stored: Arc<[u8]>,
    /// By lane.
    entries: Box<[Entry]>,
}

#[derive(Debug)]
struct Entry {
    lane: u32,
    is_market: bool,
    before: Log,
    /// Where its records are among the stored bytes.
    records: Range<usize>,
    closed: OnceLock<(Range<u64>, Digest)>,
    opened: OnceLock<Arc<Notice>>,
}

impl Notices {
    /// Indexes what [`Logs::extend`](crate::logs::Logs::extend) has stored, and says how much memory that takes.
    pub fn read(stored: Arc<[u8]>) -> Result<(usize, Self), Malformed> {
        let (reader, mut entries) = (&mut Reader::new(&stored), Vec::new());
        while !reader.is_empty() {
            let ((lane, before), is_market, length) =
                (read_log(reader)?, reader.byte()? == 1, reader.blob()?.len());
            let (end, (closed, opened)) = (stored.len() - reader.rest().len(), Default::default());
            entries.push(Entry { lane, is_market, before, records: end - length..end, closed, opened });
        }
        Ok((stored.len() + size_of_val(&entries[..]), Self { stored, entries: entries.into() }))
    }
}

/// One notice of a log that is being read.
pub(crate) struct Listed<'a> {
    pub lane: u32,
    pub edge: u64,
    /// The log without it.
    pub before: Log,
    entry: &'a Entry,
    records: &'a [u8],
    /// The file whose memory it counts towards, unless that has expired.
    file: Option<&'a PageFile>,
    archive: &'a Archive,
}

impl Listed<'_> {
    /// The epochs that it amends, and the digest of its parts.
    pub fn closed(&self) -> &(Range<u64>, Digest) {
        self.entry.closed.get_or_init(|| {
            let notice = if self.records.len() > LARGE_NOTICE_BYTES { self.open() } else { self.decode() };
            (notice.epochs.clone(), notice.digest)
        })
    }

    pub fn open(&self) -> Arc<Notice> {
        let Some(file) = self.file else { return self.entry.opened.get_or_init(|| self.decode()).clone() };
        let read = || {
            let notice = self.decode();
            Ok((notice.memory_bytes(), notice))
        };
        file.keep(self.archive, &self.entry.opened, read).expect("decoding reads no file").clone()
    }

    fn decode(&self) -> Arc<Notice> {
        Arc::new(Notice::new(self.before, self.edge, self.entry.is_market, self.records).expect(GENUINE))
    }
}

impl View {
    /// For each lane, its log and an edge, visits the notices after that edge. The newest come first, and no page is
    /// read twice.
    pub(crate) fn each_notice<Error: From<Unavailable>>(
        &self,
        logs: impl IntoIterator<Item = (u32, Log, u64)>,
        mut visit: impl FnMut(Listed<'_>) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let logs = logs.into_iter().filter(|(_, log, since)| log.edge > *since);
        let mut unread =
            BinaryHeap::from_iter(logs.map(|(lane, log, since)| (log.edge, lane, since, log.digest.0)));
        while let Some(&(edge, ..)) = unread.peek() {
            let (page, outliving) = (self.page(edge / PAGE_EPOCHS - 1), OnceLock::new());
            let (notices, lack) = match &page {
                Ok(file) => (file.notices(&self.archive)?, Unavailable::Missing(file.id())),
                Err(Unavailable::Expired) => {
                    let stored =
                        self.archive.old_notices(edge / PAGE_EPOCHS - 1).ok_or(Unavailable::Expired)?;
                    (
                        outliving.get_or_init(|| Notices::read(stored.into()).expect(GENUINE).1),
                        Unavailable::Expired,
                    )
                }
                Err(missing) => return Err((*missing).into()),
            };
            while let Some(&(_, lane, since, digest)) = unread.peek().filter(|(next, ..)| *next == edge) {
                unread.pop();
                let at = notices.entries.binary_search_by_key(&lane, |entry| entry.lane).map_err(|_| lack)?;
                let entry @ Entry { before, records, .. } = &notices.entries[at];
                let (records, file) = (&notices.stored[records.clone()], page.as_deref().ok());
                let listed =
                    Listed { lane, edge, before: *before, entry, records, file, archive: &self.archive };
                if file.is_none()
                    && before.then(edge, &listed.closed().0, &listed.closed().1).digest.0 != digest
                {
                    return Err(lack.into());
                }
                visit(listed)?;
                unread.extend((before.edge > since).then_some((before.edge, lane, since, before.digest.0)));
            }
        }
        Ok(())
    }
}
