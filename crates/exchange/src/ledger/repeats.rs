//! The leader's rules against publishing rows again. Applying the log decides none of this, so the logs of releases with other
//! rules replay as they ran.
//!
//! A stream's name says which rows it holds. So a name is started only once, and only where all earlier names are known.

use std::collections::BTreeMap;

use tickproof_publisher::protocol::{MAX_STREAM_NAME_BYTES, Mode, Open, Proposal, Refusal};
use tickproof_publisher::{Beginning, Trail};

use super::beginnings::UNNAMED;
use super::records::Record;
use super::streams::{MAX_STREAMS, Streams, checksum};

/// This many checksums are kept of the names of forgotten streams. Beyond that, a publisher of that name starts no stream.
pub(super) const MAX_FORGOTTEN: usize = 1 << 20;

const IF_NEW: &str = "If you have made sure that the feed has none of these rows, start the stream with --new-trades and \
    without --resume (in Python new_trades=True, and in Rust Start::NewTrades)";

const SUCCESSOR: &str =
    "For new jobs, the operator makes a publisher of a new name with `tickproof publishers add`";

/// By writer, how the streams begin whose first rows this leader has taken and not yet applied.
pub(crate) type Starting = BTreeMap<u64, Beginning>;

/// How an [`Open`] is to be logged.
#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Opening {
    /// In this mode.
    As(Mode),
    /// As taking over this stream of a revoked publisher of the same name.
    Inheriting(Box<Record>),
}

/// Whether `tickproof publish` made up this name, as it did until release 0.4.0 if it was given none. Only the releases that
/// kept no trail made up a name of just a hash.
fn is_made_up(name: &str, has_trail: bool) -> bool {
    let is_hex =
        |digits: &str, length| digits.len() == length && digits.bytes().all(|it| it.is_ascii_hexdigit());
    let is_of_file = |rest: &str| match rest.split_once('~') {
        Some((hash, _)) => is_hex(hash, 32),
        None => is_hex(rest, 32) && !has_trail,
    };
    name.strip_prefix("pipe-").is_some_and(|rest| is_hex(rest, 16))
        || name.strip_prefix("file-").is_some_and(is_of_file)
}

impl Record {
    /// Whether it has rows, and its name does not say which.
    pub(super) fn is_unnamed(&self) -> bool {
        self.summary.rows > 0 && is_made_up(&self.stream, self.summary.trail.is_some())
    }
}

impl Streams {
    /// `are_new` is a person's word that the feed has none of the rows.
    pub(crate) fn may_open(&self, publisher: u64, open: &Open, are_new: bool) -> Result<Opening, Refusal> {
        let name = &*open.stream;
        self.account(publisher)?;
        if name.len() > MAX_STREAM_NAME_BYTES {
            return Err("the stream's name is too long".into());
        }
        if open.mode == Mode::Reconnect {
            return Ok(Opening::As(Mode::Reconnect));
        }
        let writer = self.writer_of(publisher, name);
        let inherited = self.revoked_before(publisher).and_then(|revoked| revoked.get(name));
        let record = writer.map(|writer| self.record(writer)).or(inherited.cloned());
        match (open.mode, record.as_ref().map(|record| record.summary.rows)) {
            (Mode::New, Some(rows @ 1..)) => return Err(Refusal::stream_at(name, rows)),
            (Mode::New, None) if self.is_forgotten(publisher, name) => {
                return Err(Refusal::stream_exists("a stream of this name has been published before"));
            }
            (_, None) if self.is_forgotten(publisher, name) => {
                return Err(format!(
                    "this stream is not among the publisher's last {MAX_STREAMS}, or a restore has lost the count of its \
                     rows, so it cannot be resumed. Look at the feed's last trades, and start a stream of a new name with \
                     the rows that it lacks"
                )
                .into());
            }
            (_, Some(1..)) => {}
            _ => self.may_start(publisher, are_new)?,
        }
        Ok(match (writer, record) {
            // An empty stream may have rows on their way, which starting it anew would leave uncounted.
            (Some(_), _) => Opening::As(Mode::Resume),
            (None, Some(record)) => Opening::Inheriting(record.into()),
            (None, None) => Opening::As(Mode::New),
        })
    }

    /// Says beforehand why a stream could not start so.
    pub(crate) fn consider(
        &self,
        publisher: u64,
        Proposal { stream, first }: &Proposal,
    ) -> Result<(), String> {
        first.check()?;
        self.may_begin(publisher, stream, Beginning::of(first), false, &Starting::new())?;
        self.may_start(publisher, false)
    }

