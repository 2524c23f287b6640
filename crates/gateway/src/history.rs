//! Serves reads from a local store of final history, with no cluster and no keys.
//!
//! Its ledger holds no slots, so every read goes to the store. The slot after the newest counts as open and empty.

use crate::{
    Error, Need, SlotPayments, clients::Quotas, methods::Api, mirror::Mirror, rpc, workers::Workers,
};
use alloy_primitives::{Address, B256, TxHash, U256};
use flotilla_protocol::{
    Chain, ChainRoots, ChainSet, Key, Params, RecordHeader, Slot, Value,
    rpc::shard::{Sighting, Sought, StoredPart},
};
use serde::{Deserialize, Serialize};
use std::{convert::Infallible, ops::RangeInclusive, sync::Arc, time::Instant};
use tokio::{net::TcpListener, sync::watch};

pub type HistoryError = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Serialize, Deserialize)]
pub struct FinalHeader {
    pub record: Arc<RecordHeader>,
    /// By chain index. Genesis has none.
    pub roots: Option<Arc<[ChainRoots]>>,
}

/// A transaction in one chain's block.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    pub hash: TxHash,
    pub chain: Chain,
    pub slot: Slot,
    pub frame: u32,
    pub rank: u32,
}

/// Which blocks a log filter may match.
pub struct LogSearch {
    pub chains: ChainSet,
    /// There is at least one, and none is genesis.
    pub slots: RangeInclusive<Slot>,
    /// For a log's address and then each of its topics, the words that it may be, in order. None means any.
    pub words: Vec<Vec<B256>>,
    /// The answer has no more slots than this, which is not zero.
    pub most: usize,
}

/// The answer to a [`LogSearch`] for its slots up to `through`, which are at least one. No other block of those matches.
#[derive(Debug, PartialEq, Eq)]
pub struct Candidates {
    /// In order.
    pub blocks: Vec<(Slot, ChainSet)>,
    pub through: Slot,
}

/// Coin or an ERC-20 token that went from one address to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payment {
    pub chain: Chain,
    pub transaction: TxHash,
    /// Its place among the transaction's payments on that chain.
    pub index: u32,
    /// `None` for the coin.
    pub token: Option<Address>,
    pub from: Address,
    pub to: Address,
    pub value: U256,
}

/// What a [`History`] knows of itself.
#[derive(Clone, Copy, Default)]
pub struct Freshness {
    /// The last moment of which it is known to have every final slot.
    pub current_at: Option<Instant>,
    /// A restore may have given up slots that it has announced.
    pub is_in_doubt: bool,
}

/// Its methods may block. They are asked only about its chains, and about slots that it has announced.
pub trait History: Send + Sync + 'static {
    fn chains(&self) -> ChainSet;
    /// This one must not block.
    fn freshness(&self) -> Freshness;
    fn header(&self, slot: Slot) -> Result<Option<FinalHeader>, HistoryError>;
    fn parts(
        &self,
        chain: Chain,
        slot: Slot,
        frames: RangeInclusive<u32>,
    ) -> Result<Vec<StoredPart>, HistoryError>;
    /// As the slot left it.
    fn value(&self, chain: Chain, key: &Key, slot: Slot) -> Result<Value, HistoryError>;
    /// The whole chain's witness for a block that would only read these keys, after the slot.
    fn prove(&self, chain: Chain, keys: &[Key], slot: Slot) -> Result<Vec<u8>, HistoryError>;
    fn locate(&self, sought: Sought) -> Result<Sighting, HistoryError>;
    /// An address's transactions from the place of `first` on: newest first, and then by chain.
    fn listings(&self, address: Address, first: &Listing, most: usize) -> Result<Vec<Listing>, HistoryError>;
    /// `None` if no index helps with the first of those slots, so that its blocks must be read.
    fn candidates(&self, _: &LogSearch) -> Result<Option<Candidates>, HistoryError> {
        Ok(None)
    }
    /// On all its chains, as a [`PaymentCache`](crate::PaymentCache) gives them.
    fn payments(&self, slot: Slot, need: Need) -> Result<Option<Arc<SlotPayments>>, HistoryError>;
}

/// `newest` announces each slot once it is stored. Reads fail until slot 1 is. Returns when its sender is dropped.
pub async fn serve_history(
    listener: TcpListener,
    params: Params,
    history: Arc<dyn History>,
    mut newest: watch::Receiver<Arc<RecordHeader>>,
    threads: usize,
    quotas: flotilla_protocol::Quotas,
) -> Result<(), Error> {
    let (mirror, workers) = (Arc::new(Mirror::of_history(params, history)), Workers::start(threads));
    let quotas = Quotas::new(quotas);
    let api = Arc::new(Api::new(mirror.clone(), None, workers.map_err(Error::Threads)?, None, quotas));
    let follow = async {
        while newest.changed().await.is_ok() {
            mirror.advance(newest.borrow_and_update().clone());
        }
    };
    let never: Infallible = tokio::select! {
        () = follow => return Ok(()),
        never = rpc::serve_on(listener, Default::default(), rpc::clients(), api.clone()) => never,
        never = api.run() => never,
    };
    match never {}
}
