//! What processes cost during the measured span, as `/proc` tells it.

use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, os::unix::fs::MetadataExt};

use serde::{Deserialize, Serialize};

use super::counters::{allowed_cores, host};
use super::run::{Clock, MS};
use crate::cluster::{self, NodeInfo};

/// A killed process takes with it the CPU time since the last reading, so readings are frequent.
const READINGS_PER_SECOND: u64 = 10;
/// `USER_HZ`, which is part of Linux's interface.
pub(crate) const TICKS_PER_SECOND: f64 = 100.0;

/// What a process is to the run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// A relay, or a broker in its place.
    Relay,
    /// An exchange node.
    Exchange,
    /// A witness.
    Witness,
    /// Simulated subscribers.
    Swarm,
}

/// A process to measure.
#[derive(Clone, Debug)]
pub struct Metered {
    /// What it is.
    pub role: Role,
    /// Its id now.
    pub pid: u32,
    /// Where it keeps its data.
    pub data_dir: Option<PathBuf>,
}

impl From<NodeInfo> for Metered {
    fn from(node: NodeInfo) -> Self {
        let role = match node.role {
            cluster::Role::Exchange => Role::Exchange,
            cluster::Role::Relay => Role::Relay,
            cluster::Role::Witness => Role::Witness,
        };
        Self { role, pid: node.pid, data_dir: Some(node.data_dir) }
    }
}

/// What one process, and those that it was restarted as, used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Usage {
    /// What it is.
    pub role: Role,
    /// CPU seconds outside the kernel.
    pub user_s: f64,
    /// CPU seconds in the kernel.
    pub kernel_s: f64,
    /// Those two in each second.
    pub cpu_s: Vec<[f64; 2]>,
    /// The name of its machine.
    pub host: String,
    /// The cores that it may run on.
    pub cores: Vec<usize>,
    /// Its highest resident memory since it started, in MiB.
    pub peak_rss_mb: u64,
    /// Its resident memory at the end of each second.
    pub rss_mb: Vec<u64>,
    /// The size of its data at the end of each second.
    pub disk_mb: Vec<u64>,
}

impl Usage {
    /// Of a process on this machine that has used nothing yet.
    pub fn new(role: Role) -> Self {
        Self {
            role,
            user_s: 0.0,
            kernel_s: 0.0,
            cpu_s: Vec::new(),
            host: host(),
            cores: Vec::new(),
            peak_rss_mb: 0,
            rss_mb: Vec::new(),
            disk_mb: Vec::new(),
        }
    }

    /// The same, where the measuring began this many seconds into the run.
    pub fn after(mut self, seconds: usize) -> Self {
        self.cpu_s.splice(..0, vec![[0.0; 2]; seconds]);
        self.rss_mb.splice(..0, vec![0; seconds]);
        self.disk_mb.splice(..0, vec![0; seconds]);
        self
    }
}

/// For each second, the sum over a role's processes of what `pick` takes from their user and kernel time.
pub fn by_second(usages: &[Usage], role: Role, pick: fn([f64; 2]) -> f64) -> Vec<f64> {
    let of_role = || usages.iter().filter(|usage| usage.role == role);
    let at = |second| {
        of_role().filter_map(|usage| usage.cpu_s.get(second).copied()).map(pick).reduce(|a, b| a + b)
    };
    (0..).map_while(at).collect()
}

/// Blocks through `span`, measuring what `processes` lists, always in one order. `progress` is called each second.
pub fn measure(
    span: Range<u64>,
    processes: impl Fn() -> Vec<Metered>,
    mut progress: impl FnMut(&[Usage]),
) -> Vec<Usage> {
    let clock = Clock::start();
    let mut usages = Vec::from_iter(processes().iter().map(|process| Usage::new(process.role)));
    let mut totals_s = vec![[0.0; 2]; usages.len()];
    let mut counted = HashMap::new();
    let times = span.clone().step_by((1000 * MS / READINGS_PER_SECOND) as usize).chain([span.end]);
    for (reading, time_ns) in (0..).zip(times) {
        clock.sleep_until(time_ns);
        let ends_second = reading > 0 && reading % READINGS_PER_SECOND == 0;
        for ((process, usage), total_s) in processes().iter().zip(&mut usages).zip(&mut totals_s) {
            if usage.cores.is_empty() {
                usage.cores = allowed_cores(process.pid).unwrap_or_default();
            }
            if let Some(now @ [user, kernel]) = cpu_seconds(process.pid) {
                // A process that appears after the first reading has done all of its work within the span.
                let before =
                    counted.insert(process.pid, now).unwrap_or(if reading == 0 { now } else { [0.0; 2] });
                usage.user_s += user - before[0];
                usage.kernel_s += kernel - before[1];
            }
            if ends_second {
                let [user_s, kernel_s] = std::mem::replace(total_s, [usage.user_s, usage.kernel_s]);
                usage.cpu_s.push([usage.user_s - user_s, usage.kernel_s - kernel_s]);
                usage.peak_rss_mb = usage.peak_rss_mb.max(memory_mb(process.pid, "VmHWM:").unwrap_or(0));
                usage.rss_mb.push(memory_mb(process.pid, "VmRSS:").unwrap_or(0));
                usage.disk_mb.push(process.data_dir.as_deref().map_or(0, disk_bytes) >> 20);
            }
        }
        if ends_second {
            progress(&usages);
        }
    }
    usages
}

/// User and kernel time over all of a process's threads, or `None` if there is no such process.
pub fn cpu_seconds(pid: u32) -> Option<[f64; 2]> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(')')?.1.split_whitespace().skip(11);
    let mut seconds = || Some(fields.next()?.parse::<f64>().ok()? / TICKS_PER_SECOND);
    Some([seconds()?, seconds()?])
}

fn memory_mb(pid: u32, field: &str) -> Option<u64> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    Some(status.split_once(field)?.1.split_whitespace().next()?.parse::<u64>().ok()?.div_ceil(1024))
}

fn disk_bytes(dir: &Path) -> u64 {
    let size = |entry: fs::DirEntry| match entry.metadata() {
        Ok(metadata) if metadata.is_dir() => disk_bytes(&entry.path()),
        metadata => metadata.map_or(0, |metadata| metadata.blocks() * 512),
    };
    fs::read_dir(dir).into_iter().flatten().flatten().map(size).sum()
}
