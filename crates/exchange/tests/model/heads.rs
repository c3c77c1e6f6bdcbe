//! Agreeing on heads (`agreement.rs`, `sealer.rs`) and taking history back (`history.rs`), above one committed log.
//!
//! Each node applies the log at its own pace. A faulty run may build any epoch wrongly, and all faulty runs alike. A
//! node may restart, sound or faulty, with nothing: that stands for a new build, an old disk and an empty one. Whatever
//! any run has said stays deliverable for ever. The lead may pass to any node between any two steps, and one member
//! may be replaced. The nodes may start from copies, whose log ends in any epochs, while a relay holds any others. That
//! relay always answers, with the newest head that was ever signed.

use rustc_hash::FxHashSet;

use super::roles::{AFTER, BEFORE, Members, Role, majority};

const EPOCHS: u8 = 2;

/// A `Seal` and a `Record` for each epoch, a `Seal` for each that is dropped, and a `TakeBack`.
const MAX_ENTRIES: usize = 3 * EPOCHS as usize + 1;

/// All but the first are earlier designs, or tempting simplifications.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Rule {
    AsBuilt,
    /// A node signs a head that a majority says that it has built.
    SignOnWords,
    /// The same, counting itself even as a learner, and any two nodes of a joint membership.
    SignOnMiscountedWords,
    /// A node stops when a majority says that it has built another head.
    StopOnWords,
    /// The leader counts heads that do not follow the last record.
    IgnoreTheLastRecord,
    /// The leader counts heads from before history was taken back.
    IgnoreTakingBack,
    /// After a hand-over, the successor goes by the records that it happens to have applied.
    LeadAtOnce,
    RecordBeforeHearing,
    /// The leader is content if the relay's head is its own, and does not record it.
    OnlyCompare,
}

/// Stands for the chain of epochs that ends in it. Below a leading 1, each has a bit for which of two sets of trades
/// it holds, and one for being built wrongly.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Head(u8);

impl Head {
    const GENESIS: Self = Self(1);
    const WRONG_BITS: u8 = 0b0101;

