//! The words that a trace has lately loaded or stored, so that its program need not load them again.

use super::graph::{Graph, ZERO};
use crate::program::{Pure, Reg};
use alloy_primitives::U256;
use std::collections::VecDeque;

const MAX_WORDS: usize = 32;

/// An owner, such as an account, and an address within it. Different nodes may have the same values.
pub type Place = [Reg; 2];

pub struct Held {
    /// How many addresses one word takes.
    width: U256,
    words: VecDeque<(Place, Reg)>,
}

impl Held {
    pub fn new(width: u64) -> Self {
        Self { width: U256::from(width), words: VecDeque::new() }
    }

    pub fn get(&self, place: Place) -> Option<Reg> {
        self.words.iter().find(|(own, _)| *own == place).map(|(_, word)| *word)
    }

    pub fn insert(&mut self, place: Place, word: Reg) {
        self.words.truncate(MAX_WORDS - 1);
        self.words.push_front((place, word));
    }

    /// Forgets every word that a store at this address could touch, in any run.
    pub fn overwrite(&mut self, graph: &Graph, address: Reg) {
        let (base, offset) = split(graph, address);
        self.words.retain(|([_, other], _)| {
            let (other_base, other) = split(graph, *other);
            other_base == base && offset.wrapping_sub(other).min(other.wrapping_sub(offset)) >= self.width
        });
    }

    pub fn clear(&mut self) {
        self.words.clear();
    }
}

/// A node and a constant that add up to the address.
fn split(graph: &Graph, address: Reg) -> (Reg, U256) {
    let sum =
        || graph.operands_of(Pure::Add, address).and_then(|[base, more, _]| Some((base, graph.known(more)?)));
    graph.known(address).map(|all| (ZERO, all)).or_else(sum).unwrap_or((address, U256::ZERO))
}
