//! Shows that nothing is signed twice when members, and a witness, forget. It runs the witness's own step, and the leader's and
//! a starting member's own rules, among members that run Raft.
//!
//! An entry stands for anything that is marked, and is signed once the leader finds it marked by most. An election, a survey and
//! a call to a witness are single steps. Each member has the latest snapshot that it could have, since that makes it accept most.
//! There is one timeline.

use std::cell::RefCell;
use std::collections::{BTreeSet, VecDeque};
use std::hash::{BuildHasher, RandomState};

use rustc_hash::FxHashSet;
use tickproof_core::{Digest, Timeline};
use tickproof_feed::register::{Change, Mark, Offer, Register, Shown, Term};

use crate::cold::{Answer, highest_term, holder};
use crate::rules::{self, Seats, Verdict, judge};

const MEMBERS: usize = 4;
/// Only witness 0 fails, and witness 3 can take its place.
const WITNESSES: usize = 4;
const MAX_ENTRIES: u8 = 5;
/// How far a start from cold raises the term.
const LEAP: u8 = 16;

/// The contents of the two entries that replace member 2 by member 3, and of the first that holds seats.
const JOINT: u8 = 20;
const FINAL: u8 = 21;
const SEATS: u8 = 22;

const SIGN: &str = "sign";

const TWICE: &str = "signs twice";
const LOSES: &str = "loses a signed entry";
const CUTS: &str = "cuts an entry that a running member has applied";
const REBUILDS: &str = "sees no mark of a signed entry, and so may build it anew";
const HALTS: &str = "halts although no member has lost anything";

/// The rules as built, or with one made simpler.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Rule {
    #[default]
    AsBuilt,
    UnsignedMarks,
    MarksWithoutHashes,
    OffersReplaceAnything,
    NoIdentities,
    SeatsChangeAtOnce,
    FirstSeatsByMajority,
    SnapshotsBeforeSigning,
    SnapshotsByIndex,
    JointUnmarked,
    StartOnTwoWitnesses,
    TrustApplied,
    RebuildOnMajority,
}

/// What befalls witness 0.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Fault {
    #[default]
    None,
    /// It says that it takes everything, and shows its last mark or none, as does one that is rolled back.
    Lies,
    Erased,
    /// The operator names witness 3 in its place, and it runs on.
    Replaced,
}

/// How all members go back together.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum Back {
    #[default]
    Never,
    Disks,
    Memory,
    /// With their memory, and the originals run on.
    Copies,
}

#[derive(Clone, Copy, Debug, Default)]
struct Case {
    rule: Rule,
    fault: Fault,
    back: Back,
    elections: u8,
    entries: u8,
    restarts: u8,
    /// How many of the restarts may find an old disk.
    old_disks: u8,
    /// With four, member 2 has just been replaced. One stands for members that all go back together.
    members: usize,
    /// Whether the log has no seats yet, as after `init` or an upgrade.
    is_unseated: bool,
}

/// Entries of 12 bits, a term and a content, with the last one lowest.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log(u64);

impl Log {
    fn len(self) -> u8 {
        (64 - self.0.leading_zeros()).div_ceil(12) as u8
    }
    fn with(self, term: u8, content: u8) -> Self {
        Self(self.0 << 12 | u64::from(term) << 6 | u64::from(content))
    }
    fn cut(self, len: u8) -> Self {
        Self(self.0 >> (12 * self.len().saturating_sub(len)))
    }
    fn has(self, other: Self) -> bool {
        self.cut(other.len()) == other
    }
    /// The last entry's term and index, by which Raft compares logs.
    fn id(self) -> (u8, u8) {
        ((self.0 >> 6) as u8 & 63, self.len())
    }
    fn content(self) -> u8 {
        self.0 as u8 & 63
    }
    /// Longest first, down to the empty one.
    fn prefixes(self) -> impl Iterator<Item = Self> {
        (0..=self.len()).rev().map(move |len| self.cut(len))
    }
    fn holds(self, content: u8) -> bool {
        self.prefixes().any(|it| it.content() == content)
    }
}

