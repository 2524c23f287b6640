//! Reads stored bodies.

use super::{Routes, Shelves};
use flotilla_log::messages::*;
use flotilla_net::Router;
use flotilla_protocol::EncodedPart;
use std::sync::Arc;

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
        .0
}

fn bytes_of<'a>(parts: impl Iterator<Item = &'a Vec<EncodedPart>>) -> usize {
    parts.flatten().map(|part| part.0.len()).sum()
}
