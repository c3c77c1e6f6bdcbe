//! A checksum of each row of a stream, in a folder beside the publisher's file.
//!
//! The exchange can compare a resumed source only at a few rows. With these notes it is compared at every one. They
//! count only if together they give the exchange's [`Fingerprint`], so lost, torn or outdated ones refuse nothing.

use std::fs::{self, File};
use std::io::{self, BufReader, Read, Seek, SeekFrom, Write};
use std::path::Path;

use crate::protocol::Rows;
use crate::{Fingerprint, Published};

/// An encoded row's length, and its CRC-32.
type Note = [u8; 5];

/// A longer stream has no notes. With [`KEPT_STREAMS`] it bounds the folder.
const MOST_ROWS: u64 = 10_000_000;
const KEPT_STREAMS: usize = 16;
const EXTENSION: &str = "crc";

/// The notes of one stream. Publishing goes ahead without them if they cannot be read or written.
#[derive(Debug, Default)]
pub struct RowNotes {
    file: Option<File>,
    /// How many rows the stream had when it was opened, and their fingerprint. None once the notes have proved false.
    published: Option<(u64, Fingerprint)>,
    /// Whether they have been found to give that fingerprint.
    are_true: bool,
}

impl RowNotes {
    /// Call once the stream is open.
    pub fn open(publisher_file: &Path, stream: &str, published: &Published) -> Self {
        let (folder, name) = (publisher_file.with_extension("rows"), crc32fast::hash(stream.as_bytes()));
        let open = || {
            fs::create_dir_all(&folder)?;
            let path = folder.join(format!("{name:08x}.{EXTENSION}"));
            let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
            file.set_len(offset(published.rows().min(MOST_ROWS)))?;
            remove_oldest(&folder).ok();
            io::Result::Ok(file)
        };
        Self {
            file: open().ok(),
            published: published.fingerprint().map(|it| (published.rows(), it)),
            are_true: false,
        }
    }

    /// Notes the source's next rows, unless one is known to differ from the published row in its place. Returns whether
    /// one is.
    pub fn contradict(&mut self, rows: &Rows) -> bool {
        self.try_contradict(rows).unwrap_or_else(|_| {
            self.file = None;
            false
        })
    }

    /// Whether the notes are those of the published rows. A row that they did not contradict is then a published one.
    pub fn confirm(&mut self) -> bool {
        if let (false, Some(file), Some((rows, fingerprint))) = (self.are_true, &self.file, self.published) {
            self.are_true = add_up(file, rows).is_ok_and(|sum| sum == fingerprint);
            self.published.take_if(|_| !self.are_true);
        }
        self.are_true && self.file.is_some()
    }

    fn try_contradict(&mut self, rows: &Rows) -> io::Result<bool> {
        let (Some(mut file), before) = (self.file.as_ref(), rows.first_row - 1) else { return Ok(false) };
        if before + u64::from(rows.count) > MOST_ROWS {
            return file.set_len(0).and(Err(io::ErrorKind::FileTooLarge.into()));
        }
        let notes = Vec::from_iter(rows.encoded().map(|row| {
            let [a, b, c, d] = crc32fast::hash(row).to_le_bytes();
            [row.len() as u8, a, b, c, d]
        }));
        if let Some((published, fingerprint)) = self.published.filter(|(published, _)| before < *published) {
            let mut earlier = vec![Note::default(); notes.len().min((published - before) as usize)];
            file.seek(SeekFrom::Start(offset(before)))?;
            file.read_exact(earlier.as_flattened_mut())?;
            if !notes.starts_with(&earlier) {
                if add_up(file, published)? == fingerprint {
                    return Ok(true);
                }
                self.published = None;
            }
        }
        file.seek(SeekFrom::Start(offset(before)))?;
        file.write_all(notes.as_flattened()).map(|()| false)
    }
}

fn offset(rows: u64) -> u64 {
    rows * size_of::<Note>() as u64
}

/// The fingerprint of the first `rows` that the file has notes of.
fn add_up(mut file: &File, rows: u64) -> io::Result<Fingerprint> {
    file.rewind()?;
    let (mut notes, mut note, mut sum) = (BufReader::new(file), Note::default(), Fingerprint::default());
    for _ in 0..rows {
        notes.read_exact(&mut note)?;
        let [length, crc @ ..] = note;
        sum.append(length.into(), u32::from_le_bytes(crc));
    }
    Ok(sum)
}

fn remove_oldest(folder: &Path) -> io::Result<()> {
    let paths = fs::read_dir(folder)?.flatten().map(|entry| entry.path());
    let mut paths = Vec::from_iter(paths.filter(|path| path.extension().is_some_and(|it| it == EXTENSION)));
    paths.sort_by_cached_key(|path| fs::metadata(path).and_then(|it| it.modified()).ok());
    paths.iter().rev().skip(KEPT_STREAMS).try_for_each(fs::remove_file)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::TradeBatch;
    use crate::published::tests::{numbers, summary, trade};

    /// Gives `source` row by row to a stream that has `published`. Returns the row at which it is refused.
    fn run(dir: &Path, stream: &str, published: &[String], source: &[String]) -> Option<u64> {
        let mut notes = RowNotes::open(&dir.join("publisher.toml"), stream, &summary(published, 7).into());
        let is_refused = |(row, reference): &(u64, &String)| {
            let mut batch = TradeBatch::default();
            batch.push(&trade(reference));
            notes.contradict(&batch.into_rows(*row))
        };
        (1..).zip(source).find(is_refused).map(|(row, _)| row)
    }

    fn changed(row: u64) -> Vec<String> {
        let mut source = numbers(40);
        source[row as usize - 1] += "x";
        source
    }

    #[test]
    fn any_changed_row_is_refused_at_once_unless_it_was_never_published() {
        let dir = tempfile::tempdir().unwrap();
        assert_eq!(run(dir.path(), "day", &[], &numbers(40)), None);
        for row in 1..=40 {
            assert_eq!(run(dir.path(), "day", &numbers(30), &changed(row)), (row <= 30).then_some(row));
        }
    }

    #[test]
    fn notes_that_are_lost_or_of_other_rows_refuse_nothing_and_are_mended() {
        for noted in [vec![], numbers(10), changed(5)] {
            let dir = tempfile::tempdir().unwrap();
            run(dir.path(), "day", &[], &noted);
            assert_eq!(run(dir.path(), "day", &numbers(30), &numbers(40)), None);
            assert_eq!(run(dir.path(), "day", &numbers(40), &changed(21)), Some(21));
        }
    }

    #[test]
    fn only_so_many_streams_have_notes() {
        let dir = tempfile::tempdir().unwrap();
        numbers(40).iter().for_each(|stream| _ = run(dir.path(), stream, &[], &numbers(1)));
        assert_eq!(fs::read_dir(dir.path().join("publisher.rows")).unwrap().count(), KEPT_STREAMS);
    }
}
