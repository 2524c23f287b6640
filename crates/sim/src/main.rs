//! Runs a whole cluster of unchanged nodes, the load generator and `check` in one deterministic simulation.
//!
//! A seed gives a `scenario`: the cluster, its hardware and its workload. The `nemesis` breaks it meanwhile, and the
//! `os` decides the order of everything. The `oracle` judges each receipt as it is given, and `check` judges the rest.
//! Each seed has a process of its own. See `CONTRIBUTING.md`.

#[cfg(all(target_os = "linux", target_arch = "x86_64", target_env = "gnu"))]
#[path = "."]
mod simulation {
    pub mod campaign;
    mod costs;
    mod invariants;
    mod known;
    mod nemesis;
    mod operator;
    mod oracle;
    mod os;
    mod planted;
    mod run;
    mod scenario;
    mod transcript;
    mod world;
}

fn main() -> anyhow::Result<()> {
    std::cfg_select! {
        all(target_os = "linux", target_arch = "x86_64", target_env = "gnu") => simulation::campaign::main(),
        _ => anyhow::bail!("the simulation needs x86-64 Linux with glibc"),
    }
}
