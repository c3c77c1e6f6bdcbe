//! What a node does for its operator.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use anyhow::{Result, anyhow, bail, ensure};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Keyring, Timeline};
use tickproof_feed::Revocation;
use tickproof_forest::FileId;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::command::{Command, Outcome};
use crate::features::Feature;
use crate::file_set::FileSet;
use crate::holding::{Holding, own_holding};
use crate::inventory::Inventory;
use crate::kept;
use crate::ledger::{Change, Keeping, ProgressChange, ProgressStatus, Witnesses};
use crate::member::{Member, Members, NodeId};
use crate::recovery::branch::{self, RECOVERING};
use crate::recovery::plan::{Opening, Plan, Progress};
use crate::recovery::publishers::{is_spent, revoke};
use crate::recovery::relay_heads::all_agree;
use crate::recovery::reminder::{EntryId, Reminder};
use crate::recovery::salvage;
use crate::refusal::Cause;
use crate::register;
use crate::replica::page_end;
use crate::shared::Shared;
use crate::vault::{Secret, WrappedKey};

/// A node this many seconds behind the time is not ready, since what it serves would be stale.
const BEHIND_S: u64 = 2;

/// How long the members have to report that they are not in doubt.
const REPORT_TIME: Duration = Duration::from_secs(1);

/// Orders that change something are for the leader, and are answered by the [`NodeStatus`] after them.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Order {
    Status,
    AddPublisher {
        name: String,
        id: u64,
    },
    Rotate(WrappedKey),
    AdmitMember {
        old: NodeId,
        new: NodeId,
        member: Member,
    },
    ReplaceMember {
        old: NodeId,
        new: NodeId,
    },
    /// For the leader. Answered by an encoded `LogCopy`.
    CopyLog,
    /// Answered by the signed relay list's serial and file, if there is one.
    CopyRelays,
    /// An encoded [`FileId`]. Answered by the node's [`Holding`] of that file.
    CopyFile(Vec<u8>),
    /// Answered by the digest of that epoch's signed head, if the node has it.
    CopyHead(Epoch),
    /// Answered by the node's [`Inventory`].
    Inventory,
    /// Answered by the publishers' numbers, by name.
    Publishers,
    Revoke(Vec<Revocation>),
    /// As `AddPublisher`, under a name that the operator has given out before.
    AddPublisherAgain {
        name: String,
        id: u64,
    },
    /// Answered by the node's number, and its own key in the [vault](crate::vault).
    OwnKey,
    /// Answered by the signing key as the log has it.
    WrappedKey,
    /// Answered by the node's [`Progress`].
    Plan(Plan),
    /// Halts the log until a `Branch`.
    Halt,
    /// Answered by the [`Opening`] for a new timeline.
    BranchEpoch,
    /// Starts that timeline, without the members that have been replaced.
    Branch {
        key: WrappedKey,
        replaced: BTreeSet<NodeId>,
        witnesses: Witnesses,
    },
    /// Begins a change of the witnesses.
    ChangeWitnesses(Witnesses),
    /// Answered by whether every relay confirms the node's history.
    RelaysAgree,
    /// Answered by the status.
    Knows(Feature),
    Enable(Feature),
    Progress(ProgressChange),
    /// Lets a publisher bust and correct trades.
    AllowAmending {
        id: u64,
    },
    /// Answered by the encoded epochs of each of the node's [`LeftPages`](crate::sealer::LeftPages) whose trades it lacks.
    LeftPages,
    /// Answered by the status.
    Remind(Reminder),
    /// For the leader. Answered by the [`EntryId`] of an entry that it has just committed.
    CommitPlace,
    /// Answered by all that the node and its relays have been given.
    Revocations,
    /// Answered by the log's [`Keeping`] and its witnesses.
    Keeping,
    /// Adds to that. With a head, that must be the leader's last before the page.
    Keep(Keeping, Option<[u8; 32]>),
    /// Answered by the node's [`Taken`](crate::sealer::Taken) files.
    Taken,
    /// Answered by the contents of what is wanted, if there are any.
    CopyBrink(crate::recovery::brinks::Wanted),
}

/// Sent as the value inside, since the asker knows its type.
#[derive(Serialize)]
#[serde(untagged)]
pub(crate) enum Answer {
    Status(Box<NodeStatus>),
    Log(Bytes),
    File(Holding),
    Publishers(BTreeMap<String, u64>),
    Relays(Option<(u64, Vec<u8>)>),
    Head(Option<[u8; 32]>),
    Inventory(Inventory),
    OwnKey((NodeId, Secret)),
    WrappedKey(Option<WrappedKey>),
    Progress(Progress),
    BranchEpoch(Opening),
    RelaysAgree(bool),
    LeftPages(Vec<Vec<Bytes>>),
    Taken(FileSet),
    Brink(Option<Bytes>),
    Keeping((Keeping, Witnesses)),
    Place(EntryId),
    Revocations(Vec<Revocation>),
}

