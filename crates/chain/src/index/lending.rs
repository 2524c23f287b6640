//! Passes [filters](super::filter) between a shard's copies, since none can be made of a chunk that is lost.

use super::{Chunk, filter::Filter};
use crate::service::Published;
use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_net::{Peer, Router};
use flotilla_protocol::{cluster::Role, request};
use serde::{Deserialize, Serialize};
use std::time::Duration;

const TIMEOUT: Duration = Duration::from_secs(10);

/// By its chunk's id.
#[derive(Serialize, Deserialize)]
struct GetFilter(B256);
request!(GetFilter, "chain.filter", Option<Bytes>, bulk);

pub fn lend_filters(router: Router, published: Published) -> Router {
    router.route_role(Role::Chain, move |_, GetFilter(chunk)| {
        let path = published.borrow().as_ref().map(|stored| stored.dir.filter(chunk));
        async move { tokio::fs::read(path?).await.ok().map(Bytes::from) }
    })
}

/// From the first copy that has it whole. Those that do not answer leave the list.
pub(super) async fn borrow_filter(copies: &mut Vec<Peer>, chunk: &Chunk) -> Option<Bytes> {
    for peer in copies.clone() {
        match peer.call(&GetFilter(chunk.id), TIMEOUT).await {
            Ok(Some(bytes)) if Filter::of(chunk).is(&bytes) => return Some(bytes),
            Ok(_) => {}
            Err(_) => copies.retain(|other| other.name() != peer.name()),
        }
    }
    None
}
