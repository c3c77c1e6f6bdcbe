//! Recovering after any members have lost their disks (`doubt.rs`, `checklist.rs`), with relays that answer when they like.
//!
//! A log is the number of epochs that it holds, and Raft is taken as right: whoever leads has the longest log of a
//! majority. A member may lose its disk at any moment, and comes back empty or with any older backup. An empty one may be
//! vouched for while others are stopped, who later join empty. Each relay may lag or stay silent for any time, and tells the
//! truth. Signing makes relays delete the files that they hold. A majority's word that it is not in doubt is one step.
//! Some members may keep so little that their files count for nothing.

use rustc_hash::FxHashSet;

use crate::checklist::{Case, Check, Checklist};

const RELAYS: usize = 2;

const TWO_WAYS: &str = "an epoch that a relay holds is signed again";
const EXPIRED: &str = "relays delete files before a majority has had them";

/// All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    HalfTheRelays,
    /// Only the leader need be free of doubt, as a survivor is.
    TrustTheLeader,
    EmptyDisksAreSound,
    VouchedAreSound,
    /// A majority's word counts before the node has caught up.
    ClearAtTheFloor,
    /// A clean stop counts although that run was in doubt itself.
    AnyCleanStopIsSound,
    /// It counts although the node has caught up with a shorter log than it stopped with.
    ClearShortOfTheStop,
    /// Taking history back puts nobody in doubt.
    SurvivorsStaySound,
    /// The doubt ends with the heads.
    FilesLater,
    /// The key may change while members are in doubt.
    RotateAtOnce,
    /// Members that keep less wait for none that keeps more.
    ShortGoFirst,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    log: u8,
    /// The epochs whose files it has.
    files: u8,
    /// Whether it has yet to copy the longest of the others' logs.
    is_recovering: bool,
    is_in_doubt: bool,
    /// The log with which it stopped cleanly and free of doubt, before it lost its disk.
    left_with: Option<u8>,
    keeps_less: bool,
    /// The newest head that each relay has shown it.
    heard: [Option<u8>; RELAYS],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State<const N: usize> {
    nodes: [Node; N],
    relays: [u8; RELAYS],
    /// Whether a key has come that makes the members ignore what the relays hold.
    has_rotated: bool,
    losses: u8,
    /// The disks lost since history was taken back, until the exchange signs again.
    lost_since_taking: Option<usize>,
}

impl<const N: usize> State<N> {
    fn with(mut self, i: usize, node: Node) -> Self {
        self.nodes[i] = Node { keeps_less: self.nodes[i].keeps_less, ..node };
        self
    }

    /// Each majority that is running, with the longest of its logs.
    fn majorities(self) -> impl Iterator<Item = (Vec<usize>, u8)> {
        let sets = (0..1u32 << N).filter(|set| set.count_ones() as usize == N / 2 + 1);
        sets.map(|set| Vec::from_iter((0..N).filter(|i| set >> i & 1 == 1)))
            .filter(move |set| set.iter().all(|i| !self.nodes[*i].is_recovering))
            .map(move |set| (set.clone(), set.iter().map(|i| self.nodes[*i].log).max().unwrap_or(0)))
    }

    fn committed(mut self, majority: &[usize], log: u8) -> Self {
        majority.iter().for_each(|i| self.nodes[*i].log = log);
        self
    }

    /// A node counts as in doubt even before it has applied this.
    fn taken_back(mut self, rule: Rule) -> Self {
        self.nodes.iter_mut().for_each(|node| node.is_in_doubt |= rule != Rule::SurvivorsStaySound);
        self.nodes.iter_mut().for_each(|node| node.left_with = None);
        Self { lost_since_taking: Some(0), ..self }
    }
}

