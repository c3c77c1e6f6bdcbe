//! Asks what a publisher has published, without opening a stream.

use tokio::time::Instant;

use crate::protocol::{Greeting, Proposal, Reply, Source, Survey};
use crate::search::{Answer, Search};
use crate::{PublishError, PublisherFile};

/// Asks the leader for the publisher's streams, and whether these names have been used. It changes nothing.
pub async fn survey(file: &PublisherFile, names: &[String]) -> Result<Survey, PublishError> {
    survey_source(file, names, Source::default()).await
}

/// Like [`survey`], and also asks which streams begin like `source`. If that names its stream, the exchange records it first.
pub async fn survey_source(
    file: &PublisherFile,
    names: &[String],
    source: Source,
) -> Result<Survey, PublishError> {
    ask(file, Greeting { source, ..Greeting::of_survey(names.to_vec()) }).await
}

/// Like [`survey_source`], and also asks whether anything speaks against starting a stream with these rows.
pub async fn propose(
    file: &PublisherFile,
    names: &[String],
    source: Source,
    proposal: Proposal,
) -> Result<Survey, PublishError> {
    ask(file, Greeting { source, proposal: Some(proposal), ..Greeting::of_survey(names.to_vec()) }).await
}

async fn ask(file: &PublisherFile, greeting: Greeting) -> Result<Survey, PublishError> {
    let Answer { reply, listed: streams, .. } = Search::new(file)?.ask(&greeting, Instant::now()).await?;
    match reply {
        Reply::Surveyed { used, alike, objection } => {
            Ok(Survey { streams, used: used.map_err(PublishError::Refused)?, alike, objection })
        }
        other => Err(PublishError::Refused(format!("unexpected {other:?}"))),
    }
}
