//! `flotilla shards`: shows and changes which chain nodes hold what, while the cluster runs.
//!
//! The log has all of a change's state, so a command that is cut short loses nothing, and `finish` goes on with it.

use crate::{
    cluster_dir::ClusterDir,
    layout::{self, Moves},
    operator::Operator,
};
use anyhow::{Context, Result, bail, ensure};
use flotilla_log::{LogClient, LogError};
use flotilla_net::control::Probe;
use flotilla_protocol::{
    Chain, FINALITY_DEPTH, Holder, Placement, Shard, Slot,
    cluster::Role,
    rpc::shard::{GetHolding, Holding},
};
use flotilla_verifier::GetReport;
use futures::future::{join_all, try_join_all};
use std::{collections::BTreeMap, path::PathBuf, time::Duration};
use tokio::time::{Instant, sleep};

const ASK_TIMEOUT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(250);
const REPORT_INTERVAL: Duration = Duration::from_secs(10);
/// A sound node is not ready for a moment whenever its shards change. So that counts only once finality has stood this long.
const STALL: Duration = Duration::from_secs(10);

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
    check_listed(&operator.cluster, &placement)?;
    let has_nothing_to_finish = matches!(change, Change::Finish) && placement.is_settled();
    let begun = match change {
        Change::Finish => placement,
        Change::Cancel => {
            ensure!(!placement.is_settled(), "no change is under way");
            placement.holders.iter_mut().for_each(|holder| holder.target = holder.shards.clone());
            place(&log, placement.arrived()).await?
        }
        change => {
            ensure!(
                placement.is_settled(),
                "another change is under way: run `flotilla shards finish` or `cancel`"
            );
            // A part of a shard can be checked alone, and so moved, only at a slot after its split. A replacement keeps
            // the parts together, and finality may be waiting for it.
            wait_for_splits(&operator, &log, &placement, matches!(change, Change::Replace { .. })).await?;
            let mut moves = Moves { cluster: &operator.cluster, placement };
            change.plan(&mut moves)?;
            begin(&operator, &log, moves.placement).await?
        }
    };
    let placement = finish(&operator, &log, begun).await?;
    let mut cluster = dir.cluster()?;
    placement.impose_on(&mut cluster);
    dir.save_config(&cluster)?;
    wait_for_splits(&operator, &log, &placement, true).await?;
    let outcome = if has_nothing_to_finish {
        "no change is under way. The last one has ended, was called off, or was discarded by a restore"
    } else {
        "done"
    };
    println!("{outcome}: {} nodes hold the shards, and config.toml says which", placement.holders.len());
    super::plan::print_zones(&cluster.nodes);
    Ok(())
}

