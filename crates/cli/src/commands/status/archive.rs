//! What `status` asks of the archive, beyond what it asks of every relay.

use std::time::Duration;

use tickproof_core::Feed;
use tickproof_feed::inspect_archive;

use super::{MAX_LAG, Node};

pub const ABSENT: &str = "the feed has no archive, so a restore can lose trades, and past days cannot be queried: \
    run `tickproof archive set`, or `tickproof archive decline`";

/// Adds to the archive's row whatever would keep a restore from relying on it.
pub async fn examine(node: &mut Node, feed: &Feed) {
    let problem = problem(node, feed).await;
    node.problem =
        node.problem.take().into_iter().chain(problem).reduce(|all, next| format!("{all}; {next}"));
}

async fn problem(node: &Node, feed: &Feed) -> Option<String> {
    let (epoch, missing) = node.epoch.zip(node.missing_files)?;
    let state = match inspect_archive(feed, &node.address).await {
        Ok(Some(state)) => state,
        Ok(None) => {
            return Some(
                "it runs as an ordinary relay, and deletes history: pass archive.toml as --credentials"
                    .into(),
            );
        }
        Err(error) => {
            return Some(format!("it does not say that it is the archive, and may need upgrading: {error}"));
        }
    };
    let unsynced = Duration::from_nanos(feed.end_ns(epoch).saturating_sub(feed.start_ns(state.synced_end)));
    if unsynced > MAX_LAG {
        Some(format!("its disk is {:.1} s behind", unsynced.as_secs_f64()))
    } else {
        (missing > 0 && !state.has_all_that_is_left)
            .then(|| format!("it has yet to fetch {missing} files of history"))
    }
}
