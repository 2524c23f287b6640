//! Takes new bodies from the builder, and passes them on.

use super::{Routes, Shelves};
use crate::{
    body::{Body, MAX_FRAME_BYTES},
    messages::*,
    server::arrivals::Arrival,
};
use bytes::Bytes;
use flotilla_net::{Caller, Router};
use flotilla_protocol::cluster::Role;
use std::sync::Arc;

pub(super) fn add(router: Router, shelves: Arc<Shelves>) -> Router {
    Routes(router, shelves)
        .add(Some(Role::Builder), put)
        .add(Some(Role::Builder), put_piece)
        .add(Some(Role::Log), |node, _, request: GetPiece| async move {
            node.pieces.wait(request).await.inspect(|piece| node.pacer.note_frames(piece.len()))
        })
        .add(None, |node, caller, request: AwaitBodies| async move {
            let new = node.arrivals.wait(&caller.name, request, BODIES_POLL).await;
            node.pacer.note_frames(new.bodies.iter().map(Bytes::len).sum());
            new
        })
        .0
}

async fn put(node: Arc<Shelves>, caller: Caller, PutBody { body, share }: PutBody) -> Result<(), StoreError> {
    keep(&node, caller, unpack(body)?, share).await
}

async fn put_piece(node: Arc<Shelves>, caller: Caller, request: PutPiece) -> Result<(), StoreError> {
    let Some(&own) = request.holders.get(usize::from(request.place)) else {
        return Err(StoreError::Invalid("a piece is for none of its holders".into()));
    };
    let body = unpack(node.pieces.exchange(&node.log, &request).await?)?;
    if body.frame.header.hash() != request.frame {
        return Err(StoreError::Invalid("the pieces make another frame".into()));
    }
    keep(&node, caller, body, Some(Share::among(&request.holders, own))).await
}

fn unpack(body: Bytes) -> Result<Body, StoreError> {
    if body.len() > MAX_FRAME_BYTES {
        return Err(StoreError::Invalid(format!("a frame may take {MAX_FRAME_BYTES} bytes")));
    }
    Body::unpack(body).map_err(|error| StoreError::Invalid(error.to_string()))
}

/// Passes a builder's body on to `share` of the followers, and syncs it.
async fn keep(node: &Shelves, caller: Caller, body: Body, share: Option<Share>) -> Result<(), StoreError> {
    if let Some(share) = share {
        let hash = body.frame.header.hash();
        node.arrivals.add(Arrival { builder: caller.name, hash, share, body: body.packed.clone() });
    }
    node.store.put(body).await
}
