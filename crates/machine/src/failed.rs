//! Failed entries. A redo gives one to a revoked transaction that it cannot run, so that its nonce never becomes free.
//!
//! The transaction runs no code, pays no fee and uses no gas, which no other entry can say. Its sender's next nonce
//! becomes the one after its own.
//!
//! No replay can refute that a user's code crashed a builder, or took too long. So from rules 7 those are no causes for a
//! transaction that runs none.

use crate::{
    Access, CallFrame, Env, Error, Machine, Outcome, Scheme, Status, Touch, exit::is_plain_withdrawal, tx::Tx,
};
use alloy_eips::eip7702::constants::EIP7702_DELEGATION_DESIGNATOR;
use alloy_primitives::{Bytes, TxKind, U256};
use alloy_sol_types::{Revert, SolError};
use flotilla_protocol::{Executed, Key, Refusal, Rules, StateReader, Transaction, Value};

/// The output of every failed entry.
pub fn failed_output() -> Bytes {
    Revert::from("revoked by a reorg, and could not run again").abi_encode().into()
}

impl Machine {
    /// The outcome of a failed entry. The transaction must be valid, but for its sender's funds and a gap in its nonces.
    pub fn fail(
        &self,
        env: &Env,
        state: &(impl StateReader + ?Sized),
        transaction: &Transaction,
    ) -> Result<Outcome, Error> {
        if env.rules < Rules::V4 {
            return Err(Refusal::Invalid("these rules have no failed entries".into()).into());
        }
        self.validate(env, transaction)?;
        let (chain, sender, got) = (transaction.home, env.sender(transaction), transaction.nonce());
        let mut keys = vec![(chain, Key::Account(sender.signer)), (chain, sender.nonce_leaf())];
        keys.dedup();
        let read =
            |&(chain, key): &_| Some(Touch { chain, key, before: state.get(chain, &key)?, after: None });
        let Some(mut touches) = keys.iter().map(read).collect::<Option<Vec<_>>>() else {
            keys.retain(|key| read(key).is_none());
            return Err(Error::Missing(keys));
        };
        let (account, leaf) = (touches[0].before.as_account(), &mut touches[keys.len() - 1]);
        let expected = sender.next_nonce_in(env.key_start, &account, &leaf.before);
        if got < expected {
            return Err(Refusal::NonceTooLow { expected, got }.into());
        }
        leaf.after = Some(sender.leaf_with_nonce(&leaf.before, got + 1));
        Ok(Outcome {
            executed: Executed {
                context: Tx::signed(env, transaction).context(env),
                gas_used: 0,
                output: failed_output(),
                logs: Vec::new(),
                journal: Vec::new(),
            },
            access: Access { touches, tip: None },
            status: Status::Revert,
            gas_spent: 0,
        })
    }

    /// [`Machine::fail`] for an entry with so many `revisions`, or `None` if the transaction must run. That is so for a valid
    /// exit, and for a valid payment to an account with no code, unless that may have failed on an earlier branch.
    pub fn fail_for_cause(
        &self,
        env: &Env,
        state: &(impl StateReader + ?Sized),
        transaction: &Transaction,
        revisions: u16,
    ) -> Result<Option<Outcome>, Error> {
        let (mut outcome, tx) = (self.fail(env, state, transaction)?, Tx::signed(env, transaction));
        let is_payment = revisions == 1 && tx.input.is_empty() && tx.authorizations.is_none();
        let (payee, touches) = (tx.to.into_to().filter(|_| is_payment), &mut outcome.access.touches);
        if env.rules < Rules::V7 || !(payee.is_some() || is_plain_withdrawal(transaction, env.chain_ids)) {
            return Ok(Some(outcome));
        }
        let (sender, account) = (env.sender(transaction), touches[0].before.as_account());
        let leaf = &touches[touches.len() - 1].before;
        // The gas of such a key's first use is not among the rules that need no state.
        let may_lack_gas = sender.is_keyed() && *leaf == Value::Absent && transaction.nonce() > 0;
        let is_next = sender.next_nonce_in(env.key_start, &account, leaf) == transaction.nonce();
        if !is_next || may_lack_gas || tx.max_cost().is_none_or(|cost| account.balance < cost) {
            return Ok(Some(outcome));
        }
        let mut read = |key: Key| {
            let before = state.get(tx.home, &key).ok_or_else(|| Error::Missing(vec![(tx.home, key)]))?;
            let is_new = touches.iter().all(|touch| touch.key != key);
            touches.extend(is_new.then(|| Touch {
                chain: tx.home,
                key,
                before: before.clone(),
                after: None,
            }));
            Ok::<_, Error>(before)
        };
        let pays_code = match payee {
            Some(payee) => read(Key::Account(payee))?.as_account().code_hash.is_some(),
            None => false,
        };
        let has_cause = match account.code_hash {
            _ if pays_code => true,
            Some(hash) => !read(Key::Code(hash))?.as_code().starts_with(&EIP7702_DELEGATION_DESIGNATOR),
            None => false,
        };
        Ok(has_cause.then_some(outcome))
    }

    /// [`Machine::fail`], with a call tree of one frame.
    pub fn trace_failed(
        &self,
        env: &Env,
        state: &impl StateReader,
        transaction: &Transaction,
    ) -> Result<(Outcome, CallFrame), Error> {
        let (outcome, tx) = (self.fail(env, state, transaction)?, Tx::signed(env, transaction));
        let (scheme, to) = match tx.to {
            TxKind::Call(to) => (Scheme::Call, to),
            TxKind::Create => (Scheme::Create, tx.signer.create(transaction.nonce())),
        };
        let sender = outcome.access.touches[0].before.as_account();
        let root = CallFrame {
            chain: tx.home,
            scheme,
            from: tx.signer,
            to,
            value: tx.value,
            paid: U256::ZERO,
            gas: tx.gas_limit,
            gas_used: 0,
            input: tx.input.clone(),
            output: outcome.executed.output.clone(),
            status: Status::Revert,
            calls: Vec::new(),
            logs: Vec::new(),
            is_abridged: false,
            is_unfunded: tx.max_cost().is_none_or(|cost| sender.balance < cost),
        };
        Ok((outcome, root))
    }
}
