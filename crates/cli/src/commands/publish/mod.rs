//! `tickproof publish`.
//!
//! The exchange remembers how many rows of each named stream it has, and their latest acknowledgements. So
//! resuming needs no local record of what was sent, and it does not matter where a run was cut.

mod ack_file;
mod input;
mod outbox;
mod stdin;
mod unfinished;

use std::num::NonZeroU64;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use tickproof_publisher::{Acks, Publisher, PublisherFile, Start};

use self::ack_file::AckFile;
use self::input::Input;
use self::outbox::OtherRows;
use self::unfinished::Unfinished;
use crate::exit::{BadInput, Interrupted, bad_input};
use crate::trade_file::{Format, Writer};
use crate::{output, progress, signals};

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
    #[arg(long)]
    resume: bool,
    /// The name by which --resume finds the run. Give one for a file that is still growing [default: a hash of the file's trades]
    #[arg(long, value_name = "NAME")]
    stream: Option<String>,
    /// Publish nothing, and print the trades as they are understood
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<()> {
    match &args.to {
        Some(to) if !args.dry_run => {
            let (started, credentials) = (Instant::now(), PublisherFile::load(to)?);
            let input = Input::open(&args.file, &args.format, args.stream.is_some())?;
            let stream = stream_name(&args, &input)?;
            let unfinished = Unfinished::new(to, &args.file);
            if args.resume && args.stream.is_none() {
                unfinished.check_unchanged(&stream)?;
            }
            let trades = publish(&args, &credentials, input, &stream, &unfinished)?;
            errln!("published {}", progress::summary(trades, started.elapsed()));
            Ok(())
        }
        _ => {
            let mut input = Input::open(&args.file, &args.format, args.stream.is_some())?;
            let mut out = Writer::new(output::Stdout)?;
            while let Some(trade) = input.next()? {
                out.write(&trade)?;
            }
            out.flush()?;
            input.finish()
        }
    }
}

/// A pipe's trades cannot be hashed in advance, so its acknowledgement file stands for it, if it has one.
fn stream_name(args: &Args, input: &Input) -> Result<String> {
    Ok(match (&args.stream, input.fingerprint(), &args.acks) {
        (Some(name), ..) => name.clone(),
        (None, Some(fingerprint), _) => format!("file-{fingerprint}"),
        (None, None, Some(acks)) if acks.is_file() || !acks.exists() => {
            format!("pipe-{}", unfinished::path_hash(acks))
        }
        _ if args.resume => {
            bail!(BadInput("resuming a pipe needs the first run's --acks or --stream".into()))
        }
        _ => format!("pipe-{:016x}", rand::random::<u64>()),
    })
}

/// Returns how many rows this run added.
#[tokio::main(flavor = "current_thread")]
async fn publish(
    args: &Args,
    credentials: &PublisherFile,
    input: Input,
    stream: &str,
    unfinished: &Unfinished,
) -> Result<u64> {
    let mut ack_file =
        args.acks.as_ref().map(|path| AckFile::open(path, args.resume, &args.file)).transpose()?;
    let recorded = ack_file.as_ref().map(AckFile::rows);
    let start = match args.resume {
        true => Start::Resume { first_unseen_row: recorded.map_or(u64::MAX, |rows| rows + 1) },
        false => Start::New,
    };
    unfinished.record(stream);
    let (publisher, acks) = open(credentials, stream, start).await?;
    let earlier = publisher.next_row() - 1;
    if let Some(recorded) = recorded.filter(|recorded| *recorded > earlier) {
        let problem = format!("--acks lists {recorded} rows, but the exchange has {earlier} of this run");
        bail!(BadInput(format!("{problem}; the file or the feed is not the interrupted run's")));
    }
    if args.resume {
        errln!("resuming at row {}", earlier + 1);
    }

    let stop = signals::stop()?;
    let mut acknowledged = recorded.unwrap_or(earlier);
    let bar = progress::acknowledged(acknowledged, input.rows());
    let sending = async { Ok(outbox::send(input, publisher, args.rate, args.stream.is_none()).await) };
    let receiving = receive(acks, &mut ack_file, |rows| {
        acknowledged = rows;
        bar.set_position(rows);
    });
    // A bad row ends the sending alone, so that the rows before it get their acknowledgements.
    let outcome = tokio::select! {
        outcome = async { tokio::try_join!(sending, receiving) } => outcome.and_then(|(sent, ())| sent),
        () = stop => Err(Interrupted.into()),
    };
    drop(bar);
    ack_file.as_mut().map(AckFile::sync).transpose()?;
    if outcome.as_ref().is_err_and(|error| error.is::<OtherRows>()) {
        return outcome.map(|()| 0).map_err(bad_input);
    }
    outcome.with_context(|| {
        let named = args.stream.is_some() || args.acks.is_some() || stream.starts_with("file-");
        let name = if named { String::new() } else { format!(" --stream {stream}") };
        format!("stopped with {acknowledged} rows acknowledged (add --resume{name} to continue)")
    })?;
    unfinished.forget();
    Ok(acknowledged - earlier)
}

/// Says so if the exchange is slow to answer, since it may be waited for for minutes.
async fn open(credentials: &PublisherFile, stream: &str, start: Start) -> Result<(Publisher, Acks)> {
    let mut opening = std::pin::pin!(Publisher::open(credentials, stream, start));
    if let Ok(opened) = tokio::time::timeout(Duration::from_secs(2), &mut opening).await {
        return Ok(opened?);
    }
    errln!("waiting up to {} s for the exchange at {}", credentials.patience_s, credentials.nodes.join(", "));
    Ok(opening.await?)
}

async fn receive(mut acks: Acks, file: &mut Option<AckFile>, mut reached: impl FnMut(u64)) -> Result<()> {
    while let Some(ack) = acks.next().await? {
        if let Some(file) = file {
            file.append(&ack)?;
        }
        reached(ack.end_row() - 1);
    }
    Ok(())
}
