//! With `TICKPROOF_TRACE=N`, prints all that subscriber number N sends, receives and tells its application.

use std::fmt::Write;
use std::sync::LazyLock;
use std::time::Duration;

use tickproof_core::evidence::{Bundle, split_frame};
use tickproof_protocol::{Datagram, PREAMBLE, Reply, Request};

static TRACED: LazyLock<Option<usize>> =
    LazyLock::new(|| std::env::var("TICKPROOF_TRACE").ok()?.parse().ok());

pub(crate) fn trace(user: usize, now: Duration, line: impl FnOnce() -> String) {
    if *TRACED == Some(user) {
        eprintln!("{:8.3} {:.400}", now.as_secs_f64(), line());
    }
}

fn frames(mut bytes: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (frame, length) = split_frame(bytes, usize::MAX).ok()??;
        bytes = &bytes[length..];
        Some(frame)
    })
}

/// A datagram to a relay, or a write.
pub(crate) fn requests(bytes: &[u8], is_datagram: bool) -> String {
    let requests: Vec<_> = match is_datagram {
        true => Request::from_datagram(bytes).into_iter().map(|(_, request)| request).collect(),
        false => frames(bytes.strip_prefix(&PREAMBLE).unwrap_or(bytes)).flat_map(Request::decode).collect(),
    };
    let describe = |request| match request {
        Request::Want(want) => {
            let entries: Vec<_> =
                want.entries.iter().map(|entry| (entry.id, entry.cursor.known.0, entry.lacking)).collect();
            let flags = [
                ("nonce", want.nonce.is_some()),
                ("cookie", want.cookie.is_some()),
                ("holes", want.holes.is_some()),
            ];
            let flags: Vec<_> = flags.iter().filter(|flag| flag.1).map(|flag| flag.0).collect();
            format!("Want {:?} needs {} {flags:?} {entries:?} ", want.intent, want.needs.0)
        }
        other => format!("{other:?} "),
    };
    requests.into_iter().map(describe).collect()
}

/// A datagram from a relay.
pub(crate) fn datagram(bytes: &[u8]) -> String {
    match Datagram::decode(bytes) {
        Ok((_, Datagram::Fragment(whole))) if whole.count == 1 => replies(whole.bytes),
        Ok((_, Datagram::Fragment(part))) => {
            format!("train {}, {} of {}", part.train, part.index + 1, part.count)
        }
        Ok(_) => "cookie".into(),
        Err(malformed) => malformed.to_string(),
    }
}

/// The frames that start at the start of `bytes`.
pub(crate) fn replies(bytes: &[u8]) -> String {
    let mut line = format!("{} B:", bytes.len());
    for reply in frames(bytes).map_while(|frame| Reply::decode(frame).ok()) {
        _ = match reply {
            Reply::Evidence(advice, evidence) => {
                let places = Bundle::new(evidence).flatten().filter_map(|claim| claim.place());
                let places: Vec<_> = places.map(|place| (place.query.0, place.from.0..place.to.0)).collect();
                write!(
                    line,
                    " {places:?}{}{}",
                    if advice.more { " more" } else { "" },
                    if advice.full { " full" } else { "" }
                )
            }
            other => write!(line, " {other:?}"),
        };
    }
    line
}
