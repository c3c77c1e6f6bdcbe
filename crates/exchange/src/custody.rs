//! Which epochs are safe outside the members, so that their trades and amendments may be acknowledged.
//!
//! The operator's own relays tell every member what they have synced. Once two are
//! [established](crate::recovery::witnesses), only an established one's word counts. A cold start hears them all, so no loss
//! or rollback of the members' disks can take an acknowledged trade. With fewer, one machine could stop trading, so the
//! leader also asks the listed relays, and takes the word of half. Nothing ends the wait but such words.
//!
//! A relay cannot confirm what it has let expire, and a stream may resume long after that. So members tell each other what
//! has been confirmed. If none remembers, such an epoch waits until no witness can still come to store it.

use std::collections::{BTreeMap, BTreeSet};
use std::future::pending;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tickproof_core::{Digest, Epoch};
use tickproof_feed::Visit;
use tickproof_feed::wire::{Stored, endpoint};
use tickproof_forest::PAGE_EPOCHS;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use crate::peer::{GREETING_TIME, Peer, Service};
use crate::recovery::checklist::has_enough_witnesses;
use crate::recovery::questions::Question;
use crate::recovery::relay_heads::HEARING_TIME;
use crate::shared::Shared;

/// The pause before a relay that has not answered is called again, while acknowledgements wait and otherwise.
const REDIAL: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(5)];

/// How often a member asks each other one what has been confirmed.
const ASK_EVERY: Duration = Duration::from_secs(1);

/// A longer wait is a stall.
const STALL_TIME: Duration = Duration::from_secs(2);

pub(crate) const RISK: &str = "fewer than two relays of your own are established as witnesses, so an acknowledgement may \
    rest on the word of half of the listed relays. If most members' disks are lost or rolled back, trades can be lost if those \
    relays have lied or lost power. `tickproof relays issue --own` adds a witness, which counts once your other \
    relays and half of the listed ones have answered";

#[derive(Default)]
pub(crate) struct Custody {
    safe: watch::Sender<RangeSet<Epoch>>,
    /// By endpoint, the last word of each relay that was of this node's history and could add anything.
    words: Mutex<BTreeMap<String, Stored>>,
    /// Since when this node has taken trades.
    led_at: Mutex<Option<Instant>>,
    /// When more epochs were last safe.
    moved_at: Mutex<Option<Instant>>,
}

impl Custody {
    pub(crate) fn is_safe(&self, epoch: Epoch) -> bool {
        self.safe.borrow().contains(&epoch)
    }

    pub(crate) async fn until_safe(&self, epoch: Epoch) {
        self.safe.subscribe().wait_for(|safe| safe.contains(&epoch)).await.ok();
    }

    /// Waits until more epochs are safe than at this call.
    pub(crate) fn changed(&self) -> impl Future<Output = ()> + use<> {
        let mut safe = self.safe.subscribe();
        async move { _ = safe.changed().await }
    }

    fn end(&self) -> Epoch {
        self.safe.borrow().last().map_or(Epoch(0), |run| run.end)
    }

    fn lacks_any(&self, epochs: &Range<Epoch>) -> bool {
        !epochs.is_empty() && self.safe.borrow().gaps(epochs).next().is_some()
    }

    fn add(&self, epochs: Range<Epoch>) {
        if self.lacks_any(&epochs) {
            *self.moved_at.lock() = Some(Instant::now());
            self.safe.send_modify(|safe| safe.insert(epochs));
        }
    }
}

/// The epochs that one member knows to be safe.
#[derive(Serialize, Deserialize)]
pub(crate) struct Confirmed {
    runs: Vec<Range<Epoch>>,
    /// A head that is as new as any of them, which says what history they are of.
    head: Option<(Epoch, [u8; 32])>,
}

impl Confirmed {
    pub(crate) fn at(shared: &Shared) -> Self {
        let runs = shared.custody.safe.borrow().iter().cloned().collect();
        let head = shared.outlet.view().and_then(|view| Some((view.latest()?.epoch(), view.head().0)));
        Self { runs, head }
    }
}

