//! Follows one gateway's head, and fetches each slot that it shows as final.

use super::{
    Shared,
    http::{Http, RpcFailure},
    shared::FinalSlot,
    wire::{SlotInfo, TxStatus},
};
use crate::{
    history::{Asked, Finality, GatewayId, Head, HistoryError, Item, SendId, StatusPoll},
    traffic::Signed,
};
use alloy_primitives::U64;
use flotilla_protocol::{Chain, Slot};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(50);
/// Small blocks are slow to read back, and hardly compress.
const ITEMS_PER_BLOCK: usize = 128;
const TIMEOUT: Duration = Duration::from_secs(3);

/// Asks one gateway, and notes when.
pub struct Observer<'a> {
    pub shared: &'a Shared,
    gateway: GatewayId,
    http: Http,
    unwritten: Vec<Item>,
}

impl<'a> Observer<'a> {
    pub fn new(shared: &'a Shared, gateway: GatewayId) -> Self {
        let http = Http::new(&shared.header.gateways[usize::from(gateway)], TIMEOUT);
        Self { shared, gateway, http, unwritten: Vec::new() }
    }

    pub fn record(&mut self, items: Vec<Item>) -> Result<(), HistoryError> {
        self.unwritten.extend(items);
        if self.unwritten.len() < ITEMS_PER_BLOCK { Ok(()) } else { self.flush() }
    }

    pub fn flush(&mut self) -> Result<(), HistoryError> {
        self.shared.history.write(&std::mem::take(&mut self.unwritten))
    }

    /// A failure is no answer, and so promises nothing.
    pub fn ask<T: DeserializeOwned>(
        &self,
        chain: Option<Chain>,
        method: &str,
        params: Value,
    ) -> Option<(Asked, T)> {
        let (asked, answer) = self.try_ask(chain, method, params);
        Some((asked, answer.inspect_err(|error| tracing::debug!(method, %error, "a read failed")).ok()?))
    }

    pub fn try_ask<T: DeserializeOwned>(
        &self,
        chain: Option<Chain>,
        method: &str,
        params: Value,
    ) -> (Asked, Result<T, RpcFailure>) {
        let start = self.shared.now();
        let answer = self.http.call(chain, method, params);
        (Asked { gateway: self.gateway, start, end: self.shared.now() }, answer)
    }

    pub fn status(&self, id: SendId, signed: &Signed) -> Option<StatusPoll> {
        let (asked, TxStatus { state, slot, chains, revisions, .. }) =
            self.ask(Some(signed.home), "flotilla_getTransactionStatus", json!([signed.hash]))?;
        let ids = self.shared.traffic.population.chain_ids;
        let chains = chains.into_iter().filter_map(|id| Chain::from_id(id, ids)).collect();
        Some(StatusPoll { asked, id, state, slot, chains, revisions })
    }

    pub fn head(&self) -> Option<Head> {
        self.head_and_genesis().map(|(head, _)| head)
    }

    fn head_and_genesis(&self) -> Option<(Head, Slot)> {
        let (asked, status) = self.ask::<super::wire::Status>(None, "flotilla_getStatus", json!([]))?;
        let (sealed, verified, finalized) = (status.sealed_slot, status.verified_slot, status.final_slot);
        Some((Head { asked, branch: status.branch, sealed, verified, finalized }, status.first_block))
    }

    fn finality(&self, slot: Slot) -> Option<Finality> {
        let (asked, info) = self.ask::<SlotInfo>(None, "flotilla_getSlot", json!([U64::from(slot)]))?;
        let summary = FinalSlot {
            branch: info.branch.to(),
            transactions: info.transactions.to(),
            bytes: info.record_bytes.to(),
        };
        self.shared.finals.lock().entry(slot).or_insert(summary);
        let blocks = info.blocks.iter().map(|block| (block.hash, block.state_root.unwrap_or_default()));
        Some(Finality { asked, slot, record: info.hash, blocks: blocks.collect() })
    }
}

pub fn watch(shared: &Shared, gateway: GatewayId) -> Result<(), HistoryError> {
    let mut observer = Observer::new(shared, gateway);
    // A reorg can take the run's transactions back to slots that were sealed before it began.
    let mut next = shared.header.first_slot.saturating_sub(flotilla_protocol::FINALITY_DEPTH);
    let mut priced = None;
    while shared.pause(INTERVAL) {
        let Some((head, genesis)) = observer.head_and_genesis() else { continue };
        next = next.max(genesis + 1);
        let finalities =
            (next..=head.finalized).map_while(|slot| observer.finality(slot)).map(Item::Finality);
        let items: Vec<Item> = [Item::Head(head)].into_iter().chain(finalities).collect();
        next += items.len() as u64 - 1;
        if priced.replace(head.sealed) != Some(head.sealed)
            && let Some((_, price)) = observer.ask::<U64>(Chain::new(1), "eth_gasPrice", json!([]))
        {
            shared.traffic.base_fee.store(price.to(), std::sync::atomic::Ordering::Relaxed);
        }
        observer.record(items)?;
    }
    observer.flush()
}
