//! The state of all chains at one point, with cold keys fetched on demand.

use super::{Mirror, Source, history::only_as_pending};
use crate::{clients::hold, error::RpcError, ledger::OwedNonces};
use alloy_eips::{BlockId, BlockNumberOrTag};
use alloy_primitives::{Address, Bytes};
use flotilla_machine::{Access, Error, Overlay};
use flotilla_protocol::{Account, Chain, Key, Slot, StateReader, Value};
use flotilla_view::{ChainKey, LoadError, Snapshot};
use std::{
    collections::{HashMap, HashSet},
    sync::{Arc, Weak},
};

/// A key that was fetched can leave the cache before it is read.
const READ_ATTEMPTS: usize = 1_024;

pub struct State {
    /// The slot that the point ends, or lies in.
    pub slot: Slot,
    pub is_open: bool,
    source: Source,
    /// `None` for a final slot that only the chain nodes still have.
    held: Option<Snapshot>,
    /// What the chain nodes said of such a slot.
    fetched: HashMap<ChainKey, Value>,
    /// If there is one, no read misses.
    pub cold: Option<Box<dyn Fn(ChainKey) -> Value + Send + Sync>>,
    /// Once this has gone every read misses, so work that nobody waits for ends at its next one.
    pub reader: Option<Weak<()>>,
    /// An unfinished redo, and the fee recipient. A transaction that reads any other key of that redo runs after it, so a
    /// call that does must wait too.
    pub redo: Option<(Arc<OwedNonces>, Address)>,
    overrides: HashMap<ChainKey, Value>,
    /// The keys among those that are in each account's storage.
    stored: HashMap<(Chain, Address), Vec<Key>>,
    /// Accounts whose storage holds nothing but `overrides`.
    cleared: HashSet<(Chain, Address)>,
}

impl Mirror {
    /// `latest` and `pending` both mean the state after every committed frame.
    pub async fn state(&self, chain: Chain, id: BlockId) -> Result<State, RpcError> {
        let id = if let BlockId::Number(tag) = id { self.source.meant_by(tag)?.into() } else { id };
        let id = if id.is_latest() { BlockId::pending() } else { id };
        let slot = self.resolve_id(id).await?;
        let state = match id {
            BlockId::Number(BlockNumberOrTag::Pending) => self.state_after(None)?,
            _ => self.state_after(Some(slot))?,
        };
        if let Some(hash) = id.as_block_hash()
            && self.env(slot).await?.block_hash(chain) != hash
        {
            return Err(RpcError::UnknownBlock);
        }
        if state.is_open {
            only_as_pending(id, slot)?;
        }
        Ok(state)
    }

    /// A key's newest value, if that is in memory.
    pub fn held(&self, chain: Chain, key: &Key) -> Option<Value> {
        let view = self.source.view()?.read();
        self.ledger().is_ok().then(|| view.get(chain, key))?
    }

    /// The state after what there is of a slot, by default the open one.
    pub fn state_after(&self, slot: Option<Slot>) -> Result<State, RpcError> {
        let view = self.source.view().map(|shared| (shared, shared.read()));
        let open = self.ledger()?.open_env().slot;
        let slot = slot.unwrap_or(open);
        if slot > open {
            return Err(RpcError::UnknownBlock);
        }
        let held = view.and_then(|(shared, view)| {
            Some(shared.snapshot(if slot == open { view.head() } else { view.end_of(slot)? }))
        });
        Ok(State {
            slot,
            is_open: slot == open,
            source: self.source.clone(),
            held,
            fetched: HashMap::new(),
            cold: None,
            reader: None,
            redo: None,
            overrides: HashMap::new(),
            stored: HashMap::new(),
            cleared: HashSet::new(),
        })
    }
}

impl State {
    /// The same point, without this reader's changes.
    pub fn base(&self) -> Self {
        let (slot, is_open, source, held) = (self.slot, self.is_open, self.source.clone(), self.held.clone());
        let (fetched, cold, reader, overrides, stored, cleared) = Default::default();
        Self {
            slot,
            is_open,
            source,
            held,
            fetched,
            cold,
            reader,
            redo: self.redo.clone(),
            overrides,
            stored,
            cleared,
        }
    }

