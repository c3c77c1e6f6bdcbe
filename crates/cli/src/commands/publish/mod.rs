//! `tickproof publish`.
//!
//! The exchange remembers how many rows of each named stream it has, and their latest acknowledgements. So
//! resuming needs no local record of what was sent, and it does not matter where a run was cut.

mod ack_file;
mod first_rows;
mod frozen;
mod input;
mod names;
mod outbox;
mod stream;

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use parking_lot::Mutex;
use tickproof_publisher::protocol::{ACKS_GONE, Listed, Source, Survey};
use tickproof_publisher::{
    Ack, Acks, PublishError, Published, Publisher, PublisherFile, Start, survey_source,
};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

use self::ack_file::AckFile;
use self::input::Input;
use self::outbox::OtherRows;
use self::stream::{AS_NEW, BY_NAME, TO_CONTINUE, refusal};
use crate::exit::{BadInput, Interrupted, bad_input};
use crate::trade_file::{Format, Writer};
use crate::{output, progress, signals};

/// How long a run that has been interrupted waits for its write to `--acks`, which a full pipe can hold up for ever.
const LAST_WRITE: Duration = Duration::from_millis(500);

/// Publish a CSV file of trades, in order and exactly once
///
/// The header names the columns symbol, price, qty and optionally side and ref. A file is checked whole
/// before anything is published. A pipe is published as it arrives, and stops at a bad row. Exits 0 only
/// when every row is acknowledged. A file or a stream that has been published is never started again.
#[derive(clap::Args)]
pub struct Args {
    /// The trades, or - for standard input
    file: PathBuf,
    /// The publisher's secret file, which says where the exchange is
    #[arg(long, value_name = "publisher.toml", required_unless_present = "dry_run")]
    to: Option<PathBuf>,
    /// At most this many trades a second [default: as fast as the exchange takes them]
    #[arg(long, value_name = "N")]
    rate: Option<NonZeroU64>,
    /// Write one JSON line for each acknowledged trade
    #[arg(long, value_name = "FILE")]
    acks: Option<PathBuf>,
    /// Continue an interrupted run, without duplicates. With --stream, start it if it has not begun
    #[arg(long, overrides_with = "resume")]
    resume: bool,
    /// Names the run. Give one for a pipe, a file that grows, or a job that is retried [default: a hash of the file]
    #[arg(long, value_name = "NAME")]
    stream: Option<String>,
    /// Publish nothing, and print the trades as they are understood
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<()> {
    let open_input = || Input::open(&args.file, &args.format, args.stream.is_some() && args.resume);
    let Some(to) = args.to.as_ref().filter(|_| !args.dry_run) else {
        return print(open_input()?, args.format.has_kinds());
    };
    let (started, credentials) = (Instant::now(), PublisherFile::load(to)?);
    let ack_file = args.open_acks(Path::exists)?;
    let input = open_input()?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let trades = runtime.block_on(publish(&args, &credentials, input, ack_file));
    // A write to `--acks` may be stuck.
    runtime.shutdown_background();
    let trades = trades?;
    let note = if trades == 0 && args.resume { "; nothing was new" } else { "" };
    errln!("published {}{note}", progress::summary(trades, started.elapsed()));
    Ok(())
}

impl Args {
    fn open_acks(&self, is_wanted: impl Fn(&Path) -> bool) -> Result<Option<AckFile>> {
        let path = self.acks.as_deref().filter(|path| is_wanted(path));
        path.map(|path| AckFile::open(path, self.resume, &self.file)).transpose()
    }
}

fn print(mut input: Input, has_kinds: bool) -> Result<()> {
    let mut out = Writer::with_kinds(output::Stdout, has_kinds)?;
    while let Some(row) = input.next()? {
        out.write_as(has_kinds.then_some(row.kind), &row.trade)?;
    }
    out.flush()?;
    input.finish()
}

/// Returns how many rows this run added.
async fn publish(
    args: &Args,
    credentials: &PublisherFile,
    input: Input,
    ack_file: Option<AckFile>,
) -> Result<u64> {
    let name = choose_stream(args, credentials, &input).await?;
    let (publisher, acks) = open(args, credentials, &name, ack_file.as_ref()).await?;
    let (mut published, earlier) = (publisher.published(), publisher.next_row() - 1);
    match input.contents() {
        Some(contents) if contents.unclean_name().as_ref() == Some(&name) => published.vouch_respelt(),
        Some(contents) if contents.is_named(&name) => published.vouch(),
        _ => {}
    }
    let is_random = args.stream.is_none() && input.contents().is_none();
    let ack_file = args.open_acks(|_| ack_file.is_none())?.or(ack_file);
    ack_file.iter().try_for_each(|file| check_recorded(file, &published))?;
    if args.resume {
        errln!("resuming at row {}", earlier + 1);
    }

    let stop = signals::stop_or_exit()?;
    let mut acknowledged = ack_file.as_ref().filter(|file| file.is_on_disk()).map_or(earlier, AckFile::rows);
    let bar = progress::acknowledged(acknowledged, input.contents().map(|contents| contents.rows));
    let (ack_file, (compared, is_compared)) =
        (ack_file.map(|file| Arc::new(Mutex::new(file))), oneshot::channel());
    let drop_leftovers = || ack_file.iter().try_for_each(|file| file.lock().drop_leftovers());
    let (first_rows, mut is_unstarted) = (input.first_rows(), false);
    let begin = async {
        let source = Source { beginnings: first_rows.lock().beginnings(), stream: Some(name.clone()) };
        let must_be_new = args.stream.is_none() && earlier == 0;
        declare(credentials, source, must_be_new).await.inspect_err(|_| is_unstarted = true)?;
        // A resumed stream's leftovers go with its first acknowledgement, which may hold the lock by now.
        if earlier == 0 { drop_leftovers() } else { Ok(()) }
    };
    let sending = async { Ok(outbox::send(input, publisher, published, compared, args.rate, begin).await) };
    let receiving = receive(acks, is_compared, ack_file.as_ref(), |rows| {
        acknowledged = rows;
        bar.set_position(rows);
    });
    // A bad row ends the sending alone, so that the rows before it get their acknowledgements.
    let outcome = tokio::select! {
        outcome = async { tokio::try_join!(sending, receiving) } => outcome.and_then(|(sent, ())| sent),
        () = stop => Err(Interrupted.into()),
    };
    drop(bar);
    let outcome = outcome.and_then(|()| drop_leftovers());
    let synced = ack_file
        .as_ref()
        .and_then(|file| file.try_lock_for(LAST_WRITE))
        .map_or(Ok(()), |mut file| file.sync());
    if outcome.as_ref().is_err_and(|error| error.is::<OtherRows>()) {
        return outcome.map(|()| 0).map_err(bad_input);
    }
    if is_unstarted {
        return outcome.map(|()| 0);
    }
    outcome.and(synced).with_context(|| {
        let name = if is_random { format!(" --stream {name}") } else { String::new() };
        format!("stopped with {acknowledged} rows acknowledged (add --resume{name} to continue)")
    })?;
    Ok(acknowledged - earlier)
}

async fn choose_stream(args: &Args, credentials: &PublisherFile, input: &Input) -> Result<String> {
    match (&args.stream, input.contents()) {
        (Some(name), _) => Ok(name.clone()),
        (None, Some(contents)) => {
            let source = Source { beginnings: contents.first.beginnings(), stream: None };
            stream::of_file(
                input,
                contents,
                args.resume,
                &survey(credentials, &contents.hashes(), source).await?,
            )
        }
        (None, None) if args.resume => {
            let streams = list_streams(credentials).await?;
            Err(refusal("a pipe is resumed only by its stream's name", &[BY_NAME, AS_NEW], &streams))
        }
        (None, None) => {
            let name = format!("pipe-{:016x}", rand::random::<u64>());
            // An exchange that has lost its record of streams cannot call even this name unused.
            stream::check_new(&survey(credentials, std::slice::from_ref(&name), Source::default()).await?)?;
            Ok(name)
        }
    }
}

async fn open(
    args: &Args,
    credentials: &PublisherFile,
    name: &str,
    acks: Option<&AckFile>,
) -> Result<(Publisher, Acks)> {
    let first_unseen_row = match acks.filter(|_| args.resume) {
        None if args.acks.is_some() => 1,
        None => u64::MAX,
        Some(acks) if acks.is_on_disk() => acks.rows() + 1,
        // What a pipe's reader has had is not known.
        Some(_) => {
            let streams = list_streams(credentials).await?;
            streams.iter().find(|stream| stream.name == name).map_or(1, |stream| stream.first_kept_row)
        }
    };
    let start = if args.resume { Start::Resume { first_unseen_row } } else { Start::New };
    match patiently(credentials, Publisher::open(credentials, name, start)).await {
        Err(PublishError::StreamExists(cause)) => {
            Err(refusal(&cause, &[TO_CONTINUE, AS_NEW], &list_streams(credentials).await?))
        }
        Err(PublishError::Refused(reason)) if reason.ends_with(ACKS_GONE) => {
            bail!("{reason}; to publish the rest, leave out --acks")
        }
        opened => opened.map_err(unstarted),
    }
}

/// Has the exchange record how the input begins. If it `must_be_new`, this stops every other run that began alike, or fails if
/// one has rows. Each run calls it between opening its stream and sending its first row, so of any two at least one sees the other.
async fn declare(credentials: &PublisherFile, source: Source, must_be_new: bool) -> Result<()> {
    let survey = survey(credentials, &[], source.clone()).await?;
    if must_be_new {
        for other in stream::check_new(&survey)?.iter().filter(|name| Some(*name) != source.stream.as_ref()) {
            match patiently(credentials, Publisher::open(credentials, other, Start::New)).await {
                Err(PublishError::StreamExists(_)) => {
                    return Err(stream::begins_like(other, &survey.streams));
                }
                opened => drop(opened.map_err(unstarted)?),
            }
        }
    }
    Ok(())
}

async fn survey(credentials: &PublisherFile, names: &[String], source: Source) -> Result<Survey> {
    patiently(credentials, survey_source(credentials, names, source)).await.map_err(unstarted)
}

async fn list_streams(credentials: &PublisherFile) -> Result<Vec<Listed>> {
    Ok(survey(credentials, &[], Source::default()).await?.streams)
}

fn unstarted(error: PublishError) -> anyhow::Error {
    match error {
        PublishError::Unavailable { .. } => {
            anyhow!(error).context("this run published nothing (run it again as it is)")
        }
        _ => error.into(),
    }
}

/// Refuses acknowledgements that are not of these rows.
fn check_recorded(file: &AckFile, published: &Published) -> Result<()> {
    let (recorded, earlier) = (file.rows(), published.rows());
    let problem = match published.last_seen_seq() {
        _ if recorded > earlier => {
            format!("lists {recorded} rows, but the exchange has {earlier} of this run")
        }
        Some(seq) if recorded > 0 && seq != file.last_seq() => {
            format!("has seq {} for row {recorded}, but the exchange has {seq}", file.last_seq())
        }
        _ => return Ok(()),
    };
    bail!(BadInput(format!(
        "--acks {problem}; the file, the publisher or the feed is not the interrupted run's. Give that run's own --acks, or for a \
         new run leave out --resume"
    )))
}

async fn patiently<T>(credentials: &PublisherFile, asking: impl Future<Output = T>) -> T {
    progress::patiently(credentials, Duration::from_secs(2), asking).await
}

/// Repeated acknowledgements are held back until the input has shown that their rows are its own.
async fn receive(
    mut acks: Acks,
    mut is_compared: oneshot::Receiver<()>,
    file: Option<&Arc<Mutex<AckFile>>>,
    mut reached: impl FnMut(u64),
) -> Result<()> {
    let mut held = Vec::new();
    let is_own = loop {
        tokio::select! {
            biased;
            told = &mut is_compared => break told.is_ok(),
            ack = acks.next() => held.extend(ack?),
        }
    };
    let mut write = async |ack: Ack| {
        if let Some(file) = file.cloned() {
            tokio::task::spawn_blocking(move || file.lock().append(&ack)).await??;
        }
        reached(ack.end_row() - 1);
        anyhow::Ok(())
    };
    if is_own {
        for ack in held {
            write(ack).await?;
        }
        while let Some(ack) = acks.next().await? {
            write(ack).await?;
        }
    }
    Ok(())
}
