//! Asks what a publisher has published, without opening a stream.

use tokio::time::Instant;

use crate::protocol::{Greeting, Mode, Open, Reply, Survey};
use crate::search::{Answer, Search};
use crate::{PublishError, PublisherFile};

/// Asks the leader for the publisher's streams, and whether these names have been used. It changes nothing.
pub async fn survey(file: &PublisherFile, names: &[String]) -> Result<Survey, PublishError> {
    let open =
        Open { stream: String::new(), writer: rand::random(), mode: Mode::Reconnect, first_unseen_row: 1 };
    let greeting = Greeting { open, survey: Some(names.to_vec()), is_trial: false };
    let Answer { reply, listed: streams, .. } = Search::new(file)?.ask(&greeting, Instant::now()).await?;
    match reply {
        Reply::Surveyed(used) => Ok(Survey { streams, used: used.map_err(PublishError::Refused)? }),
        _ => Err(PublishError::Refused(
            "its leader cannot list streams; upgrade the exchange's nodes first".into(),
        )),
    }
}
