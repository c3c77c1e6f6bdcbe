//! Cores that servers have to themselves, so that all their busy time is the servers' own.

use std::fs;
use std::ops::Range;
use std::process::Command;

use anyhow::{Result, ensure};
use rustix::io::Errno;
use rustix::thread::{CpuSet, Pid, sched_setaffinity};

use crate::bench::counters::{CoreTimes, allowed_cores};
use crate::bench::run::{Clock, SECOND};

/// This process's cores, in two parts.
#[derive(Clone, Debug)]
pub struct Cores {
    pub(crate) servers: Vec<usize>,
    pub(super) others: Vec<usize>,
}

impl Cores {
    /// Gives servers the last `count`, or else a quarter up to four.
    pub fn split(count: Option<usize>) -> Result<Self> {
        let mut others = allowed_cores(0)?;
        let count = count.unwrap_or((others.len() / 4).clamp(1, 4));
        ensure!((1..others.len()).contains(&count), "servers cannot have {count} of {} cores", others.len());
        Ok(Self { servers: others.split_off(others.len() - count), others })
    }

    /// The words that start a command on the servers' cores.
    pub fn launcher(&self) -> Vec<String> {
        vec!["taskset".into(), "--cpu-list".into(), list(&self.servers)]
    }

    /// Blocks through `span`, and returns how many of the servers' cores were busy on average.
    ///
    /// It goes by idle time, which the kernel measures. Busy time is sampled at ticks, and epochs beat with those.
    pub fn measure(&self, span: Range<u64>) -> Result<f64> {
        let clock = Clock::start();
        let read = |at_ns| {
            clock.sleep_until(at_ns);
            anyhow::Ok((clock.now_ns(), CoreTimes::read(&self.servers)?.idle_s))
        };
        let ((from_ns, idle_before_s), (to_ns, idle_s)) = (read(span.start)?, read(span.end)?);
        Ok(self.servers.len() as f64 - (idle_s - idle_before_s) * SECOND as f64 / (to_ns - from_ns) as f64)
    }
}

/// Binds this thread, and those that it starts.
pub(super) fn keep_to(cores: &[usize]) -> Result<()> {
    Ok(sched_setaffinity(None, &set_of(cores))?)
}

/// Binds every thread of a process. One that ends meanwhile needs no cores.
pub(super) fn move_process(pid: u32, cores: &[usize]) -> Result<()> {
    for thread in fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten() {
        let thread = Pid::from_raw(thread.file_name().to_string_lossy().parse()?);
        match sched_setaffinity(thread, &set_of(cores)) {
            Err(Errno::SRCH) => {}
            outcome => outcome?,
        }
    }
    Ok(())
}

fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|core| set.set(*core));
    set
}

/// Whether devices can be polled by threads: that takes `ethtool`, and the machine's own root.
pub fn can_poll() -> bool {
    let is_outermost = fs::read_to_string("/proc/self/uid_map").is_ok_and(|map| map.contains("4294967295"));
    is_outermost && super::run(Command::new("ethtool").arg("--version")).is_ok()
}

/// How a device is polled once a packet has woken its thread.
pub(super) struct Polling {
    every_ns: u64,
    /// After so many it sleeps until the next packet.
    empty_polls: u32,
}

impl Polling {
    /// It goes on from one epoch to the next, so that the sender does not even wake the threads.
    pub const STEADY: Self = Self { every_ns: 200_000, empty_polls: 5000 };
    /// As a card that coalesces its interrupts is.
    pub const COALESCED: Self = Self { every_ns: 500_000, empty_polls: 2 };
}

/// Has threads on these cores poll a device of this thread's namespace.
///
/// Otherwise the sender interrupts another core for each packet, which in a virtual machine costs it more than the
/// packet does.
pub(super) fn poll_on(
    device: &str,
    cores: &[usize],
    Polling { every_ns, empty_polls }: Polling,
) -> Result<()> {
    // The threads are named after the device, so it has a name of its own while they start.
    let script = format!(
        r#"
        ip link set $0 name t$$
        ethtool --features t$$ gro on
        cd /sys/class/net/t$$
        echo 1 > threaded; echo {every_ns} > gro_flush_timeout; echo {empty_polls} > napi_defer_hard_irqs
        for thread in $(pgrep "^napi/t$$-"); do taskset --pid --cpu-list $1 $thread; chrt --fifo --pid 1 $thread; done
        ip link set t$$ name $0"#
    );
    with_sysfs(&script, device, &list(cores))
}

/// A veth is polled only if its peer does not offload TCP's segmentation, and holds back only a peer with a queue.
pub(super) fn send_to_polled(device: &str) -> Result<()> {
    super::run(Command::new("ethtool").args(["--features", device, "tso", "off"]))?;
    super::run(Command::new("tc").args(["qdisc", "replace", "dev", device, "root", "mq"]))
}

/// Has these cores do the kernel's work on what a device of this thread's namespace receives.
pub(super) fn receive_on(device: &str, cores: &[usize]) -> Result<()> {
    let mut words = vec![0u32; cores.iter().max().map_or(0, |last| last / 32) + 1];
    cores.iter().for_each(|core| words[core / 32] |= 1 << (core % 32));
    let mask: Vec<_> = words.iter().rev().map(|word| format!("{word:x}")).collect();
    let script = "for queue in /sys/class/net/$0/queues/rx-*; do echo $1 > $queue/rps_cpus; done";
    with_sysfs(script, device, &mask.join(","))
}

/// A sysfs shows the devices of the namespace that it was mounted in.
fn with_sysfs(script: &str, device: &str, cores: &str) -> Result<()> {
    let script = format!("mount -t sysfs sysfs /sys; {script}");
    super::run(Command::new("unshare").args(["--mount", "sh", "-ec", &script, device, cores]))
}

fn list(cores: &[usize]) -> String {
    cores.iter().map(usize::to_string).collect::<Vec<_>>().join(",")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_running_process_is_moved_and_one_that_has_ended_is_passed_over() {
        let (mut child, last) =
            (Command::new("sleep").arg("60").spawn().unwrap(), allowed_cores(0).unwrap().pop().unwrap());
        let moved = move_process(child.id(), &[last]).and_then(|()| allowed_cores(child.id()));
        child.kill().unwrap();
        child.wait().unwrap();
        assert_eq!(moved.unwrap(), [last]);
        move_process(child.id(), &[last]).unwrap();
    }
}
