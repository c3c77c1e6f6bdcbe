//! `tickproof publish`.
//!
//! The exchange remembers how many rows of each named stream it has, and their latest acknowledgements. So
//! resuming needs no local record of what was sent, and it does not matter where a run was cut.

mod ack_file;
mod frozen;
mod input;
mod opening;
mod outbox;

use std::num::NonZeroU64;
use std::path::{Path, PathBuf};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use parking_lot::Mutex;
use tickproof_publisher::{Ack, Acks, PublishError, PublisherFile};
use tokio::runtime::Builder;
use tokio::sync::oneshot;

use self::ack_file::AckFile;
use self::input::Input;
use self::opening::{Started, UNSTARTED};
use self::outbox::OtherRows;
use crate::exit::{Interrupted, bad_input};
use crate::trade_file::{Format, Writer};
use crate::{output, progress, signals};

/// How long a run that has been interrupted waits for its write to `--acks`, which a full pipe can hold up for ever.
const LAST_WRITE: Duration = Duration::from_millis(500);

const NEEDS_NAME: &str = "give --stream NAME, such as --stream 2027-01-04. The exchange knows a repeated run by that \
    name alone, so keep it when you retry, extend or edit this input, and give each new day or batch a new one";

/// Publish a CSV file of trades, in order and exactly once
///
/// The header names the columns symbol, price, qty and optionally side and ref. A file is checked whole
/// before anything is published. A pipe is published as it arrives, and stops at a bad row. Exits 0 only
/// when every row is acknowledged. A stream that has been published is never started again.
#[derive(Clone, clap::Args)]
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
    /// Continue the stream without duplicates, or start it if it has not begun
    #[arg(long, overrides_with = "resume")]
    resume: bool,
    /// Required. Names these trades, such as 2027-01-04. Give the same name whenever they are given again
    #[arg(long, value_name = "NAME")]
    stream: Option<String>,
    /// The input holds only what follows this position, which `tickproof position` has printed
    #[arg(long, value_name = "POSITION", requires = "resume", allow_hyphen_values = true)]
    after: Option<String>,
    /// Start a stream that was refused because the feed may have its rows. It has no effect with --resume
    #[arg(long)]
    new_trades: bool,
    /// Publish nothing, and print the trades as they are understood
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

pub fn run(args: Args) -> Result<()> {
    let Some(to) = args.to.as_ref().filter(|_| !args.dry_run) else {
        return print(args.open_input()?, args.format.has_kinds());
    };
    let (started, credentials) = (Instant::now(), PublisherFile::load(to)?);
    let name = args.stream.as_deref().ok_or_else(|| bad_input(NEEDS_NAME))?;
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let trades = runtime.block_on(publish(&args, &credentials, name));
    // A read of the input or a write to `--acks` may be stuck.
    runtime.shutdown_background();
    let trades = trades.map_err(|error| if error.is::<OtherRows>() { bad_input(error) } else { error })?;
    let note = if trades == 0 && args.resume { "; nothing was new" } else { "" };
    errln!("published {}{note}", progress::summary(trades, started.elapsed()));
    Ok(())
}

impl Args {
    fn open_input(&self) -> Result<Input> {
        let mut format = self.format.clone();
        (format.may_grow, format.after) =
            (self.stream.is_some() && self.resume, self.after().map(Into::into));
        Input::open(&self.file, format)
    }

    /// An empty position stands for the source's beginning.
    fn after(&self) -> Option<&str> {
        self.after.as_deref().filter(|position| !position.is_empty())
    }

    fn open_acks(&self, is_wanted: impl Fn(&Path) -> bool) -> Result<Option<AckFile>> {
        let path = self.acks.as_deref().filter(|path| is_wanted(path));
        path.map(|path| AckFile::open(path, self.resume, &self.file)).transpose()
    }
}

fn print(mut input: Input, has_kinds: bool) -> Result<()> {
    let mut out = Writer::with_kinds(output::Stdout, has_kinds)?;
    while let Some(line) = input.next()? {
        line.row.iter().try_for_each(|row| out.write_as(has_kinds.then_some(row.kind), &row.trade))?;
    }
    out.flush()?;
    input.finish()
}

/// Returns how many rows this run added.
async fn publish(args: &Args, credentials: &PublisherFile, name: &str) -> Result<u64> {
    let (mut stop, mut total) = (pin!(signals::stop_or_exit()?), None);
    let starting = async {
        let own = args.clone();
        let opening = move || anyhow::Ok((own.open_acks(Path::exists)?, own.open_input()?));
        let (ack_file, input) = tokio::task::spawn_blocking(opening).await??;
        total = input.rows().filter(|_| args.after().is_none());
        opening::start(args, credentials, name, input, ack_file).await
    };
    let Started { publisher, acks, mut outbox, published, ack_file } = tokio::select! {
        started = starting => started?,
        () = &mut stop => return Err(anyhow!(Interrupted).context(UNSTARTED)),
    };
    let earlier = published.rows();
    if args.resume {
        errln!("resuming at row {}", earlier + 1);
    }

    let mut acknowledged = ack_file.as_ref().filter(|file| file.is_on_disk()).map_or(earlier, AckFile::rows);
    let bar = progress::acknowledged(acknowledged, total);
    let (ack_file, (compared, is_compared)) =
        (ack_file.map(|file| Arc::new(Mutex::new(file))), oneshot::channel());
    let drop_leftovers = || ack_file.iter().try_for_each(|file| file.lock().drop_leftovers());
    // A resumed stream's leftovers go with its first acknowledgement.
    if earlier == 0 {
        drop_leftovers().context(UNSTARTED)?;
    }
    let sending = async {
        outbox.catch_up(published).await?;
        compared.send(()).ok();
        Ok(outbox.send(publisher).await)
    };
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
    outcome.and(synced).map_err(|error| {
        let stopped = format!("stopped with {acknowledged} rows acknowledged");
        match error.downcast_ref() {
            _ if error.is::<OtherRows>() => error,
            // The reason has its own advice, and resuming would only be refused again.
            Some(PublishError::Refused(reason)) if reason.contains("tickproof publishers add") => {
                error.context(stopped)
            }
            _ => error.context(format!("{stopped} (add --resume to continue)")),
        }
    })?;
    Ok(acknowledged - earlier)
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