/// A register. Its mark was made in the term of its last entry.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Witness {
    identity: u8,
    term: u8,
    mark: Log,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Lead {
    matched: [u8; MEMBERS],
    shown: [Option<Witness>; WITNESSES],
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Member {
    log: Log,
    ballot: u8,
    is_starting: bool,
    floor: (u8, u8),
    lead: Option<Lead>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct State {
    members: [Member; MEMBERS],
    witnesses: [Witness; WITNESSES],
    image: Option<[Member; MEMBERS]>,
    signed: Log,
    entries: u8,
    elections: u8,
    restarts: u8,
    old_disks: u8,
    went_back: bool,
}

impl State {
    fn with(mut self, change: impl FnOnce(&mut Self)) -> Self {
        change(&mut self);
        self
    }

    /// The same for this state and the one in which witnesses 1 and 2 have changed places.
    fn fingerprint(&self, hasher: &RandomState) -> u64 {
        let swapped = self.with(|s| {
            s.witnesses.swap(1, 2);
            let members = s.members.iter_mut().chain(s.image.iter_mut().flatten());
            members.filter_map(|it| it.lead.as_mut()).for_each(|lead| lead.shown.swap(1, 2));
        });
        hasher.hash_one(swapped.min(*self))
    }

    fn longest(&self, among: u8) -> Log {
        each(among).map(|i| self.members[i].log).max_by_key(|log| log.id()).unwrap()
    }

    fn append(&mut self, n: usize, content: u8) {
        let me = &mut self.members[n];
        me.log = me.log.with(me.ballot, content);
        me.lead.as_mut().unwrap().matched[n] = me.log.len();
    }

    fn append_new(&mut self, n: usize) {
        self.entries += 1;
        self.append(n, self.entries);
    }
}

fn each(set: u8) -> impl Iterator<Item = usize> {
    (0..MEMBERS).filter(move |i| set >> i & 1 == 1)
}

fn term(number: u8) -> Term {
    Term { timeline: Timeline(0), number: number.into(), leader: 0 }
}

fn on_disk(member: Member) -> Member {
    Member { log: member.log, ballot: member.ballot, ..Member::default() }
}

/// A member's log, as the product's rules see it.
struct Own<'a> {
    model: &'a Model,
    log: Log,
    snapshot: Log,
}

impl rules::Log for Own<'_> {
    fn first_timeline(&self) -> Timeline {
        Timeline(0)
    }

    fn snapshot(&self) -> (u64, u64, u64) {
        (self.snapshot.id().0.into(), 0, self.snapshot.len().into())
    }

    fn hash_at(&self, index: u64) -> Option<Digest> {
        let is_kept = (self.snapshot.len()..=self.log.len()).contains(&(index as u8));
        is_kept.then(|| self.model.hash(self.log.cut(index as u8)))
    }
}

