//! `flotilla shards`: shows and changes which chain nodes hold what, while the cluster runs.
//!
//! The log has all of a change's state, so a command that is cut short loses nothing, and `finish` goes on with it.

use crate::{
    cluster_dir::ClusterDir,
    layout::{self, Moves},
    operator::Operator,
};
use anyhow::{Context, Result, bail, ensure};
use flotilla_chain::READ_WINDOW;
use flotilla_log::{LogClient, LogError};
use flotilla_net::control::Probe;
use flotilla_protocol::{
    Chain, FINALITY_DEPTH, Holder, Placement, Shard, Slot,
    rpc::shard::{GetHolding, Holding},
};
use futures::future::{join_all, try_join_all};
use std::{path::PathBuf, time::Duration};
use tokio::time::{Instant, sleep};

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(250);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// The cluster's directory
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// With none, it lists the nodes and their shards
    #[command(subcommand)]
    change: Option<Change>,
}

#[derive(clap::Subcommand)]
enum Change {
    /// Give running nodes from `plan --add` their share of the shards
    Add {
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<String>,
    },
    /// Even out the nodes that hold shards
    Balance,
    /// Spread these nodes' shards over the others
    Drain {
        #[arg(required = true, value_name = "NODE")]
        nodes: Vec<String>,
    },
    /// Give all of a node's shards to another. The old one may be dead
    Replace { old: String, new: String },
    /// Give one node's shards of a chain to another
    Move {
        chain: Chain,
        from: String,
        to: String,
        /// Only this shard of the chain, counted from 1
        #[arg(long, value_name = "N")]
        shard: Option<u16>,
    },
    /// Cut a chain into more shards, on the nodes that hold it
    Split {
        chain: Chain,
        /// A power of two, up to 256
        #[arg(value_name = "COUNT", value_parser = layout::parse_bits)]
        bits: u8,
    },
    /// Go on with a change whose command was cut short
    Finish,
    /// Call off a change that is not finished
    Cancel,
}

pub async fn run(Args { dir, change }: Args) -> Result<()> {
    let dir = ClusterDir::new(&dir.context("give the cluster's directory with --dir")?)?;
    let operator = Operator::open(&dir)?;
    let log = operator.log();
    let mut placement = log.placement().await?;
    let Some(change) = change else {
        show(&placement, &holdings(&operator, &placement).await);
        return Ok(());
    };
    if let Some(unknown) =
        placement.holders.iter().find(|holder| operator.cluster.node(&holder.name).is_none())
    {
        bail!("config.toml lacks {}, which holds shards: use the newest copy of the directory", unknown.name);
    }
    match change {
        Change::Finish => {}
        Change::Cancel => {
            ensure!(!placement.is_settled(), "no change is under way");
            placement.holders.iter_mut().for_each(|holder| holder.target = holder.shards.clone());
            place(&log, placement.arrived()).await?;
        }
        change => {
            ensure!(
                placement.is_settled(),
                "another change is under way: run `flotilla shards finish` or `cancel`"
            );
            // A part of a shard can be checked alone, and so moved, only at a slot after its split.
            wait_for_splits(&log, &placement).await?;
            let mut moves = Moves { cluster: &operator.cluster, placement };
            change.plan(&mut moves)?;
            begin(&operator, &log, moves.placement).await?;
        }
    }
    let placement = finish(&operator, &log).await?;
    let mut cluster = dir.cluster()?;
    placement.impose_on(&mut cluster);
    dir.save_config(&cluster)?;
    wait_for_splits(&log, &placement).await?;
    println!("done: {} nodes hold the shards, and config.toml says which", placement.holders.len());
    super::plan::print_zones(&cluster.nodes);
    Ok(())
}

impl Change {
    fn plan(self, moves: &mut Moves) -> Result<()> {
        match self {
            Self::Add { nodes } => moves.balance(&nodes),
            Self::Balance => moves.balance(&[]),
            Self::Drain { nodes } => moves.drain(&nodes),
            Self::Replace { old, new } => moves.hand_over(&old, &new, |_| true),
            Self::Move { chain, from, to, shard: number } => moves.hand_over(&from, &to, |shard| {
                shard.chain == chain && number.is_none_or(|number| number == u16::from(shard.index) + 1)
            }),
            Self::Split { chain, bits } => moves.split(chain, bits),
            Self::Finish | Self::Cancel => Ok(()),
        }
    }
}

async fn place(log: &LogClient, placement: Placement) -> Result<(), LogError> {
    log.place(Placement { version: placement.version + 1, ..placement }).await
}

