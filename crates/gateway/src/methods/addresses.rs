//! `flotilla_getTransactionsByAddress`, which only a follower or a history server has the index for.

use super::{Api, Reply};
use crate::{
    error::RpcError,
    history::Listing,
    limits,
    message::Params,
    mirror::{Claim, Source},
    render::Json,
};
use alloy_primitives::{Bytes, TxHash, U64};
use flotilla_protocol::{Chain, ChainSet, codec};
use serde::Deserialize;
use serde_json::json;

pub const METHOD: &str = "flotilla_getTransactionsByAddress";
const DEFAULT_LIMIT: usize = 100;

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields)]
struct Options {
    /// The first listing of the next page.
    cursor: Option<Bytes>,
    limit: Option<U64>,
}

impl Api {
    pub(super) async fn transactions_by_address(&self, url: Option<Chain>, params: &Params<'_>) -> Reply {
        let Source::Local(local) = &self.mirror.source else {
            return Err(RpcError::MethodNotFound(
                METHOD.into(),
                ": ask a node that runs `flotilla history` or `flotilla follow`",
            ));
        };
        if url.is_some() {
            return Err(RpcError::InvalidRequest("this method covers every chain: use /any".into()));
        }
        let (address, Options { cursor, limit }) = (params.required(0)?, params.or_default(1)?);
        let limit = limit.map_or(DEFAULT_LIMIT, |limit| limit.saturating_to());
        if !(1..=limits::LISTINGS).contains(&limit) {
            return Err(RpcError::InvalidParams(format!("`limit` must be from 1 to {}", limits::LISTINGS)));
        }
        if cursor.is_none() {
            self.mirror.source.check(Claim::Present)?;
        }
        let slot = self.mirror.ledger()?.heights().finalized;
        let first = match cursor {
            Some(cursor) => codec::decode(&cursor).ok(),
            None => Chain::new(1).map(|chain| Listing {
                hash: TxHash::ZERO,
                chain,
                slot,
                frame: u32::MAX,
                rank: u32::MAX,
            }),
        };
        let first = first.ok_or_else(|| RpcError::invalid_params("the cursor is damaged"))?;
        if first.slot > slot {
            return Err(RpcError::unavailable("the cursor is ahead: this node lacks its block"));
        }
        let mut page =
            local.read(ChainSet::EMPTY, move |history| history.listings(address, &first, limit + 1)).await?;
        let cursor = page.get(limit).map(|next| Bytes::from(codec::encode(next)));
        page.truncate(limit);
        let item = |Listing { hash, chain, slot, .. }| json!({ "hash": hash, "chainId": U64::from(chain.id(self.chain_ids())), "blockNumber": U64::from(self.mirror.number(slot)) });
        Ok(Json::of(&json!({ "transactions": Vec::from_iter(page.into_iter().map(item)), "cursor": cursor })))
    }
}
