//! Blocks, transactions, receipts and fee history.

use super::{Api, Reply, logs::HEADER_BYTES};
use crate::{
    block::{Block, Placed, PlacedPart, Stage},
    clients::{Charge, Connection, hold},
    error::RpcError,
    ledger::Ledger,
    limits,
    message::Params,
    render::{self, Array, Contents, Json},
};
use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{B256, TxHash, U64};
use flotilla_protocol::{Chain, EntryKind, EntryOutline, Totals};
use flotilla_view::SizedCache;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use std::sync::Arc;

const MOST_PERCENTILES: usize = 100;
/// A fee history fetches its headers in this many rounds at most.
const HEADER_ROUNDS: u64 = 16;

/// Sealed blocks as JSON, by hash, whether the state root is still to come, and how much is shown. Wallets ask for the
/// latest block before every send, and a busy one takes milliseconds.
pub type Rendered = SizedCache<(B256, bool, Contents), Arc<Json>>;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct FeeHistory<'a> {
    oldest_block: U64,
    base_fee_per_gas: Vec<U64>,
    gas_used_ratio: Vec<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    reward: Option<Vec<&'a [U64]>>,
}

fn copy_of(cached: &Json, charge: &mut Charge) -> Reply {
    charge.try_grow(cached.len()).map(|()| cached.clone())
}

pub(super) fn fee_history_count(params: &Params) -> Result<u64, RpcError> {
    Ok(params.required::<U64>(0)?.to::<u64>().min(limits::FEE_HISTORY_BLOCKS))
}

/// How many headers a fee history of `count` blocks fetches at once. It counts as that many reads.
pub(super) fn headers_at_once(count: u64) -> u32 {
    count.div_ceil(HEADER_ROUNDS).max(1) as u32
}

impl Api {
    pub(super) async fn block_number(&self) -> Reply {
        Ok(Json::quantity(self.mirror.number(self.mirror.resolve(BlockNumberOrTag::Latest).await?)))
    }

    pub(super) async fn block(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let contents = if params.or_default(1)? { Contents::Transactions } else { Contents::Hashes };
        match self.mirror.block_by_id(chain, params.required(0)?).await? {
            Some(block) => self.render_block(block, contents).await,
            None => Ok(Json::null()),
        }
    }

    pub(super) async fn header(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let id: BlockId = params.required(0)?;
        match self.mirror.block_by_id(chain, id).await?.filter(|_| !id.is_pending()) {
            Some(block) => self.render_block(block, Contents::HeaderOnly).await,
            None => Ok(Json::null()),
        }
    }

    pub(super) async fn render_block(&self, block: Block, contents: Contents) -> Reply {
        let (header, params) = (&block.header, self.mirror.params.clone());
        let (key, stage) =
            ((header.block(block.chain).hash, header.awaits_own_roots(), contents), header.stage);
        let (cache, mut charge) = (self.rendered.clone(), Connection::current().charge(0));
        if let Some((json, _)) = cache.get(&key).filter(|_| stage != Stage::Open) {
            return copy_of(&json, &mut charge);
        }
        let block = self.mirror.with_state_root(block).await?;
        let render = move || {
            let mut render = || render::block(&block, &params, contents, |bytes| charge.try_grow(bytes));
            if stage == Stage::Open {
                return render();
            }
            // Other requests wait for this one only while it runs, and never while it waits for its client's turn.
            let sized = || render().map(Arc::new).map(|json| (json.clone(), json.len()));
            let (json, _) = cache.get_or_insert_with(&key, sized)?;
            // It is shared unless it was too large for the cache.
            Arc::try_unwrap(json).or_else(|json| copy_of(&json, &mut charge))
        };
        self.workers.reply(render).await
    }

    pub(super) async fn block_receipts(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let Some(block) = self.mirror.block_by_id(chain, params.required(0)?).await? else {
            return Ok(Json::null());
        };
        let mut charge = Connection::current().charge(0);
        let render = move || {
            let mut receipts = Array::new();
            block.try_for_each_listed(|transaction| {
                charge.try_grow(render::receipt_bytes(&transaction))?;
                receipts.push(render::receipt(&transaction));
                Ok::<_, RpcError>(())
            })?;
            Ok(receipts.finish())
        };
        self.workers.reply(render).await
    }

    pub(super) async fn count_in_block(
        &self,
        chain: Chain,
        params: &Params<'_>,
        count: fn(Totals) -> u64,
    ) -> Reply {
        let block = self.mirror.block_by_id(chain, params.required(0)?).await?;
        Ok(block.map_or_else(Json::null, |block| Json::quantity(count(block.header.totals(chain)))))
    }

    pub(super) async fn transaction_at(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let index: u64 = params.required::<U64>(1)?.to();
        let block = self.mirror.block_by_id(chain, params.required(0)?).await?;
        let Some(block) = block else { return Ok(Json::null()) };
        let find = move || {
            let stored = block.parts.iter().rfind(|stored| stored.before.listed <= index);
            let part = stored.map(|stored| PlacedPart::decode(block.header.block(chain), stored));
            let is_it =
                |entry: &EntryOutline, before: Totals| entry.totals.listed > 0 && before.listed == index;
            let found = part.transpose()?.and_then(|part| part.select(is_it).next()).transpose()?;
            Ok(Json::of(&found.as_ref().map(render::placed_transaction)))
        };
        self.workers.reply(find).await
    }

