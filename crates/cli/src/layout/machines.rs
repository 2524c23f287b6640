//! The list of machines that `plan` starts from.

use super::zones::spread;
use crate::files;
use anyhow::{Result, ensure};
use flotilla_protocol::cluster::Role;
use serde::Deserialize;
use std::{cmp::Reverse, collections::HashSet, path::Path};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub host: String,
    /// Machines of one zone may fail together.
    pub zone: Option<String>,
    pub cores: usize,
    pub memory_gib: u64,
    /// One node for each item, so a role may repeat. If empty, `plan` chooses.
    #[serde(default)]
    pub roles: Vec<Role>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct MachineFile {
    machine: Vec<Machine>,
}

pub fn read_machines(path: &Path) -> Result<Vec<Machine>> {
    let machines = files::read_toml::<MachineFile>(path)?.machine;
    let mut hosts = HashSet::new();
    for Machine { host, cores, memory_gib, .. } in &machines {
        let file = path.display();
        let is_name = |c: char| c.is_ascii_alphanumeric() || ".-_".contains(c);
        ensure!(
            !host.is_empty() && host.chars().all(is_name),
            "{file}: `host` {host:?} is not a host name or an IPv4 address"
        );
        ensure!(hosts.insert(host.to_ascii_lowercase()), "{file}: `host` {host} is listed twice");
        ensure!(*cores > 0 && *memory_gib > 0, "{file}: `cores` and `memory_gib` of {host} must be above 0");
    }
    Ok(machines)
}

/// Deals the roles that the list is short of to its free machines, largest first. No machine gets a role
/// twice, and machines share roles only when there are too few. Each role is spread over the zones. Whatever is left
/// holds shards.
pub fn choose_roles(machines: &mut [Machine], copies: usize) {
    let total = machines.len();
    let wanted = [
        (Role::Builder, 2),
        (Role::Gateway, (total / 16).clamp(2, 8)),
        (Role::Verifier, (total / 8).clamp(3, 16)),
        (Role::Log, 5),
        (Role::Chain, copies),
    ];
    let given = wanted.map(|(role, count)| {
        let holders = machines.iter().filter(|machine| machine.roles.contains(&role));
        (role, count, Vec::from_iter(holders.map(|machine| machine.zone.clone())))
    });
    let mut free: Vec<_> = machines.iter_mut().filter(|machine| machine.roles.is_empty()).collect();
    free.sort_by_key(|machine| Reverse(machine.cores));

    for (role, count, zones) in given {
        let mut turns = Vec::from_iter(0..free.len());
        turns.sort_by_key(|&turn| free[turn].roles.len());
        for turn in spread(turns, count.saturating_sub(zones.len()), zones, |&turn| free[turn].zone.clone()) {
            free[turn].roles.push(role);
        }
    }
    for machine in free.into_iter().filter(|machine| machine.roles.is_empty()) {
        machine.roles.push(Role::Chain);
    }
}
