//! What a gateway that only sends asks of a full one for itself, and the answers.

use crate::{
    block::Placed,
    error::RpcError,
    mirror::{Mirror, Seen},
    send::{Sender, Shed},
};
use alloy_primitives::TxHash;
use flotilla_net::{Ready, Router};
use flotilla_protocol::{Chain, cluster::Role, request};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Serialize, Deserialize)]
pub(super) struct Probe;
request!(Probe, "gateway.probe", Health);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Health {
    /// It does not reach the log's committed position.
    Behind,
    Stopping,
    /// It hears from no copy of some shard.
    LacksShards,
    Well,
}

/// A transaction's entry at home, as of the log's committed position. It fails for one that is still to be redone.
#[derive(Serialize, Deserialize)]
pub(super) struct Find {
    pub home: Chain,
    pub hash: TxHash,
    /// The largest entry that the asker has made room for.
    pub room: usize,
}
request!(Find, "gateway.find", Result<Option<Found>, String>);

#[derive(Serialize, Deserialize)]
pub(super) enum Found {
    Entry(Placed),
    /// It takes this many bytes.
    TooLarge(usize),
}

/// See [`Sender::screen_for_peer`].
#[derive(Serialize, Deserialize)]
pub(super) struct Screen(pub Vec<Shed>);
request!(Screen, "gateway.screen", Vec<Seen>);

pub fn answer_senders(router: Router, mirror: &Arc<Mirror>, sender: Arc<Sender>, ready: Ready) -> Router {
    let [probed, searched] = [(); 2].map(|()| mirror.clone());
    router
        .route_role(Role::Gateway, move |_, Screen(batch)| sender.clone().screen_for_peer(batch))
        .route_role(Role::Gateway, move |_, Probe| {
            let (mirror, is_stopping) = (probed.clone(), ready.is_stopping());
            async move {
                match mirror.catch_up().await {
                    Err(_) => Health::Behind,
                    Ok(()) if is_stopping => Health::Stopping,
                    Ok(()) if mirror.shards().is_ok_and(|shards| shards.were_all_reached()) => Health::Well,
                    Ok(()) => Health::LacksShards,
                }
            }
        })
        .route_role(Role::Gateway, move |_, Find { home, hash, room }| {
            let mirror = searched.clone();
            let fit = move |entry: Placed| match entry.bytes() {
                bytes if bytes > room => Found::TooLarge(bytes),
                _ => Found::Entry(entry),
            };
            async move { Ok(mirror.settled_entry(home, hash).await.map_err(cause)?.map(fit)) }
        })
}

fn cause(error: RpcError) -> String {
    match error {
        RpcError::Unavailable(cause) | RpcError::ChainNodeBusy(cause) => cause,
        error => error.to_string(),
    }
}
