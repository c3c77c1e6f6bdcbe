//! The operator's side of ending a restore. Each round looks at where the members stand and takes the next step, so it can
//! be interrupted and repeated at any moment.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{File, TryLockError};
use std::iter::zip;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use tickproof_core::codec::Encoded;
use tickproof_core::{Epoch, Keyring, Timeline};
use tickproof_feed::Visit;
use tickproof_feed::wire::endpoint;
use tickproof_protocol::RelayList;
use tokio::time::{sleep, timeout};

use crate::admin::{NodeStatus, Order};
use crate::file_set::FileSet;
use crate::files::{self, OperatorFile};
use crate::keys::TimelineKey;
use crate::ledger::{Keeping, Witnesses};
use crate::member::NodeId;
use crate::operator::Operator;
use crate::recovery::loss::{self, Epochs, Loss};
use crate::recovery::plan::{Opening, Plan, Progress, Stage};
use crate::recovery::relay_heads::HEARING_TIME;
use crate::recovery::salvage::{SALVAGE_DIR, Salvage, Salvaged};

/// Beside `operator.toml`, and locked while a recovery runs.
const LOCK_FILE: &str = "recover.lock";

/// The pause between two rounds.
const ROUND_PAUSE: Duration = Duration::from_millis(200);

/// How long a member has to store the plan.
const PLAN_TIME: Duration = Duration::from_secs(10);

/// How a recovery is to go.
#[derive(Clone, Debug)]
pub struct RecoverOptions {
    /// The addresses of the relays and members to give up. Trades that only they hold are lost.
    pub without: Vec<String>,
    /// If there are any, these relays of the operator's take the places of the witnesses that are given up.
    pub witnesses: Vec<String>,
    /// The epochs whose acknowledged trades may be lost. A recovery that could lose any others ends with a [`Loss`].
    pub accept_loss: Vec<Epochs>,
    /// The most that one relay may put into `salvage/`.
    pub salvage_bytes: u64,
}

impl Default for RecoverOptions {
    fn default() -> Self {
        Self { without: Vec::new(), witnesses: Vec::new(), accept_loss: Vec::new(), salvage_bytes: 16 << 30 }
    }
}

/// What a recovery has done.
#[derive(Clone, Debug)]
pub struct Recovered {
    /// The serial of the key that signs the new timeline.
    pub serial: u32,
    /// The timeline's first epoch. Every earlier epoch stands as it was signed.
    pub first: Epoch,
    /// The trades since the genesis.
    pub trades: u64,
    /// The names of the publishers that it has revoked.
    pub revoked: Vec<String>,
    /// The history files that no member holds.
    pub gap: FileSet,
    /// The signed trades that relays held from that gap or before it, and that no query may be able to prove.
    pub salvaged: Vec<Salvaged>,
}

/// An address in [`RecoverOptions::without`] that belongs to no relay and no member.
#[derive(Debug, thiserror::Error)]
#[error("{0} is the address of no relay and no member, so nothing was given up")]
pub struct UnknownAddress(String);

/// A member's answers in one round.
struct Answer {
    address: String,
    status: NodeStatus,
    progress: Progress,
}

struct Run<'a> {
    operator: &'a Operator,
    without: BTreeSet<String>,
    new_witnesses: Vec<String>,
    accept_loss: Vec<Epochs>,
    salvage: Salvage,
    /// The leader's next epoch in the last round, if it knew of no obstacle then.
    signing_at: Option<u64>,
    /// Each timeline that this run has proposed, by its serial. An order can be carried out and its answer lost.
    proposed: BTreeMap<u32, Recovered>,
}

