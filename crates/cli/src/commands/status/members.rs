//! What `status` learns from the members, which only the operator may ask.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::Result;
use futures_util::future::{OptionFuture, join_all};
use serde::Serialize;
use tickproof_core::Feed;
use tickproof_exchange::{Inventory, NodeId, NodeStatus, Operator, ProgressStatus};

#[derive(Default)]
pub struct Members {
    pub rows: Vec<Member>,
    /// The history that none of them has.
    pub gap: Option<String>,
    pub witnesses: Vec<String>,
    pub records_streams: Option<bool>,
    pub progress: Option<ProgressStatus>,
    /// Those that concern no one member.
    pub warnings: Vec<String>,
}

#[derive(Serialize)]
pub struct Member {
    pub address: String,
    pub name: Option<String>,
    pub leading: bool,
    pub trades: Option<u64>,
    pub missing_files: Option<u64>,
    pub problem: Option<String>,
}

impl Members {
    pub async fn ask(operator: &Operator, warn_silence: u32) -> Self {
        let (feed, statuses) = (operator.feed(), operator.status().await);
        let inventories = join_all(statuses.iter().map(|(address, status)| {
            let serving = status.as_ref().ok().filter(|status| status.serving);
            OptionFuture::from(serving.map(|_| operator.inventory(address)))
        }))
        .await;
        let known = Vec::from_iter(inventories.iter().flatten().flatten());
        let gaps = known.iter().map(|member| member.gap(known.iter().copied()));
        let gap =
            gaps.max_by_key(|gap| gap.len()).filter(|gap| !gap.is_empty() && known.len() == statuses.len());

        let (mut warnings, answers) = (Vec::new(), statuses.iter().filter_map(|(_, it)| it.as_ref().ok()));
        let newest = answers.max_by_key(|status| (status.next_epoch, status.leading));
        let witnesses = newest.into_iter().flat_map(|it| it.witnesses.all()).collect();
        let progress = newest.and_then(|it| it.progress.clone());
        let records_streams = newest.filter(|it| it.serving).map(|it| it.records_streams);
        if let Some(newest) = newest {
            let now_ns = u64::try_from(jiff::Timestamp::now().as_nanosecond()).unwrap_or(0);
            warnings.extend(silent_publishers(&newest.last_trades_ns, now_ns, warn_silence));
            warnings.extend(unfinished_change(newest, &operator.members().keys().copied().collect()));
            warnings.extend(newest.lagging_witnesses.iter().map(|witness| {
                format!("exchange-{} has no recent word of a sync from witness {witness}", newest.id)
            }));
            let archive = operator.feed_file().ok().and_then(|file| file.archive).filter(|_| newest.serving);
            warnings.extend(archive.filter(|it| newest.witnesses.archive.as_ref() != Some(it)).map(|archive| {
                format!("the exchange does not count {archive} as its archive yet: run `tickproof witnesses add {archive}`")
            }));
            let unfinished = operator.unfinished_replacements(newest).into_iter().flatten();
            warnings.extend(unfinished.filter(|_| newest.serving).map(|id| {
                format!("the replacement of exchange-{id} is unfinished: repeat `tickproof members replace`")
            }));
        }
        if let Some((leader, _)) = statuses.iter().find(|(_, it)| it.as_ref().is_ok_and(|it| it.leading)) {
            warnings.extend(operator.revived_publishers(leader).await.into_iter().flatten().map(|name| {
                format!("publisher {name} was revoked, and is admitted again: run `tickproof publishers revoke {name}`")
            }));
        }
        let row =
            |((address, status), inventory): (&(String, Result<NodeStatus>), &Option<Result<Inventory>>)| {
                let (answer, files) = (status.as_ref().ok(), inventory.iter().flatten().next());
                Member {
                    address: address.clone(),
                    name: answer.map(|status| format!("exchange-{}", status.id)),
                    leading: answer.is_some_and(|status| status.leading),
                    trades: answer.map(|status| status.trades),
                    missing_files: files.map(|inventory| inventory.missing.len()),
                    problem: match status {
                        Ok(status) => problem(status, inventory.as_ref(), &known, feed),
                        Err(error) => Some(format!("no answer: {error:#}")),
                    },
                }
            };
        let rows = statuses.iter().zip(&inventories).map(row).collect();
        Self {
            rows,
            gap: gap.map(|gap| gap.describe_gap(feed)),
            witnesses,
            records_streams,
            progress,
            warnings,
        }
    }
}

/// Why the exchange cannot yet rely on a member, should another be stopped or erased.
fn problem(
    status: &NodeStatus,
    own: Option<&Result<Inventory>>,
    all: &[&Inventory],
    feed: &Feed,
) -> Option<String> {
    let history = match own {
        Some(Ok(own)) => {
            Some(own.arrears(all.iter().copied())).filter(|arrears| !arrears.is_empty()).map(|arrears| {
                format!("it has yet to fetch {}, so erase no other member", arrears.describe(feed))
            })
        }
        Some(Err(error)) => Some(format!("{error:#}")),
        None => status.waiting.is_none().then(|| "it does not serve yet".into()),
    };
    let unsettled = (status.serving && !status.settled)
        .then(|| "its next restart would also wait for a member that joins or leaves".into());
    let problems = status.waiting.iter().chain(&status.warnings).cloned().chain(history).chain(unsettled);
    problems.reduce(|all, next| format!("{all}; {next}"))
}

/// Says if a replacement was left half done, by the members or in the operator's files, which have those `listed`.
fn unfinished_change(status: &NodeStatus, listed: &BTreeSet<NodeId>) -> Option<String> {
    let names =
        |ids: &BTreeSet<NodeId>| Vec::from_iter(ids.iter().map(|id| format!("exchange-{id}"))).join(", ");
    if let Some(id) = status.members.keys().find(|id| !status.voters.contains(id)) {
        return Some(format!(
            "exchange-{id} has yet to take a member's place: finish `tickproof members replace`, with it or with \
             another new node"
        ));
    }
    (status.serving && status.voters != *listed).then(|| {
        let (members, listed) = (names(&status.voters), names(listed));
        format!(
            "the members are {members}, and operator.toml has {listed}: repeat `tickproof members replace`"
        )
    })
}

/// A publisher that has died looks like a quiet market to everyone else.
fn silent_publishers(last_trades_ns: &BTreeMap<String, u64>, now_ns: u64, after_minutes: u32) -> Vec<String> {
    let warning = |(name, last_ns): (&String, &u64)| {
        let minutes = Duration::from_nanos(now_ns.saturating_sub(*last_ns)).as_secs() / 60;
        (after_minutes > 0 && minutes >= after_minutes.into())
            .then(|| format!("publisher {name} has made no trade for {minutes} minutes"))
    };
    last_trades_ns.iter().filter_map(warning).collect()
}

#[test]
fn a_publisher_is_named_once_it_has_been_silent_for_long() {
    let minute_ns = 60_000_000_000;
    let last_trades_ns = [("metals".into(), 9 * minute_ns), ("softs".into(), 11 * minute_ns)].into();
    let silent = |after_minutes| silent_publishers(&last_trades_ns, 20 * minute_ns, after_minutes);
    assert_eq!(silent(10), ["publisher metals has made no trade for 11 minutes"]);
    assert!(silent(0).is_empty());
}
