//! The one cursor of all filters, subscriptions and log queries, and how it moves through the ledger. No I/O.
//!
//! A cursor names its place by hash, not by height. So it means the same on every gateway, and notices a reorg however
//! late it is used. It then steps back out of the abandoned branch, over exactly what it had passed.

use super::{HeldSlot, Ledger, Revising};
use crate::block::{Block, BlockRef, SlotHeader};
use flotilla_protocol::{
    Branch, Chain, ChainSet, RecordHash, Slot, SlotEnv, codec::DecodeError, rpc::shard::StoredPart,
};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};

/// The place after the record `parent`, and `offset` into the slot that opened on top of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub slot: Slot,
    parent: RecordHash,
    /// A slot opens at most once on each branch. At its start the branch does not matter.
    pub branch: Branch,
    pub offset: Offset,
}

/// A place in a slot: after all earlier [`Group`]s, all of this one's entries before `entry`, and so many more logs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offset {
    pub group: u32,
    pub logs: usize,
    /// A rank and a chain. A step may leave out any of several chains that has nothing to report, so a cursor of several
    /// counts only within one entry. A token stores this apart, to keep 0.4.0's form when there is none.
    #[serde(skip)]
    pub entry: Option<(u32, Chain)>,
}

/// What a cursor passes next, all in one slot.
pub struct Step {
    pub from: Cursor,
    pub to: Cursor,
    /// It goes backwards, since a reorg has abandoned the slot.
    pub removed: bool,
    /// Unless the slot is open or abandoned.
    pub header: Option<SlotHeader>,
    pub chains: ChainSet,
    /// In ascending order, whichever way the step goes.
    groups: Vec<Group>,
}

/// The parts that one frame has on a cursor's chains, in the order of those.
pub struct Group {
    /// The frame's number. For a cursor of one chain it is the part's [`BlockPart::nth`], which needs no decoding.
    pub index: u32,
    pub parts: Vec<BlockPart>,
    /// If the frame redoes or drops some revoked transaction, on any chain, and the ledger holds it.
    pub revising: Option<Arc<Revising>>,
}

#[derive(Clone)]
pub struct BlockPart {
    pub block: BlockRef,
    /// Its place among the block's parts.
    pub nth: u32,
    pub stored: StoredPart,
}

/// How far a cursor goes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Reach {
    Sealed,
    Executed,
}

pub enum Next {
    Step(Box<Step>),
    /// The cursor is on the current branch, and has passed everything within its reach.
    End,
    /// Its slot is final, and only the log and the chain nodes have it.
    Stored,
    /// It is on a branch that the ledger does not hold.
    Lost,
}

impl Offset {
    pub const START: Self = Self::before(0);
    const END: Self = Self::before(u32::MAX);

    pub const fn before(group: u32) -> Self {
        Self { group, logs: 0, entry: None }
    }

    /// 0.4.0 counted a frame's logs on whichever of several chains it had fetched, and did not note which.
    pub fn is_ambiguous(&self, chains: ChainSet) -> bool {
        chains.len() > 1 && self.logs > 0 && self.entry.is_none()
    }
}

impl Cursor {
    pub fn before(env: &SlotEnv) -> Self {
        Self { slot: env.slot, parent: env.parent, branch: env.branch, offset: Offset::START }
    }

    pub fn after(header: &SlotHeader) -> Self {
        Self { slot: header.slot() + 1, parent: header.hash, ..Self::before(&header.record.env) }
    }

    pub fn with(self, offset: Offset) -> Self {
        Self { offset, ..self }
    }

    /// The place that has passed all of this slot, but not its seal.
    pub fn at_end(self) -> Self {
        self.with(Offset::END)
    }

    /// Whether all that it has passed leads to this slot, or is in it.
    pub fn is_in(&self, env: &SlotEnv) -> bool {
        (self.slot, self.parent) == (env.slot, env.parent)
            && (self.offset == Offset::START || self.branch == env.branch)
    }
}

impl Step {
    /// The rest of a sealed slot, from some of the blocks that it has on `chains`. For several chains it decompresses each part.
    pub fn through(
        header: SlotHeader,
        offset: Offset,
        chains: ChainSet,
        blocks: Vec<Block>,
    ) -> Result<Self, DecodeError> {
        let mut groups = BTreeMap::<u32, Vec<_>>::new();
        for Block { chain, parts, .. } in blocks {
            let block = header.block(chain);
            for (nth, stored) in (0..).zip(parts) {
                let index = if only(chains).is_some() { nth } else { stored.part.frame()? };
                groups.entry(index).or_default().push(BlockPart { block, nth, stored });
            }
        }
        Ok(Self {
            from: Cursor::before(&header.record.env).with(offset),
            to: Cursor::after(&header),
            removed: false,
            header: Some(header),
            chains,
            groups: groups.into_iter().map(|(index, parts)| Group { index, parts, revising: None }).collect(),
        })
    }

    /// The groups that are still to be passed from `offset`, in that order. The first may be passed in part.
    pub fn groups_from(&self, offset: Offset) -> impl Iterator<Item = &Group> {
        let has_begun = |group: &&Group| (group.index, 0) < (offset.group, offset.logs);
        let (ahead, behind) = match self.removed {
            false => (&self.groups[self.groups.partition_point(|it| it.index < offset.group)..], &[][..]),
            true => (&[][..], &self.groups[..self.groups.partition_point(|it| has_begun(&it))]),
        };
        ahead.iter().chain(behind.iter().rev())
    }
}

impl Ledger {
    /// The place after the newest frame, for a cursor of these chains.
    pub fn end(&self, chains: ChainSet) -> Cursor {
        let groups = only(chains).map_or(self.open.frames.len(), |chain| self.open.framed_parts(chain).len());
        Cursor::before(self.open_env()).with(Offset::before(groups as u32))
    }

