//! Chooses the stream that a run writes, and where it starts. `--resume` skips rows, or starts at the first, only on
//! evidence, and otherwise refuses with both ways on.

use anyhow::{Result, bail};
use tickproof_core::Submission;
use tickproof_publisher::protocol::{Listed, Survey};
use tickproof_publisher::{Lookalike, Lookalikes, Published, Start, TradeBatch, Trail};

use super::Args;
use super::ack_file::AckFile;
use super::finished::Finished;
use super::input::Input;
use super::names::{Contents, encode, path_hash};
use super::samples::Search;
use super::unfinished::Note;
use crate::exit::BadInput;

const AS_NEW: &str = "To publish all its rows as new trades, leave out --resume";
const EDIT: &str = "To go on after that run, make the file begin with all of its rows, and add --stream";

pub struct Stream {
    pub name: String,
    pub origin: Origin,
    pub start: Start,
    /// If `--resume` takes the file for new, the streams whose rows it is unlike.
    pub compared: Option<Vec<String>>,
}

/// Where a stream's name comes from.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Origin {
    User,
    Contents,
    /// The contents as they were read when symbols were not cleaned.
    UncleanContents,
    /// A pipe's trades cannot be hashed in advance, so its acknowledgement file stands for it.
    AckFile,
    Chance,
}

/// `survey` asks the exchange about some names, and is called only if the answer matters.
pub fn choose(
    args: &Args,
    input: &mut Input,
    acks: Option<&AckFile>,
    note: Option<Note>,
    finished: Option<&Finished>,
    survey: impl Fn(&[String]) -> Result<Survey>,
) -> Result<Stream> {
    let (mut name, mut origin) = match (&args.stream, input.contents(), acks.filter(|acks| acks.is_on_disk()))
    {
        (Some(name), ..) => (name.clone(), Origin::User),
        (None, Some(contents), _) => (contents.name(), Origin::Contents),
        (None, None, Some(acks)) => (format!("pipe-{}", path_hash(acks.path())), Origin::AckFile),
        _ if args.resume => {
            bail!(BadInput("resuming a pipe needs the first run's --acks file or --stream".into()))
        }
        _ => (format!("pipe-{:016x}", rand::random::<u64>()), Origin::Chance),
    };
    if !args.resume {
        return Ok(Stream { name, origin, start: Start::New, compared: None });
    }
    let is_unstarted = note.as_ref().is_some_and(|note| note.is_unstarted);
    let mut compared = None;
    if let (Origin::Contents, Some(contents)) = (origin, input.contents()) {
        (name, origin, compared) = find_file(input, contents, note, finished, &survey)?;
    }
    let listed = || anyhow::Ok(survey(&[])?.streams.into_iter().find(|stream| stream.name == name));
    let first_unseen_row = match acks {
        None => u64::MAX,
        // What its reader has had is not known.
        Some(acks) if !acks.is_on_disk() => listed()?.map_or(1, |stream| stream.first_kept_row),
        Some(acks) => acks.rows() + 1,
    };
    // A run that emptied the file and never reached the exchange has left the name to the run before it.
    if origin == Origin::AckFile
        && is_unstarted
        && first_unseen_row == 1
        && let Some(Listed { summary, .. }) = listed()?.filter(|stream| stream.summary.trail.is_some())
        && input.peek()?.is_some_and(|first| Published::from(summary).skips(&first).is_err())
    {
        return Ok(Stream { name, origin, start: Start::New, compared });
    }
    Ok(Stream { name, origin, start: Start::Resume { first_unseen_row }, compared })
}

