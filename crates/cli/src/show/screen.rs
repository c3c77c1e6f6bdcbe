//! A table for each query, redrawn in place. The last drawing stays when the command ends.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;

use console::{Alignment, Term, measure_text_width, pad_str, style, truncate_str};
use tickproof_client::{Answer, Change, Content, Event, Trade, apply_amended};

use super::{cell, harmless, notice, timestamp};
use crate::output::Stdout;

/// The newest trades kept for a query: more than a terminal has lines.
const KEPT_TRADES: usize = 200;
const KEPT_NOTICES: usize = 4;
/// Above a table's rows: the query, its state and the column names. Below: what is left out, and a gap.
const FRAME_LINES: usize = 5;

pub struct Screen {
    panels: Vec<Panel>,
    notices: VecDeque<String>,
    /// The height of the last drawing.
    drawn: usize,
}

#[derive(Default)]
struct Panel {
    query: String,
    /// With the relay that delivered it.
    last: Option<(Answer, Arc<str>)>,
    state: State,
    trades: Vec<Trade>,
    /// The number of the newest trade that is not kept. A correction cannot add an older one without leaving a gap.
    dropped: u64,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Waiting,
    Fresh,
    Stale,
    Ended,
    /// It has had its last result, so no event will tell when that grows old.
    Done,
}

impl Screen {
    /// For these queries, numbered from 0.
    pub fn new(queries: &[impl AsRef<str>]) -> Self {
        let one_line =
            |query: &str| harmless(&query.split_whitespace().collect::<Vec<_>>().join(" ")).into_owned();
        let panels =
            queries.iter().map(|query| Panel { query: one_line(query.as_ref()), ..Panel::default() });
        Self { panels: panels.collect(), notices: VecDeque::new(), drawn: 0 }
    }

    /// Takes in an event, which shows at the next [`Self::draw`].
    pub fn note(&mut self, event: Event) {
        if let Some(notice) = notice(&event) {
            self.notices.push_front(format!("{} {notice}", jiff::Timestamp::now().strftime("%T")));
            self.notices.truncate(KEPT_NOTICES);
        }
        self.update(event);
    }

    /// Like [`Self::note`], for a caller that words its own notices.
    pub fn update(&mut self, event: Event) {
        let Some(panel) = event.query().and_then(|query| self.panels.get_mut(query.0 as usize)) else {
            return;
        };
        match event {
            Event::Result { answer, fresh, relay, .. } => {
                if let Content::Trades(change) = answer.content() {
                    panel.slide(change);
                }
                (panel.last, panel.state) =
                    (Some((answer, relay)), if fresh { State::Fresh } else { State::Stale });
            }
            Event::Unchanged { answer, fresh, .. } => {
                panel.last = panel.last.take().map(|(_, relay)| (answer, relay));
                panel.state = if fresh { State::Fresh } else { State::Stale };
            }
            Event::Stale { .. } => panel.state = State::Stale,
            Event::Ended { .. } => panel.state = State::Ended,
            _ => {}
        }
    }

    /// Notes that a query has had its last result.
    pub fn finish(&mut self, query: usize) {
        self.panels[query].state = State::Done;
    }

    /// Replaces the last drawing on standard output.
    pub fn draw(&mut self) -> io::Result<()> {
        let (height, width) = Term::stdout().size();
        let mut out = if self.drawn == 0 { String::new() } else { format!("\r\x1b[{}A", self.drawn) };
        let lines = self.lines(usize::from(height).saturating_sub(1));
        for line in &lines {
            out.extend(["\x1b[K", &truncate_str(line, usize::from(width).max(2) - 1, "…"), "\n"]);
        }
        self.drawn = lines.len();
        Stdout.write_all((out + "\x1b[J").as_bytes())?;
        Stdout.flush()
    }

    /// The drawing, in at most `height` lines.
    pub fn lines(&self, height: usize) -> Vec<String> {
        // Short tables take what they need, and the others share the rest.
        let mut room = height.saturating_sub(self.notices.len() + FRAME_LINES * self.panels.len());
        let mut order: Vec<usize> = (0..self.panels.len()).collect();
        order.sort_by_key(|panel| self.panels[*panel].rows());
        let mut shares = vec![0; order.len()];
        for (placed, &panel) in order.iter().enumerate() {
            shares[panel] = self.panels[panel].rows().min(room / (order.len() - placed));
            room -= shares[panel];
        }
        let panels = self.panels.iter().zip(shares).enumerate();
        let mut lines: Vec<String> =
            panels.flat_map(|(number, (panel, share))| panel.lines(number, share)).collect();
        lines.truncate(height.saturating_sub(self.notices.len()));
        lines.extend(self.notices.iter().rev().map(|notice| style(notice).yellow().to_string()));
        lines.truncate(height);
        lines
    }
}

