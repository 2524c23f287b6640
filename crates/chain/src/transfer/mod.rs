//! Getting shards that a node lacks, whether it is new, has lost its disk, takes them over or cuts its own finer.
//!
//! A [`Job`] writes their tables into the node's store, and brings them up to the node's newest final slot in a
//! [`Ledger`] of their own. The node's then [absorbs](Ledger::absorb) that in one write. Until then a crash leaves only
//! files and rows that nothing names.
//!
//! | What | From | Checked against |
//! |---|---|---|
//! | leaves | every copy of the shard, or else its newest snapshot, or else genesis | the verified root |
//! | the index that is not archived | made afresh from blocks, which other nodes or the log give | the records' headers |
//! | those slots' witnesses | any copy that still keeps them | the block and the verified roots |

mod fetch;
mod headers;
mod history;
mod leaves;
mod serve;
mod sources;

pub use history::{final_record, patiently};
pub use leaves::Supply;
pub use serve::add_routes;

use crate::{
    Ledger, Settings,
    error::{Error, Failure, Result},
    files::StoreDir,
    genesis,
    history::{Head, History},
    in_thread,
    index::Manifest,
    keeper::Keeper,
    service::Reply,
    snapshot::{self, Snapshot},
    state::{Grid, Size},
    stored::{Stored, finest},
};
use flotilla_log::{LogClient, RecordReader};
use flotilla_protocol::{ChainSet, RecordHeader, Shard, Slot, request, rpc::shard::Piece};
use futures::{StreamExt, stream};
use serde::{Deserialize, Serialize};
use sources::Sources;
use std::{collections::BTreeMap, time::Duration};

/// How long a [`Pin`] lasts unless it is repeated.
const PIN_LAPSE: Duration = Duration::from_secs(60);
/// How often a job lists or reads snapshots again, two seconds apart, before it does without.
const SNAPSHOT_RETRIES: u32 = 12;
const RECORDS_AT_ONCE: usize = 4;

/// Keeps a readable slot readable. Answers with roughly how large each of the shards is.
#[derive(Serialize, Deserialize)]
struct Pin {
    slot: Slot,
    shards: Vec<Shard>,
}
request!(Pin, "chain.pin", Reply<Vec<Size>>);

/// Asks for the leaves in one bucket of a grid over part of a shard, at a pinned slot. Every copy gives the
/// same answer, however it has cut the shard into tablets.
#[derive(Serialize, Deserialize)]
struct Slice {
    shard: Shard,
    slices: Grid,
    number: usize,
    slot: Slot,
    /// A slice has several only if someone has crowded it, by choosing keys for their paths.
    piece: usize,
}
request!(Slice, "chain.slice", Reply<Piece>, bulk);

/// Asks which objects in the archive have a shard's old index, and whether that is unproved.
#[derive(Serialize, Deserialize)]
struct GetManifest(Shard);
request!(GetManifest, "chain.manifest", Reply<(Manifest, bool)>);

pub struct Job<'a> {
    keeper: &'a Keeper,
    log: &'a LogClient,
    dir: StoreDir,
    history: History,
    duties: &'a [Shard],
    /// For those duties, beside the state that the node has.
    settings: Settings,
    /// The finest duties that its tablets do not make up.
    missing: Vec<Shard>,
    /// The shards that it has.
    held: Vec<Shard>,
    can_replay: tokio::sync::OnceCell<bool>,
}

/// Whether these shards' part of a final record can be read now.
pub async fn can_read(log: &LogClient, slot: Slot, shards: &[Shard]) -> bool {
    let Ok((header, _)) = final_record(log, slot).await else { return false };
    RecordReader::new(log.clone())
        .read(&header, shards.iter().map(|shard| shard.chain).collect())
        .await
        .is_ok()
}

impl<'a> Job<'a> {
    pub fn new(keeper: &'a Keeper, stored: &Stored, duties: &'a [Shard]) -> Self {
        let mut missing = finest(duties);
        let mut settings = keeper.settings.clone().for_shards(missing.clone());
        settings.budget = settings.budget.holding(stored.holding().bytes);
        missing.retain(|&shard| !stored.is_made_of_tablets(shard));
        let (dir, history, held) = (stored.dir.clone(), stored.history.clone(), stored.shards.clone());
        Self {
            keeper,
            log: &keeper.log,
            dir,
            history,
            duties,
            settings,
            missing,
            held,
            can_replay: Default::default(),
        }
    }

