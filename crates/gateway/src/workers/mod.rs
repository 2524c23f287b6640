//! The threads on which reads do their heavy work. There are few, so reads cannot starve sends.

mod fair;
mod runtimes;

pub use runtimes::Seat;

use crate::{clients::Connection, error::RpcError, methods::Reply};
use fair::FairJobs;
use flotilla_machine::Machine;
use futures::FutureExt;
use parking_lot::Mutex;
use std::{
    iter,
    panic::{AssertUnwindSafe, catch_unwind},
    sync::Arc,
    time::Instant,
};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

type Job = Box<dyn FnOnce(&mut Machine) + Send>;

/// Starts `work` as a task of its own, which ends if the result is dropped. It is for work that holds what others wait
/// for, since a request stands still whenever its client does.
pub fn apart<T: Send + 'static>(
    work: impl Future<Output = Result<T, RpcError>> + Send + 'static,
) -> impl Future<Output = Result<T, RpcError>> {
    AbortOnDropHandle::new(tokio::spawn(work)).map(|ended| ended?)
}

/// The threads end when its last clone is dropped.
#[derive(Clone)]
pub struct Workers {
    jobs: Arc<Mutex<FairJobs<Job>>>,
    wake: flume::Sender<()>,
    pub runtimes: Arc<runtimes::Runtimes>,
}

impl Workers {
    /// One connection may keep `threads` busy. There is one more, so that the others need not wait for its long jobs.
    pub fn start(threads: usize) -> std::io::Result<Self> {
        let jobs = Arc::new(Mutex::new(FairJobs::<Job>::new(threads)));
        let (wake, woken) = flume::bounded(threads + 1);
        for _ in 0..=threads {
            let (jobs, woken) = (jobs.clone(), woken.clone());
            std::thread::Builder::new().name("reads".into()).spawn(move || {
                let mut machine = Machine::new();
                for (client, job) in woken.iter().flat_map(|()| iter::from_fn(|| jobs.lock().take())) {
                    let started = Instant::now();
                    // A panic costs only its own request, whose reply is dropped.
                    _ = catch_unwind(AssertUnwindSafe(|| job(&mut machine)));
                    jobs.lock().finish(client, started.elapsed());
                }
            })?;
        }
        Ok(Self { jobs, wake, runtimes: runtimes::Runtimes::start(threads)?.into() })
    }

    /// Makes a reply, which is counted from then on.
    pub async fn reply(&self, render: impl FnOnce() -> Reply + Send + 'static) -> Reply {
        let connection = Connection::current();
        self.run(move || connection.hand_over_reply(render())).await?.reply
    }

    /// The result must be small, or carry its own charge, or be [held](crate::clients::hold) already.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        self.execute(|_| work()).await?
    }

    /// Runs `work` in the [current](Connection::current) connection's turn, once that has room for a reply.
    /// So no other client's request may wait for the result. Work whose caller has stopped waiting is skipped.
    pub async fn execute<T: Send + 'static, W: FnOnce(&mut Machine) -> T + Send + 'static>(
        &self,
        mut work: W,
    ) -> Result<T, RpcError> {
        let connection = Connection::current();
        let _place = connection.jobs().acquire().await;
        loop {
            connection.room_for_replies().await;
            let ((reply, result), client) = (oneshot::channel(), connection.clone());
            let job = move |machine: &mut Machine| {
                if !reply.is_closed() {
                    // Earlier jobs may have taken the room since.
                    _ = reply.send(if client.has_room_for_replies() { Ok(work(machine)) } else { Err(work) });
                }
            };
            self.jobs.lock().push(connection.id(), Box::new(job));
            _ = self.wake.try_send(());
            match result.await.map_err(|_| RpcError::Internal("the request caused a panic".into()))? {
                Ok(value) => return Ok(value),
                Err(not_run) => work = not_run,
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{limits, render::Json};
    use std::pin::pin;

    #[tokio::test]
    async fn a_reply_counts_until_its_request_takes_it() {
        let (workers, clients) = (Workers::start(1).unwrap(), crate::rpc::clients());
        let connection = clients.admit([10, 0, 0, 1].into()).unwrap();
        let data = || vec![0; limits::UNWRITTEN_BYTES / 2];
        for made in [Ok(Json::long_data(&data())), Err(RpcError::Reverted(data().into()))] {
            let (start, started) = flume::bounded(1);
            let render = move || started.recv().map(|()| made).unwrap();
            let mut reply = pin!(connection.scope(workers.reply(render)));
            assert!(reply.as_mut().now_or_never().is_none());
            // A connection's jobs run in order, and it has one thread here.
            let (end, ended) = flume::bounded(1);
            workers.jobs.lock().push(connection.id(), Box::new(move |_| _ = end.send(())));
            start.send(()).unwrap();
            ended.recv().unwrap();

            assert!(!connection.has_room_for_replies());
            assert!(matches!(reply.await, Ok(_) | Err(RpcError::Rendered(3, _))));
            assert!(connection.has_room_for_replies());
        }
    }
}
