//! An exchange gives up the end of its history and signs another. No result mixes the two, and only those who had a
//! result of the lost part are told.

use std::collections::BTreeMap;
use std::ops::Range;

use rand::prelude::*;
use tickproof_core::evidence::{Anchor, Bundle, Claim, Evidence, Update, split_frame};
use tickproof_core::proof::plan::Plan;
use tickproof_core::{
    Answer, Content, Epoch, Event, Outcome, PublicKey, QueryId, Rejection, RootKey, Seq, Signer, Start,
    Stint, Timeline, Trade,
};
use tickproof_forest::{Prover, Stream};
use tickproof_session::recording::{Entry, Outline, RecordingError};
use tickproof_session::{Cursor, History};

use crate::properties::Seed;
use crate::random;
use crate::recordings::replay;
use crate::rig::{COUNT, Exchange, User, end};
use crate::world::{World, signer, update};

const QUERY: QueryId = QueryId(0);

struct Fork {
    lost: World,
    kept: World,
    branch: u64,
}

impl Fork {
    /// The lost history ends before `halt`. The other has no trades from `branch` until `restart`, and then these keys.
    /// `stints` are those before the branch, those that are lost, and those after the one that begins at the branch.
    fn new(
        trades: &[Trade],
        [branch, halt, restart, epochs]: [u64; 4],
        keys: &[(u32, u64)],
        stints: &[Vec<Range<u64>>; 3],
    ) -> Self {
        let [shared, lost, later] = stints.each_ref().map(Vec::as_slice);
        let stints = [shared, std::slice::from_ref(&(branch..restart)), later].concat();
        let feed = random::feed();
        let at = |epoch| trades.partition_point(|trade| trade.time_ns < feed.start_ns(Epoch(epoch)));
        let kept = trades[..at(branch)].iter().chain(&trades[at(restart)..]).zip(1..);
        let kept = Vec::from_iter(kept.map(|(trade, seq)| Trade { seq: Seq(seq), ..trade.clone() }));
        Self {
            lost: World::signed_by(feed, &trades[..at(halt)], halt, 0, &[(1, 0)], &[shared, lost].concat()),
            kept: World::signed_by(feed, &kept, epochs, 0, &[&[(1, 0)], keys].concat(), &stints),
            branch,
        }
    }

    /// One trade of `A` in each epoch, of which those from 40 to 49 are lost. Trading starts again at 70.
    fn simple(keys: &[(u32, u64)]) -> Self {
        Self::restarted(keys, Default::default())
    }

    /// The same with further `stints`, as in [`Self::new`].
    fn restarted(keys: &[(u32, u64)], stints: [Vec<Range<u64>>; 3]) -> Self {
        let trades =
            Vec::from_iter((0..400).map(|epoch| crate::rig::trade(&random::feed(), Epoch(epoch), 1)));
        Self::new(&trades, [40, 50, 70, 400], keys, &stints)
    }
}

/// A subscriber of one query, with a cursor and a recording that outlive it.
struct Follower<'a> {
    query: &'a str,
    user: User,
    cursor: Cursor,
    recording: Vec<u8>,
    answers: Vec<Answer>,
    /// Each `Rewritten`, after how many results.
    told: Vec<(usize, Option<Epoch>)>,
    rejections: usize,
    /// A relay that is further behind lacks a stint that it has met, and so is of no use to it.
    oldest_head: u64,
}

impl<'a> Follower<'a> {
    fn new(query: &'a str, first: u64) -> Self {
        let (mut user, mut cursor) =
            (User::of(random::feed()), Cursor::new(&random::feed(), &[query]).unwrap());
        user.subscribe(query, cursor.start(0, Start::At(Epoch(first))));
        Self {
            query,
            user,
            cursor,
            recording: Vec::new(),
            answers: Vec::new(),
            told: Vec::new(),
            rejections: 0,
            oldest_head: 0,
        }
    }

    fn restart(&mut self) {
        self.resume(&self.cursor.lay_out().0);
    }

    fn resume(&mut self, stored: &str) {
        self.go_on_from(Cursor::resume(stored.as_bytes(), &random::feed(), &[self.query]).unwrap());
    }

    fn go_on_from(&mut self, cursor: Cursor) {
        self.recording.extend(self.user.verifier.take_recording());
        self.cursor = cursor;
        self.user = User::of(random::feed());
        self.user.subscribe(self.query, self.cursor.start(0, Start::Now));
    }

    fn plan(&self) -> Plan {
        Plan::new(&random::feed(), &self.query.parse().unwrap()).unwrap()
    }

    fn due(&self) -> u64 {
        self.user.verifier.progress(QUERY).unwrap().due.0
    }

    fn receive(&mut self, bundle: &[u8]) -> Result<Outcome, Rejection> {
        let outcome = self.user.receive(bundle);
        self.rejections += usize::from(outcome.is_err());
        for event in self.user.events() {
            match event {
                Event::Rewritten { from, .. } => self.told.push((self.answers.len(), from)),
                Event::Result { answer, .. } => {
                    assert!(answer.follows_rewrite().and(self.cursor.overlap(0, &answer)).is_none());
                    self.cursor.pass(0, &answer);
                    self.answers.push(answer);
                }
                _ => {}
            }
        }
        outcome
    }

    /// Takes one bundle from a relay that knows only the cursor.
    fn hear(&mut self, world: &World, head: u64, budget_bytes: usize) -> Result<Outcome, Rejection> {
        self.receive(&self.user.bundle_from(&world.views[head as usize], QUERY, budget_bytes))
    }

    /// Takes the results up to `last`, from relays that are as far ahead as `ahead` says.
    fn follow(&mut self, world: &World, last: u64, mut ahead: impl FnMut() -> u64) {
        while self.due() <= last {
            let (due, mut tries) = (self.due(), 0..20);
            let head = (due + ahead()).clamp(self.oldest_head, last);
            while self.due() == due {
                let outcome = self.hear(world, head, usize::MAX);
                assert!(tries.next().is_some(), "{outcome:?} for {due} at head {head}: {}", self.query);
            }
        }
    }

