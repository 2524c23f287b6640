//! Keccak-256 of many messages at once. With four in the lanes of a vector, each costs a quarter as much.

use crate::meter::{self, Work};
use alloy_primitives::B256;
use keccak::{Backend, BackendClosure, Keccak, ParState1600, State1600};
use std::cell::Cell;

/// How many bytes one permutation takes in.
const RATE: usize = 136;
/// Room for these is taken at once, since most batches are new.
const USUAL_BLOCKS: usize = 24;
/// A thread keeps a batch's buffers for its next, unless they have grown past this.
const KEPT_BYTES: usize = 64 << 10;
/// No backend has more.
const MOST_LANES: usize = 8;

thread_local! {
    static SPARE: Cell<(Vec<u8>, Vec<usize>)> = const { Cell::new((Vec::new(), Vec::new())) };
}

/// Messages that wait to be hashed together.
#[derive(Default)]
pub struct KeccakBatch {
    /// Each is padded to whole blocks.
    messages: Vec<u8>,
    /// In blocks.
    ends: Vec<usize>,
}

impl KeccakBatch {
    pub fn push(&mut self, message: &[u8]) {
        self.push_with(|out| out.extend_from_slice(message));
    }

    /// The message is what `write` appends.
    pub fn push_with(&mut self, write: impl FnOnce(&mut Vec<u8>)) {
        if self.ends.is_empty() {
            (self.messages, self.ends) = SPARE.take();
            self.messages.reserve(USUAL_BLOCKS * RATE);
        }
        write(&mut self.messages);
        self.messages.push(0x01);
        let end = self.messages.len().next_multiple_of(RATE);
        self.messages.resize(end, 0);
        self.messages[end - 1] |= 0x80;
        self.ends.push(end / RATE);
    }

    /// Gives the hashes in order, and leaves the batch empty.
    pub fn finish(&mut self) -> Vec<B256> {
        let mut hashes = vec![B256::ZERO; self.ends.len()];
        self.finish_with(&mut |nth, hash| hashes[nth] = hash);
        hashes
    }

    /// The same in any order, each with the number of its message.
    pub fn finish_with(&mut self, take: &mut dyn FnMut(usize, B256)) {
        if self.ends.is_empty() {
            return;
        }
        meter::count(Work::HashedBytes, self.messages.len());
        let (blocks, _) = self.messages.as_chunks();
        Keccak::new().with_backend(Sponges { blocks, ends: &self.ends, take });
        self.messages.clear();
        self.ends.clear();
        let Self { messages, ends } = std::mem::take(self);
        if messages.capacity() <= KEPT_BYTES {
            SPARE.set((messages, ends));
        }
    }
}

/// A sponge in each lane. One that has finished its message starts on the next, so lengths may differ.
struct Sponges<'a> {
    blocks: &'a [[u8; RATE]],
    ends: &'a [usize],
    take: &'a mut dyn FnMut(usize, B256),
}

impl BackendClosure for Sponges<'_> {
    fn call_once<B: Backend>(self) {
        let starts = std::iter::once(&0).chain(self.ends);
        let messages = starts.zip(self.ends).map(|(&start, &end)| self.blocks[start..end].iter());
        let mut waiting = messages.zip(0..);
        let (permute, mut states) = (B::get_par_f1600(), ParState1600::<B>::default());
        let mut lanes = [const { None }; MOST_LANES];
        lanes.iter_mut().take(states.len()).for_each(|lane| *lane = waiting.next());
        while lanes.iter().any(Option::is_some) {
            for (lane, state) in lanes.iter_mut().zip(&mut states) {
                if let Some(block) = lane.as_mut().and_then(|(blocks, _)| blocks.next()) {
                    absorb(state, block);
                }
            }
            permute(&mut states);
            for (lane, state) in lanes.iter_mut().zip(&mut states) {
                if let Some((_, nth)) = lane.take_if(|(blocks, _)| blocks.len() == 0) {
                    (self.take)(nth, squeeze(state));
                    (*lane, *state) = (waiting.next(), State1600::default());
                }
            }
        }
    }
}

fn absorb(state: &mut State1600, block: &[u8; RATE]) {
    state.iter_mut().zip(block.as_chunks().0).for_each(|(word, bytes)| *word ^= u64::from_le_bytes(*bytes));
}

fn squeeze(state: &State1600) -> B256 {
    let mut hash = B256::ZERO;
    hash.as_chunks_mut().0.iter_mut().zip(state).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
    hash
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::keccak256;
    use proptest::{collection::vec, prelude::*};

    fn assert_same_as_alone(batch: &mut KeccakBatch, messages: &[Vec<u8>]) {
        messages.iter().for_each(|message| batch.push(message));
        assert_eq!(batch.finish(), Vec::from_iter(messages.iter().map(keccak256)));
    }

    #[test]
    fn every_length_is_padded_rightly() {
        let messages = Vec::from_iter((0..=3 * RATE + 1).map(|length| vec![length as u8; length]));
        assert_same_as_alone(&mut KeccakBatch::default(), &messages);
    }

    proptest! {
        #[test]
        fn a_batch_gives_what_single_hashes_do(batches in vec(vec(vec(any::<u8>(), 0..600), 0..11), 2)) {
            let mut reused = KeccakBatch::default();
            batches.iter().for_each(|messages| assert_same_as_alone(&mut reused, messages));
        }
    }
}
