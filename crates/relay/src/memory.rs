//! How much memory the process may use.

use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// The machine's memory, or less if a container or a service has a limit.
pub(crate) fn limit_bytes() -> usize {
    let machine = rustix::system::sysinfo();
    group_limit_bytes().unwrap_or((machine.totalram as usize).saturating_mul(machine.mem_unit as usize))
}

/// The lowest limit of the process's control group and those above it.
fn group_limit_bytes() -> Option<usize> {
    let (mut system, own) = (System::new().ok()?, Pid::from_u32(std::process::id()));
    let nothing = ProcessRefreshKind::nothing().without_tasks();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, nothing);
    Some(system.process(own)?.cgroup_limits()?.total_memory as usize)
}
