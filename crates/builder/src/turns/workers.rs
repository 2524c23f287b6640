//! The threads that run tasks. They take them in order, so the oldest always has one.

use super::Task;
use crate::{faults::Faults, sequencer::RunNews};
use crossbeam_channel::{Sender, unbounded};
use futures::future::select_all;
use std::{io, sync::Arc, thread};
use tokio::sync::{mpsc, oneshot};

/// The engine runs on this stack.
pub const STACK_BYTES: usize = 64 << 20;

/// They end when it is dropped. The sequencer bounds how many tasks wait.
pub struct Workers(Sender<(Task, mpsc::Sender<RunNews>)>);

impl Workers {
    /// How many a builder has with so many cores. One core is left to the network and the sequencer.
    pub fn count(threads: usize) -> usize {
        if threads > 1 { (threads - 1).max(2) } else { 0 }
    }

    /// Also gives a future that ends once any has.
    pub fn start(count: usize, faults: &Arc<Faults>) -> io::Result<(Self, impl Future<Output = ()> + use<>)> {
        let ((tasks, queue), mut stopped) = (unbounded::<(Task, mpsc::Sender<_>)>(), Vec::new());
        for number in 0..count {
            let ((alive, has_stopped), queue, faults) =
                (oneshot::channel::<()>(), queue.clone(), faults.clone());
            thread::Builder::new().name(format!("worker-{number}")).stack_size(STACK_BYTES).spawn(
                move || {
                    let (_alive, mut engine) = (alive, None);
                    for (task, news) in queue {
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
        Ok((Self(tasks), any_stopped))
    }

    pub fn give(&self, task: Task, news: mpsc::Sender<RunNews>) {
        _ = self.0.send((task, news));
    }
}
