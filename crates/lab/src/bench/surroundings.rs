//! Watches the machine, the line and the subscribers' sockets, second by second.

use std::ops::{AddAssign, Range};
use std::path::PathBuf;

use anyhow::Result;
use serde::{Deserialize, Serialize};

use super::counters::{CoreTimes, Traffic, allowed_cores};
use super::run::{Clock, MS, SECOND};
use crate::line::Line;

/// How often it looks whether it is woken on time.
const LOOK_EVERY_NS: u64 = 20 * MS;

/// One second of a run. Over several machines, counts add up and the rest is the worst machine's.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Second {
    /// What subscribers sent and were sent, unless that was on loopback.
    pub traffic: Option<Traffic>,
    /// The longest that the line held a packet up beyond its conditions.
    pub line_lag_ms: u64,
    /// The longest that a sleeping thread was woken late.
    pub stall_ms: u64,
    /// How many cores the benchmark has, without those that servers have to themselves.
    pub cores: f64,
    /// The share of their time that was not idle.
    pub busy: f64,
    /// The share of those cores' time, or of the servers', that the machine's host took.
    pub stolen: f64,
    /// The cores that servers have to themselves.
    pub servers: Option<ServerCores>,
}

/// In cores.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ServerCores {
    /// All of them.
    pub count: f64,
    /// Those that were not idle.
    pub busy: f64,
    /// Those that ran any program, outside the kernel.
    pub user: f64,
}

/// Blocks through `span`. `net` is the folder in `/proc` with the counters of the subscribers' network.
pub fn watch(span: Range<u64>, line: Option<&Line>, net: Option<PathBuf>) -> Result<Vec<Second>> {
    let (clock, own) = (Clock::start(), allowed_cores(0)?);
    let servers = line.and_then(Line::cores).map_or(&[][..], |cores| &cores.servers);
    let read = || {
        let traffic = net.as_deref().map(Traffic::read).transpose()?;
        anyhow::Ok((clock.now_ns(), CoreTimes::read(&own)?, CoreTimes::read(servers)?, traffic))
    };
    clock.sleep_until(span.start);
    line.map(Line::take_lag_ms);
    let (mut last, mut seconds) = (read()?, Vec::new());
    for from_ns in span.clone().step_by(SECOND as usize) {
        let (to_ns, mut stall_ms) = (span.end.min(from_ns + SECOND), 0);
        for at_ns in (from_ns..to_ns).step_by(LOOK_EVERY_NS as usize).skip(1).chain([to_ns]) {
            clock.sleep_until(at_ns);
            stall_ms = stall_ms.max(clock.now_ns().saturating_sub(at_ns) / MS);
        }
        let before = std::mem::replace(&mut last, read()?);
        let (passed_s, spent, served) =
            ((last.0 - before.0) as f64 / SECOND as f64, last.1 - before.1, last.2 - before.2);
        let (cores, count) = (own.len() as f64, servers.len() as f64);
        seconds.push(Second {
            traffic: last.3.zip(before.3).map(|(now, before)| now - before),
            line_lag_ms: line.map_or(0, Line::take_lag_ms),
            stall_ms,
            cores,
            busy: 1.0 - spent.idle_s / passed_s / cores,
            stolen: f64::max(spent.stolen_s / cores, served.stolen_s / count.max(1.0)) / passed_s,
            servers: (!servers.is_empty()).then(|| ServerCores {
                count,
                busy: f64::max(count - served.idle_s / passed_s, 0.0),
                user: served.user_s / passed_s,
            }),
        });
    }
    Ok(seconds)
}

impl AddAssign for Second {
    fn add_assign(&mut self, other: Self) {
        other.traffic.inspect(|traffic| *self.traffic.get_or_insert_default() += *traffic);
        self.stall_ms = self.stall_ms.max(other.stall_ms);
        (self.busy, self.stolen) = (self.busy.max(other.busy), self.stolen.max(other.stolen));
    }
}
