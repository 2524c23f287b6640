//! Samples one gateway's answers throughout a run: state at every level, statuses, and the probes' marks.

use super::{Shared, watch::Observer};
use crate::{
    contracts::{Contract, balance_slot, lookCall},
    history::{GatewayId, Head, HistoryError, Item, Level, ProbeRead, Query, StateRead, StatusPoll},
    workload::Pool,
};
use alloy_primitives::{Bytes, U64, U256};
use alloy_sol_types::SolCall;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IteratorRandom};
use serde_json::{Value, json};
use std::time::Duration;

const INTERVAL: Duration = Duration::from_millis(50);
const STATE_READS_PER_ROUND: usize = 3;

struct Reader<'a> {
    observer: Observer<'a>,
    random: Xoshiro256PlusPlus,
    /// As of the end of the last round.
    head: Option<Head>,
}

pub fn sample(shared: &Shared, gateway: GatewayId) -> Result<(), HistoryError> {
    let random = Xoshiro256PlusPlus::seed_from_u64(shared.header.origin_unix_us ^ u64::from(gateway));
    let mut reader = Reader { observer: Observer::new(shared, gateway), random, head: None };
    while shared.pause(INTERVAL) {
        let items = reader.round();
        reader.observer.record(items)?;
    }
    reader.observer.flush()
}

impl Reader<'_> {
    fn round(&mut self) -> Vec<Item> {
        let mut items: Vec<Item> =
            (0..STATE_READS_PER_ROUND).map_while(|_| self.state()).map(Item::Read).collect();
        items.extend(self.probe().map(Item::Probe));
        items.extend(self.status().map(Item::Status));
        // The judge needs the head to know which numbered slots were sealed.
        self.head = self.observer.head();
        items.extend(self.head.map(Item::Head));
        items
    }

    /// Numbered slots range from two before the newest final one to the newest sealed one.
    fn level(&mut self) -> (Level, Value) {
        match (self.random.random_range(0..4), self.head) {
            (0, _) => (Level::Finalized, json!("finalized")),
            (1, Some(head)) => {
                let slot =
                    self.random.random_range(head.finalized.min(head.sealed).saturating_sub(2)..=head.sealed);
                (Level::Slot(slot), json!(U64::from(slot)))
            }
            _ => (Level::Latest, json!("latest")),
        }
    }

    fn state(&mut self) -> Option<StateRead> {
        let shared = self.observer.shared;
        let population = &shared.traffic.population;
        let (_, sample) = shared.samples.pick(self.random.random())?;
        let declared = sample.declared.iter().choose(&mut self.random)?;
        let token = Contract::Token(0).address();
        let (chain, query) = match self.random.random_range(0..6) {
            0 => (sample.home, Query::Nonce(sample.signer)),
            1 => (declared, Query::Balance(sample.signer)),
            2 => (declared, Query::Balance(Contract::Fees.address())),
            3 => (sample.home, Query::Storage(token, balance_slot(sample.signer))),
            4 => {
                let pool = population
                    .pools
                    .iter()
                    .choose(&mut self.random)
                    .copied()
                    .unwrap_or(Pool::ordinary(declared));
                (pool.chain, Query::Storage(token, balance_slot(pool.address(population.uniswap))))
            }
            _ => {
                let slot = self.random.random_range(0..=population.cold_keys);
                (declared, Query::Storage(Contract::Vault.address(), U256::from(slot)))
            }
        };
        let (level, block) = self.level();
        let (method, params) = match query {
            Query::Balance(account) => ("eth_getBalance", json!([account, block])),
            Query::Nonce(account) => ("eth_getTransactionCount", json!([account, block])),
            Query::Storage(account, slot) => ("eth_getStorageAt", json!([account, slot, block])),
        };
        let (asked, value) = self.observer.ask(Some(chain), method, params)?;
        Some(StateRead { asked, level, chain, query, value })
    }

    fn probe(&mut self) -> Option<ProbeRead> {
        let shared = self.observer.shared;
        let chains = shared.traffic.population.all_chains();
        let (id, _) = shared.probes.pick(self.random.random())?;
        let look = lookCall {
            id: shared.probe_mark(id),
            firstChainId: U256::from(shared.traffic.population.chain_ids.base + 1),
            count: U256::from(chains.len()),
        };
        let call = json!({"to": Contract::Probe.address(), "data": Bytes::from(look.abi_encode())});
        let (level, block) = self.level();
        let from = chains.iter().choose(&mut self.random);
        let (asked, output) = self.observer.ask::<Bytes>(from, "eth_call", json!([call, block]))?;
        let seen = lookCall::abi_decode_returns(&output).ok()?;
        let marked = chains.iter().filter(|chain| seen.marked.bit(chain.index())).collect();
        Some(ProbeRead { asked, level, id, marked, total: seen.total })
    }

    fn status(&mut self) -> Option<StatusPoll> {
        let (id, sample) = self.observer.shared.samples.pick(self.random.random())?;
        self.observer.status(id, &sample)
    }
}
