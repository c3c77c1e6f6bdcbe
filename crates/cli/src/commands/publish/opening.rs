//! All that a run does before its first row is sent. [`start`] has the whole order.

use std::time::Duration;

use anyhow::{Result, anyhow, bail};
use tickproof_publisher::protocol::{ACKS_GONE, Listed, Proposal, Source, Survey};
use tickproof_publisher::{
    Acks, PublishError, Published, Publisher, PublisherFile, Start, pipe_name, survey_source,
};

use super::Args;
use super::ack_file::AckFile;
use super::input::Input;
use super::likeness::Likeness;
use super::names::Contents;
use super::outbox::Outbox;
use super::stream::{self, AS_NEW, BY_NAME, TO_CONTINUE, refusal};
use crate::exit::BadInput;
use crate::progress;

/// Of two runs that would stop each other, the one whose stream sorts last waits this long. That is longer than the leader gives
/// an empty stream to get its first rows.
const GIVING_WAY: Duration = Duration::from_secs(2);

pub const UNSTARTED: &str = "this run published nothing (run it again as it is)";

/// A run that has its stream.
pub struct Started {
    pub name: String,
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
    input: Input,
    ack_file: Option<AckFile>,
) -> Result<Started> {
    // 1. Find the stream. A pipe with no name has none until its first rows have come.
    let (name, Survey { streams, used, .. }) = find_stream(args, credentials, &input).await?;
    let listed = streams.iter().find(|stream| Some(&stream.name) == name.as_ref());
    let open = async |name: &str| open(args, credentials, name, ack_file.as_ref()).await;
    let summary = listed.map(|stream| stream.summary.clone()).unwrap_or_default();
    let will_be_refused = |name: &&String| match args.resume {
        true => listed.is_none() && used.contains(name),
        false => summary.rows > 0,
    };
    if let Some(name) = name.as_ref().filter(will_be_refused) {
        open(name).await?;
    }

    // 2. Compare the input with the stream's rows, or with other streams if this one has none.
    let (likeness, vouch) = (input.likeness(), voucher(input.contents().zip(name.as_deref())));
    let (mut outbox, compared) = Outbox::after(input, vouch(summary.into()), args.rate).await?;
    let is_new = compared.rows() == 0;
    if is_new {
        ack_file.iter().filter(|_| listed.is_none()).try_for_each(|file| check_recorded(file, &compared))?;
        outbox.wait().await?;
    }
    let likeness = likeness.lock().clone();
    let name = name.unwrap_or_else(|| likeness.pipe_name());
    if is_new {
        rivals(args, credentials, &name, &likeness, false).await?;
    }

    // 3. Take the stream over. Its earlier writer may have added rows since step 1.
    let (publisher, acks) = open(&name).await?;
    let published = vouch(publisher.published()).after(compared);

    // 4. Have the input recorded, and look again. Of any two runs that start together, at least one thus sees the other, and
    //    either stops it or is refused.
    if published.rows() == 0 {
        for other in rivals(args, credentials, &name, &likeness, true).await? {
            if other < name {
                tokio::time::sleep(GIVING_WAY).await;
            }
            match patiently(credentials, Publisher::open(credentials, &other, Start::New)).await {
                Err(PublishError::StreamExists(_)) => return Err(stream::begins_like(&other, &streams)),
                opened => drop(opened.map_err(unstarted)?),
            }
        }
    }
    let ack_file = args.open_acks(|_| ack_file.is_none())?.or(ack_file);
    ack_file.iter().try_for_each(|file| check_recorded(file, &published))?;
    Ok(Started { name, publisher, acks, outbox, published, ack_file })
}

async fn find_stream(
    args: &Args,
    credentials: &PublisherFile,
    input: &Input,
) -> Result<(Option<String>, Survey)> {
    let ask = async |names: &[String]| survey(credentials, names, Source::default(), None).await;
    match (&args.stream, input.contents()) {
        (Some(name), _) => Ok((Some(name.clone()), ask(std::slice::from_ref(name)).await?)),
        (None, Some(contents)) => {
            let source = Source { beginnings: contents.likeness.beginnings(), stream: None };
            let proposal = contents.likeness.proposal(&contents.name(), args.resume);
            let survey = survey(credentials, &contents.hashes(), source, proposal).await?;
            Ok((Some(stream::of_file(input, contents, args.resume, &survey)?), survey))
        }
        (None, None) if args.resume => {
            let streams = list_streams(credentials).await?;
            Err(refusal("a pipe is resumed only by its stream's name", &[BY_NAME, AS_NEW], &streams))
        }
        (None, None) => {
            // An exchange that has lost its record of streams cannot call even this name unused.
            let survey = ask(&[pipe_name(rand::random())]).await?;
            stream::check_new(&survey)?;
            Ok((None, survey))
        }
    }
}

/// Lets the hash in a stream's name stand in for the fingerprint that an early release did not keep.
fn voucher(file: Option<(&Contents, &str)>) -> impl Fn(Published) -> Published + use<> {
    let vouch: fn(&mut Published) = match file {
        Some((contents, name)) if contents.unclean_name().as_deref() == Some(name) => {
            Published::vouch_respelt
        }
        Some((contents, name)) if contents.is_named(name) => Published::vouch,
        _ => |_| {},
    };
    move |mut published| {
        vouch(&mut published);
        published
    }
}

/// Refuses a start whose rows may have been published under another name. Returns the empty streams that may be about to get them.
async fn rivals(
    args: &Args,
    credentials: &PublisherFile,
    name: &str,
    likeness: &Likeness,
    is_recorded: bool,
) -> Result<Vec<String>> {
    let source = Source { beginnings: likeness.beginnings(), stream: is_recorded.then(|| name.into()) };
    let proposal = likeness.proposal(name, args.resume);
    let has_ref = proposal.as_ref().is_some_and(|proposal| proposal.first.starts_with_ref());
    stream::rivals(name, args.resume, has_ref, &survey(credentials, &[], source, proposal).await?)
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

async fn survey(
    credentials: &PublisherFile,
    names: &[String],
    source: Source,
    proposal: Option<Proposal>,
) -> Result<Survey> {
    patiently(credentials, survey_source(credentials, names, source, proposal)).await.map_err(unstarted)
}

async fn list_streams(credentials: &PublisherFile) -> Result<Vec<Listed>> {
    Ok(survey(credentials, &[], Source::default(), None).await?.streams)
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
