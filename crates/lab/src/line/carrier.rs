//! Carries packets between TUN devices, each at the time that a [`Shaper`] gives it.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tun_rs::{DeviceBuilder, SyncDevice};

use super::shaper::{Conditions, Direction, Shaper};

/// The most packets that a thread reads from one side before it turns to those that are due.
const READS_PER_ROUND: usize = 256;
/// The pause between rounds. A thread that slept until a packet came would be woken at its sender's expense.
const TICK: Duration = Duration::from_millis(1);

/// Its threads end with the process.
pub(super) struct Carrier {
    pub shaper: Shaper,
    /// The devices at which the two sides receive.
    near: SyncDevice,
    far: SyncDevice,
    /// The longest that a packet has waited for a thread since this was last taken.
    lag_ms: AtomicU64,
}

/// The device by which the side that receives at `device` sends.
///
/// It has a queue for each thread. Were packets written to such a device too, the kernel would note the flow of each,
/// under one lock, in a table with room for 4,096.
pub(super) fn outlet(device: &str) -> String {
    format!("{device}-out")
}

impl Carrier {
    pub fn start(near: &str, far: &str, conditions: Conditions) -> Result<Arc<Self>> {
        let count = (thread::available_parallelism()?.get() / 3).clamp(2, 16);
        let outlets = queues(&outlet(near), count)?.into_iter().zip(queues(&outlet(far), count)?);
        let (shaper, lag_ms) = (Shaper::new(conditions), AtomicU64::new(0));
        let carrier = Arc::new(Self { shaper, near: device(near)?, far: device(far)?, lag_ms });
        // The kernel keeps both directions of a flow on the queues of one thread.
        for (near, far) in outlets {
            let (carrier, outlets) = (carrier.clone(), [(near, Direction::Down), (far, Direction::Up)]);
            thread::Builder::new().name("line".into()).spawn(move || carrier.carry(&outlets))?;
        }
        Ok(carrier)
    }

    pub fn take_lag_ms(&self) -> u64 {
        self.lag_ms.swap(0, Ordering::Relaxed)
    }

    fn carry(&self, outlets: &[(SyncDevice, Direction)]) {
        // A line waits for no processor, so it goes before servers and subscribers where that is allowed. Niceness
        // would not do that, as it counts only within a session, and each of those has its own.
        let own = rustix::thread::gettid().to_string();
        let _ = super::run(Command::new("chrt").args(["--fifo", "--pid", "1", &own]));
        // By when they arrive, and then in the order in which they were sent.
        let mut in_flight = BTreeMap::<(Instant, u64), (Direction, Box<[u8]>)>::new();
        let (mut buffer, mut count, mut emptied_at) = ([0; 2048], 0, Instant::now());
        loop {
            let (now, mut has_more) = (Instant::now(), false);
            for (outlet, direction) in outlets {
                let most = count + READS_PER_ROUND as u64;
                while count < most
                    && let Ok(length) = outlet.recv(&mut buffer)
                {
                    count += 1;
                    let arrival = self.shaper.arrival(&buffer[..length], *direction, now);
                    in_flight.extend(arrival.map(|at| ((at, count), (*direction, buffer[..length].into()))));
                }
                has_more |= count == most;
            }
            let mut lag = now - emptied_at;
            // A packet is read half a tick late on average, and would be written as late again.
            while let Some(due) = in_flight.first_entry().filter(|first| first.key().0 <= now + TICK) {
                let ((at, _), (direction, packet)) = due.remove_entry();
                lag = lag.max(at.elapsed());
                // It fails only while the device is down.
                let _ = if direction == Direction::Down { &self.far } else { &self.near }.send(&packet);
            }
            self.lag_ms.fetch_max(lag.as_millis() as u64, Ordering::Relaxed);
            if !has_more {
                emptied_at = now;
                thread::sleep(TICK.saturating_sub(now.elapsed()));
            }
        }
    }
}

fn device(name: &str) -> Result<SyncDevice> {
    DeviceBuilder::new().name(name).multi_queue(true).build_sync().context("cannot make a TUN device")
}

fn queues(name: &str, count: usize) -> Result<Vec<SyncDevice>> {
    let first = device(name)?;
    let mut queues = (1..count).map(|_| first.try_clone()).collect::<Result<Vec<_>, _>>()?;
    queues.push(first);
    queues.iter().try_for_each(|queue| queue.set_nonblocking(true))?;
    Ok(queues)
}
