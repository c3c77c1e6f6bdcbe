//! The model does what real networks are known to do.

use std::time::Duration;

use tickproof_sim::ms;
use tickproof_sim::net::{Arrival, End, Link, Net, Notice, Paths, Unit};

fn run(net: &mut Net, span: Duration) -> Vec<(Duration, Arrival)> {
    let until = net.now() + span;
    std::iter::from_fn(|| net.next(until).map(|arrival| (net.now(), arrival))).collect()
}

#[test]
fn far_and_mixed_paths_lose_half_a_percent() {
    for paths in [Paths::Far, Paths::Mixed] {
        let (mut net, mut arrived) = (Net::new(paths, 1, 0), 0);
        (0..1000).for_each(|_| _ = net.add_access());
        for _ in 0..200 {
            (0..1000).for_each(|user| net.send_up(user, 0, vec![0]));
            arrived += run(&mut net, ms(1500)).len();
        }
        assert!((800..1200).contains(&(200_000 - arrived)), "{paths:?}: {arrived}");
    }
}

#[test]
fn a_stream_carries_every_byte_in_order_through_loss_and_an_outage() {
    let mut net = Net::new(Paths::Mixed, 1, 0);
    let user = net.add_access();
    let (id, sent): (_, Vec<u8>) =
        (net.connect(user, 0), (0..3_000_000u32).map(|at| (at % 251) as u8).collect());
    net.write(id, End::User, &sent);
    let mut read = Vec::new();
    for second in 0..120 {
        net.accesses[user].cut_up = (1..4).contains(&second);
        run(&mut net, ms(1000));
        read.extend(net.read(id, End::Relay, usize::MAX));
    }
    assert!(read == sent && net.accesses[user].dropped > 0);
}

/// 1.22 segments a round trip over the root of the loss is 600 KB/s, by Mathis and others.
#[test]
fn a_far_download_is_as_slow_as_loss_makes_tcp() {
    let mut net = Net::new(Paths::Far, 1, 0);
    let user = net.add_access();
    let id = net.compete(user, 0);
    run(&mut net, ms(60_000));
    assert!((450_000..800_000).contains(&(net.downloaded(id) / 60)), "{}", net.downloaded(id) / 60);
}

#[test]
fn downloads_fill_a_link_and_its_queue() {
    let mut net = Net::new(Paths::Near, 1, 0);
    net.lines[0].link = Some(net.add_link(Link::queueing(Unit::Bytes, 1e6, ms(100))));
    let user = net.add_access();
    let ids = [net.compete(user, 0), net.compete(user, 0)];
    run(&mut net, ms(30_000));
    assert!((27_000_000..30_000_000).contains(&ids.map(|id| net.downloaded(id)).iter().sum::<u64>()));
    let probe = |_| {
        let sent_at = net.now();
        net.send_down(0, net.accesses[user].address(), vec![0]);
        run(&mut net, ms(200)).pop().map(|(at, _)| at - sent_at)
    };
    let delays: Vec<_> = (0..20).filter_map(probe).collect();
    assert!(delays.len() > 10 && delays.iter().all(|delay| *delay > ms(50)), "{delays:?}");
}

#[test]
fn a_nat_forgets_a_silent_subscriber_and_gives_it_another_port() {
    let mut net = Net::new(Paths::Near, 1, 0);
    let user = net.add_access();
    net.accesses[user].nat_timeout = Some(ms(30_000));
    let ask = |net: &mut Net| {
        net.send_up(user, 0, vec![0]);
        match run(net, ms(29_000)).remove(0).1 {
            Arrival::Relay(0, Notice::Datagram(from, _)) => from,
            other => panic!("{other:?}"),
        }
    };
    let first = ask(&mut net);
    for expected in [1, 0] {
        net.send_down(0, first, vec![0]);
        assert_eq!(run(&mut net, ms(2000)).len(), expected);
    }
    assert_ne!(ask(&mut net), first);
}

/// A real Linux sent 2 of these 15 segments again with timestamps, and all of them without.
#[test]
fn a_slow_writer_needs_timestamps_to_learn_a_round_trip_that_has_outgrown_its_timeout() {
    for (has_timestamps, expected) in [(true, 16..19), (false, 30..31)] {
        let mut net = Net::new(Paths::Near, 1, 0);
        let user = net.add_access();
        net.accesses[user].has_timestamps = has_timestamps;
        let id = net.connect(user, 0);
        let [_, packets] = [20, 220].map(|one_way_ms| {
            net.lines[0].impairment.delay = ms(one_way_ms);
            let before = net.lines[0].packets[End::User as usize];
            for _ in 0..15 {
                net.write(id, End::Relay, &[0; 500]);
                run(&mut net, ms(1000));
            }
            net.lines[0].packets[End::User as usize] - before
        });
        assert!(expected.contains(&packets), "{packets} packets for 15 writes");
    }
}

/// A real Linux took 207 to 216 ms for each of five.
#[test]
fn a_slow_writer_that_loses_each_segment_once_waits_no_longer_for_the_last() {
    let mut net = Net::new(Paths::Near, 1, 0);
    let user = net.add_access();
    let id = net.connect(user, 0);
    run(&mut net, ms(1000));
    for _ in 0..5 {
        net.accesses[user].cut_down = true;
        net.write(id, End::Relay, &[0; 200]);
        net.accesses[user].cut_down = false;
        run(&mut net, ms(220));
        assert_eq!(net.read(id, End::User, usize::MAX).len(), 200);
    }
}
