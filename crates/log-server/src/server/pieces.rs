//! Puts a body together from the pieces that the builder and other holders send.

use bytes::Bytes;
use flotilla_log::{
    body::{Body, MAX_FRAME_BYTES},
    messages::{PIECES_WAIT, Piece, StoreError},
};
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
        let held = Vec::from_iter(pieces.range((count, 0)..(count, count)).map(|(_, piece)| piece.clone()));
        if held.len() == usize::from(count) {
            _ = self.packed.set(if let [whole] = &held[..] { whole.clone() } else { held.concat().into() });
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::made_up_frame;
    use flotilla_protocol::{Params, RecordHeader, Tip};

    #[tokio::test(start_paused = true)]
    async fn only_all_pieces_of_one_cut_of_the_named_frame_make_a_body() {
        let (params, pieces) = (Params::default(), Pieces::default());
        let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
        let frame = made_up_frame(&mut tip, 1, 0, params.all_chains().iter().zip([Bytes::from("a part")]));
        let (hash, packed) = (frame.header.hash(), Body::pack(&frame).packed);
        let assemble = async |hash, cuts: &[(usize, usize)]| {
            let assembly = pieces.assembly(hash);
            cuts.iter().try_for_each(|&(place, count)| assembly.add(Piece::of(&packed, place, count)))?;
            assembly.body().await.map(|body| body.packed.clone())
        };
        assert_eq!(assemble(hash, &[(2, 3), (0, 3), (1, 3)]).await, Ok(packed.clone()));
        assert_eq!(assemble(hash, &[(2, 3), (0, 1)]).await, Ok(packed.clone()));
        assert_eq!(assemble(hash, &[(2, 3), (0, 3), (0, 3), (1, 2)]).await, Err(StoreError::Incomplete));
        assert!(matches!(assemble(FrameHash::ZERO, &[(0, 1)]).await, Err(StoreError::Invalid(_))));
        assert!(pieces.assembly(hash).add(Piece { place: 0, count: 0, bytes: packed.clone() }).is_err());
    }
}