pub fn check_listed(cluster: &flotilla_protocol::cluster::Cluster, placement: &Placement) -> Result<()> {
    let Some(unknown) = placement.holders.iter().find(|it| cluster.node(&it.name).is_none()) else {
        return Ok(());
    };
    bail!("config.toml lacks {}, which holds shards: use the newest copy of the directory", unknown.name)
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

async fn place(log: &LogClient, placement: Placement) -> Result<Placement, LogError> {
    let next = Placement { version: placement.version + 1, ..placement };
    log.place(next.clone()).await.map(|()| next)
}

async fn begin(operator: &Operator, log: &LogClient, placement: Placement) -> Result<Placement> {
    if placement.is_settled() {
        println!("nothing needs to move");
        return Ok(placement);
    }
    let gainers = placement.holders.iter().filter(|holder| gains(holder).next().is_some());
    let probe = async |holder: &Holder| {
        let answer = operator.net.peer(&holder.spec()).call(&Probe, ASK_TIMEOUT).await;
        answer.with_context(|| {
            format!("nothing was changed: {} would get new shards, and does not answer", holder.name)
        })
    };
    try_join_all(gainers.map(probe)).await?;
    let placement =
        place(log, placement).await.context("`flotilla shards` shows whether the change has begun")?;
    println!("{} copies of shards are on their way", placement.holders.iter().flat_map(gains).count());
    Ok(placement)
}

/// Waits until every node has its target, through any failure of the log, and makes that the placement.
/// Fails if someone else ends the change that has `begun` in another way.
async fn finish(operator: &Operator, log: &LogClient, begun: Placement) -> Result<Placement> {
    let (mut reported, mut finality) = (Instant::now(), Finality::new());
    loop {
        let step = async {
            let (placement, finalized) = (log.placement().await?, log.status().await?.finalized);
            if placement.is_settled() || placement.version != begun.version {
                return Ok(Ok(placement));
            }
            finality.observe(finalized);
            let (holdings, stuck) =
                tokio::join!(holdings(operator, &placement), finality.stuck(operator, &placement));
            let awaited = awaited(&placement, &holdings, &stuck, finalized);
            if awaited.is_empty() {
                place(log, placement.arrived()).await?;
            }
            Ok(Err(awaited.join(", ")))
        };
        let awaited = match step.await {
            Ok(Ok(placement)) => {
                ensure!(
                    served(&placement) == served(&begun.arrived()),
                    "another command has called this change off, or changed the shards since; `flotilla shards` shows where they are"
                );
                return Ok(placement);
            }
            Ok(Err(nodes)) => nodes,
            Err(LogError::Unavailable) => {
                finality = Finality::new();
                "the log".into()
            }
            Err(error) => return Err(error.into()),
        };
        if !awaited.is_empty() && reported.elapsed() > REPORT_INTERVAL {
            eprintln!("waiting for {awaited}");
            reported = Instant::now();
        }
        sleep(POLL).await;
    }
}

/// What readers ask of each node.
fn served(placement: &Placement) -> BTreeMap<&str, &[Shard]> {
    let holders = placement.holders.iter().filter(|holder| !holder.shards.is_empty());
    holders.map(|holder| (&*holder.name, &*holder.shards)).collect()
}

fn gains(holder: &Holder) -> impl Iterator<Item = Shard> {
    holder.target.iter().copied().filter(|shard| !holder.shards.contains(shard))
}

/// The newest final slot that the command has seen.
struct Finality {
    slot: Slot,
    since: Instant,
}

impl Finality {
    fn new() -> Self {
        Self { slot: 0, since: Instant::now() }
    }

    fn observe(&mut self, slot: Slot) {
        if slot != self.slot {
            *self = Self { slot, since: Instant::now() };
        }
    }

    /// While finality stands, the holders that say that they are not ready, or whose witnesses verifiers lack.
    async fn stuck<'a>(&self, operator: &Operator, placement: &'a Placement) -> Vec<&'a str> {
        if self.since.elapsed() < STALL {
            return Vec::new();
        }
        let ask = async |holder: &'a Holder| {
            let health = operator.net.peer(&holder.spec()).call(&Probe, ASK_TIMEOUT).await.ok()?;
            (!health.ready).then_some(&*holder.name)
        };
        let report = async |verifier| operator.net.peer(verifier).call(&GetReport, ASK_TIMEOUT).await.ok()?;
        let (unready, reports) = tokio::join!(
            join_all(placement.holders.iter().map(ask)),
            join_all(operator.cluster.with_role(Role::Verifier).map(report))
        );
        let lacked = Vec::from_iter(
            reports.into_iter().flatten().flat_map(|it| it.obstacles).filter_map(|it| it.shard),
        );
        let unheard =
            placement.holders.iter().filter(|holder| lacked.iter().any(|shard| holder.serves(*shard)));
        unready.into_iter().flatten().chain(unheard.map(|holder| &*holder.name)).collect()
    }
}

