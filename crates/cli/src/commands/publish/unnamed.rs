//! Keeps a run from publishing again what an earlier release published with no `--stream`.
//!
//! Such a stream has a name that the user never chose, so a new name does not say that the rows are new.

use anyhow::{Result, bail};
use tickproof_publisher::protocol::{Listed, Survey};
use tickproof_publisher::{FileName, Overlap, is_unnamed};

use super::input::Input;
use crate::exit::BadInput;

/// Refuses a file whose hash is in such a stream's name, or that begins with all the rows of one that has no beginning.
pub fn check_file(input: &Input, streams: &[Listed]) -> Result<()> {
    let Some(contents) = input.contents() else { return Ok(()) };
    let mut overlap = Overlap::new(among(streams).filter(|stream| stream.summary.trail.is_none()));
    input.scan(|row| overlap.push(&row.trade))?;
    let same = among(streams).find(|stream| contents.is_named(&stream.name));
    refuse(same.or(overlap.finish()).or(among(streams).find(|stream| contents.has_text_of(stream))))
}

/// Refuses an input that begins like such a stream.
pub fn check_beginning(Survey { streams, alike, .. }: &Survey) -> Result<()> {
    refuse(among(streams).find(|stream| alike.iter().any(|alike| alike.names.contains(&stream.name))))
}

/// Refuses the first named stream of a publisher that has only such streams, which keep no record that an edited input would
/// match. Any job of that publisher has just been changed, to give the name.
pub fn check_first_name(streams: &[Listed]) -> Result<()> {
    // No release that kept trails made up a name of just a hash.
    let is_chosen = |Listed { name, summary, .. }: &Listed| {
        !is_unnamed(name)
            || summary.trail.is_some() && FileName::parse(name).is_some_and(|file| file.others.is_none())
    };
    let has_named = streams.iter().any(|stream| stream.summary.rows > 0 && is_chosen(stream));
    let Some(Listed { name, summary, .. }) = among(streams).next().filter(|_| !has_named) else {
        return Ok(());
    };
    bail!(BadInput(format!(
        "an earlier release began all this publisher's streams with no --stream, so an edited copy of their rows cannot be told \
         from new trades. The last is the stream {name:?}, with {} rows. This run published nothing.\n\
         To change a row that is published, use `tickproof amend`.\n\
         If all the rows are new trades, add --new-trades and leave out --resume. Only this first named stream needs that.",
        summary.rows
    )))
}

fn among(streams: &[Listed]) -> impl Iterator<Item = &Listed> {
    streams.iter().filter(|stream| stream.summary.rows > 0 && is_unnamed(&stream.name))
}

fn refuse(like: Option<&Listed>) -> Result<()> {
    let Some(Listed { name, .. }) = like else { return Ok(()) };
    bail!(BadInput(format!(
        "the input begins like that of the stream {name:?}, which an earlier release began with no --stream, so its rows \
         may have been published already. This run published nothing.\n\
         To continue that run, give its whole input, its flags and --stream {name:?} --resume.\n\
         If all the rows are new trades, add --new-trades and leave out --resume."
    )))
}
