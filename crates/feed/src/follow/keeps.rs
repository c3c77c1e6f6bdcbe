//! A relay of the operator's keeps what the archive lacks. While that is down, it may hold the only copy outside the members.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tickproof_forest::{Archive, Kind};
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::context::Context;
use crate::caller::{Source, ask};
use crate::node::Node;
use crate::pace::now;
use crate::wire::web::Socket;
use crate::wire::{CallError, Keeping, Reply, Request};

const ASK_EVERY: Duration = Duration::from_secs(1);
const CALL_TIME: Duration = Duration::from_secs(5);

/// Asks its upstreams for ever, except other companies'. The last word stands while none has a newer one, and it covers all
/// later files. Each call has its own connection, since an earlier release hangs up.
pub(super) async fn follow(context: Arc<Context>) {
    join_all(context.sources.iter().map(|source| keep_asking(&context.node, source))).await;
}

async fn keep_asking(node: &Node, source: &Source) {
    loop {
        timeout(CALL_TIME, ask_once(node, source.address())).await.ok();
        sleep(ASK_EVERY).await;
    }
}

async fn ask_once(node: &Node, address: String) -> Result<(), CallError> {
    let Some(view) = node.view().filter(|_| node.roster.place(&address).is_none()) else { return Ok(()) };
    let files = view.archive().clone();
    let mut socket = Socket::Left(node.connect(&address, false).await?);
    let kept_for = files.awaited_archive();
    let Reply::Keeping(word) = ask(&mut socket, &Request::Keeping(kept_for.clone())).await? else {
        return Ok(());
    };
    // Relays that follow this one hear both from it.
    match word {
        Keeping::Lacks(..) => {
            *node.archive_lacks.lock() = Some((now(), word.clone()));
            node.declined_archives.lock().clear();
        }
        Keeping::Declined => node.declined_archives.lock().extend(kept_for),
        Keeping::Silent(..) => node.declined_archives.lock().clear(),
        Keeping::Unknown => {}
    }
    if let Ok(Err(error)) = spawn_blocking(move || obey(&files, word)).await {
        tracing::warn!(%error, "cannot store that history is kept for the archive");
    }
    Ok(())
}

fn obey(files: &Archive, word: Keeping) -> std::io::Result<()> {
    match word {
        Keeping::Lacks(address, runs, behind) => {
            files.want_from(behind);
            files.keep_for(&address, &runs.into_iter().filter(|run| !run.is_empty()).collect())
        }
        Keeping::Silent(address, behind) => {
            files.want_from(behind);
            if files.awaited_archive().as_ref() == Some(&address) {
                return Ok(());
            }
            files.keep_for(&address, &[Kind::Page, Kind::Trades].map(|it| it.run(0..u64::MAX)).into())
        }
        Keeping::Declined => files.stop_keeping_for(|_| true),
        Keeping::Unknown => Ok(()),
    }
}