/// Whether every shard has a copy that is up and not `stuck`. Otherwise nothing becomes final.
fn is_served(placement: &Placement, holdings: &[Option<Holding>], stuck: &[&str]) -> bool {
    let has_copy = |&shard: &Shard| {
        let mut nodes =
            placement.holders.iter().zip(holdings).filter(|(holder, _)| !stuck.contains(&&*holder.name));
        nodes
            .any(|(holder, holding)| holder.serves(shard) && holding.as_ref().is_some_and(|it| it.has(shard)))
    };
    placement.holders.iter().flat_map(|holder| &holder.shards).all(has_copy)
}

/// The nodes that cannot yet serve all of their targets, and why.
fn awaited(
    placement: &Placement,
    holdings: &[Option<Holding>],
    stuck: &[&str],
    finalized: Slot,
) -> Vec<String> {
    // No read window can fill while nothing becomes final.
    let is_moving = is_served(placement, holdings, stuck);
    let obstacle = |holding: &Option<Holding>, shard: Shard| {
        let Some(holding) = holding else { return Some("does not answer") };
        match holding.shards.iter().find(|(held, _)| *held == shard) {
            None => Some("is copying"),
            Some(_) if holding.slot + FINALITY_DEPTH < finalized => Some("is catching up"),
            Some(&(_, oldest)) if oldest > holding.slot.saturating_sub(holding.read_window) && is_moving => {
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
    placement.holders.iter().zip(holdings).filter_map(first).collect()
}

async fn wait_for_splits(
    operator: &Operator,
    log: &LogClient,
    placement: &Placement,
    only_if_served: bool,
) -> Result<()> {
    let Some(last) = placement.splits.last() else { return Ok(()) };
    let (mut reported, mut finality) = (Instant::now(), Finality::new());
    loop {
        match log.status().await {
            // Chain nodes store a final slot a moment after the log has it.
            Ok(status) if status.finalized > last.through + 1 => break,
            Ok(status) => finality.observe(status.finalized),
            Err(_) => finality = Finality::new(),
        }
        if only_if_served {
            let (holdings, stuck) =
                tokio::join!(holdings(operator, placement), finality.stuck(operator, placement));
            if !is_served(placement, &holdings, &stuck) {
                break;
            }
        }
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

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::testing::{cluster, specs};
    use flotilla_protocol::{Params, cluster::Role};

    /// Whether `replace chain-0 chain-3` waits, at slot 200, once chain-3 has both shards from `oldest` on. Chain-0 is
    /// dead, and chain-1 and chain-2 each have the other copy of one.
    fn waits(state_slots: Option<u64>, oldest: Slot, is_chain_1_up: bool) -> bool {
        let [a, b] = [1, 2].map(|chain| Shard::of_block(Chain::new(chain).unwrap(), 0, 0));
        let mut nodes = specs(Role::Chain, 4);
        for (node, shards) in nodes.iter_mut().zip([vec![a, b], vec![a], vec![b], vec![]]) {
            node.shards = shards;
        }
        let cluster = cluster(Params { chains: 2, ..Params::default() }, nodes);
        let mut placement = Placement::of(&cluster);
        placement.holders[3].target = std::mem::take(&mut placement.holders[0].target);
        let read_window = state_slots.unwrap_or(flotilla_chain::READ_WINDOW);
        let holding = |shards| Some(Holding { slot: 200, shards, read_window, bytes: 0 });
        let holdings = [
            None,
            holding(vec![(a, 0)]).filter(|_| is_chain_1_up),
            holding(vec![(b, 0)]),
            holding(vec![(a, oldest), (b, oldest)]),
        ];
        !awaited(&placement, &holdings, &[], 200).is_empty()
    }

    #[test]
    fn a_change_waits_for_all_the_state_that_nodes_are_set_to_keep() {
        assert!(waits(None, 169, true) && !waits(None, 168, true));
        assert!(waits(Some(128), 73, true) && !waits(Some(128), 72, true));
    }

    #[test]
    fn a_change_does_not_wait_for_finality_that_waits_for_it() {
        assert!(waits(None, 200, true) && !waits(None, 200, false));
    }
}
