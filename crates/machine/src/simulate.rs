//! Unsigned calls: `eth_call`, `eth_estimateGas` and `eth_createAccessList`.

use crate::{Env, Error, IChains, Machine, Outcome, Status, Touch, tx::Tx};
use alloy_eips::{
    eip2930::{AccessList, AccessListItem},
    eip7702::SignedAuthorization,
};
use alloy_primitives::{Address, B256, Bytes, TxHash, TxKind, U256};
use alloy_sol_types::SolError;
use flotilla_protocol::{
    Account, Chain, ChainSet, Key, NONCE_KEY_ADDRESS, Refusal, SYSTEM_ADDRESS, StateReader, TX_GAS_CAP, Value,
};
use std::collections::{BTreeMap, BTreeSet};

/// The most gas that a call may have, as in geth. Estimates are for transactions, and keep to their cap.
pub const CALL_GAS_CAP: u64 = 50_000_000;
/// An estimate may be this fraction above the least gas that works, as in geth (1.5%).
const ESTIMATE_SLACK_DIVISOR: u64 = 66;
/// A list changes gas, and gas can change the path taken. After this many rounds only the declaration grows.
const ACCESS_LIST_ROUNDS: usize = 4;
/// Likewise the fee changes the sender's balance, which can change the gas. This many fees are tried.
const FEE_ROUNDS: usize = 4;

/// A transaction that nobody signed. As in geth, its nonce is not checked, its sender may be a contract, and
/// if it offers no fee then gas is free and BASEFEE is zero.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsigned {
    pub chain: Chain,
    pub from: Address,
    pub to: TxKind,
    pub value: U256,
    pub input: Bytes,
    /// Anything above the cap means the cap.
    pub gas: u64,
    /// A legacy gas price goes in both.
    pub max_fee_per_gas: u128,
    pub max_priority_fee_per_gas: u128,
    pub access_list: Option<AccessList>,
    pub authorizations: Option<Vec<SignedAuthorization>>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Estimate {
    /// A gas limit with which the call succeeds.
    Gas(u64),
    /// It fails even with all the gas that it may have.
    Fails { status: Status, output: Bytes, allowance: u64 },
}

impl Unsigned {
    /// A free call from the zero address, with all the gas that a transaction may have.
    pub fn new(chain: Chain, to: TxKind, input: Bytes) -> Self {
        Self {
            chain,
            from: Address::ZERO,
            to,
            value: U256::ZERO,
            input,
            gas: TX_GAS_CAP,
            max_fee_per_gas: 0,
            max_priority_fee_per_gas: 0,
            access_list: None,
            authorizations: None,
        }
    }

    fn as_tx(&self, env: &Env) -> Tx<'_> {
        let is_free = self.max_fee_per_gas == 0 && self.max_priority_fee_per_gas == 0;
        Tx {
            hash: TxHash::ZERO,
            signer: self.from,
            home: self.chain,
            nonce: None,
            gas_limit: self.gas.min(TX_GAS_CAP).min(env.gas_limit),
            base_fee: if is_free { 0 } else { env.base_fee },
            max_fee: self.max_fee_per_gas,
            max_priority_fee: self.max_priority_fee_per_gas,
            to: self.to,
            value: self.value,
            input: &self.input,
            access_list: self.access_list.as_ref().map_or(&[], |list| &list.0),
            authorizations: self.authorizations.as_deref(),
            also_declared: ChainSet::EMPTY,
        }
    }

    pub(crate) fn as_call(&self, env: &Env) -> Tx<'_> {
        let also_declared = if self.access_list.is_none() { env.chains } else { ChainSet::EMPTY };
        Tx { also_declared, gas_limit: self.gas.min(CALL_GAS_CAP).min(env.gas_limit), ..self.as_tx(env) }
    }

    /// With no more gas than the sender can pay for.
    fn as_affordable_tx(&self, env: &Env, state: &dyn StateReader) -> Result<Tx<'_>, Error> {
        let (tx, key) = (self.as_tx(env), Key::Account(self.from));
        if tx.max_fee == 0 {
            return Ok(tx);
        }
        let sender = state.get(self.chain, &key).ok_or_else(|| Error::Missing(vec![(self.chain, key)]))?;
        // If the sender cannot even pay the value, running the call will say so.
        let Some(left) = sender.as_account().balance.checked_sub(self.value) else { return Ok(tx) };
        Ok(Tx { gas_limit: tx.gas_limit.min((left / U256::from(tx.max_fee)).saturating_to()), ..tx })
    }
}

