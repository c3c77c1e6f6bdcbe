//! `tickproof verify`: checks a recording.

mod present;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow};
use tickproof_client::load_feed;
use tickproof_core::{Feed, Query, QueryId, Timeline};
use tickproof_session::recording::{Entry, Extent, RecordingError, Replay};

use crate::exit::{BadInput, bad_input};
use crate::output::{Stdout, note_exactly};
use crate::show::sources::{IF_ACCEPTED, Tally};
use crate::show::{harmless, lines, notice, timestamp};
use crate::token_flags::TokenFlags;

/// Small, since a few bytes of proof can yield many results, and those of one piece wait in memory.
const PIECE_BYTES: u64 = 4096;
const OTHER_RULES: &str = "\nwarning: this release's rules for that time zone give other times than these results have; \
                           each is proven for the time that it states";

/// Check a recording, and print its results
///
/// Every result printed is what the exchange signed. Standard error names each query and the time that its results
/// cover. A gap among them is an error. A recording does not prove that its results were fresh.
///
/// The proofs need no network. For a receipt, it then asks the feed's relays whether the exchange has given the result up
/// since, and fails if so. If none answers within 3 s, it says that this was not checked.
#[derive(clap::Args)]
pub struct Args {
    /// The feed's public file
    #[arg(long, value_name = "FILE")]
    feed: PathBuf,
    #[command(flatten)]
    tokens: TokenFlags,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    /// Accept signing keys from this one on, whatever the feed's file has retired
    #[arg(long, value_name = "SERIAL")]
    lowest_serial: Option<u32>,
    /// A later recording that has the stamps which one of release 0.3.0 lacks. An error says when and how to make it
    #[arg(long, value_name = "FILE")]
    stamps: Option<PathBuf>,
    /// Take an interval through which the feed's publishers did not keep up, so that it may lack trades
    #[arg(long)]
    accept_incomplete: bool,
    /// Take results at other times than this release's zone rules give, each under the query that it does answer
    #[arg(long)]
    accept_other_zone_rules: bool,
    /// Do not ask the feed whether a receipt's result still holds
    #[arg(long)]
    offline: bool,
    /// The recording, or - for standard input
    #[arg(value_name = "FILE")]
    recording: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let file = load_feed(&args.feed).map_err(bad_input)?;
    let mut input = open(&args.recording)?;
    let mut replay = Replay::new(file.feed, args.lowest_serial.unwrap_or(file.lowest_serial))
        .accepting_incomplete(args.accept_incomplete)
        .accepting_other_zone_rules(args.accept_other_zone_rules);
    if let Some(path) = &args.stamps {
        let stamps = fs::read(path).map_err(|error| unreadable(path, &error))?;
        replay
            .take_stamps(&stamps)
            .map_err(|error| BadInput(format!("--stamps {}: {error}", path.display())))?;
    }
    let (mut piece, mut entries) = (Vec::new(), Vec::new());
    let mut printer = Printer {
        json: args.json,
        queries: BTreeMap::new(),
        renamed: BTreeSet::new(),
        results: 0,
        tallies: BTreeMap::new(),
        marks: BTreeMap::new(),
    };
    while input
        .by_ref()
        .take(PIECE_BYTES)
        .read_to_end(&mut piece)
        .map_err(|error| unreadable(&args.recording, &error))?
        > 0
    {
        let outcome = replay.read(&piece, &mut entries);
        printer.print(entries.drain(..))?;
        if let Err(error) = outcome {
            if let Some((epoch, history)) = replay.lacks_stamps_after() {
                errln!(
                    "it lacks the stamps of some restarts. Fetch them with this command, and then add --stamps stamps:\n  \
                     tickproof watch --feed {:?} --record stamps --count 1 --after 0={epoch}@{history} \
                     \"SELECT count FROM trades WINDOW 1s\"",
                    args.feed
                );
            }
            return Err(failure(&args.recording, error, replay.checked_bytes(), printer.results));
        }
        piece.clear();
    }
    let (place, results) = (replay.checked_bytes(), printer.results);
    let extents = replay.finish().map_err(|error| failure(&args.recording, error, place, results))?;
    for extent in &extents {
        note_exactly(&describe(extent, &file.feed));
        printer.tallies.remove(&extent.query.text).into_iter().for_each(|tally| errln!("  {tally}"));
    }
    let asks = !args.offline && !printer.marks.is_empty();
    let is_confirmed = asks
        && present::confirm(&file, &printer.marks, args.tokens.load()?)
            .with_context(|| args.recording.display().to_string())?;
    if is_confirmed {
        errln!("checked: the feed's present history still has each fixed interval's result");
    }
    if !is_confirmed || extents.iter().any(|extent| extent.query.interval.is_none()) {
        let which = if is_confirmed { "the other results" } else { "these results" };
        let why = if asks && !is_confirmed { ", since no relay has shown the present" } else { "" };
        errln!("not checked: whether a later recovery or rollback has given {which} up{why}");
    }
    errln!("verified {results} result{}", if results == 1 { "" } else { "s" });
    Ok(())
}

