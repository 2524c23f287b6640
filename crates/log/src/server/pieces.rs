//! Puts a body together from the pieces that the builder and other holders send.

use crate::{
    body::{Body, MAX_FRAME_BYTES},
    messages::{PIECES_WAIT, Piece, StoreError},
};
use bytes::Bytes;
use flotilla_protocol::FrameHash;
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, HashMap},
    sync::{Arc, Weak},
};
use tokio::{
    sync::{OnceCell, SetOnce},
    time::timeout,
};

/// The bodies that are arriving. Each is kept only while some request waits for it.
#[derive(Default)]
pub(super) struct Pieces(Mutex<HashMap<FrameHash, Weak<Assembly>>>);

impl Pieces {
    pub fn assembly(&self, frame: FrameHash) -> Arc<Assembly> {
        let mut all = self.0.lock();
        all.get(&frame).and_then(Weak::upgrade).unwrap_or_else(|| {
            all.retain(|_, assembly| assembly.strong_count() > 0);
            let assembly = Arc::new(Assembly { frame, ..Assembly::default() });
            all.insert(frame, Arc::downgrade(&assembly));
            assembly
        })
    }
}

#[derive(Default)]
pub(super) struct Assembly {
    frame: FrameHash,
    /// By their count and their place, since a body may be sent again in other pieces.
    pieces: Mutex<BTreeMap<(u8, u8), Bytes>>,
    packed: SetOnce<Bytes>,
    checked: OnceCell<Body>,
    /// Lets all who wait share one write.
    pub synced: OnceCell<()>,
}

impl Assembly {
    pub fn add(&self, Piece { place, count, bytes }: Piece) -> Result<(), StoreError> {
        if place >= count || bytes.len() > MAX_FRAME_BYTES.div_ceil(count.into()) {
            return Err(StoreError::Invalid(format!(
                "a frame may take {MAX_FRAME_BYTES} bytes, and this is no piece of such a frame"
            )));
        }
        let mut pieces = self.pieces.lock();
        pieces.insert((count, place), bytes);
        let held = pieces
            .range((count, 0)..(count, count))
            .map(|((_, place), piece)| (usize::from(*place), piece.clone()));
        let held = Vec::from_iter(held);
        if count == 1 {
            _ = self.packed.set(held[0].1.clone());
        } else if held.len() == 2
            && let Some(body) = Piece::decode(&held)
        {
            _ = self.packed.set(body);
        }
        Ok(())
    }

    /// Waits for every piece, and checks what they make.
    pub async fn body(&self) -> Result<&Body, StoreError> {
        let packed = timeout(PIECES_WAIT, self.packed.wait()).await.or(Err(StoreError::Incomplete))?;
        let check = || async {
            let body =
                Body::unpack(packed.clone()).map_err(|error| StoreError::Invalid(error.to_string()))?;
            let is_named = body.frame.header.hash() == self.frame;
            is_named
                .then_some(body)
                .ok_or_else(|| StoreError::Invalid("the pieces make another frame".into()))
        };
        self.checked.get_or_try_init(check).await
    }
}
