//! Log blooms. Hashing for them is the largest cost of a receipt, and most of what is hashed recurs: the busy
//! contracts, their events, and the pools and routers that those name.

use alloy_primitives::{B256, Bloom, keccak256};
use flotilla_protocol::LogView;
use std::cell::RefCell;

const CELLS: usize = 1 << 10;

thread_local! {
    static ADDRESSES: RefCell<Recent<20>> = RefCell::new(Recent::new());
    static TOPICS: RefCell<Recent<32>> = RefCell::new(Recent::new());
}

pub(super) fn accrue<'a>(bloom: &mut Bloom, logs: impl Iterator<Item = LogView<'a>>) {
    for log in logs {
        ADDRESSES.with_borrow_mut(|recent| bloom.m3_2048_hashed(recent.hash(&log.address.0.0)));
        TOPICS.with_borrow_mut(|recent| {
            log.topics.iter().for_each(|topic| bloom.m3_2048_hashed(recent.hash(topic)))
        });
    }
}

/// Inputs with their hashes. An input has one possible cell, and takes it from whatever was there.
struct Recent<const N: usize>(Vec<([u8; N], B256)>);

impl<const N: usize> Recent<N> {
    fn new() -> Self {
        Self(vec![([0; N], keccak256([0; N])); CELLS])
    }

    fn hash(&mut self, input: &[u8; N]) -> &B256 {
        let cell = &mut self.0[usize::from(u16::from_be_bytes([input[N - 2], input[N - 1]])) % CELLS];
        if cell.0 != *input {
            *cell = (*input, keccak256(input));
        }
        &cell.1
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::Address;

    #[test]
    fn inputs_that_recur_or_share_a_cell_get_their_own_bits() {
        for first in [0, 1, 1, 2, 0, 1] {
            let (address, topic) =
                (Address::right_padding_from(&[first]), B256::right_padding_from(&[first]));
            let log = LogView { address, topics: &[topic, address.into_word()], data: &[] };
            let (mut bloom, mut expected) = (Bloom::ZERO, Bloom::ZERO);
            expected.accrue_raw_log(log.address, log.topics);
            accrue(&mut bloom, [log].into_iter());
            assert_eq!(bloom, expected);
        }
    }
}
