//! Virtual machines that lose time to their hosts. Their delays and losses hit many subscribers at once, as a full
//! link's do, but sending less does not help.

use std::ops::Range;

use super::Crowd;
use crate::judge::Waits;
use crate::ms;
use crate::net::{Link, Unit};

/// The machines that the subscribers share. The first is too slow for its own.
const MACHINES: usize = 12;
/// Each machine stalls about once in so many milliseconds, for a time in this range.
const STALL_EVERY_MS: u64 = 300;
const STALL_MS: Range<u64> = 10..60;
/// What a machine's packets wait at most.
const QUEUE_MS: u64 = 300;

/// A crowd whose own machines, and whose relays', stall over and over.
pub struct Shaky<'a> {
    /// The crowd.
    pub crowd: &'a mut Crowd,
    /// The packets a second that the subscribers of one machine take.
    demand: f64,
}

impl<'a> Shaky<'a> {
    /// Lets five seconds of that pass. A link stands for each machine's forwarding: the subscribers' first.
    pub fn settle(crowd: &'a mut Crowd) -> Self {
        let setup = crowd.setup;
        let (net, packets) = (&mut crowd.world.net, crowd.demand.packets);
        let link = |rate: f64| Link::queueing(Unit::Packets, rate, ms(QUEUE_MS));
        let demand = packets / MACHINES as f64;
        net.links.extend((0..MACHINES).map(|machine| link(demand * if machine == 0 { 0.7 } else { 3.0 })));
        for relay in 0..setup.relays {
            net.lines[relay].link = Some(net.add_link(link(3.0 * packets / setup.relays as f64)));
        }
        let mut shaky = Self { crowd, demand };
        shaky.run(5000);
        shaky
    }

    /// Sets what the machines but the first can take, as a multiple of their demand.
    pub fn set_speed(&mut self, speed: f64) {
        self.crowd.world.net.links[1..MACHINES].iter_mut().for_each(|link| link.rate = speed * self.demand);
    }

    /// Lets so many milliseconds pass.
    pub fn run(&mut self, milliseconds: u64) {
        let world = &mut self.crowd.world;
        for (user, access) in world.net.accesses.iter_mut().enumerate() {
            access.link = Some(user % MACHINES);
        }
        for _ in 0..milliseconds {
            for machine in 0..world.net.links.len() {
                if world.random.below(STALL_EVERY_MS) == 0 {
                    let (span, now) =
                        (ms(STALL_MS.start + world.random.below(STALL_MS.end - STALL_MS.start)), world.now());
                    world.net.links[machine].stall(span, now);
                    if let Some(relay) = machine.checked_sub(MACHINES) {
                        world.relays[relay].processor.stall(span, now);
                    }
                }
            }
            world.run(1);
        }
    }

    /// Whether a subscriber is on the slow machine.
    pub fn is_slow(user: usize) -> bool {
        user.is_multiple_of(MACHINES)
    }

    /// Those who were in first, but for the slow machine's.
    pub fn watched(&self) -> impl Iterator<Item = usize> + Clone + use<> {
        self.crowd.settled().filter(|user| !Self::is_slow(*user))
    }

    /// Their waits over the next so many milliseconds.
    pub fn waits(&mut self, milliseconds: u64) -> Waits {
        let start = self.crowd.world.now();
        self.run(milliseconds + 1000);
        Waits::of(&self.crowd.world, start..start + ms(milliseconds), self.watched())
    }

    /// How many subscribers, early or late, have been refused since the machines began to stall.
    pub fn refused(&self) -> usize {
        self.crowd.refused(0..self.crowd.world.users.len())
    }
}
