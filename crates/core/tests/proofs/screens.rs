//! Tapes, bars and skips in random markets with busts and corrections, through a whole verifier that pauses at random.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tickproof_core::codec::Put;
use tickproof_core::evidence::{MAX_FRAME_BYTES, put_frame, split_frame};
use tickproof_core::recording::{SKIPPED, header};
use tickproof_core::{
    Answer, Content, Epoch, Event, Keyring, MS, QueryId, Restated, Seq, Start, Trade, Verifier,
};
use tickproof_oracle::{Outcome, TradeMark};
use tickproof_session::recording::{Entry, RecordingError};
use tickproof_session::{Cursor, Place};

use crate::history::trades;
use crate::random;
use crate::recordings::replay;
use crate::rig::{Exchange, User, end};
use crate::world::{Amend, World};

const EPOCHS: u64 = 400;
const FIRST: u64 = 120;

fn market(seed: u64) -> (World, StdRng) {
    let mut rng = StdRng::seed_from_u64(seed);
    let trades = random::market(&mut rng, EPOCHS);
    let amends = random::amendments(&mut rng, &trades, 0..EPOCHS);
    (World::amended(&trades, EPOCHS, &amends), rng)
}

/// One query, and a relay that gives it and its hidden queries all that is due.
struct Screen<'a> {
    world: &'a World,
    user: User,
    /// It answers nonces, under the same key as the world's.
    timekeeper: Exchange,
    events: Vec<Event>,
    bytes: usize,
}

impl<'a> Screen<'a> {
    fn open(world: &'a World, text: &str, first: u64) -> Self {
        let mut user = User::of(world.feed);
        user.verifier = Verifier::new(Keyring::new(world.feed, 0), [9; 32], !text.contains("BARS"));
        user.now = end(first - 1);
        user.subscribe(text, Start::Newest);
        let mut screen = Self { world, user, timekeeper: Exchange::new(0), events: Vec::new(), bytes: 0 };
        screen.resume(first);
        screen
    }

    fn resume(&mut self, head: u64) {
        self.ask_again(head);
        self.hear(head);
    }

    fn ask_again(&mut self, head: u64) {
        self.timekeeper.run(head - self.timekeeper.views.len() as u64);
        self.user.now = end(head - 1);
        self.user.verifier.resume(QueryId(0), self.user.now);
        self.user.renew(&mut self.timekeeper, 100 * MS);
    }

    fn hear(&mut self, head: u64) {
        let Self { user, world, .. } = self;
        user.now = end(head);
        loop {
            // A token may allow only one at a time.
            assert!(user.verifier.queries().filter_map(|query| user.verifier.progress(query)).count() <= 1);
            let bundle = |query| user.bundle_from(&world.views[head as usize], query, 3000);
            let Some(bundle) = user.verifier.queries().map(bundle).find(|it| !it.is_empty()) else { return };
            self.bytes += bundle.len();
            user.receive(&bundle).unwrap();
            self.events.extend(user.events());
        }
    }

    /// Goes on to the world's end, with pauses of up to 8 s.
    fn wander(mut self, rng: &mut StdRng) -> Self {
        let mut head = FIRST + 1;
        while head < EPOCHS {
            if rng.random_ratio(1, 25) {
                self.user.verifier.pause(QueryId(0), self.user.now);
                head = (head + rng.random_range(0..80)).min(EPOCHS - 1);
                self.resume(head);
            }
            self.hear(head);
            head += 1;
        }
        self
    }

    fn answers(&self) -> Vec<Answer> {
        let answer = |event: &Event| {
            if let Event::Result { answer, .. } = event { Some(answer.clone()) } else { None }
        };
        self.events.iter().filter_map(answer).collect()
    }

    #[track_caller]
    fn assert_recorded(&mut self) {
        let (entries, extents) = replay(self.world.feed, 0, &self.user.verifier.take_recording());
        let answer = |entry| if let Entry::Result(_, answer) = entry { Some(answer) } else { None };
        assert_eq!(Vec::from_iter(entries.into_iter().filter_map(answer)), self.answers());
        extents.unwrap();
    }

