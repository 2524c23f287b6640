//! Reads stored bodies, and makes new ones from them.

use super::{Routes, Shelves};
use crate::{body::Body, messages::*, patch::Patch};
use flotilla_net::Router;
use flotilla_protocol::{EncodedPart, cluster::Role};
use futures::{StreamExt, TryStreamExt, stream};
use std::sync::Arc;
use tokio::task::spawn_blocking;

/// How many of a patch's bases are read at once.
const BASES_AT_ONCE: usize = 16;

pub(super) fn add(router: Router, shelves: Arc<Shelves>) -> Router {
    Routes(router, shelves)
        .add(None, |node, _, HasBodies(frames)| async move {
            frames.iter().map(|frame| node.store.has_body(frame)).collect()
        })
        .add(None, |node, _, GetBody(hash)| async move { node.store.body(hash).await })
        .add(None, |node, _, GetParts { frames, chains }| async move {
            let _turn = node.pacer.turn().await?;
            let parts = node.store.parts(frames, chains).await?;
            node.pacer.pace(bytes_of(parts.iter().flatten())).await;
            Ok(parts)
        })
        .add(Some(Role::Builder), |node, _, PutPatch { patch }| async move {
            let body = expand(&node, patch).await.ok_or(StoreError::Incomplete)?;
            node.store.put(body).await
        })
        .0
}

/// If this fails, the builder sends the body whole.
async fn expand(node: &Shelves, patch: Patch) -> Option<Body> {
    let read = async |hash| match node.store.body(hash).await {
        Ok(Some(packed)) => Body::unpack(packed).map(|body| body.frame).map_err(drop),
        _ => node.log.read_frame(hash).await.map_err(drop),
    };
    let bases: Vec<_> =
        stream::iter(patch.bases.clone()).map(read).buffered(BASES_AT_ONCE).try_collect().await.ok()?;
    let body = spawn_blocking(move || patch.expand(&bases).map(|frame| Body::pack(&frame))).await.ok()?;
    body.inspect_err(|error| tracing::warn!(%error, "cannot expand a patch")).ok()
}

fn bytes_of<'a>(parts: impl Iterator<Item = &'a Vec<EncodedPart>>) -> usize {
    parts.flatten().map(|part| part.0.len()).sum()
}