/// The stream of a file that has no `--stream`, as in [`Stream`].
fn find_file(
    input: &Input,
    contents: &Contents,
    note: Option<Note>,
    finished: Option<&Finished>,
    survey: impl Fn(&[String]) -> Result<Survey>,
) -> Result<(String, Origin, Option<Vec<String>>)> {
    let mut own = vec![(contents.name(), Origin::Contents)];
    own.extend(contents.unclean_name().map(|name| (name, Origin::UncleanContents)));
    own.push((contents.plain_name(), Origin::Contents));
    let opening = opening(input)?;
    let names =
        own.iter().map(|(name, _)| name).chain(&opening).chain(note.as_ref().map(|note| &note.stream));
    let Survey { streams, used } = survey(&Vec::from_iter(names.cloned()))?;
    let is_empty =
        |name: &String| streams.iter().any(|stream| stream.name == *name && stream.summary.rows == 0);
    let has_rows = |name: &String| used.contains(name) && !is_empty(name);

    if let Some(Note { stream, .. }) = note.as_ref().filter(|note| has_rows(&note.stream)) {
        let Some(at) = own.iter().position(|(name, _)| name == stream) else {
            bail!(BadInput(format!(
                "the interrupted run of this file read other trades, or had another name. {AS_NEW}. If the rows that \
                 it published are unchanged, add --stream {stream}"
            )));
        };
        own.rotate_left(at);
    }
    // A run under the last version's leader leaves its stream empty, and goes on under the plain name.
    if let Some((name, origin)) = own.iter().find(|(name, _)| used.contains(name))
        && has_rows(name)
    {
        // An earlier version's name says nothing of the ignored columns.
        let may_be_other = contents.is_short() && contents.has_others() && *name != contents.name()
            || finished.is_some_and(|finished| finished.had_other_file(name));
        let is_whole =
            streams.iter().any(|stream| stream.name == *name && stream.summary.rows == contents.rows);
        if may_be_other && is_whole && note.as_ref().is_none_or(|note| note.stream != *name) {
            bail!(BadInput(format!(
                "the same few trades have been published, perhaps from another file. {AS_NEW}. If they are this \
                 file's own, add --stream {name}"
            )));
        }
        if note.is_some_and(|note| note.is_unstarted) {
            bail!(BadInput(format!(
                "the last run of this file never started, and an earlier one published the same trades. {AS_NEW}. \
                 To continue the earlier run, add --stream {name}"
            )));
        }
        return Ok((name.clone(), *origin, None));
    }

    refuse_lookalikes(input, contents, &streams)?;
    if opening.is_some_and(|opening| used.contains(&opening)) {
        bail!(BadInput(format!(
            "a run that is too old to be resumed began with the same rows as this file. {AS_NEW}. To go on after that \
             run, give only the rows that it did not publish"
        )));
    }
    let filled = streams.into_iter().filter(|stream| stream.summary.rows > 0);
    Ok((contents.name(), Origin::Contents, Some(filled.map(|stream| stream.name).collect())))
}

/// Refuses a file whose trades one of these streams may have published.
pub fn refuse_lookalikes(input: &Input, contents: &Contents, streams: &[Listed]) -> Result<()> {
    let streams = Vec::from_iter(streams.iter().filter(|stream| stream.summary.rows > 0).cloned());
    let mut lookalikes = Lookalikes::new(&streams);
    let mut unhashed = Unhashed::new(&streams);
    input.scan(|row| lookalikes.add(&row.trade) | unhashed.add(&row.trade))?;
    let mark = contents.text_mark();
    bail!(BadInput(if let Some(alike) = unhashed.found.or(lookalikes.finish()) {
        describe(alike)
    } else if streams.iter().any(|stream| stream.name.contains(&mark)) {
        format!(
            "an earlier run read this file with other flags. To continue it, give the same ones. {AS_NEW}"
        )
    } else if let Some(Listed { name, summary, .. }) = resembled(input, contents, &streams)?.first() {
        format!(
            "this file has not been published, but another run published {} rows of one with mostly the same trades. \
             {AS_NEW}. {EDIT} {name}",
            summary.rows
        )
    } else {
        return Ok(());
    }))
}

/// The streams of other files that have mostly the same trades.
pub fn resembled<'a>(input: &Input, contents: &Contents, streams: &'a [Listed]) -> Result<Vec<&'a Listed>> {
    let (mut search, mut trade) = (Search::new(streams), Vec::new());
    input.scan(|row| {
        encode(&mut trade, &row.trade);
        search.add(&trade, row.trade.reference, row.others())
    })?;
    Ok(search.finish(&contents.samples))
}

