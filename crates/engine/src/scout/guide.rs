//! The engine's side of scouting: it passes on new programs, and the signposts that scouts have asked for.

use super::{Atlas, Scout, Sketch};
use crate::library::{Fork, PathId};
use crossbeam_channel::{Receiver, Sender, bounded};
use flotilla_machine::Env;
use flotilla_protocol::{Chain, Key, StateReader};
use parking_lot::RwLock;
use std::{
    sync::Arc,
    time::{Duration, Instant},
};

const MAX_WANTED: usize = 256;
/// Signposts are all forgotten when there are this many, or when the oldest has had this long to go stale.
const MAX_SIGNPOSTS: usize = 1 << 16;
const SIGNPOST_LIFE: Duration = Duration::from_secs(600);
/// A scout holds the atlas for tens of microseconds, unless it has lost its core. The news then waits for the next call.
const PATIENCE: Duration = Duration::from_micros(100);

pub struct Guide {
    atlas: Arc<RwLock<Atlas>>,
    ask: Sender<(Chain, Key)>,
    wanted: Receiver<(Chain, Key)>,
    /// Paths that are not in the atlas yet. Path zero starts it afresh.
    news: Vec<(Fork, PathId, Sketch)>,
    slot: Option<u64>,
    oldest_signpost: Instant,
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
        }
    }
}

impl Guide {
    pub fn scout(&self) -> Scout {
        Scout::new(self.atlas.clone(), self.ask.clone())
    }

    /// Paths must come in the library's order.
    pub fn announce(&mut self, fork: Fork, id: PathId, sketch: Sketch) {
        self.news.push((fork, id, sketch));
    }

    pub fn publish(&mut self, env: &Env, state: &impl StateReader) {
        if self.news.is_empty() && self.wanted.is_empty() && self.slot == Some(env.slot) {
            return;
        }
        let Some(mut atlas) = self.atlas.try_write_for(PATIENCE) else { return };
        let Atlas { env: known_env, routes, sketches, signposts } = &mut *atlas;
        (*known_env, self.slot) = (Some(env.clone()), Some(env.slot));
        for (fork, id, sketch) in self.news.drain(..) {
            if id == 0 {
                routes.clear();
                sketches.clear();
            }
            if let Fork::Exit(parent, exit) = fork {
                sketches[parent as usize].branch(exit.guard, id, &sketch);
            }
            routes.insert(fork, id);
            sketches.push(sketch);
        }
        if signposts.len() >= MAX_SIGNPOSTS || self.oldest_signpost.elapsed() > SIGNPOST_LIFE {
            signposts.clear();
            self.oldest_signpost = Instant::now();
        }
        // Scouts cannot add to the queue while the atlas is locked.
        signposts.extend(
            self.wanted.try_iter().filter_map(|(chain, key)| Some(((chain, key), state.get(chain, &key)?))),
        );
    }
}
