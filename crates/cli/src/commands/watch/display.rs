//! Standard output in the form that suits it: JSON, a live screen or plain lines.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::Result;
use tickproof_client::{Client, Event, Overlap};
use tokio::time::Instant;

use crate::output::is_terminal;
use crate::show::{Screen, lines, notice};

/// The shortest time between two drawings.
const FRAME: Duration = Duration::from_millis(50);

pub enum Display {
    Json,
    Lines,
    Live { screen: Screen, drawn_at: Instant, changed: bool },
}

impl Display {
    pub fn new(json: bool, queries: &[String]) -> Self {
        if json {
            Self::Json
        } else if is_terminal() {
            Self::Live { screen: Screen::new(queries), drawn_at: Instant::now(), changed: true }
        } else {
            Self::Lines
        }
    }

    /// Returns the text to print at once, if any. A result's freshness is judged last, since the disk or its text may have
    /// taken long. `announce` is given the text first, and again if it changes.
    pub fn show(
        &mut self,
        mut event: Event,
        overlap: Option<Overlap>,
        client: &Client,
        mut announce: impl FnMut(&[u8]) -> Result<()>,
    ) -> Result<Vec<u8>> {
        let mut out = Vec::new();
        match self {
            Self::Live { screen, changed, .. } => {
                unmark_if_aged(&mut event, client);
                screen.note(event);
                *changed = true;
                return Ok(out);
            }
            // It changes nothing for a reader of the results, and is for whoever wonders why there are none.
            _ if matches!(event, Event::Unreachable { .. }) => {
                errln!("{}", notice(&event).unwrap_or_default());
                return Ok(out);
            }
            Self::Json => {
                tickproof_json::write_event(&mut out, &event);
                if let Some(Overlap { repeated, .. }) = overlap {
                    out.pop();
                    write!(out, r#","repeated":{repeated}}}"#)?;
                }
                out.push(b'\n');
            }
            Self::Lines => {
                lines::write_event(&mut out, &event);
                if let Some(Overlap { repeated, .. }) = overlap {
                    lines::note_repeated(&mut out, repeated);
                }
            }
        }
        announce(&out)?;
        if unmark_if_aged(&mut event, client) { self.show(event, overlap, client, announce) } else { Ok(out) }
    }

    /// See [`Screen::finish`].
    pub fn finish(&mut self, query: usize) {
        if let Self::Live { screen, .. } = self {
            screen.finish(query);
        }
    }

    /// Completes when the screen should be drawn again.
    pub async fn wants_refresh(&self) {
        match self {
            Self::Live { drawn_at, changed: true, .. } => tokio::time::sleep_until(*drawn_at + FRAME).await,
            _ => std::future::pending().await,
        }
    }

    pub fn refresh(&mut self) -> io::Result<()> {
        if let Self::Live { screen, drawn_at, changed } = self {
            screen.draw()?;
            (*drawn_at, *changed) = (Instant::now(), false);
        }
        Ok(())
    }
}

/// Takes the mark off a result that is no longer fresh, and returns whether it did.
fn unmark_if_aged(event: &mut Event, client: &Client) -> bool {
    match event {
        Event::Result { answer, fresh, .. } if !client.is_fresh(answer.epoch()) => std::mem::take(fresh),
        _ => false,
    }
}