/// A state in which the sender has just enough more to pay for `tx` as if its gas limit were `paid`. Its cap must be its price.
struct Sponsored<'a, S> {
    state: &'a S,
    tx: &'a Tx<'a>,
    paid: u64,
}

impl<S: StateReader> StateReader for Sponsored<'_, S> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        let (value, tx) = (self.state.get(chain, key)?, self.tx);
        if chain != tx.home || *key != Key::Account(tx.signer) {
            return Some(value);
        }
        let (account, fee) = (value.as_account(), |gas| U256::from(gas) * U256::from(tx.max_fee));
        let balance = account.balance.saturating_sub(fee(self.paid)).saturating_add(fee(tx.gas_limit));
        Some(Value::account(Account { balance, ..account }))
    }
}

/// The least gas that `tx` succeeds with, to one part in `precision`, given that it does with its own.
fn least_gas(
    mut tx: Tx,
    success: &Outcome,
    precision: u64,
    mut run: impl FnMut(&Tx) -> Result<Outcome, Error>,
) -> Result<u64, Error> {
    let needed = success.gas_spent.max(success.executed.gas_used);
    let (mut too_little, mut enough) = (needed - 1, tx.gas_limit);
    // Usually what was spent is enough, or else that with a stipend and one held-back 64th.
    let mut guesses = [needed, (needed + 2_300) * 64 / 63].into_iter();
    while enough - too_little > 1.max(enough / precision) {
        let halfway = too_little.midpoint(enough).min(too_little + too_little / 4);
        tx.gas_limit = guesses.find(|gas| (too_little + 1..enough).contains(gas)).unwrap_or(halfway);
        match run(&tx)?.status {
            Status::Success => enough = tx.gas_limit,
            _ => too_little = tx.gas_limit,
        }
    }
    Ok(enough)
}

impl Machine {
    /// `eth_call`. With no access list it may touch any chain; [`Executed::touched`] says which it did.
    ///
    /// [`Executed::touched`]: flotilla_protocol::Executed::touched
    pub fn call(&mut self, env: &Env, state: &impl StateReader, call: &Unsigned) -> Result<Outcome, Error> {
        self.execute_tx(env, state, &call.as_call(env))
    }

    /// `eth_estimateGas`. The declaration is enforced as for a real transaction.
    pub fn estimate_gas(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        call: &Unsigned,
    ) -> Result<Estimate, Error> {
        let mut tx = call.as_affordable_tx(env, state)?;
        let outcome = self.execute_affordable(env, state, call, &mut tx)?;
        Ok(match outcome.status {
            Status::Success => {
                let run = |tx: &Tx| self.execute_tx(env, state, tx);
                Estimate::Gas(least_gas(tx, &outcome, ESTIMATE_SLACK_DIVISOR, run)?)
            }
            status => Estimate::Fails { status, output: outcome.executed.output, allowance: tx.gas_limit },
        })
    }

    /// `eth_createAccessList`: the declaration that the call needs, then what it touches at home, as in geth.
    /// The outcome is that of the call with this list, so its gas includes the list's cost.
    pub fn create_access_list(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        call: &Unsigned,
    ) -> Result<(AccessList, Outcome), Error> {
        let affordable = call.as_affordable_tx(env, state)?;
        let implied = Tx { access_list: &[], ..affordable }.declared(env);
        let mut list = call.access_list.clone().unwrap_or_default();
        let mut rounds_left = ACCESS_LIST_ROUNDS;
        loop {
            let mut tx = Tx { access_list: &list, also_declared: env.chains, ..affordable };
            let outcome = self.execute_affordable(env, state, call, &mut tx)?;
            rounds_left = rounds_left.saturating_sub(1);
            let chains = outcome.executed.touched().difference(implied);
            let touches = if rounds_left > 0 { &outcome.access.touches[..] } else { &[] };
            let mut wider = self.widen(env, call, &list, chains, touches);
            if wider == list {
                // A crossing must be declared even if it has too little gas to begin, and so is in no journal.
                let real = self.execute_tx(env, state, &Tx { also_declared: ChainSet::EMPTY, ..tx })?;
                let missed = IChains::UndeclaredChain::abi_decode(&real.executed.output).ok();
                let missed = missed.filter(|_| real.status == Status::Undeclared);
                let missed = missed.and_then(|error| Chain::from_word(error.chainId, env.chain_ids));
                wider = self.widen(env, call, &list, missed.into_iter().collect(), &[]);
            }
            if wider == list {
                return Ok((list, outcome));
            }
            list = wider;
        }
    }