    /// Gives all the missing shards at one slot. If the node has others, it has that slot or has just had it.
    /// Gives none if the node's duties change while it waits for final slots.
    pub async fn run(self) -> Result<Option<Ledger>, Failure> {
        tracing::info!(shards = self.missing.len(), "getting shards");
        let finalized = self.log.status().await?.finalized;
        let mut pieces = Vec::new();
        if finalized > 0 {
            pieces.extend(self.copy_from_nodes().await?);
        }
        let mut rest = self.missing.clone();
        rest.retain(|shard| !pieces.iter().any(|piece: &Ledger| piece.shards().contains(shard)));
        let (mut from_genesis, mut retries) = (Vec::new(), SNAPSHOT_RETRIES);
        for shard in rest {
            match if finalized > 0 { self.restore(shard, finalized, &mut retries).await? } else { None } {
                Some(piece) => pieces.push(piece),
                None => from_genesis.push(shard),
            }
        }
        if !from_genesis.is_empty() {
            if finalized > 0 {
                tracing::warn!(
                    finalized,
                    "no node or snapshot can supply some shards; replaying the log from genesis"
                );
            }
            pieces.push(self.build_genesis(from_genesis).await?);
        }

        self.keeper.genesis_trouble.send_replace(None);

        pieces.sort_by_key(|piece| std::cmp::Reverse(piece.final_slot()));
        let mut joiner = pieces.pop().expect("some shard was missing");
        while let Some(later) = pieces.pop() {
            joiner = catch_up(self.log, joiner, later.final_slot()).await?;
            joiner = in_thread(move || joiner.absorb(later).map(|()| joiner)).await?;
        }
        // Tablets that replace the node's own must first be readable as far back. But finality may be waiting for shards
        // that readers ask for already, so those do not wait for it.
        let replaces = self.missing.iter().any(|shard| shard.is_covered_by(&self.held));
        let (first, mut published) = (joiner.final_slot(), self.keeper.published.clone());
        while !self.held.is_empty() {
            let (slot, placement) = (self.keeper.stored().slot, self.keeper.placements.borrow().clone());
            let window = if replaces && !self.is_late() { self.settings.read_window } else { 0 };
            if joiner.final_slot() < slot {
                joiner = catch_up(self.log, joiner, slot).await?;
            } else if slot >= first.saturating_add(window) {
                break;
            } else if window > 0 && placement.duties(&self.keeper.node.spec.name, slot + 1) != self.duties {
                // Finality may be waiting for the new ones.
                return Ok(None);
            } else {
                tokio::select! {
                    _ = published.changed() => {}
                    () = self.keeper.newer_than(&placement) => {}
                }
            }
        }
        Ok(Some(joiner))
    }

    /// Whether readers already ask this node for some of the missing shards.
    fn is_late(&self) -> bool {
        let placement = self.keeper.placements.borrow();
        let holder = placement.holder(&self.keeper.node.spec.name);
        holder.is_some_and(|holder| self.missing.iter().any(|shard| holder.shards.contains(shard)))
    }

    /// From the newest snapshot that proves right, if there is one.
    async fn restore(
        &self,
        shard: Shard,
        finalized: Slot,
        retries: &mut u32,
    ) -> Result<Option<Ledger>, Failure> {
        let mut out_of_reach = None;
        for source in snapshot::snapshot_sources(shard) {
            let mut failed = Vec::new();
            loop {
                let name = match snapshot::newest(self.log, source, &failed).await {
                    Ok(Some(name)) => name,
                    Ok(None) => break,
                    // It takes every archive to say that there is none.
                    Err(failure) if *retries == 0 => {
                        out_of_reach = Some(failure);
                        break;
                    }
                    Err(failure) => {
                        failure.report("cannot list a shard's snapshots")?;
                        wait_to_retry(retries).await;
                        continue;
                    }
                };
                let failure = match self.read_snapshot(shard, source, &name, finalized).await {
                    Ok(ledger) => return Ok(Some(ledger)),
                    Err(failure @ Failure::NoRoom { .. }) => return Err(failure),
                    Err(failure) => failure,
                };
                let is_wrong = matches!(failure, Failure::Unusable(_));
                let cause = failure.to_string();
                failure.report("cannot use a snapshot")?;
                if is_wrong {
                    failed.push(name);
                } else if *retries == 0 {
                    out_of_reach = Some(Failure::Unusable(format!("its snapshot is out of reach: {cause}")));
                    failed.push(name);
                } else {
                    wait_to_retry(retries).await;
                }
            }
        }
        // A replay waits for ever for a record, so it must not take the place of a snapshot that is only out of reach.
        match out_of_reach {
            Some(failure) if !self.can_replay(finalized).await => Err(failure),
            _ => Ok(None),
        }
    }

    /// Whether every record can be read now. Voters may have mended some of those that were moved off.
    async fn can_replay(&self, finalized: Slot) -> bool {
        let reads = stream::iter(1..=finalized).map(|slot| can_read(self.log, slot, &self.missing));
        *self.can_replay.get_or_init(|| reads.buffered(RECORDS_AT_ONCE).all(std::future::ready)).await
    }