    /// Each result, applied as its documentation says, leaves the last `length` trades of the `plain` query's window.
    #[track_caller]
    fn assert_tape(&self, plain: &str, length: usize) {
        let mut tape = Vec::<Trade>::new();
        for answer in self.answers() {
            let Content::Trades(change) = answer.content() else { panic!("it has rows") };
            tape.drain(..if change.reset { tape.len() } else { change.expired as usize });
            tape.extend_from_slice(&change.added);
            for amended in change.amended.iter().filter(|amended| amended.in_window) {
                tape.retain(|kept| kept.seq != amended.was.as_ref().or(amended.now.as_ref()).unwrap().seq);
                tape.extend(amended.now.clone());
            }
            tape.sort_by_key(|trade| trade.seq);
            let Outcome::Trades { added: all, .. } = untold(self.expected(plain, &answer)) else {
                panic!("{plain}")
            };
            let last = &all[all.len().saturating_sub(length)..];
            assert_eq!(
                Vec::from_iter(tape.iter().map(TradeMark::of)),
                last,
                "{:?} of {plain}",
                answer.epoch()
            );
            assert_eq!(change.size, tape.len() as u64);
        }
    }

    fn expected(&self, query: &str, answer: &Answer) -> Outcome {
        self.world.oracle.expected(query, &[answer.epoch()]).unwrap().remove(0)
    }
}

fn untold(outcome: Outcome) -> Outcome {
    if let Outcome::Telling(outcome, _) = outcome { *outcome } else { outcome }
}

fn restated(answers: &[Answer]) -> BTreeSet<Restated> {
    let told = |answer: &Answer| {
        if let Content::Rows(rows) = answer.content() { rows.restated().to_vec() } else { vec![] }
    };
    answers.iter().flat_map(told).collect()
}

#[test]
fn a_tape_is_always_the_last_trades_of_its_window() {
    for seed in random::seeds(6) {
        let (world, mut rng) = market(seed);
        for (what, length) in [
            ("amended_trades WINDOW 20s", 1),
            ("amended_trades WINDOW 1h EVERY 700ms", 5),
            ("amended_trades WHERE qty > 3 AND side = 'buy' WINDOW 6s EVERY 300ms", 3),
            ("amended_trades SINCE EACH 10s EVERY 500ms", 40),
            ("trades WINDOW 1s EVERY 2s ALIGNED", 2),
        ] {
            for ending in ["", "LATEST ONLY"] {
                let plain = format!("SELECT * FROM {what}");
                let text = format!("{plain} LAST {length} TRADES {ending}");
                let mut screen = Screen::open(&world, &text, FIRST).wander(&mut rng);
                screen.assert_tape(&plain, length);
                screen.assert_recorded();
                let answers = screen.answers();
                let step = world.oracle.step(&plain).unwrap();
                let follows = |pair: &[Answer]| {
                    pair[0].epoch().0 + step == pair[1].follows_skip().unwrap_or(pair[1].epoch()).0
                };
                assert!(
                    answers.windows(2).all(follows) && answers.last().unwrap().epoch().0 + step >= EPOCHS,
                    "{text}"
                );
            }
        }
    }
}

/// `A` trades twenty times in each of 300 epochs.
fn busy(amends: &[Amend]) -> World {
    let lines = (0..6000).map(|at| format!("{} A {} {} buy", at / 20, 10 + at % 7, 1 + at % 3));
    World::amended(&trades(&Vec::from_iter(lines)), EPOCHS, amends)
}

#[test]
fn a_tape_costs_its_own_trades_and_not_its_window() {
    let (world, plain) = (busy(&[]), "SELECT * FROM amended_trades WHERE symbol = 'A' WINDOW 1h");
    for head in [299, 390] {
        let [whole, tape] =
            ["", "LAST 50 TRADES"].map(|it| Screen::open(&world, &format!("{plain} {it}"), head));
        tape.assert_tape(plain, 50);
        println!("{} bytes for the window, and {} for the tape", whole.bytes, tape.bytes);
        assert!(tape.answers().len() == 1 && tape.bytes * 5 < whole.bytes);
    }
}