type Steps = Vec<(State, &'static str, usize)>;

struct Model {
    case: Case,
    /// The seats that entries hold, by their contents.
    seats: RefCell<Vec<Seats<usize>>>,
}

impl Model {
    fn replaces_member(&self) -> bool {
        self.case.members == MEMBERS
    }

    /// Otherwise a witness that lies can hide a mark from a starting member, and stop the next leader by showing it.
    fn has_every_disk(&self, s: &State) -> bool {
        !s.went_back && s.old_disks == 0 && !self.replaces_member() && self.case.rule == Rule::AsBuilt
    }

    fn hash(&self, log: Log) -> Digest {
        let is_bare = self.case.rule == Rule::MarksWithoutHashes;
        let known = if is_bare { Log(0).with(log.id().0, log.len()) } else { log };
        Digest(std::array::from_fn(|i| known.0.to_le_bytes()[i % 8]))
    }

    fn mark(&self, log: Log) -> Option<Mark> {
        (log.len() > 0).then(|| Mark {
            term: term(log.id().0),
            index: log.len().into(),
            hash: self.hash(log),
        })
    }

    fn offer(&self, number: u8, log: Log, replaces: Log) -> Offer {
        let change =
            self.mark(log).map(|it| Change { index: it.index, hash: it.hash, replaces: self.mark(replaces) });
        Offer { term: term(number), serial: 1, change }
    }

    fn register(&self, witness: Witness) -> Register<Offer> {
        let identity = if self.case.rule == Rule::NoIdentities { 0 } else { witness.identity.into() };
        let mark = (witness.mark.len() > 0).then(|| self.offer(witness.mark.id().0, witness.mark, Log(0)));
        Register { identity, term: Some(self.offer(witness.term, Log(0), Log(0))), mark }
    }

    /// The witness after an offer of `log`, or of the term alone if that is empty.
    fn after(&self, witness: Witness, number: u8, log: Log, replaces: Log) -> Witness {
        let (mut register, offer) = (self.register(witness), self.offer(number, log, replaces));
        register.take(&offer);
        let mark = if register.mark == Some(offer) { log } else { witness.mark };
        Witness { term: register.shown().term.unwrap().number as u8, mark, ..witness }
    }

    fn shown(&self, witnesses: impl IntoIterator<Item = Option<Witness>>) -> Vec<(usize, Shown)> {
        (0..).zip(witnesses).filter_map(|(i, it)| Some((i, self.register(it?).shown()))).collect()
    }

    /// What witness `i` may show in place of its register.
    fn lies(&self, i: usize, witness: Witness) -> Vec<Witness> {
        let hidden =
            (i == 0 && self.case.fault == Fault::Lies).then_some(Witness { mark: Log(0), ..witness });
        [witness].into_iter().chain(hidden).collect()
    }

    fn own(&self, s: &State, log: Log, committed: Log) -> Own<'_> {
        let signed = log.prefixes().find(|it| s.signed.has(*it)).unwrap();
        let snapshot = match self.case.rule {
            Rule::SnapshotsBeforeSigning => committed,
            Rule::SnapshotsByIndex => (0..signed.len()).fold(Log(0), |log, _| log.with(63, 0)),
            _ => signed,
        };
        Own { model: self, log, snapshot }
    }

    /// The last seats in a log, and how much of the log holds them.
    fn seats(&self, log: Log) -> (Seats<usize>, u64) {
        match log.prefixes().find(|it| it.content() >= SEATS) {
            Some(entry) => {
                (self.seats.borrow()[usize::from(entry.content() - SEATS)].clone(), entry.len().into())
            }
            None if self.case.is_unseated => (Seats(Vec::new()), 0),
            None => (Seats(vec![(0..3).map(|i| (i, Some(0))).collect()]), 0),
        }
    }

    fn content_of(&self, seats: Seats<usize>) -> u8 {
        let known = &mut *self.seats.borrow_mut();
        if !known.contains(&seats) {
            known.push(seats.clone());
        }
        SEATS + known.iter().position(|it| *it == seats).unwrap() as u8
    }

    fn voters(&self, log: Log) -> Vec<BTreeSet<u64>> {
        let first = if self.case.members == 1 { 0b0001 } else { 0b0111 };
        let sets = [(!log.holds(FINAL)).then_some(first), log.holds(JOINT).then_some(0b1011)];
        sets.into_iter().flatten().map(|set| each(set).map(|i| i as u64).collect()).collect()
    }

    fn is_quorum(&self, log: Log, members: u8) -> bool {
        let most = |set: u8| 2 * (members & set).count_ones() > set.count_ones();
        let first = if self.case.members == 1 { 0b0001 } else { 0b0111 };
        (log.holds(FINAL) || most(first)) && (!log.holds(JOINT) || most(0b1011))
    }

    /// The sets around member `n` that may be a smallest quorum.
    fn sets(&self, n: usize) -> impl Iterator<Item = u8> {
        let most = (self.case.members as u32 - 1).max(1);
        (0..1u8 << self.case.members).filter(move |set| set >> n & 1 == 1 && set.count_ones() <= most)
    }

    /// What a leader has committed, once that includes an entry of its own.
    fn committed(&self, me: &Member) -> Option<Log> {
        let holders = |len| {
            (0..MEMBERS).filter(|i| me.lead.is_some_and(|it| it.matched[*i] >= len)).map(|i| 1 << i).sum()
        };
        let newest = me.log.prefixes().find(|it| self.is_quorum(me.log, holders(it.len())))?;
        Some(newest).filter(|it| it.len() == 0 && me.ballot == 1 || it.id().0 == me.ballot)
    }

    fn faults(&self, s: &State, out: &mut Steps) {
        let case = &self.case;
        match s.image {
            None if case.old_disks > 0 || case.back != Back::Never => {
                let has_memory = matches!(case.back, Back::Memory | Back::Copies);
                let image = if has_memory { s.members } else { s.members.map(on_disk) };
                out.push((State { image: Some(image), ..*s }, "image", 0));
            }
            Some(members) if case.back == Back::Copies => {
                out.push((
                    State { members, image: Some(s.members), went_back: true, ..*s },
                    "the others run",
                    0,
                ));
            }
            Some(members) if case.back != Back::Never && !s.went_back => {
                out.push((
                    State { members, image: Some(Default::default()), went_back: true, ..*s },
                    "go back",
                    0,
                ));
            }
            _ => {}
        }
        if case.fault == Fault::Erased && s.witnesses[0].identity == 0 {
            out.push((
                s.with(|s| s.witnesses[0] = Witness { identity: 1, ..Witness::default() }),
                "erase",
                0,
            ));
        }
        // The followers are alike, so the first restart is of member 0 or 1.
        for n in (0..self.case.members).filter(|n| s.restarts < case.restarts && (*n < 2 || s.restarts > 0)) {
            let boot = |disk: Member, old: u8| {
                let restarted = State { restarts: s.restarts + 1, old_disks: s.old_disks + old, ..*s };
                restarted.with(|s| s.members[n] = Member { is_starting: true, ..on_disk(disk) })
            };
            out.push((boot(s.members[n], 0), "crash", n));
            out.extend(
                s.image.filter(|_| s.old_disks < case.old_disks).map(|it| (boot(it[n], 1), "old disk", n)),
            );
        }
    }

    fn start(&self, s: &State, n: usize, out: &mut Steps) -> Result<(), &'static str> {
        let started = |floor: Log, ballot| {
            s.with(|s| {
                s.members[n] = Member { is_starting: false, floor: floor.id(), ballot, ..s.members[n] }
            })
        };
        let ballot = |set| each(set).map(|i| s.members[i].ballot).max().unwrap();
        out.push((started(s.longest(0b1111), ballot(0b1111)), "floor from all", n));
        let heard = if self.case.rule == Rule::StartOnTwoWitnesses { 2 } else { 3 };
        for set in self.sets(n) {
            // It may hear of no leader although one works, and no member knows that its disk is old.
            let answers = Vec::from_iter(each(set).map(|i| Answer {
                id: i as u64,
                last: s.members[i].log.id(),
                has_lost_log: false,
                leads: false,
                is_in_touch: false,
            }));
            let Some(holder) = holder(&self.voters(s.longest(set)), &answers) else { continue };
            for first in self.lies(0, s.witnesses[0]) {
                let (log, mut all) = (s.members[holder as usize].log, s.witnesses);
                all[0] = first;
                let (own, mut shown) =
                    (self.own(s, log, Log(0)), self.shown(all.map(Some).into_iter().take(heard)));
                if self.case.rule == Rule::UnsignedMarks {
                    let (index, hash) = (own.snapshot.len().into(), self.hash(own.snapshot));
                    shown[0].1.mark = Some(Mark { term: term(u8::MAX), index, hash });
                }
                let Ok(highest) = highest_term(&own, &self.seats(log).0, &Vec::from_iter(0..heard), &shown)
                else {
                    if self.has_every_disk(s) {
                        return Err(HALTS);
                    }
                    continue;
                };
                let number = ballot(set).max(highest as u8) + LEAP;
                let raise = |it: &mut Witness| *it = self.after(*it, number, Log(0), Log(0));
                let raised = started(log, number).with(|s| s.witnesses[..heard].iter_mut().for_each(raise));
                out.push((raised, "floor from a majority and the witnesses", n));
            }
        }
        Ok(())
    }

    fn campaign(&self, s: &State, n: usize, out: &mut Steps) {
        let me = s.members[n];
        let supports = |it: Member| !it.is_starting && me.log.id() >= it.log.id().max(it.floor);
        for set in self
            .sets(n)
            .filter(|set| self.is_quorum(me.log, *set) && each(*set).all(|i| supports(s.members[i])))
        {
            // A leader that a witness has refused campaigns above that witness's term.
            let refusals = me.lead.iter().flat_map(|it| it.shown).flatten().map(|it| it.term);
            let above = each(set).map(|i| s.members[i].ballot).chain(refusals).max().unwrap();
            // Two majorities need not meet across a replacement, so there a term also names its candidate.
            let number =
                (above + 1..).find(|it| !self.replaces_member() || usize::from(*it) % MEMBERS == n).unwrap();
            let elected = s.with(|s| {
                s.elections += 1;
                each(set).for_each(|i| (s.members[i].ballot, s.members[i].lead) = (number, None));
                s.members[n].lead = Some(Lead::default());
                s.append_new(n);
            });
            out.push((elected, "elect", n));
        }
    }

    fn replicate(&self, s: &State, n: usize, out: &mut Steps) -> Result<(), &'static str> {
        let me = s.members[n];
        let is_named = |f: &usize| [true, true, !me.log.holds(FINAL), me.log.holds(JOINT)][*f];
        for f in (0..self.case.members).filter(is_named).filter(|f| *f != n) {
            let mut its = s.members[f];
            if its.is_starting || its.ballot > me.ballot {
                continue;
            }
            // Raft compares only terms and places.
            if let Some(first) =
                (1..=me.log.len()).find(|len| its.log.cut(*len).id() != me.log.cut(*len).id())
            {
                if self.committed(&its).is_some_and(|applied| applied.len() >= first) {
                    if self.case.rule == Rule::TrustApplied {
                        return Err(CUTS);
                    }
                    out.push((
                        s.with(|s| s.members[f] = Member { is_starting: true, ..on_disk(its) }),
                        "exits",
                        f,
                    ));
                    continue;
                }
                let entries = (first..=me.log.len()).map(|len| me.log.cut(len));
                its.log = entries.fold(its.log.cut(first - 1), |log, it| log.with(it.id().0, it.content()));
            }
            (its.ballot, its.lead) = (me.ballot, None);
            its.floor = if its.log.id() >= its.floor { (0, 0) } else { its.floor };
            let sent = s.with(|s| {
                (s.members[f], s.members[n].lead.as_mut().unwrap().matched[f]) = (its, me.log.len())
            });
            out.push((sent, "replicate to", f));
        }
        Ok(())
    }

    fn lead(&self, s: &State, n: usize, lead: Lead, out: &mut Steps) -> Result<(), &'static str> {
        let (case, me) = (&self.case, s.members[n]);
        let has_room = me.log.len() < MAX_ENTRIES;
        if has_room && s.entries < case.entries {
            out.push((s.with(|s| s.append_new(n)), "append", n));
        }
        self.replicate(s, n, out)?;
        let Some(applied) = self.committed(&me) else { return Ok(()) };
        let ((seats, seated_at), shown) = (self.seats(applied), self.shown(lead.shown));
        let verdict = judge(term(me.ballot), &self.own(s, applied, applied), &seats, &shown);
        let held = match verdict {
            Verdict::Clear(held) => held,
            Verdict::Unheard => None,
            Verdict::Outranked(_) => return Ok(()),
            Verdict::Lacks(_) if self.has_every_disk(s) => return Err(HALTS),
            Verdict::Lacks(_) => {
                out.push((s.with(|s| s.members[n].lead.as_mut().unwrap().shown.fill(None)), "ask anew", n));
                return Ok(());
            }
        };
        let may_rebuild = case.rule == Rule::RebuildOnMajority || seats.have_all(&shown);
        if may_rebuild
            && matches!(verdict, Verdict::Clear(None))
            && s.signed.id().0 < me.ballot
            && !lead.shown.iter().flatten().any(|it| it.mark.has(s.signed))
        {
            return Err(REBUILDS);
        }
        for i in 0..3 + usize::from(case.fault == Fault::Replaced) {
            let (mut witness, last) = (s.witnesses[i], lead.shown[i].map(|it| it.mark));
            let offered =
                if matches!(verdict, Verdict::Clear(_)) && last.is_some() { applied } else { Log(0) };
            if i == 0 && case.fault == Fault::Lies {
                witness.term = witness.term.min(me.ballot);
            }
            let is_blind = case.rule == Rule::OffersReplaceAnything || i == 0 && case.fault == Fault::Lies;
            let after =
                self.after(witness, me.ballot, offered, last.filter(|_| !is_blind).unwrap_or(witness.mark));
            for told in self.lies(i, after) {
                let called = s.with(|s| {
                    (s.witnesses[i], s.members[n].lead.as_mut().unwrap().shown[i]) = (after, Some(told))
                });
                out.push((called, "call witness", i));
            }
        }
        let named = if case.fault == Fault::Replaced { [3, 1, 2] } else { [0, 1, 2] };
        let is_marked = matches!(verdict, Verdict::Clear(_)) && held.unwrap_or(0) >= seated_at;
        let next = match (case.rule, seats.next(&named, &shown, is_marked)) {
            (Rule::FirstSeatsByMajority, _) if seats.0.is_empty() => seats.filled(&named, &shown),
            (Rule::SeatsChangeAtOnce, Some(joint)) => joint.next(&named, &shown, true),
            (_, next) => next,
        };
        if let Some(next) = next.filter(|_| has_room && applied == me.log) {
            out.push((s.with(|s| s.append(n, self.content_of(next))), "seat", n));
        }
        let due = applied.cut(held.unwrap_or(0) as u8);
        if !s.signed.has(due) {
            due.has(s.signed).then_some(()).ok_or(TWICE)?;
            out.push((State { signed: due, ..*s }, SIGN, n));
        }
        Ok(())
    }

    fn next(&self, s: &State, out: &mut Steps) -> Result<(), &'static str> {
        if !s.went_back && !s.members.iter().any(|it| it.log.has(s.signed)) {
            return Err(LOSES);
        }
        self.faults(s, out);
        for (n, me) in s.members.iter().enumerate().take(self.case.members) {
            if me.is_starting {
                self.start(s, n, out)?;
            } else if s.elections < self.case.elections && me.log.len() < MAX_ENTRIES {
                self.campaign(s, n, out);
            }
            me.lead.map(|lead| self.lead(s, n, lead, out)).transpose()?;
        }
        // To put off signing could only hide a broken promise.
        if out.iter().any(|(_, what, _)| *what == SIGN) {
            out.retain(|(_, what, _)| *what == SIGN);
        }
        Ok(())
    }

    /// Member 0 leads. If a member is replaced, members 0, 1 and 3 have committed that. Member 2 lacks some of it, as does the
    /// old disk from which member 1 starts.
    fn first_states(&self) -> Vec<State> {
        let mut s = State::default();
        let heard = Witness { term: 1, ..Witness::default() };
        let mut lead = Lead::default();
        s.members[..self.case.members].iter_mut().for_each(|it| it.ballot = 1);
        if !self.case.is_unseated {
            s.witnesses[..3].fill(heard);
            lead.shown[..3].fill(Some(heard));
        }
        if !self.replaces_member() {
            return vec![s.with(|s| s.members[0].lead = Some(lead))];
        }
        let log = Log(0).with(1, JOINT).with(1, FINAL);
        if self.case.rule != Rule::JointUnmarked {
            s.witnesses[..2].fill(Witness { mark: log.cut(1), ..heard });
            lead.shown[..2].fill(Some(s.witnesses[0]));
        }
        s.members[0].lead = Some(Lead { matched: [2, 2, 0, 2], ..lead });
        (s.members[0].log, s.members[3].log, s.members[1].is_starting) = (log, log, true);
        let behind = |(old, lacking)| {
            s.with(|s| (s.members[1].log, s.members[2].log) = (log.cut(old), log.cut(lacking)))
        };
        [(0, 0), (0, 1), (1, 0), (1, 1)].map(behind).into()
    }
}

