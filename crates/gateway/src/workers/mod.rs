//! The threads on which reads do their heavy work. There are few, so reads cannot starve sends.

mod fair;

use crate::{clients::Connection, error::RpcError};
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

/// The threads end when this is dropped.
pub struct Workers {
    jobs: Arc<Mutex<FairJobs<Job>>>,
    wake: flume::Sender<()>,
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
        Ok(Self { jobs, wake })
    }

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