#[test]
fn a_tape_from_a_slow_relay_gets_its_results() {
    let world = busy(&[]);
    let mut screen =
        Screen::open(&world, "SELECT * FROM amended_trades WINDOW 1h LAST 5 TRADES LATEST ONLY", FIRST);
    screen.user.verifier.pause(QueryId(0), screen.user.now);
    screen.ask_again(200);
    // The counts take 4 s, and so does the first window.
    let user = &mut screen.user;
    user.now = end(240);
    while let Some(count) = user.verifier.queries().last().filter(|query| query.is_check()) {
        user.receive(&user.bundle_from(&world.views[240], count, 3000)).unwrap();
    }
    screen.hear(280);
    assert_eq!(screen.answers().last().map(Answer::epoch), Some(Epoch(280)));
}

#[test]
fn a_tape_whose_spare_trades_are_all_busted_is_proven_again_from_further_back() {
    let world = busy(&Vec::from_iter((5700..=6000).map(|seq| (320, Seq(seq), None))));
    let plain = "SELECT * FROM amended_trades WINDOW 1h";
    let mut screen = Screen::open(&world, &format!("{plain} LAST 10 TRADES"), 299);
    (300..330).for_each(|head| screen.hear(head));
    screen.assert_tape(plain, 10);
    screen.assert_recorded();
    assert!(screen.answers().iter().map(|answer| answer.epoch().0).eq(299..330));
}

#[test]
fn each_finished_bar_comes_once_with_all_amendments_so_far_and_every_later_one_is_told() {
    let (mut fetched, mut told) = (0, 0);
    for seed in random::seeds(6) {
        let (world, mut rng) = market(seed);
        for what in [
            "SELECT open, high, low, close, volume FROM amended_trades",
            "SELECT symbol, close - open AS move, last FROM amended_trades GROUP BY symbol",
            "SELECT count, high FROM amended_trades WHERE qty > 3",
            "SELECT symbol, vwap FROM trades GROUP BY symbol",
        ] {
            let plain = format!("{what} SINCE EACH 2s EVERY 500ms");
            let screen = Screen::open(&world, &format!("{plain} LAST 6 BARS"), FIRST).wander(&mut rng);
            let (answers, is_finished) =
                (screen.answers(), |it: &&Answer| it.end_ns().is_multiple_of(2_000_000_000));
            for (at, answer) in answers.iter().enumerate() {
                assert!(
                    answer.is_since()
                        && answer.start_ns()
                            == world
                                .feed
                                .genesis_ns
                                .max((answer.end_ns() - 1) / 2_000_000_000 * 2_000_000_000)
                );
                // One that was fetched has the mark of the result that it came with.
                let live = answers[at..].iter().rfind(|it| it.mark() == answer.mark()).unwrap();
                let as_of = jiff::Timestamp::from_nanosecond((live.end_ns() - 500_000_000).into()).unwrap();
                let query = match live.epoch() == answer.epoch() {
                    true => plain.clone(),
                    false => format!("{what} WINDOW 2s EVERY 2s AS OF '{as_of}'"),
                };
                fetched += usize::from(query != plain);
                assert_eq!(untold(Outcome::of(answer)), untold(screen.expected(&query, answer)), "{query}");
            }
            let ends = Vec::from_iter(answers.iter().filter(is_finished).map(|bar| bar.epoch().0));
            assert!(ends.windows(2).all(|pair| pair[0] + 20 == pair[1]), "{ends:?}");
            assert!(ends[0] + 100 <= FIRST + 20 && ends[ends.len() - 1] + 20 >= EPOCHS, "{ends:?}");
            assert!(answers.is_sorted_by(|a, b| a.epoch() < b.epoch()));
            assert!(!screen.events.iter().any(|event| matches!(event, Event::Skipped { .. })));

            let mut unbroken = Screen::open(&world, &plain, FIRST);
            (FIRST..EPOCHS).for_each(|head| unbroken.hear(head));
            let all = restated(&unbroken.answers());
            assert!(restated(&answers).is_superset(&all), "{plain}");
            told += all.len();
        }
    }
    assert!(fetched > 200 && told > 20, "{fetched}, {told}");
}

#[test]
fn a_gap_with_more_bars_than_are_wanted_is_told_as_a_skip() {
    let world = busy(&[]);
    let mut screen =
        Screen::open(&world, "SELECT count FROM trades SINCE EACH 1s EVERY 500ms LAST 3 BARS", 100);
    screen.user.verifier.pause(QueryId(0), screen.user.now);
    screen.resume(200);
    let answers = screen.answers();
    assert_eq!(answers.len(), 6);
    assert!(screen.events.contains(&Event::Skipped {
        query: QueryId(0),
        from: Epoch(answers[2].epoch().0 + 5),
        to: answers[3].epoch()
    }));
}

