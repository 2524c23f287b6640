//! Gives the same transactions to the parallel and the serial engine, and compares all that they say.

#[path = "overlap.rs"]
mod overlap;

use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::{
    Encodable2718,
    eip2930::{AccessList, AccessListItem},
};
use alloy_primitives::{Address, B256, Signature, TxKind, U256, keccak256};
use flotilla_engine::{Engine, Forecasts, LeftOut, Limits, Options, Outcome};
use flotilla_machine::{Env, MemoryState};
use flotilla_protocol::{
    Account, Batch, Chain, ChainIds, EntryKind, Grouped, Key, Params, Part, RecordHeader, SYSTEM_ADDRESS,
    SlotEnv, StateReader, Totals, Transaction, Value, genesis::Genesis, naming_nonce_key, weight,
};
use overlap::overlap;
use std::{
    collections::{HashMap, HashSet},
    num::NonZeroUsize,
    sync::Arc,
    time::Duration,
};

pub const CHAINS: [Chain; 3] = [Chain::new(1).unwrap(), Chain::new(2).unwrap(), Chain::new(3).unwrap()];

/// Random networks use nonce keys from this seed on.
pub const KEYED_SEEDS: u64 = 1 << 32;

pub struct Duel {
    pub parallel: Engine,
    pub serial: Engine,
    pub slot: SlotEnv,
    pub state: MemoryState,
    /// Whether the parallel engine takes each frame as two calls, and drafts the second before the first commits.
    pub drafts_ahead: bool,
    /// Whether it gives most transactions one of three nonce keys.
    pub uses_keys: bool,
    nonces: HashMap<(Chain, Address, B256), u64>,
    signatures: u64,
}

/// A state that holds only the keys which have been fetched.
pub struct Cache<'a, S>(pub &'a S, pub &'a HashSet<(Chain, Key)>);

impl<S: StateReader> StateReader for Cache<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0.get(chain, key).filter(|_| self.1.contains(&(chain, *key)))
    }
}

fn params() -> Params {
    Params { chains: CHAINS.len() as u8, base_fee: 7, ..Params::default() }
}

/// An engine that traces every path at first sight.
pub fn eager(params: &Params) -> Engine {
    Engine::parallel(params.clone(), eagerly()).unwrap()
}

pub fn eagerly() -> Options {
    Options { patience: 0, ..Options::new(NonZeroUsize::new(3).unwrap()) }
}

/// Runs `body` on a thread of its own. A rayon worker that waited for an engine itself would meanwhile start
/// other jobs, each with another engine, without limit.
pub fn apart<T: Send>(body: impl FnOnce() -> T + Send) -> T {
    std::thread::scope(|scope| scope.spawn(body).join())
        .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
}

pub fn user(number: u8) -> Address {
    Address::repeat_byte(0xa0 + number)
}

pub fn call(home: Chain, to: Address, input: Vec<u8>) -> TxEip1559 {
    TxEip1559 {
        chain_id: home.id(ChainIds::TEST),
        gas_limit: 900_000,
        max_fee_per_gas: 100,
        max_priority_fee_per_gas: 2,
        to: TxKind::Call(to),
        input: input.into(),
        ..TxEip1559::default()
    }
}

pub fn declare(chains: &[Chain]) -> AccessList {
    let storage_keys = chains.iter().map(|chain| U256::from(chain.id(ChainIds::TEST)).into()).collect();
    AccessList(vec![AccessListItem { address: SYSTEM_ADDRESS, storage_keys }])
}

/// Engines trust the signer that they are given, so the signature only has to make the hash unique.
pub fn signed(signer: Address, tx: TxEip1559) -> Arc<Transaction> {
    let signature = Signature::new(signer.into_word().into(), U256::ONE, false);
    let raw = TxEnvelope::from(tx.into_signed(signature)).encoded_2718();
    Arc::new(Transaction::with_signer(raw.into(), signer, ChainIds::TEST).unwrap())
}

