//! Chooses the stream that a run writes. Only a name or an exact hash identifies a run, and likeness never does.

use std::fmt::Write;

use anyhow::Result;
use tickproof_publisher::protocol::{Listed, Survey};
use tickproof_publisher::{FileName, Overlap};

use super::input::Input;
use super::names::Contents;
use crate::exit::BadInput;

pub const AS_NEW: &str =
    "To publish all the rows as new trades, give --stream a new name, and leave out --resume.";

pub const BY_NAME: &str = "To continue another run, give --stream with its name, and --resume.";

pub const TO_CONTINUE: &str = "To continue that run, or to complete its --acks, add --resume.";

/// How many streams a refusal lists.
const SHOWN: usize = 10;

/// The names to ask the exchange about, for [`of_file`].
pub fn hashes(contents: &Contents) -> Vec<String> {
    let name = contents.name();
    let own = FileName::parse(&name).into_iter().flat_map(FileName::hashes);
    own.map(String::from).chain(contents.unclean_name()).collect()
}

/// The stream of a file that has no `--stream`: a new one, or with `resume` the one that this file began.
pub fn of_file(input: &Input, contents: &Contents, resume: bool, survey: &Survey) -> Result<String> {
    let (name, Survey { streams, used }) = (contents.name(), survey);
    let refuse = |cause: &str, ways: &[&str]| Err(refusal(cause, ways, streams));
    let has_rows = |stream: &&Listed| stream.summary.rows > 0;
    let mut own = streams.iter().filter(|stream| contents.is_named(&stream.name));

    if let Some(Listed { name, summary, .. }) = own.clone().find(has_rows) {
        let cause =
            format!("{} of this file's {} rows have been published already", summary.rows, contents.rows);
        return if resume { Ok(name.clone()) } else { refuse(&cause, &[TO_CONTINUE, AS_NEW]) };
    }
    let repeated = twins(contents, streams)
        .find(has_rows)
        .map_or_else(|| overlapping(input, contents, streams), |twin| Ok(Some(twin)))?;
    if let Some(Listed { name, summary, .. }) = repeated {
        if summary.rows > contents.rows {
            let cause = format!(
                "the stream {name:?} begins like this file and has more rows, so it may hold all of these"
            );
            return refuse(&cause, &[AS_NEW]);
        }
        let cause = format!(
            "this file's first {} rows have been published already, under another name, with other flags, or from \
             another version of the file",
            summary.rows
        );
        return refuse(
            &cause,
            &[&format!("To continue that run, give its flags and --stream {name:?} --resume."), AS_NEW],
        );
    }
    if used.iter().any(|name| streams.iter().all(|stream| stream.name != *name)) {
        let cause = "the exchange cannot tell whether it has this file's rows, since its record of the run is too old or \
                     was lost in a restore";
        return refuse(
            cause,
            &["Look at the feed's last trades first, and remove the rows that it has.", AS_NEW],
        );
    }
    match own.next() {
        // Opening it stops any rows that an earlier run still has on their way.
        Some(empty) => Ok(empty.name.clone()),
        None if resume => refuse(
            "the exchange has no run of this file: it never started, or the file has changed since",
            &[BY_NAME, "To publish all the rows as new trades, leave out --resume."],
        ),
        None => Ok(name),
    }
}

/// The streams of files that had the same trades or the same bytes.
pub fn twins<'a>(contents: &Contents, streams: &'a [Listed]) -> impl Iterator<Item = &'a Listed> + use<'a> {
    let hashes = hashes(contents);
    streams.iter().filter(move |stream| {
        let mut theirs = FileName::parse(&stream.name).into_iter().flat_map(FileName::hashes);
        theirs.any(|hash| hashes.iter().any(|own| own == hash))
    })
}

/// A stream of any name whose rows the file would repeat. One that is named for a longer file is no run of this one.
fn overlapping<'a>(input: &Input, contents: &Contents, streams: &'a [Listed]) -> Result<Option<&'a Listed>> {
    let may_be_repeated = |stream: &&Listed| {
        stream.summary.rows <= contents.rows || length(stream).is_none_or(|rows| rows < contents.rows)
    };
    let mut overlap = Overlap::new(streams.iter().filter(may_be_repeated));
    input.scan(|trade| overlap.push(trade))?;
    Ok(overlap.finish())
}

/// How many rows the file had that a stream is named for.
fn length(stream: &Listed) -> Option<u64> {
    FileName::parse(&stream.name)?.rows
}

/// Gives the ways on, and lists the streams that the user may have meant. Only a file's name says where its stream ends.
pub fn refusal(cause: &str, ways: &[&str], streams: &[Listed]) -> anyhow::Error {
    let mut text = format!("{cause}. This run published nothing.\n{}", ways.join("\n"));
    let unfinished = Vec::from_iter(
        streams
            .iter()
            .filter(|stream| stream.summary.rows > 0 && length(stream) != Some(stream.summary.rows)),
    );
    if !unfinished.is_empty() {
        text += "\nThis publisher's streams that may be unfinished, the latest first:";
    }
    for stream in unfinished.iter().take(SHOWN) {
        let of = length(stream).map(|rows| format!(" of {rows}")).unwrap_or_default();
        _ = write!(text, "\n  {:?} is at row {}{of}", stream.name, stream.summary.rows);
    }
    if unfinished.len() > SHOWN {
        _ = write!(text, "\n  and {} earlier ones", unfinished.len() - SHOWN);
    }
    if let Some(last) = streams.iter().find(|it| it.summary.rows > 0 && length(it) == Some(it.summary.rows)) {
        _ = write!(text, "\nThe last file that it finished, in case that has grown, is {:?}", last.name);
    }
    BadInput(text).into()
}
