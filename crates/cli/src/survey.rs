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

/// The serial and the relays of the newest list in `reports` that the feed's root key signed, or of `file`'s if that is
/// newer, as after a restore.
pub fn newest_relays(file: &FeedFile, reports: &[Result<Report, CallError>]) -> (u64, Vec<String>) {
    let lists = reports.iter().flatten().filter_map(|report| report.relays.as_ref());
    let signed = lists.filter(|list| list.verify(&file.feed).is_ok()).map(|list| (list.serial, &list.relays));
    let own = (file.list_serial.unwrap_or(0), &file.relays);
    let (serial, relays) = signed.fold(own, |newest, list| if list.0 >= newest.0 { list } else { newest });
    (serial, relays.clone())
}
