//! Passing on the runs that lacked a program, to be traced.

use super::Committer;
use crate::{
    cells::Current,
    library::Fork,
    parallel::{guess::Guess, learner::Lesson},
};
use flotilla_machine::Access;
use flotilla_protocol::{StateReader, Transaction};
use std::sync::Arc;

/// Only a path that has spent no more than this gets programs for single calls, or a whole one, which has no other bound
/// on its time.
const MAX_TRACED_GAS: [u64; 2] = [6_000_000, 1_000_000];
/// An entry whose paths mostly fail waits this many times as long to learn another.
const RELUCTANCE: u32 = 32;

impl<S: StateReader> Committer<'_, '_, '_, S> {
    pub(super) fn is_unlearnable(&self, fork: Option<Fork>) -> bool {
        fork.is_none_or(|fork| self.lessons.has_given_up(fork))
    }

    pub(super) fn learn_from(&mut self, transaction: &Arc<Transaction>, run: &Guess) {
        let (outcome, lacking, trail) = match run {
            Guess::Plain(outcome, lacking) => (outcome, *lacking, None),
            Guess::Trailed(outcome, trail, fork) => (outcome, [None, *fork], Some(trail)),
            _ => return,
        };
        let setting = self.setting;
        for (fork, most) in lacking.into_iter().zip(MAX_TRACED_GAS) {
            let Some(fork) = fork.filter(|_| outcome.gas_spent <= most) else { continue };
            let is_poor =
                setting.library.mature_root(fork).is_some_and(|root| self.tallies[root as usize].is_poor());
            let patience = setting.options.patience * if is_poor { RELUCTANCE } else { 1 };
            self.lessons.offer(fork, patience, || {
                let touches = match trail {
                    Some(trail) => trail.reads(&Current(&self.cells, setting.state))?,
                    None => outcome.access.touches.clone(),
                };
                Some(Lesson {
                    edition: setting.library.edition_of(fork),
                    fork,
                    env: setting.plain.env.clone(),
                    transaction: transaction.clone(),
                    access: Access { touches, tip: outcome.access.tip },
                    options: setting.options,
                })
            });
        }
    }
}
