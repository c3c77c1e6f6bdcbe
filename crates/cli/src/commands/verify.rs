//! `tickproof verify`: checks a recording offline.

use std::fs::File;
use std::io::{self, Read, Write};
use std::path::PathBuf;

use anyhow::{Context, Result};
use tickproof_client::load_feed;
use tickproof_core::Keyring;
use tickproof_core::recording::{Entry, Replay};

use crate::exit::{BadInput, bad_input};
use crate::output::Stdout;
use crate::show::{harmless, lines};

/// Small, since a few bytes of proof can yield many results, and those of one piece wait in memory.
const PIECE_BYTES: u64 = 4096;

/// Check a recording from `watch --record` offline, and print its results
///
/// Every result printed is what the exchange signed for the query that is named on standard error. A recording
/// does not prove that its results were fresh.
#[derive(clap::Args)]
pub struct Args {
    /// The feed's public file
    #[arg(long, value_name = "FILE")]
    feed: PathBuf,
    /// Print one JSON object a line
    #[arg(long)]
    json: bool,
    /// The recording, or - for standard input
    #[arg(value_name = "FILE")]
    recording: PathBuf,
}

pub fn run(args: Args) -> Result<()> {
    let file = load_feed(&args.feed).map_err(bad_input)?;
    let name = args.recording.display();
    let input: Box<dyn Read> = if args.recording.as_os_str() == "-" {
        Box::new(io::stdin())
    } else {
        Box::new(
            File::open(&args.recording).map_err(|error| BadInput(format!("cannot read {name}: {error}")))?,
        )
    };
    let mut input = io::BufReader::with_capacity(1 << 18, input);
    let mut replay = Replay::new(Keyring::new(file.feed, file.lowest_serial));
    let (mut piece, mut entries, mut out, mut results) = (Vec::new(), Vec::new(), Vec::new(), 0u64);
    loop {
        piece.clear();
        input
            .by_ref()
            .take(PIECE_BYTES)
            .read_to_end(&mut piece)
            .with_context(|| format!("cannot read {name}"))?;
        let outcome = if piece.is_empty() { replay.finish() } else { replay.read(&piece, &mut entries) };
        for entry in entries.drain(..) {
            match entry {
                Entry::Query(number, query) => errln!("query {number}: {}", harmless(&query.text)),
                Entry::Result(number, answer) if args.json => {
                    tickproof_json::write_result(&mut out, number, &answer, false, None);
                    out.push(b'\n');
                    results += 1;
                }
                Entry::Result(number, answer) => {
                    lines::write_result(&mut out, number, &answer, "recorded");
                    results += 1;
                }
            }
        }
        Stdout.write_all(&out)?;
        out.clear();
        let place = replay.checked_bytes();
        outcome.with_context(|| format!("{name} fails at byte {place}, after {results} verified results"))?;
        if piece.is_empty() {
            errln!("verified {results} results");
            return Ok(());
        }
    }
}
