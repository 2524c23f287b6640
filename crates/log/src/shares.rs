//! A [body](crate::body) cut into Reed-Solomon shares, any majority of which make it again. No I/O.

use crate::{
    body::{Body, MAX_FRAME_BYTES},
    reed_solomon::interpolate,
};
use bytes::Bytes;
use flotilla_protocol::FrameHash;
use serde::{Deserialize, Serialize};
use std::{
    collections::{HashMap, VecDeque},
    time::Duration,
};
use tokio::time::Instant;

/// The code needs a spare share.
const FEWEST_CODED: usize = 3;
/// Well over the number of voters.
const MOST_SHARES: usize = 16;
/// An [`Assembler`] forgets its oldest frames beyond any of these.
const KEPT_FRAMES: usize = 4096;
const KEPT_BYTES: usize = MAX_FRAME_BYTES;
const KEPT_TIME: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadShare {
    #[error("a frame may take {MAX_FRAME_BYTES} bytes, and this is no share of such a frame")]
    Shape,
    #[error("the shares of a frame do not make it")]
    Content,
}

/// One of `count`. The first majority of them are slices of the body, so a lone share is all of it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Share {
    pub frame: FrameHash,
    place: u8,
    count: u8,
    /// Of the body.
    length: u32,
    pub bytes: Bytes,
}

impl Share {
    pub fn whole(frame: FrameHash, packed: &Bytes) -> Self {
        Self { frame, place: 0, count: 1, length: packed.len() as u32, bytes: packed.clone() }
    }

    /// One for each of so many `nodes`. If they are too few for a code, each gets the whole.
    pub fn coded(frame: FrameHash, packed: &Bytes, nodes: usize) -> Vec<Self> {
        let whole = Self::whole(frame, packed);
        if !(FEWEST_CODED..=MOST_SHARES).contains(&nodes) {
            return vec![whole; nodes];
        }
        let shape = Self { count: nodes as u8, ..whole };
        let (needed, size) = (shape.needed(), shape.size());
        let slice = |place: usize| {
            let [start, end] = [place, place + 1].map(|at| packed.len().min(at * size));
            match size - (end - start) {
                0 => packed.slice(start..end),
                short => [&packed[start..end], &vec![0; short]].concat().into(),
            }
        };
        let slices = Vec::from_iter((0..needed).map(slice));
        let known = Vec::from_iter((0..).zip(slices.iter().map(|slice| &slice[..])));
        let parity = (needed as u8..shape.count).map(|place| {
            let mut bytes = Vec::new();
            interpolate(&known, place, &mut bytes);
            bytes.into()
        });
        let all = slices.iter().cloned().chain(parity);
        (0..).zip(all).map(|(place, bytes)| Self { place, bytes, ..shape }).collect()
    }

    /// How many make the body.
    pub fn needed(&self) -> usize {
        usize::from(self.count) / 2 + 1
    }

    fn size(&self) -> usize {
        (self.length as usize).div_ceil(self.needed())
    }

    fn is_well_formed(&self) -> bool {
        (self.count == 1 || (FEWEST_CODED..=MOST_SHARES).contains(&self.count.into()))
            && self.place < self.count
            && (1..=MAX_FRAME_BYTES).contains(&(self.length as usize))
            && self.bytes.len() == self.size()
    }
}

/// Enough different shares of one cut.
pub struct Enough(Vec<Share>);

impl Enough {
    /// Fails unless they make the very frame that they name.
    pub fn rebuild(self) -> Result<Body, BadShare> {
        let first = &self.0[0];
        let packed = if first.count == 1 { first.bytes.clone() } else { self.decode() };
        Body::unpack(packed)
            .ok()
            .filter(|body| body.frame.header.hash() == first.frame)
            .ok_or(BadShare::Content)
    }

    fn decode(&self) -> Bytes {
        let shape = &self.0[0];
        let known = Vec::from_iter(self.0.iter().map(|share| (share.place, &share.bytes[..])));
        let mut body = Vec::with_capacity(shape.needed() * shape.size());
        for place in 0..shape.needed() as u8 {
            match known.iter().find(|(own, _)| *own == place) {
                Some((_, bytes)) => body.extend_from_slice(bytes),
                None => interpolate(&known, place, &mut body),
            }
        }
        body.truncate(shape.length as usize);
        body.into()
    }
}

/// Collects the shares of recent frames.
#[derive(Default)]
pub struct Assembler {
    /// `None` once a frame has had enough.
    frames: HashMap<FrameHash, Option<Vec<Share>>>,
    order: VecDeque<(Instant, FrameHash)>,
    bytes: usize,
}

fn bytes_of(shares: &[Share]) -> usize {
    shares.iter().map(|share| share.bytes.len()).sum()
}

