//! Predicts the keys that a transaction will read, on any thread and without the state.
//!
//! Most keys follow from the transaction alone. The rest follow from a few values that hardly ever change, such
//! as a contract's code or a pool's tokens. Scouts ask for these *signposts*, and the engine copies them out of the
//! state at its next call. A wrong prediction costs a fetch or a miss, and cannot affect a result.

mod guide;
mod sketch;

pub(crate) use guide::Guide;
pub(crate) use sketch::Sketch;

use crate::{
    facts::Facts,
    library::{Fork, PathId},
    program::Registers,
};
use alloy_consensus::Transaction as _;
use crossbeam_channel::Sender;
use flotilla_machine::{Env, Machine};
use flotilla_protocol::{Chain, Key, SYSTEM_ADDRESS, Transaction, Value};
use foldhash::HashMap;
use parking_lot::RwLock;
use std::sync::Arc;

/// What the engine has told its scouts.
#[derive(Default)]
struct Atlas {
    /// That of a recent call.
    env: Option<Env>,
    routes: HashMap<Fork, PathId>,
    sketches: Vec<Sketch>,
    signposts: HashMap<(Chain, Key), Value>,
}

/// Keep one for each thread. It learns as its engine does, and never makes the engine wait.
pub struct Scout {
    atlas: Arc<RwLock<Atlas>>,
    wanted: Sender<(Chain, Key)>,
    machine: Machine,
    regs: Registers,
}

impl Clone for Scout {
    fn clone(&self) -> Self {
        Self::new(self.atlas.clone(), self.wanted.clone())
    }
}

impl Scout {
    fn new(atlas: Arc<RwLock<Atlas>>, wanted: Sender<(Chain, Key)>) -> Self {
        Self { atlas, wanted, machine: Machine::new(), regs: Registers::default() }
    }

    /// Appends the keys that the transaction will probably read, apart from code, the coinbase and some
    /// signposts. A key may come twice.
    ///
    /// Returns whether a program covers the transaction. If none does, the keys are those that it names.
    pub fn keys(&mut self, transaction: &Transaction, keys: &mut Vec<(Chain, Key)>) -> bool {
        let start = keys.len();
        let is_covered = self.follow(transaction, keys).is_some();
        if !is_covered {
            keys.truncate(start);
            keys.extend(named_keys(transaction).map(|key| (transaction.home, key)));
        }
        is_covered
    }

    fn follow(&mut self, transaction: &Transaction, keys: &mut Vec<(Chain, Key)>) -> Option<()> {
        let atlas = self.atlas.read();
        let facts = Facts::new(&self.machine, atlas.env.as_ref()?, transaction)?;
        let signpost = |place: (Chain, Key)| {
            let value = atlas.signposts.get(&place).cloned();
            if value.is_none() {
                // If the queue is full, a later transaction will ask again.
                _ = self.wanted.try_send(place);
            }
            value
        };
        // A plain payment's recipient is rarely a contract, and there are too many to remember.
        let code_hash = match facts.calldata {
            [] => None,
            _ => signpost((transaction.home, Key::Account(facts.to)))?.as_account().code_hash,
        };
        let mut id = *atlas.routes.get(&Fork::entry(&facts, code_hash))?;
        let start = keys.len();
        loop {
            let route = |exit| atlas.routes.get(&Fork::Exit(id, exit)).copied();
            let Some(next) =
                atlas.sketches[id as usize].run(&facts, &mut self.regs, signpost, route, keys)?
            else {
                return Some(());
            };
            keys.truncate(start);
            id = next;
        }
    }
}

fn named_keys(transaction: &Transaction) -> impl Iterator<Item = Key> {
    let listed = transaction.envelope.access_list().into_iter().flat_map(|list| &list.0);
    let listed = listed.filter(|item| item.address != SYSTEM_ADDRESS).flat_map(|item| {
        let slots = item.storage_keys.iter().map(|slot| Key::Storage(item.address, (*slot).into()));
        slots.chain([Key::Account(item.address)])
    });
    [transaction.signer].into_iter().chain(transaction.envelope.to()).map(Key::Account).chain(listed)
}
