//! `tickproof publish`.
//!
//! The exchange remembers how many rows of each named stream it has, and their latest acknowledgements. So
//! resuming needs no local record of what was sent, and it does not matter where a run was cut.

mod ack_file;
mod finished;
mod frozen;
mod input;
mod names;
mod outbox;
mod rest;
mod rivals;
mod samples;
mod stdin;
mod stream;
mod unfinished;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail};
use parking_lot::Mutex;
use tickproof_publisher::protocol::{ACKS_GONE, Survey};
use tickproof_publisher::{Ack, Acks, PublishError, Published, Publisher, PublisherFile, Start};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

use self::ack_file::AckFile;
use self::finished::Finished;
use self::input::Input;
use self::outbox::OtherRows;
use self::stream::{Origin, Stream};
use self::unfinished::{Turn, Unfinished};
use crate::exit::{BadInput, Interrupted, bad_input};
use crate::trade_file::{Format, Writer};
use crate::{output, progress, signals};

/// How long a run that has been interrupted waits for its write to `--acks`, which a full pipe can hold up for ever.
const LAST_WRITE: Duration = Duration::from_millis(500);

/// Publish a CSV file of trades, in order and exactly once
///
/// The header names the columns symbol, price, qty and optionally side and ref. A file is checked whole
/// before anything is published. A pipe is published as it arrives, and stops at a bad row. Exits 0 only
/// when every row is acknowledged.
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
    /// Continue an interrupted run of the same command, without duplicates
    #[arg(long, overrides_with = "resume")]
    resume: bool,
    /// The name by which --resume finds the run. Give one for a file that is still growing [default: a hash of the file's rows]
    #[arg(long, value_name = "NAME")]
    stream: Option<String>,
    /// Publish nothing, and print the trades as they are understood
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<()> {
    let may_grow = args.stream.as_ref().is_some_and(|name| !names::is_of_a_file(name));
    let open_input = || Input::open(&args.file, &args.format, may_grow);
    let Some(to) = args.to.as_ref().filter(|_| !args.dry_run) else { return print(open_input()?) };
    let (started, credentials) = (Instant::now(), PublisherFile::load(to)?);
    // It comes first, so that no run that is stopped leaves an earlier one's lines in it.
    let ack_file = args.acks.as_ref().map(|path| AckFile::open(path, args.resume, &args.file)).transpose()?;
    let mut input = open_input()?;
    let naming = if input.contents().is_some() {
        Some(&args.file)
    } else {
        args.acks.as_ref().filter(|_| args.stream.is_none())
    };
    let unfinished = Unfinished::new(to, naming.map(PathBuf::as_path).filter(|path| path.is_file()));
    let is_named_by_rows = input.contents().is_some() && args.stream.is_none();
    let patience = Duration::from_secs(credentials.patience_s);
    let turn = if is_named_by_rows { unfinished.await_turn(patience)? } else { None };
    let short = input.contents().filter(|contents| contents.is_short() && !may_grow);
    let finished = short.and_then(|_| args.file.metadata().ok()).map(|file| Finished::new(to, &file));
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let note = unfinished.read();
    if let Some(note) = note.as_ref().filter(|_| args.resume && is_named_by_rows) {
        runtime.block_on(rivals::settle(&credentials, std::slice::from_ref(&note.stream)))?;
    }
    let ask = |names: &[String]| runtime.block_on(survey(&credentials, names));
    let stream = stream::choose(&args, &mut input, ack_file.as_ref(), note, finished.as_ref(), ask)?;
    let trades = runtime.block_on(publish(&args, &credentials, input, &stream, ack_file, &unfinished, turn));
    // A write to `--acks` may be stuck.
    runtime.shutdown_background();
    errln!("published {}", progress::summary(trades?, started.elapsed()));
    finished.iter().for_each(|finished| finished.record(&stream.name));
    Ok(())
}

fn print(mut input: Input) -> Result<()> {
    let mut out = Writer::new(output::Stdout)?;
    while let Some(trade) = input.next()? {
        out.write(&trade)?;
    }
    out.flush()?;
    input.finish()
}