    /// Checks that the first `old` results are the lost history's and the rest the other's, each once and in order, and
    /// that the recording proves as much.
    #[track_caller]
    fn assert_exact(&mut self, fork: &Fork, old: usize) {
        let (query, step) = (self.query, fork.kept.oracle.step(self.query).unwrap());
        let goes_on = |_: &Answer, next: &Answer| !matches!(next.content(), Content::Trades(it) if it.reset);
        let expected = |world: &World| {
            let epochs =
                self.answers.chunk_by(goes_on).map(|run| Vec::from_iter(run.iter().map(Answer::epoch)));
            Vec::from_iter(epochs.flat_map(|epochs| world.oracle.expected(query, &epochs).unwrap()))
        };
        let [lost, kept] = [&fork.lost, &fork.kept].map(expected);
        for (answer, expected) in self.answers.iter().zip(lost[..old].iter().chain(&kept[old..])) {
            assert_eq!(tickproof_oracle::Outcome::of(answer), *expected, "epoch {}: {query}", answer.epoch());
        }
        assert!(self.answers.windows(2).all(|pair| pair[0].epoch().0 + step == pair[1].epoch().0), "{query}");

        self.recording.extend(self.user.verifier.take_recording());
        let (entries, outcome) = replay(random::feed(), 0, &self.recording);
        let result = |entry| if let Entry::Result(_, answer) = entry { Some(answer) } else { None };
        let proven = Vec::from_iter(entries.into_iter().filter_map(result));
        assert!(outcome.is_ok() || self.answers.is_empty(), "{outcome:?}: {query}");
        let differing = proven.iter().zip(&self.answers).find(|(proven, had)| proven != had);
        assert!(proven == self.answers, "{query}: {differing:?}");
        let told =
            proven.iter().enumerate().filter_map(|(at, answer)| Some((at, answer.follows_rewrite()?.from)));
        assert!(told.eq(self.told.iter().copied().filter(|(at, _)| *at < proven.len())), "{query}");
    }
}

/// Has followers of random queries come some way in the lost history, and perhaps restart, before `test`.
fn for_forks(count: u64, recovers: bool, mut test: impl FnMut(&mut StdRng, &Fork, Follower<'_>)) {
    for seed in random::seeds(count).map(Seed) {
        let rng = &mut StdRng::seed_from_u64(seed.0);
        let epochs = *[70, 150, 250].choose(rng).unwrap();
        let (trades, branch) = (random::market(rng, epochs), rng.random_range(5..epochs / 2));
        let halt = branch + rng.random_range(1..epochs / 3);
        let edges = [branch, halt, halt + rng.random_range(0..5), epochs];
        let mut stints =
            [0..branch, branch..halt, edges[2]..epochs].map(|epochs| random::stints(rng, epochs));
        if recovers {
            // A second lost stint would leave the branch unknown.
            stints[1].truncate(1);
        }
        // After a further key, only a relay with an early head shows the recovery's. That needs a feed with stints.
        let rotates = recovers && seed.0 % 2 == 1;
        if rotates {
            stints[0].retain(|stop| stop.start > 0);
            stints[0].insert(0, 0..1);
        }
        let keys = [(Timeline::SERIALS, branch), (Timeline::SERIALS + 1, branch + 1)];
        let keys = &keys[..usize::from(recovers) + usize::from(rotates)];
        let fork = Fork::new(&trades, edges, keys, &stints);
        for draw in 0..55 {
            let query =
                if draw < 40 { random::query } else { random::query_of_sessions }(rng, &trades, epochs);
            let mut follower = Follower::new(&query, rng.random_range(0..halt));
            let last = *[halt - 1, branch - 1, branch, rng.random_range(0..halt)].choose(rng).unwrap();
            follower.follow(&fork.lost, last, || *[0, 0, 1, 9].choose(rng).unwrap());
            if rng.random_bool(0.3) {
                // A piece of a first window, or of a step.
                let cut =
                    follower.user.verifier.progress(QUERY).unwrap().cursor.known.0 + rng.random_range(1..40);
                let view = fork.lost.views.last().unwrap();
                follower.oldest_head = view.tip().stint().first().0.min(branch);
                let piece = follower.user.piece(view, QUERY, Epoch(cut));
                follower.receive(&piece).unwrap();
            }
            if rng.random_bool(0.3) {
                follower.restart();
            }
            test(rng, &fork, follower);
        }
    }
}

#[test]
#[ignore = "long"]
fn a_recovery_tells_just_those_who_passed_its_branch_and_blames_no_relay() {
    let mut cases = BTreeMap::<bool, usize>::new();
    for_forks(16, true, |rng, fork, mut follower| {
        let (old, last) = (follower.answers.len(), fork.kept.last());
        if follower.due() > last {
            return;
        }
        let has_passed = follower.answers.last().is_some_and(|answer| answer.epoch().0 >= fork.branch);
        follower.follow(&fork.kept, last, || *[0, 0, 1, 9, 200].choose(rng).unwrap());
        let told = Vec::from_iter(has_passed.then_some((old, Some(Epoch(fork.branch)))));
        // Conditions that contradict each other give the same results in every history, and show no stint.
        let is_void = follower.plan().symbols.is_some_and(|symbols| symbols.is_empty());
        assert!(follower.told == told || is_void && follower.told.is_empty(), "{}", follower.query);
        assert_eq!(follower.rejections, 0, "{}", follower.query);
        follower.assert_exact(fork, old);
        *cases.entry(has_passed).or_default() += 1;
    });
    assert_eq!(cases.len(), 2);
}

#[test]
#[ignore = "long"]
fn a_rollback_tells_all_who_passed_its_branch_before_any_result_and_blames_no_relay() {
    let mut cases = BTreeMap::<bool, usize>::new();
    for_forks(16, false, |rng, fork, mut follower| {
        let (old, last) = (follower.answers.len(), fork.kept.last());
        if follower.due() > last {
            return;
        }
        let has_passed = follower.answers.last().is_some_and(|answer| answer.epoch().0 >= fork.branch);
        follower.follow(&fork.kept, last, || *[0, 0, 1, 9, 200].choose(rng).unwrap());
        // Conditions that contradict each other give the same results in every history.
        let is_told = has_passed && follower.plan().symbols.is_none_or(|symbols| !symbols.is_empty());
        let told = Vec::from_iter(is_told.then_some((old, Some(Epoch(fork.branch)))));
        // Nothing leads back from the second of two lost stints, for one who has lost results.
        let lost = fork.lost.views[fork.branch as usize..].iter();
        let lost = lost.filter(|view| view.tip().stint().first().next() == view.end()).count();
        assert!(
            follower.told == told || (lost > 1 && has_passed && follower.told == [(old, None)]),
            "{}",
            follower.query
        );
        assert_eq!(follower.rejections, 0, "{}", follower.query);
        follower.assert_exact(fork, old);
        *cases.entry(has_passed).or_default() += 1;
    });
    assert_eq!(cases.len(), 2);
}

const SHAPES: [&str; 6] = [
    "SELECT count FROM trades WHERE symbol = 'A' WINDOW 30s",
    "SELECT count, high FROM trades WINDOW 3s EVERY 500ms",
    "SELECT count FROM trades WHERE side = 'buy' WINDOW 3s",
    "SELECT symbol, count FROM trades GROUP BY symbol WINDOW 3s",
    "SELECT symbol, count FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 3s",
    "SELECT * FROM trades WINDOW 100ms",
];

/// One that has had the lost history's results up to `last`.
fn until<'a>(fork: &Fork, query: &'a str, last: u64) -> Follower<'a> {
    let mut follower = Follower::new(query, 29);
    follower.follow(&fork.lost, last, || 0);
    follower
}