    /// After a `null`, ethers takes any transaction with the same sender and nonce for a replacement, whatever its key.
    /// For one with no key it stops sooner, at the account's nonce, which waits for the redo. viem gives up on errors.
    async fn executed(&self, chain: Chain, hash: TxHash) -> Result<Option<Placed>, RpcError> {
        self.mirror.catch_up().await?;
        match self.mirror.unless_owed(chain, hash, Ledger::awaits_redo).await {
            Err(RpcError::TransactionOwed) => {
                // If the redo has just ended, the read starts again.
                let owed = self.mirror.ledger()?.owed_nonces().ok_or(RpcError::TransactionOwed)?;
                let is_keyed = self.workers.run(move || Ok(owed.is_keyed(chain, &hash))).await?;
                if is_keyed { Err(RpcError::TransactionOwed) } else { Ok(None) }
            }
            found => found,
        }
    }

    /// Waiting for the redo takes no turn among the reads. `None` leaves the answer to [`Self::receipt`].
    pub(super) async fn revised_entry(&self, url: Option<Chain>, params: Option<&str>) -> Option<Placed> {
        let hash = Params::parse(params).and_then(|params| params.at_most(1).and(params.required(0)));
        let entry = self.mirror.revised_entry(hash.ok()?).await?;
        url.is_none_or(|chain| chain == entry.block().chain).then_some(entry)
    }

    pub(super) async fn receipt(&self, url: Option<Chain>, params: &Params<'_>) -> Reply {
        let hash = params.required(0)?;
        self.mirror.catch_up().await?;
        let transaction = match url {
            Some(chain) => self.mirror.transaction(chain, hash).await?,
            None => self.mirror.transaction_at_home(hash).await?,
        };
        let Some(entry) = transaction else { return Ok(Json::null()) };
        self.render_receipt(&Connection::current(), entry).await
    }

    pub(super) async fn transaction(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let executed = self.executed(chain, params.required(0)?).await?;
        Ok(Json::of(&executed.as_ref().map(render::placed_transaction)))
    }

    pub(super) async fn raw_transaction(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let executed = self.executed(chain, params.required(0)?).await?;
        Ok(match executed.as_ref().map(|executed| &executed.entry().kind) {
            Some(EntryKind::Home { raw, .. }) => Json::of(raw),
            _ => Json::null(),
        })
    }

    /// Order is first come, first served, so the reward worth paying is zero.
    pub(super) async fn fee_history(&self, chain: Chain, params: &Params<'_>) -> Reply {
        let (count, newest) = (fee_history_count(params)?, params.required(1)?);
        let percentiles: Vec<f64> = params.or_default(2)?;
        if percentiles.len() > MOST_PERCENTILES
            || !percentiles.is_sorted()
            || percentiles.iter().any(|percentile| !(0.0..=100.0).contains(percentile))
        {
            return Err(RpcError::invalid_params("invalid reward percentile"));
        }
        let tag = if newest == BlockNumberOrTag::Pending { BlockNumberOrTag::Latest } else { newest };
        let newest = self.mirror.resolve_sealed(tag).await?;
        if newest > self.mirror.slot_of(BlockNumberOrTag::Pending)? {
            return Err(RpcError::invalid_params("request beyond head block"));
        }
        let count = count.min(newest + 1);
        let oldest = newest + 1 - count;
        let network = &self.mirror.params;
        let ratio = |slot| async move {
            let header = self.mirror.header(slot).await?.filter(|header| header.stage != Stage::Open);
            let header = header.ok_or(RpcError::Superseded)?;
            let settings = network.settings_in(&header.record.env);
            let ratio = header.totals(chain).gas_used as f64 / settings.slot_gas_limit as f64;
            Ok::<_, RpcError>((ratio, U64::from(settings.base_fee)))
        };
        let at_once = headers_at_once(count) as usize;
        hold(at_once * HEADER_BYTES)?;
        let ratios = stream::iter(oldest..=newest).map(ratio).buffered(at_once);
        let (ratios, mut base_fees): (Vec<f64>, Vec<U64>) = ratios.try_collect().await?;
        // Clients take the last one for what a new transaction must offer.
        base_fees.push(U64::from(match self.mirror.header(newest + 1).await? {
            Some(next) if next.stage != Stage::Open => network.settings_in(&next.record.env).base_fee,
            _ => self.mirror.gas_price().await?,
        }));
        let oldest = self.mirror.number(oldest);
        let render = move || {
            let rewards = vec![U64::ZERO; percentiles.len()];
            Ok(Json::of(&FeeHistory {
                oldest_block: U64::from(oldest),
                base_fee_per_gas: base_fees,
                reward: (!rewards.is_empty()).then(|| vec![&rewards[..]; ratios.len()]),
                gas_used_ratio: ratios,
            }))
        };
        self.workers.reply(render).await
    }
}
