//! Walks the ledger a frame at a time, backwards out of a branch that a reorg abandoned.

use super::{HeldSlot, Ledger, Revising};
use crate::block::BlockRef;
use flotilla_protocol::{Branch, ChainSet, Slot, SlotEnv, rpc::shard::StoredPart};
use std::sync::Arc;

/// A place between two frames.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FrameCursor {
    slot: Slot,
    /// A slot opens at most once on each branch.
    branch: Branch,
    /// How many of its frames lie behind.
    frames: u32,
    /// The ledger's, when it was made.
    restarts: u32,
}

/// Some chains' parts of one frame.
pub struct FrameStep {
    pub frame: u32,
    pub parts: Vec<(BlockRef, StoredPart)>,
    /// A reorg abandoned it.
    pub removed: bool,
    /// If it redoes or drops some revoked transaction, on any chain.
    pub revising: Option<Arc<Revising>>,
}

/// The ledger no longer holds the cursor's slot, or has started again.
#[derive(Debug, PartialEq, Eq)]
pub struct Lost;

impl FrameCursor {
    fn is_in(&self, env: &SlotEnv) -> bool {
        (self.slot, self.branch) == (env.slot, env.branch)
    }
}

impl Ledger {
    fn cursor(&self, env: &SlotEnv, frames: usize) -> FrameCursor {
        FrameCursor { slot: env.slot, branch: env.branch, frames: frames as u32, restarts: self.restarts }
    }

    pub fn frames_end(&self) -> FrameCursor {
        self.cursor(self.open_env(), self.open.frames.len())
    }

    /// Moves over the next frame to report, which may have no part on `chains`. `None` at the end.
    pub fn next_frame(&self, cursor: &mut FrameCursor, chains: ChainSet) -> Result<Option<FrameStep>, Lost> {
        if cursor.restarts != self.restarts {
            return Err(Lost);
        }
        let step = |held: &HeldSlot, frame, removed| {
            let parts =
                chains.iter().filter_map(|chain| Some((held.block(chain), held.part(chain, frame)?.clone())));
            Ok(Some(FrameStep {
                frame,
                parts: parts.collect(),
                removed,
                revising: held.revising.get(&frame).cloned(),
            }))
        };
        loop {
            if let Some((_, held)) = self.current(cursor.slot).filter(|(env, _)| cursor.is_in(env)) {
                if (cursor.frames as usize) < held.frames.len() {
                    cursor.frames += 1;
                    return step(held, cursor.frames - 1, false);
                }
                let Some((next, _)) = self.current(cursor.slot + 1) else { return Ok(None) };
                *cursor = self.cursor(next, 0);
                continue;
            }
            let gone =
                self.abandoned.iter().find(|gone| cursor.is_in(&gone.header.record.env)).ok_or(Lost)?;
            if cursor.frames > 0 {
                cursor.frames -= 1;
                return step(&gone.held, cursor.frames, true);
            }
            let parent = gone.header.record.env.parent;
            *cursor = match self.current(cursor.slot).filter(|(env, _)| env.parent == parent) {
                Some((sibling, _)) => self.cursor(sibling, 0),
                None => {
                    let parent = self.abandoned.iter().find(|gone| gone.header.hash == parent).ok_or(Lost)?;
                    self.cursor(&parent.header.record.env, parent.held.frames.len())
                }
            };
        }
    }

    fn current(&self, slot: Slot) -> Option<(&SlotEnv, &HeldSlot)> {
        let sealed = || {
            self.index_of(slot)
                .map(|index| &self.sealed[index])
                .map(|(header, held)| (&header.record.env, held))
        };
        if slot == self.open_env().slot { Some((self.open_env(), &self.open)) } else { sealed() }
    }
}
