//! Standard output as a regular file, which can tell a later run what was printed.

use std::fs::{self, File};
use std::io::{self, BufRead, BufReader, Seek, SeekFrom};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tickproof_client::{Cursor, Epoch, Place};
use tickproof_disk::Lock;

use crate::show::lines::{self, Printed};

/// Leads to standard output's file, under whatever name it has by now.
const STDOUT: &str = "/proc/self/fd/1";
/// The bytes before a mark by which its file is recognised.
const FINGERPRINT_BYTES: u64 = 4096;

/// A durable length of the output, and the place that it stands for.
#[derive(Serialize, Deserialize)]
pub struct Mark {
    path: PathBuf,
    length: u64,
    fingerprint: String,
    next_epochs: Vec<Option<Epoch>>,
    #[serde(default)]
    sizes: Vec<Option<u64>>,
}

/// Standard output, opened again for reading. No other `watch` with a cursor can write to it meanwhile.
pub struct OutputFile(Lock);

impl OutputFile {
    /// `None` unless standard output is a regular file.
    pub fn open() -> io::Result<Option<Self>> {
        stdout()?.metadata()?.is_file().then(|| File::open(STDOUT).and_then(Lock::file).map(Self)).transpose()
    }

    /// Syncs the file, which must hold exactly the results before `cursor`.
    pub fn mark(&self, cursor: &Cursor) -> io::Result<Mark> {
        let file = self.0.held();
        let length = file.metadata()?.len();
        file.sync_data()?;
        let (path, next_epochs) = (fs::read_link(STDOUT)?, Vec::from_iter(cursor.next_epochs()));
        let sizes = (0..next_epochs.len()).map(|query| cursor.place(query).size).collect();
        Ok(Mark {
            path,
            length,
            fingerprint: fingerprint(file, length)?.unwrap_or_default(),
            next_epochs,
            sizes,
        })
    }
}

impl Mark {
    pub fn is_at_start(&self) -> bool {
        self.length == 0
    }

    /// Sets `cursor` to just after the last whole result in the marked file, and cuts off a torn one after it.
    /// Returns false, and changes nothing, if the file has been removed or rewritten.
    pub fn reconcile(&self, cursor: &mut Cursor) -> io::Result<bool> {
        if !self.path.is_file() || self.next_epochs.len() > cursor.next_epochs().count() {
            return Ok(false);
        }
        let mut file = File::open(&self.path)?;
        if fingerprint(&file, self.length)?.as_ref() != Some(&self.fingerprint) {
            return Ok(false);
        }
        // A query that had not started has printed nothing since, and keeps any place that it was given.
        for (query, &next_epoch) in self.next_epochs.iter().enumerate().filter(|(_, epoch)| epoch.is_some()) {
            // The first release noted no sizes, and noted a place only after a result.
            cursor.seek(query, Place { next_epoch, size: self.sizes.get(query).copied().unwrap_or(Some(0)) });
        }
        file.seek(SeekFrom::Start(self.length))?;
        let torn_at = scan(BufReader::new(&file), |Printed { query, epoch, size }| {
            if query < self.next_epochs.len() && cursor.next_epoch(query) == Some(epoch) {
                cursor.seek(query, cursor.place_after_epoch(query, epoch, size));
            }
        })?;
        if let Some(torn_at) = torn_at {
            File::options().write(true).open(&self.path)?.set_len(self.length + torn_at)?;
        }
        // The results just found may be in the page cache alone.
        file.sync_data()?;
        // A shell's loop hands every run the same descriptor, whose position may now be past the end.
        let mut stdout = stdout()?;
        if stdout.metadata()?.is_file() && stdout.stream_position()? > stdout.metadata()?.len() {
            stdout.seek(SeekFrom::End(0))?;
        }
        Ok(true)
    }
}

fn stdout() -> io::Result<File> {
    io::stdout().as_fd().try_clone_to_owned().map(File::from)
}

/// `None` if the file is shorter than `length`.
fn fingerprint(file: &File, length: u64) -> io::Result<Option<String>> {
    let mut bytes = vec![0; length.min(FINGERPRINT_BYTES) as usize];
    match file.read_exact_at(&mut bytes, length.saturating_sub(FINGERPRINT_BYTES)) {
        Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
        read => read.map(|()| Some(hex::encode(&Sha256::digest(bytes)[..16]))),
    }
}

/// Reports each whole result, in either form. Returns where an unfinished event starts, if the text ends in one.
/// Other lines, such as those of standard error, are passed over.
fn scan(mut text: impl BufRead, mut found: impl FnMut(Printed)) -> io::Result<Option<u64>> {
    /// A result of which some lines have been read.
    struct Open {
        at: u64,
        result: Printed,
        lines_left: u64,
    }
    let (mut at, mut line, mut open) = (0, Vec::new(), None::<Open>);
    while text.read_until(b'\n', &mut line)? > 0 && line.ends_with(b"\n") {
        let place = json_result(&line).or_else(|| lines::read_line(str::from_utf8(&line).ok()?));
        open = place.and_then(|(result, announced)| {
            let is_same =
                |open: &Open| (open.result.query, open.result.epoch) == (result.query, result.epoch);
            let continued = open.take().filter(|open| is_same(open) && announced == 0);
            let open = continued.map_or(Open { at, result, lines_left: announced }, |open| Open {
                lines_left: open.lines_left - 1,
                ..open
            });
            if open.lines_left == 0 {
                found(open.result);
            }
            Some(open).filter(|open| open.lines_left > 0)
        });
        at += line.len() as u64;
        line.clear();
    }
    // A power cut can leave zeros.
    let torn = matches!(line.first(), Some(b'{' | b'#' | b'0'..=b'9' | 0));
    Ok(open.map(|open| open.at).filter(|_| torn || line.is_empty()).or(torn.then_some(at)))
}

/// No other event has an epoch.
fn json_result(line: &[u8]) -> Option<(Printed, u64)> {
    serde_json::from_slice(line).ok().map(|result| (result, 0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn output_cut_at_any_byte_gives_its_whole_results_and_where_the_rest_starts() {
        let events = [
            ("{\"event\":\"result\",\"query\":0,\"epoch\":7,\"rows\":[]}\n", Some((0, 7, 0))),
            ("{\"event\":\"stale\",\"query\":0}\n", None),
            ("2027 fresh query=1 epoch=7 rows=0\n", Some((1, 7, 0))),
            ("# stale: query 1 has no fresh result\n", None),
            ("2027 stale query=2 epoch=7 count=5\n", Some((2, 7, 0))),
            (
                "2027 fresh query=1 epoch=8 rows=2\n2027 fresh query=1 epoch=8 symbol=A\n\
                 2027 fresh query=1 epoch=8 symbol=\"B rows=9\"\n",
                Some((1, 8, 0)),
            ),
            (
                "2027 fresh query=3 epoch=8 size=4 expired=0 added=1\n2027 fresh query=3 epoch=8 seq=1\n",
                Some((3, 8, 4)),
            ),
        ];
        let (mut before, mut results) = (String::from("cannot reach a relay\n"), Vec::new());
        for (event, result) in events {
            for cut in 0..event.len() {
                let (text, mut found) = (before.clone() + &event[..cut], Vec::new());
                let torn_at =
                    scan(text.as_bytes(), |it| found.push((it.query, it.epoch.0, it.size))).unwrap();
                assert_eq!((&found, torn_at), (&results, (cut > 0).then_some(before.len() as u64)), "{text}");
            }
            before += event;
            results.extend(result);
        }
        assert_eq!(scan((before + "somebody's own").as_bytes(), |_| ()).unwrap(), None);
    }
}
