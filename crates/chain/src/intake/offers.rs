//! The extracts that a reader keeps for the other holders of its chains.

use crate::service::Reply;
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_net::Router;
use flotilla_protocol::{RecordHash, Shard, Slot, cluster::Role, codec, request, rpc::shard::ShardError};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, time::Duration};
use tokio::{sync::watch, time::timeout};

/// A holder that is further behind its reader reads the log.
const KEPT_SLOTS: Slot = 4;
const MOST_BYTES: usize = flotilla_protocol::MAX_MESSAGE_BYTES / 2;

#[derive(Clone, Serialize, Deserialize)]
pub struct GetExtracts {
    pub slot: Slot,
    pub record: RecordHash,
    /// Of one chain.
    pub shards: Vec<Shard>,
    /// How long the reader may take to get to them.
    pub wait: Duration,
    pub hashes_only: bool,
}
request!(GetExtracts, "chain.extracts", Reply<Vec<Offer>>, bulk);

/// An encoded extract, and its hash.
pub type Offer = (Bytes, B256);

/// A block's record, and the offer for each of its shards.
type OfBlock = (RecordHash, BTreeMap<Shard, Offer>);

#[derive(Clone, Default)]
pub struct Offers(watch::Sender<BTreeMap<(Slot, flotilla_protocol::Chain), OfBlock>>);

impl Offers {
    /// Adds those of one block.
    pub fn add(&self, slot: Slot, record: RecordHash, extracts: impl Iterator<Item = (Shard, Bytes)>) {
        let hashed = |(shard, bytes): (Shard, Bytes)| (shard, (bytes.clone(), codec::hash_bytes(&bytes)));
        let offers = BTreeMap::from_iter(extracts.map(hashed));
        let chain = offers.keys().next().expect("a chain has shards").chain;
        self.0.send_modify(|kept| {
            kept.retain(|(older, _), _| older + KEPT_SLOTS > slot);
            kept.insert((slot, chain), (record, offers));
        });
    }

    pub fn add_route(self, router: Router) -> Router {
        router.route_role(Role::Chain, move |_, request| self.clone().answer(request))
    }

    async fn answer(
        self,
        GetExtracts { slot, record, shards, wait, hashes_only }: GetExtracts,
    ) -> Reply<Vec<Offer>> {
        let (mut kept, chain) = (self.0.subscribe(), shards.first().ok_or(ShardError::NotHeld)?.chain);
        let is_it = |block: &&OfBlock| block.0 == record;
        let is_settled = |kept: &BTreeMap<_, OfBlock>| {
            kept.get(&(slot, chain)).filter(is_it).is_some()
                || kept.keys().any(|(later, _)| *later >= slot + KEPT_SLOTS)
        };
        let Ok(Ok(kept)) = timeout(wait, kept.wait_for(is_settled)).await else {
            return Err(ShardError::Behind);
        };
        let (_, offers) =
            kept.get(&(slot, chain)).filter(is_it).ok_or(ShardError::Pruned { oldest: slot + 1 })?;
        let offer = |shard| {
            let (bytes, hash) = offers.get(shard).ok_or(ShardError::NotHeld)?;
            Ok((if hashes_only { Bytes::new() } else { bytes.clone() }, *hash))
        };
        let offers: Vec<Offer> = shards.iter().map(offer).collect::<Reply<_>>()?;
        let bytes: usize = offers.iter().map(|(bytes, _)| bytes.len()).sum();
        if bytes > MOST_BYTES { Err(ShardError::TooLarge) } else { Ok(offers) }
    }
}
