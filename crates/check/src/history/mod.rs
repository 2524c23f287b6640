//! Judges what clients were told by what the final records say.

mod clock;
mod conditions;
mod drops;
mod finality;
mod index;
mod makers;
mod outcomes;
mod overload;
mod probes;
mod reads;
mod receipts;
mod redo;
mod redone;
mod reorgs;
mod resends;
mod service;
mod timestamps;

pub use index::{History, last_slot_with_a_receipt};

use crate::{
    Evidence,
    findings::Tally,
    ledger::{Fate, Ledger},
};
use conditions::Conditions;
use flotilla_load::history::Micros;
use index::Send;

const SECOND: Micros = 1_000_000;

/// What every check of a history looks at.
#[derive(Clone, Copy)]
struct Case<'a> {
    history: &'a History,
    ledger: &'a Ledger,
    conditions: &'a Conditions<'a>,
    tally: &'a Tally,
}

impl<'a> Case<'a> {
    fn fate(self, send: &Send) -> Option<&'a Fate> {
        send.fate().map(|id| &self.ledger.fates[id])
    }
}

pub fn judge(history: &History, ledger: &Ledger, evidence: &Evidence<'_>, tally: &Tally) {
    if !history.complete {
        tally.skip(
            "that every final transaction was sent, because a generator's history is missing or cut short"
                .into(),
        );
    }
    let case = Case { history, ledger, conditions: &Conditions::new(history, evidence.nodes), tally };
    let clock = clock::Clock::new(case);
    let forks = reorgs::Forks::new(case, &clock);
    rayon::scope(|scope| {
        scope.spawn(|_| forks.check(case));
        scope.spawn(|_| receipts::check(case, &clock, &forks));
        scope.spawn(|_| finality::check(case, &clock));
        scope.spawn(|_| reads::check(case, &clock, &forks));
        scope.spawn(|_| probes::check(case, &forks));
        scope.spawn(|_| timestamps::check(case, &clock, &forks, evidence.params.slot_ms));
        scope.spawn(|_| redo::check(case));
        scope.spawn(|_| redone::check(case, &forks));
        scope.spawn(|_| drops::check(case, &forks));
        scope.spawn(|_| resends::check(case, &forks));
        scope.spawn(|_| outcomes::check(case));
        scope.spawn(|_| makers::check(case, evidence.params.key_start()));
        scope.spawn(|_| service::check(case));
        scope.spawn(|_| overload::check(case));
    });
}
