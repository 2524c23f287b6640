//! The turns that reads take: one among their client's, and one among the whole gateway's.

use crate::{error::RpcError, limits};
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};

pub struct Turns {
    own: Arc<Semaphore>,
    /// A socket outlasts its refusals, and can ask again at once.
    is_socket: bool,
}

impl Turns {
    pub fn new(is_socket: bool) -> Self {
        Self { own: Semaphore::new(limits::CLIENT_READS).into(), is_socket }
    }

    /// Waits for the client's earlier reads, but refuses if the gateway is full. Gives the client's turn, then the gateway's.
    ///
    /// A refused read keeps a socket's turn until it may be retried. Otherwise a few clients that retry at once would
    /// spend all the gateway's cores and links on refusals.
    pub async fn take(
        &self,
        gateway: &Arc<Semaphore>,
        weight: u32,
    ) -> Result<[OwnedSemaphorePermit; 2], RpcError> {
        let own = self.own.clone().acquire_many_owned(weight).await.expect("it is never closed");
        // The last quarter is kept for clients that have no other read in progress.
        let is_only_read = self.own.available_permits() + weight as usize == limits::CLIENT_READS;
        if (is_only_read || gateway.available_permits() > limits::CONCURRENT_READS / 4)
            && let Ok(shared) = gateway.clone().try_acquire_many_owned(weight)
        {
            return Ok([own, shared]);
        }
        if self.is_socket {
            tokio::spawn(async move {
                sleep(Duration::from_millis(limits::RETRY_AFTER_MS.into())).await;
                drop(own);
            });
        }
        Err(RpcError::OVERLOADED)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tokio::time::Instant;

    #[tokio::test(start_paused = true)]
    async fn only_a_socket_that_keeps_asking_a_full_gateway_is_slowed() {
        let full = Arc::new(Semaphore::new(0));
        let time_for = async |is_socket, reads| {
            let (turns, started) = (Turns::new(is_socket), Instant::now());
            for _ in 0..reads {
                assert!(turns.take(&full, 1).await.is_err_and(|error| error.is_overload()));
            }
            started.elapsed().as_millis() as u32 / limits::RETRY_AFTER_MS
        };
        assert_eq!(time_for(true, limits::CLIENT_READS).await, 0);
        assert_eq!(time_for(true, 4 * limits::CLIENT_READS).await, 3);
        assert_eq!(time_for(false, 4 * limits::CLIENT_READS).await, 0);
    }

    #[tokio::test]
    async fn clients_with_many_reads_leave_room_for_one_with_a_single_read() {
        let (gateway, mut taken) = (Arc::new(Semaphore::new(limits::CONCURRENT_READS)), Vec::new());
        for turns in (0..64).map(|_| Turns::new(false)) {
            for _ in 0..limits::CLIENT_READS / 2 {
                taken.extend(turns.take(&gateway, 2).await);
            }
        }
        assert!(taken.len() < limits::CONCURRENT_READS / 2);
        assert!(Turns::new(false).take(&gateway, 256).await.is_ok());
    }
}
