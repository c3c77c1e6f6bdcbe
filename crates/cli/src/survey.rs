//! Asks many nodes about themselves at once.

use std::sync::Arc;

use tickproof_core::{Feed, FeedFile};
use tickproof_feed::{CallError, Report, inspect, offer_relays};
use tickproof_protocol::RelayList;
use tokio::sync::Semaphore;

/// Connections open at once: well under the usual limit of 1,024 files.
pub const MAX_CALLS: usize = 256;

/// The report of the node at each address, after it was offered `list` if there is one.
pub async fn survey(
    feed: Feed,
    addresses: &[String],
    list: Option<RelayList>,
) -> Vec<Result<Report, CallError>> {
    let (list, turns) = (Arc::new(list), Arc::new(Semaphore::new(MAX_CALLS)));
    let call = |address: &String| {
        let (address, list, turns) = (address.clone(), list.clone(), turns.clone());
        tokio::spawn(async move {
            let _turn = turns.acquire().await;
            match &*list {
                Some(list) => offer_relays(&feed, &address, list).await,
                None => inspect(&feed, &address).await,
            }
        })
    };
    let mut reports = Vec::new();
    for call in addresses.iter().map(call).collect::<Vec<_>>() {
        reports.push(call.await.expect("a call does not panic"));
    }
    reports
}

/// `file` with the newest list in `reports` that the feed's root key signed, unless its own is newer, as after a restore.
pub fn with_newest_list(file: &FeedFile, reports: &[Result<Report, CallError>]) -> FeedFile {
    let mut file = file.clone();
    for list in reports.iter().flatten().filter_map(|report| report.relays.as_ref()) {
        if Some(list.serial) >= file.list_serial && list.verify(&file.feed).is_ok() {
            list.clone().copy_into(&mut file);
        }
    }
    file
}
