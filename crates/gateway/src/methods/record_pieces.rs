//! `flotilla_getRecordPiece`: a block of any size, at a bounded cost to the client's share of memory.
//!
//! Only a whole block can be checked against its header. So the gateway fetches it whole, in memory of its own, and
//! keeps it for the next pieces. It fetches one at a time from each [`Tier`], so a slow tier holds up no other.

use super::{Api, Reply};
use crate::{
    block::SlotHeader,
    clients::hold,
    error::RpcError,
    limits,
    message::Params,
    mirror::{Mirror, Source},
    render::Json,
};
use alloy_primitives::U64;
use bytes::Bytes;
use flotilla_protocol::{
    Chain, ChainSet, MAX_BLOCK_BYTES, RECORD_PIECE_BYTES, Record, RecordHash, codec,
    rpc::shard::{PIECE_BYTES, Piece},
};
use flotilla_view::{SizedCache, sized_cache};
use futures::TryFutureExt;
use tokio::{
    sync::Semaphore,
    task::spawn_blocking,
    time::{Instant, timeout_at},
};

const CACHED_BYTES: u64 = 256 << 20;

const _: () = {
    // The cache refuses an item that would nearly fill it.
    assert!(MAX_BLOCK_BYTES <= CACHED_BYTES / 10 * 9);
    // A read counts its bytes up to four times, and needs room to double. Several clients must fit at once.
    assert!(8 * RECORD_PIECE_BYTES <= limits::CLIENTS_BYTES / 8);
    assert!(PIECE_BYTES <= RECORD_PIECE_BYTES);
};

/// Where a block is read from.
#[derive(Clone, Copy)]
enum Tier {
    Ledger,
    Log,
    /// On a follower, its own store.
    Archive,
}

/// Encoded records that have one chain's block.
pub struct RecordFiles {
    cached: SizedCache<(RecordHash, Chain), Bytes>,
    /// By [`Tier`].
    turns: [Semaphore; 3],
}

impl Default for RecordFiles {
    fn default() -> Self {
        Self { cached: sized_cache(CACHED_BYTES), turns: [1; 3].map(Semaphore::new) }
    }
}

impl RecordFiles {
    async fn piece(
        &self,
        mirror: &Mirror,
        header: SlotHeader,
        chain: Chain,
        number: usize,
    ) -> Result<Piece, RpcError> {
        let latest_start = Instant::now() + limits::READ_TIMEOUT;
        let (slot, chains) = (header.slot(), ChainSet::only(chain));
        let anywhere = async {
            let found = mirror.record_within(slot, chains, |_| Ok(())).await?;
            Ok(found.filter(|(it, _)| it.header.hash() == header.hash).ok_or(RpcError::Superseded)?.0)
        };
        let fetch = async {
            if slot > mirror.ledger()?.stored_through() {
                return self.encode(Tier::Ledger, latest_start, anywhere).await;
            }
            if let Source::Cluster(log, _) = &mirror.source {
                let on_log = log.read_from_log(&header.record, chains).map_err(RpcError::unavailable);
                if let Ok(file) = self.encode(Tier::Log, latest_start, on_log).await {
                    return Ok(file);
                }
            }
            self.encode(Tier::Archive, latest_start, anywhere).await
        };
        let (file, _) = self.cached.get_or_insert_async(&(header.hash, chain), fetch).await?;
        let mut pieces = file.chunks(RECORD_PIECE_BYTES);
        let count = pieces.len();
        // A slice would keep the whole file in memory.
        Ok(Piece { bytes: Bytes::copy_from_slice(pieces.nth(number).ok_or_else(no_such_piece)?), count })
    }

    /// Runs `read` in the tier's turn. Gives its file, and the size of that.
    async fn encode(
        &self,
        tier: Tier,
        latest_start: Instant,
        read: impl Future<Output = Result<Record, RpcError>>,
    ) -> Result<(Bytes, usize), RpcError> {
        let turn = timeout_at(latest_start, self.turns[tier as usize].acquire()).await;
        let _turn = turn.ok().filter(|_| Instant::now() < latest_start).ok_or(RpcError::OVERLOADED)?;
        let record = read.await?;
        let file = spawn_blocking(move || codec::encode(&record).into_boxed_slice()).await?;
        let bytes = file.len();
        Ok((file.into(), bytes))
    }
}

impl Api {
    pub(super) async fn record_piece(&self, params: &Params<'_>) -> Reply {
        let (chain, number) = (self.chain_with_id(params.required(1)?)?, params.required::<U64>(2)?.to());
        let Some(header) = self.sealed_header(params).await? else { return Ok(Json::null()) };
        // The piece, and that in hex.
        hold(3 * RECORD_PIECE_BYTES)?;
        let (files, mirror, hash) = (self.record_files.clone(), self.mirror.clone(), header.hash);
        // It outlasts a request that times out, so that a later one finds the block however slow the archive is.
        let piece = tokio::spawn(async move { files.piece(&mirror, header, chain, number).await }).await??;
        self.workers.run(move || Ok(render_piece(hash, None, &piece))).await
    }
}

pub(super) fn no_such_piece() -> RpcError {
    RpcError::invalid_params("no such piece")
}

pub(super) fn render_piece(
    record: RecordHash,
    shards: Option<usize>,
    Piece { bytes, count }: &Piece,
) -> Json {
    let shards = shards.map_or(String::new(), |shards| format!(r#""shards":"{shards:#x}","#));
    let start = format!(r#"{{"hash":"{record}",{shards}"pieces":"{count:#x}","bytes":"#);
    Json::long_data(bytes).enclosed(&[&start], "}")
}