/// One node's view of itself and of the exchange.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    /// The node's number.
    pub id: NodeId,
    /// Whether it takes itself for the leader. A leader that is not `waiting` takes trades.
    pub leading: bool,
    /// Whether it has caught up and serves the feed.
    pub serving: bool,
    /// Why it does not do its work at present.
    pub waiting: Option<String>,
    /// Raft's term, which rises with every election.
    pub term: u64,
    /// The first epoch that it has not signed.
    pub next_epoch: u64,
    /// Trades committed since the genesis.
    pub trades: u64,
    /// The memory that the replicated log takes.
    pub log_bytes: u64,
    /// Files of history that it has yet to fetch from other members.
    pub missing_files: u64,
    /// The signing key's serial; 0 until the node has any history.
    pub key_serial: u32,
    /// The serial for a new key.
    pub unused_key_serial: u32,
    /// The last epoch that this key may sign.
    pub key_last_epoch: u64,
    /// The members' addresses by number.
    pub members: BTreeMap<NodeId, Member>,
    /// Those of them that vote, which a replacement does only once it has the history.
    pub voters: BTreeSet<NodeId>,
    /// False during a replacement, when a restart may also need an answer from the member that joins or leaves.
    pub settled: bool,
    /// The number for a new member.
    pub unused_node_id: NodeId,
    /// The publishers' names.
    pub publishers: Vec<String>,
    /// The time of each publisher's last trade, if it has made one.
    pub last_trades_ns: BTreeMap<String, u64>,
    /// What will stop it unless the operator acts.
    pub warnings: Vec<String>,
    /// The nodes that have left for good.
    pub retired: BTreeSet<NodeId>,
    /// The publishers that may amend, unless the feed takes no amendments yet.
    pub amenders: Option<Vec<String>>,
    /// Whether [`Feature::Streams`] is enabled.
    pub records_streams: bool,
    /// Those that its log names.
    pub witnesses: Witnesses,
    /// Those of them from which it has no recent word of a sync.
    pub lagging_witnesses: Vec<String>,
    /// Whether those are so many that it could acknowledge nothing.
    pub is_stalled: bool,
    /// As of the open epoch's start, if the feed signs its publishers' progress.
    pub progress: Option<ProgressStatus>,
}

impl NodeStatus {
    pub(crate) fn of(shared: &Shared) -> Self {
        let Shared { id, consensus, .. } = shared;
        let leading = consensus.leads();
        let obstacle = shared.door.borrow().as_ref().err().filter(|_| leading).cloned();
        let signed_ns = shared.feed.start_ns(*shared.outlet.signed().borrow());
        let behind_s =
            shared.clock.now().map_or(0, |now_ns| now_ns.saturating_sub(signed_ns) / 1_000_000_000);
        let behind = (behind_s >= BEHIND_S).then(|| format!("the newest signed epoch is {behind_s} s old"));
        let fork = shared.ledger.lock().fork.clone().map(|(_, reason)| reason);
        let recorded = shared.ledger.lock().recorded;
        let recovery =
            shared.ledger.lock().is_recovering.then(|| obstacle.clone().unwrap_or(RECOVERING.into()));
        let waiting = consensus.waiting().or(fork).or(shared.agreement.doubt.reason()).or(recovery);
        let register = shared.recovery.marks.impasse().or(shared.recovery.marks.stall());
        let waiting = waiting.or(register).or(shared.agreement.complaint(recorded)).or(obstacle);
        let stall = shared.recovery.stall();
        let (is_stalled, waiting) = (stall.is_some(), waiting.or(stall).or(behind));
        let waiting = waiting.or(shared.recovery.fullness.reason().map(String::from));
        let Members { addresses: members, voters, .. } = consensus.members().borrow().clone();
        // Read first: a node that serves has counted its missing files.
        let serving = shared.outlet.is_serving();
        let (next_epoch, missing_files) = (shared.outlet.signed().borrow().0, shared.outlet.missing_files());
        let (term, log_bytes) = (consensus.elections(), consensus.log_bytes() as u64);
        let settled = consensus.is_settled();
        let shown_serial =
            shared.recovery.relays.ever_shown().values().map(|head| head.serial).max().unwrap_or(0);
        let witnesses = shared.recovery.relays.named();
        let lagging_witnesses =
            witnesses.all().into_iter().filter(|it| shared.recovery.custody.lags(it)).collect();
        let ledger = shared.ledger.lock();
        let key_serial = ledger.delegation.map_or(0, |key| key.serial);
        Self {
            id: *id,
            leading,
            serving,
            waiting,
            term,
            next_epoch,
            trades: ledger.trades,
            log_bytes,
            missing_files,
            key_serial,
            unused_key_serial: key_serial.max(shown_serial) + 1,
            key_last_epoch: ledger.delegation.map_or(0, |key| key.last.0),
            members,
            voters,
            settled,
            unused_node_id: ledger.unused_node_id(),
            publishers: ledger.streams.publishers(),
            last_trades_ns: ledger.streams.last_trades_ns(),
            warnings: shared.warnings.lock().clone(),
            witnesses,
            lagging_witnesses,
            is_stalled,
            progress: ledger.sources.status(shared.feed.start_ns(ledger.open.epoch)),
            retired: (0..ledger.unused_node_id()).filter(|id| ledger.is_retired(*id)).collect(),
            records_streams: ledger.streams.is_recorded(),
            amenders: ledger.has_amendments.then(|| ledger.streams.amenders()),
        }
    }
}