#[test]
fn a_rollback_is_told_before_any_mixed_result_even_once_new_trades_outnumber_the_lost() {
    let fork = Fork::simple(&[]);
    for (query, restarts) in SHAPES.into_iter().flat_map(|query| [(query, false), (query, true)]) {
        let mut follower = until(&fork, query, 49);
        let old = follower.answers.len();
        if restarts {
            follower.restart();
        }
        follower.follow(&fork.kept, 200, || 200);
        assert_eq!((&follower.told[..], follower.rejections), (&[(old, Some(Epoch(40)))][..], 0), "{query}");
        follower.assert_exact(&fork, old);
    }
}

/// Its first update ends before the new trades, and the signed totals have room for the lost ones.
#[test]
fn a_rollback_is_told_before_any_result_of_a_long_catch_up() {
    let fork = Fork::simple(&[]);
    let mut follower = until(&fork, SHAPES[0], 49);
    follower.follow(&fork.kept, 399, || 399);
    assert_eq!(follower.told, [(21, Some(Epoch(40)))]);
    follower.assert_exact(&fork, 21);
}

/// Of joined recordings that verify, each rewrite with the epoch of the result that follows it.
#[track_caller]
fn rewrites(parts: &[&[u8]]) -> Vec<(Option<u64>, u64)> {
    let (entries, outcome) = replay(random::feed(), 0, &parts.concat());
    outcome.unwrap();
    let rewrite = |entry| match entry {
        Entry::Result(_, it) => Some((it.follows_rewrite()?.from.map(|from| from.0), it.epoch().0)),
        _ => None,
    };
    entries.into_iter().filter_map(rewrite).collect()
}

#[test]
fn a_recording_tells_of_a_branch_itself_just_if_it_has_results_beyond_it() {
    for fork in [Fork::simple(&[]), Fork::simple(&[(Timeline::SERIALS, 40)])] {
        for (last, first) in [(39, 35), (39, 40), (40, 35), (40, 41), (49, 35), (49, 40), (49, 50)] {
            let [lost, kept] =
                [(&fork.lost, 30, last), (&fork.kept, first, 80)].map(|(world, first, last)| {
                    let mut follower = Follower::new(COUNT, first);
                    follower.follow(world, last, || last);
                    follower.user.verifier.take_recording()
                });
            assert_eq!(rewrites(&[&lost, &kept]), Vec::from_iter((last >= 40).then_some((Some(40), first))));
        }
    }
}

fn recorded(world: &World, first: u64, last: u64) -> Vec<u8> {
    let mut follower = Follower::new(COUNT, first);
    follower.follow(world, last, || last);
    follower.user.verifier.take_recording()
}

#[test]
fn a_recording_fails_if_results_follow_those_that_replaced_them() {
    for fork in [Fork::simple(&[]), Fork::simple(&[(Timeline::SERIALS, 40)])] {
        let verify = |first, last| {
            let joined = [recorded(&fork.kept, first, 80), recorded(&fork.lost, 30, last)].concat();
            replay(random::feed(), 0, &joined).1.map(drop)
        };
        assert_eq!(verify(40, 39), Ok(()));
        assert_eq!(verify(41, 40), Err(RecordingError::Replaced(COUNT.into())));
        assert!(verify(30, 49).is_err());
    }
}

#[test]
fn a_recording_tells_of_a_loss_although_no_hash_links_the_lost_stint() {
    let [lost, kept] = [&[40..42, 45..47][..], std::slice::from_ref(&(40..70))]
        .map(|stops| World::signed_by(random::feed(), &[], 130, 0, &[(1, 0)], stops));
    let (lost, kept) = (recorded(&lost, 50, 60), recorded(&kept, 61, 80));
    assert_eq!(rewrites(&[&lost, &kept]), [(None, 61)]);
    assert_eq!(
        replay(random::feed(), 0, &[kept, lost].concat()).1,
        Err(RecordingError::Replaced(COUNT.into()))
    );
}