#[test]
fn the_result_after_a_skip_nets_and_tells_of_the_amendments_in_its_window() {
    let world = busy(&[(160, Seq(2001), None), (192, Seq(5), None)]);
    for what in [
        "SELECT symbol, count, last FROM amended_trades WHERE symbol IN ('A', 'B') GROUP BY symbol",
        "SELECT symbol, count FROM amended_trades GROUP BY symbol",
        "SELECT count FROM amended_trades WHERE symbol = 'A' AND price > 5",
        "SELECT * FROM amended_trades",
    ] {
        let plain = format!("{what} WINDOW 20s EVERY 1s");
        let mut screen = Screen::open(&world, &format!("{plain} LATEST ONLY"), FIRST);
        screen.user.verifier.pause(QueryId(0), screen.user.now);
        screen.resume(250);
        screen.assert_recorded();
        let [_, after] = &screen.answers()[..] else { panic!("{:?}", screen.events) };
        assert_eq!(untold(Outcome::of(after)), screen.expected(&plain, after));
        let told_ns = match after.content() {
            Content::Rows(rows) => Vec::from_iter(rows.restated().iter().map(|it| it.from_ns)),
            Content::Trades(change) => {
                change.amended.iter().flat_map(|it| &it.was).map(|it| it.time_ns).collect()
            }
        };
        assert_eq!(
            Vec::from_iter(told_ns.iter().map(|ns| world.feed.epoch_ending(ns + 1).0)),
            [100],
            "{what}"
        );
    }
}

#[test]
fn the_result_after_a_skip_tells_of_the_amendments_that_it_does_not_net_lane_by_lane() {
    // The second amends a trade that has left the window, and the last takes effect in the result's own step.
    let world = busy(&[(160, Seq(2001), None), (192, Seq(5), None), (256, Seq(1801), None)]);
    for (what, timing) in [
        ("SELECT * FROM trades", "WINDOW 20s EVERY 1s"),
        ("SELECT * FROM trades WHERE symbol = 'A'", "WINDOW 20s EVERY 1s LAST 4000 TRADES"),
        ("SELECT * FROM trades WHERE symbol = 'A'", "WINDOW 20s EVERY 1s LAST 5 TRADES"),
        ("SELECT symbol, last FROM trades WHERE symbol IN ('A', 'B') GROUP BY symbol", "WINDOW 1s EVERY 1s"),
        ("SELECT symbol, high FROM trades GROUP BY symbol", "SINCE '09:30 America/New_York' EVERY 1s"),
        ("SELECT high FROM trades WHERE qty > 1", "WINDOW 20s EVERY 1s"),
        ("SELECT count, high FROM amended_trades", "WINDOW 20s EVERY 1s"),
        ("SELECT count FROM amended_trades WHERE price > 5", "WINDOW 20s EVERY 1s"),
    ] {
        let told = |ending: &str| {
            let mut screen = Screen::open(&world, &format!("{what} {timing} {ending}"), FIRST);
            screen.user.verifier.pause(QueryId(0), screen.user.now);
            screen.resume(265);
            let answers = screen.answers();
            let amended = |answer: &Answer| {
                if let Content::Trades(change) = answer.content() { change.amended.clone() } else { vec![] }
            };
            let mut amended = Vec::from_iter(answers.iter().flat_map(amended));
            amended.sort_by_key(|it| it.was.as_ref().unwrap().seq);
            replay(world.feed, 0, &screen.user.verifier.take_recording()).1.unwrap();
            (answers.len(), (restated(&answers), amended))
        };
        let ((results, after_skip), (_, unbroken)) = (told("LATEST ONLY"), told(""));
        assert_eq!((results, unbroken.0.len() + unbroken.1.len()), (2, 3), "{what} {timing}");
        assert_eq!(after_skip, unbroken, "{what} {timing}");
    }
}