impl Panel {
    fn slide(&mut self, change: &Change) {
        if change.reset {
            self.trades.clear();
            self.dropped = 0;
        }
        let (older, newest) = change.added.split_at(change.added.len().saturating_sub(KEPT_TRADES));
        self.dropped = older.last().map_or(self.dropped, |trade| trade.seq.0);
        self.trades.extend_from_slice(newest);
        apply_amended(&mut self.trades, &change.amended);
        self.trades.retain(|trade| trade.seq.0 > self.dropped);
        let surplus = self.trades.len().saturating_sub(KEPT_TRADES.min(change.size as usize));
        self.dropped = self.trades.drain(..surplus).next_back().map_or(self.dropped, |trade| trade.seq.0);
    }

    fn rows(&self) -> usize {
        match self.last.as_ref().map(|(answer, _)| answer.content()) {
            Some(Content::Rows(rows)) => rows.iter().len(),
            _ => self.trades.len(),
        }
    }

    fn lines(&self, number: usize, share: usize) -> Vec<String> {
        let state = match self.state {
            State::Waiting => style("waiting").dim(),
            State::Fresh => style("fresh").green(),
            State::Stale => style("STALE").red().bold(),
            State::Done => style("done").dim(),
            State::Ended => style("ENDED").red().bold(),
        };
        let mut lines = vec![style(format!("[{number}] {}", self.query)).bold().to_string()];
        let Some((answer, relay)) = &self.last else {
            lines.extend([
                format!("{state}  no result{}", if matches!(self.state, State::Done) { "" } else { " yet" }),
                String::new(),
            ]);
            return lines;
        };
        let (table, total, noun) = match answer.content() {
            Content::Trades(change) => (self.trade_table(share), change.size as usize, "trade"),
            Content::Rows(rows) => {
                let names = rows.names().map(String::from).collect();
                let cells = rows
                    .iter()
                    .take(share)
                    .map(|row| row.values().map(|(_, value)| cell(value).into()).collect());
                ([names].into_iter().chain(cells).collect(), rows.iter().len(), "row")
            }
        };
        lines.push(format!(
            "{state}  {total} {noun}{} verified to {} UTC  epoch {}  via {}{}",
            if total == 1 { "" } else { "s" },
            timestamp(answer.end_ns()).strftime("%T%.3f"),
            answer.epoch(),
            harmless(relay),
            if answer.may_be_incomplete() { style("  MAY BE INCOMPLETE").yellow().bold() } else { style("") },
        ));
        if share > 0 {
            lines.extend(aligned(&table));
            lines.extend(
                (total > share).then(|| style(format!("  … {} more", total - share)).dim().to_string()),
            );
        }
        lines.push(String::new());
        lines
    }

    /// The column names, then the newest trades first.
    fn trade_table(&self, share: usize) -> Vec<Vec<String>> {
        let has_kinds = self.trades.iter().any(|trade| !trade.kind.is_regular());
        let has_references = self.trades.iter().any(|trade| !trade.reference.is_empty());
        let names = ["seq", "time", "symbol", "price", "qty", "side", "kind", "ref"].map(str::to_owned);
        let cells = self.trades.iter().rev().take(share).map(|trade| {
            [
                trade.seq.0.to_string(),
                timestamp(trade.time_ns).strftime("%T%.6f").to_string(),
                harmless(&trade.symbol).into(),
                trade.price.to_string(),
                trade.qty.to_string(),
                trade.side.name().unwrap_or_default().into(),
                trade.kind.to_string(),
                harmless(&trade.reference).into(),
            ]
        });
        let shown = |[always @ .., kind, reference]: [String; 8]| {
            always
                .into_iter()
                .chain(has_kinds.then_some(kind))
                .chain(has_references.then_some(reference))
                .collect()
        };
        [names].into_iter().chain(cells).map(shown).collect()
    }
}

/// Lays out a table whose first row is its names: text to the left, and numbers with their points in line.
fn aligned(table: &[Vec<String>]) -> Vec<String> {
    let mut lines = vec![String::new(); table.len()];
    for (column, name) in table[0].iter().enumerate() {
        let is_text = matches!(name.as_str(), "time" | "symbol" | "side" | "kind" | "ref");
        let fraction =
            |text: &str| if is_text { 0 } else { text.find('.').map_or(0, |point| text.len() - point) };
        let longest = table.iter().map(|row| fraction(&row[column])).max().unwrap_or(0);
        let mut cells = vec![name.clone()];
        cells.extend(
            table[1..].iter().map(|row| row[column].clone() + &" ".repeat(longest - fraction(&row[column]))),
        );
        let width = cells.iter().map(|cell| measure_text_width(cell)).max().unwrap_or(0);
        for (line, cell) in lines.iter_mut().zip(&cells) {
            line.extend([
                "  ",
                &pad_str(cell, width, if is_text { Alignment::Left } else { Alignment::Right }, None),
            ]);
        }
    }
    lines[0] = style(&lines[0]).dim().to_string();
    lines
}
