//! The memory of frames whose programs have [joins](super::joins). Any other program's memory is worked out when it is traced.

use crate::program::{COSTS, Reg, Template, word_at};
use alloy_primitives::U256;

/// A transaction whose frames need more together is left to the machine.
const ALL_BYTES: usize = 4 * Memory::FRAME_BYTES;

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

/// The frames under way have theirs one after another, and zeros follow. So growing only moves a mark.
pub struct Memory {
    bytes: Box<[u8]>,
    /// Their last callees' outputs.
    returned: Vec<u8>,
    frame: Extent,
}

/// One frame's part.
#[derive(Clone, Copy, Default)]
pub struct Extent {
    start: usize,
    /// How many bytes it has reached. Its size is that, in whole words.
    reach: usize,
    paid: u64,
    returned: usize,
}

impl Default for Memory {
    fn default() -> Self {
        Self::new(ALL_BYTES)
    }
}

impl Memory {
    /// A frame that reaches further is left to the machine.
    pub const FRAME_BYTES: usize = 256 << 10;

    pub fn new(bytes: usize) -> Self {
        Self { bytes: vec![0; bytes].into(), returned: Vec::new(), frame: Extent::default() }
    }

    /// Ends every frame.
    pub fn clear(&mut self) {
        self.frame = Extent { reach: self.frame.start + self.frame.reach, ..Extent::default() };
        self.leave(Extent::default());
    }

    /// Starts a frame, if there is room, and gives its caller's part.
    pub fn enter(&mut self) -> Option<Extent> {
        let start = self.frame.start + self.size();
        let own = Extent { start, returned: self.returned.len(), ..Extent::default() };
        (start + Self::FRAME_BYTES <= self.bytes.len()).then(|| std::mem::replace(&mut self.frame, own))
    }

    pub fn leave(&mut self, callers: Extent) {
        let Extent { start, reach, returned, .. } = std::mem::replace(&mut self.frame, callers);
        self.bytes[start..][..reach].fill(0);
        self.returned.truncate(returned);
    }

    /// For machine code: the frame's [`Self::FRAME_BYTES`], and its reach.
    #[inline(always)]
    pub fn raw_parts(&mut self) -> (*mut u8, *mut usize) {
        (self.bytes[self.frame.start..][..Self::FRAME_BYTES].as_mut_ptr(), &raw mut self.frame.reach)
    }

    #[inline(always)]
    pub fn load(&mut self, load: Load, input: &[u8], offset: &U256) -> Option<U256> {
        Some(match load {
            Load::Memory { len, skip, .. } => word_at(self.reach(offset, len as usize)?, skip as usize),
            Load::Input { skip, .. } => {
                word_at(input, offset.saturating_to::<usize>().saturating_add(skip as usize).min(input.len()))
            }
            Load::Returned { skip } => word_at(&self.returned[self.frame.returned..], skip as usize),
            Load::ReturnedSize => U256::from(self.returned.len() - self.frame.returned),
            Load::Size => U256::from(self.size()),
            Load::Owed => {
                let cost = COSTS.memory_cost(self.size() / 32);
                U256::from(cost - std::mem::replace(&mut self.frame.paid, cost))
            }
        })
    }

    /// Does a [`Store`] of these bytes.
    #[inline(always)]
    pub fn store(&mut self, offset: Option<U256>, bytes: &[u8]) -> Option<()> {
        let Some(offset) = offset else {
            self.returned.truncate(self.frame.returned);
            self.returned.extend_from_slice(bytes);
            return Some(());
        };
        self.reach(&offset, bytes.len()).map(|target| target.copy_from_slice(bytes))
    }

    /// Grows to hold these bytes.
    #[inline(always)]
    pub fn reach(&mut self, offset: &U256, len: usize) -> Option<&mut [u8]> {
        debug_assert!(len > 0, "an empty range grows nothing");
        let start = usize::try_from(offset).ok()?;
        let end = start.checked_add(len).filter(|end| *end <= Self::FRAME_BYTES)?;
        self.frame.reach = self.frame.reach.max(end);
        Some(&mut self.bytes[self.frame.start..][start..end])
    }

    fn size(&self) -> usize {
        self.frame.reach.next_multiple_of(32)
    }
}

impl Load {
    /// Any register, if it has none.
    pub fn offset(self) -> Reg {
        if let Self::Memory { offset, .. } | Self::Input { offset, .. } = self { offset } else { 0 }
    }
}