#[test]
fn a_query_of_trades_as_reported_misses_no_amendment_whenever_it_skips_or_pauses() {
    for seed in random::seeds(6) {
        let (world, mut rng) = market(seed);
        for what in [
            "SELECT count FROM trades WHERE qty > 3",
            "SELECT symbol, vwap FROM trades GROUP BY symbol",
            "SELECT symbol, high FROM trades WHERE price > 3 GROUP BY symbol",
            "SELECT count FROM amended_trades",
        ] {
            let plain = format!("{what} WINDOW 1m EVERY 500ms");
            let skipping = Screen::open(&world, &format!("{plain} LATEST ONLY"), FIRST).wander(&mut rng);
            let mut unbroken = Screen::open(&world, &plain, FIRST);
            (FIRST..EPOCHS).for_each(|head| unbroken.hear(head));
            assert_eq!(restated(&skipping.answers()), restated(&unbroken.answers()), "{plain}");
        }
    }
}

#[test]
fn a_pause_while_a_result_waits_for_its_amendments_loses_none() {
    let world = busy(&[(160, Seq(2001), None)]);
    let mut screen = Screen::open(&world, "SELECT high FROM trades WINDOW 1m EVERY 1s LATEST ONLY", FIRST);
    screen.user.verifier.pause(QueryId(0), screen.user.now);
    screen.ask_again(250);
    let user = &mut screen.user;
    user.receive(&user.bundle_from(&world.views[250], QueryId(0), 1 << 20)).unwrap();
    assert!(user.verifier.progress(QueryId(0)).is_none());
    user.verifier.pause(QueryId(0), user.now);
    screen.resume(252);
    let [_, after] = &screen.answers()[..] else { panic!("{:?}", screen.events) };
    assert_eq!((after.follows_skip(), restated(&screen.answers()).len()), (Some(Epoch(FIRST + 10)), 1));
}

#[test]
fn only_a_recorded_skip_of_a_query_that_asks_for_it_excuses_a_gap() {
    let world = busy(&[]);
    let record = |ending: &str, first: u64| {
        let text = format!("SELECT count FROM trades WINDOW 1s {ending}");
        Screen::open(&world, &text, first).user.verifier.take_recording()
    };
    // Puts a skip behind the frame of the query.
    let with_skip = |recording: Vec<u8>, epochs: [u64; 2]| {
        let start = header(&world.feed).len();
        let (before, after) =
            recording.split_at(start + split_frame(&recording[start..], MAX_FRAME_BYTES).unwrap().unwrap().1);
        let mut forged = before.to_vec();
        put_frame(&mut forged, SKIPPED, |out| {
            [0, epochs[0], epochs[1]].into_iter().for_each(|it| out.put_varint(it))
        });
        [&forged, after].concat()
    };
    let check = |ending: &str, skip: Option<[u64; 2]>| {
        let later = record(ending, 200);
        let later = skip.map_or(later.clone(), |epochs| with_skip(later, epochs));
        replay(world.feed, 0, &[record(ending, 100), later].concat()).1.map(|extents| extents[0].skips)
    };
    assert_eq!(check("LATEST ONLY", Some([101, 200])), Ok(1));
    for skip in [None, Some([102, 200])] {
        assert!(matches!(check("LATEST ONLY", skip), Err(RecordingError::Gap { .. })), "{skip:?}");
    }
    assert!(check("LATEST ONLY", Some([101, 199])).is_err());
    assert!(check("", Some([101, 200])).is_err_and(|error| error.to_string().contains("takes every result")));
}

#[test]
fn a_place_that_is_taken_back_to_the_result_after_a_gap_resumes_before_that_gap() {
    for (text, expected) in [
        ("SELECT * FROM trades WINDOW 1m EVERY 500ms LATEST ONLY", 105),
        ("SELECT count FROM trades SINCE EACH 1m LAST 9 BARS", 101),
        ("SELECT * FROM trades WINDOW 1m EVERY 500ms ON CHANGE", 300),
    ] {
        let mut cursor = Cursor::new(&random::feed(), &[text]).unwrap();
        cursor.advance(0, Epoch(100));
        cursor.seek(0, Place { next_epoch: Some(Epoch(300)), ..cursor.place(0) });
        let resumed = Cursor::resume(cursor.to_string().as_bytes(), &random::feed(), &[text]).unwrap();
        assert_eq!(resumed.next_epoch(0), Some(Epoch(expected)), "{text}");
    }
}