impl Operator {
    /// Ends a restore, and returns once the exchange signs. Gives `None` if it needed no recovery. Until then this calls
    /// `waiting` with what it waits for, several times a second.
    pub async fn recover(
        &self,
        options: &RecoverOptions,
        mut waiting: impl FnMut(&str),
    ) -> Result<Option<Recovered>> {
        let _turn = self.recovery_turn(&mut waiting).await?;
        let mut run = Run {
            operator: self,
            without: options.without.iter().map(|address| endpoint(address).into()).collect(),
            new_witnesses: options.witnesses.clone(),
            accept_loss: options.accept_loss.clone(),
            salvage: Salvage::new(self.visitor(), self.dir().join(SALVAGE_DIR), options.salvage_bytes),
            signing_at: None,
            proposed: BTreeMap::new(),
        };
        loop {
            // Other commands may change the folder meanwhile.
            let plan =
                Plan { forgone: loss::accepted_files(&run.accept_loss), ..self.plan(run.without.clone())? };
            let copying = run.salvage.doing.clone();
            let tell = async {
                loop {
                    sleep(ROUND_PAUSE).await;
                    copying.lock().iter().for_each(|line| waiting(line));
                }
            };
            let outcome = tokio::select! {
                outcome = run.round(&plan) => outcome,
                never = tell => never,
            };
            match outcome {
                Ok(Some(leader)) => {
                    self.record_witnesses(&leader.witnesses)?;
                    self.forget_timeline_key()?;
                    let admitted =
                        BTreeSet::from_iter(run.proposed.values().flat_map(|it| it.revoked.clone()));
                    let revoked =
                        admitted.into_iter().filter(|name| !leader.publishers.contains(name)).collect();
                    let started =
                        run.proposed.remove(&(leader.key_serial - leader.key_serial % Timeline::SERIALS));
                    return Ok(started.map(|recovered| Recovered { revoked, ..recovered }));
                }
                Ok(None) => {}
                Err(error) if error.is::<UnknownAddress>() || error.is::<Loss>() => return Err(error),
                Err(error) => waiting(&format!("{error:#}")),
            }
            sleep(ROUND_PAUSE).await;
        }
    }

    /// What the folder says at present.
    fn plan(&self, without: BTreeSet<String>) -> Result<Plan> {
        let (file, feed): (OperatorFile, _) = (files::read_toml(&self.path)?, self.feed_file()?);
        Ok(Plan {
            relays: feed.relays.iter().cloned().chain(file.expected_relays).collect(),
            list: RelayList::of_file(&feed).map(|list| list.to_bytes()),
            witnesses: self.recorded_witnesses()?,
            issued_ms: file.issued_ms,
            members: file.members.into_iter().filter(|(id, _)| !file.replaced.contains(id)).collect(),
            without,
            forgone: FileSet::default(),
        })
    }

    /// Waits until no other recovery uses this folder. Each would make a key, and a timeline that is left out tells every
    /// subscriber that its results may be lost.
    async fn recovery_turn(&self, waiting: &mut impl FnMut(&str)) -> Result<File> {
        let path = self.dir().join(LOCK_FILE);
        let file = File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
        loop {
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => {
                    waiting("another `tickproof recover` is running; to use other options, stop that one");
                }
                locked => {
                    return locked.map(|()| file).with_context(|| format!("cannot lock {}", path.display()));
                }
            }
            sleep(ROUND_PAUSE).await;
        }
    }
}

