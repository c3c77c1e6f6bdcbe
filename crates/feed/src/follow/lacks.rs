//! The archive tells the members which files it lacks, and they let none of those expire.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use rangemap::RangeSet;
use tickproof_forest::{FileId, Kind, PAGE_EPOCHS};
use tokio::time::{sleep, timeout};

use super::context::Context;
use crate::caller::ask;
use crate::fill::RECENT_PAGES;
use crate::node::Node;
use crate::wire::Request;
use crate::wire::web::Socket;

const TELL_EVERY: Duration = Duration::from_secs(1);
const CALL_TIME: Duration = Duration::from_secs(5);
/// The most runs of one kind that are told. The last then stands for all later files.
const MAX_RUNS: usize = 64;

/// Tells its upstreams and these `members`, for ever. Each call has its own connection, since an earlier release hangs up.
pub(super) async fn tell(context: Arc<Context>, members: Vec<String>) {
    let (node, mut lacked) = (&context.node, RangeSet::new());
    loop {
        lacked = lacking(node, lacked);
        let request = &Request::Lacks([Kind::Page, Kind::Trades].map(|kind| runs(&lacked, kind)).concat());
        let upstreams = context.sources.iter().map(|source| source.address());
        let call = async |address: String| {
            ask(&mut Socket::Left(node.connect(&address, false).await?), request).await
        };
        let addresses = BTreeSet::from_iter(upstreams.chain(members.iter().cloned()));
        join_all(addresses.into_iter().map(|address| timeout(CALL_TIME, call(address)))).await;
        sleep(TELL_EVERY).await;
    }
}

/// The files that it does not hold durably, and may still get. What it lacked `earlier` counts until it is synced.
fn lacking(node: &Node, earlier: RangeSet<FileId>) -> RangeSet<FileId> {
    let from = |page| [Kind::Page, Kind::Trades].map(|kind| kind.run(page..u64::from(u32::MAX)));
    let Some(view) = node.view() else { return from(0).into() };
    let filling = node.filling.lock().upgrade();
    let missing = view.archive().missing_runs(&view).into_iter();
    let mut lacked =
        RangeSet::from_iter(missing.filter(|run| !filling.as_ref().is_some_and(|it| it.are_gone(run))));
    let synced_end = node.standing.lock().synced_end.unwrap_or_default().min(view.end());
    let recent = (synced_end.0 / PAGE_EPOCHS).saturating_sub(RECENT_PAGES);
    lacked.extend(from(recent));
    lacked.extend(earlier.into_iter().filter(|_| view.archive().has_unsynced_imports()));
    lacked
}

fn runs(lacked: &RangeSet<FileId>, kind: Kind) -> Vec<Range<FileId>> {
    let mut runs = Vec::from_iter(lacked.iter().filter(|run| run.start.kind == kind).cloned());
    let rest = runs.split_off(runs.len().min(MAX_RUNS - 1));
    runs.extend(rest.first().zip(rest.last()).map(|(first, last)| first.start..last.end));
    runs
}
