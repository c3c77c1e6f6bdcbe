//! The kernel's counters for cores and networks.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;

use anyhow::{Context, Result};
use derive_more::{AddAssign, Sub};
use rustix::thread::{CpuSet, Pid, sched_getaffinity};
use serde::{Deserialize, Serialize};

use super::meter::TICKS_PER_SECOND;

/// How some cores have spent their time.
#[derive(Clone, Copy, Debug, Default, AddAssign, Sub)]
pub struct CoreTimes {
    /// With nothing to do.
    pub idle_s: f64,
    /// In programs, outside the kernel.
    pub user_s: f64,
    /// Taken from this virtual machine by its host.
    pub stolen_s: f64,
}

/// What has passed the devices of the subscribers' network namespace, other than loopback.
#[derive(Clone, Copy, Debug, Default, AddAssign, Sub, Serialize, Deserialize)]
pub struct Traffic {
    /// Packets that they were sent.
    pub packets_down: u64,
    /// Packets that they sent.
    pub packets_up: u64,
    /// Bytes that they were sent, with headers.
    pub bytes_down: u64,
    /// Packets that a device had no room for.
    pub device_drops: u64,
    /// Datagrams that a socket had no room for.
    pub socket_drops: u64,
    /// Packets that a device had no room to send.
    pub unsent: u64,
}

/// The cores that a process may run on, or with 0 this thread.
pub fn allowed_cores(pid: u32) -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(Pid::from_raw(pid as i32))?;
    Ok((0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core)).collect())
}

/// The ports that the kernel gives to sockets. It ignores a socket's wish for any others.
pub fn local_ports() -> Result<RangeInclusive<u16>> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range")?;
    let [first, last] = numbers(&text).context("cannot read the range of local ports")?;
    Ok(first.try_into()?..=last.try_into()?)
}

/// This machine's name.
pub fn host() -> String {
    rustix::system::uname().nodename().to_string_lossy().into()
}

impl CoreTimes {
    /// Since the machine started.
    pub fn read(cores: &[usize]) -> Result<Self> {
        let (stat, mut sum) = (fs::read_to_string("/proc/stat")?, Self::default());
        for core in cores {
            let line = stat.lines().find_map(|line| line.strip_prefix(&format!("cpu{core} ")));
            let ticks = line.and_then(numbers).context("cannot read a core's times in /proc/stat")?;
            let [user, nice, _, idle, io_wait, _, _, stolen] =
                ticks.map(|ticks| ticks as f64 / TICKS_PER_SECOND);
            sum += Self { idle_s: idle + io_wait, user_s: user + nice, stolen_s: stolen };
        }
        Ok(sum)
    }
}

impl Traffic {
    /// From a process's `net` folder in `/proc`.
    pub fn read(net: &Path) -> Result<Self> {
        let snmp = fs::read_to_string(net.join("snmp"))?;
        let udp = snmp.lines().find_map(|line| numbers(line.strip_prefix("Udp:")?));
        let [_, _, _, _, socket_drops] = udp.context("cannot read the counters of UDP")?;
        let (devices, mut sum) =
            (fs::read_to_string(net.join("dev"))?, Self { socket_drops, ..Self::default() });
        for (_, line) in
            devices.lines().filter_map(|line| line.split_once(':')).filter(|(name, _)| name.trim() != "lo")
        {
            let [bytes_down, packets_down, _, drops_down, _, _, _, _, _, packets_up, _, unsent] =
                numbers(line).context("cannot read a device's counters")?;
            sum += Self {
                packets_down,
                packets_up,
                bytes_down,
                device_drops: drops_down,
                socket_drops: 0,
                unsent,
            };
        }
        Ok(sum)
    }
}

/// The first words of a line, if they are numbers.
fn numbers<const N: usize>(line: &str) -> Option<[u64; N]> {
    Vec::from_iter(line.split_whitespace().take(N).map_while(|word| word.parse().ok())).try_into().ok()
}