/// Gives the promise that is broken. A search that `expects_failure` takes more memory, and prints a shortest run that fails.
fn explore(case: Case, expects_failure: bool) -> Result<(), &'static str> {
    let (model, hasher) = (Model { case, seats: RefCell::default() }, RandomState::new());
    let mut unexplored = VecDeque::from_iter(model.first_states().into_iter().map(|it| (it, 0)));
    let (mut seen, mut steps, mut out) = (FxHashSet::default(), vec![(0, "", 0)], Vec::new());
    let mut signs_after_faults = false;
    while let Some((s, at)) = if expects_failure { unexplored.pop_front() } else { unexplored.pop_back() } {
        if let Err(broken) = model.next(&s, &mut out) {
            let run =
                std::iter::successors(Some(steps[at]), |(before, ..)| (*before > 0).then(|| steps[*before]));
            let run = Vec::from_iter(run.map(|(_, what, who)| format!("{what} {who}"))).into_iter().rev();
            println!("{case:?} {broken}: {}", Vec::from_iter(run).join("; "));
            return Err(broken);
        }
        let signs_late = s.signed.id().0 > 1 || case.elections == 0 && s.went_back && s.signed.len() > 1;
        let has_moved = !matches!(case.fault, Fault::Erased | Fault::Replaced) || s.signed.content() >= SEATS;
        signs_after_faults |= signs_late && has_moved;
        for (next, what, who) in
            out.drain(..).filter(|(it, ..)| *it != s && seen.insert(it.fingerprint(&hasher)))
        {
            steps.extend(expects_failure.then_some((at, what, who)));
            unexplored.push_back((next, steps.len() - 1));
        }
    }
    println!("{case:?}: {} states", seen.len());
    assert!(signs_after_faults, "the model never goes on");
    Ok(())
}

