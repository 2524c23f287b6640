//! Analysed bytecode, by hash.

use alloy_primitives::{B256, Bytes, keccak256};
use foldhash::HashMap;
use revm::bytecode::Bytecode;

/// When the cache passes this size it starts again from empty, which hot contracts refill at once.
const CAPACITY_BYTES: usize = 32 << 20;
const ENTRY_OVERHEAD_BYTES: usize = 256;

pub(crate) struct CodeCache {
    /// Whether the fork has EIP-7702.
    delegations: bool,
    analysed: HashMap<B256, Bytecode>,
    bytes: usize,
}

impl CodeCache {
    pub fn new(delegations: bool) -> Self {
        Self { delegations, analysed: HashMap::default(), bytes: 0 }
    }

    /// `code`, ready to run. It is kept only if it really has this hash, so that a verifier which is handed a
    /// false record is not misled about the next.
    pub fn analyse(&mut self, hash: B256, code: &[u8]) -> Bytecode {
        if let Some(analysed) = self.analysed.get(&hash) {
            return analysed.clone();
        }
        let code = Bytes::copy_from_slice(code);
        let delegation = Bytecode::new_eip7702_raw(code.clone()).ok().filter(|_| self.delegations);
        let analysed = delegation.unwrap_or_else(|| Bytecode::new_legacy(code));
        if keccak256(analysed.original_byte_slice()) == hash {
            if self.bytes > CAPACITY_BYTES {
                *self = Self::new(self.delegations);
            }
            self.bytes += analysed.len() + ENTRY_OVERHEAD_BYTES;
            self.analysed.insert(hash, analysed.clone());
        }
        analysed
    }
}
