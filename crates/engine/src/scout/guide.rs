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
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

const MAX_WANTED: usize = 256;
/// For one target.
const MAX_COLUMNS: usize = 4;
/// Signposts are all forgotten when there are this many, or when the oldest has had this long to go stale.
const MAX_SIGNPOSTS: usize = 1 << 16;
const SIGNPOST_LIFE: Duration = Duration::from_secs(600);
/// A scout holds the atlas for tens of microseconds, unless it has lost its core. The news then waits for the next call.
const PATIENCE: Duration = Duration::from_micros(100);

enum News {
    Added(Fork, PathId, Box<Sketch>),
    Evicted(HashSet<PathId>),
    Column((Contract, Column)),
}

pub struct Guide {
    atlas: Arc<RwLock<Atlas>>,
    ask: Sender<(Chain, Key)>,
    wanted: Receiver<(Chain, Key)>,
    /// What the atlas does not show yet.
    news: Vec<News>,
    slot: Option<u64>,
    oldest_signpost: Instant,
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
            oldest_signpost: Instant::now(),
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
        if self.news.is_empty() && self.wanted.is_empty() && self.slot == Some(env.slot) {
            return;
        }
        let Some(mut atlas) = self.atlas.try_write_for(PATIENCE) else { return };
        let Atlas { env: known_env, routes, sketches, signposts, columns } = &mut *atlas;
        (*known_env, self.slot) = (Some(env.clone()), Some(env.slot));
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
                    own.extend((own.len() < MAX_COLUMNS && !own.contains(&column)).then_some(column));
                }
                News::Evicted(paths) => {
                    routes.retain(|_, id| !paths.contains(id));
                    sketches.retain(|id, _| !paths.contains(id));
                }
            }
        }
        if signposts.len() + columns.len() >= MAX_SIGNPOSTS || self.oldest_signpost.elapsed() > SIGNPOST_LIFE
        {
            signposts.clear();
            columns.clear();
            self.oldest_signpost = Instant::now();
        }
        // Scouts cannot add to the queue while the atlas is locked.
        signposts.extend(
            self.wanted.try_iter().filter_map(|(chain, key)| Some(((chain, key), state.get(chain, &key)?))),
        );
    }
}
