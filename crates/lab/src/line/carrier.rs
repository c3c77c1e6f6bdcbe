//! Carries packets between two TUN devices, as a long, lossy or narrow line would.

use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parking_lot::Mutex;
use tun_rs::{DeviceBuilder, SyncDevice};

/// Queues of each device. The kernel keeps a flow on one, and each has a reading and a writing thread.
const QUEUES: usize = 4;
/// Ethernet's header, checksum, preamble and gap.
const FRAMING_BYTES: usize = 38;

/// What a line does to packets.
#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// Half of it passes each way.
    pub round_trip: Duration,
    /// The share that is lost each way.
    pub loss: f64,
    /// Megabits a second towards subscribers, if they are limited.
    pub mbit: Option<f64>,
    /// How long a packet may wait for that limit before it is dropped.
    pub queue: Duration,
}

/// Its threads end with the process.
pub(super) struct Carrier(Arc<Shared>);

struct Shared {
    conditions: Conditions,
    state: Mutex<State>,
}

struct State {
    cut: bool,
    mbit: Option<f64>,
    /// When the last packet in the queue towards subscribers will have left it.
    free_at: Instant,
}

impl Carrier {
    pub fn start(near: &str, far: &str, conditions: Conditions) -> Result<Self> {
        let state = State { cut: false, mbit: conditions.mbit, free_at: Instant::now() };
        let shared = Arc::new(Shared { conditions, state: Mutex::new(state) });
        for (near, far) in queues(near)?.into_iter().zip(queues(far)?) {
            carry(shared.clone(), near.clone(), far.clone(), true);
            carry(shared.clone(), far, near, false);
        }
        Ok(Self(shared))
    }

    pub fn set_cut(&self, cut: bool) {
        self.0.state.lock().cut = cut;
    }

    pub fn narrow(&self, mbit: Option<f64>) {
        self.0.state.lock().mbit = mbit.or(self.0.conditions.mbit);
    }
}

impl Shared {
    /// When a packet that is sent `now` arrives, if it does.
    fn arrival(&self, bytes: usize, downstream: bool, now: Instant) -> Option<Instant> {
        let Conditions { round_trip, loss, queue, .. } = self.conditions;
        let mut state = self.state.lock();
        let mut leaves_at = now;
        if let Some(mbit) = state.mbit.filter(|_| downstream) {
            if state.free_at > now + queue {
                return None;
            }
            let sending = Duration::from_secs_f64((bytes + FRAMING_BYTES) as f64 * 8e-6 / mbit);
            state.free_at = state.free_at.max(now) + sending;
            leaves_at = state.free_at;
        }
        (!state.cut && !rand::random_bool(loss)).then(|| leaves_at + round_trip / 2)
    }
}

fn queues(name: &str) -> Result<Vec<Arc<SyncDevice>>> {
    let first = DeviceBuilder::new().name(name).multi_queue(true).build_sync();
    let first = first.context("cannot make a TUN device")?;
    let mut queues = (1..QUEUES).map(|_| first.try_clone()).collect::<Result<Vec<_>, _>>()?;
    queues.push(first);
    Ok(queues.into_iter().map(Arc::new).collect())
}

fn carry(shared: Arc<Shared>, from: Arc<SyncDevice>, to: Arc<SyncDevice>, downstream: bool) {
    let (line, packets) = mpsc::channel::<(Instant, Vec<u8>)>();
    spawn_urgent(move || {
        let mut packet = [0; 2048];
        while let Ok(length) = from.recv(&mut packet) {
            if let Some(at) = shared.arrival(length, downstream, Instant::now()) {
                let _ = line.send((at, packet[..length].into()));
            }
        }
    });
    spawn_urgent(move || {
        for (at, packet) in packets {
            thread::sleep(at.saturating_duration_since(Instant::now()));
            // It fails only while the device is down.
            let _ = to.send(&packet);
        }
    });
}

/// A line waits for no processor, so its threads go before the servers' and subscribers' where that is allowed.
fn spawn_urgent(work: impl FnOnce() + Send + 'static) {
    thread::spawn(|| {
        let _ = rustix::process::nice(-20);
        work()
    });
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_narrow_line_queues_and_then_drops_in_one_direction() {
        let (now, ms) = (Instant::now(), Duration::from_millis);
        let conditions = Conditions { round_trip: ms(40), loss: 0.0, mbit: Some(8.0), queue: ms(2) };
        let shared =
            Shared { conditions, state: Mutex::new(State { cut: false, mbit: Some(8.0), free_at: now }) };
        let delay = |downstream| shared.arrival(1000 - FRAMING_BYTES, downstream, now).map(|at| at - now);
        assert_eq!([true; 4].map(delay), [Some(ms(21)), Some(ms(22)), Some(ms(23)), None]);
        assert_eq!(delay(false), Some(ms(20)));
        shared.state.lock().cut = true;
        assert_eq!(delay(false), None);
    }
}