#[test]
fn a_recording_goes_on_past_an_epoch_that_was_signed_twice_and_fails_only_if_lost_results_come_last() {
    let fork = Fork::simple(&[]);
    let record = |world: &World, first, last| {
        let mut follower = Follower::new(COUNT, first);
        follower.follow(world, last, || 0);
        follower
    };
    let results = |parts: &[&[u8]]| {
        let (entries, outcome) = replay(random::feed(), 0, &parts.concat());
        (entries.iter().filter(|entry| matches!(entry, Entry::Result(..))).count(), outcome.map(drop))
    };
    let mut told = record(&fork.lost, 30, 45);
    let lost = told.user.verifier.take_recording();
    told.follow(&fork.kept, 46, || 0);
    let rewritten = told.user.verifier.take_recording();
    // As the manual says, the subscriber starts again after the last result that it has kept.
    let again = record(&fork.kept, 40, 60).user.verifier.take_recording();
    assert_eq!(results(&[&lost, &rewritten, &again]), (16 + 1 + 21, Ok(())));
    assert_eq!(rewrites(&[&lost, &again]), [(Some(40), 40)]);
    // A rewrite tells only of the results before it in the file, and from its own epoch on.
    assert_eq!(results(&[&lost, &rewritten, &again, &lost]).1, Err(RecordingError::Fork(Epoch(40))));
    let mut later = record(&fork.kept, 40, 100);
    let trades = (0..40).chain(70..90).map(|epoch| crate::rig::trade(&random::feed(), Epoch(epoch), 1));
    let trades = Vec::from_iter(trades.zip(1..).map(|(trade, seq)| Trade { seq: Seq(seq), ..trade }));
    later.follow(
        &World::signed_by(random::feed(), &trades, 130, 0, &[(1, 0)], &[40..70, 90..110]),
        101,
        || 0,
    );
    assert_eq!(later.told, [(61, Some(Epoch(90)))]);
    let later = later.user.verifier.take_recording();
    assert_eq!(results(&[&later]).1, Ok(()));
    assert_eq!(rewrites(&[&lost, &later]), [(Some(40), 40), (Some(90), 101)]);
    assert_eq!(results(&[&again, &lost]), (16 + 21, Err(RecordingError::Fork(Epoch(40)))));

    // The lost results are all of a later stint than the branch, so nothing in the file links theirs to the one that holds.
    let [lost, kept] = [45..50, 40..70]
        .map(|stop| World::signed_by(random::feed(), &[], 130, 0, &[(1, 0)], &[10..12, stop]));
    let mut told = record(&lost, 52, 60);
    told.follow(&kept, 61, || 0);
    assert_eq!(told.told, [(9, Some(Epoch(40)))]);
    let (told, again) =
        (told.user.verifier.take_recording(), record(&kept, 52, 70).user.verifier.take_recording());
    assert_eq!(results(&[&told, &again]).1, Ok(()));

    // A recovery that withdraws all of the second history says nothing for the first, whose loss the stints show.
    let signed = |keys: &[(u32, u64)], stops: &[Range<u64>]| {
        World::signed_by(random::feed(), &[], 130, 0, keys, stops)
    };
    let untold = record(&fork.lost, 30, 49).user.verifier.take_recording();
    let mut second = record(&signed(&[(1, 0)], std::slice::from_ref(&(35..37))), 45, 60);
    second.follow(&signed(&[(1, 0), (1024, 44)], &[35..37, 44..70]), 61, || 0);
    assert_eq!(second.told, [(16, Some(Epoch(44)))]);
    let second = second.user.verifier.take_recording();
    assert_eq!(rewrites(&[&untold, &second]), [(Some(35), 45), (Some(44), 61)]);
}

fn without_stamps(recording: &[u8]) -> Vec<u8> {
    let mut stripped = tickproof_core::recording::header(&random::feed());
    let mut rest = &recording[stripped.len()..];
    while let Some((frame, length)) = split_frame(rest, usize::MAX).unwrap() {
        if let Ok(Evidence::Update(update)) = Evidence::decode(frame) {
            let stamps = update.proof.chunks(32).map_while(Stint::from_stamp).count();
            Evidence::Update(Update { proof: &update.proof[32 * stamps..], ..update }).encode(&mut stripped);
        } else {
            stripped.extend_from_slice(&rest[..length]);
        }
        rest = &rest[length..];
    }
    stripped
}

#[test]
fn a_rollback_that_was_told_does_not_count_against_results_that_missed_restarts() {
    let trades = Vec::from_iter((0..200).map(|epoch| crate::rig::trade(&random::feed(), Epoch(epoch), 1)));
    let stints = [vec![5..7, 10..12], vec![], vec![100..102, 120..122]];
    let Fork { lost, kept, .. } = Fork::new(&trades, [40, 50, 70, 200], &[], &stints);
    let record = |first, parts: &[(&World, u64)]| {
        let mut follower = Follower::new(COUNT, first);
        parts.iter().for_each(|(world, last)| follower.follow(world, *last, || *last));
        (follower.user.verifier.take_recording(), follower.told)
    };
    let verify = |parts: &[&[u8]]| replay(random::feed(), 0, &parts.concat()).1.map(drop);
    let (told, notices) = record(30, &[(&lost, 42), (&kept, 80)]);
    assert_eq!(notices, [(13, Some(Epoch(40)))]);

    // Two restarts later, nothing links the stint of a replay by release 0.5.0 to the others.
    let linked = |first| record(first, &[(&kept, 130)]).0;
    let replayed = |first| without_stamps(&linked(first));
    let (whole, rest) = (replayed(30), replayed(81));
    let (again, untold) = (record(40, &[(&kept, 80)]).0, record(30, &[(&lost, 42)]).0);
    for parts in [&[&told[..], &whole][..], &[&whole, &told], &[&told, &again, &rest]] {
        assert_eq!(verify(parts), Ok(()));
    }
    assert_eq!(verify(&[&told, &whole, &untold]), Err(RecordingError::Fork(Epoch(40))));
    assert_eq!(rewrites(&[&untold, &again, &rest]), [(Some(40), 40)]);
    // With no link, the first result that differs shows a branch, and not where it is.
    assert_eq!(rewrites(&[&untold, &whole]), [(None, 40)]);
    assert_eq!(rewrites(&[&untold, &linked(30)]), [(Some(40), 30)]);

    // Lost results end before the first two versions. Only the rollback's own stint, or its rewrite, shows their loss.
    let (told, short) = (record(30, &[(&lost, 48), (&kept, 80)]).0, record(30, &[(&lost, 42)]).0);
    assert_eq!(verify(&[&short, &told, &replayed(45)]), Ok(()));
    assert_eq!(verify(&[&told, &replayed(45), &short]), Err(RecordingError::Fork(Epoch(45))));
}

