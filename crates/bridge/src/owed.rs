//! How an attester finds the first exit that is owed. There can be any number, so no request loses its work.
//!
//! An exit is owed only if its key has had the coin at the end of every slot since its delivery. One slot would not do:
//! a signer could have the coin just then, and never when the exit is sent.

use crate::{Attester, Error, Result, abi::Bridge, exit, history::Failure};
use alloy_primitives::TxHash;
use flotilla_protocol::{Slot, Transaction};
use std::{collections::BTreeMap, ops::Range};

/// So many messages are held at once, and looked at again after a failure.
const STEP: u64 = 500;

/// How far the messages from `start` are known to be in order.
#[derive(Default)]
pub struct Progress {
    start: u64,
    /// Genesis has none of the tokens of those before this.
    backed: u64,
    /// None before this was owed, each at that slot or an earlier one. A checkpoint there would have served it too.
    served: BTreeMap<Slot, u64>,
    /// The message that was last found to be able to run, and the first slot at which its coin is yet to be checked.
    funded: Option<(u64, Slot)>,
}

impl Progress {
    /// What a later slot showed does not count, since the exit may have run only by then.
    fn served_at(&self, slot: Slot) -> u64 {
        self.served.range(..=slot).map(|(_, end)| *end).max().unwrap_or(self.start)
    }

    /// `judge` gives the first of some messages that is owed at the slot.
    fn advance(
        &mut self,
        slot: Slot,
        end: u64,
        mut judge: impl FnMut(Range<u64>) -> Result<Option<u64>>,
    ) -> Result<u64> {
        for indexes in steps(self.served_at(slot)..end) {
            if let Some(owed) = judge(indexes.clone())? {
                return Ok(owed);
            }
            self.served.insert(slot, indexes.end);
        }
        Ok(end)
    }
}

fn steps(Range { start, end }: Range<u64>) -> impl Iterator<Item = Range<u64>> {
    (start..end).step_by(STEP as usize).map(move |first| first..end.min(first + STEP))
}

/// The first of these that passes a test which, once passed, stays so. Else their end.
fn first_where(mut slots: Range<Slot>, passes: impl Fn(Slot) -> Result<bool>) -> Result<Slot> {
    while !slots.is_empty() {
        let middle = slots.start.midpoint(slots.end);
        slots = if passes(middle)? { slots.start..middle } else { middle + 1..slots.end };
    }
    Ok(slots.start)
}

impl Attester {
    /// The first of these messages that is owed at the slot, or else their end. Fails if genesis has one's token.
    pub(crate) fn served(&self, progress: &mut Progress, indexes: Range<u64>, slot: Slot) -> Result<u64> {
        if progress.start != indexes.start {
            *progress = Progress { start: indexes.start, backed: indexes.start, ..Progress::default() };
        }
        for indexes in steps(progress.backed..indexes.end) {
            self.backing.check_tokens(&self.deployment.messages(indexes.clone())?)?;
            progress.backed = indexes.end;
        }
        let mut funded = progress.funded;
        let served =
            progress.advance(slot, indexes.end, |indexes| self.first_owed(&mut funded, indexes, slot));
        progress.funded = funded;
        served
    }

    fn first_owed(
        &self,
        funded: &mut Option<(u64, Slot)>,
        indexes: Range<u64>,
        slot: Slot,
    ) -> Result<Option<u64>> {
        for (index, exit) in self.deployment.exits(&self.params, indexes)? {
            let could_run = match self.history.failure(&exit, slot)? {
                Some(Failure { signer, was_funded }) => was_funded && exit::can_run(&exit, signer),
                None => {
                    exit::can_run(&exit, self.history.signer(&exit, slot)?)
                        && self.has_kept_coin(funded, index, &exit, slot)?
                }
            };
            if could_run && !self.is_excused(exit.hash)? {
                tracing::warn!(index, slot, transaction = %exit.hash, "an exit is owed");
                return Ok(Some(index));
            }
        }
        Ok(None)
    }

    /// At the end of each slot from the message's delivery to just before this one.
    fn has_kept_coin(
        &self,
        funded: &mut Option<(u64, Slot)>,
        index: u64,
        exit: &Transaction,
        slot: Slot,
    ) -> Result<bool> {
        let is_delivered = |slot| Ok(self.history.read(&Bridge::summaryCall {}, slot)?.delivered > index);
        let unchecked = match *funded {
            Some((same, unchecked)) if same == index => unchecked,
            _ => {
                first_where(self.history.first().max(self.params.first_block.number(1))..slot, is_delivered)?
            }
        };
        for earlier in unchecked..slot {
            match self.history.signer(exit, earlier) {
                Ok(signer) if signer.balance < exit::cost(&exit.envelope) => return Ok(false),
                // What this attester has not seen excuses nothing.
                Ok(_) | Err(Error::Unwatched(_)) => *funded = Some((index, earlier + 1)),
                Err(error) => return Err(error),
            }
        }
        Ok(true)
    }

    /// By its hash, since anyone can post the same exit under a new number.
    fn is_excused(&self, hash: TxHash) -> Result<bool> {
        for &index in &self.excused {
            let mut named = self.deployment.exits(&self.params, index..index.saturating_add(1))?;
            if named.any(|(_, exit)| exit.hash == hash) {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_finds_the_first_slot_that_passes() {
        for (end, first) in (3..12).flat_map(|end| (0..14).map(move |first| (end, first))) {
            assert_eq!(first_where(3..end, |slot| Ok(slot >= first)).unwrap(), first.clamp(3, end));
        }
    }

    #[test]
    fn requests_that_each_fail_after_one_step_still_get_through_all() {
        let (mut progress, mut judged) = (Progress::default(), 0);
        let answer = (1..=80).find_map(|slot| {
            let mut lookups = [Ok(None), Err(Error::OtherQueue)].into_iter();
            let judge = |indexes: Range<u64>| lookups.next().unwrap().inspect(|_| judged += indexes.count());
            progress.advance(slot, 40_000, judge).ok()
        });
        assert_eq!((answer, judged), (Some(40_000), 40_000));
    }

    #[test]
    fn an_exit_that_ran_in_a_later_slot_is_still_owed_at_an_earlier_one() {
        let mut progress = Progress::default();
        let served = [8, 9, 8, 10].map(|slot| {
            progress
                .advance(slot, 900, |indexes| Ok((slot < 9 && indexes.contains(&700)).then_some(700)))
                .unwrap()
        });
        assert_eq!(served, [700, 900, 700, 900]);
    }
}