    /// Whether a stream that has no rows may get some.
    fn may_start(&self, publisher: u64, are_new: bool) -> Result<(), String> {
        if self.forgotten_count(publisher) >= MAX_FORGOTTEN {
            return Err(format!(
                "it can remember no more than {MAX_FORGOTTEN} names of a publisher's streams. {SUCCESSOR}"
            ));
        }
        match self.why_names_are_incomplete(publisher).filter(|_| !are_new) {
            Some(reason) => Err(format!(
                "{reason}, so a new name does not show that its rows are new. This publisher can only resume streams. \
                 {SUCCESSOR}. {IF_NEW}"
            )),
            None => Ok(()),
        }
    }

    fn why_names_are_incomplete(&self, publisher: u64) -> Option<String> {
        let revoked = self.revoked_before(publisher);
        let present =
            self.by_writer.iter().filter(|(_, it)| it.publisher == publisher && is_made_up(&it.name, false));
        let earlier =
            revoked.into_iter().flat_map(|revoked| &revoked.streams).filter(|it| it.is_unnamed()).cloned();
        let mut unnamed =
            present.map(|(writer, _)| self.record(*writer)).filter(Record::is_unnamed).chain(earlier);
        if let Some(Record { stream, .. }) = unnamed.next() {
            Some(format!(
                "an earlier release began streams of this publisher with no name, and called one {stream:?}"
            ))
        } else if revoked.is_some_and(|it| it.has_unnamed) {
            Some("an earlier release may have begun streams of this publisher with no name".into())
        } else {
            (self.has_forgotten_unknown(publisher) || revoked.is_some_and(|it| it.has_unknown)).then(|| {
                "a restore or an earlier release has lost the names of some of this publisher's streams"
                    .into()
            })
        }
    }

    /// Checks the `first` rows of a writer's stream, and counts them among those that are `starting`. They must then be logged.
    pub(crate) fn begin(
        &self,
        publisher: u64,
        writer: u64,
        first: Beginning,
        are_new: bool,
        starting: &mut Starting,
    ) -> Result<(), String> {
        starting.retain(|writer, _| {
            self.by_writer.get(writer).is_some_and(|stream| stream.next_row == 1 && stream.refusal.is_none())
        });
        self.may_begin(publisher, &self.get(publisher, writer)?.name, first, are_new, starting)?;
        starting.insert(writer, first);
        Ok(())
    }

    /// Refuses to start a stream that begins like one of any publisher, unless their names say that they differ. Equal names do
    /// not say so, nor does one that a command made up.
    fn may_begin(
        &self,
        publisher: u64,
        name: &str,
        first: Beginning,
        are_new: bool,
        starting: &Starting,
    ) -> Result<(), String> {
        let own = &self.account(publisher)?.name;
        let refuse = |stream: String, owner: &str, is_unnamed: bool| {
            let if_new =
                if is_unnamed { IF_NEW } else { "If all are new trades, give the stream another name" };
            Err(format!(
                "these rows begin like {stream} of the publisher {owner:?}, so they may have been published already. \
                 Resume that stream with that publisher's file, or give only the rows that the feed lacks. {if_new}"
            ))
        };
        for (writer, other) in &self.by_writer {
            let is_unnamed = is_made_up(&other.name, true);
            let applied = || self.records.trails.get(writer).map(Trail::beginning);
            if (other.name == name || is_unnamed && !are_new)
                && (other.publisher, &*other.name) != (publisher, name)
                && starting.get(writer).copied().or_else(applied).is_some_and(|other| other.is_like(first))
            {
                return refuse(
                    format!("the stream {:?}", other.name),
                    self.publisher_name(other.publisher),
                    is_unnamed,
                );
            }
        }
        for (owner, kept) in &self.beginnings {
            for stream in kept.like(first) {
                if stream == UNNAMED && !are_new {
                    return refuse("an unnamed stream".into(), owner, true);
                } else if stream == checksum(name) && owner != own && !self.is_empty_stream(owner, name) {
                    return refuse(format!("the stream {name:?}"), owner, false);
                }
            }
        }
        Ok(())
    }

    fn is_empty_stream(&self, owner: &str, name: &str) -> bool {
        let writer = self.numbers().get(owner).and_then(|publisher| self.writer_of(*publisher, name));
        writer.is_some_and(|writer| self.by_writer[&writer].next_row == 1)
    }
}
