//! What a verifier makes of frames of quotes and movers that are damaged, out of place or of another history, and what it
//! records of them.

use std::fs;

use tickproof_core::codec::{Encoded, Put};
use tickproof_core::evidence::{Anchor, Bundle, Claim, Method, put_frame, split_frame};
use tickproof_core::proof::quoted::{QUOTED, SignedStatement};
use tickproof_core::{Answer, Epoch, Event, Feed, FeedFile, Outcome, QueryId, Rejection, Trade};
use tickproof_forest::{Packing, Prover, Stream};
use tickproof_session::recording::Entry;

use crate::history::{EPOCHS, FIRST, LISTS_AND_ALERTS, amendments, calm_history};
use crate::random;
use crate::recordings::replay;
use crate::rig::User;
use crate::sources::two_lapses;
use crate::stored::stored;
use crate::world::World;

/// A subscriber with several queries, and its relay's streams of them.
struct Served {
    user: User,
    streams: Vec<Stream>,
}

impl Served {
    /// It has had every result up to that of the epoch `last`.
    fn new(world: &World, queries: &[&str], last: u64) -> Self {
        let mut served = Self { user: User::of(world.feed), streams: Vec::new() };
        queries.iter().for_each(|query| _ = served.user.subscribe_at(query, FIRST));
        served.fail_over();
        served.follow(world, FIRST..=last);
        served
    }

    fn fail_over(&mut self) {
        let stream = |query| self.user.stream(query).unwrap().reading_quotes(true);
        self.streams = self.user.verifier.queries().map(stream).collect();
    }

    fn bundle(&mut self, world: &World, head: u64) -> Vec<u8> {
        let (packing, mut bundle) = (Packing { budget_bytes: usize::MAX, delegation: true }, Vec::new());
        Prover::default().bundle(
            &world.views[head as usize],
            (0..).zip(&mut self.streams),
            packing,
            &mut bundle,
        );
        bundle
    }

    fn follow(&mut self, world: &World, heads: impl Iterator<Item = u64>) {
        for head in heads {
            while self.streams.iter().any(|stream| stream.due().0 <= head) {
                let bundle = self.bundle(world, head);
                assert!(self.outcomes(&bundle).iter().all(|it| matches!(it, Ok(Outcome::Advanced { .. }))));
            }
        }
    }

    /// That of each update, whatever became of those before.
    fn outcomes(&mut self, bundle: &[u8]) -> Vec<Result<Outcome, Rejection>> {
        let User { verifier, relay, now } = &mut self.user;
        let mut outcomes =
            Vec::from_iter(Bundle::new(bundle).map(|claim| verifier.accept(&claim?, relay, *now)));
        outcomes.retain(|outcome| *outcome != Ok(Outcome::Ignored));
        outcomes
    }

    fn results(&mut self) -> Vec<(u32, Answer)> {
        let result = |event| match event {
            Event::Result { query, answer, .. } => Some((query.0, answer)),
            _ => None,
        };
        self.user.events().into_iter().filter_map(result).collect()
    }
}

fn methods(bundle: &[u8]) -> Vec<Method> {
    let method =
        |claim| if let Ok(Claim::Update { update, .. }) = claim { Some(update.method) } else { None };
    Bundle::new(bundle).filter_map(method).collect()
}

fn with_stints(trades: &[Trade], stints: &[std::ops::Range<u64>]) -> World {
    World::signed_by(random::feed(), trades, EPOCHS, 0, &[(1, 0)], stints)
}

#[test]
fn every_bit_of_a_frame_is_checked() {
    let trades = calm_history();
    let worlds = [
        World::watched(&trades, EPOCHS, two_lapses()),
        World::amended(&trades, EPOCHS, &amendments(&trades)),
    ];
    for world in &worlds {
        let (queries, head) = (&LISTS_AND_ALERTS[..3], FIRST + 30);
        let mut served = Served::new(world, queries, head - 1);
        let (genuine, _) = (served.bundle(world, head), served.results());
        let honest = Served::new(world, queries, head).results();
        let used = methods(&genuine);
        assert_eq!(used, [Method::Quotes, Method::Quotes, Method::Movers]);
        let (_, delegation_bytes) = split_frame(&genuine, usize::MAX).unwrap().unwrap();
        for bit in 8 * delegation_bytes..8 * genuine.len() {
            let mut lie = genuine.clone();
            lie[bit / 8] ^= 1 << (bit % 8);
            let outcomes = served.outcomes(&lie);
            if outcomes.iter().any(|outcome| matches!(outcome, Ok(Outcome::Advanced { .. }))) {
                // Each entry is true or false by itself, so damage to one may spare the others.
                assert!(outcomes != [Ok(Outcome::Advanced { results: 1 }); 3], "bit {bit}");
                assert!(served.results().iter().all(|result| honest.contains(result)), "bit {bit}");
                served = Served::new(world, queries, head - 1);
                served.results();
            }
        }
        assert_eq!(served.outcomes(&genuine), [Ok(Outcome::Advanced { results: 1 }); 3]);
    }
}