    /// A shard that is cut from an older snapshot has no verified root until its split, so it is replayed past that.
    async fn read_snapshot(
        &self,
        shard: Shard,
        source: Shard,
        name: &str,
        finalized: Slot,
    ) -> Result<Ledger, Failure> {
        let snapshot = Snapshot::read(self.log, source, name).await?;
        let (reader, mut index) = (snapshot::Reader::new(self.log, &snapshot), snapshot.index.within(shard));
        if self.settings.predates_tallies {
            // See `History::doubt_earlier_proofs`.
            let (record, _) = final_record(self.log, snapshot.slot).await.map_err(Failure::Log)?;
            index.is_unproved |= record.env.rules < flotilla_protocol::Rules::V6;
        }
        let ledger = self.load(&reader, None, snapshot.slot, [(shard, index)].into()).await?;
        tracing::info!(%shard, slot = ledger.final_slot(), "read a snapshot");
        match catch_up(self.log, ledger, self.first_rooted(shard).min(finalized)).await {
            Err(wrong @ Error::Diverged { .. }) => Err(reader.blame(shard, wrong)),
            ledger => Ok(ledger?),
        }
    }

    /// The first slot in which the log has a root for this shard.
    fn first_rooted(&self, shard: Shard) -> Slot {
        let placement = self.keeper.placements.borrow();
        let splits =
            placement.splits.iter().filter(|split| split.chain == shard.chain && split.bits < shard.bits);
        splits.map(|split| split.through).max().unwrap_or(0) + 1
    }

    async fn build_genesis(&self, shards: Vec<Shard>) -> Result<Ledger, Failure> {
        let (settings, dir, source) = (
            Settings { shards: shards.clone(), ..self.settings.clone() },
            self.dir.clone(),
            self.keeper.genesis.clone(),
        );
        let write = move || {
            let state = source.load(settings.shards.iter().map(|shard| shard.chain).collect());
            genesis::write_tables(&settings, &dir, &*state.map_err(Error::Genesis)?)
        };
        // The node goes on serving its other shards, and may yet get these from another copy.
        let roots = match in_thread(write).await {
            Err(unread @ Error::Genesis(_)) => {
                self.keeper.genesis_trouble.send_replace(Some(unread.to_string()));
                return Err(Failure::Unusable(unread.to_string()));
            }
            roots => roots?,
        };
        let record = RecordHeader::genesis(&self.keeper.node.cluster.params).hash();
        Ok(self.open(Head { slot: 0, record, roots, shards: self.made_of(&shards) }).await?)
    }

    /// Gets some shards as of `slot`. Each comes with the manifest of its archived index.
    async fn load(
        &self,
        supply: &impl Supply,
        witnesses: Option<&Sources>,
        slot: Slot,
        mut manifests: BTreeMap<Shard, Manifest>,
    ) -> Result<Ledger, Failure> {
        let (header, verified) = history::final_record(self.log, slot).await.map_err(Failure::Log)?;
        let shards = self.made_of(&Vec::from_iter(manifests.keys().copied()));
        // The node has the index and the witnesses of a shard that it only cuts finer.
        manifests.retain(|shard, _| !shard.is_covered_by(&self.held));
        let new = self.made_of(&Vec::from_iter(manifests.keys().copied()));
        let after = manifests.values().map(|manifest| manifest.through).min().unwrap_or(slot);
        manifests
            .iter()
            .for_each(|(&shard, index)| self.history.index.begin(shard, index.through, &self.held));
        // Every writer must have ended before another attempt begins, so neither is cut short.
        let (roots, history) = tokio::join!(
            leaves::copy(supply, &self.dir, self.settings.budget, &shards, slot, &verified),
            history::copy(self, witnesses, &new, after..slot),
        );
        let (roots, (), history) = (roots?, history?, self.history.clone());
        in_thread(move || {
            manifests.into_iter().try_for_each(|(shard, index)| history.set_manifest(shard, index))
        })
        .await?;
        Ok(self.open(Head { slot, record: header.hash(), roots, shards }).await?)
    }

    /// The duties that these shards make up, themselves included.
    fn made_of(&self, shards: &[Shard]) -> Vec<Shard> {
        self.duties.iter().copied().filter(|duty| duty.is_covered_by(shards)).collect()
    }

    async fn open(&self, head: Head) -> Result<Ledger> {
        let (settings, history, indexed) = (self.settings.clone(), self.history.clone(), self.held.clone());
        in_thread(move || Ledger::joining(settings, history, head, indexed)).await
    }
}

async fn wait_to_retry(retries: &mut u32) {
    *retries -= 1;
    tokio::time::sleep(Duration::from_secs(2)).await;
}

/// Applies the final records up to `slot`.
pub async fn catch_up(log: &LogClient, mut joiner: Ledger, slot: Slot) -> Result<Ledger> {
    let chains: ChainSet = joiner.shards().iter().map(|shard| shard.chain).collect();
    let fetch = |slot| async move {
        let (header, roots) = patiently(|| history::final_record(log, slot)).await;
        let read = || async { RecordReader::new(log.clone()).read(&header, chains).await };
        (patiently(read).await, roots)
    };
    let mut records = stream::iter(joiner.final_slot() + 1..=slot).map(fetch).buffered(RECORDS_AT_ONCE);
    while let Some((record, roots)) = records.next().await {
        let step = move || {
            joiner.apply(&record)?;
            joiner.check(record.header.slot(), &roots)?;
            joiner.finalize().map(|()| joiner)
        };
        joiner = in_thread(step).await?;
    }
    Ok(joiner)
}