/// What one node does by itself, and what befalls it.
fn work<const N: usize>(rule: Rule, state: State<N>, i: usize, next: &mut Vec<State<N>>) {
    let node = state.nodes[i];
    let lost =
        |log, is_in_doubt| Node { log, files: log, is_recovering: true, is_in_doubt, ..Node::default() };
    if let Some(losses) = state.losses.checked_sub(1) {
        let state =
            State { losses, lost_since_taking: state.lost_since_taking.map(|lost| lost + 1), ..state };
        next.extend((0..=node.files).map(|backup| state.with(i, lost(backup, true))));
        next.push(state.with(i, lost(0, rule != Rule::EmptyDisksAreSound)));
        if !node.is_recovering && (!node.is_in_doubt || rule == Rule::AnyCleanStopIsSound) {
            next.push(state.with(i, Node { left_with: Some(node.log), ..lost(0, true) }));
        }
        // All but a majority are stopped.
        let vouched = Node { is_recovering: false, ..lost(0, rule != Rule::VouchedAreSound) };
        let mut alone = state.with(i, vouched);
        (1..=N / 2).for_each(|step| alone = alone.with((i + step) % N, lost(0, true)));
        next.push(State { lost_since_taking: state.lost_since_taking.map(|lost| lost + N / 2), ..alone });
    }
    if node.is_recovering {
        let log = state.nodes.iter().map(|node| node.log).max().unwrap_or(0);
        // It has the floor, and the log's holder may be lost before it has the log.
        if rule == Rule::ClearAtTheFloor && state.nodes.iter().filter(|it| !it.is_in_doubt).count() > N / 2 {
            next.push(state.with(i, Node { is_in_doubt: false, ..node }));
        }
        let has_regained =
            node.left_with.is_some_and(|left| left <= log || rule == Rule::ClearShortOfTheStop);
        let is_in_doubt = node.is_in_doubt && !has_regained;
        return next
            .push(state.with(i, Node { log, is_recovering: false, is_in_doubt, left_with: None, ..node }));
    }
    let sources = state.relays.into_iter().chain(state.nodes.map(|node| node.files));
    next.push(state.with(i, Node { files: sources.max().unwrap_or(0).min(node.log), ..node }));
    for (relay, held) in state.relays.into_iter().enumerate() {
        let (mut fed, mut heard) = (state, node.heard);
        (fed.relays[relay], heard[relay]) = (held.max(node.files), Some(held));
        next.push(fed);
        next.extend(node.is_in_doubt.then(|| state.with(i, Node { heard, ..node })));
    }
    let answers = node.heard.iter().flatten();
    let has_heard = answers.clone().count() >= if rule == Rule::HalfTheRelays { RELAYS / 2 } else { RELAYS };
    let has_heads = state.has_rotated || answers.clone().all(|shown| *shown <= node.log);
    let has_files =
        rule == Rule::FilesLater || state.relays.iter().all(|held| node.files >= node.log.min(*held));
    // The others count its word only from when it has applied the last taking back.
    let has_applied =
        state.lost_since_taking.is_none() || state.nodes.iter().all(|other| other.log <= node.log);
    let sound = state.nodes.iter().filter(|node| !node.is_in_doubt).count();
    let is_next = !node.keeps_less
        || rule == Rule::ShortGoFirst
        || state.nodes.iter().any(|other| !other.keeps_less && !other.is_in_doubt);
    let passes = |check: &Check| match check {
        Check::Answers => has_heard,
        Check::Heads => has_heads,
        Check::Files => has_files,
        Check::Turn => is_next,
        // `timelines` and `successors` model these.
        Check::Plan | Check::Halt | Check::Members => true,
    };
    let mut list = Checklist::default();
    while list.next(Case::Restore, ()).filter(passes).is_some() {
        list.note(true);
    }
    if sound > N / 2 || (list.next(Case::Restore, ()).is_none() && has_applied) {
        next.push(state.with(i, Node { is_in_doubt: false, heard: Default::default(), ..node }));
    }
}