/// The first thing on which two outcomes differ.
pub fn difference(parallel: &Outcome, serial: &Outcome) -> Option<String> {
    let mut pairs = parallel.batch.transactions.iter().zip(&serial.batch.transactions);
    if let Some((parallel, serial)) = pairs.find(|(parallel, serial)| parallel != serial) {
        return Some(format!("parallel: {:#?}\nserial: {:#?}", parallel.to_executed(), serial.to_executed()));
    }
    if parallel.left_out != serial.left_out {
        return Some(format!("left out: {:?}\nserial: {:?}", parallel.left_out, serial.left_out));
    }
    let [ours, theirs] = [parallel, serial].map(|outcome| &outcome.batch);
    if ours != theirs {
        return Some(format!("changes: {:?}\nserial: {:?}", ours.changes, theirs.changes));
    }
    let expected = Vec::from_iter(theirs.clone().into_parts(3).into_iter().map(|part| (part.totals(), part)));
    let (unpacked, _) = published(ours);
    (unpacked != expected).then(|| format!("unpacked: {unpacked:?}\nserial: {expected:?}"))
}

/// Encodes a batch as a builder does, and unpacks it as any reader does. Also gives its size.
fn published(batch: &Batch) -> (Vec<(Totals, Part)>, u64) {
    let grouped = Grouped::new(batch.clone(), 3);
    let parts = Vec::from_iter(grouped.chains().iter().map(|chain| grouped.encode(chain)));
    let unpacked = parts.iter().map(|(info, part)| (info.totals, part.decode().unwrap()));
    (unpacked.collect(), parts.iter().map(|(info, _)| u64::from(info.bytes)).sum())
}

/// What a reader counts against its limit on a part.
pub fn unpacked_bytes(Part { changes, entries, .. }: &Part) -> u64 {
    let mut items = entries.len() + changes.keys().count();
    let mut bytes: usize = changes.writes.iter().map(|(_, value)| value.as_code().len()).sum();
    for entry in entries {
        if let EntryKind::Home { raw, output, .. } = &entry.kind {
            bytes += raw.len() + output.len();
        }
        for log in &entry.logs {
            (items, bytes) = (items + 1 + log.topics.len(), bytes + log.data.len());
        }
        for call in &entry.calls {
            items += 1 + call.effects.reads.len() + call.effects.writes.len();
            bytes += call.request.input.len() + call.response.output.len();
        }
    }
    (bytes + 32 * items) as u64
}

/// `state` must have the batch's changes.
fn assert_load_covers_parts(Outcome { batch, load, .. }: &Outcome, state: &MemoryState) {
    let ((_, stored), mut unpacked, mut keys, mut code) = (published(batch), 0, 0, 0);
    for part in batch.clone().into_parts(0) {
        unpacked += unpacked_bytes(&part);
        keys += part.changes.keys().count() as u64;
        let codes = part.changes.keys().filter(|key| matches!(key, Key::Code(_)));
        code += codes.map(|key| state.value(part.chain, key).as_code().len() as u64).sum::<u64>();
    }
    assert!(stored.max(unpacked) <= weight::most_bytes(load.weight), "{stored} and {unpacked} for {load:?}");
    assert!(keys * weight::KEY <= load.weight && code <= load.code_bytes, "{keys} and {code} for {load:?}");
}

impl Duel {
    /// Sixteen users are rich on every chain.
    pub fn new() -> Self {
        Self::with(true, Forecasts::IfNeeded)
    }

    pub fn with(use_whole_programs: bool, forecasts: Forecasts) -> Self {
        Self::with_options(Options { use_whole_programs, forecasts, ..eagerly() })
    }

    pub fn with_options(options: Options) -> Self {
        let params = params();
        let mut duel = Self {
            parallel: Engine::parallel(params.clone(), options).unwrap(),
            slot: RecordHeader::genesis(&params).child(0, 1_800_000_000),
            serial: Engine::serial(params),
            state: MemoryState::default(),
            drafts_ahead: false,
            uses_keys: false,
            nonces: HashMap::new(),
            signatures: 0,
        };
        for chain in CHAINS {
            Genesis::default()
                .state(chain)
                .into_iter()
                .for_each(|(key, value)| duel.state.set(chain, key, value));
            (0..16).for_each(|number| duel.install(chain, user(number), &[], 10u128.pow(30)));
        }
        duel
    }

    pub fn install(&mut self, chain: Chain, address: Address, code: &[u8], balance: u128) {
        let code_hash = (!code.is_empty()).then(|| keccak256(code));
        let account = Account { nonce: code_hash.is_some().into(), balance: U256::from(balance), code_hash };
        self.state.set(chain, Key::Account(address), Value::account(account));
        if let Some(hash) = code_hash {
            self.state.set(chain, Key::Code(hash), Value::Code(code.to_vec().into()));
        }
    }

