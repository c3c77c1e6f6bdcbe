//! Finds one run's results in an output file, as JSON or plain lines, and what a crash has spoilt there.

use std::io::{self, BufRead};
use std::ops::Range;

use serde::Deserialize;
use serde::de::IgnoredAny;

use crate::show::lines::{self, Printed};

const JSON_START: &[u8] = br#"{"event""#;

/// Whatever is in no piece is some other event, or another program's text.
pub struct Piece {
    pub bytes: Range<u64>,
    /// `None` for a torn event, or for lines with zeros, as a power cut leaves them.
    pub result: Option<Printed>,
}

enum Line {
    /// A whole line of one of the run's results, and how many further lines it announces.
    Own(Printed, u64),
    Spoilt,
    Other,
}

/// Reads the text that starts at byte `at` of its file.
pub fn read(mut text: impl BufRead, mut at: u64, run: Option<&str>) -> io::Result<Vec<Piece>> {
    let (mut pieces, mut line) = (Vec::<Piece>::new(), Vec::new());
    // The result of the last piece, while it lacks this many lines.
    let mut open = None::<(Printed, u64)>;
    while !line.is_empty() || text.read_until(b'\n', &mut line)? > 0 {
        let is_torn = match classify(&line, run) {
            Line::Own(..) => false,
            Line::Spoilt => true,
            Line::Other => open.is_some_and(|(result, _)| lines::may_continue(&line, &result)),
        };
        let rest = line.split_off(end_of_torn(&line, is_torn).unwrap_or(line.len()));
        let (bytes, kind) = (at..at + line.len() as u64, classify(&line, run));
        at = bytes.end;
        let continued = open.take().filter(|(result, _)| lines::may_continue(&line, result));
        match (continued.zip(pieces.last_mut()), kind) {
            (Some(((result, lacking), piece)), kind) => {
                piece.bytes.end = bytes.end;
                if let Line::Own(_, 0) = kind {
                    piece.result = (lacking == 1).then_some(result);
                    open = (lacking > 1).then_some((result, lacking - 1));
                }
            }
            (None, Line::Own(result, lacking)) => {
                pieces.push(Piece { bytes, result: (lacking == 0).then_some(result) });
                open = (lacking > 0).then_some((result, lacking));
            }
            (None, Line::Spoilt) => pieces.push(Piece { bytes, result: None }),
            (None, Line::Other) => {}
        }
        line = rest;
    }
    Ok(pieces)
}

/// What takes the place of so many spoilt bytes before the byte `next`: spaces before JSON, and otherwise an empty notice.
pub fn blank(length: usize, next: u8) -> Vec<u8> {
    let mut text = vec![b' '; length];
    if next != b'{' {
        (text[0], text[length - 1]) = (b'#', b'\n');
    }
    text
}

/// Where a torn event ends, if another `watch` has gone on in the same line.
fn end_of_torn(line: &[u8], is_surely_torn: bool) -> Option<usize> {
    let at = (1..line.len())
        .find(|at| line[*at..].starts_with(JSON_START) || lines::starts_result(&line[*at..]))?;
    // A notice or a quoted value can hold any text.
    let may_quote = line.starts_with(b"#") || line[..at].contains(&b'"');
    (matches!(classify(&line[..at], None), Line::Spoilt) && (is_surely_torn || !may_quote)).then_some(at)
}

