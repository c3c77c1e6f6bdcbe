//! When something runs out, results are late or refused. None is wrong, and the others stay held.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use tickproof_core::Refusal;

use crate::peer::{EVERYTHING, Note, Peer, VWAP, dial, hold};
use crate::source::{Source, wait_until};

fn files(dir: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(dir).unwrap().map(|entry| entry.unwrap().path());
    entries.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

#[test]
#[ignore = "long"]
fn a_reader_that_stops_for_30_seconds_costs_no_queue_and_misses_nothing() {
    let mut source = Source::new(3000);
    let relay = source.relay(|_| {});
    let mut stopped = Peer::held(&source, &relay, EVERYTHING);
    let mut held = [Peer::held(&source, &relay, VWAP)];
    hold(&mut source, &mut held, 300);
    let buffered = relay.metric("buffered_bytes");
    assert!((1.0..600e3).contains(&buffered), "{buffered} bytes wait");
    stopped.follow(&source);
    hold(&mut source, &mut [stopped], 2);
    wait_until("the buffer was given back", || relay.metric("buffered_bytes") == 0.0);
}

#[test]
fn stopped_readers_are_closed_when_memory_runs_out_and_resume_exactly() {
    // One epoch far larger than a socket takes, so that each reader strands over 400 KB.
    // With no limit they would hold 15 MB.
    let mut source = Source::new(50_000);
    source.trades_per_epoch = 10;
    source.step(20);
    let relay = source.relay(|config| config.limits.buffered_bytes = 3_000_000);
    let mut held = [Peer::held(&source, &relay, VWAP)];
    let stopped: Vec<_> = (0..36).map(|_| Peer::join(&source, &relay, EVERYTHING)).collect();
    wait_until("most were closed", || {
        assert!(relay.metric("buffered_bytes") < 10e6);
        hold(&mut source, &mut held, 1);
        std::thread::sleep(Duration::from_millis(100));
        relay.metric("evicted_total") + relay.metric("refused_total") > 18.0
    });
    Peer::held(&source, &relay, VWAP);
    let mut peer =
        stopped.into_iter().find_map(|mut peer| peer.try_follow(&source).err().map(|_| peer)).unwrap();
    peer = peer.resume(&source, &relay);
    hold(&mut source, &mut [peer], 2);
}

#[test]
fn sockets_that_strand_small_writes_are_closed_when_memory_runs_out() {
    // Each update fits one write, so all that waits does so with its socket.
    let mut source = Source::new(2000);
    let relay = source.relay(|config| (config.threads, config.limits.buffered_bytes) = (1, 100_000));
    let mut held = [Peer::held(&source, &relay, VWAP)];
    let _stopped = [(); 24].map(|()| Peer::held(&source, &relay, "SELECT * FROM trades WINDOW 100ms"));
    wait_until("some were closed", || {
        hold(&mut source, &mut held, 1);
        relay.metric("evicted_total") > 0.0
    });
    hold(&mut source, &mut held, 2);
}

#[test]
#[ignore = "long"]
fn a_query_that_outgrows_its_budget_is_delayed_and_never_skipped() {
    let mut source = Source::new(10);
    let relay = source.relay(|config| config.limits.query_bytes_per_second = 20_000);
    let socket = dial(&relay);
    let mut grown = Peer::over(&source, socket.try_clone().unwrap());
    grown.subscribe(EVERYTHING, source.newest());
    grown.follow(&source);
    let mut held = [Peer::held(&source, &relay, VWAP)];
    source.trades_per_epoch = 2000;
    hold(&mut source, &mut held, 20);
    // A relay proves nothing for a reader that has stopped, so it reads while its budget goes and comes back.
    let mut read = || {
        while rustix::io::ioctl_fionread(&socket).unwrap() > 0 {
            grown.read_frame();
        }
    };
    wait_until("it was held back", || {
        read();
        relay.metric("delayed_total") > 0.0
    });
    source.trades_per_epoch = 1;
    for _ in 0..600 {
        hold(&mut source, &mut held, 1);
        read();
    }
    grown.follow(&source);
    grown.assert_exact(&source);
}

#[test]
fn first_windows_get_only_the_bandwidth_that_live_updates_leave() {
    let mut source = Source::new(2000);
    source.step(75);
    let limit = 1_000_000;
    let relay = source.relay(|config| (config.threads, config.limits.bytes_per_second) = (1, Some(limit)));
    let mut held = [Peer::held(&source, &relay, VWAP)];
    let start = Instant::now();
    let mut large = Peer::join(&source, &relay, EVERYTHING);
    hold(&mut source, &mut held, 10);
    large.follow(&source);
    large.assert_exact(&source);
    let allowed = limit as f64 * (start.elapsed().as_secs_f64() + 0.5) + 300e3;
    wait_until("the bytes were counted", || relay.metric("sent_bytes_total") > 1.5e6);
    assert!(relay.metric("sent_bytes_total") < allowed);
}

#[test]
fn first_windows_that_wait_for_the_link_hold_only_their_own_bytes() {
    let mut source = Source::new(2000);
    source.step(40);
    let relay = source.relay(|_| {});
    let (mut joiners, mut views) = (Vec::new(), Vec::new());
    for _ in 0..30 {
        joiners.push(Peer::join(&source, &relay, EVERYTHING));
        wait_until("it was admitted", || relay.subscribers() == joiners.len());
        views.push(Arc::downgrade(&relay.view().unwrap()));
        source.step(1);
        relay.catch_up(&source);
    }
    source.step(100);
    wait_until("what waits was counted", || relay.metric("buffered_bytes") > 30.0 * 20e3);
    wait_until("the old views were freed", || views.iter().all(|view| view.strong_count() == 0));
}

#[test]
#[ignore = "long"]
fn a_relay_out_of_bandwidth_refuses_new_subscribers() {
    let mut source = Source::new(100);
    let relay = source.relay(|config| {
        config.threads = 1;
        (config.limits.bytes_per_second, config.limits.admission) = (Some(20_000), true);
    });
    let (mut held, mut waiting) = (Vec::new(), None);
    loop {
        let mut peer = waiting.take().unwrap_or_else(|| Peer::join(&source, &relay, VWAP));
        match peer.try_follow(&source) {
            Ok(()) => held.push(peer),
            Err(Note::Refused(None, Refusal::Congested, _)) => break,
            // Until the shortage has lasted, joiners wait, or are kept out.
            Err(Note::Wait) => waiting.insert(peer).want(Vec::new(), None),
            Err(Note::Closed) => wait_until("that was counted", || relay.metric("ignored_total") > 0.0),
            Err(note) => panic!("{note:?}"),
        }
        assert!(held.len() < 100, "all were admitted");
        hold(&mut source, &mut held, 1);
    }
    hold(&mut source, &mut held, 2);
}

#[test]
#[ignore = "long"]
fn the_address_that_takes_most_is_named() {
    let mut source = Source::new(3000);
    let relay = source.relay(|_| {});
    let socket = dial(&relay);
    let name = format!("heaviest_bytes_per_second{{address=\"{}\"}}", socket.local_addr().unwrap().ip());
    let mut peers = [Peer::over(&source, socket), Peer::held(&source, &relay, VWAP)];
    peers[0].subscribe("SELECT * FROM trades WINDOW 100ms", source.newest());
    wait_until("it was named", || {
        source.step(1);
        peers.iter_mut().for_each(|peer| peer.follow(&source));
        std::thread::sleep(Duration::from_millis(100));
        relay.metrics().contains(&name)
    });
    assert!(relay.metric(&name) > 0.0);
}

#[test]
fn a_relay_whose_feed_lags_waits_and_then_sends_every_epoch() {
    let mut source = Source::new(100);
    let upstream = source.relay(|_| {});
    let (address, direct) = (upstream.address(), source.relay(|_| {}));
    let lagging = source.relay(|config| config.upstreams = vec![address.to_string()]);
    let (behind, mut ahead) = (Peer::held(&source, &lagging, VWAP), [Peer::held(&source, &direct, VWAP)]);
    let dir = upstream.stop();
    hold(&mut source, &mut ahead, 50);
    let [ahead] = ahead;
    let mut ahead = ahead.resume(&source, &lagging);
    ahead.settle();
    assert_eq!(lagging.view().unwrap().end().0, 1);

    let config = tickproof_relay::Config::new(source.file.clone(), dir.path().into());
    let _back = tickproof_relay::Relay::start(config, std::net::TcpListener::bind(address).unwrap()).unwrap();
    hold(&mut source, &mut [behind, ahead], 3);
}

#[test]
fn a_damaged_disk_is_never_served_and_is_repaired() {
    let mut source = Source::new(300);
    let relay = source.relay(|_| {});
    for _ in 0..200 {
        source.step(1);
        relay.catch_up(&source);
    }
    let dir = relay.stop();
    let damaged = files(dir.path());
    assert!(damaged.len() >= 3);
    for path in damaged {
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().skip(500).step_by(997).for_each(|byte| *byte ^= 4);
        fs::write(path, bytes).unwrap();
    }
    let relay = source.relay_in(dir, |_| {});
    let mut peer = Peer::join(&source, &relay, EVERYTHING);
    peer.follow(&source);
    hold(&mut source, &mut [peer], 2);
}

#[test]
#[ignore = "long"]
fn the_limit_on_disk_lets_the_oldest_history_go() {
    let mut source = Source::new(500);
    let limit = 3_000_000;
    let relays = [None, Some(limit)].map(|limit| source.relay(|config| config.limits.disk_bytes = limit));
    let mut held = [Peer::held(&source, &relays[1], VWAP)];
    hold(&mut source, &mut held, 800);
    let used = |index: usize| relays[index].view().unwrap().archive().bytes_on_disk();
    assert!(used(0) > 2 * limit, "only {} bytes were written", used(0));
    assert!((limit / 2..limit * 5 / 4).contains(&used(1)), "{} bytes are kept", used(1));

    // Neither a restart nor an empty disk makes it fetch more than it can keep.
    let [_, limited] = relays;
    for dir in [limited.stop(), tempfile::tempdir().unwrap()] {
        let relay = source.relay_in(dir, |config| config.limits.disk_bytes = Some(limit));
        wait_until("it had fetched its history", || {
            let view = relay.view().unwrap();
            let (complete, used) = (view.archive().missing(&view).is_empty(), view.archive().bytes_on_disk());
            assert!(used < limit * 5 / 4, "{used} bytes are kept");
            complete && used > limit / 2
        });
    }
}

#[test]
fn threads_that_serve_subscribers_yield_to_the_feed() {
    let source = Source::new(20);
    let relay = source.relay(|_| {});
    Peer::held(&source, &relay, VWAP);
    let threads = || {
        std::fs::read_dir("/proc/self/task").unwrap().flatten().filter_map(|task| {
            let stat = std::fs::read_to_string(task.path().join("stat")).ok()?;
            let (name, fields) = stat.split_once('(')?.1.rsplit_once(") ")?;
            Some((name.to_owned(), fields.split(' ').nth(16)?.parse::<i32>().ok()?))
        })
    };
    let own = rustix::process::getpriority_process(None).unwrap();
    for (name, added) in
        [("relay-live", 5), ("relay-listener", 5), ("relay-backlog", 10), ("relay-patient", 15)]
    {
        wait_until(name, || threads().any(|thread| thread == (name.into(), (own + added).min(19))));
    }
    let feed = Vec::from_iter(threads().filter(|(name, _)| ["feed", "rebuild"].contains(&&**name)));
    assert!(feed.len() >= 2 && feed.iter().all(|(_, niceness)| *niceness == own), "{feed:?}");
}

#[test]
#[ignore = "long"]
fn a_relay_that_sends_nothing_is_not_ready() {
    let mut source = Source::new(10);
    let relay = source.relay(|config| (config.threads, config.limits.bytes_per_second) = (1, Some(1)));
    let _waiting = Peer::join(&source, &relay, VWAP);
    wait_until("it said why it is not ready", || {
        source.step(1);
        std::thread::sleep(Duration::from_millis(100));
        relay.readiness()().is_err_and(|reason| reason.contains("for a live thread"))
    });
}
