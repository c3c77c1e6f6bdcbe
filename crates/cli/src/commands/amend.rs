//! `tickproof amend`

use std::collections::HashMap;
use std::fs::File;
use std::io::{BufWriter, Read, Write};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use tickproof_publisher::{
    AmendAck, AmendError, Amendment, PublishError, PublisherFile, amend, check_amendments, find_amendments,
};

use crate::exit::{Interrupted, bad_input};
use crate::stdin::Stdin;
use crate::trade_file::Compression;
use crate::trade_file::amendments::{self, Contents, Format, ReadRow};
use crate::{output, progress, signals};

/// Far more than the most rows take. It bounds what a wrong file makes us hold.
const MAX_FILE_BYTES: u64 = 128 << 20;

/// Longer than a page of the usual epochs, at whose end amendments are signed.
const USUAL_WAIT: Duration = Duration::from_secs(5);

const UNKNOWN: &str = "the rows may or may not be applied (run this again as it is)";

/// Bust or correct signed trades, from a CSV file
///
/// The header names the columns action, seq, was_time_ns, symbol, was_price, was_qty and, for corrections, price and qty.
/// With --by-ref, it has ref and time in place of seq and was_time_ns.
/// An action is bust or correct. Every row is compared with its trade before any is applied. Prints one JSON line for
/// each row once all are signed. Repeating a row changes nothing, so after any failure run the same command again.
#[derive(clap::Args)]
pub struct Args {
    /// The amendments, or - for standard input
    file: PathBuf,
    /// The secret file of a publisher that was added with --may-amend
    #[arg(long, value_name = "publisher.toml", required_unless_present = "dry_run")]
    to: Option<PathBuf>,
    /// Amend nothing, and print the rows as they are understood. With --to, also compare them with the feed
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    format: Format,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(mut args: Args) -> Result<()> {
    let credentials = args.to.as_deref().map(PublisherFile::load).transpose()?;
    let name = Stdin::name_or(&args.file);
    args.format.text.compression = args.format.text.compression.or(Compression::of(&args.file));
    let contents = match credentials.as_ref().filter(|_| args.format.by_ref) {
        None => read(&args.file, &args.format, amendments::by_seq).with_context(|| name.clone())?,
        Some(credentials) => {
            let Contents { rows, lines } =
                read(&args.file, &args.format, amendments::by_ref).with_context(|| name.clone())?;
            let found =
                progress::patiently(credentials, USUAL_WAIT, find_amendments(credentials, &rows)).await;
            Contents { rows: found.map_err(|error| refusal(error, &name, &lines))?, lines }
        }
    };
    let Contents { rows, lines } = &contents;
    let failure = |error| match error {
        AmendError::Failed(error @ PublishError::Unavailable { .. }) if !args.dry_run => {
            anyhow!(error).context(UNKNOWN)
        }
        error => refusal(error, &name, lines),
    };
    match credentials {
        Some(credentials) if !args.dry_run => {
            let stop = signals::stop_or_exit()?;
            let acks = tokio::select! {
                acks = progress::patiently(&credentials, USUAL_WAIT, amend(&credentials, rows)) => acks.map_err(failure)?,
                () = stop => return Err(anyhow!(Interrupted).context(UNKNOWN)),
            };
            return report(&name, &contents, &acks);
        }
        Some(credentials) => {
            let checking =
                progress::patiently(&credentials, USUAL_WAIT, check_amendments(&credentials, rows));
            errln!(
                "every row matches, and the feed has {} of them already",
                checking.await.map_err(failure)?
            );
        }
        None => {}
    }
    Ok(amendments::write(output::Stdout, rows)?)
}

fn refusal(error: AmendError, name: &str, lines: &[u64]) -> anyhow::Error {
    match error {
        AmendError::Unmatched(rows) => {
            bad_input(rows.describe(|index| format!("{name}: line {}", lines[index])))
        }
        AmendError::Failed(error) => error.into(),
    }
}

fn read<R>(path: &Path, format: &Format, read_row: ReadRow<R>) -> Result<Contents<R>> {
    let source: Box<dyn Read> =
        if path == Path::new("-") { Box::new(Stdin) } else { Box::new(File::open(path).map_err(bad_input)?) };
    let mut bytes = Vec::new();
    if source.take(MAX_FILE_BYTES).read_to_end(&mut bytes).map_err(bad_input)? as u64 == MAX_FILE_BYTES {
        return Err(amendments::too_many());
    }
    amendments::read(&bytes.into(), format, read_row)
}

fn report(name: &str, Contents { rows, lines }: &Contents<Amendment>, acks: &[AmendAck]) -> Result<()> {
    let last_rows: HashMap<_, _> = rows.iter().zip(lines).map(|(row, line)| (row.seq, line)).collect();
    let mut out = BufWriter::new(output::Stdout);
    for ((row, line), AmendAck { epoch, is_repeat, is_superseded }) in rows.iter().zip(lines).zip(acks) {
        let seq = row.seq.0;
        if *is_repeat && *is_superseded && last_rows[&row.seq] == line {
            errln!(
                "{name}: line {line} was applied before, and trade {seq} has been amended since; to make this change \
                 a second time, give the row a new id"
            );
        }
        writeln!(
            out,
            r#"{{"line": {line}, "seq": {seq}, "epoch": {epoch}, "repeat": {is_repeat}, "superseded": {is_superseded}}}"#
        )?;
    }
    out.flush()?;
    let repeats = acks.iter().filter(|ack| ack.is_repeat).count();
    errln!("every row is signed: {} new, and {repeats} that the feed had already", acks.len() - repeats);
    Ok(())
}
