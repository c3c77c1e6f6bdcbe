//! Carries packets between two TUN devices, each at the time that a [`Shaper`] gives it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, poll};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::shaper::{Conditions, Direction, Shaper};

/// The most packets that a thread reads before it turns to those that are due.
const READS_PER_ROUND: usize = 256;
/// The pause after a round with work. A thread that sleeps in `poll` is woken for each packet, at its sender's expense.
const BREATH: Duration = Duration::from_micros(200);

/// Its threads end with the process.
pub(super) struct Carrier {
    pub shaper: Shaper,
    /// The longest that a packet has waited for a thread since this was last taken.
    lag_ms: AtomicU64,
}

impl Carrier {
    pub fn start(near: &str, far: &str, conditions: Conditions) -> Result<Arc<Self>> {
        let carrier = Arc::new(Self { shaper: Shaper::new(conditions), lag_ms: AtomicU64::new(0) });
        // The kernel keeps a flow on one queue, and each queue has a thread for each direction.
        let count = (thread::available_parallelism()?.get() / 3).clamp(2, 16);
        for (near, far) in queues(near, count)?.into_iter().zip(queues(far, count)?) {
            for (from, to, direction) in
                [(near.clone(), far.clone(), Direction::Down), (far, near, Direction::Up)]
            {
                let carrier = carrier.clone();
                thread::Builder::new()
                    .name("line".into())
                    .spawn(move || carrier.carry(&from, &to, direction))?;
            }
        }
        Ok(carrier)
    }

    pub fn take_lag_ms(&self) -> u64 {
        self.lag_ms.swap(0, Ordering::Relaxed)
    }

    fn carry(&self, from: &SyncDevice, to: &SyncDevice, direction: Direction) {
        // A line waits for no processor, so it goes before servers and subscribers where that is allowed.
        let _ = rustix::process::nice(-20);
        // By when they arrive, and then in the order in which they were sent.
        let mut in_flight = BTreeMap::<(Instant, u64), Vec<u8>>::new();
        let (mut packet, mut sent, mut emptied_at) = ([0; 2048], 0, Instant::now());
        loop {
            let (now, mut read) = (Instant::now(), 0);
            while read < READS_PER_ROUND
                && let Ok(length) = from.recv(&mut packet)
            {
                (read, sent) = (read + 1, sent + 1);
                let arrival = self.shaper.arrival(&packet[..length], direction, now);
                in_flight.extend(arrival.map(|at| ((at, sent), packet[..length].into())));
            }
            let mut lag = now - emptied_at;
            while let Some(due) = in_flight.first_entry().filter(|first| first.key().0 <= now) {
                lag = lag.max(due.key().0.elapsed());
                // It fails only while the device is down.
                let _ = to.send(&due.remove());
            }
            self.lag_ms.fetch_max(lag.as_millis() as u64, Ordering::Relaxed);
            if read < READS_PER_ROUND {
                thread::sleep(BREATH);
                let next =
                    in_flight.keys().next().map(|(at, _)| at.saturating_duration_since(Instant::now()));
                let timeout = next.and_then(|next| next.try_into().ok());
                let _ = poll(&mut [PollFd::new(from, PollFlags::IN)], timeout.as_ref());
                emptied_at = Instant::now();
            }
        }
    }
}

fn queues(name: &str, count: usize) -> Result<Vec<Arc<SyncDevice>>> {
    let first = DeviceBuilder::new().name(name).multi_queue(true).build_sync();
    let first = first.context("cannot make a TUN device")?;
    let mut queues = (1..count).map(|_| first.try_clone()).collect::<Result<Vec<_>, _>>()?;
    queues.push(first);
    queues.iter().try_for_each(|queue| queue.set_nonblocking(true))?;
    Ok(queues.into_iter().map(Arc::new).collect())
}