#[test]
fn a_place_that_names_no_stint_is_told_just_if_it_lies_within_a_stop() {
    let trades = Vec::from_iter((0..200).map(|epoch| crate::rig::trade(&random::feed(), Epoch(epoch), 1)));
    let fork =
        Fork::new(&trades, [40, 50, 70, 200], &[], &[vec![0..3, 9..12], vec![], vec![90..95, 110..115]]);
    for (world, last, told) in [(&fork.lost, 39, None), (&fork.lost, 45, Some(40)), (&fork.kept, 80, None)] {
        let mut follower = Follower::new(COUNT, 30);
        follower.follow(world, last, || 0);
        let history = Some(History::Timeline(Timeline(0)));
        follower.cursor.seek(0, follower.cursor.place_after_kept(0, Epoch(last), history));
        follower.restart();
        follower.follow(&fork.kept, 130, || 130);
        let branches = Vec::from_iter(follower.told.iter().map(|(_, from)| from.unwrap().0));
        assert_eq!((branches.as_slice(), follower.rejections), (told.as_slice(), 0));
        follower.assert_exact(&fork, if told.is_some() { 16 } else { 0 });
    }
}

#[test]
fn a_result_of_a_stop_that_is_read_back_by_its_epoch_causes_no_notice() {
    let (fork, mut follower) = (Fork::simple(&[]), Follower::new(COUNT, 30));
    follower.follow(&fork.kept, 39, || 0);
    let mut stored = follower.cursor.clone();
    follower.follow(&fork.kept, 40, || 0);
    stored.seek(0, stored.place_after_kept(0, Epoch(40), follower.answers.last().map(History::of)));
    follower.resume(&stored.lay_out().0);
    follower.follow(&fork.kept, 80, || 0);
    assert_eq!(follower.told, []);
}

#[test]
fn a_place_that_names_no_history_is_told_of_any_loss_and_of_nothing_once_it_is_past_the_stop() {
    for keys in [&[(1024, 40)][..], &[]] {
        let fork = Fork::simple(keys);
        for (last, told) in [(39, &[][..]), (45, &[(0, Some(Epoch(40)))]), (80, &[])] {
            let mut follower = Follower::new(COUNT, 0);
            follower.cursor.seek(0, follower.cursor.place_after_kept(0, Epoch(last), None));
            follower.restart();
            follower.follow(&fork.kept, 100, || 100);
            assert_eq!((&follower.told[..], follower.rejections), (told, 0), "{keys:?} {last}");
        }
    }
}

#[test]
fn a_result_that_was_in_hand_is_told_of_even_if_it_is_lost_while_earlier_ones_come_again() {
    for (keys, again) in [(&[(1024, 40)][..], 0), (&[], 0), (&[(1024, 40)], 37), (&[], 37)] {
        let fork = Fork::simple(keys);
        let mut follower = until(&fork, SHAPES[5], 35);
        let mut stored = follower.cursor.clone();
        follower.follow(&fork.lost, 45, || 0);
        stored.seek(0, stored.place_in_hand(0, follower.answers.last().unwrap()).unwrap());
        follower.resume(&stored.lay_out().0);
        follower.follow(&fork.lost, again, || 0);
        follower.restart();
        let old = follower.answers.len();
        follower.follow(&fork.kept, 100, || 100);
        assert_eq!(follower.told, [(old, Some(Epoch(40)))]);
        assert_eq!(follower.answers[old].epoch(), Epoch(again.max(35) + 1));
    }
}

#[test]
fn a_cursor_that_falls_back_to_its_recording_is_told_of_the_results_that_it_had_passed() {
    let fork = Fork::simple(&[]);
    let mut follower = until(&fork, SHAPES[5], 35);
    follower.cursor.note_proven(Some(("proofs".into(), 0)));
    follower.follow(&fork.lost, 45, || 0);
    follower.cursor.fall_back(&Outline::default());
    follower.restart();
    let old = follower.answers.len();
    follower.follow(&fork.kept, 100, || 100);
    assert_eq!((follower.answers[old].epoch(), follower.told), (Epoch(36), vec![(old, Some(Epoch(40)))]));
}

#[test]
fn a_rollback_is_told_to_one_who_also_missed_a_later_recovery() {
    let fork = Fork::simple(&[(1024, 90)]);
    for query in SHAPES {
        let mut follower = until(&fork, query, 49);
        let old = follower.answers.len();
        follower.follow(&fork.kept, 100, || 100);
        assert_eq!(follower.told, [(old, Some(Epoch(40)))], "{query}");
        follower.assert_exact(&fork, old);
    }
}

/// The exchange was rolled back to epoch 40. A recovery has then taken back the history that went on until epoch 50.
#[test]
fn one_who_followed_a_rollback_is_told_from_its_branch_when_the_other_history_is_taken_back() {
    let (feed, keys) = (random::feed(), [(1, 0), (1024, 50)]);
    let trades = Vec::from_iter((0..50).map(|epoch| crate::rig::trade(&feed, Epoch(epoch), 1)));
    let trades =
        Vec::from_iter(trades.into_iter().zip(1..).map(|(trade, seq)| Trade { seq: Seq(seq), ..trade }));
    let fork = Fork {
        lost: World::signed_by(feed, &trades[..40], 100, 0, &keys[..1], &[40..70, 85..90]),
        kept: World::signed_by(feed, &trades, 200, 0, &keys, std::slice::from_ref(&(50..120))),
        branch: 40,
    };
    for query in SHAPES {
        for (last, from) in [(39, None), (44, Some(Some(40))), (79, Some(Some(40))), (99, Some(Some(40)))] {
            let mut follower = until(&fork, query, last);
            let old = follower.answers.len();
            follower.follow(&fork.kept, 150, || 100);
            let earliest = follower.told.iter().map(|(at, from)| (*at, from.map(|from| from.0))).min();
            assert_eq!((earliest, follower.rejections), (from.map(|from| (old, from)), 0), "{last}: {query}");
            if last < 85 {
                follower.assert_exact(&fork, old);
            }
        }
    }
}

