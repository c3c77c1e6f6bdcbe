//! The leader's one writer: stamps what arrives with exchange time, and closes epochs as they end.

use std::collections::{BTreeSet, VecDeque};
use std::convert::Infallible;
use std::thread;
use std::time::{Duration, Instant};

use futures_util::StreamExt;
use futures_util::future::BoxFuture;
use futures_util::stream::FuturesUnordered;
use tickproof_core::{Epoch, Nonce, TimeProof};
use tickproof_publisher::Note;
use tickproof_publisher::protocol::Rows;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::agreement::MAX_UNAGREED_EPOCHS;
use crate::clock::NO_TIME;
use crate::command::{Command, Outcome, Stamped};
use crate::consensus::{MAX_LOG_BYTES, Term};
use crate::ledger::{Change, MAX_BEGAN_BYTES, MAX_RECORD_BYTES, OpenEpoch, RollCall};
use crate::recovery::branch::RECOVERING;
use crate::replica::page_end;
use crate::shared::{Door, Shared};
use crate::stops::Stops;
use crate::symbols::EpochSymbols;

/// Times are rounded up to this grid, on which they pack into few bytes.
const TIME_GRID_NS: u64 = 100_000;

/// Stamped batches are gathered into one entry until the next multiple of this. They wait for their epoch's end
/// anyway, so this saves fsyncs and delays nothing. That end is such a multiple too, so its `Seal` finds the disk idle.
const GATHER_NS: u64 = 5_000_000;

const TIMER_SLACK_NS: u64 = 2_000_000;

/// An entry is proposed as soon as it is this large, so that little is left to replicate at an epoch's end.
const ENTRY_BYTES: usize = 256 << 10;

/// Bytes and entries proposed and not yet applied. Beyond either, publishers wait.
const IN_FLIGHT_BYTES: usize = 16 << 20;
const IN_FLIGHT_ENTRIES: usize = 256;

/// Batches, and lists of nonce roots, that may wait for the sequencer.
const QUEUE: usize = 64;

/// Nonce roots that may wait for their epoch: those of several epochs, when clocks disagree.
const WAITING_ROOTS: usize = 1024;

/// The feed may be this far ahead of a new leader's idea of the time before it says that something is wrong.
const AHEAD_NS: u64 = 1_000_000_000;

/// A leader that applies nothing for this long takes no more trades, and says so.
const STUCK_TIME: Duration = Duration::from_secs(1);

/// Trades wait while signing trails by this much, which bounds what the members hold unsigned.
const UNSIGNED_NS: u64 = 2_000_000_000;

/// The pause before a leader that could not sequence tries again.
const RETRY: Duration = Duration::from_millis(5);

/// A reason is logged once it has lasted this many tries. Every new leader fails a few, until a
/// majority has answered it.
const QUIET_RETRIES: u64 = 20;

/// Sequences whenever this node leads, and otherwise keeps the reason in [`Shared::door`].
pub(crate) async fn run(shared: &Shared) {
    let stops = Stops::new(shared.feed, shared.dialer.host.clone());
    tokio::join!(stops.keep_watch(), sequence(shared, &stops));
}

async fn sequence(shared: &Shared, stops: &Stops) {
    let (mut leader, mut retries, mut last) = (shared.consensus.leader(), 0, None);
    let roll_call = &mut RollCall::default();
    loop {
        let known = *leader.borrow_and_update();
        if std::mem::replace(&mut last, known) != known {
            stops.note_election();
        }
        let reason = match known {
            Some(id) if id == shared.id => tokio::select! {
                biased;
                _ = leader.changed() => continue,
                () = shared.consensus.gives_way() => "this node is slow, and is handing over the lead".into(),
                Err(reason) = Tenure::run(shared, stops, roll_call) => reason,
            },
            Some(id) => format!("exchange-{id} leads"),
            None => "no leader is elected".into(),
        };
        if shared.door.send_replace(Err(reason.clone())).err().as_ref() != Some(&reason) {
            retries = 0;
        }
        if known != Some(shared.id) {
            leader.changed().await.ok();
            continue;
        }
        retries += 1;
        if retries == QUIET_RETRIES {
            tracing::warn!(reason, "taking no trades");
        }
        sleep(RETRY).await;
    }
}

