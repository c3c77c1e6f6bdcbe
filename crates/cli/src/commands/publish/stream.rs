//! Chooses the stream that a run writes. Only a name or an exact hash identifies a run, and likeness only refuses one.

use std::fmt::Write;

use anyhow::Result;
use tickproof_publisher::protocol::{Alike, Listed, Survey};
use tickproof_publisher::{Beginning, FileName, Overlap, is_unnamed};

use super::input::Input;
use super::names::Contents;
use crate::exit::BadInput;

pub const AS_NEW: &str =
    "To publish all the rows as new trades, give --stream a new name, and leave out --resume.";

pub const BY_NAME: &str = "To continue another run, give --stream with its name, and --resume.";

pub const TO_CONTINUE: &str = "To continue that run, or to complete its --acks, add --resume.";

/// How many streams a refusal lists.
const SHOWN: usize = 10;

/// The stream of a file that has no `--stream`: a new one, or with `resume` the one that this file began.
pub fn of_file(input: &Input, contents: &Contents, resume: bool, survey: &Survey) -> Result<String> {
    let (name, streams) = (contents.name(), &survey.streams);
    let refuse = |cause: &str, ways: &[&str]| Err(refusal(cause, ways, streams));
    let has_rows = |stream: &&Listed| stream.summary.rows > 0;
    let mut own = streams.iter().filter(|stream| contents.is_named(&stream.name));

    if let Some(Listed { name, summary, .. }) = own.clone().find(has_rows) {
        let cause =
            format!("{} of this file's {} rows have been published already", summary.rows, contents.rows);
        return if resume { Ok(name.clone()) } else { refuse(&cause, &[TO_CONTINUE, AS_NEW]) };
    }
    // The streams of earlier releases have these in place of beginnings.
    let mut overlap = Overlap::new(streams.iter().filter(|stream| stream.summary.trail.is_none()));
    input.scan(|row| overlap.push(&row.trade))?;
    if let Some(stream) =
        overlap.finish().or(streams.iter().filter(has_rows).find(|it| contents.has_text_of(it)))
    {
        return Err(begins_like(&stream.name, streams));
    }
    check_new(survey)?;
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

/// Refuses an input with no `--stream` that begins like a stream that has rows, or may have had.
pub fn check_new(survey: &Survey) -> Result<()> {
    let Survey { streams, used, alike, .. } = survey;
    let Some(Alike { names, has_forgotten }) = alike else {
        let cause =
            "the exchange's leader is of an earlier release, and cannot tell whether it has these rows";
        return Err(refusal(cause, &["Upgrade the exchange's members first.", AS_NEW], streams));
    };
    if let Some(stream) = streams.iter().find(|it| it.summary.rows > 0 && names.contains(&it.name)) {
        return Err(begins_like(&stream.name, streams));
    }
    if *has_forgotten || used.iter().any(|name| streams.iter().all(|stream| stream.name != *name)) {
        let cause = "the exchange cannot tell whether it has these rows, since its record of earlier runs is too old, \
                     was made by release 0.3.0 or earlier, or was lost in a restore";
        let look = "Look at the feed's last trades first, and remove the rows that it has.";
        return Err(refusal(cause, &[look, AS_NEW], streams));
    }
    check_objection(survey)
}

/// Refuses to start the stream `name` if another that is like it has rows, and returns those that are still empty. Two names that
/// the user has given say that their streams differ, and so does one without `resume` or beside a few rows with no ref.
pub fn rivals(name: &str, resume: bool, has_ref: bool, survey: &Survey) -> Result<Vec<String>> {
    let is_short = |other: &str| {
        survey.streams.iter().any(|it| it.name == other && (1..Beginning::ROWS).contains(&it.summary.rows))
    };
    let is_rival = |other: &&String| {
        *other != name && (is_unnamed(name) || resume && is_unnamed(other) && (has_ref || !is_short(other)))
    };
    let rivals = Vec::from_iter(survey.alike.iter().flat_map(|alike| &alike.names).filter(is_rival).cloned());
    if let Some(stream) = survey.streams.iter().find(|it| it.summary.rows > 0 && rivals.contains(&it.name)) {
        return Err(begins_like(&stream.name, &survey.streams));
    }
    if is_unnamed(name) { check_new(survey) } else { check_objection(survey) }.map(|()| rivals)
}

fn check_objection(survey: &Survey) -> Result<()> {
    let objection = survey.objection.as_ref();
    objection.map_or(Ok(()), |reason| Err(BadInput(format!("{reason}. This run published nothing.")).into()))
}

pub fn begins_like(name: &str, streams: &[Listed]) -> anyhow::Error {
    let cause = format!(
        "the input begins like that of the stream {name:?} or has rows of it, so its rows may have been published \
         already"
    );
    let go_on =
        format!("To continue that run, give its whole input, its flags and --stream {name:?} --resume.");
    refusal(&cause, &[&go_on, AS_NEW], streams)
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
