//! Reads from state that may be only partly in memory.
//!
//! After a miss the run goes on with a placeholder, so that one attempt finds many of the keys that it needs.
//! Such a run never gives a result, so placeholders affect only how many attempts a transaction takes.

use alloy_primitives::{B256, U256};
use flotilla_protocol::{Account, Chain, Key, Rules, StateReader, Value};

/// The most missing keys that one attempt reports.
const MAX_MISSING: usize = 1_024;

/// 2^100. As a balance or an allowance it covers any likely amount, and as a `bool` it is false.
pub(crate) const PLACEHOLDER: U256 = U256::from_limbs([0, 1 << 36, 0, 0]);

pub(crate) struct Source<'a> {
    reader: &'a dyn StateReader,
    pub rules: Rules,
    missing: Vec<(Chain, Key)>,
}

impl<'a> Source<'a> {
    pub fn new(reader: &'a dyn StateReader, rules: Rules) -> Self {
        Self { reader, rules, missing: Vec::new() }
    }

    pub fn get(&mut self, chain: Chain, key: Key) -> Value {
        self.reader.get(chain, &key).unwrap_or_else(|| self.miss(chain, key))
    }

    pub fn code(&mut self, chain: Chain, hash: B256) -> Value {
        self.reader.code_by_hash(chain, hash).map_or_else(|| self.miss(chain, Key::Code(hash)), Value::Code)
    }

    #[cold]
    fn miss(&mut self, chain: Chain, key: Key) -> Value {
        if self.missing.len() < MAX_MISSING {
            self.missing.push((chain, key));
        }
        match key {
            Key::Account(_) => Value::account(Account { balance: PLACEHOLDER, ..Account::default() }),
            // Hashed slots are mapping entries. Low ones are flags and lengths, which a large guess derails.
            Key::Storage(_, slot) if slot.bit_len() > 64 => Value::word(PLACEHOLDER),
            Key::Storage(..) | Key::Code(_) => Value::Absent,
        }
    }

    /// Whether this run has used a placeholder.
    pub fn is_guessing(&self) -> bool {
        !self.missing.is_empty()
    }

    pub fn take_missing(&mut self) -> Vec<(Chain, Key)> {
        self.missing.sort_unstable();
        self.missing.dedup();
        std::mem::take(&mut self.missing)
    }
}
