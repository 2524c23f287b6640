//! Reorgs, and the redo that follows each.

use super::{
    Applied, Effects, FrameRef, Ledger, Notice, Outcome, Rejection, Sealed, restore::restored_through,
};
use alloy_primitives::Bytes;
use flotilla_protocol::{Branch, Event, Redo, RedoSource, Reorg, Rules, Settings, Slot, SlotEnv, Tip};
use serde::{Deserialize, Serialize};
use std::{ops::Range, sync::Arc};

/// The current branch's redo.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Recovery {
    /// What began the branch, and the nonce of the operator's command if it was one.
    reorg: Option<(Arc<Reorg>, Option<u64>)>,
    total: u64,
    cursor: u64,
    /// The slot in which the cursor reached the total.
    finished_in: Option<Slot>,
    /// Their bodies are kept until the redo is final.
    abandoned: Vec<FrameRef>,
}

impl Recovery {
    /// That of a restored log. The redo must not be empty.
    pub fn owing(reorg: Reorg, abandoned: Vec<FrameRef>) -> Self {
        let total = reorg.redo.transactions();
        Self { reorg: Some((reorg.into(), None)), total, abandoned, ..Self::default() }
    }

    pub fn cursor(&self) -> u64 {
        self.cursor
    }

    pub fn abandoned(&self) -> &[FrameRef] {
        &self.abandoned
    }

    pub fn unfinished(&self) -> Option<Arc<Redo>> {
        self.reorg.as_ref().filter(|_| self.cursor < self.total).map(|(reorg, _)| reorg.redo.clone())
    }

    /// Those of the slots that the redo returns to.
    pub fn settings(&self) -> impl Iterator<Item = Settings> {
        self.reorg.iter().flat_map(|(reorg, _)| &reorg.redo.sources).filter_map(|source| match source {
            RedoSource::Slot { settings, .. } => *settings,
            _ => None,
        })
    }

    pub fn follows_rejection_after(&self, fork: Slot) -> bool {
        self.reorg
            .as_ref()
            .is_some_and(|(reorg, _)| reorg.redo.after_invalid_record && reorg.fork.slot() == fork)
    }

    pub fn note_frame(&mut self, slot: Slot, cursor: u64) {
        self.cursor = cursor.clamp(self.cursor, self.total);
        if self.cursor == self.total {
            self.finished_in.get_or_insert(slot);
        }
    }

    pub fn note_ahead(&mut self, places: &[Range<u64>]) {
        if let Some((reorg, _)) = &mut self.reorg {
            Arc::make_mut(&mut Arc::make_mut(reorg).redo).mark_done(places);
        }
    }

    pub fn note_final(&mut self, slot: Slot) {
        if self.finished_in.is_some_and(|finished| finished <= slot) {
            self.abandoned = Vec::new();
        }
    }
}

/// The frames that reorgs have abandoned, and whose redo is not final.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Abandoned {
    pub frames: Vec<FrameRef>,
    /// They hold every transaction that a later slot redoes. A restore keeps none for the slots that it brings back.
    pub complete_after: Slot,
}

pub(super) enum Cause {
    Operator {
        first: Vec<Bytes>,
        nonce: u64,
    },
    InvalidRecord,
    /// Entries may have been given up, and with them any branch before this one.
    Vouch(Branch),
}

impl Ledger {
    /// The network's, which never go back. The open slot's are older after a reorg across a change.
    pub fn rules(&self) -> Rules {
        let upgrades = self.recovery.reorg.iter().flat_map(|(reorg, _)| reorg.redo.upgrades());
        upgrades.map(|(_, rules)| rules).fold(self.tip.env().rules, Rules::max)
    }

    pub fn abandoned(&self) -> Abandoned {
        let complete_after = self.finalized.max(restored_through(&self.lease));
        Abandoned { frames: self.recovery.abandoned.clone(), complete_after }
    }

    /// The open slot's, or a later one that the branch's redo must return to. The log has accepted each before.
    pub fn latest_timestamp(&self) -> u64 {
        let sources = self.recovery.reorg.iter().flat_map(|(reorg, _)| &reorg.redo.sources);
        sources.filter_map(RedoSource::timestamp).fold(self.tip.env().timestamp, u64::max)
    }

    pub(super) fn inject(
        &mut self,
        branch: Branch,
        depth: u64,
        first: Vec<Bytes>,
        nonce: u64,
        out: &mut Effects,
    ) -> Outcome {
        let floor = self.finalized.max(restored_through(&self.lease)).max(self.built_before_cutover());
        let unfinal = self.sealed_slot().saturating_sub(floor);
        let current = self.tip.env().branch;
        match &self.recovery.reorg {
            Some((reorg, Some(done))) if *done == nonce => Ok(Applied::Reorged(reorg.clone())),
            _ if branch != current => Err(Rejection::Reorged(current)),
            _ if depth > unfinal => Err(Rejection::TooDeep { unfinal }),
            _ => Ok(Applied::Reorged(self.fork(
                self.sealed_slot() - depth,
                Cause::Operator { first, nonce },
                out,
            ))),
        }
    }

