//! Decides when each packet arrives, as long, lossy, narrow or cut paths would.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};

use super::{Addresses, SUBSCRIBERS};
use crate::workload::NetworkPath;

/// Ethernet's header, checksum, preamble and gap.
const FRAMING_BYTES: usize = 38;

/// What a line does to packets.
#[derive(Clone, Debug)]
pub struct Conditions {
    /// The subscribers' addresses go round these, of which there is at least one.
    pub paths: Vec<NetworkPath>,
    /// Megabits a second towards all subscribers together, if they are limited.
    pub mbit: Option<f64>,
    /// How long a packet may wait for a limit before it is dropped.
    pub queue: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Direction {
    /// Towards subscribers.
    Down,
    /// Towards servers.
    Up,
}

pub(super) struct Shaper {
    conditions: Conditions,
    state: RwLock<State>,
}

#[derive(Default)]
struct State {
    is_cut: bool,
    cut_share: Addresses,
    /// The one that everyone shares has no number. A packet passes each that its address is behind, in order.
    bottlenecks: BTreeMap<Option<usize>, Bottleneck>,
}

struct Bottleneck {
    mbit: f64,
    /// Otherwise everyone is behind it.
    behind: Option<Addresses>,
    /// When the last packet in its queue will have left.
    free_at: Mutex<Instant>,
}

impl Shaper {
    pub fn new(conditions: Conditions) -> Self {
        let shaper = Self { conditions, state: RwLock::default() };
        shaper.narrow(None, None);
        shaper
    }

    pub fn set_cut(&self, is_cut: bool) {
        self.state.write().is_cut = is_cut;
    }

    pub fn set_cut_share(&self, addresses: Addresses) {
        self.state.write().cut_share = addresses;
    }

    /// See [`super::Line::narrow`].
    pub fn narrow(&self, share: Option<(usize, Addresses)>, mbit: Option<f64>) {
        let ((number, behind), bottlenecks) = (share.unzip(), &mut self.state.write().bottlenecks);
        let free_at = bottlenecks.remove(&number).map_or_else(|| Instant::now().into(), |old| old.free_at);
        let mbit = mbit.or(self.conditions.mbit.filter(|_| number.is_none()));
        bottlenecks.extend(mbit.map(|mbit| (number, Bottleneck { mbit, behind, free_at })));
    }

    /// When an IPv4 packet that is sent `now` arrives, if it does.
    pub fn arrival(&self, packet: &[u8], direction: Direction, now: Instant) -> Option<Instant> {
        let subscriber = packet.get(if direction == Direction::Up { 12.. } else { 16.. })?.first_chunk()?;
        let address = u32::from_be_bytes(*subscriber).wrapping_sub(SUBSCRIBERS.to_bits());
        let (Conditions { paths, queue, .. }, state) = (&self.conditions, self.state.read());
        let mut leaves_at = now;
        for bottleneck in state.bottlenecks.values().filter(|_| direction == Direction::Down) {
            if bottleneck.behind.as_ref().is_none_or(|behind| behind.contains(&address)) {
                leaves_at = bottleneck.pass(packet.len(), leaves_at, *queue)?;
            }
        }
        let NetworkPath { round_trip, loss } = paths[address as usize % paths.len()];
        let is_lost = state.is_cut || state.cut_share.contains(&address) || rand::random_bool(loss);
        (!is_lost).then(|| leaves_at + round_trip / 2)
    }
}

impl Bottleneck {
    /// When a packet that comes `at` some time has left, unless it would have to wait for longer than `queue`.
    fn pass(&self, bytes: usize, at: Instant, queue: Duration) -> Option<Instant> {
        let mut free_at = Some(self.free_at.lock()).filter(|free_at| **free_at <= at + queue)?;
        *free_at =
            free_at.max(at) + Duration::from_secs_f64((bytes + FRAMING_BYTES) as f64 * 8e-6 / self.mbit);
        Some(*free_at)
    }
}

#[cfg(test)]
mod tests {
    use super::Direction::{Down, Up};
    use super::*;

    /// Even addresses are 40 ms away, and odd ones 100.
    fn shaper(mbit: Option<f64>) -> Shaper {
        let path = |ms| NetworkPath { round_trip: Duration::from_millis(ms), loss: 0.0 };
        Shaper::new(Conditions { paths: vec![path(40), path(100)], mbit, queue: Duration::from_millis(2) })
    }

    /// The milliseconds that packets take, if they are sent together and each fills 1 ms of 8 Mbit/s.
    fn delays<const N: usize>(shaper: &Shaper, packets: [(u32, Direction); N]) -> [Option<u128>; N] {
        let now = Instant::now();
        packets.map(|(address, direction)| {
            let mut packet = [0; 1000 - FRAMING_BYTES];
            packet[if direction == Up { 12..16 } else { 16..20 }]
                .copy_from_slice(&(SUBSCRIBERS.to_bits() + address).to_be_bytes());
            shaper.arrival(&packet, direction, now).map(|at| (at - now).as_millis())
        })
    }

    #[test]
    fn a_narrow_line_queues_and_then_drops_in_one_direction() {
        let shaper = shaper(Some(8.0));
        assert_eq!(delays(&shaper, [(0, Down); 4]), [Some(21), Some(22), Some(23), None]);
        assert_eq!(delays(&shaper, [(0, Up)]), [Some(20)]);
        shaper.set_cut(true);
        assert_eq!(delays(&shaper, [(0, Up)]), [None]);
    }

    #[test]
    fn each_address_has_its_own_path_and_is_cut_alone() {
        let (shaper, both_ways) = (shaper(None), [(0, Up), (0, Down), (1, Up), (1, Down)]);
        shaper.set_cut_share(Addresses::from_iter([0]));
        assert_eq!(delays(&shaper, both_ways), [None, None, Some(50), Some(50)]);
        shaper.set_cut_share(Addresses::default());
        assert_eq!(delays(&shaper, both_ways), [Some(20), Some(20), Some(50), Some(50)]);
    }

    #[test]
    fn a_narrowed_share_has_one_queue_that_others_do_not_wait_in() {
        let (shaper, packets) = (shaper(None), [(0, Down), (2, Down), (4, Down)]);
        shaper.narrow(Some((0, Addresses::from_iter([0, 2]))), Some(8.0));
        assert_eq!(delays(&shaper, packets), [Some(21), Some(22), Some(20)]);
        shaper.narrow(Some((0, Addresses::from_iter([0, 2]))), None);
        assert_eq!(delays(&shaper, packets), [Some(20); 3]);
    }
}