/// What acknowledgements wait for.
pub(crate) fn reason(shared: &Shared) -> String {
    let witnesses = shared.recovery.relays.established();
    match has_enough_witnesses(&witnesses) {
        true => format!(
            "it leads and signs, but acknowledges nothing until one of the witnesses {} has synced it. The operator must \
             start one of them, with its credentials, or each of them if the trades are older than the others keep",
            witnesses.join(", ")
        ),
        false => "it leads and signs, but acknowledges nothing until a relay has stored it that is a witness, or half of the \
                  listed relays have. The operator must start those or the archive, where the members can reach them"
            .into(),
    }
}

/// The same, if this node takes trades and they have waited for long. Otherwise it names any witness that would not help.
pub(crate) fn warning(shared: &Shared) -> Option<String> {
    let (led_at, moved_at) = (*shared.custody.led_at.lock(), *shared.custody.moved_at.lock());
    led_at.filter(|at| at.elapsed() > STALL_TIME)?;
    if moved_at.is_none_or(|at| at.elapsed() > STALL_TIME) && is_behind(shared) {
        return Some(reason(shared));
    }
    let witnesses = Some(shared.recovery.relays.established()).filter(|all| has_enough_witnesses(all))?;
    let (synced, safe_ns) = (shared.outlet.server.synced(), shared.feed.start_ns(shared.custody.end()));
    let idle = Vec::from_iter(witnesses.into_iter().filter(|relay| {
        let synced_ns =
            synced.borrow().get(endpoint(relay)).map_or(0, |it| shared.feed.end_ns(it.epochs.last));
        Duration::from_nanos(safe_ns.saturating_sub(synced_ns)) > STALL_TIME
    }));
    (!idle.is_empty()).then(|| {
        format!(
            "it has no recent word of a sync from {}. A witness must run with its newest credentials, and follow every member",
            idle.join(", ")
        )
    })
}

/// Whether more than the newest epoch is not yet safe.
fn is_behind(shared: &Shared) -> bool {
    shared.custody.end().next() < shared.outlet.announced()
}

/// Keeps [`Shared::custody`] up to date.
pub(crate) async fn run(shared: &Shared) {
    let while_leading = async {
        let mut door = shared.door.subscribe();
        while door.wait_for(Result::is_ok).await.is_ok() {
            *shared.custody.led_at.lock() = Some(Instant::now());
            tokio::select! {
                () = ask_relays(shared) => {}
                _ = door.wait_for(Result::is_err) => {}
            }
            *shared.custody.led_at.lock() = None;
        }
    };
    let members =
        shared.dialer.with_each(shared.consensus.members(), Service::Gaps, |it| hear_member(shared, it));
    tokio::join!(hear_witnesses(shared), members, while_leading);
}

async fn hear_member(shared: &Shared, mut peer: Peer) {
    loop {
        // A member of release 0.4.0 hangs up at this question.
        if let Ok(Confirmed { runs, head: Some((last, head)) }) =
            peer.call(&Question::Confirmed, GREETING_TIME).await
            && runs.iter().any(|run| shared.custody.lacks_any(run))
            && timeout(HEARING_TIME, shared.outlet.until_announced(last)).await.is_ok()
            && shared.outlet.signed_head(last).await == Some(Digest(head))
        {
            runs.into_iter().for_each(|run| shared.custody.add(run.start..run.end.min(last.next())));
        }
        sleep(ASK_EVERY).await;
    }
}

async fn hear_witnesses(shared: &Shared) {
    // A witness may be ahead of this node for good, so its word is kept until this node can compare it.
    let (mut synced, mut early) = (shared.outlet.server.synced(), BTreeMap::new());
    loop {
        let end = shared.outlet.announced();
        let newest =
            Vec::from_iter(synced.borrow_and_update().iter().map(|(relay, it)| (relay.clone(), it.epochs)));
        for (relay, stored) in std::mem::take(&mut early).into_iter().chain(newest) {
            match stored.last < end {
                true => take_word(shared, &relay, stored).await,
                false => _ = early.entry(relay).or_insert(stored),
            }
        }
        tokio::select! {
            _ = synced.changed() => {}
            () = shared.outlet.until_announced(end), if !early.is_empty() => {}
        }
    }
}

