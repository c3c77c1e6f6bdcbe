//! Which members' logs may end before what was signed.
//!
//! A member is *in doubt* from when it is restored, goes on without a member that may hold more, finds its folder empty, damaged or copied, or sees history
//! taken back, until `resume` ends that. Meanwhile it takes part in Raft, and reports its doubt in place of its heads. Only
//! a majority's heads are recorded, so nothing is signed on the word of such members, whoever leads.
//! `tests/model/doubt.rs` checks the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use crate::member::{Members, NodeId};

/// How long a member's last report stands. It outlasts a connection that is made anew.
const REPORT_LIFE: Duration = Duration::from_secs(3);

/// How often a wait looks again. Reports end by age, which nothing signals.
const POLL: Duration = Duration::from_millis(20);

pub(crate) const IN_DOUBT: &str = "this node's log may be an old one, as after a restore. Unless a majority of the members \
    has kept its data, run `tickproof recover`";

pub(crate) struct Doubt {
    id: NodeId,
    members: watch::Receiver<Members>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Whether this node's disk has the [`Mark`](crate::consensus::Mark).
    is_marked: bool,
    /// The index in the log at which history was taken back, or 0 once the exchange has signed since.
    taken_back_at: u64,
    /// The last such index after which this node was cleared.
    cleared_at: u64,
    /// The index of the last `Halt` entry.
    halted_at: u64,
    /// See [`Doubt::recovery_id`].
    recovery_id: Option<u64>,
    reason: Option<String>,
    /// When each other member last reported, and the index at which it last started afresh, unless it was in doubt.
    reports: BTreeMap<NodeId, (Instant, Option<u64>)>,
}

impl State {
    fn is_in_doubt(&self) -> bool {
        self.is_marked || self.cleared_at < self.taken_back_at
    }
}

impl Doubt {
    pub(crate) fn new(id: NodeId, members: watch::Receiver<Members>) -> Self {
        Self { id, members, state: Mutex::default() }
    }

    /// Whether this node is in doubt.
    pub(crate) fn is_own(&self) -> bool {
        self.state.lock().is_in_doubt()
    }

    /// What it waits for, if so.
    pub(crate) fn reason(&self) -> Option<String> {
        let state = self.state.lock();
        state.is_in_doubt().then(|| state.reason.as_deref().unwrap_or(IN_DOUBT).into())
    }

    /// Says whether that is news.
    pub(crate) fn set_reason(&self, reason: &str) -> bool {
        self.state.lock().reason.replace(reason.into()).is_none_or(|earlier| earlier != reason)
    }

    pub(crate) fn note_mark(&self) {
        self.state.lock().is_marked = true;
    }

    /// The log has taken history back at `index`, which shows that every member's was an old one. Or it has gone on
    /// from there, if that is 0.
    pub(crate) fn note_taking_back(&self, index: u64) {
        self.state.lock().taken_back_at = index;
    }

    pub(crate) fn note_halt(&self, index: u64) {
        self.state.lock().halted_at = index;
    }

    /// The first boot id in the log since it halted for the present recovery. No other recovery has the same.
    pub(crate) fn recovery_id(&self) -> Option<u64> {
        self.state.lock().recovery_id
    }

    pub(crate) fn set_recovery_id(&self, id: Option<u64>) {
        self.state.lock().recovery_id = id;
    }

    /// Whether history has been taken back since the last halt. `recover` salvages what it can before each.
    pub(crate) fn needs_another_halt(&self) -> bool {
        let state = self.state.lock();
        state.halted_at < state.taken_back_at
    }

    pub(crate) fn taken_back_at(&self) -> u64 {
        self.state.lock().taken_back_at
    }

    /// Ends this node's doubt, unless history has been taken back after index `taken_back_at`.
    pub(crate) fn clear(&self, taken_back_at: u64) {
        let state = &mut *self.state.lock();
        state.is_marked = false;
        (state.cleared_at, state.reason) = (taken_back_at, None);
    }

    pub(crate) fn note_report(&self, member: NodeId, since: Option<u64>) {
        self.state.lock().reports.insert(member, (Instant::now(), since));
    }

    /// Whether each member is in doubt, by its last report, if that `counts`. One that has yet to apply the taking
    /// back will be.
    fn known(&self, counts: impl Fn(Instant) -> bool) -> BTreeMap<NodeId, bool> {
        let state = self.state.lock();
        let others = state.reports.iter().filter(|(_, (at, _))| counts(*at));
        let others =
            others.map(|(id, (_, since))| (*id, since.is_none_or(|since| since < state.taken_back_at)));
        others.chain([(self.id, state.is_in_doubt())]).collect()
    }

    /// The voters that are in doubt, unless a majority is not. Nothing can be signed while there are any.
    pub(crate) fn blocking(&self) -> Vec<NodeId> {
        let (known, members) = (self.known(|at| at.elapsed() < REPORT_LIFE), self.members.borrow());
        if members.is_majority(|id| known.get(&id) == Some(&false)) {
            return Vec::new();
        }
        members.voters.iter().copied().filter(|id| known.get(id) == Some(&true)).collect()
    }

    /// The other voters that may be in doubt, and those that say they are not.
    pub(crate) fn others(&self) -> [BTreeSet<NodeId>; 2] {
        let known = self.known(|at| at.elapsed() < REPORT_LIFE);
        let voters = self.members.borrow().voters.clone();
        let others = voters.into_iter().filter(|id| *id != self.id);
        others.partition(|id| known.get(id) != Some(&false)).into()
    }

    pub(crate) fn blocks(&self) -> bool {
        !self.blocking().is_empty()
    }

    /// Waits until [`blocks`](Self::blocks) is `wanted`.
    pub(crate) async fn until_blocks(&self, wanted: bool) {
        while self.blocks() != wanted {
            sleep(POLL).await;
        }
    }

    /// Waits until [`is_own`](Self::is_own) is `wanted`.
    pub(crate) async fn until_own(&self, wanted: bool) {
        while self.is_own() != wanted {
            sleep(POLL).await;
        }
    }

    /// Waits until a majority has said, after this call, that it is not in doubt.
    pub(crate) async fn sound_majority(&self) {
        let asked = Instant::now();
        let has_said = || {
            let known = self.known(|at| at > asked && at.elapsed() < REPORT_LIFE);
            self.members.borrow().is_majority(|id| known.get(&id) == Some(&false))
        };
        while !has_said() {
            sleep(POLL).await;
        }
    }
}
