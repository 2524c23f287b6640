//! The receiving side of a copy between nodes.

use super::{
    GetManifest, Job,
    sources::{RETRY_PAUSE, Sources, survey},
};
use crate::{
    Ledger,
    error::{Failure, Result},
};
use flotilla_protocol::{Shard, Slot};
use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};
use tokio::time::{Instant, sleep};

/// How long to wait for copies that are down or failing, before leaving their shards to the archive.
const PATIENCE: Duration = Duration::from_secs(20);
/// Copies that fail part-way are given up after this many.
const MAX_COPIES: usize = 4;

impl Job<'_> {
    /// Those of the missing shards that other nodes can supply.
    pub(super) async fn copy_from_nodes(&self) -> Result<Option<Ledger>, Failure> {
        let (mut copies, mut failed, mut deadline) = (0, Vec::new(), Instant::now() + PATIENCE);
        let mut misses = 0;
        while copies < MAX_COPIES {
            let (node, placement) = (&self.keeper.node, self.keeper.placements.borrow().clone());
            let (reached, silent) = survey(&node.net, &self.keeper.vetter, &placement, &self.missing).await;
            let is_offered = |shard: &Shard| reached.iter().any(|offer| offer.holding.has(*shard));
            let (wanted, others): (Vec<_>, Vec<_>) = self.missing.iter().copied().partition(is_offered);
            let may_come = others.iter().any(|&shard| silent.iter().any(|holder| holder.serves(shard)));
            let is_late = Instant::now() >= deadline;
            if may_come && !is_late {
                sleep(RETRY_PAUSE).await;
                continue;
            }
            let start = |readable| self.start(&wanted, readable, misses);
            let Some(sources) = Sources::choose(reached, &wanted, &failed, start).await else {
                misses += 1;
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

    /// The slot to copy. An empty node that readers already ask is ready as soon as it has caught up, and the other
    /// copies may then go. So it starts where its read window does. The sources' windows move on meanwhile, so each
    /// time that it `misses` them it aims further in.
    fn start(&self, wanted: &[Shard], readable: RangeInclusive<Slot>, misses: u32) -> Slot {
        let (oldest, newest) = readable.into_inner();
        if !self.held.is_empty() || !self.is_late() {
            return newest;
        }
        let wholes = self.made_of(wanted);
        let rooted = |&part: &Shard| {
            wholes.iter().filter(|whole| whole.includes(part)).map(|&whole| self.first_rooted(whole)).min()
        };
        let first = wanted
            .iter()
            .filter_map(rooted)
            .fold(newest.saturating_sub(self.settings.read_window), Slot::max);
        first.max(oldest.saturating_add(2u64.saturating_pow(misses) - 1)).min(newest)
    }

    async fn attempt(&self, sources: &Sources) -> Result<Ledger, Failure> {
        let (started, slot, mut manifests) = (Instant::now(), sources.slot, BTreeMap::new());
        tracing::info!(slot, sources = ?sources.names(), "copying shards");
        for (&shard, copies) in &sources.shards {
            let (mut manifest, is_unproved) = copies.persist(|| copies.ask_any(GetManifest(shard))).await?;
            manifest.is_unproved = is_unproved;
            manifests.insert(shard, manifest);
        }
        let ledger = self.load(sources, Some(sources), slot, manifests).await?;
        tracing::info!(slot, seconds = started.elapsed().as_secs_f64(), "copied every shard");
        Ok(ledger)
    }
}