/// The case holds as built, and each of the simpler rules breaks its promise in it.
fn check(case: Case, simpler: &[(Rule, &str)]) {
    assert_eq!(explore(case, false).or_else(|_| explore(case, true)), Ok(()));
    for (rule, broken) in simpler {
        assert_eq!(explore(Case { rule: *rule, ..case }, true), Err(*broken), "{rule:?}");
    }
}

#[test]
#[ignore = "long"]
fn one_old_disk_and_a_lying_witness_lose_nothing() {
    let case = Case {
        members: 3,
        fault: Fault::Lies,
        elections: 1,
        entries: 1,
        restarts: 1,
        old_disks: 1,
        ..Case::default()
    };
    check(
        case,
        &[(Rule::UnsignedMarks, LOSES), (Rule::StartOnTwoWitnesses, LOSES), (Rule::TrustApplied, CUTS)],
    );
}

#[test]
fn a_new_leader_builds_nothing_anew_whose_mark_a_witness_hides() {
    let case = Case { members: 1, fault: Fault::Lies, elections: 1, entries: 1, ..Case::default() };
    check(case, &[(Rule::RebuildOnMajority, REBUILDS)]);
}

#[test]
fn members_that_go_back_with_their_memory_sign_nothing_anew() {
    let case = Case { members: 3, back: Back::Memory, entries: 2, ..Case::default() };
    let simpler = [Rule::MarksWithoutHashes, Rule::OffersReplaceAnything, Rule::SnapshotsBeforeSigning];
    check(case, &simpler.map(|rule| (rule, TWICE)));
}