impl Assembler {
    /// Gives a frame's shares just once, as soon as they are enough.
    pub fn add(&mut self, share: Share, now: Instant) -> Result<Option<Enough>, BadShare> {
        if !share.is_well_formed() {
            return Err(BadShare::Shape);
        }
        self.forget_oldest(now);
        let state = self.frames.entry(share.frame).or_insert_with(|| {
            self.order.push_back((now, share.frame));
            Some(Vec::new())
        });
        let fits = |other: &Share| {
            (other.count, other.length) == (share.count, share.length) && other.place != share.place
        };
        let Some(held) = state.as_mut().filter(|held| held.iter().all(fits)) else { return Ok(None) };
        self.bytes += share.bytes.len();
        held.push(share);
        let enough = state.take_if(|held| held.len() == held[0].needed());
        self.bytes -= enough.as_deref().map_or(0, bytes_of);
        Ok(enough.map(Enough))
    }

    fn forget_oldest(&mut self, now: Instant) {
        while let Some(&(since, frame)) = self.order.front()
            && (self.order.len() >= KEPT_FRAMES || self.bytes > KEPT_BYTES || now > since + KEPT_TIME)
        {
            self.order.pop_front();
            self.bytes -= self.frames.remove(&frame).flatten().as_deref().map_or(0, bytes_of);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::made_up_frame;
    use flotilla_protocol::{Params, RecordHeader, Tip};
    use proptest::prelude::*;

    fn shares_of(part: Vec<u8>, nodes: usize) -> (Bytes, Vec<Share>) {
        let params = Params::default();
        let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
        let frame = made_up_frame(&mut tip, 1, 0, params.all_chains().iter().zip([part.into()]));
        let packed = Body::pack(&frame).packed;
        (packed.clone(), Share::coded(frame.header.hash(), &packed, nodes))
    }

    fn assemble(shares: impl IntoIterator<Item = Share>) -> Vec<Result<Bytes, BadShare>> {
        let (mut assembler, now) = (Assembler::default(), Instant::now());
        let enough = shares.into_iter().filter_map(|share| assembler.add(share, now).transpose());
        enough.map(|enough| Ok(enough?.rebuild()?.packed)).collect()
    }

    proptest! {
        #[test]
        fn any_majority_makes_the_body_once_and_no_minority_does(part: Vec<u8>, nodes in 3..=6usize) {
            let (packed, shares) = shares_of(part, nodes);
            for set in 0..1u32 << nodes {
                let chosen = shares.iter().filter(|share| set >> share.place & 1 == 1).cloned();
                let is_majority = 2 * set.count_ones() as usize > nodes;
                let expected = Vec::from_iter(is_majority.then(|| Ok(packed.clone())));
                prop_assert_eq!(assemble(chosen.clone().rev().chain(chosen)), expected);
            }
        }

        #[test]
        fn a_damaged_share_makes_no_other_body(
            part: Vec<u8>, first in 0..3usize, at: prop::sample::Index, flip in 1..=255u8
        ) {
            let (packed, mut shares) = shares_of(part, 5);
            let mut damaged = shares[2].bytes.to_vec();
            *at.get_mut(&mut damaged) ^= flip;
            shares[2].bytes = damaged.into();
            let made = assemble(shares.split_off(first));
            // The damage may be in the padding.
            prop_assert!(made == [Err(BadShare::Content)] || made == [Ok(packed)]);
        }
    }

    #[test]
    fn one_or_two_nodes_get_the_whole() {
        for nodes in [1, 2] {
            let (packed, mut shares) = shares_of(vec![1; 100], nodes);
            assert_eq!(shares.len(), nodes);
            assert_eq!(assemble(shares.pop()), [Ok(packed)]);
        }
    }

    #[test]
    fn a_share_of_no_possible_cut_is_refused() {
        let good = shares_of(vec![1; 100], 5).1.remove(0);
        let bad = [
            Share { count: 0, ..good.clone() },
            Share { count: 2, bytes: vec![0; good.length.div_ceil(2) as usize].into(), ..good.clone() },
            Share { place: 5, ..good.clone() },
            Share { length: 0, bytes: Bytes::new(), ..good.clone() },
            Share { length: good.length + 3, ..good.clone() },
        ];
        assert_eq!(assemble(bad), vec![Err(BadShare::Shape); 5]);
    }

    #[test]
    fn shares_that_never_become_enough_are_forgotten() {
        let (mut assembler, now) = (Assembler::default(), Instant::now());
        let lone = |nth: u8| shares_of(vec![nth; 100], 5).1.remove(0);
        (0..10).for_each(|nth| assert!(assembler.add(lone(nth), now).unwrap().is_none()));
        assembler.add(lone(10), now + 2 * KEPT_TIME).unwrap();
        assert_eq!((assembler.frames.len(), assembler.bytes), (1, lone(10).bytes.len()));
    }
}