/// Takes it if it is of this node's history.
async fn take_word(shared: &Shared, relay: &str, word: Stored) {
    let Shared { custody, outlet, .. } = shared;
    if word.last >= outlet.announced()
        || !custody.lacks_any(&(word.settled..word.last.next()))
        || outlet.signed_head(word.last).await != Some(word.head)
    {
        return;
    }
    let (relays, mut words) = (shared.recovery.relays.custodians(), custody.words.lock());
    words.insert(endpoint(relay).into(), word);
    // Every relay says the same of all epochs between two of these.
    let edges = BTreeSet::from_iter(words.values().flat_map(|it| [it.settled, it.first, it.last.next()]));
    for epochs in edges.iter().zip(edges.iter().skip(1)).map(|(start, end)| *start..*end) {
        let reaches = |relay: &String, from: fn(&Stored) -> Epoch| {
            words.get(endpoint(relay)).is_some_and(|it| (from(it)..=it.last).contains(&epochs.start))
        };
        if epochs.end <= word.last.next()
            && custody.lacks_any(&epochs)
            && (relays.confirm(|relay| reaches(relay, |it| it.first))
                || relays.release(|relay| reaches(relay, |it| it.settled)))
        {
            custody.add(epochs);
        }
    }
}

/// The relays that the leader must ask, unless there are enough witnesses. A witness's word counts only when it calls with
/// its credentials.
fn to_ask(shared: &Shared) -> Option<BTreeSet<String>> {
    let (relays, established) = (&shared.recovery.relays, shared.recovery.relays.established());
    let is_established = |relay: &String| established.iter().any(|it| endpoint(it) == endpoint(relay));
    let others = || relays.all().into_iter().filter(|relay| !is_established(relay)).collect();
    (!has_enough_witnesses(&established)).then(others)
}

async fn ask_relays(shared: &Shared) {
    loop {
        let (asked, has_relays) = (to_ask(shared), !shared.recovery.relays.all().is_empty());
        let changed = async {
            loop {
                let changed = shared.recovery.relays.changed();
                if to_ask(shared) != asked || shared.recovery.relays.all().is_empty() == has_relays {
                    break;
                }
                changed.await;
            }
        };
        let ask = async {
            if has_relays {
                join_all(asked.iter().flatten().map(|relay| keep_asking(shared, relay))).await;
                pending().await
            }
            // A feed that has no relay at all has nobody to wait for.
            loop {
                let end = shared.outlet.announced();
                shared.custody.add(Epoch(0)..end);
                shared.outlet.until_announced(end).await;
            }
        };
        tokio::select! {
            biased;
            () = changed => {}
            () = ask => {}
        }
    }
}

async fn keep_asking(shared: &Shared, relay: &str) {
    loop {
        if let Ok(Ok(visit)) = timeout(HEARING_TIME, Visit::start(&shared.feed, relay)).await {
            ask_for_each_epoch(shared, relay, visit).await;
        }
        let failed_at = Instant::now();
        sleep(REDIAL[0]).await;
        while !is_behind(shared) && failed_at.elapsed() < REDIAL[1] {
            sleep(REDIAL[0]).await;
        }
    }
}

async fn ask_for_each_epoch(shared: &Shared, relay: &str, mut visit: Visit) {
    let mut epoch = Epoch(0);
    loop {
        let stored = match timeout(HEARING_TIME, visit.stored(epoch)).await {
            Ok(Ok(stored)) => stored,
            Ok(Err(error)) if error.is_hang_up() && epoch == Epoch(0) => break,
            _ => return,
        };
        // This also paces a relay that answers too soon.
        shared.outlet.until_announced(epoch).await;
        let announced = shared.outlet.announced();
        if let Some(stored) = stored {
            timeout(HEARING_TIME, shared.outlet.until_announced(stored.last)).await.ok();
            take_word(shared, relay, stored).await;
        }
        epoch = epoch.next().max(Epoch(announced.0.saturating_sub(1)));
    }
    // A relay of release 0.4.0 says only what it has received.
    if let Some((_, signed)) = visit.report.newest {
        let (last, head) = (signed.head.epoch, signed.head.digest(&shared.feed));
        let first = Epoch(last.0.saturating_sub(PAGE_EPOCHS));
        let settled = if visit.report.missing_files == 0 { Epoch(0) } else { first };
        take_word(shared, relay, Stored { settled, first, last, head }).await;
    }
}