/// The lost history had the same totals at edge 50 as the other has at 80, so only the stamp tells them apart.
#[test]
fn a_liar_cannot_follow_totals_across_a_rollback_in_one_step() {
    let fork = Fork::simple(&[]);
    let mut follower =
        Follower::new("SELECT count FROM trades WHERE symbol = 'A' WINDOW 3100ms EVERY 3100ms", 49);
    follower.follow(&fork.lost, 49, || 0);
    let (plan, view) = (follower.plan(), &fork.kept.views[80]);
    let mut stream = Stream::new(plan.clone(), plan.schedule(Epoch(79)).cursor(80, true)).unwrap();
    let (mut step, mut lie) = (Vec::new(), Vec::new());
    Prover::default().advance_to(view, &mut stream, QUERY.0, Epoch(81), &mut step).unwrap();
    Anchor::Head(view.latest().unwrap().head).encode(&mut lie);
    Evidence::Update(Update { from: Epoch(50), ..update(&step) }).encode(&mut lie);
    assert_eq!(follower.receive(&lie), Ok(Outcome::AskAgain));
    assert_eq!(follower.told, [(1, Some(Epoch(40)))]);
}

#[test]
fn no_sequence_number_comes_twice_untold_even_to_a_cursor_that_never_reaches_the_present() {
    let fork = Fork::simple(&[]);
    let mut follower = Follower::new(SHAPES[5], 45);
    follower.hear(&fork.lost, 49, 1).unwrap();
    assert_eq!(follower.answers.len(), 1);
    follower.restart();
    follower.follow(&fork.kept, 399, || 399);
    assert_eq!(follower.told, [(1, Some(Epoch(40)))]);
    follower.assert_exact(&fork, 1);
}

#[test]
#[ignore = "long"]
fn a_relay_with_the_lost_history_leads_nobody_back_and_causes_no_notice() {
    for keys in [&[(1024, 40)][..], &[]] {
        let fork = Fork::simple(keys);
        for (query, restarts) in SHAPES.into_iter().flat_map(|query| [(query, false), (query, true)]) {
            let mut follower = until(&fork, query, 44);
            let old = follower.answers.len();
            while follower.told.is_empty() || (restarts && follower.answers.len() == old) {
                _ = follower.hear(&fork.kept, 60, 1);
            }
            if restarts {
                follower.restart();
            }
            (0..3).for_each(|_| _ = follower.hear(&fork.lost, 49, usize::MAX));
            follower.follow(&fork.kept, 100, || 100);
            assert_eq!(follower.told.len(), 1, "{query}");
            follower.assert_exact(&fork, old);
        }
    }
}

#[test]
fn a_delegation_whose_key_has_signed_nothing_rewrites_nothing() {
    let fork = Fork::simple(&[(1024, 40)]);
    for query in SHAPES {
        let mut follower = until(&fork, query, 44);
        let bundle = follower.user.bundle_from(&fork.kept.views[49], QUERY, usize::MAX);
        let Some(Ok(Claim::Update { anchor, .. })) = Bundle::new(&bundle).nth(1) else {
            panic!("an update follows the delegation")
        };
        let signature = match &anchor {
            Anchor::Node(node) => node.signature,
            _ => anchor.head().unwrap().signature,
        };
        let mut forged = bundle.clone();
        forged[bundle.windows(64).position(|bytes| bytes == signature).unwrap()] ^= 1;
        _ = follower.receive(&forged);
        assert!(follower.receive(&forged).is_err(), "{query}");
        follower.follow(&fork.lost, 49, || 0);
        assert_eq!(follower.told, [], "{query}");
        follower.assert_exact(&fork, follower.answers.len());
    }
}

#[test]
fn after_further_keys_a_subscriber_is_spared_unless_a_timeline_may_have_been_left_out() {
    // The relay shows the delegations of some epochs.
    for (keys, shown, last, told) in [
        ([(1024, 40), (1025, 60)], &[40][..], 39, None),
        ([(1024, 40), (1025, 60)], &[], 39, None),
        ([(1024, 40), (1025, 60)], &[], 40, Some(Some(Epoch(40)))),
        ([(1024, 40), (2048, 60)], &[40], 39, None),
        ([(1024, 40), (2048, 60)], &[], 39, Some(None)),
        ([(1024, 40), (2048, 45)], &[45, 40], 49, Some(Some(Epoch(40)))),
        ([(1024, 40), (2049, 60)], &[40], 49, Some(Some(Epoch(40)))),
        ([(1024, 40), (3072, 60)], &[40], 39, Some(None)),
    ] {
        let (fork, mut branches) = (Fork::restarted(&keys, [vec![0..3, 9..12], vec![], vec![]]), Vec::new());
        let mut follower = until(&fork, SHAPES[0], last);
        let old = follower.answers.len();
        follower.user.verifier.retire_keys(keys[1].0);
        for epoch in shown {
            Evidence::Delegation(fork.kept.views[*epoch].latest().unwrap().delegation).encode(&mut branches);
        }
        follower.receive(&branches).unwrap();
        follower.follow(&fork.kept, 100, || 100);
        assert_eq!(follower.told, Vec::from_iter(told.map(|from| (old, from))), "{keys:?}, {shown:?}");
        follower.assert_exact(&fork, old);
    }
}

#[test]
fn without_a_recoverys_key_the_stints_tell_just_those_who_passed_its_branch() {
    let fork = Fork::restarted(&[(1024, 40), (1025, 60)], [vec![0..3, 10..12], vec![], vec![80..82, 90..92]]);
    for query in SHAPES {
        for (last, resumes) in [39, 44, 49].into_iter().flat_map(|last| [(last, false), (last, true)]) {
            let mut follower = until(&fork, query, last);
            let old = follower.answers.len();
            if resumes {
                follower.restart();
            }
            follower.follow(&fork.kept, 100, || 100);
            let told = Vec::from_iter((last >= 40).then_some((old, Some(Epoch(40)))));
            assert_eq!((&follower.told, follower.rejections), (&told, 0), "{last}: {query}");
            follower.assert_exact(&fork, old);
        }
    }
}