fn opening(input: &Input) -> Result<Option<String>> {
    let mut trail = Trail::default();
    input.scan(|row| {
        let mut one = TradeBatch::default();
        one.push(&row.trade);
        trail.add(&one.into_rows(0));
        trail.opening().is_none()
    })?;
    Ok(trail.opening())
}

fn describe(alike: Lookalike<'_>) -> String {
    let (name, rows, shared) = (&alike.stream.name, alike.stream.summary.rows, alike.shared_rows);
    if alike.is_whole() {
        format!(
            "this file has not been published, but another run published its first {rows} rows, or rows just like \
             them. {AS_NEW}. To go on after those rows, add --stream {name}"
        )
    } else {
        format!(
            "this file has not been published, but another run of {rows} rows began with its first {shared} or more. \
             {AS_NEW}. {EDIT} {name}"
        )
    }
}

/// Finds a stream that is older than fingerprints, and whose name is the hash of a file's first trades.
struct Unhashed<'a> {
    /// The shortest is last.
    streams: Vec<&'a Listed>,
    given: Contents,
    found: Option<Lookalike<'a>>,
}

impl<'a> Unhashed<'a> {
    fn new(streams: &'a [Listed]) -> Self {
        let mut streams =
            Vec::from_iter(streams.iter().filter(|stream| stream.summary.fingerprint.is_none()));
        streams.sort_by_key(|stream| std::cmp::Reverse(stream.summary.rows));
        Self { streams, given: Contents::default(), found: None }
    }

    /// Takes the file's next trade. False once further ones can change nothing.
    fn add(&mut self, trade: &Submission<'_>) -> bool {
        self.given.add_trade(trade);
        while let Some(stream) = self.streams.pop_if(|stream| stream.summary.rows <= self.given.rows) {
            if stream.name == self.given.plain_name() {
                self.found = Some(Lookalike { stream, shared_rows: stream.summary.rows });
            }
        }
        !self.streams.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use tickproof_publisher::protocol::Summary;

    use super::*;

    fn file_of(rows: usize) -> Input {
        #[derive(Parser)]
        struct Flags {
            #[command(flatten)]
            format: crate::trade_file::Format,
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, format!("symbol,price,qty\n{}", "TIN,1,1\n".repeat(rows))).unwrap();
        Input::open(file.path(), &Flags::parse_from(["publish"]).format, false).unwrap()
    }

    fn listed(name: &str, rows: u64) -> Listed {
        Listed { name: name.into(), first_kept_row: 1, summary: Summary { rows, ..Summary::default() } }
    }

    fn refusal(input: &Input, survey: &Survey) -> String {
        find_file(input, input.contents().unwrap(), None, None, |_| Ok(survey.clone()))
            .err()
            .unwrap()
            .to_string()
    }

    #[test]
    fn a_file_that_has_grown_since_a_version_without_fingerprints_published_it_is_refused() {
        let name = file_of(3).contents().unwrap().plain_name();
        let survey = Survey { streams: vec![listed(&name, 3)], used: Vec::new() };
        assert!(refusal(&file_of(5), &survey).ends_with(&name));
    }

    #[test]
    fn a_file_that_has_grown_since_a_forgotten_run_published_it_is_refused() {
        let survey = Survey { streams: Vec::new(), used: Vec::from_iter(opening(&file_of(100)).unwrap()) };
        assert!(refusal(&file_of(101), &survey).contains("too old"));
    }

    #[test]
    fn a_file_that_went_under_its_plain_name_is_not_repeated_in_its_empty_stream() {
        let input = file_of(3);
        let (name, plain) = input.contents().map(|it| (it.name(), it.plain_name())).unwrap();
        let streams = vec![listed(&name, 0), listed(&plain, 3)];
        assert!(refusal(&input, &Survey { streams, used: vec![name, plain.clone()] }).ends_with(&plain));
    }
}
