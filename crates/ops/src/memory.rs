//! How much memory the process may use.

use rustix::process::{Resource, getrlimit};
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The machine's memory, or less if the process, its container or its service has a limit.
pub fn memory_limit_bytes() -> usize {
    let machine = rustix::system::sysinfo();
    let shared =
        group_limit_bytes().unwrap_or((machine.totalram as usize).saturating_mul(machine.mem_unit as usize));
    getrlimit(Resource::Data).current.map_or(shared, |own| shared.min(own as usize))
}

/// The lowest limit of the process's control group and those above it.
fn group_limit_bytes() -> Option<usize> {
    let (mut system, own) = (System::new().ok()?, Pid::from_u32(std::process::id()));
    let nothing = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, nothing);
    Some(system.process(own)?.cgroup_limits()?.total_memory as usize)
}
