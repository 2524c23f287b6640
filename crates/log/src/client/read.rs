//! Reading frames, records and headers.

use super::{LogClient, LogError};
use crate::{
    body::Body,
    ledger::{FrameRef, SlotInfo},
    messages::{
        ARCHIVE_PAGE_BYTES, Found, GetBody, GetParts, ListUnfinal, Lookup, MAX_FRAMES_ASKED, ReadArchive,
        Source, StoreError,
    },
};
use bytes::Bytes;
use flotilla_net::{CallError, Peer};
use flotilla_protocol::{
    BlockSummary, Chain, ChainSet, EncodedPart, Frame, FrameHash, PartInfo, Record, RecordHash, RecordHeader,
    Slot, codec,
};
use futures::{StreamExt, TryStreamExt, stream};
use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};
use tokio::time::Instant;

const READ_TIMEOUT: Duration = Duration::from_secs(5);
/// A page of the archive may take this long, and a second more for each [`SLOW_ARCHIVE_RATE`] bytes.
const ARCHIVE_TIMEOUT: Duration = Duration::from_secs(30);
const SLOW_ARCHIVE_RATE: u64 = 64 << 10;
/// How long to wait for a node before also asking another.
const LISTING_PATIENCE: Duration = Duration::from_millis(100);
/// The same for the leader, which may have to read the archive.
const LOOKUP_PATIENCE: Duration = Duration::from_millis(250);
/// How long voters may take to store the listings of slots that have just become final.
const LISTING_SYNC: Duration = Duration::from_secs(3);
/// Long enough to wait for a turn while a node paces the reads that follow a seal.
const BULK_PATIENCE: Duration = Duration::from_secs(1);
/// About how much one request asks for. A frame may have to wait behind the answer.
const BULK_BYTES: u64 = 256 << 10;
/// The most that it asks for if the largest frames come together, unless one alone is more.
const MAX_BULK_BYTES: u64 = 64 << 20;
const ARCHIVE_BYTES: u64 = 8 << 20;

type Blocks = BTreeMap<Chain, Vec<EncodedPart>>;
pub(super) type PartsByFrame = HashMap<FrameHash, Vec<EncodedPart>>;

impl LogClient {
    /// A frame that is not final yet, or was abandoned by a reorg whose redo is not.
    pub async fn read_frame(&self, hash: FrameHash) -> Result<Arc<Frame>, LogError> {
        if let Some(body) = self.0.unfinal.lock().get(&hash) {
            return Ok(body.frame);
        }
        Ok(self.fetch_body(&self.locate(hash).await?.ok_or(LogError::NotFound)?).await?.frame)
    }

    /// A sealed slot of the current branch, however old. `None` if it is not sealed.
    pub async fn header(&self, slot: Slot) -> Result<Option<SlotInfo>, LogError> {
        Ok(match self.lookup(Lookup { slot, with_frames: false }).await? {
            Found::OnLog(listing) | Found::InArchive(listing) => Some(listing.info),
            _ => None,
        })
    }

    /// Some chains' blocks of a sealed record, however old, checked against its hash. Chains that the network
    /// does not have are left out.
    pub async fn read_record(
        &self,
        slot: Slot,
        hash: RecordHash,
        chains: ChainSet,
    ) -> Result<Record, LogError> {
        let lookup = Lookup { slot, with_frames: true };
        if let Ok(Ok(found)) = self.nearby_voter(slot).call(&lookup, LISTING_PATIENCE).await
            && let Ok(record) = self.read_found(found, hash, chains).await
        {
            return Ok(record);
        }
        self.read_found(self.lookup(lookup).await?, hash, chains).await
    }

    /// Like [`Self::read_record`], but it fails if only the archive has the blocks.
    pub async fn read_from_log(
        &self,
        header: &Arc<RecordHeader>,
        chains: ChainSet,
    ) -> Result<Record, LogError> {
        let found = self.lookup(Lookup { slot: header.slot(), with_frames: true }).await?;
        let (Found::OnLog(listing) | Found::InArchive(listing)) = found else {
            return Err(LogError::NotFound);
        };
        self.read_striped(header, &listing.frames, chains, PartsByFrame::new()).await
    }

    /// A record's hash vouches for any voter's answer, so readers spread over them and spare the leader.
    pub(super) fn nearby_voter(&self, slot: Slot) -> Peer {
        let voters = self.0.contacts.voters();
        voters[(self.0.stores.salt + slot as usize % voters.len()) % voters.len()].clone()
    }

