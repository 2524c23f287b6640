//! Rebuilds the recent blocks, headers, index and witnesses of some shards, from their chains' checked blocks.
//!
//! A shard stores only some of its chain's blocks, but indexes transactions from all of them. So it reads all.

use super::{
    Job,
    headers::Headers,
    sources::{CALL_TIMEOUT, Copies, RETRY_PAUSE, Sources, call},
};
use crate::{
    MAX_WITNESS_SLOTS, blocks,
    error::Failure,
    history::History,
    in_thread,
    ledger::{block, check_root},
    records,
    window::Window,
    witnesses,
};
use flotilla_log::{LogClient, LogError};
use flotilla_net::Node;
use flotilla_protocol::{
    Chain, ChainRoots, ChainSet, EncodedPart, Placement, RecordHeader, Shard, Slot,
    rpc::shard::{Parts, ShardError, Witness},
};
use flotilla_trie::{Accesses, verify};
use flotilla_view::{join_pages, join_pieces};
use futures::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashSet},
    fmt::Display,
    ops::Range,
    sync::Arc,
};
use tokio::time::sleep;

const SLOTS_AT_ONCE: usize = 4;

pub type Roots = Arc<[ChainRoots]>;

/// A final slot's header and verified roots.
pub async fn final_record(log: &LogClient, slot: Slot) -> Result<(Arc<RecordHeader>, Roots), String> {
    let info = log
        .header(slot)
        .await
        .map_err(|error| format!("neither it nor its archive gives slot {slot}: {error}"))?;
    let verified = info.filter(|info| info.is_final).and_then(|info| Some((info.header, info.roots?)));
    verified.ok_or_else(|| format!("slot {slot} is not final"))
}

/// Covers the slots after `slots.start`, up to and with `slots.end`. Witnesses need `sources`.
pub async fn copy(
    job: &Job<'_>,
    sources: Option<&Sources>,
    shards: &[Shard],
    slots: Range<Slot>,
) -> Result<(), Failure> {
    if slots.is_empty() {
        return Ok(());
    }
    let placement = job.keeper.placements.borrow().clone();
    let fetcher = Blocks {
        node: &job.keeper.node,
        log: job.log,
        headers: Headers::new(
            job.log,
            sources.into_iter().flat_map(Sources::peers).cloned().collect(),
            slots.end,
        ),
        placement: &placement,
        shards,
        failed: Mutex::default(),
    };
    // A node that has other shards leaves these blocks to the log, since its files for them are written.
    let mut kept = job.held.is_empty().then(|| Windows::emptied(job)).transpose()?;
    let mut blocks =
        stream::iter(slots.start + 1..=slots.end).map(|slot| fetcher.of(slot)).buffered(SLOTS_AT_ONCE);
    let mut first_witnessed = (slots.end + 1).saturating_sub(MAX_WITNESS_SLOTS as u64);
    let mut parent_roots = None;
    if slots.start > 0 {
        // Only the first slot's witnesses need them.
        match fetcher.headers.get(slots.start).await {
            Ok((_, roots)) => parent_roots = Some(roots),
            Err(_) => first_witnessed = first_witnessed.max(slots.start + 2),
        }
    }
    while let Some((header, roots, parts)) = blocks.next().await {
        let (slot, record) = (header.slot(), header.hash());
        let (database, indexed, verified) = (job.history.clone(), shards.to_vec(), roots.clone());
        let store =
            move || Ok((store_slot(&database, kept.as_mut(), &indexed, &header, &verified, &parts)?, kept));
        let accesses;
        (accesses, kept) = in_thread(store).await?;
        let before = parent_roots.replace(roots.clone());
        let Some(sources) = sources.filter(|_| slot >= first_witnessed) else { continue };
        let fetch = async |shard: Shard| {
            let request = Witness { shard, slot, record };
            let (_, copies) =
                sources.shards.iter().find(|(part, _)| shard.includes(**part)).expect("its parts are copied");
            let expected = Expected {
                accesses: accesses[&shard.chain].clone(),
                before: before.clone(),
                after: roots.clone(),
            };
            let witness = copies.persist(|| witness(copies, &request, &expected)).await?;
            Ok::<_, Failure>(witness.map(|witness| (shard, witness)))
        };
        let is_witnessed = |shard: &Shard| roots[shard.chain.index()].shards.len() == 1 << shard.bits;
        let witnessed = Vec::from_iter(shards.iter().copied().filter(is_witnessed));
        let fetched: Vec<_> =
            join_all(witnessed.into_iter().map(fetch)).await.into_iter().collect::<Result<_, _>>()?;
        first_witnessed =
            fetched.iter().filter_map(|witness| witness.as_ref().err()).fold(slot, |a, b| a.max(*b));
        if let Ok(all) = fetched.into_iter().collect::<Result<Vec<_>, _>>() {
            let (dir, is_new) = (job.dir.clone(), job.held.is_empty());
            in_thread(move || witnesses::extend(&dir, slot, record, &all, is_new)).await?;
        }
    }
    Ok(())
}

