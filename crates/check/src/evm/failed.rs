//! Failed entries, as "After a reorg" in `docs/design/promises.md` has them.

use super::{ChainEvm, Invalid, Network, Outcome, tx_env};
use alloy_primitives::U256;
use alloy_sol_types::{Revert, SolError};
use flotilla_protocol::{Account, Executed, Key, Rules, Transaction, TxContext, Value};
use revm::handler::{EthFrame, Handler, MainnetHandler};

impl Network {
    /// Uses a transaction's nonce without running it.
    pub fn fail(&mut self, transaction: &Transaction) -> Result<Outcome, String> {
        if self.rules < Rules::V4 {
            return Err("it used no gas".into());
        }
        self.require_unexpired(transaction)?;
        let Transaction { hash, signer, home, .. } = *transaction;
        self.context(home).tx = tx_env(self.rules, transaction);
        let (revm, evm) =
            (MainnetHandler::<ChainEvm, Invalid, EthFrame>::default(), &mut self.chains[home.index()]);
        // Only the checks that need no state.
        let valid = revm.validate_env(evm).and_then(|()| revm.validate_initial_tx_gas(evm));
        valid.map_err(|invalid| invalid.to_string())?;
        // Fresh randomness may be what made it too costly.
        let (slot_reads, cost) = self
            .run(transaction, false)
            .map(|outcome| (outcome.slot_reads, outcome.cost))
            .unwrap_or_default();

        let key = self.nonce_key(transaction)?;
        let state = &mut self.context(home).journaled_state.database.state;
        let sender = state.get(Key::Account(signer)).as_account();
        let nonce =
            transaction.nonce().checked_add(1).filter(|next| *next > key.map_or(sender.nonce, |it| it.next));
        let nonce = nonce.ok_or("its nonce is used")?;
        match key {
            Some(key) => self.use_nonce(key, transaction),
            None => _ = state.set(Key::Account(signer), Value::account(Account { nonce, ..sender })),
        }
        let (declared, gas_price) = (self.declaration(transaction), self.settings.base_fee.into());
        let executed = Executed {
            context: TxContext { hash, signer, home, declared, gas_price, success: false },
            gas_used: 0,
            output: Revert::from("revoked by a reorg, and could not run again").abi_encode().into(),
            logs: Vec::new(),
            journal: Vec::new(),
        };
        Ok(Outcome { executed, destroyed: U256::ZERO, slot_reads, cost })
    }
}
