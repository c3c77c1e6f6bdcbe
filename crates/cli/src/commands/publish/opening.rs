//! All that a run does before its first row is sent. [`start`] has the whole order.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tickproof_publisher::protocol::{Proposal, Survey};
use tickproof_publisher::{Acks, PublishError, Published, Publisher, PublisherFile, Start, propose};

use super::Args;
use super::ack_file::AckFile;
use super::input::Input;
use super::outbox::Outbox;
use crate::exit::BadInput;
use crate::progress;

pub const UNSTARTED: &str = "this run published nothing (run it again as it is)";

/// A run that has its stream.
pub struct Started {
    pub publisher: Publisher,
    pub acks: Acks,
    pub outbox: Outbox,
    /// The stream's rows, of which the outbox may still hold the last.
    pub published: Published,
    pub ack_file: Option<AckFile>,
}

/// Opening a stream stops its earlier writer, and a new stream pushes out the record of an old one. So whatever can refuse the
/// run comes first.
pub async fn start(
    args: &Args,
    credentials: &PublisherFile,
    name: &str,
    input: Input,
    ack_file: Option<AckFile>,
) -> Result<Started> {
    // 1. Find the stream.
    let Survey { streams, used, .. } = look_up(credentials, name).await?;
    let listed = streams.iter().find(|stream| stream.name == name);
    let summary = listed.map(|stream| stream.summary.clone()).unwrap_or_default();
    let open = async || open(args, credentials, name, ack_file.as_ref()).await;
    let will_be_refused = if args.resume { listed.is_none() && !used.is_empty() } else { summary.rows > 0 };
    if will_be_refused {
        open().await?;
    }

    // 2. Compare the input with the stream's rows. If it has none, ask whether the input may start it. An input that follows a
    //    position comes after `tickproof position`, which has stopped the earlier writer already.
    let (first_rows, mut opened) = (input.first_rows(), None);
    let may_repeat = summary.rows == 0 && (args.resume || !args.new_trades);
    let mut earlier = Published::from(summary);
    if let Some(after) = args.after() {
        earlier = opened.insert(open().await?).0.published();
        if earlier.seek().is_none_or(|position| position != after) {
            bail!(BadInput(format!(
                "the stream's position is not {after:?}, so nothing was published; start the source again from what \
                 `tickproof position` prints"
            )));
        }
    }
    let (mut outbox, compared) = Outbox::after(input, earlier, args.rate).await?;
    ack_file.iter().filter(|_| listed.is_none()).try_for_each(|file| check_recorded(file, &compared))?;
    if compared.rows() == 0 {
        outbox.wait().await?;
    }
    let first = first_rows.lock().clone().into_rows(1);
    if may_repeat && first.count > 0 {
        let asking = propose(credentials, Proposal { stream: name.into(), first });
        if let Some(reason) = patiently(credentials, asking).await.map_err(unstarted)? {
            bail!(BadInput(format!("{reason}. This run published nothing.")));
        }
    }

    // 3. Take the stream over. Its earlier writer may have added rows since step 1.
    let (publisher, acks) = match opened {
        Some(opened) => opened,
        None => open().await?,
    };
    let published = publisher.published().after(compared);
    let ack_file = args.open_acks(|_| ack_file.is_none())?.or(ack_file);
    ack_file.iter().try_for_each(|file| check_recorded(file, &published))?;
    Ok(Started { publisher, acks, outbox, published, ack_file })
}

async fn look_up(credentials: &PublisherFile, name: &str) -> Result<Survey> {
    patiently(credentials, tickproof_publisher::look_up(credentials, name)).await.map_err(unstarted)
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
            let streams = look_up(credentials, name).await?.streams;
            streams.iter().find(|stream| stream.name == name).map_or(1, |stream| stream.first_kept_row)
        }
    };
    let start = match args {
        Args { resume: true, .. } => Start::Resume { first_unseen_row },
        Args { new_trades: true, .. } => Start::NewTrades,
        _ => Start::New,
    };
    match patiently(credentials, Publisher::open(credentials, name, start)).await {
        Err(PublishError::StreamExists(cause)) => bail!(BadInput(format!(
            "{cause}. This run published nothing.\n\
             To continue that run, or to complete its --acks, add --resume.\n\
             If none of these rows has been published, give --stream a new name."
        ))),
        Err(PublishError::AcksGone(reason)) => {
            bail!("{reason}; to publish the rest, leave out --acks")
        }
        opened => opened.map_err(unstarted),
    }
}

fn unstarted(error: PublishError) -> anyhow::Error {
    match error {
        PublishError::Unavailable { .. } => anyhow!(error).context(UNSTARTED),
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
         new stream give a new file"
    )))
}

async fn patiently<T>(credentials: &PublisherFile, asking: impl Future<Output = T>) -> T {
    progress::patiently(credentials, Duration::from_secs(2), asking).await
}