    fn epochs(self) -> u8 {
        self.0.ilog2() as u8 / 2
    }
    fn next(self, other_trades: bool, wrong: bool) -> Self {
        Self(self.0 << 2 | u8::from(other_trades) << 1 | u8::from(wrong))
    }
    fn prefix(self, epochs: u8) -> Self {
        Self(self.0 >> (2 * self.epochs().saturating_sub(epochs)))
    }
    fn follows(self, earlier: Self) -> bool {
        self.prefix(earlier.epochs()) == earlier
    }
    /// What a sound node builds of the same trades.
    fn sound(self) -> Self {
        Self(self.0 & !(Self::WRONG_BITS & ((1 << self.0.ilog2()) - 1)))
    }
    /// Every head after the genesis, shortest first.
    fn all() -> impl Iterator<Item = Self> + Clone {
        (1..=EPOCHS).flat_map(|epochs| 1 << (2 * epochs)..2 << (2 * epochs)).map(Self)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Entry {
    Seal { other_trades: bool },
    Record(Head),
    TakeBack(Head),
}

/// What some entries of the log come to.
#[derive(Clone, Copy)]
struct Ledger {
    /// The head of a node that has always been sound.
    sealed: Head,
    recorded: Head,
    took_back: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    role: Role,
    faulty: bool,
    stopped: bool,
    applied: u8,
    built: Head,
    /// The heads that any of its runs has announced, as bit masks: before and after it took history back.
    said: [u32; 2],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct State<const N: usize> {
    /// Sorted, so that states that differ by a renaming are one state.
    nodes: [Node; N],
    log: [Option<Entry>; MAX_ENTRIES],
    members: Members,
    /// The newest head that was ever signed, which a relay holds.
    signed: Head,
    /// Whether a leader has heard the relay, and found nothing lacking.
    current: bool,
    restarts: u8,
}

type Outcome<T = ()> = Result<T, &'static str>;

const TWO_WAYS: &str = "an epoch was signed two ways";
const STUCK: &str = "no node can meet every record";
const SOUND_STOPPED: &str = "a sound node stopped, although nothing wrong was recorded";

impl<const N: usize> State<N> {
    fn ledger(&self, entries: usize) -> Ledger {
        let first = Ledger { sealed: Head::GENESIS, recorded: Head::GENESIS, took_back: false };
        self.log[..entries].iter().flatten().fold(first, |ledger, entry| match *entry {
            Entry::Seal { other_trades } => {
                Ledger { sealed: ledger.sealed.next(other_trades, false), ..ledger }
            }
            Entry::Record(head) => Ledger { recorded: head, ..ledger },
            Entry::TakeBack(head) => Ledger { sealed: head, recorded: head, took_back: true },
        })
    }

    fn with(mut self, entry: Entry) -> Self {
        *self.log.iter_mut().find(|place| place.is_none()).expect("the log has room") = Some(entry);
        self
    }

    fn with_node(mut self, i: usize, node: Node) -> Self {
        let took_back = self.ledger(node.applied.into()).took_back;
        self.nodes[i] = node;
        self.nodes[i].said[usize::from(took_back)] |= 1 << node.built.0;
        self
    }

    fn sign(self, head: Head) -> Outcome<Self> {
        let is_one = head.follows(self.signed) || self.signed.follows(head);
        is_one.then_some(Self { signed: head.max(self.signed), ..self }).ok_or(TWO_WAYS)
    }

    fn stop(self, i: usize) -> Outcome<Self> {
        let (node, recorded) = (self.nodes[i], self.ledger(MAX_ENTRIES).recorded);
        let has_cause = node.faulty || recorded != recorded.sound();
        has_cause.then(|| self.with_node(i, Node { stopped: true, ..node })).ok_or(SOUND_STOPPED)
    }

    /// Whether a majority has announced `head`, or one that follows it.
    fn is_agreed(&self, head: Head, since_taking_back: bool) -> bool {
        majority(
            self.members,
            self.nodes.iter().map(|node| (node.role, node.has_said(head, since_taking_back))),
        )
    }
}

impl Node {
    fn has_said(&self, head: Head, since_taking_back: bool) -> bool {
        let said = self.said[1] | if since_taking_back { 0 } else { self.said[0] };
        Head::all().any(|later| said >> later.0 & 1 == 1 && later.follows(head))
    }
}

/// Adds the states that node `i` can reach by itself.
fn work<const N: usize>(rule: Rule, state: State<N>, i: usize, next: &mut Vec<State<N>>) -> Outcome {
    let node = state.nodes[i];
    if state.restarts > 0 {
        let restart = |faulty| Node { faulty, stopped: false, applied: 0, built: Head::GENESIS, ..node };
        let state = State { restarts: state.restarts - 1, ..state };
        next.extend([false, true].map(|faulty| state.with_node(i, restart(faulty))));
    }
    if node.stopped {
        return Ok(());
    }
    let after = |built| state.with_node(i, Node { applied: node.applied + 1, built, ..node });
    match state.log.get(usize::from(node.applied)).copied().flatten() {
        Some(Entry::Seal { other_trades }) => {
            next.extend([false, node.faulty].map(|wrong| after(node.built.next(other_trades, wrong))));
        }
        Some(Entry::Record(head)) if node.built.follows(head) => next.push(after(node.built).sign(head)?),
        Some(Entry::Record(_)) => next.push(state.stop(i)?),
        Some(Entry::TakeBack(head)) => next.push(after(head)),
        None => {}
    }
    let (own, mut rivals) = (node.built, Head::all().filter(|it| it.epochs() == node.built.epochs()));
    let voters = state.nodes.iter().enumerate().filter(|(_, other)| other.role.votes_in(state.members));
    let is_seconded = voters.clone().any(|(j, other)| j != i && other.has_said(own, false));
    match rule {
        Rule::SignOnWords if state.current && state.is_agreed(own, false) => next.push(state.sign(own)?),
        Rule::SignOnMiscountedWords if state.current && is_seconded => next.push(state.sign(own)?),
        Rule::StopOnWords if rivals.any(|it| it != own && state.is_agreed(it, false)) => {
            next.push(state.stop(i)?)
        }
        _ => {}
    }
    Ok(())
}

/// Adds the states that node `i` can reach as leader. Even one that is about to stop may lead.
fn lead<const N: usize>(rule: Rule, state: State<N>, i: usize, next: &mut Vec<State<N>>) -> Outcome {
    let (node, ledger) = (state.nodes[i], state.ledger(MAX_ENTRIES));
    // A leader that is new or has restarted may hear the relay again.
    let may_hear = !state.current || rule == Rule::AsBuilt;
    if may_hear && usize::from(node.applied) == state.log.iter().flatten().count() && !node.stopped {
        next.push(if !node.built.follows(state.signed) {
            state.with(Entry::TakeBack(state.signed))
        } else if state.signed > ledger.recorded && rule != Rule::OnlyCompare {
            state.with(Entry::Record(state.signed))
        } else {
            State { current: true, ..state }
        });
    }
    if !state.current && rule != Rule::RecordBeforeHearing {
        return Ok(());
    }
    if ledger.sealed.epochs() < EPOCHS {
        next.push(state.with(Entry::Seal { other_trades: false }));
    }
    let known = if rule == Rule::LeadAtOnce { state.ledger(node.applied.into()) } else { ledger };
    for head in Head::all().filter(|head| head.epochs() > ledger.recorded.epochs()) {
        if (head.follows(known.recorded) || rule == Rule::IgnoreTheLastRecord)
            && state.is_agreed(head, known.took_back && rule != Rule::IgnoreTakingBack)
        {
            if !head.follows(ledger.recorded) || !ledger.sealed.sound().follows(head.sound()) {
                return Err(STUCK);
            }
            next.push(state.with(Entry::Record(head)));
        }
    }
    Ok(())
}

/// How the nodes start.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Start {
    New,
    FromCopies,
}

/// Every start with this many faulty nodes at most. With an even `N`, one node is to replace another.
fn starts<const N: usize>(start: Start, faulty: u32, restarts: u8) -> Vec<State<N>> {
    let sound = Head::all().filter(|head| start == Start::FromCopies && *head == head.sound());
    let (heads, mut starts) = (Vec::from_iter(sound.chain([Head::GENESIS])), Vec::new());
    for set in (0..1u32 << N).filter(|set| set.count_ones() <= faulty) {
        let nodes = std::array::from_fn(|i| Node {
            role: *[Role::Leaves, Role::Joins].get(i).filter(|_| N.is_multiple_of(2)).unwrap_or(&Role::Stays),
            faulty: set >> i & 1 == 1,
            stopped: false,
            applied: 0,
            built: Head::GENESIS,
            said: [0; 2],
        });
        for (&copied, &signed) in heads.iter().flat_map(|copied| heads.iter().map(move |it| (copied, it))) {
            let empty =
                State { nodes, log: Default::default(), members: BEFORE, signed, current: false, restarts };
            let seals = (1..=copied.epochs()).map(|epochs| copied.prefix(epochs).0 & 2 != 0);
            starts.push(seals.fold(empty, |state, other_trades| state.with(Entry::Seal { other_trades })));
        }
    }
    starts
}

/// The number of states, or the broken promise.
fn explore<const N: usize>(rule: Rule, start: Start, faulty: u32, restarts: u8) -> Outcome<usize> {
    let (mut seen, mut unexplored) = (FxHashSet::default(), starts::<N>(start, faulty, restarts));
    let mut has_signed_all = false;
    while let Some(mut state) = unexplored.pop() {
        state.nodes.sort_unstable();
        if !seen.insert(state) {
            continue;
        }
        has_signed_all |= state.ledger(MAX_ENTRIES).recorded.epochs() == EPOCHS && state.current;
        if N.is_multiple_of(2) && state.members < AFTER {
            unexplored.push(State { members: state.members + 1, ..state });
        }
        for i in (0..N).filter(|&i| i == 0 || state.nodes[i] != state.nodes[i - 1]) {
            work(rule, state, i, &mut unexplored)?;
            lead(rule, state, i, &mut unexplored)?;
        }
    }
    assert!(has_signed_all, "the model never gets to its last epoch");
    println!("{rule:?}, {N} nodes, {start:?}, {faulty} faulty, {restarts} restarts: {} states", seen.len());
    Ok(seen.len())
}

#[test]
fn no_epoch_is_signed_two_ways_whatever_the_builds_and_restarts() {
    explore::<3>(Rule::AsBuilt, Start::New, 3, 2).unwrap();
    explore::<5>(Rule::AsBuilt, Start::New, 3, 0).unwrap();
    // Words would do if nobody restarted.
    explore::<3>(Rule::SignOnWords, Start::New, 3, 0).unwrap();
    assert_eq!(explore::<3>(Rule::SignOnWords, Start::New, 1, 1), Err(TWO_WAYS));
    assert_eq!(explore::<3>(Rule::IgnoreTheLastRecord, Start::New, 1, 1), Err(STUCK));
    assert_eq!(explore::<3>(Rule::LeadAtOnce, Start::New, 1, 1), Err(STUCK));
}

#[test]
#[ignore = "long"]
fn nor_while_a_member_is_replaced() {
    explore::<4>(Rule::AsBuilt, Start::New, 4, 0).unwrap();
    explore::<4>(Rule::AsBuilt, Start::New, 1, 1).unwrap();
    assert_eq!(explore::<4>(Rule::SignOnMiscountedWords, Start::New, 2, 0), Err(TWO_WAYS));
    // Counting rightly is not enough, since a majority before and a majority after need not meet.
    assert_eq!(explore::<4>(Rule::SignOnWords, Start::New, 2, 0), Err(TWO_WAYS));
}

#[test]
#[ignore = "long"]
fn nor_while_history_is_taken_back() {
    explore::<3>(Rule::AsBuilt, Start::FromCopies, 2, 1).unwrap();
    explore::<4>(Rule::AsBuilt, Start::FromCopies, 1, 0).unwrap();
    assert_eq!(explore::<3>(Rule::StopOnWords, Start::FromCopies, 0, 0), Err(SOUND_STOPPED));
    assert_eq!(explore::<3>(Rule::IgnoreTakingBack, Start::FromCopies, 1, 0), Err(STUCK));
    assert_eq!(explore::<3>(Rule::RecordBeforeHearing, Start::FromCopies, 0, 0), Err(TWO_WAYS));
    assert_eq!(explore::<3>(Rule::OnlyCompare, Start::FromCopies, 2, 0), Err(TWO_WAYS));
}