/// One unbroken spell of sequencing.
struct Tenure<'a> {
    shared: &'a Shared,
    term: Term,
    /// The ledger's open epoch as it will be once everything proposed and drafted is applied.
    open: OpenEpoch,
    /// The same for where its newest stint has resumed.
    resumed: Epoch,
    symbols: EpochSymbols,
    /// Those for whose streams' records `open` has room.
    writers: BTreeSet<u64>,
    draft: Draft,
    in_flight: FuturesUnordered<BoxFuture<'static, (Option<Outcome>, usize)>>,
    in_flight_bytes: usize,
}

/// What is stamped and not yet proposed.
#[derive(Default)]
struct Draft {
    batches: Vec<(Stamped, Note)>,
    nonce_roots: Vec<Nonce>,
    bytes: usize,
    due_ns: Option<u64>,
}

/// What has arrived and is not stamped, with when it arrived.
#[derive(Default)]
struct Waiting {
    /// With their writers, and the most lanes that they have.
    rows: VecDeque<(Instant, u64, usize, Rows, Note)>,
    row_bytes: usize,
    nonce_roots: VecDeque<(Instant, Nonce)>,
}

fn held_bytes(rows: &Rows, note: &Note) -> usize {
    size_of::<(Rows, Note)>() + rows.trades.len() + note.position_bytes()
}