#[test]
fn a_frame_that_builds_on_a_query_which_has_missed_an_update_blames_nobody() {
    let world = World::stamped(&calm_history(), EPOCHS);
    let often = "SELECT close FROM trades WHERE symbol = 'A' WINDOW 1h EVERY 500ms";
    let mut served = Served::new(&world, &[often, LISTS_AND_ALERTS[0]], FIRST);
    served.bundle(&world, FIRST + 5);
    let bundle = served.bundle(&world, FIRST + 10);
    assert_eq!(served.outcomes(&bundle), [Ok(Outcome::OutOfPlace { known: Epoch(FIRST + 1) }); 2]);
    served.fail_over();
    served.follow(&world, [FIRST + 10].into_iter());
}

#[test]
fn a_frame_that_was_on_its_way_when_one_of_its_queries_ended_serves_the_others() {
    let world = World::stamped(&calm_history(), EPOCHS);
    let mut served = Served::new(&world, &LISTS_AND_ALERTS[..2], FIRST);
    let bundle = served.bundle(&world, FIRST + 10);
    served.user.verifier.unsubscribe(QueryId(0));
    assert_eq!(methods(&bundle), [Method::Quotes; 2]);
    assert_eq!(served.outcomes(&bundle), [Ok(Outcome::Advanced { results: 1 })]);
}

#[test]
fn quotes_never_lead_out_of_a_history_that_was_given_up() {
    let (trades, branch) = (calm_history(), FIRST + 5);
    let (lost, kept) = (World::stamped(&trades, EPOCHS), with_stints(&trades, &[0..3, branch..FIRST + 40]));
    for query in &LISTS_AND_ALERTS[..3] {
        // Both have the same trades, so only the stint tells them apart.
        let mut served = Served::new(&lost, &[query], FIRST + 20);
        let mut theirs = Served::new(&kept, &[query], FIRST + 20);
        let bundle = (FIRST + 21..).map(|head| theirs.bundle(&kept, head)).find(|it| !it.is_empty()).unwrap();
        served.user.events();
        assert!([Method::Quotes, Method::Movers].contains(&methods(&bundle)[0]));
        assert_eq!(served.outcomes(&bundle), [Ok(Outcome::AskAgain)]);
        served.fail_over();
        let bundle = served.bundle(&kept, FIRST + 30);
        assert_eq!(served.outcomes(&bundle)[0], Ok(Outcome::AskAgain));
        assert_eq!(
            served.user.events()[0],
            Event::Rewritten { query: QueryId(0), from: Some(Epoch(branch)) }
        );

        let mut ours = Served::new(&lost, &[query], FIRST + 30);
        let mut theirs = Served::new(&kept, &[query], FIRST + 30);
        let bundle = (FIRST + 31..).map(|head| ours.bundle(&lost, head)).find(|it| !it.is_empty()).unwrap();
        theirs.results();
        theirs.outcomes(&bundle);
        assert_eq!(theirs.results(), []);
    }
}

#[test]
fn a_statement_binds_the_whole_of_its_stint() {
    let trades = calm_history();
    // Their last stints have the same numbers, and follow different ones.
    let [one, other] = [3, 4].map(|resumed| with_stints(&trades, &[0..resumed, 40..45]));
    for query in &LISTS_AND_ALERTS[..3] {
        let bundle = Served::new(&other, &[query], FIRST + 9).bundle(&other, FIRST + 10);
        let outcomes = Served::new(&one, &[query], FIRST + 9).outcomes(&bundle);
        assert!(
            matches!(outcomes[..], [Err(Rejection::WrongRoot | Rejection::BadSignature)]),
            "{outcomes:?}"
        );
    }
}