    /// Gives the transaction its sender's next nonce.
    pub fn sign(&mut self, signer: Address, mut tx: TxEip1559) -> Arc<Transaction> {
        let mut key = B256::ZERO;
        self.signatures += 1;
        if self.uses_keys && tx.to.is_call() {
            key = B256::with_last_byte(keccak256(self.signatures.to_le_bytes())[0] % 4);
            tx.access_list.0.push(naming_nonce_key(key));
            tx.gas_limit += 25_000;
        }
        let nonce = self
            .nonces
            .entry((Chain::from_id(tx.chain_id, ChainIds::TEST).unwrap(), signer, key))
            .or_default();
        *nonce += 1;
        signed(signer, TxEip1559 { nonce: *nonce - 1, ..tx })
    }

    /// Executes and applies one frame, and lets the parallel engine finish learning from it.
    pub fn try_frame(&mut self, offer: &[Arc<Transaction>]) -> Result<Outcome, String> {
        if self.drafts_ahead {
            let (first, second) = offer.split_at(offer.len() / 3);
            let (mut left_out, mut last) = (Vec::new(), Outcome::default());
            for (offer, parallel) in [first, second].into_iter().zip(overlap(self, [first, second])) {
                last = self.serial.execute(&self.state, &self.slot, offer, Limits::NONE);
                self.judge(&parallel, &last)?;
                left_out.append(&mut last.left_out);
            }
            return Ok(Outcome { left_out, ..last });
        }
        let parallel = self.parallel.execute(&self.state, &self.slot, offer, Limits::NONE);
        let serial = self.serial.execute(&self.state, &self.slot, offer, Limits::NONE);
        self.judge(&parallel, &serial).map(|()| serial)
    }

    fn judge(&mut self, parallel: &Outcome, serial: &Outcome) -> Result<(), String> {
        self.parallel.wait_for_background();
        if self.parallel.stats().rejected_traces > 0 {
            return Err("a trace did not reproduce the machine's result".into());
        }
        self.apply(&serial.batch);
        difference(parallel, serial).map_or(Ok(()), Err)?;
        assert!(serial.coinbase_used.difference(parallel.coinbase_used).is_empty(), "a use is not reported");
        [parallel, serial].into_iter().for_each(|outcome| assert_load_covers_parts(outcome, &self.state));
        Ok(())
    }

    /// Includes the whole offer in as many frames as it takes to fetch its keys, of which none is in memory at first.
    pub fn try_cold_frames(&mut self, mut offer: Vec<Arc<Transaction>>) -> Result<(), String> {
        let (mut fetched, limits) =
            (HashSet::new(), Limits { time: Duration::from_secs(600), ..Limits::NONE });
        while !offer.is_empty() {
            let mut parallel =
                self.parallel.execute(&Cache(&self.state, &fetched), &self.slot, &offer, limits);
            let left_out = std::mem::take(&mut parallel.left_out);
            let included =
                Vec::from_iter(parallel.batch.transactions.iter().map(|it| it.transaction.clone()));
            let serial = self.serial.execute(&self.state, &self.slot, &included, Limits::NONE);
            self.judge(&parallel, &serial)?;
            offer = left_out.iter().map(|(index, _)| offer[*index].clone()).collect();
            let known = fetched.len();
            for (_, why) in left_out {
                match why {
                    LeftOut::Missing(keys) => fetched.extend(keys),
                    LeftOut::Behind | LeftOut::NoRoom => {}
                    why => return Err(format!("left out: {why:?}")),
                }
            }
            assert!(!included.is_empty() || fetched.len() > known, "a frame made no progress");
        }
        Ok(())
    }

    pub fn env(&self) -> Env {
        Env::new(&params(), &self.slot)
    }

    pub fn frame(&mut self, offer: &[Arc<Transaction>]) -> Outcome {
        self.try_frame(offer).unwrap_or_else(|difference| panic!("{difference}"))
    }

    pub fn apply(&mut self, batch: &Batch) {
        for (chain, changes) in &batch.changes {
            changes.writes.iter().for_each(|(key, value)| self.state.set(*chain, *key, value.clone()));
        }
    }

    pub fn next_slot(&mut self) {
        self.slot.slot += 1;
        self.slot.timestamp += 2;
    }
}