/// Blocks make a record whole again only with its header, so the two are stored together.
struct Windows {
    blocks: Window,
    records: Window,
}

impl Windows {
    fn emptied(job: &Job<'_>) -> crate::error::Result<Self> {
        let limits = || job.settings.block_limits();
        Ok(Self {
            blocks: blocks::open(&job.dir, limits(), 0)?,
            records: records::open(&job.dir, limits(), 0)?,
        })
    }
}

fn store_slot(
    database: &History,
    windows: Option<&mut Windows>,
    shards: &[Shard],
    header: &RecordHeader,
    roots: &[ChainRoots],
    parts: &[Vec<EncodedPart>],
) -> crate::error::Result<BTreeMap<Chain, Arc<Accesses>>> {
    let slot = header.slot();
    let (mut batch, mut touched, mut all_stored) = (database.batch(), BTreeMap::new(), Vec::new());
    for (shards, parts) in shards.chunk_by(|a, b| a.chain == b.chain).zip(parts) {
        let (chain, block::Taken { accesses, stored, rows }) =
            (shards[0].chain, block::read(shards, shards, slot, parts));
        batch.index(rows);
        all_stored.extend(stored.map(|block| (chain, block)));
        touched.insert(chain, accesses.into());
    }
    if let Some(Windows { blocks, records }) = windows {
        blocks::write(blocks, slot, &all_stored)?;
        records::write(records, header, Some(roots))?;
        blocks.keep(slot)?;
        records.keep(slot)?;
    }
    batch.commit().map(|()| touched)
}

/// Fetches the final blocks of some shards' chains.
struct Blocks<'a> {
    node: &'a Node,
    log: &'a LogClient,
    headers: Headers<'a>,
    placement: &'a Placement,
    shards: &'a [Shard],
    /// Nodes that are not asked again, unless the log fails too.
    failed: Mutex<HashSet<&'a str>>,
}

