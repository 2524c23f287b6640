//! The receiving side of a copy between nodes.

use super::{
    GetManifest, Job,
    sources::{RETRY_PAUSE, Sources, survey},
};
use crate::{
    Ledger,
    error::{Failure, Result},
};
use flotilla_protocol::Shard;
use std::{collections::BTreeMap, time::Duration};
use tokio::time::{Instant, sleep};

/// How long to wait for copies that are down or failing, before leaving their shards to the archive.
const PATIENCE: Duration = Duration::from_secs(20);
/// Copies that fail part-way are given up after this many.
const MAX_COPIES: usize = 4;

impl Job<'_> {
    /// Those of the missing shards that other nodes can supply.
    pub(super) async fn copy_from_nodes(&self) -> Result<Option<Ledger>, Failure> {
        let (mut copies, mut failed, mut deadline) = (0, Vec::new(), Instant::now() + PATIENCE);
        while copies < MAX_COPIES {
            let (node, placement) = (&self.keeper.node, self.keeper.placements.borrow().clone());
            let (reached, silent) = survey(&node.net, &placement, &self.missing).await;
            let is_offered = |shard: &Shard| reached.iter().any(|offer| offer.holding.has(*shard));
            let (wanted, others): (Vec<_>, Vec<_>) = self.missing.iter().copied().partition(is_offered);
            let may_come = others.iter().any(|&shard| silent.iter().any(|holder| holder.serves(shard)));
            let is_late = Instant::now() >= deadline;
            if may_come && !is_late {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            let Some(sources) = Sources::choose(reached, &wanted, &failed).await else {
                if wanted.is_empty() || is_late {
                    break;
                }
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let outcome = tokio::select! {
                outcome = self.attempt(&sources) => outcome,
                never = sources.keep_pinned() => match never {},
            };
            match outcome {
                Ok(ledger) => return Ok(Some(ledger)),
                Err(Failure::Source { nodes, cause }) => {
                    tracing::warn!(sources = ?nodes, cause, "a copy failed");
                    failed.extend(nodes);
                    copies += 1;
                }
                Err(failure) => return Err(failure),
            }
            deadline = Instant::now() + PATIENCE;
            sleep(RETRY_PAUSE).await;
        }
        Ok(None)
    }

    async fn attempt(&self, sources: &Sources) -> Result<Ledger, Failure> {
        let (started, slot, mut manifests) = (Instant::now(), sources.slot, BTreeMap::new());
        tracing::info!(slot, sources = ?sources.names(), "copying shards");
        for (&shard, copies) in &sources.shards {
            manifests.insert(shard, copies.persist(|| copies.ask_any(GetManifest(shard))).await?);
        }
        let ledger = self.load(sources, Some(sources), slot, manifests).await?;
        tracing::info!(slot, seconds = started.elapsed().as_secs_f64(), "copied every shard");
        Ok(ledger)
    }
}