#[test]
fn copies_that_run_beside_their_originals_sign_one_history() {
    check(
        Case { members: 1, back: Back::Copies, entries: 2, elections: 1, ..Case::default() },
        &[(Rule::SnapshotsByIndex, TWICE)],
    );
}

#[test]
fn an_erased_witness_hides_no_rollback() {
    let case = Case {
        members: 1,
        fault: Fault::Erased,
        back: Back::Memory,
        elections: 1,
        entries: 1,
        ..Case::default()
    };
    check(case, &[(Rule::NoIdentities, TWICE)]);
}

#[test]
fn an_erased_witness_hides_no_rollback_to_before_the_first_mark() {
    let case = Case {
        members: 1,
        fault: Fault::Erased,
        back: Back::Disks,
        elections: 1,
        is_unseated: true,
        ..Case::default()
    };
    check(case, &[(Rule::FirstSeatsByMajority, TWICE)]);
}

#[test]
fn a_change_of_witnesses_hides_no_rollback() {
    let case =
        Case { members: 1, fault: Fault::Replaced, back: Back::Disks, elections: 1, ..Case::default() };
    check(case, &[(Rule::SeatsChangeAtOnce, TWICE)]);
}

#[test]
#[ignore = "long"]
fn a_replaced_member_and_an_old_disk_make_no_second_exchange() {
    let case = Case { members: 4, fault: Fault::Lies, elections: 2, ..Case::default() };
    check(case, &[(Rule::JointUnmarked, TWICE)]);
}
