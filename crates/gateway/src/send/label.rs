//! Which [`Lane`] a transaction belongs to, from its signed bytes alone. No I/O.
//!
//! A lane is a chain and a contract, with the addresses among the arguments that many of the function's recent calls
//! have named. So a router's calls part by the pool that they trade on, while a token's stay together whoever is paid,
//! and an order book's cancels keep their place among its orders. A `run` is labelled as its longest leg would be.
//! Long calls have lanes apart, so that setting them aside holds up nobody else.

use super::Target;
use alloy_primitives::Address;
use flotilla_lanes::LONG_GAS;
use flotilla_machine::abi::Function;
use flotilla_protocol::{PriorityCall, Rules, SYSTEM_ADDRESS, Transaction, rpc::builder::Lane};
use foldhash::quality::FixedState;
use std::hash::{BuildHasher, Hash};

const CELLS: usize = 1 << 13;
/// Every count is halved after this many transactions.
const HALF_LIFE: u32 = 1 << 13;
/// An address is popular if one call in this many names it, and it has been seen `POPULAR_COUNT` times.
const POPULAR_PARTS: u32 = 4;
const POPULAR_COUNT: u32 = 8;
/// How much of a call's arguments is searched, and how many addresses are taken from it.
const SEARCHED_BYTES: usize = 1_024;
const MAX_ADDRESSES: usize = 8;

/// What one transaction calls and names, as hashes that all gateways agree on.
pub struct Marks {
    family: u64,
    contract: u64,
    function: u64,
    /// Each is hashed with the contract. Zero where there is none.
    addresses: [u64; MAX_ADDRESSES],
    pub call: Option<PriorityCall>,
}

impl Marks {
    pub fn of(transaction: &Transaction) -> Self {
        Self::of_target(Target::of(transaction))
    }

    pub fn of_target(Target { home, chain_id, to, input, gas_limit }: Target) -> Self {
        // Alloy's decoder would copy every leg's data, and the legs may all name the same bytes.
        let is_run = to == Some(SYSTEM_ADDRESS) && Function::is_run(input);
        let legs = match is_run.then(|| Function::decode(Rules::V1, input)) {
            Some(Some(Function::Run(legs))) => legs,
            _ => Vec::new(),
        };
        let marks = match legs.into_iter().map(|(leg, _)| leg).max_by_key(|leg| leg.data.len()) {
            Some(leg) => Self::of_call(leg.chain_id.saturating_to(), Some(leg.to), &input[leg.data]),
            None => Self::of_call(chain_id, to, input),
        };
        let is_long = u64::from(gas_limit > LONG_GAS);
        let call = PriorityCall::of(home, to, input, gas_limit);
        Self { family: marks.family ^ is_long, contract: marks.contract ^ is_long, call, ..marks }
    }

    fn of_call(chain_id: u64, to: Option<Address>, input: &[u8]) -> Self {
        let (selector, arguments) = input.split_at(input.len().min(4));
        let contract = hash((chain_id, to));
        let function = hash((contract, selector));
        // A call that is nested in the arguments has its words shifted by its selector.
        let (quads, _) = arguments[..arguments.len().min(SEARCHED_BYTES)].as_chunks::<4>();
        let is_address = |word: &&[[u8; 4]]| word[..3] == [[0; 4]; 3] && !word[3..].contains(&[0; 4]);
        let mut addresses = [0; MAX_ADDRESSES];
        for (place, word) in quads.windows(8).filter(is_address).take(MAX_ADDRESSES).enumerate() {
            let address = hash((contract, word.as_flattened()));
            if !addresses.contains(&address) {
                addresses[place] = address;
            }
        }
        Self { family: hash(to), contract, function, addresses, call: None }
    }
}

fn hash(value: impl Hash) -> u64 {
    FixedState::default().hash_one(value)
}

/// Counts how often each mark has lately been seen. Marks that share a cell vote, so rare ones count for nothing.
pub struct Labeller {
    cells: Vec<Cell>,
    labelled: u32,
}

#[derive(Clone, Copy, Default)]
struct Cell {
    owner: u32,
    count: u32,
}

impl Default for Labeller {
    fn default() -> Self {
        Self { cells: vec![Cell::default(); CELLS], labelled: 0 }
    }
}

impl Labeller {
    pub fn label(&mut self, marks: &Marks) -> Lane {
        self.labelled = (self.labelled + 1) % HALF_LIFE;
        if self.labelled == 0 {
            self.cells.iter_mut().for_each(|cell| cell.count /= 2);
        }
        let popular = POPULAR_COUNT.max(self.count(marks.function) / POPULAR_PARTS);
        let is_popular = |address: &&u64| **address != 0 && self.count(**address ^ marks.function) >= popular;
        let named = marks.addresses.iter().filter(is_popular);
        // Their order is ignored, so that both directions of a trade share a lane.
        Lane(named.fold(marks.contract, |lane, address| lane ^ address) as u32)
            .in_family(Lane(marks.family as u32))
    }

    fn count(&mut self, mark: u64) -> u32 {
        let (cell, owner) = (&mut self.cells[mark as usize % CELLS], (mark >> 32) as u32);
        if cell.owner == owner || cell.count == 0 {
            *cell = Cell { owner, count: cell.count + 1 };
            cell.count
        } else {
            cell.count -= 1;
            0
        }
    }
}
