//! The blocks of recent code, each translated when it is first reached.

use super::{
    block::{Block, FIRST_CONSTANT, Register},
    translate::{MOST_INSTRUCTIONS, translate},
};
use alloy_primitives::U256;
use foldhash::HashMap;
use revm::bytecode::Bytecode;

/// When they pass this size they start again from empty.
const CAPACITY_BYTES: usize = 16 << 20;
/// How many instructions may be translated in a burst. After that it is one for each step or block that runs, so code
/// that always leaves a new block at once cannot make translation dear.
const MOST_DEBT: isize = 1 << 16;

/// In [`Program::starts`].
const UNKNOWN: u16 = u16::MAX;
const NO_BLOCK: u16 = u16::MAX - 1;

#[derive(Default)]
pub(crate) struct Programs {
    /// By the address and length of their code, which each keeps alive.
    by_code: HashMap<(usize, usize), Program>,
    spent: Spent,
}

#[derive(Default)]
struct Spent {
    bytes: usize,
    /// Instructions translated, less the steps and blocks run since.
    debt: isize,
}

struct Program {
    code: Bytecode,
    /// For each byte of code, the place among `blocks` of the one that starts there.
    starts: Vec<u16>,
    blocks: Vec<Block>,
    registers: Registers,
}

/// No block spans a call, so all frames share these.
pub(super) struct Registers {
    words: Vec<U256>,
    constants: HashMap<U256, Register>,
}

/// One program, while a frame runs it.
pub(super) struct InUse<'a> {
    program: &'a mut Program,
    spent: &'a mut Spent,
}

impl Programs {
    pub(super) fn of(&mut self, code: &Bytecode) -> InUse<'_> {
        if self.spent.bytes > CAPACITY_BYTES {
            (self.by_code, self.spent.bytes) = Default::default();
        }
        let (bytes, spent) = (code.bytes_slice(), &mut self.spent);
        let program = self.by_code.entry((bytes.as_ptr().addr(), code.len())).or_insert_with(|| {
            spent.bytes += 3 * bytes.len() + FIRST_CONSTANT * size_of::<U256>();
            let registers =
                Registers { words: vec![U256::ZERO; FIRST_CONSTANT], constants: HashMap::default() };
            Program { code: code.clone(), starts: vec![UNKNOWN; bytes.len()], blocks: Vec::new(), registers }
        });
        InUse { program, spent }
    }

    /// Nothing is translated until a great many steps have run.
    #[cfg(test)]
    pub(super) fn exhausted() -> Self {
        Self { by_code: HashMap::default(), spent: Spent { bytes: 0, debt: isize::MAX } }
    }
}

impl InUse<'_> {
    #[inline(always)]
    pub fn block_at(&mut self, pc: usize) -> Option<(&Block, &mut [U256])> {
        self.spent.debt -= 1;
        if self.program.starts[pc] == UNKNOWN {
            self.translate(pc);
        }
        let Program { starts, blocks, registers, .. } = self.program;
        Some((blocks.get(usize::from(starts[pc]))?, &mut registers.words))
    }

    #[cold]
    fn translate(&mut self, pc: usize) {
        let Program { code, starts, blocks, registers } = self.program;
        let (place, words) = (blocks.len() as u16, registers.words.len());
        let is_full = place == NO_BLOCK || words + MOST_INSTRUCTIONS > Register::MAX.into();
        if is_full || self.spent.debt > MOST_DEBT {
            return;
        }
        let (block, instructions) = translate(code, pc, registers);
        self.spent.debt = self.spent.debt.max(0) + instructions as isize;
        // A constant is in a map too.
        self.spent.bytes += (registers.words.len() - words) * 4 * size_of::<U256>();
        self.spent.bytes += block.as_ref().map_or(0, bytes_of);
        starts[pc] = if block.is_some() { place } else { NO_BLOCK };
        blocks.extend(block);
    }
}

fn bytes_of(block: &Block) -> usize {
    let exits = block.exits.iter().map(|exit| size_of_val(exit) + size_of_val(&*exit.pushed));
    size_of_val(block) + size_of_val(&*block.ops) + exits.sum::<usize>()
}

impl Registers {
    pub fn holding(&mut self, constant: U256) -> Register {
        *self.constants.entry(constant).or_insert_with(|| {
            self.words.push(constant);
            (self.words.len() - 1) as Register
        })
    }

    pub fn constant(&self, register: Register) -> Option<U256> {
        (usize::from(register) >= FIRST_CONSTANT).then(|| self.words[usize::from(register)])
    }
}
