//! Receipts for one client. One transaction's can take tens of megabytes, and anyone may ask for it thousands of times.

use super::{Api, Reply};
use crate::{block::Placed, clients::Connection, error::RpcError, render, workers::apart};
use futures::{FutureExt, future::ready};

/// A longer receipt is counted before it is made, and made by the workers once its connection has room.
pub(super) const SHORT_BYTES: usize = 64 << 10;

impl Api {
    pub(super) fn render_receipt<'a>(
        &'a self,
        connection: &'a Connection,
        entry: Placed,
    ) -> impl Future<Output = Reply> + use<'a> {
        let bytes = render::receipt_bytes(&entry);
        if bytes <= SHORT_BYTES {
            return ready(Ok(render::receipt(&entry))).left_future();
        }
        let render = async move {
            let (mut charge, client) = (connection.charge(0), connection.clone());
            charge.try_grow(entry.bytes())?;
            let render = move || {
                charge.try_grow(bytes)?;
                let receipt = render::receipt(&entry);
                drop(charge);
                Ok(client.outgoing(bytes, receipt))
            };
            Ok(self.workers.run(render).await?.reply)
        };
        Box::pin(connection.scope(render)).right_future()
    }
}

/// Runs a send's search [apart], and counts what it finds until the send takes that.
pub(super) async fn look_up<T: Send + 'static>(
    connection: &Connection,
    search: impl Future<Output = Result<T, RpcError>> + Send + 'static,
    bytes_of: fn(&T) -> usize,
) -> Result<T, RpcError> {
    let (_turn, mut charge) = (connection.lookups().acquire().await, connection.charge(0));
    let counted = search.map(move |found| {
        let found = found?;
        charge.try_grow(bytes_of(&found)).map(|()| (found, charge))
    });
    Ok(apart(counted).await?.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::{pin::pin, sync::Arc};
    use tokio::{sync::Semaphore, task::yield_now};

    #[tokio::test]
    async fn a_search_gives_back_what_it_shares_while_its_send_stands_still() {
        let connection = crate::rpc::clients().admit([10, 0, 0, 1].into()).unwrap();
        let shared = Arc::new(Semaphore::new(1));
        let turn = shared.clone().try_acquire_owned().unwrap();
        let search = async move {
            yield_now().await;
            drop(turn);
            Ok(7)
        };
        let mut send = pin!(look_up(&connection, search, |_| 0));
        assert!(send.as_mut().now_or_never().is_none());
        assert!(tokio::time::timeout(crate::limits::READ_TIMEOUT, shared.acquire()).await.is_ok());
        assert_eq!(send.await.unwrap(), 7);
    }
}
