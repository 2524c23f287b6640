//! This process's memory.

use flotilla_protocol::cluster::{Cluster, NodeSpec, Role};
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

/// Starts to touch the memory that the node's first load will take, and leaves it with the allocator.
///
/// On a virtual machine the first touch of a huge page can take 7 ms, which the first second of load would pay some
/// hundred times.
pub fn warm(cluster: &Cluster, spec: &NodeSpec) -> io::Result<()> {
    const BLOCK_MIB: u64 = 32;
    let is_alone = cluster.nodes.iter().filter(|node| node.host == spec.host).count() == 1;
    let blocks = 0..warm_mib(spec.role, spec.cache_mib, is_alone) / BLOCK_MIB;
    if !blocks.is_empty() {
        let touch = || drop(black_box(Vec::from_iter(blocks.map(|_| vec![1u8; (BLOCK_MIB << 20) as usize]))));
        thread::Builder::new().name("warm".into()).spawn(touch)?;
    }
    Ok(())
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
