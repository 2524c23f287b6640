//! Takes new bodies from the builder, and passes them on.

use super::{Routes, Shelves};
use crate::server::pieces::Assembly;
use flotilla_log::messages::*;
use flotilla_net::{Caller, Router};
use flotilla_protocol::{FrameHash, cluster::Role};
use std::sync::Arc;

pub(super) fn add(router: Router, shelves: Arc<Shelves>) -> Router {
    Routes(router, shelves.clone())
        .add(Some(Role::Builder), put)
        .add(Some(Role::Log), |node, _, RelayPiece { frame, piece }| async move {
            sync(&node, &*receive(&node, frame, Some(piece)).await?).await
        })
        .0
        .stream_if(|_| true, move |caller, FollowBodies { salt }| shelves.arrivals.add((caller.name, salt)))
}

async fn put(node: Arc<Shelves>, caller: Caller, request: PutBody) -> Result<(), StoreError> {
    let PutBody { frame, piece, relay_to, share, origins } = request;
    let relay = |piece: Piece| {
        let stores = node.log.0.stores.all();
        for store in stores.iter().filter(|store| relay_to.contains(&store.id) && store.takes_more()) {
            node.pacer.note_frames(piece.bytes.len());
            tokio::spawn(store.put(RelayPiece { frame, piece: piece.clone() }, piece.bytes.len()));
        }
    };
    let assembly = receive(&node, frame, piece.clone()).await?;
    if !relay_to.is_empty() {
        match piece {
            Some(piece) => relay(piece),
            None => relay(Piece::whole(&assembly.body().await?.packed)),
        }
        // The other holders are a hop behind, so the piece leaves before this node checks it.
        tokio::task::yield_now().await;
    }
    if let Some(share) = share {
        let body = assembly.body().await?;
        if share.serves(CUTTER_SALT, frame) {
            node.extracts.push(&body.frame, &origins);
        }
        node.pacer.note_frames(node.arrivals.pass_on(&caller.name, frame, share, &body.packed));
    }
    sync(&node, &assembly).await
}

async fn receive(
    node: &Shelves,
    frame: FrameHash,
    piece: Option<Piece>,
) -> Result<Arc<Assembly>, StoreError> {
    // An earlier assembly lasts until its body is stored, so in this order a body that has come is always found.
    let assembly = node.pieces.assembly(frame);
    let stored = node.store.body(frame).await?.as_ref().map(Piece::whole);
    piece.into_iter().chain(stored).try_for_each(|piece| assembly.add(piece))?;
    Ok(assembly)
}

async fn sync(node: &Shelves, assembly: &Assembly) -> Result<(), StoreError> {
    let body = assembly.body().await?;
    assembly.synced.get_or_try_init(|| node.store.put(body.clone())).await.copied()
}
