//! Threads that join a call for a while, and sleep in between.
//!
//! A call takes a millisecond or two. Rayon's threads look for more work for much of that, and wake others to look too, and
//! its scope waits for a thread that has yet to get a core.

use parking_lot::Mutex;
use std::{
    any::Any,
    collections::VecDeque,
    io,
    panic::{AssertUnwindSafe, catch_unwind, resume_unwind},
    sync::Arc,
    thread::{self, Thread},
};

/// It is given the helper's number.
type Help<'a> = &'a (dyn Fn(usize) + Sync);

/// They end when it is dropped.
pub struct Helpers(Arc<Mutex<Board>>);

#[derive(Default)]
struct Board {
    /// One for each helper that is wanted and has not begun.
    wanted: VecDeque<Arc<Job>>,
    /// The last is woken first, since its core's caches are the warmest.
    idle: Vec<Thread>,
    is_closed: bool,
}

struct Job {
    /// Only a helper that is counted as running may call it.
    help: Help<'static>,
    caller: Thread,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    running: usize,
    panic: Option<Box<dyn Any + Send>>,
}

/// Once it is dropped, no helper has its job.
struct Scope<'a>(&'a Mutex<Board>, Arc<Job>);

impl Helpers {
    pub fn start(count: usize) -> io::Result<Self> {
        let helpers = Self(Arc::default());
        for number in 0..count {
            let board = helpers.0.clone();
            thread::Builder::new().name(format!("engine-{number}")).spawn(move || serve(&board, number))?;
        }
        Ok(helpers)
    }

    /// Runs `lead`, which is given a function that asks for one more helper to run `help`. Then it waits for those that
    /// have begun, and passes on a panic of theirs. The others never begin.
    pub fn scope<T>(&self, help: Help, lead: impl FnOnce(&dyn Fn()) -> T) -> T {
        #[expect(unsafe_code, reason = "the threads outlive what they borrow")]
        // SAFETY: the scope is dropped before this returns or unwinds, and no helper calls `help` after that.
        let help = unsafe { std::mem::transmute::<Help<'_>, Help<'static>>(help) };
        let job = Arc::new(Job { help, caller: thread::current(), progress: Mutex::default() });
        let scope = Scope(&self.0, job.clone());
        let result = lead(&|| scope.recruit());
        drop(scope);
        job.progress.lock().panic.take().map_or(result, |panic| resume_unwind(panic))
    }
}

impl Drop for Helpers {
    fn drop(&mut self) {
        let mut board = self.0.lock();
        board.is_closed = true;
        board.idle.iter().for_each(Thread::unpark);
    }
}

impl Scope<'_> {
    fn recruit(&self) {
        let mut board = self.0.lock();
        board.wanted.push_back(self.1.clone());
        let helper = board.idle.pop();
        drop(board);
        helper.iter().for_each(Thread::unpark);
    }
}

impl Drop for Scope<'_> {
    fn drop(&mut self) {
        self.0.lock().wanted.retain(|job| !Arc::ptr_eq(job, &self.1));
        while self.1.progress.lock().running > 0 {
            thread::park();
        }
    }
}

fn serve(board: &Mutex<Board>, number: usize) {
    flotilla_workers::cores::pin(1 + number);
    let this = thread::current();
    loop {
        let mut board = board.lock();
        // It may have woken for no reason.
        board.idle.retain(|other| other.id() != this.id());
        if let Some(job) = board.wanted.pop_front() {
            // While it has the board, so that the scope finds the job either there or running.
            job.progress.lock().running += 1;
            drop(board);
            let panic = catch_unwind(AssertUnwindSafe(|| (job.help)(number))).err();
            let mut progress = job.progress.lock();
            *progress = Progress { running: progress.running - 1, panic: progress.panic.take().or(panic) };
            drop(progress);
            job.caller.unpark();
        } else if board.is_closed {
            return;
        } else {
            board.idle.push(this.clone());
            drop(board);
            thread::park();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::sync::{
        Barrier,
        atomic::{AtomicUsize, Ordering::SeqCst},
    };

    #[test]
    fn a_scope_waits_for_the_helpers_that_have_begun_even_if_it_panics() {
        let (helpers, all_begun, ended) = (Helpers::start(3).unwrap(), Barrier::new(4), AtomicUsize::new(0));
        let help = |number: usize| {
            all_begun.wait();
            (0..100).for_each(|_| thread::yield_now());
            ended.fetch_add(1 << number, SeqCst);
        };
        for panics in [false, true, false] {
            let lead = |recruit: &dyn Fn()| {
                (0..3).for_each(|_| recruit());
                all_begun.wait();
                assert!(!panics);
            };
            assert_eq!(catch_unwind(AssertUnwindSafe(|| helpers.scope(&help, lead))).is_err(), panics);
            assert_eq!(ended.swap(0, SeqCst), 0b111);
        }
    }

    #[test]
    fn a_scope_does_not_wait_for_a_helper_that_is_busy_elsewhere() {
        let (helpers, both) = (Helpers::start(1).unwrap(), Barrier::new(2));
        helpers.scope(&|_| _ = (both.wait(), both.wait()), |recruit| {
            recruit();
            both.wait();
            helpers.scope(&|_| unreachable!("its scope has ended"), |recruit| recruit());
            assert!(helpers.0.lock().wanted.is_empty());
            both.wait();
        });
    }

    #[test]
    #[should_panic(expected = "as planned")]
    fn a_helpers_panic_reaches_the_caller() {
        let (helpers, both) = (Helpers::start(1).unwrap(), Barrier::new(2));
        let help = |_| {
            both.wait();
            panic!("as planned")
        };
        helpers.scope(&help, |recruit| _ = (recruit(), both.wait()));
    }
}
