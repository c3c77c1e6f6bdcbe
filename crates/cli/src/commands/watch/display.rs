//! Standard output in the form that suits it: JSON, a live screen or plain lines.

use std::collections::BTreeSet;
use std::io;
use std::time::Duration;

use tickproof_client::{Client, Event, Overlap, QueryId, write_event_json};
use tickproof_json::add_fresh_until;
use tokio::time::Instant;

use super::{Args, Taken, fresh_epoch};
use crate::output::is_terminal;
use crate::show::{Screen, lines, notice};

/// The shortest time between two drawings.
const FRAME: Duration = Duration::from_millis(50);

pub struct Display {
    form: Form,
    /// The queries that the reader last saw stale.
    stale: BTreeSet<QueryId>,
    aged: Vec<QueryId>,
}

/// Results carry the id of their `run`, if it has one.
enum Form {
    Json { run: Option<String> },
    Lines { run: Option<String> },
    Live { screen: Screen, drawn_at: Instant, changed: bool },
}

impl Display {
    pub fn new(args: &Args, run: Option<&str>) -> Self {
        let run = run.map(String::from);
        let form = if args.json {
            Form::Json { run }
        } else if args.exec.is_none() && is_terminal() {
            Form::Live { screen: Screen::new(&args.queries), drawn_at: Instant::now(), changed: true }
        } else {
            Form::Lines { run }
        };
        Self { form, stale: BTreeSet::new(), aged: Vec::new() }
    }

    /// Returns the text to print at once, if any. A result's freshness is judged last, since the disk or its text may have
    /// taken long.
    pub fn show(&mut self, mut event: Event, overlap: Option<Overlap>, client: &Client) -> Vec<u8> {
        let (mut out, is_result) = (Vec::new(), matches!(event, Event::Result { .. }));
        let is_news = self.note_freshness(&mut event, client);
        match &mut self.form {
            Form::Live { screen, changed, .. } => {
                screen.note(event);
                *changed = true;
                return out;
            }
            _ if !is_news => return out,
            // It changes nothing for a reader of the results, and is for whoever wonders why there are none.
            _ if matches!(event, Event::Unreachable { .. }) => {
                errln!("{}", notice(&event).unwrap_or_default())
            }
            Form::Json { run } => {
                write_event_json(&mut out, &event, overlap);
                if let Some(epoch) = fresh_epoch(&event) {
                    // With no such time it has aged, and is shown anew below.
                    add_fresh_until(&mut out, 0, client.ages().fresh_until_ns(epoch).unwrap_or(0));
                }
                out.pop();
                if let Some(run) = run.as_ref().filter(|_| is_result) {
                    out.extend(format!(r#","run":"{run}""#).bytes());
                }
                out.extend(b"}\n");
            }
            Form::Lines { run } => {
                lines::write_event(&mut out, &event);
                if let Some(Overlap { repeated, .. }) = overlap {
                    lines::note_repeated(&mut out, repeated);
                }
                if let Event::Result { answer, .. } = &event {
                    lines::note_history(&mut out, answer);
                    if let Some(run) = run {
                        out = lines::with_run(&out, run);
                    }
                }
            }
        }
        if unmark_if_aged(&mut event, client) { self.show(event, overlap, client) } else { out }
    }

    /// Like [`Self::show`], for a reader that has fallen behind.
    pub fn show_late(&mut self, mut event: Event, overlap: Option<Overlap>, client: &Client) -> Vec<u8> {
        let mut out = Vec::new();
        if let Event::Result { query, fresh, .. } | Event::Unchanged { query, fresh, .. } = &mut event
            && std::mem::take(fresh)
            && !self.stale.contains(query)
        {
            out = self.show(Event::Stale { query: *query }, None, client);
        }
        out.extend(self.show(event, overlap, client));
        out
    }

    /// Says whether an event is worth a line. That a result is unchanged is so only if its freshness is not.
    fn note_freshness(&mut self, event: &mut Event, client: &Client) -> bool {
        unmark_if_aged(event, client);
        if let Event::Result { query, fresh: false, .. } | Event::Unchanged { query, fresh: false, .. } =
            event
        {
            self.aged.push(*query);
        }
        match *event {
            Event::Unchanged { query, fresh: true, .. } => return self.stale.remove(&query),
            Event::Unchanged { query, .. } => {
                *event = Event::Stale { query };
                return self.stale.insert(query);
            }
            Event::Result { query, fresh: true, .. } => _ = self.stale.remove(&query),
            Event::Result { query, .. } | Event::Stale { query } => _ = self.stale.insert(query),
            _ => {}
        }
        true
    }

    /// The text of events that have waited. The client could not see them age, so this says which queries turned stale.
    pub fn show_batch(&mut self, batch: Vec<Taken>, client: &Client) -> Vec<u8> {
        let (mut out, mut stale) = (Vec::new(), BTreeSet::new());
        for Taken { mut event, overlap, .. } in batch {
            if unmark_if_aged(&mut event, client)
                && let Some(query) = event.query().filter(|query| stale.insert(*query))
            {
                out.extend(self.show(Event::Stale { query }, None, client));
            }
            out.extend(self.show(event, overlap, client));
        }
        out
    }

    /// The queries whose results it has shown as not fresh since the last call.
    pub fn aged(&mut self) -> impl Iterator<Item = QueryId> {
        self.aged.drain(..)
    }

    /// See [`Screen::finish`].
    pub fn finish(&mut self, query: usize) {
        if let Form::Live { screen, .. } = &mut self.form {
            screen.finish(query);
        }
    }

    /// Completes when the screen should be drawn again.
    pub async fn wants_refresh(&self) {
        match &self.form {
            Form::Live { drawn_at, changed: true, .. } => tokio::time::sleep_until(*drawn_at + FRAME).await,
            _ => std::future::pending().await,
        }
    }

    pub fn refresh(&mut self) -> io::Result<()> {
        if let Form::Live { screen, drawn_at, changed } = &mut self.form {
            screen.draw()?;
            (*drawn_at, *changed) = (Instant::now(), false);
        }
        Ok(())
    }
}

/// Takes the mark off a result that is no longer fresh, and returns whether it did.
fn unmark_if_aged(event: &mut Event, client: &Client) -> bool {
    match event {
        Event::Result { answer, fresh, .. } | Event::Unchanged { answer, fresh, .. }
            if !client.is_fresh(answer.epoch()) =>
        {
            std::mem::take(fresh)
        }
        _ => false,
    }
}
