//! Which epochs are safe outside the members, so that their trades and amendments may be acknowledged.
//!
//! Each [witness](Witnesses) tells every member which unbroken run of epochs it has synced. That counts if it reaches back to
//! what witnesses [owe](tickproof_forest::Kept::owed). An epoch is safe once most witnesses have said so. Nobody else's word counts, and nothing else ends the wait.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parking_lot::Mutex;
use tickproof_core::Epoch;
use tickproof_feed::wire::{Stored, endpoint};
use tickproof_forest::PAGE_EPOCHS;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::command::Command;
use crate::ledger::{Ledger, Witnesses};
use crate::recovery::state::Recovery;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A witness lags if it lacks an epoch that was announced this many looks ago.
const LAG_LOOKS: usize = 6;

/// Or if it has said nothing for this long. It repeats its word every second.
const SILENCE: Duration = Duration::from_secs(2);

/// Most witnesses must lag at this many looks in a row for a stall, since this node itself may just have paused.
const STALL_LOOKS: usize = 3;

#[derive(Default)]
pub(crate) struct Custody {
    /// The epochs before this one are safe.
    end: watch::Sender<Epoch>,
    /// By endpoint, the end of what each relay of the operator's has synced of this node's history.
    synced: Mutex<BTreeMap<String, Epoch>>,
    /// The endpoints of those that keep up, once they have had time to say so.
    keeping_up: Mutex<Option<Vec<String>>>,
    stall: Mutex<Option<String>>,
}

impl Custody {
    pub(crate) fn is_safe(&self, epoch: Epoch) -> bool {
        epoch < *self.end.borrow()
    }

    pub(crate) async fn until_safe(&self, epoch: Epoch) {
        self.end.subscribe().wait_for(|end| epoch < *end).await.ok();
    }

    /// Waits until more epochs are safe than at this call.
    pub(crate) fn changed(&self) -> impl Future<Output = ()> + use<> {
        let mut end = self.end.subscribe();
        async move { _ = end.changed().await }
    }

    /// Whether this node is known to lack that relay's word on recent epochs.
    pub(crate) fn lags(&self, relay: &str) -> bool {
        self.keeping_up.lock().as_ref().is_some_and(|all| !all.iter().any(|it| it == endpoint(relay)))
    }

    /// Whether it is known to have it.
    pub(crate) fn keeps_up(&self, relay: &str) -> bool {
        self.keeping_up.lock().iter().flatten().any(|it| it == endpoint(relay))
    }

    /// Says so while this node could acknowledge nothing.
    pub(crate) fn stall(&self) -> Option<String> {
        self.stall.lock().clone()
    }
}

/// The end of the epochs that most `witnesses` have `synced`.
fn safe_end(witnesses: &Witnesses, synced: &BTreeMap<String, Epoch>) -> Epoch {
    let is_safe = |end: &&Epoch| witnesses.is_majority(|it| synced.get(endpoint(it)) >= Some(end));
    synced.values().filter(is_safe).max().copied().unwrap_or_default()
}

/// What acknowledgements wait for.
pub(crate) fn reason(node: &Recovery) -> String {
    node.custody
        .stall()
        .unwrap_or_else(|| "it acknowledges a trade only once most witnesses have synced it".into())
}

/// Keeps [`Recovery::custody`] up to date.
pub(crate) async fn run(node: &Recovery) {
    tokio::join!(hear_witnesses(node), watch_for_stalls(node), finish_changes(node));
}

async fn hear_witnesses(node: &Recovery) {
    // A witness may be ahead of this node for good, so its word is kept until this node can compare it.
    let (mut synced, mut early) = (node.outlet.server.synced(), BTreeMap::new());
    loop {
        let end = node.outlet.announced();
        let newest = synced.borrow_and_update().clone().into_iter().map(|(relay, (_, word))| (relay, word));
        for (relay, word) in std::mem::take(&mut early).into_iter().chain(newest) {
            match word.last < end {
                true => take_word(node, relay, word).await,
                false => _ = early.entry(relay).or_insert(word),
            }
        }
        tokio::select! {
            _ = synced.changed() => {}
            () = node.outlet.until_announced(end), if !early.is_empty() => {}
        }
    }
}

/// Files are proven from the newest head backwards, so a restore could use none that lie before a gap.
fn is_unbroken(ledger: &Ledger, word: &Stored) -> bool {
    word.first.0 <= ledger.kept().owed * PAGE_EPOCHS
}

