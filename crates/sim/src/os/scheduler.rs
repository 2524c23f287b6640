//! Threads, the ways in which they wait, and the queue of events that moves time on.

use super::{
    Answer, Host, Kernel, Nanos,
    fiber::{Fiber, Main, Switch},
    kernel,
};
use libc::{c_void, pthread_t};
use rand::RngExt;

pub enum Event {
    Run { thread: usize },
    Deliver { socket: usize },
}

pub struct Process {
    pub host: Host,
    pub is_dead: bool,
    /// While it is paused, the threads whose turn has come.
    held: Option<Vec<usize>>,
}

pub struct Thread {
    pub process: usize,
    /// Its computing time: what it has yet to wait for, and the rest.
    pub debt: Nanos,
    pub paid: Nanos,
    /// `None` once another thread has it.
    fiber: Option<Fiber>,
    main: Option<(Main, *mut c_void)>,
    /// Its place in the queue of events.
    turn: Option<(Nanos, u64)>,
    is_waiting: bool,
    has_ended: bool,
    is_detached: bool,
    joiner: Option<usize>,
}

impl Process {
    pub fn new(host: Host) -> Self {
        Self { host, is_dead: false, held: None }
    }
}

impl Thread {
    pub fn new(process: usize, fiber: Fiber) -> Self {
        Self {
            process,
            debt: 0,
            paid: 0,
            fiber: Some(fiber),
            main: None,
            turn: None,
            is_waiting: false,
            has_ended: false,
            is_detached: false,
            joiner: None,
        }
    }
}

impl Kernel {
    pub(super) fn schedule(&mut self, at: Nanos, event: Event) -> (Nanos, u64) {
        self.scheduled += 1;
        let key = (at.max(self.now), self.scheduled);
        self.events.insert(key, event);
        key
    }

    fn run_at(&mut self, thread: usize, at: Nanos) {
        if let Some(earlier) = self.threads[thread].turn {
            self.events.remove(&earlier);
        }
        self.threads[thread].turn = Some(self.schedule(at, Event::Run { thread }));
    }

    fn run_soon(&mut self, thread: usize) {
        let delay = self.random.random_range(0..=self.wake_ns);
        self.run_at(thread, self.now + delay);
    }

    /// Ends the thread's [`wait`], if it is in one.
    pub(super) fn wake(&mut self, thread: usize) {
        if std::mem::take(&mut self.threads[thread].is_waiting) {
            self.run_soon(thread);
        }
    }

    pub(super) fn set_paused(&mut self, process: usize, is_paused: bool) {
        let held = std::mem::replace(&mut self.processes[process].held, is_paused.then(Vec::new));
        held.into_iter().flatten().for_each(|thread| self.run_soon(thread));
    }

    /// Moves time on until some thread can run. Gives `None` if that is the current one.
    fn next_turn(&mut self) -> Option<Switch> {
        self.debt();
        self.book_work();
        let next = loop {
            let ((at, _), event) = self.events.pop_first().expect("every thread waits for ever");
            self.now = at;
            match event {
                Event::Deliver { socket } => self.deliver(socket),
                Event::Run { thread: id } => {
                    let thread = &mut self.threads[id];
                    (thread.turn, thread.is_waiting) = (None, false);
                    match &mut self.processes[thread.process] {
                        Process { is_dead: true, .. } => {}
                        Process { held: Some(held), .. } => held.push(id),
                        Process { host, .. } if host.0 > 0 && at < self.standstill => {
                            self.run_at(id, self.standstill)
                        }
                        _ => break id,
                    }
                }
            }
        };
        let previous = std::mem::replace(&mut self.current, next);
        let from = self.threads[previous].fiber.as_mut()?.leave();
        let switch = self.threads[next].fiber.as_ref().filter(|_| next != previous)?.enter(from);
        self.recycle(previous);
        Some(switch)
    }

    fn recycle(&mut self, thread: usize) {
        let thread = &mut self.threads[thread];
        self.spare_fibers.extend(thread.fiber.take_if(|_| thread.has_ended && thread.is_detached));
    }

    pub(super) fn create_thread(
        &mut self,
        stack_bytes: usize,
        main: Main,
        argument: *mut c_void,
    ) -> pthread_t {
        let spare = self.spare_fibers.iter().rposition(|fiber| fiber.stack_bytes == stack_bytes);
        let mut fiber = spare.map_or_else(|| Fiber::new(stack_bytes), |at| self.spare_fibers.swap_remove(at));
        fiber.reset(thread_main);
        let handle = fiber.handle;
        self.threads
            .push(Thread { main: Some((main, argument)), ..Thread::new(self.current_process(), fiber) });
        self.run_soon(self.threads.len() - 1);
        handle
    }

    fn thread_of(&self, handle: pthread_t) -> usize {
        let has_it = |thread: &Thread| thread.fiber.as_ref().is_some_and(|fiber| fiber.handle == handle);
        self.threads.iter().rposition(has_it).expect("a thread that is neither joined nor detached")
    }

    pub(super) fn detach(&mut self, handle: pthread_t) {
        let thread = self.thread_of(handle);
        self.threads[thread].is_detached = true;
        self.recycle(thread);
    }

    pub(super) fn futex_wake(&mut self, address: usize, most: usize) -> usize {
        let Some(mut waiters) = self.futexes.remove(&address) else { return 0 };
        waiters.retain(|thread| !self.processes[self.threads[*thread].process].is_dead);
        let woken = most.min(waiters.len());
        waiters.drain(..woken).for_each(|thread| self.wake(thread));
        self.futexes.extend((!waiters.is_empty()).then_some((address, waiters)));
        woken
    }
}

extern "C" fn thread_main() -> ! {
    let (main, argument) = kernel(|kernel| kernel.threads[kernel.current].main.take()).expect("a new thread");
    main(argument);
    suspend(|kernel| {
        let thread = &mut kernel.threads[kernel.current];
        thread.has_ended = true;
        if let Some(joiner) = thread.joiner {
            kernel.wake(joiner);
        }
    });
    unreachable!("a thread that has ended gets no turn");
}

fn suspend(arrange: impl FnOnce(&mut Kernel)) {
    let switch = kernel(|kernel| {
        arrange(kernel);
        kernel.next_turn()
    });
    if let Some(switch) = switch {
        switch.make();
    }
}

pub fn sleep_until(end: Nanos) {
    suspend(|kernel| kernel.run_at(kernel.current, end));
}

/// Waits for a [wake](Kernel::wake), or for the deadline.
pub fn wait(deadline: Option<Nanos>) {
    suspend(|kernel| {
        kernel.threads[kernel.current].is_waiting = true;
        if let Some(deadline) = deadline {
            kernel.run_at(kernel.current, deadline);
        }
    });
}

pub fn join(handle: pthread_t) {
    let has_ended = |kernel: &mut Kernel| {
        let thread = kernel.thread_of(handle);
        kernel.threads[thread].joiner = Some(kernel.current);
        kernel.threads[thread].has_ended
    };
    while !kernel(has_ended) {
        wait(None);
    }
    kernel(|kernel| kernel.detach(handle));
}

pub fn futex_wait(address: usize, deadline: Option<Nanos>) -> Answer {
    kernel(|kernel| kernel.futexes.entry(address).or_default().push_back(kernel.current));
    wait(deadline);
    let was_not_woken = kernel(|kernel| {
        let waiters = kernel.futexes.get_mut(&address)?;
        waiters.remove(waiters.iter().position(|thread| *thread == kernel.current)?)
    });
    was_not_woken.map_or(Ok(0), |_| Err(libc::ETIMEDOUT))
}
