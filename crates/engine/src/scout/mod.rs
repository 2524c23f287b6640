//! Predicts the keys that a transaction will read, on any thread and without the state.
//!
//! Most keys follow from the transaction alone. The rest follow from a few values that hardly ever change, such
//! as a contract's code or a pool's tokens. Scouts ask for these *signposts*, and the engine copies them out of the
//! state at its next call, and again from time to time. A wrong prediction costs a fetch or a miss, and
//! cannot affect a result.

mod counterparties;
mod guide;
mod sketch;

pub(crate) use guide::Guide;
pub(crate) use sketch::Sketch;

use crate::{
    facts::Facts,
    library::{Fork, PathId},
    parallel::{Contract, target},
    program::{Openings, Registers},
};
use alloy_consensus::Transaction as _;
use alloy_primitives::U256;
use counterparties::Column;
use crossbeam_channel::Sender;
use flotilla_machine::{Env, Machine};
use flotilla_protocol::{Chain, Key, Transaction, Value, is_state_key};
use foldhash::HashMap;
use parking_lot::RwLock;
use std::sync::Arc;

/// How many transactions a scout takes at a time. The engine cannot add to the atlas meanwhile.
const GROUP: usize = 16;

/// What the engine has told its scouts.
#[derive(Default)]
struct Atlas {
    /// That of a recent call.
    env: Option<Env>,
    routes: HashMap<Fork, PathId>,
    sketches: HashMap<PathId, Box<Sketch>>,
    signposts: HashMap<(Chain, Key), Value>,
    /// By target.
    columns: HashMap<Contract, Vec<Column>>,
}

/// Keep one for each thread. It learns as its engine does, and never makes the engine wait.
pub struct Scout {
    atlas: Arc<RwLock<Atlas>>,
    wanted: Sender<(Chain, Key)>,
    machine: Machine,
    regs: Registers,
    openings: Openings,
}

impl Clone for Scout {
    fn clone(&self) -> Self {
        Self::new(self.atlas.clone(), self.wanted.clone())
    }
}

impl Scout {
    fn new(atlas: Arc<RwLock<Atlas>>, wanted: Sender<(Chain, Key)>) -> Self {
        Self {
            atlas,
            wanted,
            machine: Machine::new(),
            regs: Registers::default(),
            openings: Openings::default(),
        }
    }

    /// Appends the keys that these transactions will probably read, apart from code, the coinbase and some
    /// signposts, and at most `most` for each. A key may come twice. It is quickest with a dozen or more.
    ///
    /// Returns how many of them a program covers. For any other, the keys are those that it names.
    pub fn keys<'t>(
        &mut self,
        transactions: impl IntoIterator<Item = &'t Transaction>,
        most: usize,
        keys: &mut Vec<(Chain, Key)>,
    ) -> usize {
        self.keys_of_each(transactions, most, keys, &mut Vec::new())
    }

    /// The same, and appends to `ends` where in `keys` each transaction's end.
    pub fn keys_of_each<'t>(
        &mut self,
        transactions: impl IntoIterator<Item = &'t Transaction>,
        most: usize,
        keys: &mut Vec<(Chain, Key)>,
        ends: &mut Vec<usize>,
    ) -> usize {
        let transactions = Vec::from_iter(transactions);
        transactions.chunks(GROUP).map(|group| self.keys_of_group(group, most, keys, ends)).sum()
    }

    fn keys_of_group(
        &mut self,
        group: &[&Transaction],
        most: usize,
        keys: &mut Vec<(Chain, Key)>,
        ends: &mut Vec<usize>,
    ) -> usize {
        let Self { atlas, wanted, machine, regs, openings } = self;
        let atlas = atlas.read();
        let map = Map { atlas: &atlas, wanted };
        let starts = Vec::from_iter(group.iter().map(|transaction| {
            let facts = Facts::new(machine, atlas.env.as_ref()?, transaction)?;
            Some((map.start(&facts)?, facts))
        }));
        let opening = |id: &PathId| atlas.sketches[id].opening.as_ref();
        let opened = starts.iter().flatten().filter_map(|(id, facts)| Some((&opening(id)?.1, facts)));
        openings.run(&Vec::from_iter(opened));
        let (mut opened, mut covered) = (0.., 0);
        for (transaction, start) in group.iter().zip(&starts) {
            let known = keys.len();
            let followed = start.as_ref().and_then(|(id, facts)| {
                let results =
                    opening(id).and_then(|(recipe, _)| Some((*recipe, openings.results(opened.next()?))));
                map.follow(*id, (facts, results), regs, keys)
            });
            if followed.is_none() {
                keys.truncate(known);
                keys.extend(named_keys(transaction).map(|key| (transaction.home, key)));
            }
            let columns = atlas.columns.get(&target(transaction)).into_iter().flatten();
            keys.extend(columns.filter_map(|column| column.key(transaction, &mut regs.hashes)));
            keys.truncate(known.saturating_add(most));
            ends.push(keys.len());
            covered += usize::from(followed.is_some());
        }
        covered
    }
}

/// The atlas, and the way to ask for what it lacks.
struct Map<'a> {
    atlas: &'a Atlas,
    wanted: &'a Sender<(Chain, Key)>,
}

impl Map<'_> {
    fn signpost(&self, place: (Chain, Key)) -> Option<Value> {
        let value = self.atlas.signposts.get(&place).cloned();
        if value.is_none() {
            // If the queue is full, a later transaction will ask again.
            _ = self.wanted.try_send(place);
        }
        value
    }

    /// The first path that has the transaction's shape.
    fn start(&self, facts: &Facts) -> Option<PathId> {
        // A plain payment's recipient is rarely a contract, and there are too many to remember.
        let code_hash = match facts.calldata {
            [] => None,
            _ => self.signpost((facts.context.home, Key::Account(facts.to)))?.as_account().code_hash,
        };
        let mut id = *self.atlas.routes.get(&Fork::entry(facts, code_hash))?;
        while let Err(exit) = self.atlas.sketches[&id].check(facts) {
            id = *self.atlas.routes.get(&Fork::Exit(id, exit))?;
        }
        Some(id)
    }

    fn follow(
        &self,
        mut id: PathId,
        transaction: (&Facts, Option<(u32, &[U256])>),
        regs: &mut Registers,
        keys: &mut Vec<(Chain, Key)>,
    ) -> Option<()> {
        let start = keys.len();
        loop {
            let route = |exit| self.atlas.routes.get(&Fork::Exit(id, exit)).copied();
            let sketch = &self.atlas.sketches[&id];
            let Some(next) = sketch.run(transaction, regs, |place| self.signpost(place), route, keys)? else {
                return Some(());
            };
            keys.truncate(start);
            id = next;
        }
    }
}

fn named_keys(transaction: &Transaction) -> impl Iterator<Item = Key> {
    let listed = transaction.envelope.access_list().into_iter().flat_map(|list| &list.0);
    let listed = listed.flat_map(|item| {
        let slots = item.storage_keys.iter().map(|slot| Key::Storage(item.address, (*slot).into()));
        slots.chain([Key::Account(item.address)])
    });
    let accounts = [transaction.signer].into_iter().chain(transaction.envelope.to()).map(Key::Account);
    let sender = Some(transaction.sender()).filter(|sender| sender.is_keyed());
    accounts.chain(sender.map(|sender| sender.nonce_leaf())).chain(listed.filter(is_state_key))
}