    /// How often it has [started again](Self::restart), and so may have skipped reorgs.
    pub fn restarts(&self) -> u32 {
        self.restarts
    }

    pub fn next(&self, cursor: Cursor, chains: ChainSet, reach: Reach) -> Next {
        if cursor.slot <= self.stored_through() {
            return Next::Stored;
        }
        let (env, header, held) = match self.index_of(cursor.slot).map(|index| &self.sealed[index]) {
            Some((header, held)) => (&header.record.env, Some(header), held),
            None => (self.open_env(), None, &self.open),
        };
        if !cursor.is_in(env) {
            return self.back(cursor, chains).map_or(Next::Lost, |step| Next::Step(step.into()));
        }
        let to = header.map_or_else(|| self.end(chains), Cursor::after);
        if header.is_none() && (reach == Reach::Sealed || to.offset == cursor.offset) {
            return Next::End;
        }
        let (from, groups) =
            (Cursor::before(env).with(cursor.offset), groups(held, chains, cursor.offset.group));
        Next::Step(Step { from, to, removed: false, header: header.cloned(), chains, groups }.into())
    }

    /// One step towards the fork, for a cursor that is not on the current branch. `None` if the ledger lacks its own.
    pub fn back(&self, cursor: Cursor, chains: ChainSet) -> Option<Step> {
        let (gone, offset) = match cursor.offset {
            Offset::START => (self.abandoned.iter().find(|it| it.header.hash == cursor.parent)?, Offset::END),
            offset => (self.abandoned.iter().find(|it| cursor.is_in(&it.header.record.env))?, offset),
        };
        let to = Cursor::before(&gone.header.record.env);
        Some(Step {
            from: to.with(offset),
            to,
            removed: true,
            header: None,
            chains,
            groups: groups(&gone.held, chains, 0),
        })
    }
}

fn only(chains: ChainSet) -> Option<Chain> {
    chains.iter().next().filter(|chain| chains == ChainSet::only(*chain))
}

/// A held slot's groups, from the one whose index is `first`.
fn groups(held: &HeldSlot, chains: ChainSet, first: u32) -> Vec<Group> {
    let (mut groups, is_one_chain) = (BTreeMap::new(), only(chains).is_some());
    for chain in chains.iter() {
        let (block, parts) = (held.block(chain), held.framed_parts(chain));
        let passed =
            if is_one_chain { first } else { parts.partition_point(|(frame, _)| *frame < first) as u32 };
        for ((frame, stored), nth) in parts.iter().skip(passed as usize).zip(passed..) {
            let index = if is_one_chain { nth } else { *frame };
            let new = || Group { index, parts: Vec::new(), revising: held.revising.get(frame).cloned() };
            groups.entry(index).or_insert_with(new).parts.push(BlockPart {
                block,
                nth,
                stored: stored.clone(),
            });
        }
    }
    groups.into_values().collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{FAR, Story, crossing};

    /// The slot, branch, index and direction of each group, to the end.
    fn walk(
        story: &Story,
        cursor: &mut Cursor,
        chains: ChainSet,
        reach: Reach,
    ) -> Vec<(Slot, Branch, u32, bool)> {
        let mut passed = Vec::new();
        while let Next::Step(step) = story.ledger.next(*cursor, chains, reach) {
            let Cursor { slot, branch, offset, .. } = step.from;
            passed.extend(step.groups_from(offset).map(|group| (slot, branch, group.index, step.removed)));
            *cursor = step.to;
        }
        passed
    }

    /// Three sealed slots of two frames each.
    fn story(budget_bytes: usize) -> Story {
        let mut story = Story::new(budget_bytes);
        for nonce in 0..3 {
            story.execute(vec![crossing(2 * nonce, true)]);
            story.execute(vec![crossing(2 * nonce + 1, true)]);
            story.seal();
        }
        story
    }

    fn before(story: &Story, slot: Slot) -> Cursor {
        Cursor::before(&story.ledger.slot(slot).unwrap().0.record.env)
    }

    #[test]
    fn one_that_slept_through_two_reorgs_unwinds_only_what_it_had_passed() {
        for chains in [ChainSet::only(FAR), ChainSet::first(2)] {
            for offset in [Offset::before(1), Offset { logs: 1, ..Offset::START }] {
                let mut story = story(1 << 20);
                let mut cursor = before(&story, 3).with(offset);
                story.reorg(2);
                story.execute(vec![crossing(4, true)]);
                story.seal();
                story.reorg(1);
                story.execute(vec![crossing(2, true)]);
                let removed = [(3, 0, 0, true), (2, 0, 1, true), (2, 0, 0, true)];
                assert_eq!(walk(&story, &mut cursor, chains, Reach::Sealed), removed);
                assert_eq!(walk(&story, &mut cursor, chains, Reach::Executed), [(2, 2, 0, false)]);
                assert_eq!(cursor, story.ledger.end(chains));
            }
        }
    }

    #[test]
    fn after_a_new_start_only_one_on_an_abandoned_branch_is_lost() {
        let mut story = story(0);
        let [old, at_fork, after_fork] = [1, 2, 3].map(|slot| before(&story, slot));
        story.reorg(1);
        let (base, open) = (story.ledger.slot(1).unwrap().0.record, story.ledger.open_env().clone());
        story.ledger.restart(base, open);
        let next = |cursor| story.ledger.next(cursor, ChainSet::only(FAR), Reach::Executed);
        assert!(matches!(next(old), Next::Stored));
        assert!(matches!(next(at_fork), Next::End));
        assert!(matches!(next(at_fork.with(Offset::before(1))), Next::Lost));
        assert!(matches!(next(after_fork), Next::Lost));
    }
}
