//! Puts together a body of which the builder sent each holder one piece.

use crate::{
    LogClient,
    messages::{GetPiece, PIECE_WAIT, PutPiece, StoreError},
};
use bytes::Bytes;
use futures::future::try_join_all;
use std::collections::VecDeque;
use tokio::{sync::watch, time::timeout};

/// If a holder asks too late for a piece, the builder sends the whole body.
const KEPT_PIECES: usize = 64;
const KEPT_BYTES: usize = 16 << 20;

/// The pieces that builders have just sent here.
#[derive(Default)]
pub(super) struct Pieces(watch::Sender<VecDeque<(GetPiece, Bytes)>>);

impl Pieces {
    /// Offers this node's piece to the other holders, and gets theirs. The result has not been checked.
    pub async fn exchange(&self, log: &LogClient, request: &PutPiece) -> Result<Bytes, StoreError> {
        let PutPiece { frame, holders, place: own, piece } = request;
        self.add(GetPiece { frame: *frame, place: *own }, piece.clone());
        let stores = &log.0.stores.all();
        let get = |(place, id): (u8, &u16)| {
            let holder = stores.get(usize::from(*id));
            async move {
                if place == *own {
                    return Some(piece.clone());
                }
                holder?.peer.call(&GetPiece { frame: *frame, place }, 2 * PIECE_WAIT).await.ok()?
            }
        };
        let missing = || StoreError::Failed("another holder did not give its piece".into());
        let pieces = (0..).zip(holders).map(get).map(async |piece| piece.await.ok_or_else(missing));
        Ok(try_join_all(pieces).await?.concat().into())
    }

    pub async fn wait(&self, wanted: GetPiece) -> Option<Bytes> {
        let find = |kept: &VecDeque<(GetPiece, Bytes)>| {
            kept.iter().rfind(|(name, _)| *name == wanted).map(|(_, piece)| piece.clone())
        };
        let mut kept = self.0.subscribe();
        let kept = timeout(PIECE_WAIT, kept.wait_for(|kept| find(kept).is_some())).await.ok()?.ok()?;
        find(&kept)
    }

    fn add(&self, name: GetPiece, piece: Bytes) {
        self.0.send_modify(|kept| {
            kept.push_back((name, piece));
            let bytes =
                |kept: &VecDeque<(_, Bytes)>| kept.iter().map(|(_, piece)| piece.len()).sum::<usize>();
            while kept.len() > KEPT_PIECES || bytes(kept) > KEPT_BYTES && kept.len() > 1 {
                kept.pop_front();
            }
        });
    }
}
