//! How many requests a socket that only reads may take in.
//!
//! A read waits for its runtime several times, and each wait lasts a turn of every busy socket. If all those took in
//! requests at each turn, refusing them would leave no time to finish any. So sockets with more than a few requests
//! queue here, and only one for each thread is busy with new ones.

use super::socket::BURST;
use std::{
    sync::Arc,
    task::{Context, Poll},
};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio_util::sync::PollSemaphore;

/// What a socket may take in without a turn.
const FEW: usize = 4;

pub struct Intake {
    turns: PollSemaphore,
    is_queued: bool,
    /// The socket gives it back once other tasks have run.
    pub turn: Option<OwnedSemaphorePermit>,
}

impl Intake {
    pub fn new(turns: Arc<Semaphore>) -> Self {
        Self { turns: PollSemaphore::new(turns), is_queued: false, turn: None }
    }

    /// For the next round. If it is zero, the task is woken when that changes.
    pub fn allowance(&mut self, cx: &mut Context, has_sent: bool) -> usize {
        if !self.is_queued {
            return if has_sent { BURST } else { FEW };
        }
        let Poll::Ready(turn) = self.turns.poll_acquire(cx) else { return 0 };
        (self.turn, self.is_queued) = (turn, false);
        BURST
    }

    pub fn took(&mut self, requests: usize, allowance: usize, has_sent: bool) {
        match requests {
            0 => self.turn = None,
            _ => self.is_queued = requests == allowance && !has_sent,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::task::Waker;

    fn take(intake: &mut Intake, waiting: usize, has_sent: bool) -> usize {
        let allowance = intake.allowance(&mut Context::from_waker(Waker::noop()), has_sent);
        intake.took(waiting.min(allowance), allowance, has_sent);
        waiting.min(allowance)
    }

    #[test]
    fn only_sockets_with_many_reads_wait_for_each_other() {
        let turns = Arc::new(Semaphore::new(1));
        let [mut first, mut second, mut light, mut sender] = [(); 4].map(|()| Intake::new(turns.clone()));
        assert_eq!([(); 2].map(|()| take(&mut first, 9_999, false)), [FEW, BURST]);
        assert_eq!([(); 2].map(|()| take(&mut second, 9_999, false)), [FEW, 0]);
        assert_eq!([(); 2].map(|()| take(&mut light, FEW - 1, false)), [FEW - 1; 2]);
        assert_eq!([(); 2].map(|()| take(&mut sender, 9_999, true)), [BURST; 2]);

        first.turn = None;
        assert_eq!(take(&mut first, 9_999, false), 0, "the second is ahead of it");
        take(&mut second, 0, false);
        assert_eq!(take(&mut first, 9_999, false), BURST, "a turn that finds nothing is given back");
    }
}
