//! How far through the log the gateway is, and waiting for it to get further.

use crate::{error::RpcError, limits};
use flotilla_log::{LogClient, Reached};
use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture, Shared},
};
use parking_lot::Mutex;
use std::sync::Arc;
use tokio::{sync::watch, time::timeout};

type Round = Shared<BoxFuture<'static, Result<(), RpcError>>>;

pub struct Position {
    /// A local history has none, and is never behind.
    log: Option<LogClient>,
    /// The last event applied. `None` until the gateway has caught up.
    applied: watch::Sender<Option<Reached>>,
    /// The round of [`Self::catch_up`] that has not yet asked the log, and so can still be joined.
    next_round: Mutex<Option<Round>>,
}

impl Position {
    pub fn new(log: Option<LogClient>) -> Arc<Self> {
        Arc::new(Self { log, applied: watch::Sender::new(None), next_round: None.into() })
    }

    pub fn set(&self, applied: Option<Reached>) {
        self.applied.send_replace(applied);
    }

    pub async fn reach(&self, goal: Reached) {
        _ = self.applied.subscribe().wait_for(|applied| applied.is_some_and(|it| it.covers(&goal))).await;
    }

    /// Callers that come together share a round, with its one timer and one wait for the follower.
    pub fn catch_up(self: &Arc<Self>) -> impl Future<Output = Result<(), RpcError>> + use<> {
        self.next_round.lock().get_or_insert_with(|| self.clone().start_round()).clone()
    }

    fn start_round(self: Arc<Self>) -> Round {
        let round = tokio::spawn(async move {
            *self.next_round.lock() = None;
            let caught_up = async {
                let committed = OptionFuture::from(self.log.as_ref().map(LogClient::committed)).await;
                self.reach(committed.unwrap_or(Ok(Reached::default())).map_err(RpcError::unavailable)?).await;
                Ok(())
            };
            timeout(limits::CATCH_UP_TIMEOUT, caught_up).await.unwrap_or_else(|_| Err(behind()))
        });
        round.map(|ended| ended.unwrap_or_else(|_| Err(behind()))).boxed().shared()
    }
}

pub fn behind() -> RpcError {
    RpcError::unavailable("this gateway has not caught up with the settlement log")
}