    fn execute_affordable(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        call: &Unsigned,
        tx: &mut Tx,
    ) -> Result<Outcome, Error> {
        match self.execute_sparing(env, state, tx) {
            // The sender's balance is what cut the gas, so let the full amount name the real problem.
            Err(Error::Refused(Refusal::IntrinsicGas { .. })) => {
                self.execute_tx(env, state, &Tx { gas_limit: call.as_tx(env).gas_limit, ..*tx })
            }
            result => result,
        }
    }

    /// Executes `tx`, and lowers its gas if that makes it succeed. Gas is paid for first, so a high limit may leave the
    /// sender too little for what its legs or its code spend. Sponsored runs show how much gas they need: each
    /// has plenty, and pays only for what the last one needed.
    fn execute_sparing(
        &mut self,
        env: &Env,
        state: &impl StateReader,
        tx: &mut Tx,
    ) -> Result<Outcome, Error> {
        let outcome = self.execute_tx(env, state, tx)?;
        if outcome.status == Status::Success || tx.max_fee == 0 {
            return Ok(outcome);
        }
        let max_fee = tx.context(env).gas_price;
        let max_priority_fee = tx.max_priority_fee.min(max_fee);
        let (ample, mut paid) = (Tx { max_fee, max_priority_fee, also_declared: env.chains, ..*tx }, 0);
        for _ in 0..FEE_ROUNDS {
            let mut run = |tx: &Tx| self.execute_tx(env, &Sponsored { state, tx, paid }, tx);
            let sponsored = run(&ample)?;
            let needed = match sponsored.status {
                Status::Success => least_gas(ample, &sponsored, u64::MAX, run)?,
                _ => sponsored.gas_spent.max(sponsored.executed.gas_used),
            };
            if sponsored.status == Status::Success {
                let sparing = Tx { gas_limit: needed, ..*tx };
                let spared = self.execute_tx(env, state, &sparing)?;
                if matches!(spared.status, Status::Success | Status::Undeclared) {
                    *tx = sparing;
                    return Ok(spared);
                }
            }
            if std::mem::replace(&mut paid, needed) == needed {
                break;
            }
        }
        Ok(outcome)
    }

    /// Adds `chains` and `touches` to `list`, apart from accounts that are warm anyway.
    fn widen(
        &self,
        env: &Env,
        call: &Unsigned,
        list: &AccessList,
        chains: ChainSet,
        touches: &[Touch],
    ) -> AccessList {
        let mut items = BTreeMap::<Address, BTreeSet<B256>>::new();
        for item in list.iter() {
            items.entry(item.address).or_default().extend(&item.storage_keys);
        }
        for chain in chains.iter() {
            items.entry(SYSTEM_ADDRESS).or_default().insert(env.chain_id(chain).into());
        }
        let starts_warm = |address: Address| {
            [call.from, env.coinbase].contains(&address)
                || call.to.to() == Some(&address)
                || self.is_precompile(&address)
        };
        for touch in touches.iter().filter(|touch| touch.chain == call.chain) {
            let gains_code = touch
                .after
                .as_ref()
                .is_some_and(|after| after.as_account().code_hash != touch.before.as_account().code_hash);
            match touch.key {
                // A list that names it has a nonce key.
                Key::Account(NONCE_KEY_ADDRESS) | Key::Storage(NONCE_KEY_ADDRESS, _) => {}
                Key::Account(address) if !starts_warm(address) && !gains_code => {
                    items.entry(address).or_default();
                }
                // Its keys in a list are chains.
                Key::Storage(SYSTEM_ADDRESS, _) => {}
                Key::Storage(address, slot) => {
                    items.entry(address).or_default().insert(slot.into());
                }
                Key::Account(_) | Key::Code(_) => {}
            }
        }
        let declaration = items.remove_entry(&SYSTEM_ADDRESS);
        let item = |(address, keys)| AccessListItem { address, storage_keys: Vec::from_iter(keys) };
        AccessList(declaration.into_iter().chain(items).map(item).collect())
    }
}
