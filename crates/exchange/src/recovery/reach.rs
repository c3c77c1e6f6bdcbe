//! Keeps a recovery from leaping over a hole to epochs that nobody was told are safe.
//!
//! A relay that is ahead of the witnesses may have let the epochs in between expire, or have yet to fetch them. Files are proven
//! from the newest head backwards, so its head would cut off the acknowledged trades before the hole. A witness confirms only an
//! unbroken run. So if enough witnesses end before the hole, nothing after it was acknowledged, and the relay is passed over.

use std::collections::{BTreeMap, BTreeSet};

use futures_util::future::join_all;
use parking_lot::Mutex;
use tickproof_core::{Head, Timeline};
use tickproof_feed::Visit;
use tickproof_feed::wire::endpoint;
use tickproof_forest::PAGE_EPOCHS;
use tokio::time::timeout;

use crate::recovery::known_relays::KnownRelays;
use crate::recovery::relay_heads::HEARING_TIME;
use crate::recovery::state::Recovery;

#[derive(Default)]
pub(crate) struct Reach {
    passed_over: Mutex<BTreeSet<String>>,
    /// The first epoch of each relay's unbroken run, as it last said.
    firsts: Mutex<BTreeMap<String, u64>>,
}

impl Reach {
    pub(crate) fn passes_over(&self, relay: &str) -> bool {
        self.passed_over.lock().contains(relay)
    }
}

/// The end of the epochs to which these runs lead on from `end`.
fn reach(end: u64, mut runs: Vec<[u64; 2]>) -> u64 {
    runs.sort_unstable();
    runs.into_iter().fold(end, |end, [first, next]| if first <= end { end.max(next) } else { end })
}

/// Whether every majority that may have confirmed a trade has a witness that `counts`, has shown its head, and still has its
/// folder. The log's witnesses may differ from the plan's.
pub(crate) fn is_attested(relays: &KnownRelays, counts: impl Fn(&str) -> bool) -> bool {
    let mut heard = relays.ever_shown();
    heard.retain(|relay, _| !relays.is_given_up(relay) && !relays.is_new(relay) && counts(relay));
    let is_unknown = |witness: &str| !heard.keys().any(|relay| endpoint(relay) == endpoint(witness));
    relays.witness_sets().iter().all(|witnesses| !witnesses.is_majority(is_unknown))
}

/// Decides anew which relays are passed over. That takes a recovery that will start a timeline.
pub(crate) async fn review(node: &Recovery) {
    let (relays, mut passed_over) = (&node.relays, BTreeSet::new());
    let is_recovering = node.agreement.doubt.blocks() || node.ledger.lock().is_recovering;
    if let Some(own) = node.outlet.view().filter(|_| is_recovering && relays.plan().is_some()) {
        let mut ahead = relays.ever_shown();
        ahead.retain(|relay, head| !relays.is_given_up(relay) && head.epoch >= own.end());
        let runs = join_all(ahead.iter().map(|(relay, head)| run_of(node, relay, head))).await;
        let end = reach(own.end().0, runs.clone());
        // The witnesses of this timeline say nothing of a later one.
        let timeline =
            ahead.values().zip(&runs).filter(|(_, run)| run[0] <= end).map(|(head, _)| head.serial);
        let timeline =
            Timeline::of(timeline.chain(own.latest().map(|it| it.head.head.serial)).max().unwrap_or(0));
        let is_cut_off = |(_, head): &(&String, &Head), run: &[u64; 2]| {
            run[0] > end && Timeline::of(head.serial) <= timeline
        };
        passed_over.extend(
            ahead.iter().zip(&runs).filter(|(it, run)| is_cut_off(it, run)).map(|(it, _)| it.0.clone()),
        );
        if !is_attested(relays, |relay| !passed_over.contains(relay)) {
            passed_over.clear();
        }
    }
    *relays.reach.passed_over.lock() = passed_over;
}

/// The unbroken run that ends with a relay's `head`. One that has never said is taken to hold everything.
async fn run_of(node: &Recovery, relay: &str, head: &Head) -> [u64; 2] {
    let call = async { Visit::start(&node.feed, relay).await?.holdings(&node.feed, relay, u64::MAX).await };
    if let Ok(Ok((holdings, _))) = timeout(HEARING_TIME, call).await {
        let first = holdings.lacked.iter().map(|run| run.end.page).max().unwrap_or(0);
        node.relays.reach.firsts.lock().insert(relay.into(), first.saturating_mul(PAGE_EPOCHS));
    }
    [node.relays.reach.firsts.lock().get(relay).copied().unwrap_or(0), head.epoch.next().0]
}

#[test]
fn runs_lead_on_as_far_as_each_epoch_is_in_one() {
    let runs = || (0..6).flat_map(|first| (first + 1..7).map(move |next| [first, next]));
    for three in runs().flat_map(|a| runs().flat_map(move |b| runs().map(move |c| vec![a, b, c]))) {
        let is_held = |epoch: &u64| three.iter().any(|[first, next]| (first..next).contains(&epoch));
        assert_eq!(Some(reach(1, three.clone())), (1..).find(|epoch| !is_held(epoch)));
    }
}