/// Returns how many rows this run added.
async fn publish(
    args: &Args,
    credentials: &PublisherFile,
    input: Input,
    stream: &Stream,
    ack_file: Option<AckFile>,
    unfinished: &Unfinished,
    mut turn: Option<Turn>,
) -> Result<u64> {
    let (mut publisher, mut acks) = open(credentials, stream, unfinished).await?;
    // The last version's leader would let that version's `--resume` repeat a file that has any other name.
    if !args.resume && stream.origin == Origin::Contents && !publisher.published().has_trail() {
        drop((publisher, acks));
        let plain = Stream { name: names::plain(&stream.name).into(), compared: None, ..*stream };
        (publisher, acks) = open(credentials, &plain, unfinished).await?;
    }
    let (mut published, earlier) = (publisher.published(), publisher.next_row() - 1);
    turn.take_if(|_| earlier > 0);
    if let (0, Some(contents), Some(compared)) = (earlier, input.contents(), &stream.compared) {
        rivals::check(credentials, &input, contents, compared).await?;
    }
    match stream.origin {
        Origin::Contents => published.vouch(),
        Origin::UncleanContents => published.vouch_respelt(),
        _ => {}
    }
    ack_file.iter().try_for_each(|file| check_recorded(file, &published))?;
    if args.resume {
        errln!("resuming at row {}", earlier + 1);
    }

    let stop = signals::stop_or_exit()?;
    let mut acknowledged = match stream.start {
        Start::Resume { first_unseen_row } => earlier.min(first_unseen_row - 1),
        Start::New => 0,
    };
    let bar = progress::acknowledged(acknowledged, input.contents().map(|contents| contents.rows));
    let (ack_file, (compared, is_compared)) =
        (ack_file.map(|file| Arc::new(Mutex::new(file))), oneshot::channel());
    let sending = async { Ok(outbox::send(input, publisher, published, compared, args.rate).await) };
    let receiving = receive(acks, is_compared, ack_file.as_ref(), |rows| {
        acknowledged = rows;
        turn.take();
        bar.set_position(rows);
    });
    // A bad row ends the sending alone, so that the rows before it get their acknowledgements.
    let outcome = tokio::select! {
        outcome = async { tokio::try_join!(sending, receiving) } => outcome.and_then(|(sent, ())| sent),
        () = stop => Err(Interrupted.into()),
    };
    drop(bar);
    let synced = ack_file
        .as_ref()
        .and_then(|file| file.try_lock_for(LAST_WRITE))
        .map_or(Ok(()), |mut file| file.sync());
    if outcome.as_ref().is_err_and(|error| error.is::<OtherRows>()) {
        return outcome.map(|()| 0).map_err(bad_input);
    }
    outcome.and(synced).with_context(|| {
        let name = if stream.origin == Origin::Chance {
            format!(" --stream {}", stream.name)
        } else {
            String::new()
        };
        format!("stopped with {acknowledged} rows acknowledged (add --resume{name} to continue)")
    })?;
    unfinished.forget();
    Ok(acknowledged - earlier)
}

async fn open(
    credentials: &PublisherFile,
    stream: &Stream,
    unfinished: &Unfinished,
) -> Result<(Publisher, Acks)> {
    let Stream { name, start, origin, .. } = stream;
    unfinished.record(name, matches!(start, Start::New));
    let opened = patiently(credentials, Publisher::open(credentials, name, *start)).await.map_err(
        |error| match error {
            PublishError::Refused(reason) if reason.ends_with(ACKS_GONE) => {
                let name = if *origin == Origin::AckFile {
                    format!(" and add --stream {name}")
                } else {
                    String::new()
                };
                anyhow!("{reason}; to publish the rest, leave out --acks{name}")
            }
            error => unstarted(error),
        },
    )?;
    unfinished.record(name, false);
    Ok(opened)
}

async fn survey(credentials: &PublisherFile, names: &[String]) -> Result<Survey> {
    patiently(credentials, tickproof_publisher::survey(credentials, names)).await.map_err(unstarted)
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
        "--acks {problem}; the file or the feed is not the interrupted run's. Give that run's own --acks, or for a \
         new run leave out --resume"
    )))
}

/// Says so if the exchange is slow to answer, since it may be waited for for minutes.
async fn patiently<T>(credentials: &PublisherFile, asking: impl Future<Output = T>) -> T {
    let mut asking = std::pin::pin!(asking);
    if let Ok(answer) = tokio::time::timeout(Duration::from_secs(2), &mut asking).await {
        return answer;
    }
    errln!("waiting up to {} s for the exchange at {}", credentials.patience_s, credentials.nodes.join(", "));
    asking.await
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
