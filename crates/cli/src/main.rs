//! The `flotilla` command.

// These do not panic when the reader has gone, as in `flotilla status | head -1`. So a command still does its work,
// and its exit status still tells the result.
#[macro_use(println, eprintln)]
extern crate anstream;

mod alloc;
mod archives;
mod bridged;
mod cluster_dir;
mod commands;
mod custody;
mod export_dir;
mod export_rpc;
mod files;
mod foundry;
mod gateway_url;
mod genesis_file;
mod imported;
mod layout;
mod local;
mod memory;
mod monitor;
mod node_lock;
mod operator;
mod origin;
mod own_clock;
mod pauses;
mod quotas;
mod revocations_file;
mod roster_file;
mod scratch;
mod signers;
mod startup;
mod well_known;

use clap::Parser;
use commands::*;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// One transaction reads and writes 64 EVM chains as if they were one.
#[derive(Parser)]
#[command(name = "flotilla", version)]
enum Command {
    /// Show a three-chain transaction, a builder crash and a reorg on a small cluster
    Demo(demo::Args),
    /// Start every node of a cluster on this machine, or resume one
    Up(up::Args),
    /// Lay a cluster out over a list of machines
    Plan(plan::Args),
    /// Turn another chain's state dump into what `plan --state` starts from
    Import(import::Args),
    /// Give an archive its id
    Archive(archive::Args),
    /// Run one node of a cluster
    Node(node::Args),
    /// Show who leads and how far the slots have come
    Status(status::Args),
    /// Change which log nodes vote
    Voters(voters::Args),
    /// Retire a node for good, or say what still needs it
    Remove(voters::Subject),
    /// Show, move and split shards, and add, drain and replace chain nodes
    Shards(shards::Args),
    /// Change the base fee, its recipient or the gas limit of a running network
    Params(params::Args),
    /// Refuse new transactions. Reads, redos and finality go on
    Pause(cluster_dir::ClusterDir),
    /// Take new transactions again after `pause`
    Resume(cluster_dir::ClusterDir),
    /// Drop the newest sealed records and the open slot
    Reorg(reorg::Args),
    /// Shut a node's key or the operator's out of a running cluster, and reissue it
    Revoke(revoke::Args),
    /// Show whom the log waits for, or have it go on without them. What only they have is then lost
    Vouch(vouch::Args),
    /// Rebuild a stopped cluster that has lost disks, from the archive and the surviving disks
    Restore(restore::Args),
    /// Write one record with its roots and witnesses
    Export(export::Args),
    /// Store each final slot's export, for auditors and attesters that hold no state
    Publish(publish::Args),
    /// Replay one slot from an export or a gateway, or every slot that `publish` has stored
    Verify(verify::Args),
    /// Verify every final record with no keys, keep all history, and serve reads
    Follow(follow::Args),
    /// Replay each export, and store its payments as Parquet files
    Index(index::Args),
    /// Serve final payments, blocks and logs from the index and the archive, with no state
    History(history::Args),
    /// Deploy, run or use a bridge to Ethereum
    #[command(subcommand)]
    Bridge(bridge::Args),
    /// Replay the final records, and check a load's history against the promises
    Check(check::Args),
    /// Send a workload to a running cluster, and record what clients are told
    Load(load::Args),
    /// Add faults that came from outside, such as a power cut, to a recorded history
    Mark(mark::Args),
    /// Work out the figures of a recorded history
    Report(report::Args),
    /// Start a cluster, send it a workload with its faults, and check the history
    Bench(bench::Args),
    /// A builder starts this to try out transactions that may have stopped its predecessor
    #[command(hide = true)]
    Trial,
}

fn main() {
    let command = Command::parse();
    if matches!(command, Command::Node(_)) {
        memory::keep_freed();
    }
    let outcome = match command {
        Command::Demo(args) => block_on(demo::run(args)),
        Command::Up(args) => block_on(up::run(args)),
        Command::Plan(args) => block_on(plan::run(args)),
        Command::Import(args) => block_on(import::run(args)),
        Command::Archive(args) => block_on(archive::run(args)),
        Command::Node(args) => node::run(args),
        Command::Status(args) => block_on(status::run(args)),
        Command::Voters(args) => block_on(voters::run(args)),
        Command::Remove(args) => block_on(remove::run(args)),
        Command::Shards(args) => block_on(shards::run(args)),
        Command::Params(args) => block_on(params::run(args)),
        Command::Pause(dir) => block_on(params::set_paused(dir, true)),
        Command::Resume(dir) => block_on(params::set_paused(dir, false)),
        Command::Reorg(args) => block_on(reorg::run(args)),
        Command::Revoke(args) => block_on(revoke::run(args)),
        Command::Vouch(args) => block_on(vouch::run(args)),
        Command::Restore(args) => block_on(restore::run(args)),
        Command::Export(args) => block_on(export::run(args)),
        Command::Publish(args) => block_on(publish::run(args)),
        Command::Verify(args) => verify::run(args),
        Command::Follow(args) => block_on(follow::run(args)),
        Command::Index(args) => block_on(index::run(args)),
        Command::History(args) => block_on(history::run(args)),
        Command::Bridge(args) => bridge::run(args),
        Command::Check(args) => block_on(check::run(args)),
        Command::Load(args) => block_on(load::run(args)),
        Command::Mark(args) => mark::run(args),
        Command::Report(args) => report::run(args),
        Command::Bench(args) => block_on(bench::run(args)),
        Command::Trial => flotilla_builder::serve_trials().map_err(Into::into),
    };
    if let Err(error) = outcome {
        eprintln!("error: {}", explain(&error));
        std::process::exit(1);
    }
}

/// The error and its causes on one line. Many errors already quote their cause, which is then not repeated.
fn explain(error: &anyhow::Error) -> String {
    let causes = error.chain().skip(1).map(ToString::to_string);
    causes.fold(
        error.to_string(),
        |told, cause| if told.ends_with(&cause) { told } else { format!("{told}: {cause}") },
    )
}

fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(command);
    runtime.shutdown_background();
    outcome
}