    pub async fn lookup(&self, request: Lookup) -> Result<Found, LogError> {
        // Any voter can give a final slot, and the leader's way to the archive may be the only one that hangs.
        let elsewhere = async {
            tokio::time::sleep(LOOKUP_PATIENCE).await;
            let voters = self.0.contacts.voters();
            let calls = voters.iter().map(|voter| voter.call(&request, READ_TIMEOUT));
            let mut answers: stream::FuturesUnordered<_> = calls.collect();
            while let Some(answer) = answers.next().await {
                if let Ok(Ok(found)) = answer
                    && matches!(&found, Found::OnLog(listing) | Found::InArchive(listing) if listing.info.is_final)
                {
                    return Some(found);
                }
            }
            None
        };
        let found = tokio::select! {
            biased;
            found = self.0.leader.call(&request, Duration::ZERO) => found?,
            Some(found) = elsewhere => found,
        };
        if !matches!(found, Found::Missing) {
            return Ok(found);
        }
        // After a stall, slots can become final and leave the ledger before any voter has synced their listings.
        let burst = 2 * self.0.cluster.params.max_unfinal_slots;
        let is_recent = self.status().await.is_ok_and(|status| status.finalized < request.slot + burst);
        let deadline = Instant::now() + LISTING_SYNC;
        loop {
            for voter in self.0.contacts.voters().iter() {
                if let Ok(Ok(found @ (Found::OnLog(_) | Found::InArchive(_)))) =
                    voter.call(&request, READ_TIMEOUT).await
                {
                    return Ok(found);
                }
            }
            if !is_recent || Instant::now() >= deadline {
                return Err(LogError::Unreadable(request.slot));
            }
            tokio::time::sleep(LISTING_PATIENCE).await;
        }
    }

    pub async fn locate(&self, hash: FrameHash) -> Result<Option<FrameRef>, LogError> {
        Ok(self.0.leader.call(&ListUnfinal(Some(hash)), Duration::ZERO).await?.pop())
    }

    pub async fn fetch_body(&self, frame: &FrameRef) -> Result<Body, LogError> {
        if let Some(body) = self.0.unfinal.lock().get(&frame.hash) {
            return Ok(body);
        }
        let download = self.0.stores.download(frame.bytes);
        let ask =
            |peer: Peer, _| async move { Ok(ask_for_body(&peer, frame.hash).await?.map(|body| vec![body])) };
        let body = self.gather(std::slice::from_ref(frame), 1, || download.patience(), ask).await?.remove(0);
        self.0.unfinal.lock().insert(frame.hash, &body);
        Ok(body)
    }

    pub(super) async fn gather<T, F>(
        &self,
        frames: &[FrameRef],
        batch: usize,
        patience: impl Fn() -> Duration + Copy,
        ask: impl Fn(Peer, Vec<FrameHash>) -> F,
    ) -> Result<Vec<T>, LogError>
    where
        F: Future<Output = Result<Result<Vec<Option<T>>, StoreError>, CallError>>,
    {
        let (stores, leader) = (&self.0.stores, self.0.leader.last_known());
        if let Ok(found) = stores.gather(leader.name(), frames, batch, patience, &ask).await {
            return Ok(found);
        }
        self.log_nodes().await?;
        let found = stores.gather(leader.name(), frames, batch, patience, &ask).await;
        found.map_err(|shortfall| if shortfall.lost { LogError::Lost } else { LogError::Unavailable })
    }

    async fn read_found(&self, found: Found, hash: RecordHash, chains: ChainSet) -> Result<Record, LogError> {
        let (Found::OnLog(listing) | Found::InArchive(listing)) = &found else {
            return Err(LogError::NotFound);
        };
        let header = listing.info.header.clone();
        if header.hash() != hash {
            return Err(LogError::NotFound);
        }
        let chains = chains.intersection(ChainSet::first(header.blocks.len() as u8));
        // What the log still holds comes first, since the archive may be out of reach.
        let is_archived = matches!(found, Found::InArchive(_));
        if !is_archived || !listing.frames.is_empty() || header.frames == 0 {
            match self.read_striped(&header, &listing.frames, chains, PartsByFrame::new()).await {
                Err(_) if is_archived => {}
                record => return record,
            }
        }
        let header = &header;
        let read = |source| async move {
            checked(header.clone(), chains, self.read_archived(header, chains, source).await?).await
        };
        match read(Source::Any).await {
            Err(LogError::Corrupt) => {}
            outcome => return outcome,
        }
        for source in [Source::Second, Source::First] {
            if let Ok(record) = read(source).await {
                return Ok(record);
            }
        }
        Err(LogError::Corrupt)
    }

    /// From the log's nodes. `frames` has all that have parts of these chains, and some are already `read`.
    pub(super) async fn read_striped(
        &self,
        header: &Arc<RecordHeader>,
        frames: &[FrameRef],
        chains: ChainSet,
        mut read: PartsByFrame,
    ) -> Result<Record, LogError> {
        let unread = Vec::from_iter(frames.iter().filter(|frame| !read.contains_key(&frame.hash)).cloned());
        let bytes = header.bytes(chains) * unread.len() as u64 / frames.len().max(1) as u64;
        read.extend(self.read_parts(&unread, chains, bytes).await?);
        let mut blocks: Blocks = chains.iter().map(|chain| (chain, Vec::new())).collect();
        for frame in frames {
            let parts = read.remove(&frame.hash).unwrap_or_default();
            for (chain, part) in frame.chains.intersection(chains).iter().zip(parts) {
                blocks.entry(chain).or_default().push(part);
            }
        }
        checked(header.clone(), chains, blocks).await
    }

