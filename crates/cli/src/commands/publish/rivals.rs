//! Other runs that may be about to publish a file's trades. Their streams are still empty, as is that of a run that was
//! stopped with its first rows on their way, so a survey alone cannot tell what they hold.
//!
//! A run that takes its file for new looks for them once its own stream is open. Of two such runs, the later to open
//! then sees the other.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use tickproof_publisher::protocol::Listed;
use tickproof_publisher::{Publisher, PublisherFile, Start};

use super::input::Input;
use super::names::{Contents, plain};
use super::stream::{refuse_lookalikes, resembled};
use super::{patiently, survey, unstarted};

/// The least that rivals have to get a row to the exchange.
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
    let began = Instant::now();
    let mut streams = survey(credentials, &[]).await?.streams;
    let survey_time = began.elapsed();
    let empty = Vec::from_iter(streams.iter().filter(|it| is_news(it) && it.summary.rows == 0).cloned());
    let (family, mark) = (contents.plain_name(), contents.text_mark());
    let kin = empty.iter().filter(|stream| plain(&stream.name) == family || stream.name.contains(&mark));
    let rivals =
        BTreeSet::from_iter(kin.chain(resembled(input, contents, &empty)?).map(|it| it.name.clone()));
    if !rivals.is_empty() {
        let ahead = rivals.iter().filter(|rival| **rival < own).count();
        tokio::time::sleep(head_start(survey_time, ahead)).await;
        settle(credentials, &Vec::from_iter(rivals)).await?;
        streams = survey(credentials, &[]).await?.streams;
    }
    streams.retain(is_news);
    refuse_lookalikes(input, contents, &streams)
}

/// Long enough for each rival whose name is `ahead` of the run's own to stop the others and get a row through, which takes
/// as long as four surveys. So one that is alive is seldom stopped. Safety does not depend on it.
fn head_start(survey_time: Duration, ahead: usize) -> Duration {
    (HEAD_START + 4 * survey_time.min(HEAD_START)) * (1 + ahead.min(MAX_AHEAD) as u32)
}

/// Takes those of these streams that are empty from their writers. Rows that were on their way then show in the next
/// survey, or never become trades.
pub async fn settle(credentials: &PublisherFile, names: &[String]) -> Result<()> {
    let streams = survey(credentials, &[]).await?.streams;
    // The exchange opens no empty stream of an earlier version's whose trades another has, and that one stands for it.
    let has_rows = |name: &str| {
        streams.iter().any(|it| it.summary.rows > 0 && (it.name == name || plain(&it.name) == name))
    };
    for Listed { name, .. } in &streams {
        if names.contains(name) && !has_rows(name) {
            let start = Start::Resume { first_unseen_row: u64::MAX };
            patiently(credentials, Publisher::open(credentials, name, start)).await.map_err(unstarted)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_far_rival_has_its_eleven_round_trips_and_an_outage_makes_no_long_wait() {
        let round_trip = Duration::from_millis(250);
        assert!(head_start(3 * round_trip, 1) - head_start(3 * round_trip, 0) > 11 * round_trip);
        assert!(head_start(Duration::from_secs(100), 1000) < Duration::from_secs(30));
    }
}
