//! What an output file holds beyond its mark, in either form.

use std::io::{self, BufRead};
use std::ops::Range;

use serde::de::IgnoredAny;
use sha2::{Digest, Sha256};

use crate::show::lines::{self, Printed};

/// Its bytes count from the mark.
#[derive(Default)]
pub struct Tail {
    /// The results that look whole, up to any hole.
    pub results: Vec<Found>,
    /// Where the first result starts that was left unfinished, although more text follows.
    pub torn_at: Option<u64>,
    /// Where an unfinished event starts, if the text ends in one.
    pub unfinished_at: Option<u64>,
    /// Where the first event starts that has zeros, as a power cut leaves them.
    pub hole_at: Option<u64>,
    /// Whole lines that are no part of a result, such as those of standard error.
    pub others: Vec<Range<u64>>,
}

pub struct Found {
    pub at: u64,
    pub result: Printed,
    /// For plain lines, which look whole wherever they are cut once something ends them.
    pub is_plain: bool,
    pub checksum: u64,
}

/// A result of which some lines have been read.
struct Open {
    found: Found,
    lines_left: u64,
    hash: Sha256,
}

/// What [`Found::checksum`] is for a result with these bytes.
pub fn checksum(bytes: &[u8]) -> u64 {
    finish(Sha256::new_with_prefix(bytes))
}

/// It has 48 bits, so that it survives being read as a float.
fn finish(hash: Sha256) -> u64 {
    u64::from_le_bytes(hash.finalize().as_chunks().0[0]) >> 16
}

impl Tail {
    pub fn read(mut text: impl BufRead) -> io::Result<Self> {
        let (mut tail, mut at, mut line, mut open) = (Self::default(), 0, Vec::new(), None::<Open>);
        while text.read_until(b'\n', &mut line)? > 0 {
            let start = open.as_ref().map_or(at, |open| open.found.at);
            if line.contains(&0) {
                tail.hole_at.get_or_insert(start);
                open = None;
            } else if !line.ends_with(b"\n") {
                tail.unfinished_at = matches!(line[0], b'{' | b'#' | b'0'..=b'9').then_some(start);
                break;
            } else {
                open = tail.read_line(&line, at, open);
            }
            at += line.len() as u64;
            line.clear();
        }
        tail.unfinished_at = open.map(|open| open.found.at).or(tail.unfinished_at);
        Ok(tail)
    }

    fn read_line(&mut self, line: &[u8], at: u64, open: Option<Open>) -> Option<Open> {
        // No other event has an epoch.
        let json = serde_json::from_slice(line).ok().map(|result| (result, 0));
        let read = json.or_else(|| lines::read_line(str::from_utf8(line).ok()?));
        let place = |result: &Printed| (result.query, result.epoch);
        let continues =
            |open: &Open| read.is_some_and(|(it, more)| (place(&it), more) == (place(&open.found.result), 0));
        let mut open = match (open, read) {
            (Some(open), _) if continues(&open) => Open { lines_left: open.lines_left - 1, ..open },
            (Some(open), _) => {
                self.torn_at.get_or_insert(open.found.at);
                return self.read_line(line, at, None);
            }
            (None, Some((result, lines_left))) => {
                let found = Found { at, result, is_plain: json.is_none(), checksum: 0 };
                Open { found, lines_left, hash: Sha256::new() }
            }
            (None, None) if is_torn(line) => {
                self.torn_at.get_or_insert(at);
                return None;
            }
            (None, None) => {
                self.others.push(at..at + line.len() as u64);
                return None;
            }
        };
        open.hash.update(line);
        if open.lines_left > 0 {
            return Some(open);
        } else if self.hole_at.is_none() {
            self.results.push(Found { checksum: finish(open.hash), ..open.found });
        }
        None
    }
}

/// Whether a line that is no result starts as an event does, and ends as none does.
fn is_torn(line: &[u8]) -> bool {
    match line.starts_with(br#"{"event""#) {
        true => serde_json::from_slice::<IgnoredAny>(line).is_err(),
        false => lines::starts_as_result(line),
    }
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
                let text = before.clone() + &event[..cut];
                let tail = Tail::read(text.as_bytes()).unwrap();
                let found = tail
                    .results
                    .iter()
                    .map(|Found { result: it, checksum, .. }| ((it.query, it.epoch.0, it.size), *checksum));
                assert_eq!(Vec::from_iter(found), results, "{text}");
                assert_eq!(
                    (tail.unfinished_at, tail.torn_at),
                    ((cut > 0).then_some(before.len() as u64), None),
                    "{text}"
                );
            }
            before += event;
            results.extend(result.map(|result| (result, checksum(event.as_bytes()))));
        }
        assert_eq!(Tail::read((before + "somebody's own").as_bytes()).unwrap().unfinished_at, None);
    }
}
