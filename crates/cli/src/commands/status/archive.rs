//! What `status` asks of the archive, beyond what it asks of every relay.

use std::time::Duration;

use futures_util::future::OptionFuture;
use tickproof_core::Feed;
use tickproof_exchange::Operator;
use tickproof_feed::{Visit, inspect_archive};

use super::{MAX_LAG, Node};

/// Adds to the archive's row whatever would keep a restore from relying on it. Gives how many files it lacks for good. Only
/// the `operator` can tell whether those were given up.
pub async fn examine(node: &mut Node, feed: &Feed, operator: Option<&Operator>) -> Option<u64> {
    let examined = async {
        let lacks = check(node, feed).await?;
        let lost =
            OptionFuture::from(operator.filter(|_| lacks.is_some()).map(Operator::lost_at_archive)).await;
        match lost.transpose().map_err(|error| format!("{error:#}"))?.filter(|lost| !lost.is_empty()) {
            Some(lost) => Err(format!(
                "it lacks {}, which it cannot fetch: copy their packs from a backup, or give them up with `tickproof \
                 archive release`",
                lost.describe_gap(feed)
            )),
            None => Ok(lacks),
        }
    };
    examined.await.unwrap_or_else(|problem| {
        node.problem =
            node.problem.take().into_iter().chain([problem]).reduce(|all, next| format!("{all}; {next}"));
        None
    })
}

async fn check(node: &Node, feed: &Feed) -> Result<Option<u64>, String> {
    const UNSURE: &str = "it does not say that it is the archive, and may need upgrading";
    let (epoch, missing) = match node.epoch.zip(node.missing_files) {
        Some(surveyed) => surveyed,
        None if node.problem.is_some() => return Ok(None),
        // It has answered a query through a web server, which the survey does not pass.
        None => {
            let report =
                Visit::start(feed, &node.address).await.map_err(|error| format!("{UNSURE}: {error}"))?.report;
            (report.newest.ok_or("it has no epoch yet")?.1.head.epoch, report.missing_files)
        }
    };
    let state = inspect_archive(feed, &node.address).await.map_err(|error| format!("{UNSURE}: {error}"))?;
    let state = state
        .ok_or("it runs as an ordinary relay, and deletes history: pass archive.toml as --credentials")?;
    let unsynced = Duration::from_nanos(feed.end_ns(epoch).saturating_sub(feed.start_ns(state.synced_end)));
    if unsynced > MAX_LAG {
        Err(format!("its disk is {:.1} s behind", unsynced.as_secs_f64()))
    } else if missing > 0 && !state.has_all_that_is_left {
        Err(format!("it has yet to fetch {missing} files of history"))
    } else {
        Ok(Some(missing).filter(|missing| *missing > 0))
    }
}
