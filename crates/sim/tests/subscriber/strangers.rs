//! What a relay gives to requests that no honest subscriber sends.

use tickproof_core::Digest;
use tickproof_protocol::{PREAMBLE, Request, Tag, Want};
use tickproof_sim::judge::assert_current;
use tickproof_sim::net::{End, Overheard};
use tickproof_sim::{Trading, World, ms};

use crate::support::*;

/// A relay with one subscriber, and the Wants with which that has joined: one without a cookie, and one with.
fn overhear_a_join(query: &str) -> (World, Vec<Vec<u8>>) {
    let mut world = genesis(true, 1);
    world.exchange.trading = Trading::Few(40);
    world.run(5000);
    world.net.tap = Some(Vec::new());
    world.join(&[query]);
    world.run(1000);
    let sent = world.net.tap.take().unwrap().into_iter().filter(|datagram| datagram.to == End::Relay);
    let wants: Vec<_> = sent.map(|datagram| datagram.bytes).filter(|bytes| want(bytes).is_some()).collect();
    assert!(want(&wants[0]).unwrap().1.cookie.is_none() && want(&wants[1]).unwrap().1.cookie.is_some());
    (world, wants)
}

fn want(datagram: &[u8]) -> Option<(Tag, Want<'_>)> {
    match Request::from_datagram(datagram) {
        Ok((tag, Request::Want(want))) => Some((tag, want)),
        _ => None,
    }
}

fn send_as(world: &mut World, user: usize, bytes: Vec<u8>) {
    let address = world.net.accesses[user].address();
    world.net.send(Overheard { address, relay: 0, to: End::Relay, bytes });
}

#[test]
fn an_address_that_is_not_proven_gets_no_more_bytes_than_it_sent() {
    let states: [fn(&mut World); 4] = [
        |_| {},
        |world| set_full(world, 0, true),
        |world| world.drain(0),
        |world| {
            world.conduct(0).cut_off_at = Some(ms(0));
            set_full(world, 0, false);
        },
    ];
    for state in states {
        let (mut world, wants) = overhear_a_join(TRADES);
        let (victim, mut answered) = (world.join(NO_QUERY), 0);
        state(&mut world);
        for (tag, want) in wants.iter().filter_map(|bytes| want(bytes)) {
            let later = Want { counter: want.counter + 100, ..want };
            let bare = Want { entries: Vec::new(), nonce: None, ..later.clone() };
            for (tag, want) in [(tag, later.clone()), (Tag(1), later), (Tag(2), bare)] {
                let padded = Request::Want(want).to_datagram(tag);
                // The shortest that can still be read.
                let lengths = (0..=padded.len()).find(|length| self::want(&padded[..*length]).is_some());
                for length in lengths.into_iter().chain([padded.len()]) {
                    world.net.tap = Some(Vec::new());
                    send_as(&mut world, victim, padded[..length].into());
                    world.run(300);
                    let (address, tap) =
                        (world.net.accesses[victim].address(), world.net.tap.take().unwrap());
                    let answers = tap.iter().filter(|sent| (sent.address, sent.to) == (address, End::User));
                    let bytes: usize = answers.map(|answer| answer.bytes.len()).sum();
                    assert!(bytes <= length, "{length} B drew {bytes}");
                    answered += usize::from(bytes > 0);
                }
            }
        }
        assert!(answered > 0, "no request was answered");
    }
}

/// Sends so many Wants a millisecond apart on one lease, each with a new nonce and a cursor that is seconds old.
fn flood(world: &mut World, datagram: &[u8], by_datagram: bool, count: u32) {
    let (tag, want) = want(datagram).unwrap();
    let stream = (!by_datagram).then(|| world.net.connect(0, 0));
    stream.inspect(|stream| _ = world.net.write(*stream, End::User, &PREAMBLE));
    for counter in 100..100 + count {
        let mut want = Want { counter, nonce: Some(Digest([counter as u8; 32])), ..want.clone() };
        want.entries.iter_mut().for_each(|entry| entry.lacking = true);
        if let Some(stream) = stream {
            let mut frame = Vec::new();
            Request::Want(want).encode_frame(&mut frame);
            world.net.write(stream, End::User, &frame);
            world.net.read(stream, End::User, usize::MAX);
        } else {
            send_as(world, 0, Request::Want(want).to_datagram(tag));
        }
        world.run(1);
    }
}

#[test]
fn a_flood_on_one_lease_draws_few_nonces_and_delays_nobody() {
    for by_datagram in [true, false] {
        let (mut world, wants) = overhear_a_join(TRADES);
        world.options.datagrams = by_datagram;
        join(&mut world, 100, &[VWAP]);
        world.run(2000);
        world.set_activity(0, tickproof_sim::Activity::Stopped);
        // The flood and the subscribers take 55% of this by datagram, and 90% by stream.
        world.relays[0].processor.cores = if by_datagram { 0.034 } else { 0.04 };
        let nonces = world.relays[0].nonces;
        flood(&mut world, wants.last().unwrap(), by_datagram, 5000);
        let nonces = world.relays[0].nonces - nonces;
        assert!((1..=8 + 4 * 5).contains(&nonces), "{nonces} nonces");
        for user in 1..=100 {
            assert_current(&world, user, 0);
            assert!(world.users[user].longest_wait(0) < ms(250), "{:?}", world.users[user].longest_wait(0));
        }
    }
}