#[test]
fn a_frame_with_too_many_quotes_or_too_deep_a_path_is_rejected_unread() {
    let world = World::stamped(&calm_history(), EPOCHS);
    let mut served = Served::new(&world, &LISTS_AND_ALERTS[..1], FIRST);
    let genuine = served.bundle(&world, FIRST + 10);
    let signed: SignedStatement = Bundle::new(&genuine)
        .find_map(|claim| match claim {
            Ok(Claim::Update { anchor: Anchor::Quoted(frame), .. }) => Some(frame.signed().clone()),
            _ => None,
        })
        .unwrap();
    fn full(depth: u32) -> Vec<u8> {
        if depth == 0 { vec![0] } else { [vec![3], full(depth - 1), full(depth - 1)].concat() }
    }
    // Each leaf is the query's first lane, unchanged. No sibling comes before the end of a path to the left.
    for (codes, rest) in [(full(16), [1, 0, 1, 0].repeat(1 << 16)), (vec![1; 100], Vec::new())] {
        let mut lie = Vec::new();
        put_frame(&mut lie, QUOTED, |out| {
            signed.encode(out);
            out.extend([1, 0, 10 << 2]);
            out.put_blob(&Vec::from_iter(
                codes.chunks(4).map(|it| it.iter().rfold(0, |all, code| all << 2 | code)),
            ));
            out.extend(rest);
        });
        assert_eq!(served.outcomes(&lie), [Err(Rejection::Shape("the paths are too long"))]);
    }
}

/// Of all the lists and alerts, through amendments, a restart and a failover, with the results that were taken.
fn record() -> (Feed, Vec<u8>, Vec<(u32, Answer)>) {
    let (trades, stints) = (calm_history(), [0..3, FIRST + 13..FIRST + 15]);
    let world =
        World::with_amendments(random::feed(), &trades, EPOCHS, 0, &[(1, 0)], &stints, &amendments(&trades));
    let mut served = Served::new(&world, &LISTS_AND_ALERTS, FIRST + 24);
    served.fail_over();
    served.follow(&world, FIRST + 25..EPOCHS);
    let results = served.results();
    (world.feed, served.user.verifier.take_recording(), results)
}

fn replayed(feed: Feed, recording: &[u8]) -> (Vec<(u32, Answer)>, bool) {
    let (entries, extents) = replay(feed, 0, recording);
    let result =
        |entry| if let Entry::Result(number, answer) = entry { Some((number, answer)) } else { None };
    (entries.into_iter().filter_map(result).collect(), extents.is_ok())
}

fn printed(results: &[(u32, Answer)]) -> String {
    let mut printed = Vec::new();
    for (number, answer) in results {
        tickproof_json::write_result(&mut printed, *number, answer, false, None);
        printed.push(b'\n');
    }
    String::from_utf8(printed).unwrap()
}

#[test]
fn a_recording_gives_the_results_that_were_taken_and_no_damage_gives_another() {
    let (feed, recording, results) = record();
    assert_eq!(replayed(feed, &recording), (results.clone(), true));
    for at in (0..recording.len()).step_by(recording.len() / 150) {
        let mut damaged = recording.clone();
        damaged[at] ^= 1 << (at % 8);
        let (given, is_sound) = replayed(feed, &damaged);
        assert!(!is_sound && results.starts_with(&given), "byte {at}");
    }
}

#[test]
fn the_stored_recording_of_quotes_gives_its_results() {
    let folder = stored("v2/quoted-recording", |folder| {
        let (feed, recording, results) = record();
        fs::create_dir_all(folder).unwrap();
        fs::write(folder.join("feed.toml"), FeedFile::new(feed, Vec::new(), Vec::new()).to_string()).unwrap();
        fs::write(folder.join("proofs"), recording).unwrap();
        fs::write(folder.join("results.jsonl"), printed(&results)).unwrap();
    });
    let read = |name| fs::read(folder.join(name)).unwrap();
    let file: FeedFile = String::from_utf8(read("feed.toml")).unwrap().parse().unwrap();
    let (results, is_sound) = replayed(file.feed, &read("proofs"));
    assert!(is_sound && results.len() > 100);
    assert_eq!(printed(&results).as_bytes(), read("results.jsonl"));
}