impl Tenure<'_> {
    /// Ends with the reason why this node cannot go on.
    async fn run(shared: &Shared, stops: &Stops, roll_call: &mut RollCall) -> Result<Infallible, String> {
        let open = || shared.ledger.lock().open;
        exchange_time(shared, open().epoch)?;
        let term = timeout(STUCK_TIME + commit_time(shared), shared.consensus.lead())
            .await
            .map_err(|_| STUCK)?
            .map_err(|_| OUT_OF_TOUCH)?;
        let (draft, in_flight, writers) = Default::default();
        let (open, upgraded) = (open(), shared.ledger.lock().upgraded);
        let symbols = EpochSymbols::new(open.most_trades());
        let resumed = shared.ledger.lock().resumed;
        let mut tenure =
            Tenure { shared, term, open, resumed, symbols, writers, draft, in_flight, in_flight_bytes: 0 };
        tenure.open.reserve_records(shared.ledger.lock().streams.changed_count());
        if !upgraded {
            tenure.propose(Command::Upgrade).await;
        }

        let (rows, mut rows_in) = mpsc::channel(QUEUE);
        let (nonce_roots, mut roots_in) = mpsc::channel(QUEUE);
        drop(shared.door.send_replace(Ok(Door { rows, nonce_roots, starting: Default::default() })));
        let (mut waiting, mut readings) = (Waiting::default(), shared.clock.readings());
        let mut moved = Instant::now();
        loop {
            if tenure.in_flight.is_empty() {
                moved = Instant::now();
            }
            readings.mark_unchanged();
            let now_ns = exchange_time(shared, tenure.open.epoch)?;
            let page_end_before = page_end(tenure.open.epoch);
            tenure.close_ended_epochs(now_ns, stops).await;
            if tenure.open.epoch >= page_end_before {
                tenure.call_roll(roll_call).await;
            }
            let end_ns = tenure.end_ns();
            tenure.stamp(now_ns, &mut waiting);
            // Rows queue here only for their time. If they wait for room, so do the publishers.
            let takes_rows = waiting.rows.front().is_none_or(|(arrived, ..)| {
                waiting.row_bytes < IN_FLIGHT_BYTES && tenure.time_of(*arrived).is_none()
            });
            let is_waiting = !waiting.rows.is_empty() || !waiting.nonce_roots.is_empty();
            let is_full = tenure.draft.bytes >= ENTRY_BYTES;
            if is_full || tenure.draft.due_ns.is_some_and(|due| due <= now_ns) {
                tenure.propose_draft().await;
            }
            let wake_ns = tenure.draft.due_ns.map_or(end_ns, |due| due.min(end_ns));
            tokio::select! {
                biased;
                Some((outcome, bytes)) = tenure.in_flight.next() => match outcome.ok_or(OUT_OF_TOUCH)? {
                    Outcome::Done => (tenure.in_flight_bytes, moved) = (tenure.in_flight_bytes - bytes, Instant::now()),
                    Outcome::Refused(reason) => return Err(reason),
                },
                Some(roots) = roots_in.recv(), if waiting.nonce_roots.len() < WAITING_ROOTS => {
                    let arrived = shared.clock.arrival();
                    waiting.nonce_roots.extend(roots.into_iter().map(|root| (arrived, root)));
                }
                Some((writer, lanes, rows, note)) = rows_in.recv(), if takes_rows => {
                    waiting.row_bytes += held_bytes(&rows, &note);
                    waiting.rows.push_back((shared.clock.arrival(), writer, lanes, rows, note));
                }
                _ = readings.changed(), if is_waiting => {}
                // A full draft has been proposed, and more may fit.
                () = std::future::ready(()), if is_full => {}
                () = pause(wake_ns.saturating_sub(now_ns), wake_ns == end_ns) => {
                    if !tenure.in_flight.is_empty() && moved.elapsed() > STUCK_TIME + commit_time(shared) {
                        return Err(STUCK.into());
                    }
                }
            }
        }
    }

    /// When the open epoch ends.
    fn end_ns(&self) -> u64 {
        self.shared.feed.end_ns(self.open.epoch)
    }

    fn has_room(&self) -> bool {
        signing_keeps_up(self.shared, self.open.epoch)
            && self.in_flight_bytes < IN_FLIGHT_BYTES
            && self.in_flight.len() < IN_FLIGHT_ENTRIES
    }

    /// Closes every epoch that ended by `now_ns`, as far as the key and the limits allow.
    /// After an outage, nothing is stamped until this has caught up, so those epochs stay empty.
    async fn close_ended_epochs(&mut self, now_ns: u64, stops: &Stops) {
        let signable = {
            let ledger = self.shared.ledger.lock();
            ledger.signable().min(Epoch(ledger.recorded.end.0 + MAX_UNAGREED_EPOCHS))
        };
        let target = self.shared.feed.epoch_at(now_ns).unwrap_or_default().min(signable);
        while self.open.epoch < target {
            self.propose_draft().await;
            if let Some(at) = stops.resumed(self.open.epoch, self.resumed, now_ns) {
                self.resumed = self.resumed.max(at);
                self.propose(Command::Resume { at }).await;
            }
            let until = target.min(page_end(self.open.epoch));
            self.propose(Command::Seal { until }).await;
            (self.open, self.symbols) = (OpenEpoch::new(until), EpochSymbols::default());
            self.writers.clear();
        }
    }

    /// Has the epoch that has just opened repeat how some streams began.
    async fn call_roll(&mut self, roll_call: &mut RollCall) {
        let began = {
            let streams = &self.shared.ledger.lock().streams;
            if streams.is_recorded() { roll_call.next(streams) } else { Vec::new() }
        };
        if !began.is_empty() {
            self.open.reserve_records((began.len() * MAX_BEGAN_BYTES).div_ceil(MAX_RECORD_BYTES));
            self.propose(Command::Streams(Change::Repeat(began))).await;
        }
    }

    /// The time in the open epoch of what `arrived`, unless that epoch may have ended before then: a trade would be
    /// backdated, and a nonce root would make old results look fresh.
    fn time_of(&self, arrived: Instant) -> Option<u64> {
        let time_ns = self.shared.clock.latest_at(arrived)?.max(self.shared.feed.start_ns(self.open.epoch));
        Some(time_ns.next_multiple_of(TIME_GRID_NS)).filter(|time_ns| *time_ns < self.end_ns())
    }

    /// Moves into the draft what belongs in the open epoch, as far as that has room.
    fn stamp(&mut self, now_ns: u64, waiting: &mut Waiting) {
        if !self.has_room() {
            return;
        }
        while self.draft.bytes < ENTRY_BYTES
            && let Some(time_ns) = waiting.rows.front().and_then(|(arrived, ..)| self.time_of(*arrived))
            && let Some((_, writer, lanes, rows, note)) =
                waiting.rows.pop_front_if(|(_, writer, lanes, rows, _)| {
                    self.open.reserve_records(self.writers.insert(*writer).into());
                    self.shared.consensus.log_bytes() < MAX_LOG_BYTES
                        && self.shared.recovery.fullness.reason().is_none()
                        && self.symbols.has_room(*lanes)
                        && self.open.admit_rows(rows)
                })
        {
            self.symbols.add(lanes, &rows);
            waiting.row_bytes -= held_bytes(&rows, &note);
            self.draft.bytes += rows.trades.len() + note.position_bytes();
            self.draft.batches.push((Stamped { time_ns, writer, rows }, note));
        }
        let follows_stop = self.open.epoch.0 < self.resumed.0 + TimeProof::leeway(&self.shared.feed);
        let marker = follows_stop.then(|| TimeProof::marker(self.resumed));
        while let Some((_, root)) =
            waiting.nonce_roots.front().filter(|(arrived, _)| self.time_of(*arrived).is_some())
            && let Some(leaves) = self.open.admit_marked_root(*root, marker)
        {
            waiting.nonce_roots.pop_front();
            self.draft.nonce_roots.extend(leaves);
        }
        if !self.draft.batches.is_empty() || !self.draft.nonce_roots.is_empty() {
            self.draft.due_ns.get_or_insert((now_ns + 1).next_multiple_of(GATHER_NS));
        }
    }

    async fn propose_draft(&mut self) {
        if let Draft { batches, nonce_roots, due_ns: Some(_), .. } = std::mem::take(&mut self.draft) {
            self.propose(Command::AddNoted { epoch: self.open.epoch, batches, nonce_roots }).await;
        }
    }

    async fn propose(&mut self, command: Command) {
        let bytes = command.payload_bytes();
        let outcome = self.shared.consensus.propose(self.term, command).await;
        self.in_flight_bytes += bytes;
        self.in_flight.push(Box::pin(async move { (outcome.await, bytes) }));
    }
}