pub(crate) async fn obey(shared: &Shared, order: Order) -> Result<Answer> {
    let recovery = &shared.recovery;
    match order {
        Order::Status | Order::Knows(_) => {}
        Order::Enable(Feature::Kinds) => commit(shared, Command::EnableKinds).await?,
        Order::Enable(Feature::Amendments) => commit(shared, Command::EnableAmendments).await?,
        Order::Enable(Feature::Streams) => commit(shared, Command::Streams(Change::Record)).await?,
        Order::Enable(Feature::Progress) => commit(shared, Command::Progress(ProgressChange::Enable)).await?,
        Order::Progress(change) => commit(shared, Command::Progress(change)).await?,
        Order::AllowAmending { id } => commit(shared, Command::AllowAmending { id }).await?,
        Order::AddPublisher { name, id } => {
            add_publisher(shared, is_spent(recovery, &name), name, id).await?
        }
        Order::AddPublisherAgain { name, id } => add_publisher(shared, true, name, id).await?,
        Order::Publishers => return Ok(Answer::Publishers(shared.ledger.lock().streams.numbers())),
        Order::Revoke(revocations) => {
            revoke(recovery, revocations).await?;
            // Followers get this order too, for the relays' sake.
            if shared.consensus.leads() {
                register::confirm(recovery).await?;
            }
        }
        Order::Rotate(key) => rotate(shared, key).await?,
        Order::Plan(plan) => return branch::follow_plan(recovery, plan).map(Answer::Progress),
        Order::Halt => branch::halt(recovery).await?,
        Order::BranchEpoch => return branch::opening(recovery).await.map(Answer::BranchEpoch),
        Order::Branch { key, replaced, witnesses } => {
            check_key(shared, &key).await?;
            branch::start_timeline(recovery, key, replaced, witnesses).await?;
        }
        Order::ChangeWitnesses(next) => change_witnesses(shared, next).await?,
        Order::LeftPages => return Ok(Answer::LeftPages(salvage::left_pages(recovery))),
        Order::Taken => return Ok(Answer::Taken(recovery.taken.lock().clone())),
        Order::Remind(reminder) => reminder.apply(recovery),
        Order::Keeping => {
            let ledger = shared.ledger.lock();
            return Ok(Answer::Keeping((ledger.keeping(), ledger.witnesses.clone())));
        }
        Order::Keep(entry, head) => kept::commit(recovery, entry, head).await?,
        Order::CommitPlace => return Ok(Answer::Place(shared.consensus.commit_place().await?.into())),
        Order::Revocations => return Ok(Answer::Revocations(shared.outlet.server.revocations())),
        Order::RelaysAgree => return Ok(Answer::RelaysAgree(all_agree(recovery).await)),
        Order::AdmitMember { old, new, member } => {
            ensure!(old != new && !shared.ledger.lock().is_retired(new), "exchange-{new} cannot join again");
            shared.consensus.admit_member(old, new, member).await?;
        }
        Order::ReplaceMember { old, new } => {
            shared.consensus.replace_member(old, new, register::confirm(recovery)).await?
        }
        Order::CopyRelays => return Ok(Answer::Relays(shared.outlet.server.relays_file())),
        Order::OwnKey => return Ok(Answer::OwnKey((shared.id, shared.vault.own.clone()))),
        Order::WrappedKey => return Ok(Answer::WrappedKey(shared.ledger.lock().key.clone())),
        Order::CopyLog => {
            ensure!(shared.agreement.is_current(), "{}", recovery.cold_start.lock());
            ensure!(!shared.ledger.lock().is_recovering, RECOVERING);
            finish_page(shared).await;
            let (log, feed) = (shared.consensus.copy_log().await?, shared.feed);
            return Ok(Answer::Log(spawn_blocking(move || log.to_bytes(&feed.id.0)).await??.into()));
        }
        Order::CopyHead(epoch) => {
            return Ok(Answer::Head(shared.outlet.signed_head(epoch).await.map(|head| head.0)));
        }
        Order::CopyBrink(wanted) => {
            return crate::recovery::brinks::lend(&shared.outlet, wanted).await.map(Answer::Brink);
        }
        Order::Inventory => {
            return Inventory::of(recovery).await.map(Answer::Inventory);
        }
        Order::CopyFile(id) => {
            return own_holding(&shared.outlet, FileId::from_bytes(&id)?).await.map(Answer::File);
        }
    }
    Ok(Answer::Status(NodeStatus::of(shared).into()))
}