impl Blocks<'_> {
    /// The blocks are in order of chain.
    async fn of(&self, slot: Slot) -> (Arc<RecordHeader>, Roots, Vec<Vec<EncodedPart>>) {
        let (header, roots) = patiently(|| self.headers.get(slot)).await;
        let stores =
            |shards: &[Shard]| Shard::of_block(shards[0].chain, self.placement.bits(shards[0].chain), slot);
        let stores = Vec::from_iter(self.shards.chunk_by(|a, b| a.chain == b.chain).map(stores));
        let of_slot = &*header;
        let block = |shard| patiently(move || self.block(of_slot, shard));
        let blocks = join_all(stores.into_iter().map(block)).await;
        (header, roots, blocks)
    }

    /// The block that `shard` stores for this record.
    async fn block(&self, header: &RecordHeader, shard: Shard) -> Result<Vec<EncodedPart>, LogError> {
        let (chain, slot, summary) = (shard.chain, header.slot(), &header.blocks[shard.chain.index()]);
        if summary.commits_to(&[]) {
            return Ok(Vec::new());
        }
        let holders =
            Vec::from_iter(self.placement.holders.iter().filter(|holder| holder.shards.contains(&shard)));
        for holder in holders {
            if holder.name == self.node.spec.name || self.failed.lock().contains(&*holder.name) {
                continue;
            }
            let peer = &self.node.net.peer(&holder.spec());
            let page = |request| async move { call(peer, &request, CALL_TIMEOUT).await };
            let answer = join_pages(Parts::of(chain, slot, None), page).await;
            match answer.map(|stored| Vec::from_iter(stored.into_iter().map(|stored| stored.part))) {
                Ok(parts) if summary.commits_to(&parts) => return Ok(parts),
                wrong => {
                    tracing::warn!(source = holder.name, %chain, slot, cause = wrong.err(), "was not sent the log's block")
                }
            }
            self.failed.lock().insert(&holder.name);
        }
        let record = self.log.read_record(slot, header.hash(), ChainSet::only(chain)).await;
        Ok(record.inspect_err(|_| self.failed.lock().clear())?.blocks.into_values().flatten().collect())
    }
}

/// An outage of the log should not cost the copy so far, so this waits it out.
pub async fn patiently<T, E: Display, F: Future<Output = Result<T, E>>>(ask: impl Fn() -> F) -> T {
    loop {
        match ask().await {
            Ok(answer) => return answer,
            Err(cause) => tracing::warn!(%cause, "waiting for the log"),
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// What a witness must prove.
#[derive(Clone)]
struct Expected {
    accesses: Arc<Accesses>,
    /// The log has no shard roots for genesis. Whoever uses slot 1's witnesses checks them together.
    before: Option<Roots>,
    after: Roots,
}

impl Expected {
    fn is_proved_by(&self, shard: Shard, witness: &[u8]) -> bool {
        let is_in = |roots: &Roots, root| check_root(shard, 0, root, roots).is_ok();
        verify(shard, witness, &self.accesses).is_ok_and(|proved| {
            is_in(&self.after, proved.after)
                && self.before.as_ref().is_none_or(|roots| is_in(roots, proved.before))
        })
    }
}

/// A checked witness or, if no copy has it whole any more, the first later slot that one may have.
async fn witness(
    copies: &Copies,
    request: &Witness,
    expected: &Expected,
) -> Result<Result<Vec<u8>, Slot>, String> {
    let (mut kept_from, mut failure) = (Slot::MAX, None);
    for (place, peer) in copies.in_turn() {
        // A call that gets no answer fails with the inner error.
        let piece = |number| async move {
            peer.call(&request.piece(number), CALL_TIMEOUT).await.map_err(Err)?.map_err(Ok)
        };
        let (cause, is_lost) = match async { join_pieces(piece(0).await?, piece).await }.await {
            Ok(witness) => {
                let (expected, shard) = (expected.clone(), request.shard);
                match in_thread(move || Ok(expected.is_proved_by(shard, &witness).then(|| witness.into())))
                    .await
                {
                    Ok(Some(witness)) => return Ok(Ok(witness)),
                    _ => (format!("its witness for {shard} is wrong"), true),
                }
            }
            Err(Ok(ShardError::Pruned { oldest })) => {
                kept_from = kept_from.min(oldest);
                continue;
            }
            Err(Ok(refusal)) => {
                (refusal.to_string(), matches!(refusal, ShardError::Failed(_) | ShardError::OtherBranch))
            }
            Err(Err(error)) => (error.to_string(), false),
        };
        copies.blame(place);
        if is_lost {
            tracing::warn!(source = peer.name(), slot = request.slot, cause, "was not sent a witness");
            kept_from = request.slot + 1;
        } else {
            failure = Some(format!("{}: {cause}", peer.name()));
        }
    }
    failure.map_or(Ok(Err(kept_from)), Err)
}