/// Releases before 0.4.0 began no stint at a recovery.
#[test]
fn without_a_recoverys_key_all_are_told_unless_the_feed_had_stints_by_then() {
    let (keys, history) = ([(1, 0), (1024, 30), (1025, 60)], Some(History::Timeline(Timeline(0))));
    for (stops, told) in [(vec![], true), (vec![80..82, 90..92], true), (vec![0..3, 40..50], false)] {
        let mut follower = Follower::new(COUNT, 0);
        follower
            .cursor
            .seek(0, follower.cursor.place_after_kept(0, Epoch(if told { 35 } else { 25 }), history));
        follower.restart();
        follower.follow(&World::signed_by(random::feed(), &[], 130, 0, &keys, &stops), 100, || 100);
        assert_eq!(follower.told, Vec::from_iter(told.then_some((0, None))), "{stops:?}");
    }
}

/// What is told to one who has had results up to `last`, the last of them under a head that follows three lost restarts.
fn told_after_lost_restarts(last: u64, resumes: bool) -> Vec<Option<u64>> {
    let fork = Fork::restarted(&[], [vec![0..3, 9..12], vec![40..42, 43..45, 46..48], vec![]]);
    let mut follower = until(&fork, SHAPES[0], 29);
    while follower.due() <= last {
        let piece = follower.user.piece(&fork.lost.views[49], QUERY, Epoch(last + 1));
        follower.receive(&piece).unwrap();
    }
    let old = follower.answers.len();
    if resumes {
        follower.restart();
    }
    follower.follow(&fork.kept, 100, || 100);
    follower.assert_exact(&fork, old);
    follower.told.iter().map(|(_, from)| from.map(|from| from.0)).collect()
}

#[test]
fn a_rollback_of_several_restarts_is_told_with_its_epoch_and_only_to_those_who_passed_that() {
    assert_eq!(
        [35, 41, 49].map(|last| told_after_lost_restarts(last, false)),
        [vec![], vec![Some(40)], vec![Some(40)]]
    );
}

#[test]
fn so_it_is_to_a_cursor_that_was_replaying_older_results() {
    assert_eq!(told_after_lost_restarts(35, true), [], "it lost nothing");
    assert_eq!(told_after_lost_restarts(41, true), [None]);
}

/// One that has not resumed is told the epoch, by the stints that its cursor leaves out.
#[test]
#[should_panic = "it knew those stints"]
fn known_issue_a_cursor_that_has_lost_results_to_several_restarts_is_told_the_epoch() {
    assert_eq!(told_after_lost_restarts(49, true), [Some(40)], "it knew those stints");
}

/// It has started after the last of the lost restarts, and comes back in each way that it can.
#[test]
fn a_replay_that_ends_before_the_branch_is_not_told_however_many_restarts_are_lost() {
    let fork =
        Fork::restarted(&[], [vec![0..3, 9..12, 33..34], vec![40..42, 43..45, 46..48], vec![80..82, 90..92]]);
    for (query, last, way) in
        SHAPES.into_iter().flat_map(|it| (0..9).map(move |case| (it, [29, 39, 44][case / 3], case % 3)))
    {
        let mut follower = Follower::new(query, 25);
        for _ in 0..100 {
            if follower.due() <= last {
                follower
                    .receive(&follower.user.piece(&fork.lost.views[49], QUERY, Epoch(follower.due() + 1)))
                    .unwrap();
            }
        }
        let (old, answer) = (follower.answers.len(), follower.answers.last().unwrap().clone());
        if way == 2 {
            let history = History::of(&answer).to_string().parse().ok();
            follower.cursor.seek(0, follower.cursor.place_after_kept(0, answer.epoch(), history));
        }
        if way > 0 {
            follower.restart();
        }
        follower.follow(&fork.kept, 100, || 100);
        assert_eq!(
            (follower.told.len(), follower.rejections),
            ((answer.epoch().0 >= 40).into(), 0),
            "{way}, {last}: {query}"
        );
        follower.assert_exact(&fork, old);
    }
}

/// The second run follows a fork within one stint, which the exchange has answered by leaving timeline 1 out.
#[test]
fn a_withheld_key_of_a_recovery_looks_like_a_timeline_that_was_left_out() {
    let [withheld, left_out] = [&[(1024, 40), (2048, 80)][..], &[(2048, 80)]].map(|keys| {
        let fork = Fork::restarted(keys, [vec![0..3, 9..12], vec![], vec![80..85, 90..92]]);
        let mut follower = until(&fork, SHAPES[0], 39);
        follower.follow(&fork.kept, 100, || 100);
        (follower.told, Vec::from_iter(follower.answers.iter().map(|answer| (answer.clone(), answer.mark()))))
    });
    assert_eq!(withheld, left_out);
    assert_eq!(withheld.0, [(11, None)]);
}

#[test]
#[ignore = "long"]
fn within_one_history_no_cut_head_or_restart_causes_a_notice() {
    for seed in random::seeds(8).map(Seed) {
        let (rng, epochs) = (&mut StdRng::seed_from_u64(seed.0), 250);
        let trades = random::market(rng, epochs);
        let fork = Fork::new(&trades, [epochs; 4], &[], &[random::stints(rng, 0..epochs), vec![], vec![]]);
        for draw in 0..55 {
            let query =
                if draw < 40 { random::query } else { random::query_of_sessions }(rng, &trades, epochs);
            let mut follower = Follower::new(&query, rng.random_range(0..epochs / 2));
            let mut head = 0;
            while follower.due() < epochs {
                let oldest = fork.kept.views[head as usize].tip().stint().first().0;
                head = (follower.due() + [0, 0, 1, 9, 200].choose(rng).unwrap()).clamp(oldest, epochs - 1);
                let known = follower.user.verifier.progress(QUERY).unwrap().cursor.known.0;
                let cut = Epoch(known + rng.random_range(1..100));
                let mut take =
                    || follower.receive(&follower.user.piece(&fork.kept.views[head as usize], QUERY, cut));
                // It may have to ask for the stints that it has missed.
                let outcome = Some(take()).filter(|it| *it != Ok(Outcome::AskAgain)).unwrap_or_else(take);
                assert!(matches!(outcome, Ok(Outcome::Advanced { .. })), "{query}");
                if rng.random_bool(0.2) {
                    follower.restart();
                }
            }
            assert_eq!(follower.told, [], "{query}");
            follower.assert_exact(&fork, 0);
        }
    }
}

