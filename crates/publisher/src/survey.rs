//! Asks what a publisher has published, without opening a stream. That changes nothing.

use tokio::time::Instant;

use crate::protocol::{Greeting, Proposal, Reply, Survey};
use crate::search::{Answer, Search};
use crate::{PublishError, PublisherFile};

/// Asks the leader for all the publisher's streams, and whether these names have been used.
pub async fn survey(file: &PublisherFile, names: &[String]) -> Result<Survey, PublishError> {
    ask(file, Greeting::of_survey(names.to_vec())).await
}

/// The same for one stream alone.
pub async fn look_up(file: &PublisherFile, stream: &str) -> Result<Survey, PublishError> {
    ask(file, of_one(stream)).await
}

/// Asks why the exchange would refuse to start a stream with these rows.
pub async fn propose(file: &PublisherFile, proposal: Proposal) -> Result<Option<String>, PublishError> {
    let greeting = of_one(&proposal.stream);
    Ok(ask(file, Greeting { proposal: Some(proposal), ..greeting }).await?.objection)
}

fn of_one(stream: &str) -> Greeting {
    let mut greeting = Greeting::of_survey(vec![stream.into()]);
    greeting.extensions.only_named = Some(());
    greeting
}

async fn ask(file: &PublisherFile, greeting: Greeting) -> Result<Survey, PublishError> {
    let Answer { reply, listed: streams, .. } = Search::new(file)?.ask(&greeting, Instant::now()).await?;
    match reply {
        Reply::Surveyed { used, objection, .. } => {
            Ok(Survey { streams, used: used.map_err(PublishError::Refused)?, objection })
        }
        other => Err(PublishError::Refused(format!("unexpected {other:?}"))),
    }
}
