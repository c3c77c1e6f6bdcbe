//! Other runs that may be about to publish a file's trades. Their streams are still empty, as is that of a run that was
//! stopped with its first rows on their way, so a survey alone cannot tell what they hold.
//!
//! A run that takes its file for new looks for them once its own stream is open. Of two such runs, the later to open
//! then sees the other.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::Result;
use tickproof_publisher::protocol::Listed;
use tickproof_publisher::{Publisher, PublisherFile, Start};

use super::input::Input;
use super::names::{Contents, plain};
use super::stream::{refuse_lookalikes, resembled};
use super::{patiently, survey, unstarted};

/// Rivals have this long to get a row to the exchange, and as long again for each whose name comes before the run's own.
/// So one that is alive is seldom stopped, and two seldom stop each other. Safety does not depend on it.
const HEAD_START: Duration = Duration::from_secs(1);

/// Rivals that have died add up.
const MAX_AHEAD: usize = 4;

/// Refuses the file if another run has got ahead with its trades, and otherwise sees to it that none does. Call it once its
/// stream is open. It has been `compared` with the rows of some streams already.
pub async fn check(
    credentials: &PublisherFile,
    input: &Input,
    contents: &Contents,
    compared: &[String],
) -> Result<()> {
    if contents.rows == 0 {
        return Ok(());
    }
    let own = contents.name();
    let is_news = |stream: &Listed| stream.name != own && !compared.contains(&stream.name);
    let mut streams = survey(credentials, &[]).await?.streams;
    let empty = Vec::from_iter(streams.iter().filter(|it| is_news(it) && it.summary.rows == 0).cloned());
    let (family, mark) = (contents.plain_name(), contents.text_mark());
    let kin = empty.iter().filter(|stream| plain(&stream.name) == family || stream.name.contains(&mark));
    let rivals =
        BTreeSet::from_iter(kin.chain(resembled(input, contents, &empty)?).map(|it| it.name.clone()));
    if !rivals.is_empty() {
        let ahead = rivals.iter().filter(|rival| **rival < own).take(MAX_AHEAD).count();
        tokio::time::sleep(HEAD_START * (1 + ahead as u32)).await;
        settle(credentials, &Vec::from_iter(rivals)).await?;
        streams = survey(credentials, &[]).await?.streams;
    }
    streams.retain(is_news);
    refuse_lookalikes(input, contents, &streams)
}

/// Takes those of these streams that are empty from their writers. Rows that were on their way then show in the next
/// survey, or never become trades.
pub async fn settle(credentials: &PublisherFile, names: &[String]) -> Result<()> {
    for Listed { name, summary, .. } in survey(credentials, &[]).await?.streams {
        if summary.rows == 0 && names.contains(&name) {
            let start = Start::Resume { first_unseen_row: u64::MAX };
            patiently(credentials, Publisher::open(credentials, &name, start)).await.map_err(unstarted)?;
        }
    }
    Ok(())
}