/// Tokio's timers are up to [`TIMER_SLACK_NS`] late. An `exact` pause ends early, or takes its last part on a thread.
async fn pause(ns: u64, exact: bool) {
    if exact && (1..=TIMER_SLACK_NS).contains(&ns) {
        spawn_blocking(move || thread::sleep(Duration::from_nanos(ns))).await.ok();
    } else {
        sleep(Duration::from_nanos(ns.saturating_sub(if exact { TIMER_SLACK_NS } else { 0 }).max(1))).await;
    }
}

const OUT_OF_TOUCH: &str = "this node was elected, but is out of touch with a majority";
const STUCK: &str = "this node was elected, but what it proposes is not committed and signed in time";

/// What a commit may take, which can wait for two writes. Slow disks are no reason to take no trades.
fn commit_time(shared: &Shared) -> Duration {
    2 * shared.consensus.commit_time()
}

fn signing_keeps_up(shared: &Shared, open: Epoch) -> bool {
    // Signing takes two commits.
    let allowed_ns = UNSIGNED_NS + 2 * commit_time(shared).as_nanos() as u64;
    shared.feed.start_ns(open) < shared.feed.start_ns(*shared.outlet.signed().borrow()) + allowed_ns
}

/// The time, or why `open` cannot be worked on.
fn exchange_time(shared: &Shared, open: Epoch) -> Result<u64, String> {
    let now_ns = shared.clock.now().ok_or(NO_TIME)?;
    if now_ns + AHEAD_NS < shared.feed.start_ns(open) {
        return Err(format!("epoch {open} is next, and by the members' clocks it has not begun"));
    }
    if !shared.agreement.is_current() {
        return Err(shared.recovery.cold_start.lock().clone());
    }
    if !signing_keeps_up(shared, open) {
        let recorded = shared.ledger.lock().recorded;
        shared.agreement.complaint(recorded).map_or(Ok(()), Err)?;
    }
    let ledger = shared.ledger.lock();
    match (ledger.delegation, &ledger.fork) {
        (_, Some((_, reason))) => Err(reason.clone()),
        _ if ledger.is_halted() => Err(RECOVERING.into()),
        (Some(key), _) if key.covers(open) => Ok(now_ns),
        _ => Err("the signing key's delegation has ended: run `tickproof keys rotate`".into()),
    }
}
