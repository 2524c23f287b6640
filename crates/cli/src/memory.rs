//! This process's memory.

use flotilla_protocol::cluster::{NodeSpec, Role};
use std::{hint::black_box, io, thread};
use sysinfo::{Error, Pid, ProcessRefreshKind, ProcessesToUpdate, System};

/// How much it may count on, in bytes: the least of the machine's memory and the limits of the control groups that the process is in.
pub fn limit() -> Result<u64, Error> {
    let (mut system, own) = (System::new()?, Pid::from_u32(std::process::id()));
    system.refresh_memory();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[own]), false, ProcessRefreshKind::nothing());
    let limits = system.process(own).and_then(|process| process.cgroup_limits());
    Ok(limits.map_or(system.total_memory(), |limits| limits.total_memory))
}

/// Every slot frees what the next will need. Handing that back to the OS would mean faulting it in again.
pub fn keep_freed() {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
}

/// Starts to touch the memory that the node's first load will take, and leaves it with the allocator.
///
/// On a virtual machine the first touch of a huge page can take 7 ms, which the first second of load would pay some
/// hundred times.
pub fn warm(spec: &NodeSpec, is_alone: bool) -> io::Result<()> {
    let mib = warm_mib(spec.role, spec.cache_mib, is_alone);
    if mib > 0 {
        thread::Builder::new().name("warm".into()).spawn(move || touch(mib))?;
    }
    Ok(())
}

/// The blocks must be small enough to lie side by side. mimalloc rounds large ones up to whole chunks of 32 MiB, and
/// later spreads threads over all those chunks, touched or not.
fn touch(mib: u64) {
    black_box(Vec::from_iter((0..mib).map(|_| vec![1u8; 1 << 20])));
}

/// Only nodes that receipts wait for touch any. On a shared machine only builders do, since one fault holds up a
/// whole frame, and no more than their first second takes.
fn warm_mib(role: Role, cache_mib: u64, is_alone: bool) -> u64 {
    match role {
        Role::Builder | Role::Gateway | Role::Log if is_alone => cache_mib.min(1_024),
        Role::Builder => (cache_mib / 4).min(384),
        _ => 0,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{env, process::Command};

    fn resident_mib() -> u64 {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let kib = status.split_once("RssAnon:").unwrap().1.split_whitespace().next().unwrap();
        kib.parse::<u64>().unwrap() >> 10
    }

    #[test]
    fn threads_get_the_memory_that_was_touched_for_them() {
        // It measures a whole process, so it runs again in one of its own.
        if env::var_os("MEMORY_TEST_IS_ALONE").is_none() {
            let mut alone = Command::new(env::current_exe().unwrap());
            alone.args(["--exact", thread::current().name().unwrap()]).env("MEMORY_TEST_IS_ALONE", "1");
            let printed = String::from_utf8(alone.output().unwrap().stdout).unwrap();
            return assert!(printed.contains(" 1 passed"), "{printed}");
        }
        keep_freed();
        touch(256);
        let before = resident_mib();
        let fill = || Vec::from_iter((0..16 << 10).map(|_| vec![1u8; 1 << 10]));
        let held = Vec::from_iter((0..8).map(|_| thread::spawn(fill).join().unwrap()));
        let fresh = resident_mib().saturating_sub(before);
        assert!(fresh < 24, "{fresh} of 128 MiB had not been touched");
        black_box(held);
    }
}