    pub(super) fn reopen(&mut self, branch: Branch, out: &mut Effects) -> Outcome {
        if self.branch() < branch {
            self.fork(self.sealed_slot(), Cause::Vouch(branch), out);
        }
        Ok(Applied::Done)
    }

    /// Abandons everything after `fork`, which must not be before the newest final slot.
    pub(super) fn fork(&mut self, fork: Slot, cause: Cause, out: &mut Effects) -> Arc<Reorg> {
        let (first, nonce, branch) = match cause {
            Cause::Operator { first, nonce } => (first, Some(nonce), self.branch() + 1),
            Cause::InvalidRecord => (Vec::new(), None, self.branch() + 1),
            Cause::Vouch(branch) => (Vec::new(), Some(branch), branch),
        };
        let place = self.place(fork);
        let dropped = self.sealed.split_off(place + 1);
        let (rules, SlotEnv { timestamp: latest, salt, .. }) = (self.rules(), self.tip.env().clone());
        // Under version 1 the time did not go back, and before version 5 nor did a slot's rules.
        let time_of =
            |sealed: &Sealed| if rules >= Rules::V2 { sealed.header().env.timestamp } else { latest };
        let timestamp = dropped.front().map_or(latest, time_of);
        let envs = dropped.iter().map(|sealed| &sealed.header().env).chain([self.tip.env()]);
        let envs = Vec::from_iter(envs.map(|env| (env.settings, env.rules)));
        let settings_in = |slot: Slot| envs[(slot - fork - 1) as usize].0;
        // Nothing is built under rules from before the cutover.
        let least = if rules == Rules::V5 { Rules::V1 } else { rules.min(Rules::V6) };
        let rules_in = |slot: Slot| envs[(slot - fork - 1) as usize].1.max(least);

        let open_frames = std::mem::take(&mut self.open_frames);
        let slots = dropped.iter().map(|sealed| (time_of(sealed), &sealed.listing.frames[..]));
        let (mut sources, mut frames) =
            (Vec::from_iter(first.into_iter().map(RedoSource::Competing)), Vec::new());
        let mut time = timestamp;
        for (slot, (ran_at, listed)) in (fork + 1..).zip(slots.chain([(latest, &open_frames[..])])) {
            if rules >= Rules::V4 && slot > fork + 1 {
                time = ran_at;
                sources.push(RedoSource::Slot { slot, timestamp: ran_at, settings: settings_in(slot) });
                sources
                    .extend((rules_in(slot) > rules_in(slot - 1)).then(|| RedoSource::Rules(rules_in(slot))));
            }
            for frame in listed.iter().filter(|frame| !frame.chains.is_empty()) {
                sources.extend(
                    (std::mem::replace(&mut time, ran_at) < ran_at).then_some(RedoSource::Time(ran_at)),
                );
                // A frame that only lists dropped transactions takes one place, so that the new branch lists them again.
                sources.push(RedoSource::Abandoned {
                    frame: frame.hash,
                    skip: 0,
                    count: frame.transactions.max(1),
                });
            }
            frames.extend_from_slice(listed);
        }
        let earlier = self.recovery.unfinished().unwrap_or_default();
        // What an earlier redo had not reached was to run no earlier than the open slot.
        sources.extend((time < latest && !earlier.sources.is_empty()).then_some(RedoSource::Time(latest)));
        if rules >= Rules::V5 {
            sources.extend(earlier.inherited(self.recovery.cursor));
        } else {
            sources.extend(earlier.timed(self.recovery.cursor).map(|(_, source)| source));
        }
        while sources.pop_if(|last| matches!(last, RedoSource::Slot { .. } | RedoSource::Rules(_))).is_some()
        {
        }
        // Only the redo now says which rules the network has reached.
        if rules_in(fork + 1) < rules && !sources.contains(&RedoSource::Rules(rules)) {
            sources.push(RedoSource::Rules(rules));
        }
        let redo =
            Arc::new(Redo { sources, after_invalid_record: nonce.is_none() || earlier.after_invalid_record });

        let fork_header = self.sealed[place].header().clone();
        let open = fork_header
            .child(branch, timestamp)
            .upgraded(rules_in(fork + 1))
            .configured(settings_in(fork + 1))
            .salted(salt);
        self.tip = Tip::open(open.clone(), self.params.chains);
        self.verified = self.verified.min(fork);
        self.work_version += 1;

        let total = redo.transactions();
        let dropped = dropped.iter().map(|sealed| sealed.hash).collect();
        let reorg = Arc::new(Reorg { fork: fork_header, open, dropped, redo });
        let mut abandoned = std::mem::take(&mut self.recovery.abandoned);
        abandoned.append(&mut frames);
        self.recovery = Recovery {
            reorg: Some((reorg.clone(), nonce)),
            total,
            cursor: 0,
            finished_in: (total == 0).then_some(fork + 1),
            abandoned,
        };
        debug_assert_eq!(self.rules(), rules);
        self.emit(Notice::Other(Event::Reorg(reorg.clone())), out);
        reorg
    }
}