fn open(path: &Path) -> Result<impl Read> {
    let input: Box<dyn Read> = if path.as_os_str() == "-" {
        Box::new(io::stdin())
    } else {
        Box::new(File::open(path).map_err(|error| unreadable(path, &error))?)
    };
    Ok(io::BufReader::with_capacity(1 << 18, input))
}

fn unreadable(path: &Path, error: &io::Error) -> BadInput {
    BadInput(format!("cannot read {}: {error}", path.display()))
}

struct Printer {
    json: bool,
    queries: BTreeMap<u32, Query>,
    /// Numbers that have named several queries. Their JSON results say which one they answer.
    renamed: BTreeSet<u32>,
    results: u64,
    /// By their query's text.
    tallies: BTreeMap<String, Tally>,
    marks: present::Marks,
}

impl Printer {
    fn print(&mut self, entries: impl Iterator<Item = Entry>) -> io::Result<()> {
        let mut out = Vec::new();
        for entry in entries {
            if let Entry::Result(number, answer) = &entry {
                self.results += 1;
                let Query { text, interval, .. } = &self.queries[number];
                self.tallies.entry(text.clone()).or_default().note(answer);
                self.marks.extend(interval.as_ref().map(|_| (text.clone(), answer.mark())));
            }
            if let Entry::Result(number, answer) = &entry {
                let rewritten = answer.follows_rewrite().map(|rewrite| rewrite.event(QueryId(*number)));
                for event in rewritten.into_iter().chain(answer.skipped(QueryId(*number))) {
                    match notice(&event).filter(|_| !self.json) {
                        Some(text) => write!(out, "# {text}")?,
                        None => tickproof_json::write_event(&mut out, &event),
                    }
                    out.push(b'\n');
                }
            }
            match entry {
                Entry::Query(number, query) => {
                    // Joined recordings use the same numbers, so a name must follow the results of the last to bear it.
                    Stdout.write_all(&std::mem::take(&mut out))?;
                    let name = format!("query {number}: {}", harmless(&query.text));
                    note_exactly(&name);
                    if self.queries.get(&number).is_some_and(|last| last.text != query.text) {
                        self.renamed.insert(number);
                        if !self.json {
                            outln!("# from here on, {name}")?;
                        }
                    }
                    self.queries.insert(number, query);
                }
                Entry::Result(number, answer) if self.json => {
                    tickproof_json::write_recorded(&mut out, number, &self.queries[&number], &answer);
                    if self.renamed.contains(&number) && self.queries[&number].interval.is_none() {
                        tickproof_json::add_query(&mut out, &self.queries[&number], &answer);
                    }
                    out.push(b'\n');
                }
                Entry::Result(number, answer) => lines::write_result(&mut out, number, &answer, "recorded"),
            }
        }
        Stdout.write_all(&out)
    }
}

fn describe(
    Extent { query, results, skips, epochs, start_ns, keeps_timetable, timelines }: &Extent,
    feed: &Feed,
) -> String {
    let text = harmless(&query.text);
    let Some(((first, last), start_ns)) = epochs.zip(*start_ns) else {
        return format!("no result of: {text}");
    };
    let (start, end) = (timestamp(start_ns), timestamp(feed.end_ns(last)));
    let mut note = String::from(if *keeps_timetable { "" } else { OTHER_RULES });
    if *skips > 0 {
        note += &format!("\n  it has passed over results {skips} time{}", if *skips == 1 { "" } else { "s" });
    }
    for (Timeline(timeline), last) in timelines.iter().take(timelines.len() - 1) {
        note += &format!(
            "\n  its results of timeline {timeline} end at epoch {last}; the recovery that followed may have given up some of them"
        );
    }
    format!(
        "epochs {first} to {last}, {results} in all, with trades from {start} until {end}, of: {text}{note}"
    )
}

fn failure(path: &Path, error: RecordingError, place: u64, results: u64) -> anyhow::Error {
    let (name, reason) = (path.display(), harmless(&error.to_string()).into_owned());
    match error {
        RecordingError::Retired(serial) => {
            anyhow!(
                "{name}: {reason}. If you have had this file since before then, pass --lowest-serial {serial}. \
                 If a recovery retired that key, it may have given these results up"
            )
        }
        RecordingError::NotRecording => BadInput(format!("{name}: {reason}")).into(),
        RecordingError::Incomplete(_) => anyhow!("{name}: {reason}. {IF_ACCEPTED}"),
        RecordingError::Strays { .. } => {
            anyhow!("{name}: {reason}. To take it all the same, pass --accept-other-zone-rules")
        }
        RecordingError::Gap { .. } => anyhow!("{name}: {reason}"),
        _ => anyhow!("{name} fails at byte {place}, after {results} verified results: {reason}"),
    }
}
