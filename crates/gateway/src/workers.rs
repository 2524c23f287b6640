//! The threads on which reads do their heavy work. There are few, so reads cannot starve sends.

use crate::{limits, rpc::RpcError};
use flotilla_machine::Machine;
use std::panic::{AssertUnwindSafe, catch_unwind};
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce(&mut Machine) + Send>;

/// Jobs run in the order given. The threads end when this is dropped.
pub struct Workers(flume::Sender<Job>);

impl Workers {
    pub fn start(threads: usize) -> std::io::Result<Self> {
        let (jobs, queue) = flume::bounded::<Job>(limits::CONCURRENT_READS + limits::SUBSCRIPTIONS);
        for _ in 0..threads.max(1) {
            let queue = queue.clone();
            std::thread::Builder::new().name("reads".into()).spawn(move || {
                let mut machine = Machine::new();
                for job in queue {
                    // A panic costs only its own request, whose reply is dropped.
                    _ = catch_unwind(AssertUnwindSafe(|| job(&mut machine)));
                }
            })?;
        }
        Ok(Self(jobs))
    }

    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        self.execute(|_| work()).await?
    }

    /// Work whose caller has stopped waiting is skipped.
    pub async fn execute<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Machine) -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        let (reply, result) = oneshot::channel();
        let job = move |machine: &mut Machine| {
            if !reply.is_closed() {
                _ = reply.send(work(machine));
            }
        };
        self.0.try_send(Box::new(job)).map_err(|_| RpcError::OVERLOADED)?;
        result.await.map_err(|_| RpcError::Internal("the request caused a panic".into()))
    }
}
