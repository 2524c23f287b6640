//! A follower: a node with no keys, which verifies each final record and keeps all history.
//!
//! It holds the whole state of its chains, makes each block's witness from that, and replays the block as a verifier
//! does. So it takes a gateway's word only for the genesis, and for which valid records are final. A slot is stored in
//! one synced batch, and served only after that. The gateway's own methods serve the [`Store`].

mod proof;
mod state;
mod store;
mod verify;

pub use store::Store;

use flotilla_protocol::{
    Chain, ChainSet, Params, Record, RecordHash, RecordHeader, Slot, codec::DecodeError,
    genesis::GenesisState,
};
use flotilla_verifier::RootPair;
use rayon::prelude::*;
use state::ChainState;
use std::{
    convert::Infallible,
    sync::{Arc, mpsc},
    thread,
    time::{Duration, Instant},
};

const POLL_INTERVAL: Duration = Duration::from_millis(200);
const RETRY_PAUSE: Duration = Duration::from_secs(1);
const SLOTS_AHEAD: usize = 2;

pub type Unavailable = Box<dyn std::error::Error + Send + Sync>;

/// Where final records come from.
pub trait Upstream: Send + 'static {
    fn newest_final(&self) -> Result<(Slot, RecordHash), Unavailable>;
    fn final_hash(&self, slot: Slot) -> Result<RecordHash, Unavailable>;
    /// The record with these chains' blocks, and every chain's published roots.
    fn fetch(&self, slot: Slot, chains: ChainSet) -> Result<(Record, Vec<RootPair>), Unavailable>;
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("the record of slot {0} is wrong: {1}")]
    WrongRecord(Slot, Box<verify::Wrong>),
    #[error(transparent)]
    Rules(#[from] flotilla_protocol::UnknownRules),
    #[error("the gateway is of another network or history: its record of slot {0} differs")]
    OtherHistory(Slot),
    #[error("cannot read the genesis: {0}")]
    Genesis(Unavailable),
    #[error("another follower is using this directory")]
    InUse,
    #[error(transparent)]
    Open(#[from] flotilla_chain::Error),
    #[error("the store failed: {0}")]
    Database(#[from] fjall::Error),
    #[error("the store is damaged, so follow into a new directory: {0}")]
    Undecodable(#[from] DecodeError),
    #[error("the stored state of chain {0} is damaged, so follow into a new directory")]
    DamagedState(Chain),
    #[error(
        "the store lacks part of slot {0}: it is damaged, or was copied while in use. Put back a copy that was made \
         while its follower was stopped, or follow into a new directory"
    )]
    Incomplete(Slot),
    #[error("the store's folder failed: {0}")]
    Folder(#[from] std::io::Error),
    #[error("the store needs a newer release")]
    Version,
}

pub struct Follower {
    store: Arc<Store>,
    states: Vec<ChainState>,
    newest: Arc<RecordHeader>,
}

enum Fetched {
    Next(Record, Vec<RootPair>),
    /// The gateway's hash of a record that has been fetched. With a time, it was the newest final one then.
    Known(Slot, RecordHash, Option<Instant>),
    /// There is no more for now.
    Nothing,
}

/// What a follower follows. It is fixed at the first start.
#[derive(Clone, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Scope {
    pub params: Params,
    pub chains: ChainSet,
}

impl Follower {
    /// `genesis` is needed only until it has been stored whole.
    pub fn resume<E: From<Error>>(
        store: Arc<Store>,
        genesis: impl FnOnce() -> Result<Box<dyn GenesisState>, E>,
    ) -> Result<Self, E> {
        let newest = match store.newest()? {
            Some(newest) => newest,
            None => store.write_genesis(&*genesis()?)?,
        };
        let load = |chain: Chain| {
            let state = ChainState::load(&store, chain)?;
            if newest.record.slot() == 0 {
                store.databases.commit(state.subtree_rows(&store, 0, 0..1 << proof::SUBTREE_BITS))?;
            }
            let is_whole =
                newest.roots.as_ref().is_none_or(|roots| roots[chain.index()].after == state.root());
            is_whole.then_some(state).ok_or(Error::DamagedState(chain))
        };
        let states: Vec<_> =
            Vec::from_iter(store.scope.chains.iter()).into_par_iter().map(load).collect::<Result<_, _>>()?;
        let first = store.final_header(1)?.and_then(|header| header.roots);
        let genesis_root = |state: &ChainState| {
            (state.chain, first.as_ref().map_or(state.root(), |roots| roots[state.chain.index()].before))
        };
        store.check_whole(newest.record.slot(), &Vec::from_iter(states.iter().map(genesis_root)))?;
        if store.has_short_lists {
            store.relist(newest.record.slot())?;
        }
        Ok(Self { store, states, newest: newest.record })
    }

    /// Blocks until a record is wrong or the store fails. `reached` hears the newest stored record, and whether that was
    /// the network's newest final one when it was fetched.
    pub fn run(
        mut self,
        upstream: impl Upstream,
        mut reached: impl FnMut(&Arc<RecordHeader>, bool),
    ) -> Result<Infallible, Error> {
        let ((fetched, slots), first) = (mpsc::sync_channel(SLOTS_AHEAD), self.newest.slot() + 1);
        let chains = self.store.scope.chains;
        thread::spawn(move || fetch_all(&upstream, first, chains, &fetched));
        reached(&self.newest, false);
        loop {
            let has_caught_up = match slots.recv().expect("fetching does not panic") {
                Fetched::Next(record, roots) => self.add(&record, &roots).map(|()| false)?,
                Fetched::Known(slot, hash, newest_at) if self.store.hash_of(slot)? == Some(hash) => {
                    let mut current_at = self.store.current_at.lock();
                    *current_at = newest_at.or(*current_at);
                    false
                }
                Fetched::Known(slot, ..) => return Err(Error::OtherHistory(slot)),
                Fetched::Nothing => self.newest.slot() > 0,
            };
            reached(&self.newest, has_caught_up);
        }
    }
}

/// Sends each final slot in order, until nobody listens.
fn fetch_all(
    upstream: &impl Upstream,
    mut next: Slot,
    chains: ChainSet,
    fetched: &mpsc::SyncSender<Fetched>,
) -> Option<Infallible> {
    let pause_after = |slot, error: Unavailable| {
        tracing::warn!(slot, %error, "cannot fetch a final record");
        thread::sleep(RETRY_PAUSE);
    };
    'asking: loop {
        let asked_at = Instant::now();
        let Ok((newest, hash)) = upstream.newest_final().map_err(|error| pause_after(next, error)) else {
            continue;
        };
        let has_caught_up = newest < next;
        while next <= newest {
            match upstream.fetch(next, chains) {
                Ok((record, roots)) => fetched.send(Fetched::Next(record, roots)).ok()?,
                Err(error) => {
                    // Another network's gateway may refuse these chains' ids for ever.
                    if let Ok(hash) = upstream.final_hash(next - 1) {
                        fetched.send(Fetched::Known(next - 1, hash, None)).ok()?;
                    }
                    pause_after(next, error);
                    continue 'asking;
                }
            }
            next += 1;
        }
        fetched.send(Fetched::Known(newest, hash, Some(asked_at))).ok()?;
        if has_caught_up {
            fetched.send(Fetched::Nothing).ok()?;
            thread::sleep(POLL_INTERVAL);
        }
    }
}