/// What a leader commits. It says whether that signs an epoch.
fn lead<const N: usize>(
    rule: Rule,
    epochs: u8,
    state: State<N>,
    next: &mut Vec<State<N>>,
) -> Result<bool, &'static str> {
    let (held, mut has_signed) = (state.relays.into_iter().max().unwrap_or(0), false);
    for (majority, log) in state.majorities() {
        let shown = state.relays.into_iter().filter(|shown| *shown > log && !state.has_rotated);
        next.extend(shown.map(|shown| state.committed(&majority, shown).taken_back(rule)));
        next.push(state.committed(&majority, log));
        let sound = majority.iter().filter(|i| !state.nodes[**i].is_in_doubt).count();
        if rule == Rule::RotateAtOnce {
            next.push(State { has_rotated: true, ..state });
        }
        if sound < if rule == Rule::TrustTheLeader { 1 } else { majority.len() } {
            continue;
        }
        // A new key needs the same majority, and then gives up nothing.
        if log < held {
            return Err(TWO_WAYS);
        }
        let copies = state.nodes.iter().filter(|node| node.files >= held && !node.keeps_less).count();
        let needed = if state.nodes.iter().any(|node| node.keeps_less) { 1 } else { N / 2 + 1 };
        if state.lost_since_taking.is_some_and(|lost| copies + lost < needed) {
            return Err(EXPIRED);
        }
        if log < epochs && majority.iter().all(|i| state.nodes[*i].files == log) {
            let mut signed = State { lost_since_taking: None, ..state.committed(&majority, log + 1) };
            majority.iter().for_each(|i| signed.nodes[*i].files = log + 1);
            next.push(signed);
            has_signed = true;
        }
    }
    Ok(has_signed)
}

/// The number of states, or the broken promise.
fn explore<const N: usize>(rule: Rule, epochs: u8, losses: u8) -> Result<usize, &'static str> {
    explore_with::<N>(rule, epochs, losses, 0)
}

/// The same with so many members that keep less.
fn explore_with<const N: usize>(
    rule: Rule,
    epochs: u8,
    losses: u8,
    short: usize,
) -> Result<usize, &'static str> {
    let start = State::<N> {
        nodes: std::array::from_fn(|i| Node { keeps_less: i < short, ..Node::default() }),
        relays: [0; RELAYS],
        has_rotated: false,
        losses,
        lost_since_taking: None,
    };
    let (mut seen, mut unexplored, mut has_recovered) = (FxHashSet::default(), vec![start], false);
    while let Some(mut state) = unexplored.pop() {
        state.nodes.sort_unstable();
        if !seen.insert(state) {
            continue;
        }
        for i in (0..N).filter(|&i| i == 0 || state.nodes[i] != state.nodes[i - 1]) {
            work(rule, state, i, &mut unexplored);
        }
        has_recovered |= lead(rule, epochs, state, &mut unexplored)? && state.losses == 0;
    }
    assert!(has_recovered, "the model never signs after its last loss");
    println!("{rule:?}, {N} nodes, {epochs} epochs, {losses} losses: {} states", seen.len());
    Ok(seen.len())
}

#[test]
fn nothing_that_a_relay_holds_is_signed_again_whatever_disks_are_lost() {
    explore::<1>(Rule::AsBuilt, 3, 3).unwrap();
    explore::<3>(Rule::AsBuilt, 2, 2).unwrap();
    explore::<3>(Rule::AsBuilt, 1, 5).unwrap();
    explore::<5>(Rule::AsBuilt, 1, 1).unwrap();
    for rule in [
        Rule::HalfTheRelays,
        Rule::TrustTheLeader,
        Rule::EmptyDisksAreSound,
        Rule::VouchedAreSound,
        Rule::ClearAtTheFloor,
        Rule::AnyCleanStopIsSound,
        Rule::ClearShortOfTheStop,
        Rule::RotateAtOnce,
    ] {
        assert!(explore::<3>(rule, 1, 3).is_err(), "{rule:?}");
    }
    for rule in [Rule::FilesLater, Rule::SurvivorsStaySound] {
        assert_eq!(explore::<3>(rule, 1, 3), Err(EXPIRED), "{rule:?}");
    }
}

#[test]
fn a_member_that_keeps_most_has_the_files_before_relays_delete_them() {
    (1..3).for_each(|short| _ = explore_with::<3>(Rule::AsBuilt, 1, 3, short).unwrap());
    assert_eq!(explore_with::<3>(Rule::ShortGoFirst, 1, 3, 2), Err(EXPIRED));
}