impl Run<'_> {
    /// Gives the leader's status once it signs. An error says what is in the way.
    async fn round(&mut self, plan: &Plan) -> Result<Option<NodeStatus>> {
        let signing_at = self.signing_at.take();
        let answers = self.hand_out(plan).await?;
        let leaders = answers.values().filter(|it| it.status.leading && it.status.serving);
        let leader = leaders.max_by_key(|it| (it.status.term, it.status.next_epoch));
        let leader = leader.with_context(|| reasons(&answers))?;
        if leader.progress.stage == Stage::Signing {
            self.signing_at = Some(leader.status.next_epoch);
            if signing_at.is_some_and(|earlier| earlier < leader.status.next_epoch) {
                return Ok(Some(leader.status.clone()));
            }
            ensure!(leader.status.waiting.is_none(), reasons(&answers));
            return Ok(None);
        }

        check_addresses(plan, &answers)?;
        let voters = Vec::from_iter(leader.status.voters.iter().filter(|id| !plan.has_replaced(**id)));
        for id in voters.iter().filter(|id| !answers.contains_key(id)) {
            let address = &leader.status.members[id].address;
            ensure!(
                plan.gives_up(address),
                "no answer from exchange-{id}, whose log may hold more. Start it, or go on without it by `--without {address}`"
            );
        }

        let any_is = |stage| answers.values().any(|it| it.progress.stage == stage);
        if any_is(Stage::Halted) {
            let halted = voters
                .iter()
                .filter_map(|id| answers.get(id))
                .filter(|it| it.progress.stage == Stage::Halted);
            let needed = voters.len().min(leader.status.voters.len() / 2 + 1);
            ensure!(halted.count() >= needed, reasons(&answers));
            self.start_timeline(leader, &answers).await?;
        } else if any_is(Stage::Ready) || leader.progress.stage == Stage::Stuck {
            // Before the halt, since relays may delete files once a member trusts its log.
            let gap = self.salvage(&answers).await?;
            let is_unattested =
                answers.values().any(|it| it.progress.stage == Stage::Ready && !it.progress.is_attested);
            self.check_loss(leader, &gap, is_unattested.then_some(Epoch(leader.status.next_epoch))).await?;
            self.operator.link(&leader.address).ask::<NodeStatus>(&Order::Halt).await?;
        } else {
            bail!(reasons(&answers));
        }
        Ok(None)
    }

    /// Fails unless the operator has accepted what would be lost, now or earlier.
    async fn check_loss(&self, leader: &Answer, gap: &FileSet, unattested: Option<Epoch>) -> Result<()> {
        let (keeping, _): (Keeping, Witnesses) =
            self.operator.link(&leader.address).ask(&Order::Keeping).await?;
        Ok(loss::check(self.operator.feed(), &self.accept_loss, &gap.without(&keeping.gaps), unattested)?)
    }

    /// Gives the plan to each member that runs.
    async fn hand_out(&self, plan: &Plan) -> Result<BTreeMap<NodeId, Answer>> {
        let (operator, order) = (self.operator, &Order::Plan(plan.clone()));
        let reminder = &Order::Remind(operator.reminder()?);
        let running =
            operator.status().await.into_iter().filter_map(|(address, it)| Some((address, it.ok()?)));
        let ask = |(address, status): (String, NodeStatus)| async move {
            timeout(PLAN_TIME, operator.link(&address).ask::<NodeStatus>(reminder)).await.ok();
            let progress = async { timeout(PLAN_TIME, operator.link(&address).ask(order)).await? };
            let progress = progress.await.with_context(|| {
                format!(
                    "exchange-{} has not taken the plan, which needs a release as new as this command",
                    status.id
                )
            })?;
            Ok((status.id, Answer { address, status, progress }))
        };
        join_all(Vec::from_iter(running.map(ask))).await.into_iter().collect()
    }

    /// Copies what relays hold of the files that no member has, and returns those files. Also copies what the members have
    /// taken from before them.
    async fn salvage(&mut self, answers: &BTreeMap<NodeId, Answer>) -> Result<FileSet> {
        let started = answers.values().filter(|it| it.progress.stage != Stage::Starting);
        let (addresses, mut inventories) = (Vec::from_iter(started.map(|it| &it.address)), Vec::new());
        for address in &addresses {
            inventories.push(self.operator.inventory(address).await?);
        }
        let gap =
            inventories.iter().map(|it| it.gap(&inventories)).max_by_key(FileSet::len).unwrap_or_default();
        for answer in answers.values() {
            let pages = self.operator.link(&answer.address).ask(&Order::LeftPages).await?;
            self.salvage.keep_left(&answer.address, pages)?;
        }
        let relays = answers.values().flat_map(|it| it.progress.relays.clone()).collect();
        self.salvage.copy(&gap, &relays, &loss::accepted_files(&self.accept_loss)).await?;
        let cut_off = gap.trades_before();
        for (address, inventory) in zip(addresses, &inventories).filter(|_| !cut_off.is_empty()) {
            let mut member = self.operator.link(address);
            let taken: FileSet = member.ask(&Order::Taken).await?;
            self.salvage
                .copy_held(address, &mut member, &taken.within(&inventory.held).within(&cut_off))
                .await?;
        }
        Ok(gap)
    }

    async fn start_timeline(&mut self, leader: &Answer, answers: &BTreeMap<NodeId, Answer>) -> Result<()> {
        let mut link = self.operator.link(&leader.address);
        let fence =
            self.operator.fence(&leader.status.witnesses, &self.without, leader.status.key_serial).await?;
        // The log is still halted, so the fence is not for a timeline that this recovery has started.
        let opening: Opening = link.ask(&Order::BranchEpoch).await?;
        let closed = fence.close().await?;
        let (gap, given_up) = (self.salvage(answers).await?, self.highest_serial_given_up().await);
        let status: NodeStatus = link.ask(&Order::Status).await?;
        // This hears the witnesses behind the fence. A serial that is made in vain would make every subscriber prove its windows anew.
        ensure!(
            link.ask::<Opening>(&Order::BranchEpoch).await? == opening,
            "more history has come from a relay"
        );
        self.operator.learn_replacements().await?;
        let witnesses = self.witnesses(&status.witnesses)?;
        self.check_loss(leader, &gap, None).await?;
        if let Some(last) = gap.pages().last() {
            let accepted = Keeping { page: 0, owed: last.end, gaps: gap.clone() };
            link.ask::<NodeStatus>(&Order::Keep(accepted, None)).await?;
        }
        let TimelineKey { key, replaced, .. } =
            self.operator.timeline_key(&status, opening, given_up.max(closed)).await?;
        let (serial, first) = (key.delegation()?.serial, opening.first);
        let (NodeStatus { trades, publishers: revoked, .. }, salvaged) = (status, self.salvage.files());
        self.proposed.insert(serial, Recovered { serial, first, trades, revoked, gap, salvaged });
        link.ask::<NodeStatus>(&Order::Branch { key, replaced, witnesses }).await.map(drop)
    }

    /// Those of the new timeline. Either the log's or the folder's may be out of date.
    fn witnesses(&self, logged: &Witnesses) -> Result<Witnesses> {
        let recorded = self.operator.recorded_witnesses()?;
        let is_newer =
            (recorded.changed_ms, recorded.present.len()) > (logged.changed_ms, logged.present.len());
        let gone = Vec::from_iter(self.without.iter().filter(|_| !self.new_witnesses.is_empty()).cloned());
        let next = self.operator.changed_witnesses(
            if is_newer { &recorded } else { logged },
            &self.new_witnesses,
            &gone,
        );
        next.context("name more with --witness ADDRESS, after `tickproof relays issue --own`")
    }

    /// A relay that is given up may still answer, and alone know of a key.
    async fn highest_serial_given_up(&self) -> u32 {
        let feed = self.operator.feed();
        let ask = |relay: String| async move {
            let (key, _) =
                timeout(HEARING_TIME, Visit::start(feed, &relay)).await.ok()?.ok()?.report.newest?;
            Keyring::new(*feed, 0).admit(&key).ok().map(|()| key.serial)
        };
        join_all(self.without.clone().into_iter().map(ask)).await.into_iter().flatten().max().unwrap_or(0)
    }
}

/// Refuses a mistyped address.
fn check_addresses(plan: &Plan, answers: &BTreeMap<NodeId, Answer>) -> Result<(), UnknownAddress> {
    let members = plan.members.values().chain(answers.values().flat_map(|it| it.status.members.values()));
    let others = answers.values().flat_map(|it| &it.progress.addresses);
    let known = BTreeSet::from_iter(members.map(|member| &member.address).chain(others));
    plan.without.iter().find(|it| !known.contains(it)).map_or(Ok(()), |it| Err(UnknownAddress(it.clone())))
}

/// What the members wait for, with one line for each distinct reason.
fn reasons(answers: &BTreeMap<NodeId, Answer>) -> String {
    let mut reasons = BTreeMap::<&str, Vec<String>>::new();
    for (id, answer) in answers {
        answer
            .status
            .waiting
            .iter()
            .for_each(|why| reasons.entry(why).or_default().push(format!("exchange-{id}")));
    }
    if reasons.is_empty() {
        return if answers.is_empty() { "no member answers; start them" } else { "no member leads yet" }
            .into();
    }
    Vec::from_iter(reasons.iter().map(|(why, names)| format!("{}: {why}", names.join(", ")))).join("\n")
}
