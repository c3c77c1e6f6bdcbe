//! One party, with any number of leases at one address, cannot take a relay from the others.

use std::time::Duration;

use tickproof_core::{Cursor, Epoch, Subscription};
use tickproof_protocol::{
    Datagram, Entry, FeedPrefix, Holes, Intent, PREAMBLE, Reply, Request, Revision, Tag, Want,
};
use tickproof_sim::cases::{Crowd, Setup};
use tickproof_sim::judge::{assert_current, assert_safe};
use tickproof_sim::net::{End, Link, Overheard, Paths, Unit};
use tickproof_sim::{EPOCH, World, ms};

use crate::support::*;

/// Leases at relay 0 that do only what a test says. Each has its number as its tag.
struct Party {
    user: usize,
    counter: u32,
}

/// A mark or a probe that a lease is asked to echo.
#[derive(Clone, Copy)]
struct Mark {
    lease: u64,
    number: u8,
    at: Duration,
}

fn present(world: &World) -> u64 {
    world.now().div_duration_f64(EPOCH) as u64
}

/// A query whose first window ends with the epoch `first`.
fn entry(world: &World, id: u32, text: &'static str, first: u64) -> Entry<'static> {
    let subscription = Subscription::new(&world.exchange.feed, &text.parse().unwrap(), Epoch(first));
    Entry { id, lacking: false, cursor: subscription.unwrap().cursor(), text }
}

/// One that has had every result before the epoch `known`.
fn entry_at(world: &World, id: u32, text: &'static str, known: u64) -> Entry<'static> {
    let entry = entry(world, id, text, known - 1);
    Entry { cursor: Cursor { known: Epoch(known), ..entry.cursor }, ..entry }
}

fn want(world: &World, entries: Vec<Entry<'static>>) -> Want<'static> {
    Want {
        counter: 0,
        feed: FeedPrefix::of(&world.exchange.feed),
        intent: Intent::Resume,
        needs: Epoch(0),
        is_trial: false,
        key_serial: 0,
        has_key: false,
        list_serial: None,
        revision: Revision::NEWEST,
        nonce: None,
        cookie: None,
        holes: None,
        offers: Vec::new(),
        extensions: Default::default(),
        entries,
    }
}

impl Party {
    fn open(world: &mut World, leases: u64, entries: Vec<Entry<'static>>) -> Self {
        let (mut party, want) = (Self { user: world.join(NO_QUERY), counter: 0 }, want(world, entries));
        for lease in 0..leases {
            party.ask(world, lease, want.clone());
        }
        for (tag, bytes) in party.listen(world, 200) {
            if let Ok((_, Datagram::Cookie { cookie, .. })) = Datagram::decode(&bytes) {
                party.ask(world, tag.0, Want { cookie: Some(cookie), ..want.clone() });
            }
        }
        world.run(50);
        party
    }

    fn send(&self, world: &mut World, lease: u64, request: &Request<'_>) {
        let address = world.net.accesses[self.user].address();
        world.net.send(Overheard {
            address,
            relay: 0,
            to: End::Relay,
            bytes: request.to_datagram(Tag(lease)),
        });
    }

    fn ask(&mut self, world: &mut World, lease: u64, want: Want<'_>) {
        self.counter += 1;
        self.send(world, lease, &Request::Want(Want { counter: self.counter, ..want }));
    }

    fn listen(&self, world: &mut World, milliseconds: u64) -> Vec<(Tag, Vec<u8>)> {
        world.net.tap = Some(Vec::new());
        world.run(milliseconds);
        let (address, heard) = (world.net.accesses[self.user].address(), world.net.tap.take().unwrap());
        let own = heard.into_iter().filter(|sent| (sent.address, sent.to) == (address, End::User));
        own.map(|sent| (Datagram::decode(&sent.bytes).unwrap().0, sent.bytes)).collect()
    }

    /// Those of the next millisecond.
    fn marks(&self, world: &mut World) -> Vec<Mark> {
        let heard = self.listen(world, 1);
        let mark = |(tag, bytes): &(Tag, Vec<u8>)| {
            let Datagram::Fragment(fragment) = Datagram::decode(bytes).ok()?.1 else { return None };
            let number = match Reply::decode(&fragment.bytes[1..]) {
                Ok(Reply::Mark(number)) => number,
                _ => fragment.marked.then_some(fragment.train)?,
            };
            Some(Mark { lease: tag.0, number, at: world.now() })
        };
        heard.iter().filter_map(mark).collect()
    }
}

#[track_caller]
fn assert_on_time(world: &World, users: std::ops::Range<usize>) {
    assert_safe(world);
    for user in users {
        let wait = world.users[user].longest_wait(0);
        assert!(wait < ms(250), "{wait:?}");
        assert_current(world, user, 0);
    }
}

#[test]
fn queries_that_start_in_the_coming_epochs_are_no_backlog() {
    const DAILY: &str = "SELECT count FROM trades WHERE symbol = 'COPPER' WINDOW 1s EVERY 1d";
    let mut world = crowd(true, 1, 10, tickproof_delivery::Choice::InOrder);
    let (user, mut frames) = (world.join(NO_QUERY), PREAMBLE.to_vec());
    for id in 0..16 * 100 {
        let entry = entry(&world, id, DAILY, present(&world) + 5 + u64::from(id / 16));
        Request::Want(want(&world, vec![entry])).encode_frame(&mut frames);
    }
    let stream = world.net.connect(user, 0);
    world.net.write(stream, End::User, &frames);
    for _ in 0..500 {
        world.net.read(stream, End::User, usize::MAX);
        world.run(10);
    }
    let stats = world.relays[0].stats();
    assert!(stats.pieces > 500 && stats.load < 0.2 && !stats.is_shut, "{stats:?}");
}

/// With a query that has had nothing, and with one that goes further back each time.
#[test]
fn leases_that_claim_a_cut_keep_nobody_else_from_resuming() {
    for goes_back in [false, true] {
        let mut world = started(true, 2);
        world.options.relays = World::listed([1, 0]);
        world.join(&[VWAP]);
        let mut party = Party::open(&mut world, 20, Vec::new());
        for turn in 0..150 {
            let (lease, now) = (turn % 20, present(&world));
            let entry = match goes_back {
                true => entry_at(&world, 0, VWAP, now - turn / 20 % 2 * 25),
                false => entry(&world, 0, VWAP, 100_000),
            };
            let want = want(&world, vec![Entry { lacking: true, ..entry }]);
            party.ask(&mut world, lease, want);
            if turn == 80 {
                world.switch_off(1);
            }
            world.run(15);
        }
        assert_current(&world, 0, 0);
        assert!(world.users[0].longest_wait(0) < ms(400), "{:?}", world.users[0].longest_wait(0));
    }
}

#[test]
fn feigned_losses_leave_the_rate_to_the_others() {
    for (honest, leases) in [(40, 40), (40, 10), (7, 100)] {
        let world = feign_losses(started(true, 1), honest, leases, 20_000, |_, _| {});
        assert_on_time(&world, 0..honest);
        let stats = world.relays[0].stats();
        assert!(stats.load < 0.3, "it seems loaded with {honest} and {leases}: {stats:?}");
    }
}

#[test]
fn feigned_losses_do_not_bind_even_a_few_others() {
    for (honest, leases) in [(2, 40), (0, 300)] {
        let world = feign_losses(started(true, 1), honest, leases, 45_000, |world, turn| {
            if turn == 25_000 {
                assert!(world.relays[0].stats().link.usage < 0.1, "the rate was cut");
            }
            if (25_000..32_000).contains(&turn) && turn % 1000 == 0 {
                world.options.datagrams = turn % 2000 == 0;
                world.join(&[VWAP]);
            }
        });
        assert_on_time(&world, 0..honest);
        let (joiners, stats) = (honest + 1..8, world.relays[0].stats());
        assert!(world.users[joiners.clone()].iter().all(|user| user.queries[0].first_wait() < ms(1000)));
        assert_on_time(&world, joiners);
        assert!(stats.link.usage < 1.0, "the rate stays cut: {stats:?}");
    }
}

/// The last four to join would take more than it allows.
#[test]
fn the_operators_limit_binds_those_few() {
    const LIMIT: u64 = 30_000;
    let mut world = genesis(true, 1);
    world.relays[0].limits.bytes_per_second = Some(LIMIT);
    set_full(&mut world, 0, false);
    world.run(5000);
    let before = std::cell::Cell::new(0);
    let world = feign_losses(world, 1, 10, 20_000, |world, turn| {
        if turn == 12_000 {
            before.set(world.relays[0].stats().bytes);
            join(world, 4, &[VWAP, TRADES, BARS, "SELECT * FROM trades WINDOW 1s"]);
        }
    });
    let (stats, most) = (world.relays[0].stats(), 8 * LIMIT);
    assert!((most / 2..most).contains(&(stats.bytes - before.get())), "{stats:?}, {before:?}");
}

/// A party joins the `honest`, and for so many milliseconds reports its marks as lost.
fn feign_losses(
    mut world: World,
    honest: usize,
    leases: u64,
    milliseconds: u64,
    meanwhile: impl Fn(&mut World, u64),
) -> World {
    join(&mut world, honest, &[VWAP]);
    world.run(2000);
    let entries = vec![entry(&world, 0, VWAP, present(&world))];
    let (mut party, want) = (Party::open(&mut world, leases, entries.clone()), want(&world, entries));
    let repair = Want { holes: Some(Holes { train: 0, missing: 0 }), ..want };
    let (mut has_echoed, mut unanswered) = (vec![false; leases as usize], Vec::<Mark>::new());
    for turn in 0..milliseconds {
        meanwhile(&mut world, turn);
        for mark in party.marks(&mut world) {
            if !std::mem::replace(&mut has_echoed[mark.lease as usize], true) {
                party.send(&mut world, mark.lease, &Request::Echo(mark.number));
            }
            unanswered.push(mark);
        }
        let now = world.now();
        for mark in unanswered.extract_if(.., |mark| now > mark.at + ms(100)) {
            // One lease's losses clear the others of suspicion.
            for lease in [mark.lease].into_iter().chain([0; 100]) {
                party.ask(&mut world, lease, repair.clone());
            }
        }
    }
    assert!(world.relays[0].stats().repairs > 1000, "nothing was feigned");
    world
}

#[test]
fn late_echoes_from_the_only_address_keep_no_other_out() {
    let mut world = started(true, 1);
    let entries = vec![entry(&world, 0, VWAP, present(&world))];
    let (party, mut held) = (Party::open(&mut world, 100, entries), Vec::<Mark>::new());
    for turn in 0..30_000_u64 {
        held.extend(party.marks(&mut world));
        let (now, delay) = (world.now(), ms(turn.saturating_sub(3000) / 40));
        for mark in held.extract_if(.., |mark| now >= mark.at + delay) {
            party.send(&mut world, mark.lease, &Request::Echo(mark.number));
        }
        if turn == 12_000 {
            assert!(world.relays[0].stats().load < 0.3, "the echoes were believed");
        }
        if (12_000..27_000).contains(&turn) && turn % 1000 == 0 {
            world.join(&[VWAP]);
        }
    }
    let waits = Vec::from_iter(world.users[1..].iter().map(|user| user.queries[0].first_wait()));
    assert!(waits.iter().all(|wait| *wait < ms(1000)), "{waits:?}");
}

/// It does not cross the link on which the others' packets queue.
#[test]
fn one_monitor_does_not_hold_the_door_open_for_a_crowd_behind_a_proxy() {
    fill_a_proxys_link(1);
}

/// So many make the crowd look like one party that feigns its delays. It is believed about itself.
#[test]
fn seven_monitors_do_not_either() {
    fill_a_proxys_link(7);
}

fn fill_a_proxys_link(monitors: usize) {
    let mut world = started(true, 1);
    join(&mut world, monitors, &[VWAP]);
    let link = world.net.add_link(Link::queueing(Unit::Packets, 600.0, ms(300)));
    for _ in 0..150 {
        let user = world.join(&[VWAP]);
        (world.net.accesses[user].shares_address, world.net.accesses[user].link) = (true, Some(link));
        world.run(200);
    }
    let stats = world.relays[0].stats();
    assert!(stats.is_shut && stats.ignored > 0 && stats.leases < 100, "the door is open: {stats:?}");
    let other = world.join(&[VWAP]);
    world.run(1000);
    assert_current(&world, other, 0);
}

#[test]
fn costly_requests_wait_behind_live_updates() {
    const BOARD: &str = "SELECT symbol, vwap FROM trades WHERE side = 'buy' GROUP BY symbol WINDOW 5s";
    let setup = Setup { paths: Paths::Near, relays: 1, subscribers: 20, symbols: 100, ..Setup::USUAL };
    let mut crowd = Crowd::settle(setup);
    let world = &mut crowd.world;
    let mut party = Party::open(world, 1000, Vec::new());
    world.relays[0].processor.cores = 0.02;
    for turn in 0..4000 {
        let want = want(world, vec![entry_at(world, turn, BOARD, present(world) - 2)]);
        party.ask(world, u64::from(turn % 1000), Want { is_trial: true, ..want });
        world.run(2);
    }
    let end = world.now();
    world.run(1000);
    let waits = tickproof_sim::judge::Waits::of(world, end - ms(8000)..end, 0..20);
    assert!(waits.is_normal(), "late: {:.3?}", waits.late_by_second());
    assert!(world.relays[0].processor.used > ms(100), "the requests cost nothing");
}

#[test]
fn leases_with_no_query_count_against_the_limit_on_queries() {
    let mut world = genesis(true, 1);
    world.relays[0].limits.queries = 170;
    set_full(&mut world, 0, false);
    world.run(5000);
    Party::open(&mut world, 1000, Vec::new());
    assert_eq!(world.relays[0].stats().leases, 160);
    let user = world.join(&[VWAP]);
    world.run(1000);
    assert_current(&world, user, 0);
}

#[test]
fn spent_trials_give_up_their_seats() {
    let mut world = genesis(true, 1);
    world.relays[0].limits.subscribers = 16;
    world.kill(0);
    world.restart(0);
    world.run(5000);
    let mut party = Party::open(&mut world, 3, Vec::new());
    join(&mut world, 13, &[VWAP]);
    for lease in 0..3 {
        let want = want(&world, vec![entry_at(&world, 0, VWAP, present(&world) - 2)]);
        party.ask(&mut world, lease, Want { is_trial: true, ..want });
    }
    world.run(1000);
    assert_eq!(world.relays[0].stats().leases, 16);
    let user = world.join(&[VWAP]);
    world.run(1000);
    assert_current(&world, user, 0);
}

/// A known issue: on a relay that serves nobody else, they look just like a crowd behind a link that fills.
#[test]
#[should_panic(expected = "a joiner was kept out")]
fn late_echoes_from_a_few_addresses_keep_no_other_out() {
    const LEASES: u64 = 10;
    let mut world = started(true, 1);
    let want = want(&world, vec![entry(&world, 0, VWAP, present(&world))]);
    let mut parties = Vec::from_iter((0..8).map(|_| Party { user: world.join(NO_QUERY), counter: 0 }));
    for lease in 0..8 * LEASES {
        parties[(lease / LEASES) as usize].ask(&mut world, lease, want.clone());
    }
    let mut held = Vec::new();
    for turn in 0..20_000_u64 {
        world.net.tap = Some(Vec::new());
        world.run(1);
        for sent in world.net.tap.take().unwrap().into_iter().filter(|sent| sent.to == End::User) {
            let (Tag(lease), datagram) = Datagram::decode(&sent.bytes).unwrap();
            match (parties.get_mut((lease / LEASES) as usize), datagram) {
                (Some(party), Datagram::Cookie { cookie, .. }) => {
                    party.ask(&mut world, lease, Want { cookie: Some(cookie), ..want.clone() })
                }
                (Some(_), Datagram::Fragment(it)) if it.marked => {
                    held.push(Mark { lease, number: it.train, at: world.now() })
                }
                _ => {}
            }
        }
        let (now, delay) = (world.now(), ms(turn.saturating_sub(3000) / 40));
        for mark in held.extract_if(.., |mark| now >= mark.at + delay) {
            parties[(mark.lease / LEASES) as usize].send(&mut world, mark.lease, &Request::Echo(mark.number));
        }
        if [2000, 12_000].contains(&turn) {
            world.join(&[VWAP]);
        }
    }
    let [before, meanwhile] = [8, 9].map(|user| world.users[user].queries[0].first_wait());
    assert!(before < ms(1000), "the control is slow");
    assert!(meanwhile < ms(5000), "a joiner was kept out");
}
