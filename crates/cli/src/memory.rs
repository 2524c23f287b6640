//! How much memory this process may count on. A container or a service may be limited to far less than its machine has.

use sysinfo::{Error, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// In bytes: the least of the machine's memory and the limits of the control groups that the process is in.
pub fn limit() -> Result<u64, Error> {
    let (mut system, own) = (System::new()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
    let limits = system.process(own).and_then(|process| process.cgroup_limits());
    Ok(limits.map_or(system.total_memory(), |limits| limits.total_memory))
}
