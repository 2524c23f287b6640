//! The threads on which reads do their heavy work. There are few, so reads cannot starve sends.

use crate::rpc::RpcError;
use flotilla_machine::Machine;
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::sync::Semaphore;

pub struct Workers {
    turns: Arc<Semaphore>,
    /// At most one for each turn. They keep analysed bytecode between calls.
    machines: Arc<Mutex<Vec<Machine>>>,
}

impl Workers {
    pub fn new(threads: usize) -> Self {
        Self { turns: Arc::new(Semaphore::new(threads.max(1))), machines: Arc::default() }
    }

    /// Waits for a turn, first come first served. [`CONCURRENT_READS`](crate::limits::CONCURRENT_READS)
    /// bounds the queue.
    pub async fn run<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> Result<T, RpcError> + Send + 'static,
    ) -> Result<T, RpcError> {
        let turn = self.turns.clone().acquire_owned().await.expect("the semaphore is never closed");
        let work = tokio::task::spawn_blocking(move || {
            let _turn = turn;
            work()
        });
        work.await.map_err(|panic| RpcError::Internal(panic.to_string()))?
    }

    pub async fn execute<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Machine) -> T + Send + 'static,
    ) -> Result<T, RpcError> {
        let machines = self.machines.clone();
        let work = move || {
            let spare = machines.lock().pop();
            let mut machine = spare.unwrap_or_default();
            let result = work(&mut machine);
            machines.lock().push(machine);
            Ok(result)
        };
        self.run(work).await
    }
}