    fn is_owed(&self, chain: Chain, key: &Key) -> bool {
        self.redo.as_ref().is_some_and(|(owed, paid)| *key != Key::Account(*paid) && owed.wrote(chain, key))
    }

    /// Fetches keys that a read found missing.
    pub async fn load(&mut self, keys: Vec<ChainKey>) -> Result<(), RpcError> {
        if keys.iter().any(|(chain, key)| self.is_owed(*chain, key)) {
            return Err(RpcError::StateOwed);
        }
        metrics::counter!("flotilla_gateway_cold_keys_total").increment(keys.len() as u64);
        let Some((held, view)) = self.held.as_ref().zip(self.source.view()) else {
            // The open slot of a local history is empty.
            let values = self.source.values(self.slot - u64::from(self.is_open), &keys).await?;
            let code = |value: &Value| if let Value::Code(code) = value { code.len() } else { 0 };
            hold(values.iter().map(|value| size_of::<(ChainKey, Value)>() + code(value)).sum())?;
            self.fetched.extend(keys.into_iter().zip(values));
            return Ok(());
        };
        view.load(held.point(), keys).await.map_err(|error| match error {
            LoadError::Gone(_) => RpcError::Superseded,
            LoadError::Fetch(error) => error.into(),
        })
    }

    pub async fn read(&mut self, chain: Chain, key: Key) -> Result<Value, RpcError> {
        for _ in 0..READ_ATTEMPTS {
            match self.get(chain, &key) {
                Some(value) => return Ok(value),
                None => self.load(vec![(chain, key)]).await?,
            }
        }
        Err(RpcError::OVERLOADED)
    }

    pub async fn account(&mut self, chain: Chain, address: Address) -> Result<Account, RpcError> {
        Ok(self.read(chain, Key::Account(address)).await?.as_account())
    }

    pub async fn code(&mut self, chain: Chain, address: Address) -> Result<Bytes, RpcError> {
        match self.account(chain, address).await?.code_hash {
            Some(hash) => Ok(self.read(chain, Key::Code(hash)).await?.as_code()),
            None => Ok(Bytes::new()),
        }
    }

    /// Changes a value for this reader alone.
    pub fn set(&mut self, chain: Chain, key: Key, value: Value) {
        if let (None, Key::Storage(address, _)) = (self.overrides.insert((chain, key), value), key) {
            self.stored.entry((chain, address)).or_default().push(key);
        }
    }

    /// Applies a transaction that ran on this state, for this reader alone.
    pub fn commit(&mut self, access: &Access) -> Result<(), Error> {
        // It may have left memory since the run.
        let read = |(chain, key)| self.get(chain, &key).ok_or_else(|| Error::Missing(vec![(chain, key)]));
        let coinbase = Coinbase(access.tip.as_ref().map(|tip| read((tip.chain, tip.key()))).transpose()?);
        let mut overlay = Overlay::new(&coinbase);
        overlay.commit(access);
        for (chain, changes) in overlay.into_changes() {
            changes.writes.into_iter().for_each(|(key, value)| self.set(chain, key, value));
        }
        Ok(())
    }

    pub fn clear_storage(&mut self, chain: Chain, address: Address) {
        for key in self.stored.remove(&(chain, address)).into_iter().flatten() {
            self.overrides.remove(&(chain, key));
        }
        self.cleared.insert((chain, address));
    }
}

/// All that an overlay asks of its base to commit a transaction.
struct Coinbase(Option<Value>);

impl StateReader for Coinbase {
    fn get(&self, _: Chain, _: &Key) -> Option<Value> {
        self.0.clone()
    }
}

impl StateReader for State {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        if self.reader.as_ref().is_some_and(|reader| reader.strong_count() == 0) {
            return None;
        }
        if let Some(value) = self.overrides.get(&(chain, *key)) {
            return Some(value.clone());
        }
        if matches!(key, Key::Storage(address, _) if self.cleared.contains(&(chain, *address))) {
            return Some(Value::Absent);
        }
        let known = match &self.held {
            _ if self.is_owed(chain, key) => None,
            Some(held) => held.get(chain, key),
            None => self.fetched.get(&(chain, *key)).cloned(),
        };
        known.or_else(|| self.cold.as_ref().map(|read| read((chain, *key))))
    }
}