/// Takes it in place of the relay's last one, if it is of this node's history.
async fn take_word(Recovery { custody, outlet, ledger, .. }: &Recovery, relay: String, word: Stored) {
    let end = word.last.next();
    if !is_unbroken(&ledger.lock(), &word) {
        custody.synced.lock().remove(&relay);
        return;
    }
    if custody.synced.lock().get(&relay) == Some(&end)
        || outlet.signed_head(word.last).await != Some(word.head)
    {
        return;
    }
    let (witnesses, mut synced) = (ledger.lock().witnesses.clone(), custody.synced.lock());
    synced.insert(relay, end);
    let safe = safe_end(&witnesses, &synced);
    custody.end.send_if_modified(|end| std::mem::replace(end, safe.max(*end)) < safe);
}

async fn watch_for_stalls(node: &Recovery) {
    let Recovery { custody, outlet, .. } = node;
    let (words, mut announced, mut looks) = (outlet.server.synced(), VecDeque::new(), 0);
    loop {
        sleep(LOOK_EVERY).await;
        let end = outlet.announced();
        announced.push_back(end);
        // No witness calls a node that has yet to get its vote.
        if !node.consensus.members().borrow().voters.contains(&node.dialer.id) {
            announced.clear();
        }
        if announced.len() <= LAG_LOOKS {
            continue;
        }
        let (due, synced) = (announced.pop_front(), custody.synced.lock().clone());
        let keeping_up = words.borrow().clone().into_iter().filter(|(relay, (heard_at, word))| {
            heard_at.elapsed() < SILENCE
                && is_unbroken(&node.ledger.lock(), word)
                && (word.last >= end || synced.get(relay).copied() >= due)
        });
        *custody.keeping_up.lock() = Some(keeping_up.map(|(relay, _)| relay).collect());
        let witnesses = node.relays.named();
        looks = if witnesses.is_majority(|it| custody.keeps_up(it)) { 0 } else { looks + 1 };
        let awaited = witnesses.all().into_iter().filter(|it| looks > 0 && custody.lags(it));
        outlet.server.set_awaited(awaited.map(|it| endpoint(&it).into()).collect());
        let stall = (looks >= STALL_LOOKS).then(|| {
            format!(
                "trading needs most witnesses, and this node has no recent word of a sync from {}. Each must run with its \
                 newest credentials, follow every member, have fetched what no backup holds, and have room on its disk",
                Vec::from_iter(witnesses.all().into_iter().filter(|it| custody.lags(it))).join(", ")
            )
        });
        if std::mem::replace(&mut *custody.stall.lock(), stall.clone()) != stall {
            match stall {
                Some(reason) => tracing::warn!("{reason}"),
                None => tracing::info!("most witnesses keep up again"),
            }
        }
    }
}

/// As the leader, drops the former witnesses once both majorities have an epoch that was closed after the change began.
async fn finish_changes(node: &Recovery) {
    let mut changes = node.agreement.witnesses();
    while changes.wait_for(|it| it.former.is_some()).await.is_ok() {
        let (joint, open) = {
            let ledger = node.ledger.lock();
            (ledger.witnesses.clone(), ledger.open.epoch)
        };
        while *changes.borrow() == joint {
            if node.consensus.leads() && node.custody.is_safe(open) {
                node.consensus.commit(Command::Witnesses(joint.settled())).await.ok();
            }
            sleep(LOOK_EVERY).await;
        }
    }
}

#[test]
fn an_epoch_is_safe_once_most_of_each_set_have_it_and_no_other_relay_counts() {
    let set = |names: &str| names.split(' ').map(String::from).collect();
    let steady = Witnesses { present: set("a:1 tls://b:1 c:1"), ..Witnesses::default() };
    let joint = Witnesses {
        present: set("a:1 tls://b:1 d:1"),
        former: Some(steady.present.clone()),
        ..steady.clone()
    };
    let end = |witnesses, ends: &[(&str, u64)]| {
        safe_end(witnesses, &ends.iter().map(|(relay, end)| (relay.to_string(), Epoch(*end))).collect()).0
    };
    assert_eq!(end(&steady, &[("a:1", 9), ("d:1", 9)]), 0);
    assert_eq!(end(&steady, &[("a:1", 9), ("b:1", 5), ("c:1", 2)]), 5);
    assert_eq!(end(&joint, &[("a:1", 9), ("b:1", 5), ("c:1", 8), ("d:1", 7)]), 7);
}