async fn begin(operator: &Operator, log: &LogClient, placement: Placement) -> Result<()> {
    if placement.is_settled() {
        println!("nothing needs to move");
        return Ok(());
    }
    let gainers = placement.holders.iter().filter(|holder| gains(holder).next().is_some());
    let probe = async |holder: &Holder| {
        let answer = operator.net.peer(&holder.spec()).call(&Probe, ASK_TIMEOUT).await;
        answer.with_context(|| {
            format!("nothing was changed: {} would get new shards, and does not answer", holder.name)
        })
    };
    try_join_all(gainers.map(probe)).await?;
    place(log, placement.clone()).await.context("`flotilla shards` shows whether the change has begun")?;
    println!("{} copies of shards are on their way", placement.holders.iter().flat_map(gains).count());
    Ok(())
}

/// Waits until every node has its target, through any failure of the log, and makes that the placement.
async fn finish(operator: &Operator, log: &LogClient) -> Result<Placement> {
    let mut reported = Instant::now();
    loop {
        let step = async {
            let (placement, finalized) = (log.placement().await?, log.status().await?.finalized);
            if placement.is_settled() {
                return Ok(Ok(placement));
            }
            let awaited = awaited(&placement, &holdings(operator, &placement).await, finalized);
            if awaited.is_empty() {
                place(log, placement.arrived()).await?;
            }
            Ok(Err(awaited.join(", ")))
        };
        let awaited = match step.await {
            Ok(Ok(placement)) => return Ok(placement),
            Ok(Err(nodes)) => nodes,
            Err(LogError::Unavailable) => "the log".into(),
            Err(error) => return Err(error.into()),
        };
        if !awaited.is_empty() && reported.elapsed() > REPORT_INTERVAL {
            eprintln!("waiting for {awaited}");
            reported = Instant::now();
        }
        sleep(POLL).await;
    }
}

fn gains(holder: &Holder) -> impl Iterator<Item = Shard> {
    holder.target.iter().copied().filter(|shard| !holder.shards.contains(shard))
}

/// The nodes that cannot yet serve all of their targets, and why.
fn awaited(placement: &Placement, holdings: &[Option<Holding>], finalized: Slot) -> Vec<String> {
    let nodes = || placement.holders.iter().zip(holdings);
    // With no other copy, finality waits for the new one, so its read window cannot fill.
    let is_served = |shard| {
        nodes()
            .any(|(holder, holding)| holder.serves(shard) && holding.as_ref().is_some_and(|it| it.has(shard)))
    };
    let obstacle = |holding: &Option<Holding>, shard: Shard| {
        let Some(holding) = holding else { return Some("does not answer") };
        match holding.shards.iter().find(|(held, _)| *held == shard) {
            None => Some("is copying"),
            Some(_) if holding.slot + FINALITY_DEPTH < finalized => Some("is catching up"),
            Some(&(_, oldest)) if oldest > holding.slot.saturating_sub(READ_WINDOW) && is_served(shard) => {
                Some("is filling its read window")
            }
            Some(_) => None,
        }
    };
    let first = |(holder, holding): (&Holder, _)| {
        gains(holder)
            .find_map(|shard| obstacle(holding, shard))
            .map(|why| format!("{}, which {why}", holder.name))
    };
    nodes().filter_map(first).collect()
}

async fn wait_for_splits(log: &LogClient, placement: &Placement) -> Result<()> {
    let Some(last) = placement.splits.last() else { return Ok(()) };
    let mut reported = Instant::now();
    // Chain nodes store a final slot a moment after the log has it.
    while !log.status().await.is_ok_and(|status| status.finalized > last.through + 1) {
        if reported.elapsed() > REPORT_INTERVAL {
            eprintln!("waiting for the first slots after the split of chain {} to be final", last.chain);
            reported = Instant::now();
        }
        sleep(POLL).await;
    }
    Ok(())
}

/// For each holder.
async fn holdings(operator: &Operator, placement: &Placement) -> Vec<Option<Holding>> {
    let ask = async |holder: &Holder| {
        operator.net.peer(&holder.spec()).call(&GetHolding, ASK_TIMEOUT).await.ok()?.ok()
    };
    join_all(placement.holders.iter().map(ask)).await
}

/// A line for each node. A shard is shown as its chain, or as `7:2/8` for the second of chain 7's eight.
fn show(placement: &Placement, holdings: &[Option<Holding>]) {
    for (holder, holding) in placement.holders.iter().zip(holdings) {
        let name = |shard: &Shard| {
            let number = format!(":{}/{}", u16::from(shard.index) + 1, 1 << shard.bits);
            let mark = if !holder.shards.contains(shard) {
                "+"
            } else if !holder.target.contains(shard) {
                "-"
            } else {
                ""
            };
            format!("{mark}{}{}", shard.chain, if shard.bits > 0 { &number } else { "" })
        };
        let shards = Vec::from_iter(placement.duties(&holder.name, Slot::MAX).iter().map(name)).join(" ");
        let size =
            holding.as_ref().map_or("no answer".into(), |it| format!("{} MiB", it.bytes.div_ceil(1 << 20)));
        println!("{:<10} {size:>10}  {shards}", holder.name);
    }
    if !placement.is_settled() {
        println!("a change is under way: + is coming and - is going. `flotilla shards finish` waits for it");
    }
}