#[test]
fn a_cursor_of_an_earlier_release_is_still_told_once_it_has_fallen_back_to_its_recording() {
    let (fork, query) = (Fork::simple(&[(1024, 40)]), SHAPES[5]);
    let stored = serde_json::json!({
        "version": 1, "feed": fork.kept.feed.id, "lowest_serial": 1,
        "queries": [{ "query": query, "next_epoch": 48, "size": 1 }],
        "proven": { "recording": "proofs", "length": 0, "places": [{ "next_epoch": 45, "size": 1 }] },
    });
    let mut cursor = Cursor::read(stored.to_string().as_bytes(), &fork.kept.feed).unwrap();
    cursor.fall_back(&Outline::default());
    let mut follower = Follower::new(query, 0);
    follower.user = User::of(fork.kept.feed);
    follower.user.subscribe(query, cursor.start(0, Start::Now));
    follower.follow(&fork.kept, 100, || 100);
    assert_eq!((follower.answers[0].epoch(), follower.told), (Epoch(45), vec![(0, Some(Epoch(40)))]));
}

#[test]
fn a_cursor_of_an_earlier_release_is_told_if_it_had_a_result_past_the_branch() {
    let (fork, query) = (Fork::simple(&[(1024, 40)]), SHAPES[5]);
    for (next, size, is_told) in [
        (41, r#","size":1"#, true),
        (41, "", true),
        (40, r#","size":1"#, false),
        (41, r#","size":null"#, false),
    ] {
        let (mut follower, feed) =
            (Follower::new(query, 0), serde_json::to_string(&fork.kept.feed.id).unwrap());
        let queries = format!(r#"[{{"query":"{query}","next_epoch":{next}{size}}}]"#);
        let stored = format!(r#"{{"version":1,"feed":{feed},"lowest_serial":1,"queries":{queries}}}"#);
        match size {
            // `Cursor::resume` refuses this one.
            "" => follower.go_on_from(Cursor::read(stored.as_bytes(), &random::feed()).unwrap()),
            _ => follower.resume(&stored),
        }
        follower.follow(&fork.kept, 100, || 100);
        assert_eq!(follower.told, Vec::from_iter(is_told.then_some((0, Some(Epoch(40))))), "{queries}");
        assert_eq!(follower.answers[0].epoch(), Epoch(next));
    }
}

#[test]
fn a_query_with_no_result_due_is_told_by_the_answer_to_a_nonce() {
    let (lost, mut kept) = (Exchange::new(20), Exchange::new(10));
    let mut user = User::new(&lost);
    let query = user.subscribe_at(&format!("{COUNT} EVERY 1h"), 19);
    user.hear(&lost, query, 19);
    kept.signer = signer(&kept.feed, 1024, Epoch(10), Epoch::MAX);
    kept.run(20);
    user.now = end(29);
    user.renew(&mut kept, 0);
    assert_eq!(user.told(), "19 rewritten");
}

#[test]
fn a_recovery_that_knows_nothing_of_the_last_and_uses_its_serial_again_is_told() {
    let [lost, kept] = [(7, 11), (8, 25)].map(|(secret, resumed)| {
        let (mut exchange, key) = (Exchange::new(10), PublicKey::of(&[secret; 32]));
        let grant =
            RootKey::new(&random::ROOT_SECRET).delegate(&exchange.feed, 1024, key, Epoch(10), Epoch::MAX);
        exchange.signer = Signer::new(&[secret; 32], grant).unwrap();
        (exchange.price, exchange.resumed) = (secret.into(), Some(Epoch(resumed)));
        exchange.run(resumed);
        exchange
    });
    let mut user = User::new(&lost);
    let query = user.subscribe_at(COUNT, 19);
    user.hear(&lost, query, 19);
    (0..3).for_each(|_| _ = user.hear(&kept, query, 20));
    assert_eq!(user.told(), "19! rewritten 20!");
}

#[test]
fn a_stint_that_a_stolen_key_has_signed_is_given_up_for_any_later_key() {
    for (serial, price, told) in
        [(2, 1, "19! rewritten 20!"), (2, 2, "19! rewritten 20!"), (1024, 1, "19! rewritten 20!")]
    {
        let [mut thief, mut exchange] = [Exchange::new(19), Exchange::new(20)];
        (thief.price, thief.resumed) = (price, Some(Epoch(1 << 39)));
        thief.run(1);
        exchange.signer = signer(&exchange.feed, serial, Epoch(20), Epoch::MAX);
        exchange.run(1);
        let mut user = User::new(&exchange);
        let query = user.subscribe_at(COUNT, 19);
        user.hear(&thief, query, 19);
        (0..3).for_each(|_| _ = user.hear(&exchange, query, 20));
        assert_eq!(user.told(), told);
    }
}

/// Each epoch from 100 to 1,299 follows an election. One history loses those from 1,290 on, and the other none.
#[test]
#[ignore = "long"]
fn a_recording_of_over_a_thousand_elections_verifies_and_shows_a_later_rollback() {
    let elections = |end| Vec::from_iter((100..end).map(|epoch| epoch..epoch + 1));
    let [lost, kept] = [elections(1300), [elections(1290), vec![1290..1310; 1]].concat()]
        .map(|stops| World::signed_by(random::feed(), &[], 1330, 0, &[(1, 0)], &stops));
    let mut follower = Follower::new(COUNT, 90);
    follower.follow(&lost, 1305, || 0);
    let (long, later) = (follower.user.verifier.take_recording(), recorded(&kept, 1290, 1320));
    assert_eq!(rewrites(&[&long]), []);
    assert_eq!(rewrites(&[&long, &recorded(&lost, 1306, 1320)]), []);
    assert_eq!(rewrites(&[&long, &later]), [(Some(1290), 1290)]);
    assert!(replay(random::feed(), 0, &[later, long].concat()).1.is_err());
}
