//! A network that is well used throughout, and a moment's trouble that reaches everybody. What the subscribers do about
//! it must not become the next trouble.

use std::collections::HashSet;

use super::passing::{Aftermath, aftermath};
use super::{Crowd, Limit, Setup};
use crate::judge::Waits;
use crate::net::{Access, Link, Unit};
use crate::{EPOCH, ms};

/// Rebuilding's part of a relay's work, as with 11,000 subscribers and 400,000 trades a second.
const REBUILDING: f64 = 0.38;

/// What is used to the setup's load.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Short {
    /// The relays' processors, which also rebuild.
    Processors,
    /// The machine that the subscribers share. It counts packets both ways, behind a queue of so many milliseconds.
    Machine(u64),
    /// Both.
    Both(u64),
    /// Such a machine that only a ninth share, so that no relay slows down for it.
    Ninth(u64),
}

/// What starts the trouble, and for how many milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Jolt {
    /// An epoch comes late to every relay, by half to one and a half times as much.
    Feed(u64),
    /// The subscribers' packets are lost.
    Cut(u64),
}

/// What comes of a jolt for those who share what is short.
pub fn jolt(setup: Setup, short: Short, jolt: Jolt) -> Aftermath {
    let mut crowd = settle(setup, short);
    let start = crowd.world.now();
    match jolt {
        Jolt::Feed(milliseconds) => {
            let world = &mut crowd.world;
            let delays = Vec::from_iter(
                (0..setup.relays).map(|_| milliseconds / 2 + world.random.below(milliseconds)),
            );
            world.run(25);
            for passed in 0..2 * milliseconds {
                for (relay, delay) in delays.iter().enumerate() {
                    world.conduct(relay).cut_off_at = (passed < *delay).then_some(start);
                }
                world.run(1);
            }
        }
        Jolt::Cut(milliseconds) => {
            for (is_cut, milliseconds) in [(true, milliseconds), (false, 0)] {
                let accesses = crowd.world.net.accesses.iter_mut();
                accesses.for_each(|access| (access.cut_up, access.cut_down) = (is_cut, is_cut));
                crowd.world.run(milliseconds);
            }
        }
    }
    let (everyone, trouble) =
        (crowd.settled().step_by(if let Short::Ninth(_) = short { 9 } else { 1 }), start..crowd.world.now());
    let aftermath = aftermath(&mut crowd, everyone.clone());
    assert!(!Waits::of(&crowd.world, trouble, everyone).is_normal(), "the trouble hit nothing");
    aftermath
}

/// A crowd that has had three seconds to get used to what is short.
fn settle(setup: Setup, short: Short) -> Crowd {
    let mut crowd = Crowd::settle(Setup { limit: Limit::None, ..setup });
    let ([packets, _, serving], world) = (crowd.demand, &mut crowd.world);
    if let Short::Processors | Short::Both(_) = short {
        let cores = serving / setup.relays as f64 / (1.0 - REBUILDING);
        for relay in &mut world.relays {
            (relay.processor.cores, relay.rebuild_cost) =
                (cores / setup.load, EPOCH.mul_f64(cores * REBUILDING));
        }
    }
    if let Short::Machine(queue_ms) | Short::Both(queue_ms) = short {
        let link = world.net.add_link(Link::queueing(Unit::Packets, packets / setup.load, ms(queue_ms)));
        world.net.accesses.iter_mut().for_each(|access| access.link = Some(link));
    }
    if let Short::Ninth(queue_ms) = short {
        let ninth = HashSet::<_>::from_iter(world.net.accesses.iter().step_by(9).map(Access::address));
        world.net.tap = Some(Vec::new());
        world.run(2000);
        let seen = world.net.tap.take().unwrap_or_default();
        let demand = seen.iter().filter(|datagram| ninth.contains(&datagram.address)).count() as f64 / 2.0;
        let link = world.net.add_link(Link::queueing(Unit::Packets, demand / setup.load, ms(queue_ms)));
        world.net.accesses.iter_mut().step_by(9).for_each(|access| access.link = Some(link));
    }
    world.run(3000);
    crowd
}
