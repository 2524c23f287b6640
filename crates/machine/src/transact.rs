//! A transaction from start to end: admission, its first frame, and fees. All of it happens at home.

use crate::{
    Access, Error, Outcome, Tip, Touch,
    frame::{Exit, Message, Run, Scheme},
    gas,
    state::{AccountIndex, PLACEHOLDER},
    tx::{InitialGas, Tx},
};
use alloy_eips::eip7702::{SignedAuthorization, constants::EIP7702_DELEGATION_DESIGNATOR};
use alloy_primitives::{Bytes, Signature, TxKind, U256};
use flotilla_protocol::{
    Account, Executed, Refusal, TxContext, Value, is_long_revert, is_state_key, keep_long_revert,
    kept_output, recover_signer,
};
use revm::interpreter::{CallInput, CreateInputs, CreateScheme};
use std::mem::take;

impl Run<'_> {
    pub fn transact(&mut self, tx: &Tx) -> Result<Outcome, Error> {
        let outcome = self.transact_with_placeholders(tx);
        if self.world.source.is_guessing() {
            tx.listed_keys().filter(is_state_key).for_each(|key| drop(self.world.source.get(tx.home, key)));
            return Err(Error::Missing(self.world.source.take_missing()));
        }
        Ok(outcome?)
    }

    fn transact_with_placeholders(&mut self, tx: &Tx) -> Result<Outcome, Refusal> {
        let costs = &self.world.fork.gas;
        let mut initial = tx.validate(self.world.env, self.world.fork)?;
        let (sender, key_nonce) = self.admit(tx)?;
        if key_nonce.as_ref().is_some_and(|leaf| leaf.before == Value::Absent) && tx.nonce != Some(0) {
            initial = InitialGas { intrinsic: initial.intrinsic + gas::NEW_NONCE_KEY, ..initial }
                .within(tx.gas_limit)?;
        }
        for key in tx.listed_keys() {
            self.world.state.listed.find_or_add((tx.home, key), || ());
        }
        // Only now, so that an invalid transaction is refused within any budget.
        let authorizations = tx.authorizations.filter(|list| self.affords_recoveries(list.len()));
        let authorizations = authorizations.unwrap_or_default().iter();
        let existing =
            authorizations.filter(|authorization| self.authorize(authorization) == Some(true)).count();

        let exit = self.first_frame(tx, tx.gas_limit - initial.intrinsic);
        self.world.state.settle_payments(self.world.env.rules);

        let gas_spent = tx.gas_limit - exit.gas_left;
        let refund = exit.refund + existing as i64 * costs.tx_eip7702_auth_refund_regular() as i64;
        let refund = (refund.max(0) as u64).min(gas_spent / costs.max_refund_quotient());
        let rules = self.world.env.rules;
        let is_long = !exit.succeeded() && is_long_revert(rules, exit.output.len());
        let (long_revert, its_floor) = is_long.then(|| keep_long_revert(&exit.output, tx.gas_limit)).unzip();
        let gas_used = (gas_spent - refund).max(initial.floor).max(its_floor.unwrap_or(0));
        let tip = self.settle_fees(tx, sender, gas_used);

        let state = &mut *self.world.state;
        let context = TxContext { success: exit.succeeded(), ..self.world.context };
        let (logs, journal) = (take(&mut state.logs), take(&mut state.journal.calls));
        let mut touches = state.touches();
        touches.extend(key_nonce);
        let is_signed = tx.nonce.is_some();
        let output = if is_signed {
            long_revert.unwrap_or_else(|| kept_output(rules, exit.output))
        } else {
            exit.output
        };
        Ok(Outcome {
            executed: Executed { context, gas_used, output, logs, journal },
            access: Access { touches, tip },
            status: exit.status,
            gas_spent,
        })
    }

    /// Checks the sender, and takes its nonce and the fee for all of its gas. A key's nonce is out of all code's reach,
    /// so its use is given as it will end.
    fn admit(&mut self, tx: &Tx) -> Result<(AccountIndex, Option<Touch>), Refusal> {
        let sender = self.world.warm(tx.signer);
        let sequence = tx.sender(self.world.env)?;
        let key = sequence.is_keyed().then(|| sequence.nonce_leaf());
        let leaf = key.map_or(Value::Absent, |key| self.world.source.get(tx.home, key));
        let cost = tx.max_cost();
        if self.world.source.is_guessing() {
            let info = &mut self.world.state.accounts[sender].info;
            info.nonce = tx.nonce.unwrap_or_default();
            info.balance = cost.unwrap_or_default().saturating_add(PLACEHOLDER);
        }
        let own = Account { nonce: self.world.state.accounts[sender].info.nonce, ..Account::default() };
        let expected = if self.world.source.is_guessing() {
            own.nonce
        } else {
            sequence.next_nonce_in(self.world.env.key_start, &own, &leaf)
        };
        match tx.nonce {
            Some(got) if got < expected => return Err(Refusal::NonceTooLow { expected, got }),
            Some(got) if got > expected => return Err(Refusal::NonceTooHigh { expected, got }),
            Some(_) if !self.can_sign(sender) => return Err(Refusal::Invalid("sender not an eoa".into())),
            _ => {}
        }
        let balance = self.world.state.balance(sender);
        if cost.is_none_or(|cost| balance < cost) {
            return Err(Refusal::InsufficientFunds { balance, cost: cost.unwrap_or(U256::MAX) });
        }
        self.world.state.set_balance(sender, balance - price(tx.gas_limit, self.world.context.gas_price));
        let next = expected.saturating_add(1);
        if tx.to.is_call() && key.is_none() {
            self.world.state.set_nonce(sender, next);
        }
        let used = |key| Touch {
            chain: tx.home,
            key,
            after: Some(sequence.leaf_with_nonce(&leaf, next)),
            before: leaf,
        };
        Ok((sender, key.map(used)))
    }

    /// EIP-3607, as EIP-7702 amends it.
    fn can_sign(&mut self, account: AccountIndex) -> bool {
        self.world.code(account).is_none_or(|code| code.is_empty() || code.is_eip7702())
    }

    /// Applies an EIP-7702 authorization if it is valid, and says whether the account already existed.
    fn authorize(&mut self, signed: &SignedAuthorization) -> Option<bool> {
        let for_this_chain =
            [U256::ZERO, self.world.env.chain_id(self.world.chain)].contains(&signed.chain_id);
        if !for_this_chain || signed.nonce == u64::MAX || signed.y_parity() > 1 {
            return None;
        }
        let signature = Signature::new(signed.r(), signed.s(), signed.y_parity() == 1);
        let account = self.world.warm(recover_signer(&signature, signed.signature_hash())?);
        if !self.can_sign(account) || self.world.state.accounts[account].info.nonce != signed.nonce {
            return None;
        }
        let existed = !self.world.state.accounts[account].info.is_empty();
        let code = if signed.address.is_zero() {
            Bytes::new()
        } else {
            [&EIP7702_DELEGATION_DESIGNATOR[..], signed.address.as_slice()].concat().into()
        };
        self.world.state.set_code(self.world.codes, account, &code);
        self.world.state.set_nonce(account, signed.nonce + 1);
        Some(existed)
    }

    fn first_frame(&mut self, tx: &Tx, gas: u64) -> Exit {
        let TxKind::Call(to) = tx.to else {
            let inputs =
                CreateInputs::new(tx.signer, CreateScheme::Create, tx.value, tx.input.clone(), gas, 0);
            return self.create(&inputs, 0).0;
        };
        let target = self.world.warm(to);
        let code_owner = self.world.delegate(target).map_or(target, |delegate| self.world.warm(delegate));
        let code = self.world.code(code_owner).cloned();
        self.call(&Message {
            scheme: Scheme::Call,
            caller: tx.signer,
            to,
            code_address: to,
            code,
            value: tx.value,
            input: CallInput::Bytes(tx.input.clone()),
            gas,
            depth: 0,
            is_static: false,
        })
    }

    /// Repays the sender for its unused gas, and gives what the coinbase is owed.
    fn settle_fees(&mut self, tx: &Tx, sender: AccountIndex, gas_used: u64) -> Option<Tip> {
        let (state, gas_price) = (&mut *self.world.state, self.world.context.gas_price);
        state.set_balance(
            sender,
            state.balance(sender).saturating_add(price(tx.gas_limit - gas_used, gas_price)),
        );

        let burned = if self.world.env.burns_base_fee { tx.base_fee } else { 0 };
        let amount = price(gas_used, gas_price - u128::from(burned));
        let tip = Tip { chain: tx.home, coinbase: self.world.env.coinbase, amount };
        // An account that self-destructs goes at the very end, taking its tip with it.
        if amount.is_zero()
            || state.accounts.get(&(tip.chain, tip.coinbase)).is_some_and(|cell| cell.destroyed)
        {
            return None;
        }
        // Whoever credits the tip will need the account, so it counts as missing if it is not in memory.
        self.world.source.get(tip.chain, tip.key());
        Some(tip)
    }
}

fn price(gas: u64, per_gas: u128) -> U256 {
    U256::from(gas) * U256::from(per_gas)
}
