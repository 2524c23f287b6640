//! Lets the engine and the view work beside the sequencer, which meanwhile works on the pool.
//!
//! Each side keeps to one thread, and so to one core's cache. `journal/overlapped-loop.md` has the measurements.

use crate::sequencer::Input;
use flotilla_probe::{Step, step, threshold};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::io;
use tokio::sync::{mpsc, oneshot};

/// The engine runs on this stack.
pub const STACK_BYTES: usize = 64 << 20;
/// With fewer, the overlap saves less than its two wake-ups can cost on a virtual machine.
const LEAST_TRANSACTIONS: usize = 1024;

/// The default has no thread, so that a simulation repeats itself.
#[derive(Default)]
pub struct Overlap(Option<ThreadPool>);

impl Overlap {
    pub fn start() -> io::Result<Self> {
        let thread = ThreadPoolBuilder::new()
            .num_threads(1)
            .stack_size(STACK_BYTES)
            .start_handler(flotilla_workers::cores::pin);
        Ok(Self(Some(thread.thread_name(|_| "committer".into()).build().map_err(io::Error::other)?)))
    }

    /// Runs `here` on this thread. That is during `there` if there are enough `transactions`, and otherwise after it.
    pub fn join<A: Send, B>(
        &self,
        transactions: usize,
        there: impl FnOnce() -> A + Send,
        here: impl FnOnce() -> B,
    ) -> (A, B) {
        let Some(thread) = self.0.as_ref().filter(|_| transactions >= threshold(LEAST_TRANSACTIONS)) else {
            return (there(), here());
        };
        step(Step::Reached("overlap"));
        let mut theirs = None;
        let ours = thread.in_place_scope(|scope| {
            scope.spawn(|_| theirs = Some(there()));
            here()
        });
        (theirs.expect("it has run"), ours)
    }
}

/// What comes from gateways and trials, in order.
pub struct Inbox {
    first: Option<Input>,
    rest: mpsc::Receiver<Input>,
    /// It was emptied while the other thread worked.
    pub has_kept_up: bool,
}

impl Inbox {
    pub fn new(inputs: mpsc::Receiver<Input>) -> Self {
        Self { first: None, rest: inputs, has_kept_up: false }
    }

    /// Cancel-safe.
    pub async fn next(&mut self) -> Option<Input> {
        if self.first.is_some() { self.first.take() } else { self.rest.recv().await }
    }

    /// Blocks until `end` has its value. Meanwhile it passes inputs to `take`, unless that gives one back.
    pub fn take_until<T>(
        &mut self,
        mut end: oneshot::Receiver<T>,
        mut take: impl FnMut(Input) -> Option<Input>,
    ) -> Option<T> {
        let has_waited = end.is_empty();
        futures::executor::block_on(async {
            loop {
                tokio::select! {
                    biased;
                    Some(input) = self.next() => self.first = take(input),
                    value = &mut end => {
                        self.has_kept_up = has_waited;
                        return value.ok();
                    }
                }
                if self.first.is_some() || !end.is_empty() {
                    return end.await.ok();
                }
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn inputs_are_taken_while_the_other_thread_works_and_one_that_is_given_back_keeps_its_place() {
        let ((sender, inputs), (took, has_taken)) = (mpsc::channel(3), std::sync::mpsc::channel());
        let (mut inbox, (finish, end)) = (Inbox::new(inputs), oneshot::channel());
        let work = move || {
            (1..=3).for_each(|slot| assert!(sender.try_send(Input::Stored(slot)).is_ok()));
            finish.send(has_taken.recv_timeout(std::time::Duration::from_secs(60))).unwrap()
        };
        let take = |input| match input {
            Input::Stored(1) => took.send(1).err().and(None),
            input => Some(input),
        };
        let ((), taken) = Overlap::start().unwrap().join(usize::MAX, work, || inbox.take_until(end, take));
        assert_eq!(taken, Some(Ok(1)));
        let rest = [(); 2].map(|()| futures::executor::block_on(inbox.next()));
        assert!(matches!(rest, [Some(Input::Stored(2)), Some(Input::Stored(3))]));
    }

    #[test]
    #[should_panic(expected = "as planned")]
    fn a_panic_on_the_other_thread_ends_the_wait_for_inputs() {
        let ((_sender, inputs), (finish, end)) = (mpsc::channel(1), oneshot::channel::<()>());
        let work = move || assert!(finish.is_closed(), "as planned");
        Overlap::start().unwrap().join(usize::MAX, work, || Inbox::new(inputs).take_until(end, Some));
    }
}
