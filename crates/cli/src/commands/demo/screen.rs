//! Draws the [`Show`]: as one live page in a terminal, and otherwise as plain lines.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use console::{Term, style, truncate_str};
use indicatif::HumanCount;
use parking_lot::Mutex;
use tickproof_core::{Column, Content, Value};
use tickproof_lab::cluster::{NodeInfo, Role};

use super::show::{Kind, Latest, Note, QUERIES, Show};
use crate::output::{Stdout, is_terminal};

const FRAME: Duration = Duration::from_millis(100);
/// Plain output gives each query a line this many frames apart.
const FRAMES_PER_LINE: u64 = 10;
/// Room for all of the script's notes, in a terminal tall enough to show some rows of each table too.
const NOTE_LINES: usize = 9;

/// Keeps the output up to date until dropped.
pub async fn present(show: &Mutex<Show>) -> Result<()> {
    let mut frames = tokio::time::interval(FRAME);
    frames.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    if is_terminal() {
        let _page = Page::open()?;
        loop {
            frames.tick().await;
            Page::draw(&show.lock())?;
        }
    }
    outln!("[0] {}\n[1] {}", QUERIES[0], QUERIES[1])?;
    for frame in 1.. {
        frames.tick().await;
        let mut show = show.lock();
        show.notes.drain(..).try_for_each(|note| outln!("{}", note_line(&note)))?;
        if frame % FRAMES_PER_LINE == 0 {
            let now = time(show.started.elapsed());
            for (query, latest) in show.latest.iter().enumerate() {
                latest.iter().try_for_each(|latest| outln!("{now}  [{query}] {}", result_line(latest)))?;
            }
        }
    }
    Ok(())
}

/// Prints the notes that the page took with it, and the totals.
pub fn conclude(show: &mut Show) -> Result<()> {
    show.notes.drain(..).try_for_each(|note| outln!("{}", note_line(&note)))?;
    outln!("\n{}", totals(show))?;
    outln!("To run a network of your own: tickproof up --dir kestrel")?;
    ensure!(show.out_of_step == 0, "results were skipped or repeated");
    Ok(())
}

/// The terminal's alternate screen, without a cursor.
struct Page;

impl Page {
    fn open() -> io::Result<Self> {
        Stdout.write_all(b"\x1b[?1049h\x1b[?25l").map(|()| Self)
    }

    fn draw(show: &Show) -> io::Result<()> {
        let (height, width) = Term::stdout().size();
        let (height, width) = (usize::from(height), usize::from(width));
        let lines = page(show, height);
        // Each line overwrites the last frame's and clears what is left of it, so nothing flickers.
        let lines: Vec<_> =
            lines.iter().take(height).map(|line| truncate_str(line, width - 1, "…")).collect();
        Stdout.write_all(format!("\x1b[H{}\x1b[J", lines.join("\x1b[K\n")).as_bytes())?;
        Stdout.flush()
    }
}

impl Drop for Page {
    fn drop(&mut self) {
        let _ = Stdout.write_all(b"\x1b[?25h\x1b[?1049l").and_then(|()| Stdout.flush());
    }
}

fn page(show: &Show, height: usize) -> Vec<String> {
    let title = style("tickproof demo").bold();
    let (elapsed, trades) = (show.started.elapsed().as_secs(), HumanCount(show.trades));
    let mut lines =
        vec![format!("{title}  {elapsed} s, {trades} trades signed  {}", style("Ctrl-C ends").dim())];
    for role in [Role::Exchange, Role::Relay] {
        lines
            .push(show.nodes.iter().filter(|node| node.role == role).map(|node| badge(show, node)).collect());
    }
    lines.push(format!("Try your own queries in a browser: {}", style(&show.page_url).cyan().underlined()));

    // The notes stay where they are while the tables fill.
    let note_lines = (height.saturating_sub(18) / 2).clamp(1, NOTE_LINES);
    let notes_at = height.saturating_sub(note_lines + 1);
    lines.extend((note_lines > 3).then(String::new));
    lines.extend(show.tables.lines(notes_at.saturating_sub(lines.len())));
    lines.resize(notes_at, String::new());
    lines.extend(show.notes.iter().skip(show.notes.len().saturating_sub(note_lines)).map(note_line));
    lines.resize(height - 1, String::new());
    lines.push(style(totals(show)).bold().to_string());
    lines
}

fn badge(show: &Show, node: &NodeInfo) -> String {
    let name = &node.name;
    let text = |mark: &str, state: &str| style(format!("{:<19}", format!("{mark} {name} {state}")));
    match name {
        _ if show.down.contains(name) => text("✕", "dead").red(),
        _ if show.shunned.contains(name) => text("✕", "lied").red(),
        _ if show.leader == *name => text("●", "leads").green(),
        _ if show.latest[0].as_ref().is_some_and(|latest| latest.relay == *name) => {
            text("●", "in use").green()
        }
        _ => text("○", ""),
    }
    .to_string()
}

fn result_line(Latest { answer, fresh, relay, bytes }: &Latest) -> String {
    let gist = match answer.content() {
        Content::Trades(change) => format!("{} COPPER trades above 9100", HumanCount(change.size)),
        Content::Rows(rows) => {
            let copper = rows.iter().find(|row| row.get(Column::Symbol) == Some(Value::Symbol("COPPER")));
            match copper.and_then(|row| row.get(Column::Vwap)) {
                Some(Value::Decimal(vwap)) => format!("{} symbols, COPPER vwap {vwap}", rows.iter().len()),
                _ => format!("{} symbols", rows.iter().len()),
            }
        }
    };
    let state = if *fresh { "fresh" } else { "STALE" };
    format!("{gist:<40} verified, {state}, epoch {}, {bytes} B from {relay}", answer.epoch())
}

fn note_line(note: &Note) -> String {
    let text = match note.kind {
        Kind::Fault => style(&note.text).yellow(),
        Kind::Caught => style(&note.text).red().bold(),
        Kind::Recovery => style(&note.text).green(),
    };
    format!("{}  {text}", time(note.at))
}

fn totals(show: &Show) -> String {
    let Show { results, out_of_step, lies, failovers, .. } = show;
    let results = HumanCount(*results);
    format!(
        "{results} results verified, {out_of_step} skipped or repeated. Lies caught: {lies}. Failovers: {failovers}."
    )
}

fn time(elapsed: Duration) -> String {
    format!("{:>5.1} s", elapsed.as_secs_f64())
}
