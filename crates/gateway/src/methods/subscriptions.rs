//! `eth_subscribe`. A subscription misses nothing: if it cannot go on, its socket is closed.

use super::{Api, Reply, filters::random_id, logs::Watch};
use crate::{
    limits,
    mirror::{Cursor, Upheaval},
    render::Json,
    rpc::{Params, RpcError, notification},
};
use alloy_primitives::{U64, U128};
use flotilla_protocol::Chain;
use futures::FutureExt;
use parking_lot::Mutex;
use serde_json::json;
use std::{collections::HashMap, sync::Arc};
use tokio::{
    sync::{broadcast, mpsc},
    task::AbortHandle,
};

/// What a subscription tells its socket.
pub enum Push {
    Notification(String),
    /// Close, giving this reason.
    Broken(&'static str),
}

/// One socket's subscriptions, which end when this is dropped.
pub struct Subscriptions {
    socket: mpsc::Sender<Push>,
    tasks: Mutex<HashMap<U128, AbortHandle>>,
}

struct Subscriber {
    id: Json,
    socket: mpsc::Sender<Push>,
}

impl Subscriptions {
    pub fn new(socket: mpsc::Sender<Push>) -> Self {
        Self { socket, tasks: Mutex::default() }
    }

    pub(super) async fn subscribe(&self, api: &Arc<Api>, chain: Option<Chain>, params: &Params<'_>) -> Reply {
        let (watch, arity) = match params.required::<&str>(0)? {
            "logs" => (Some(Watch::new_logs(params.or_default(1)?)?), 2),
            "newHeads" => (Some(Watch::Headers), 1),
            "newPendingTransactions" => (Some(Watch::Transactions { in_full: params.or_default(1)? }), 2),
            "flotilla_reorgs" => (None, 1),
            _ => return Err(RpcError::invalid_params("no such subscription")),
        };
        params.at_most(arity)?;
        let too_many = || RpcError::Limit("too many subscriptions".into());
        let turn = api.subscriptions.clone().try_acquire_owned().map_err(|_| too_many())?;
        let id = random_id();
        let subscriber = Subscriber { id: Json::of(&id), socket: self.socket.clone() };
        let feed = match watch {
            Some(watch) => {
                let cursor = Cursor::now(&api.mirror, chain.ok_or(RpcError::NoChain)?).await?;
                subscriber.follow_blocks(api.clone(), watch, cursor).boxed()
            }
            None => {
                let reorgs = api.mirror.watch_reorgs();
                api.mirror.catch_up().await?;
                subscriber.follow_reorgs(reorgs).boxed()
            }
        };
        let mut tasks = self.tasks.lock();
        if tasks.len() >= limits::SOCKET_SUBSCRIPTIONS {
            return Err(too_many());
        }
        tasks.insert(id, tokio::spawn(feed.map(move |()| drop(turn))).abort_handle());
        Ok(Json::of(&id))
    }

    pub(super) fn unsubscribe(&self, params: &Params) -> Reply {
        let task = self.tasks.lock().remove(&params.required::<U128>(0)?);
        Ok(Json::of(&task.inspect(AbortHandle::abort).is_some()))
    }
}

impl Drop for Subscriptions {
    fn drop(&mut self) {
        self.tasks.get_mut().values().for_each(AbortHandle::abort);
    }
}

impl Subscriber {
    async fn follow_blocks(self, api: Arc<Api>, watch: Watch, mut cursor: Cursor) {
        let mut sealed = api.mirror.watch_sealed();
        loop {
            match self.step(&api, &watch, &mut cursor).await {
                Ok(true) => {}
                Err(RpcError::UnknownFilter) => {
                    return self.break_off("a subscription fell too far behind").await;
                }
                // Any other failure is tried again with the next slot.
                Ok(false) | Err(_) => _ = sealed.changed().await,
            }
        }
    }

    async fn step(&self, api: &Api, watch: &Watch, cursor: &mut Cursor) -> Result<bool, RpcError> {
        let mut moved = *cursor;
        let Some(step) = moved.step(&api.mirror).await? else { return Ok(false) };
        for item in api.report(watch, step).await? {
            self.notify(&item).await;
        }
        *cursor = moved;
        Ok(true)
    }

    async fn follow_reorgs(self, mut reorgs: broadcast::Receiver<Upheaval>) {
        while let Ok(Upheaval::Reorg { reorg, revoked }) = reorgs.recv().await {
            let event = json!({
                "forkSlot": U64::from(reorg.fork.slot()),
                "forkHash": reorg.open.parent,
                "branch": U64::from(reorg.open.branch),
                "dropped": reorg.dropped,
                "revoked": U64::from(revoked),
            });
            self.notify(&Json::of(&event)).await;
        }
        self.break_off("this gateway may have missed a reorg").await;
    }

    async fn notify(&self, item: &Json) {
        _ = self.socket.send(Push::Notification(notification(&self.id, item))).await;
    }

    async fn break_off(&self, reason: &'static str) {
        _ = self.socket.send(Push::Broken(reason)).await;
    }
}
