//! The memory of a frame whose program has [joins](super::joins). Any other program's memory is worked out when it is traced.

use crate::program::{COSTS, Reg, Template, word_at};
use alloy_primitives::U256;

/// A frame that reaches further is left to the machine.
const MAX_BYTES: usize = 256 << 10;

/// Each gives one word. Zeros follow the end of what it reads.
#[derive(Clone, Copy, PartialEq)]
pub enum Load {
    /// Grows the memory to hold `len` bytes from `offset`, and gives the word that starts `skip` bytes into those.
    Memory {
        offset: Reg,
        len: u32,
        skip: u32,
    },
    Input {
        offset: Reg,
        skip: u32,
    },
    Returned {
        skip: u32,
    },
    ReturnedSize,
    Size,
    /// The gas for growing since this was last asked for.
    Owed,
}

/// Where bytes go: to an offset in memory, or else to be kept as the last callee's output.
pub type Store = (Option<Reg>, Template);

#[derive(Default)]
pub struct Memory {
    bytes: Vec<u8>,
    paid: u64,
    returned: Vec<u8>,
}

impl Memory {
    pub fn clear(&mut self) {
        self.bytes.clear();
        self.paid = 0;
        self.returned.clear();
    }

    #[inline(always)]
    pub fn load(&mut self, load: Load, input: &[u8], value: impl Fn(Reg) -> U256) -> Option<U256> {
        Some(match load {
            Load::Memory { offset, len, skip } => {
                word_at(self.reach(value(offset), len as usize)?, skip as usize)
            }
            Load::Input { offset, skip } => {
                let start = value(offset).saturating_to::<usize>().saturating_add(skip as usize);
                word_at(input, start.min(input.len()))
            }
            Load::Returned { skip } => word_at(&self.returned, skip as usize),
            Load::ReturnedSize => U256::from(self.returned.len()),
            Load::Size => U256::from(self.bytes.len()),
            Load::Owed => {
                let cost = COSTS.memory_cost(self.bytes.len() / 32);
                U256::from(cost - std::mem::replace(&mut self.paid, cost))
            }
        })
    }

    /// The bytes that a [`Store`] of this length is to fill.
    #[inline(always)]
    pub fn target(&mut self, offset: Option<U256>, len: usize) -> Option<&mut [u8]> {
        let Some(offset) = offset else {
            self.returned.resize(len, 0);
            return Some(&mut self.returned);
        };
        self.reach(offset, len)
    }

    #[inline(always)]
    fn reach(&mut self, offset: U256, len: usize) -> Option<&mut [u8]> {
        debug_assert!(len > 0, "an empty range grows nothing");
        let start = usize::try_from(offset).ok()?;
        let end = start.checked_add(len).filter(|end| *end <= MAX_BYTES)?;
        if end > self.bytes.len() {
            self.bytes.resize(end.next_multiple_of(32), 0);
        }
        Some(&mut self.bytes[start..end])
    }
}