/// The id ends a line, so a line that has it is whole.
fn classify(line: &[u8], run: Option<&str>) -> Line {
    #[derive(Deserialize)]
    struct Signed<'a> {
        run: Option<&'a str>,
    }
    let spoilt_if = |is_spoilt| if is_spoilt { Line::Spoilt } else { Line::Other };
    if line.contains(&0) {
        Line::Spoilt
    } else if !line.ends_with(b"\n") {
        spoilt_if(JSON_START.iter().zip(line).all(|(a, b)| a == b) || lines::may_start_event(line))
    } else if let line = line.trim_ascii_start()
        && line.starts_with(JSON_START)
    {
        let is_own = serde_json::from_slice(line).is_ok_and(|it: Signed<'_>| it.run == run);
        let is_result = is_own && line[JSON_START.len()..].starts_with(br#":"result""#);
        match is_result.then(|| serde_json::from_slice(line).ok()).flatten() {
            Some(result) => Line::Own(result, 0),
            None => spoilt_if(serde_json::from_slice::<IgnoredAny>(line).is_err()),
        }
    } else {
        let line = String::from_utf8_lossy(line);
        match lines::read_line(&line) {
            _ if lines::is_torn(&line) => Line::Spoilt,
            Some((result, announced, its_run)) if its_run == run => Line::Own(result, announced),
            _ => Line::Other,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each with its query, epoch and size, if it is a result of the run `a1`. `T` stands for a time.
    const EVENTS: [(&str, Option<[u64; 3]>); 12] = [
        ("{\"event\":\"result\",\"query\":0,\"epoch\":7,\"rows\":[],\"run\":\"a1\"}\n", Some([0, 7, 0])),
        ("{\"event\":\"result\",\"query\":0,\"epoch\":8,\"rows\":[],\"run\":\"b2\"}\n", None),
        ("{\"event\":\"result\",\"query\":0,\"epoch\":8,\"rows\":[]}\n", None),
        ("{\"event\":\"rewritten\",\"query\":0,\"epoch\":8}\n", None),
        ("T fresh query=1 epoch=7 rows=0 run=a1\n", Some([1, 7, 0])),
        ("# stale: query 1 has no fresh result\n", None),
        ("T stale query=2 epoch=7 count=5\n", None),
        ("T stale query=2 epoch=7 count=5 run=b2\n", None),
        ("T stale query=2 epoch=7 symbol=\"A run=a1\"\n", None),
        ("T stale query=2 epoch=7 count=5 run=a1\n", Some([2, 7, 0])),
        (
            "T fresh query=1 epoch=8 rows=2 run=a1\nT fresh query=1 epoch=8 symbol=A run=a1\n\
             T fresh query=1 epoch=8 symbol=\"B rows=9\" run=a1\n",
            Some([1, 8, 0]),
        ),
        (
            "T fresh query=3 epoch=8 size=4 expired=0 added=1 timeline=2 run=a1\nT fresh query=3 epoch=8 seq=1 run=a1\n",
            Some([3, 8, 4]),
        ),
    ];

    fn timed(event: &str) -> String {
        event.replace("T ", "2027-01-05T13:00:00.000Z ")
    }

    /// The run's results, and the text without what is spoilt.
    fn settle(text: &str) -> (Vec<[u64; 3]>, String) {
        let (pieces, mut rest) = (read(text.as_bytes(), 0, Some("a1")).unwrap(), text.to_owned());
        for Piece { bytes, .. } in pieces.iter().rev().filter(|piece| piece.result.is_none()) {
            rest.replace_range(bytes.start as usize..bytes.end as usize, "");
        }
        (
            pieces
                .iter()
                .filter_map(|it| it.result)
                .map(|it| [it.query as u64, it.epoch.0, it.size])
                .collect(),
            rest,
        )
    }

    #[test]
    fn output_cut_at_any_byte_gives_its_whole_results_and_loses_the_rest() {
        let (mut before, mut results) = (String::from("cannot reach a relay\n"), Vec::new());
        for (event, result) in EVENTS {
            let event = timed(event);
            for cut in 0..event.len() {
                assert_eq!(settle(&(before.clone() + &event[..cut])), (results.clone(), before.clone()));
            }
            before += &event;
            results.extend(result);
        }
        for own in ["somebody's own", "12 of 30 done", "{\"level\":"] {
            assert_eq!(settle(&(before.clone() + own)), (results.clone(), before.clone() + own));
        }
    }

    #[test]
    fn another_watchs_results_stay_whatever_they_follow() {
        let others = [
            "T fresh query=1 epoch=9 close=9100 ticker=COPPER\n",
            "T fresh query=1 epoch=9 ticker=3M\n",
            "T fresh query=1 epoch=9 ticker=\"T fresh query=1\"\n",
            EVENTS[1].0,
        ];
        for (other, (event, _)) in others.into_iter().flat_map(|other| EVENTS.map(|it| (timed(other), it))) {
            let event = timed(event);
            for cut in 0..event.len() {
                let (results, rest) = settle(&[&event[..cut], &other].concat());
                assert!(results.is_empty() && rest.ends_with(&other), "{event} at {cut}: {rest}");
            }
        }
    }

    #[test]
    fn no_text_of_another_program_makes_a_torn_result_whole() {
        let others = EVENTS.iter().filter(|(_, result)| result.is_none()).map(|(event, _)| *event);
        for other in others.chain(["\n", "7\n", "Killed\n"]).map(timed) {
            for event in EVENTS.iter().filter(|(_, result)| result.is_some()).map(|(event, _)| timed(event)) {
                for cut in 0..event.len() - 1 {
                    assert!(settle(&[&event[..cut], &other].concat()).0.is_empty(), "{event} at {cut}");
                }
            }
        }
    }
}
