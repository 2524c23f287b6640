//! The threads that run tasks. They take them in order, so the oldest always has one.
//!
//! A task goes to the worker that has been idle for the shortest time, whose core still has the programs and the hot keys.

use super::Task;
use crate::{faults::Faults, sequencer::RunNews};
use futures::future::select_all;
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    io,
    sync::{
        Arc, Weak,
        mpsc::{SyncSender, sync_channel},
    },
    thread,
};
use tokio::sync::{mpsc, oneshot};

/// The engine runs on this stack.
pub const STACK_BYTES: usize = 64 << 20;

/// They end when it is dropped. The sequencer bounds how many tasks wait.
pub struct Workers(Arc<Mutex<Board>>);

type Job = (Task, mpsc::Sender<RunNews>);

/// One of the two is empty.
#[derive(Default)]
struct Board {
    jobs: VecDeque<Job>,
    idle: Vec<SyncSender<Job>>,
}

/// Blocks until there is one, or the board is gone.
fn next_job(board: &Weak<Mutex<Board>>) -> Option<Job> {
    let given = {
        let board = board.upgrade()?;
        let mut board = board.lock();
        if let Some(job) = board.jobs.pop_front() {
            return Some(job);
        }
        let (idle, given) = sync_channel(1);
        board.idle.push(idle);
        given
    };
    given.recv().ok()
}

impl Workers {
    /// How many a builder has with so many cores. One core is left to the network and the sequencer.
    pub fn count(threads: usize) -> usize {
        if threads > 1 { (threads - 1).max(2) } else { 0 }
    }

    /// Also gives a future that ends once any has.
    pub fn start(count: usize, faults: &Arc<Faults>) -> io::Result<(Self, impl Future<Output = ()> + use<>)> {
        let (board, mut stopped) = (Arc::default(), Vec::new());
        for number in 0..count {
            let ((alive, has_stopped), board, faults) =
                (oneshot::channel::<()>(), Arc::downgrade(&board), faults.clone());
            thread::Builder::new().name(format!("worker-{number}")).stack_size(STACK_BYTES).spawn(
                move || {
                    let (_alive, mut engine) = (alive, None);
                    while let Some((task, news)) = next_job(&board) {
                        let report = |done| _ = news.blocking_send(RunNews::Done(Box::new(done)));
                        task.run((&mut engine, &faults), || (), report);
                    }
                },
            )?;
            stopped.push(has_stopped);
        }
        let any_stopped = async move {
            if stopped.is_empty() { std::future::pending().await } else { _ = select_all(stopped).await }
        };
        Ok((Self(board), any_stopped))
    }

    pub fn give(&self, task: Task, news: mpsc::Sender<RunNews>) {
        let mut board = self.0.lock();
        let Some(worker) = board.idle.pop() else { return board.jobs.push_back((task, news)) };
        drop(board);
        _ = worker.send((task, news));
    }
}
