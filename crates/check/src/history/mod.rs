//! Judges what clients were told by what the final records say.

mod clock;
mod finality;
mod index;
mod reads;
mod receipts;
mod reorgs;
mod service;

pub use index::History;

use crate::{findings::Tally, ledger::Ledger};

/// What every check of a history looks at.
#[derive(Clone, Copy)]
struct Case<'a> {
    history: &'a History,
    ledger: &'a Ledger<'a>,
    tally: &'a Tally,
}

pub fn judge(history: &History, ledger: &Ledger<'_>, tally: &Tally) {
    if !history.complete {
        tally.skip(
            "that every final transaction was sent, because a generator's history is missing or cut short"
                .into(),
        );
    }
    let case = Case { history, ledger, tally };
    let clock = clock::Clock::new(case);
    let forks = reorgs::Forks::new(case, &clock);
    forks.check(case);
    receipts::check(case, &clock, &forks);
    finality::check(case, &clock);
    reads::check(case, &clock, &forks);
    service::check(case);
}
