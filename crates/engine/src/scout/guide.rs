//! The engine's side of scouting: it passes on new programs, and the signposts that scouts have asked for.

use super::{
    Atlas, Scout, Sketch,
    counterparties::{Column, Counterparties},
};
use crate::{
    LeftOut,
    library::{Fork, PathId},
    parallel::Contract,
    read_ahead::Entries,
};
use crossbeam_channel::{Receiver, Sender, bounded};
use flotilla_machine::Env;
use flotilla_protocol::{Chain, Key, StateReader, Transaction};
use foldhash::HashSet;
use parking_lot::RwLock;
use std::{collections::VecDeque, sync::Arc, time::Duration};

const MAX_WANTED: usize = 256;
/// For one target. The newest are kept.
const MAX_COLUMNS: usize = 8;
/// Of signposts, and of targets that have columns. Beyond this, each new one evicts the next to be reviewed.
const MAX_ITEMS: usize = 1 << 16;
/// In each slot so many of them are compared with the state, in turn.
const REVIEWED: usize = 256;
/// A scout holds the atlas for tens of microseconds, unless it has lost its core. The news then waits for the next call.
const PATIENCE: Duration = Duration::from_micros(100);

enum News {
    Added(Fork, PathId, Box<Sketch>),
    Evicted(HashSet<PathId>),
    Column((Contract, Column)),
}

/// What the atlas keeps apart from programs.
enum Item {
    Signpost((Chain, Key)),
    Columns(Contract),
}

impl Item {
    /// Brings it up to date, unless its key has left memory, which shows that it is no longer used.
    fn refresh(&self, atlas: &mut Atlas, state: &impl StateReader) -> Option<()> {
        match *self {
            Self::Signpost((chain, key)) => _ = atlas.signposts.insert((chain, key), state.get(chain, &key)?),
            Self::Columns((chain, target)) => _ = state.get(chain, &Key::Account(target))?,
        }
        Some(())
    }

    fn evict(self, atlas: &mut Atlas) {
        match self {
            Self::Signpost(place) => _ = atlas.signposts.remove(&place),
            Self::Columns(target) => _ = atlas.columns.remove(&target),
        }
    }
}

pub struct Guide {
    atlas: Arc<RwLock<Atlas>>,
    ask: Sender<(Chain, Key)>,
    wanted: Receiver<(Chain, Key)>,
    /// What the atlas does not show yet.
    news: Vec<News>,
    slot: Option<u64>,
    /// Each of the atlas's once, with the next to be reviewed first.
    items: VecDeque<Item>,
    counterparties: Counterparties,
}

impl Default for Guide {
    fn default() -> Self {
        let (ask, wanted) = bounded(MAX_WANTED);
        Self {
            atlas: Arc::default(),
            ask,
            wanted,
            news: Vec::new(),
            slot: None,
            items: VecDeque::new(),
            counterparties: Counterparties::default(),
        }
    }
}

impl Guide {
    pub fn scout(&self) -> Scout {
        Scout::new(self.atlas.clone(), self.ask.clone())
    }

    /// Paths must come in the library's order.
    pub fn announce(&mut self, fork: Fork, id: PathId, sketch: Sketch) {
        self.news.push(News::Added(fork, id, sketch.into()));
    }

    pub fn withdraw(&mut self, paths: HashSet<PathId>) {
        self.news.push(News::Evicted(paths));
    }

    pub fn note_misses(
        &mut self,
        offer: &[Arc<Transaction>],
        left_out: &[(usize, LeftOut)],
        entries: &Entries,
    ) {
        self.news
            .extend(self.counterparties.after_call(offer, left_out, entries).into_iter().map(News::Column));
    }

    pub fn publish(&mut self, env: &Env, state: &impl StateReader) {
        if self.news.is_empty() && self.wanted.is_empty() && self.slot == Some(env.number) {
            return;
        }
        let Some(mut atlas) = self.atlas.try_write_for(PATIENCE) else { return };
        if self.slot.replace(env.number) != Some(env.number) {
            for item in Vec::from_iter(self.items.drain(..self.items.len().min(REVIEWED))) {
                match item.refresh(&mut atlas, state) {
                    Some(()) => self.items.push_back(item),
                    None => item.evict(&mut atlas),
                }
            }
        }
        let Atlas { env: known_env, routes, sketches, signposts, columns } = &mut *atlas;
        *known_env = Some(env.clone());
        for news in self.news.drain(..) {
            match news {
                News::Added(fork, id, sketch) => {
                    if let Fork::Exit(parent, exit) = fork {
                        sketches.entry(parent).and_modify(|parent| parent.branch(exit.guard, id, &sketch));
                    }
                    routes.insert(fork, id);
                    sketches.insert(id, sketch);
                }
                News::Column((target, column)) => {
                    let own = columns.entry(target).or_default();
                    self.items.extend(own.is_empty().then_some(Item::Columns(target)));
                    own.retain(|known| *known != column);
                    own.insert(0, column);
                    own.truncate(MAX_COLUMNS);
                }
                News::Evicted(paths) => {
                    routes.retain(|_, id| !paths.contains(id));
                    sketches.retain(|id, _| !paths.contains(id));
                }
            }
        }
        // Scouts cannot add to the queue while the atlas is locked.
        for place @ (chain, key) in self.wanted.try_iter() {
            if state.get(chain, &key).is_some_and(|value| signposts.insert(place, value).is_none()) {
                self.items.push_back(Item::Signpost(place));
            }
        }
        let excess = self.items.len().saturating_sub(MAX_ITEMS);
        self.items.drain(..excess).for_each(|item| item.evict(&mut atlas));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::{Address, U256};
    use flotilla_protocol::{Params, RecordHeader, Value};
    use std::ops::Range;

    /// Has the slots from this one on in memory, all with one word.
    struct Slots(usize, u8);

    impl StateReader for Slots {
        fn get(&self, _: Chain, key: &Key) -> Option<Value> {
            (*key >= place(self.0).1).then(|| Value::word(U256::from(self.1)))
        }
    }

    fn place(number: usize) -> (Chain, Key) {
        (Chain::new(1).unwrap(), Key::Storage(Address::ZERO, U256::from(number)))
    }

    fn publish(guide: &mut Guide, slot: u64, wanted: Range<usize>, state: Slots) {
        let params = Params::default();
        wanted.for_each(|number| guide.ask.try_send(place(number)).unwrap());
        let mut env = Env::new(&params, &RecordHeader::genesis(&params).child(0, 0));
        env.number = slot;
        guide.publish(&env, &state);
    }

    #[test]
    fn signposts_follow_the_state_and_go_only_when_their_keys_leave_memory() {
        let guide = &mut Guide::default();
        publish(guide, 0, 0..200, Slots(0, 1));
        publish(guide, 0, 150..400, Slots(0, 1));
        (1..=2).for_each(|slot| publish(guide, slot, 0..0, Slots(100, 2)));
        let expected = (100..400).map(|number| (place(number), Value::word(U256::from(2))));
        assert_eq!(guide.atlas.read().signposts, expected.collect());
        assert_eq!(guide.items.len(), 300);
    }

    #[test]
    fn a_full_atlas_loses_one_signpost_for_each_new_one() {
        let guide = &mut Guide::default();
        for first in (0..2 * MAX_ITEMS).step_by(MAX_WANTED) {
            publish(guide, 0, first..first + MAX_WANTED, Slots(0, 1));
            assert_eq!(guide.atlas.read().signposts.len(), MAX_ITEMS.min(first + MAX_WANTED));
        }
    }
}