/// Refuses a change that would stop trading, or add a witness that has yet to catch up.
async fn change_witnesses(shared: &Shared, next: Witnesses) -> Result<()> {
    let (custody, now) = (&shared.recovery.custody, shared.ledger.lock().witnesses.clone());
    if now == next.settled() {
        return Ok(());
    }
    let lagging = Vec::from_iter(next.present.iter().filter(|it| !custody.keeps_up(it)).cloned());
    ensure!(
        next.is_majority(|it| custody.keeps_up(it)) && lagging.iter().all(|it| now.contains(it)),
        Cause::NotSynced.and(format!(
            " {}. A witness must run with the operator's newest credentials, follow every member, and have caught up",
            lagging.join(", ")
        ))
    );
    commit(shared, Command::Witnesses(next)).await
}

/// If the name has been given out before and the log knows nothing of that, a restore has lost its streams.
async fn add_publisher(shared: &Shared, is_again: bool, name: String, id: u64) -> Result<()> {
    let command = match is_again && !shared.ledger.lock().streams.remembers(&name) {
        true => Command::ReadmitPublisher { name, id },
        false => Command::AddPublisher { name, id },
    };
    commit(shared, command).await
}

/// Once committed, a key that does not open or verify would stop every node.
async fn check_key(shared: &Shared, key: &WrappedKey) -> Result<()> {
    let signer = key.signer(&shared.vault);
    // A replaced member that a restore has brought back gets no new key, so another must commit it.
    ensure!(signer.is_ok() || !shared.consensus.hand_over().await, Cause::NotLeading);
    let delegation = *signer?.delegation();
    Keyring::new(shared.feed, 0).admit(&delegation)?;
    let unused = NodeStatus::of(shared).unused_key_serial;
    ensure!(
        delegation.serial >= unused,
        Cause::KeyNotYet.and(format!(": serial {} has been used", delegation.serial))
    );
    Ok(())
}

/// Heads under an earlier key are ignored, so a new key would give up whatever has not been taken back from the relays.
async fn rotate(shared: &Shared, key: WrappedKey) -> Result<()> {
    if shared.ledger.lock().key.as_ref() == Some(&key) {
        return register::confirm(&shared.recovery).await;
    }
    let serial = key.delegation()?.serial;
    ensure!(
        !serial.is_multiple_of(Timeline::SERIALS),
        "serial {serial} would pass for a recovery's; repeat this"
    );
    let fork = shared.ledger.lock().fork.clone();
    fork.map_or(Ok(()), |(_, reason)| Err(anyhow!("the key was not changed, since {reason}")))?;
    let is_sound = timeout(REPORT_TIME, shared.agreement.doubt.sound_majority()).await.is_ok();
    if !is_sound || !shared.agreement.is_current() || shared.ledger.lock().is_halted() {
        let reason = NodeStatus::of(shared).waiting;
        bail!(
            Cause::KeyNotYet
                .and(format!(": {}", reason.as_deref().unwrap_or("most members are not in touch")))
        );
    }
    check_key(shared, &key).await?;
    commit(shared, Command::Rotate(key)).await
}

/// Waits until the open page is signed, unless the feed stands still. Files hold only whole pages, so a restore that
/// cannot take the rest of a page back from relays loses its beginning too.
async fn finish_page(shared: &Shared) {
    let (end, mut signed) = (page_end(shared.ledger.lock().open.epoch), shared.outlet.signed());
    let patience = Duration::from_nanos(shared.feed.epoch_ns) + Duration::from_secs(BEHIND_S);
    while *signed.borrow_and_update() < end && matches!(timeout(patience, signed.changed()).await, Ok(Ok(())))
    {
    }
}

async fn commit(shared: &Shared, command: Command) -> Result<()> {
    match shared.consensus.commit(command).await? {
        Outcome::Done => register::confirm(&shared.recovery).await,
        Outcome::Refused(reason) => bail!(reason),
    }
}
