//! A signer's standing declaration: chains that all its transactions on one home chain declare.
//!
//! It is one word of the system contract's storage at home, in which bit `n - 1` stands for chain `n`. It is read
//! only when a transaction reaches for a chain that it does not declare itself, so other transactions never fetch it.

use crate::host::World;
use alloy_primitives::U256;
use flotilla_protocol::{Chain, ChainSet, Rules, SYSTEM_ADDRESS};

impl World<'_> {
    /// Whether the transaction may touch `chain`.
    pub fn declares(&mut self, chain: Chain) -> bool {
        if !self.context.declared.contains(chain) {
            self.add_standing();
        }
        self.context.declared.contains(chain)
    }

    /// Adds the standing declaration to the context.
    pub fn add_standing(&mut self) {
        if self.env.rules >= Rules::V2 && !std::mem::replace(&mut self.knows_standing, true) {
            let slot = self.standing_slot();
            let word = self.state.slots[slot].present;
            let standing = self.env.chains.iter().filter(|chain| word.bit(chain.index())).collect();
            self.context.declared = self.context.declared.union(standing);
        }
    }

    pub fn set_standing(&mut self, chains: ChainSet) {
        let slot = self.standing_slot();
        self.state.store(slot, U256::from(chains.bits()));
    }

    fn standing_slot(&mut self) -> usize {
        let signer = self.context.signer.into_word().into();
        self.state.slot(&mut self.source, self.context.home, SYSTEM_ADDRESS, signer)
    }
}
