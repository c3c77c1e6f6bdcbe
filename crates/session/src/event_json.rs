//! Events as `watch --json` prints them and `serve` sends them.

use tickproof_core::Event;

use crate::{History, Overlap};

/// Appends an event as one JSON object, with what a reader needs to keep its own place.
pub fn write_event_json(out: &mut Vec<u8>, event: &Event, overlap: Option<Overlap>) {
    tickproof_json::write_event(out, event);
    out.pop();
    if let Some(Overlap { repeated, .. }) = overlap {
        out.extend(format!(r#","repeated":{repeated}"#).bytes());
    }
    if let Event::Result { answer, .. } | Event::Unchanged { answer, .. } = event
        && let Some(history) = History::of(answer).beyond_timeline()
    {
        out.extend(format!(r#","history":"{history}""#).bytes());
    }
    out.push(b'}');
}
