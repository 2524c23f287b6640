//! Where the outcomes of one socket's sends gather. They share it, so that none needs a channel of its own.

use super::Outcome;
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::Arc,
    task::{Context, Waker},
};

/// Its sends are numbered in order, and given up in that order.
#[derive(Clone, Default)]
pub struct Inbox(Arc<Mutex<Contents>>);

#[derive(Default)]
struct Contents {
    outcomes: VecDeque<(u64, Outcome)>,
    first_awaited: u64,
    waker: Option<Waker>,
}

impl Inbox {
    /// False if that send has been given up.
    pub(super) fn post(&self, number: u64, outcome: Outcome) -> bool {
        let mut contents = self.0.lock();
        if number < contents.first_awaited {
            return false;
        }
        contents.outcomes.push_back((number, outcome));
        let waker = contents.waker.take();
        drop(contents);
        waker.into_iter().for_each(Waker::wake);
        true
    }

    pub(super) fn awaits(&self, number: u64) -> bool {
        number >= self.0.lock().first_awaited
    }

    /// Takes all that has come. The task is woken when more does.
    pub fn take(&self, cx: &Context) -> VecDeque<(u64, Outcome)> {
        let mut contents = self.0.lock();
        contents.waker = Some(cx.waker().clone());
        std::mem::take(&mut contents.outcomes)
    }

    /// Takes no more outcomes for the sends before this one, and gives all that it has.
    pub fn give_up_before(&self, number: u64) -> VecDeque<(u64, Outcome)> {
        let mut contents = self.0.lock();
        contents.first_awaited = contents.first_awaited.max(number);
        std::mem::take(&mut contents.outcomes)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_outcome_is_either_taken_or_declined() {
        let (inbox, outcome) = (Inbox::default(), || Outcome::Unknown(String::new()));
        assert!(inbox.post(0, outcome()));
        assert!(inbox.give_up_before(2).into_iter().map(|(number, _)| number).eq([0]));
        assert_eq!(
            [1, 2].map(|number| (inbox.awaits(number), inbox.post(number, outcome()))),
            [(false, false), (true, true)]
        );
        assert!(
            inbox.take(&Context::from_waker(Waker::noop())).into_iter().map(|(number, _)| number).eq([2])
        );
    }
}