    /// The parts that these frames have of some chains, which take about `bytes`. They are not checked.
    pub(super) async fn read_parts(
        &self,
        frames: &[FrameRef],
        chains: ChainSet,
        bytes: u64,
    ) -> Result<PartsByFrame, LogError> {
        let wanted = |frame: &&FrameRef| !frame.chains.intersection(chains).is_empty();
        let frames: Vec<_> = frames.iter().filter(wanted).cloned().collect();
        let largest = frames.iter().map(|frame| frame.bytes).fold(1, u64::max);
        let batch = (frames.len() as u64 * BULK_BYTES / bytes.max(1)).min(MAX_BULK_BYTES / largest);
        let batch = batch.clamp(1, MAX_FRAMES_ASKED as u64);
        let ask =
            |peer: Peer, frames| async move { peer.call(&GetParts { frames, chains }, READ_TIMEOUT).await };
        let parts = self.gather(&frames, batch as usize, || BULK_PATIENCE, ask).await?;
        Ok(frames.iter().map(|frame| frame.hash).zip(parts).collect())
    }

    /// Log nodes read the archive on a client's behalf, each a few chains.
    async fn read_archived(
        &self,
        header: &RecordHeader,
        chains: ChainSet,
        source: Source,
    ) -> Result<Blocks, LogError> {
        let (mut groups, mut bytes) = (Vec::<ChainSet>::new(), 0);
        for chain in chains.iter() {
            match groups.last_mut() {
                Some(group) if bytes < ARCHIVE_BYTES => group.insert(chain),
                _ => {
                    groups.push(ChainSet::only(chain));
                    bytes = 0;
                }
            }
            bytes += header.blocks[chain.index()].bytes;
        }
        let slot = header.slot();
        let read = |(turn, chains): (usize, ChainSet)| async move {
            let bytes: u64 = chains.iter().map(|chain| header.blocks[chain.index()].bytes).sum();
            let timeout =
                ARCHIVE_TIMEOUT + Duration::from_secs(bytes.min(ARCHIVE_PAGE_BYTES) / SLOW_ARCHIVE_RATE);
            let mut blocks = vec![Vec::new(); chains.len()];
            for offset in (0..).step_by(ARCHIVE_PAGE_BYTES as usize) {
                let pieces = self
                    .read_archive_page(ReadArchive { slot, chains, offset, source }, turn, timeout)
                    .await?;
                blocks.iter_mut().zip(&pieces).for_each(|(block, piece)| block.extend_from_slice(piece));
                if pieces.iter().map(|piece| piece.len() as u64).sum::<u64>() < ARCHIVE_PAGE_BYTES {
                    break;
                }
            }
            let decode = |(chain, block): (Chain, Vec<u8>)| {
                Ok((chain, codec::decode(&block).map_err(|_| LogError::Corrupt)?))
            };
            chains.iter().zip(blocks).map(decode).collect::<Result<Blocks, LogError>>()
        };
        let groups: Vec<_> = stream::iter(groups).enumerate().map(read).buffered(8).try_collect().await?;
        Ok(groups.into_iter().flatten().collect())
    }

    async fn read_archive_page(
        &self,
        request: ReadArchive,
        turn: usize,
        timeout: Duration,
    ) -> Result<Vec<Bytes>, LogError> {
        for store in self.stores_from(self.0.stores.salt + turn) {
            match store.peer.call(&request, timeout).await {
                Ok(Ok(pieces)) => return Ok(pieces),
                // One archive's fault is not the node's.
                Ok(Err(_)) if request.source != Source::Any => {}
                _ => store.shun(),
            }
        }
        Err(LogError::Unavailable)
    }
}

/// A body that is not the one asked for counts as a failure of the node.
pub async fn ask_for_body(
    peer: &Peer,
    hash: FrameHash,
) -> Result<Result<Option<Body>, StoreError>, CallError> {
    let check = |packed| {
        let body = Body::unpack(packed).ok().filter(|body| body.frame.header.hash() == hash);
        body.ok_or_else(|| StoreError::Failed("it sent a damaged body".into()))
    };
    Ok(peer.call(&GetBody(hash), READ_TIMEOUT).await?.and_then(|packed| packed.map(check).transpose()))
}

async fn checked(header: Arc<RecordHeader>, chains: ChainSet, blocks: Blocks) -> Result<Record, LogError> {
    for chain in chains.iter() {
        let parts = blocks.get(&chain).ok_or(LogError::Corrupt)?;
        if digest(chain, parts).await != header.blocks[chain.index()].digest {
            return Err(LogError::Corrupt);
        }
    }
    Ok(Record { header, blocks })
}

/// Hashing a large block takes tens of milliseconds, so other tasks get turns meanwhile.
async fn digest(chain: Chain, parts: &[EncodedPart]) -> alloy_primitives::B256 {
    let (mut summary, mut next_turn) = (BlockSummary::default(), 0);
    for part in parts {
        if summary.bytes >= next_turn {
            next_turn = summary.bytes + (256 << 10);
            tokio::task::yield_now().await;
        }
        summary.add(&PartInfo {
            chain,
            hash: part.hash(),
            bytes: part.0.len() as u32,
            totals: Default::default(),
        });
    }
    summary.digest
}
