//! Threads for the work that follows a seal, which finality waits for and no receipt does.
//!
//! A thread that is merely nice keeps its core for a whole time slice, so that work runs at idle priority, which gives way
//! at once. But a full machine starves an idle thread, and one cannot take its priority back. So there are two pools, and
//! the idle one is used only while there is much to do, the node keeps up, and [other nodes](shared) leave it room.

pub mod cores;
pub mod shared;
pub mod usage;

use rayon::{ThreadPool, ThreadPoolBuilder};
use std::sync::{
    Mutex, OnceLock,
    atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
};

/// A smaller record delays nothing.
const LARGE_RECORD_BYTES: u64 = 1 << 20;
/// How long a node that was late keeps to ordinary priority.
const HURRIED_SLOTS: u64 = 8;

#[derive(Clone, Copy)]
pub enum Priority {
    /// By this much, from the niceness with which the process started.
    Nice(i32),
    Idle,
}

impl Priority {
    /// Lowers the calling thread's priority to this, on Linux.
    pub fn adopt(self) {
        #[cfg(target_os = "linux")]
        #[expect(unsafe_code)]
        // SAFETY: these are plain system calls, and zeros are a valid `sched_param`.
        unsafe {
            match self {
                Self::Nice(niceness) => {
                    // No thread has been lowered before the first call.
                    static AT_START: std::sync::OnceLock<i32> = std::sync::OnceLock::new();
                    let at_start = AT_START.get_or_init(|| libc::getpriority(libc::PRIO_PROCESS, 0));
                    libc::setpriority(libc::PRIO_PROCESS, 0, at_start + niceness)
                }
                Self::Idle => libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()),
            };
        }
    }

    pub fn pool(self, name: &'static str, threads: usize) -> ThreadPool {
        let builder = ThreadPoolBuilder::new().num_threads(threads).thread_name(move |_| name.into());
        builder.start_handler(move |_| self.adopt()).build().expect("threads can be started")
    }
}

pub struct Workers {
    name: &'static str,
    ordinary: ThreadPool,
    idle: OnceLock<ThreadPool>,
    is_idle: AtomicBool,
    hurried_through: AtomicU64,
    room: Mutex<shared::Room>,
}

impl Workers {
    /// No `threads` means one for each core.
    pub fn new(name: &'static str, threads: usize, ordinary: Priority) -> Self {
        let ordinary = ordinary.pool(name, threads);
        Self {
            name,
            ordinary,
            idle: OnceLock::new(),
            is_idle: false.into(),
            hurried_through: 0.into(),
            room: Mutex::default(),
        }
    }

    /// Chooses the pool from now on, given a new record's size on all chains and whether the last is unfinished.
    pub fn begin(&self, slot: u64, bytes: u64, is_late: bool) {
        if is_late && bytes >= LARGE_RECORD_BYTES {
            self.hurried_through.store(slot + HURRIED_SLOTS, Relaxed);
        }
        let has_room = self.room.lock().expect("its holder does not panic").is_ample(slot, bytes);
        let keeps_up = slot > self.hurried_through.load(Relaxed);
        self.is_idle.store(bytes >= LARGE_RECORD_BYTES && keeps_up && has_room, Relaxed);
    }

    pub fn pool(&self) -> &ThreadPool {
        let start = || Priority::Idle.pool(self.name, self.threads());
        if self.is_idle.load(Relaxed) { self.idle.get_or_init(start) } else { &self.ordinary }
    }

    pub fn threads(&self) -> usize {
        self.ordinary.current_num_threads()
    }

    /// Runs `work` in turn with other such work, unless this is dropped before it starts.
    pub async fn run<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let (done, result) = tokio::sync::oneshot::channel();
        self.pool().spawn_fifo(move || {
            if !done.is_closed() {
                _ = done.send(work());
            }
        });
        result.await.expect("a panic in the pool aborts the process")
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn niceness_is_added_once_to_what_the_process_started_with() {
        let niceness = || {
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            stat.split(' ').nth(18).unwrap().parse::<i32>().unwrap()
        };
        if std::env::var_os("IS_NICED").is_none() {
            let mut again = std::process::Command::new("nice");
            again.arg(std::env::current_exe().unwrap()).arg("niceness_is_added").env("IS_NICED", "1");
            return assert!(again.output().unwrap().status.success());
        }
        let expected = (niceness() + 5).min(19);
        for _ in 0..2 {
            Priority::Nice(5).adopt();
            assert_eq!(niceness(), expected);
        }
    }

    #[test]
    fn only_large_records_of_a_node_that_keeps_up_get_idle_threads() {
        let workers = Workers::new("test", 1, Priority::Nice(5));
        let is_idle = |(slot, bytes, is_late)| {
            workers.begin(slot, bytes, is_late);
            let stat = workers.pool().install(|| std::fs::read_to_string("/proc/thread-self/stat")).unwrap();
            stat.split(' ').nth(40).unwrap() == libc::SCHED_IDLE.to_string()
        };
        let large = LARGE_RECORD_BYTES;
        let records =
            [(1, 9, true), (2, large, false), (3, large, true), (11, large, false), (12, large, false)];
        assert_eq!(records.map(is_idle), [false, true, false, false, true]);
    }
}
