//! Deposits, withdrawals and refunds.

use crate::{
    BRIDGE, COIN, Deployment, Error, Key, Result, Version,
    abi::{Bridge, Checkpoint, Portal, allowanceCall, approveCall},
    exit,
    rpc::{Receipt, calling, events},
};
use alloy_eips::BlockNumberOrTag::{Finalized, Latest, Pending};
use alloy_primitives::{Address, Log, TxHash, U256};
use alloy_sol_types::SolCall;
use flotilla_protocol::Chain;
use serde_json::{Value, json};

pub struct Transfer {
    pub chain: Chain,
    /// Its address on Ethereum, or [`COIN`].
    pub token: Address,
    pub amount: u128,
    pub to: Address,
}

impl Deployment {
    /// Gives the message's index, once Ethereum has finalized it. Until then a reorg can change it, or drop the deposit.
    pub fn deposit(&self, key: &Key, transfer: Transfer, despite_old_contracts: bool) -> Result<U256> {
        let Transfer { chain, token, amount, to } = transfer;
        let portal = self.config.portal;
        let mut deposit = calling(portal, &Portal::depositCall { token, amount, chain: chain.number(), to });
        // This also shows that the address has a portal, before any ETH goes there.
        if chain.number() > self.chains()? {
            return Err(Error::NoChain(chain));
        }
        deposit.value = U256::from(if token == COIN { amount } else { 0 });
        let saved = || self.ethereum.saved(key, &deposit);
        if self.config.version < Version::V3 && !despite_old_contracts && saved()?.is_none() {
            return Err(Error::OldContracts);
        }
        if token != COIN {
            // A reorg may have dropped the approval before a saved deposit.
            let next = self.ethereum.nonce(key.address(), Pending)?;
            if saved()?.is_none_or(|saved| saved.nonce > next) {
                self.allow(key, token, U256::from(amount))?;
            }
        }
        let receipt = self.ethereum.send(key, deposit)?;
        Ok(receipt
            .events::<Portal::Enqueued>(portal)
            .next()
            .ok_or(Error::NoEffect(receipt.transaction_hash))?
            .index)
    }

    /// Lets the portal take this much. Some tokens change an allowance only to or from zero.
    fn allow(&self, key: &Key, token: Address, amount: U256) -> Result<()> {
        let (ethereum, spender) = (&self.ethereum, self.config.portal);
        let [reset, approval] =
            [U256::ZERO, amount].map(|amount| calling(token, &approveCall { spender, amount }));
        for earlier in [&reset, &approval] {
            if ethereum.saved(key, earlier)?.is_some() {
                ethereum.send_step(key, earlier.clone())?;
            }
        }
        let allowed =
            ethereum.read_at(token, &allowanceCall { owner: key.address(), spender }, ethereum.head()?)?;
        if allowed < amount {
            if !allowed.is_zero() {
                ethereum.send_step(key, reset)?;
            }
            ethereum.send_step(key, approval)?;
        }
        Ok(())
    }

    /// Gives the hash of its transaction.
    pub fn withdraw(&self, key: &Key, transfer: Transfer) -> Result<TxHash> {
        let Transfer { chain, token, amount, to } = transfer;
        // This shows that the network has a bridge, before any coin goes there.
        self.summary(Latest)?;
        let call = exit::withdrawCall { token, amount: U256::from(amount), to };
        Ok(self
            .chain(chain)
            .send(key, exit::Form::of(&self.params()?).withdrawal(chain, 0, &call))?
            .transaction_hash)
    }

    /// The indexes of the withdrawals that a transaction made. It must be final, since a reorg can change them.
    pub fn withdrawals_of(&self, hash: TxHash) -> Result<Vec<u64>> {
        let logs = match &self.archived {
            Some(archived) => archived.logs_of(&self.payable_checkpoint(self.ethereum.head()?)?.1, hash)?,
            None => self.final_logs_of(hash)?,
        };
        let indexes = Vec::from_iter(
            events::<Bridge::Withdrawn>(&logs, BRIDGE).map(|event| event.index.saturating_to()),
        );
        if indexes.is_empty() { Err(Error::NoEffect(hash)) } else { Ok(indexes) }
    }

    /// The payable withdrawals that this account signed or receives, and of which nothing is paid. It needs no record.
    pub fn unclaimed_of(&self, account: Address) -> Result<Vec<u64>> {
        let (_, checkpoint) = self.payable_checkpoint(self.ethereum.head()?)?;
        let (mut prove, mut own) = (self.prover(&checkpoint), Vec::new());
        for index in 0..checkpoint.withdrawals {
            if self
                .ethereum
                .read(self.config.portal, &Portal::paidCall { index: U256::from(index) }, Latest)?
                .is_zero()
            {
                let Bridge::proveReturn { withdrawal, proof } = prove(index)?;
                own.extend(
                    (withdrawal.to == account || proof.first() == Some(&account.into_word()))
                        .then_some(index),
                );
            }
        }
        Ok(own)
    }

    fn prover(&self, checkpoint: &Checkpoint) -> impl FnMut(u64) -> Result<Bridge::proveReturn> {
        let mut archived = self.archived.as_ref().map(|archived| archived.reader(checkpoint));
        move |index| {
            let prove =
                Bridge::proveCall { index: U256::from(index), count: U256::from(checkpoint.withdrawals) };
            match &mut archived {
                Some(read) => read(&prove),
                // A checkpoint's slot is final, and once the network has ended a follower has no latest block.
                None => self.home.read(BRIDGE, &prove, Finalized),
            }
        }
    }

    fn final_logs_of(&self, hash: TxHash) -> Result<Vec<Log>> {
        let status: Value = self.home.request("flotilla_getTransactionStatus", json!([hash]))?;
        if status["state"] != "final" {
            return Err(Error::NotFinal(hash, status["state"].to_string()));
        }
        let receipt: Option<Receipt> = self.home.request("eth_getTransactionReceipt", json!([hash]))?;
        match receipt {
            // A proxy may have cached it before a reorg.
            Some(receipt) if !self.home.has_finalized(&receipt)? => Err(Error::StaleReceipt(hash)),
            _ => Ok(receipt.map(|receipt| receipt.logs).unwrap_or_default()),
        }
    }

    /// Gives how much of the withdrawal the daily cap has left unpaid.
    pub fn claim(&self, key: &Key, index: u64) -> Result<U256> {
        self.claim_by(key, index, |claim| claim).map(|(left, _)| left)
    }

    pub(crate) fn claim_by<C: SolCall>(
        &self,
        key: &Key,
        index: u64,
        call: impl FnOnce(Portal::claimCall) -> C,
    ) -> Result<(U256, Receipt)> {
        let (number, checkpoint) = self.payable_checkpoint(self.ethereum.head()?)?;
        if index >= checkpoint.withdrawals {
            return Err(Error::NotPayable(index));
        }
        let Bridge::proveReturn { withdrawal, proof } = self.prover(&checkpoint)(index)?;
        let index = U256::from(index);
        let amount = withdrawal.amount;
        let receipt =
            self.send_to_portal(key, call(Portal::claimCall { number, index, withdrawal, proof }))?;
        Ok((amount.saturating_sub(receipt.then(self.portal(Portal::paidCall { index }))?), receipt))
    }

    pub fn refund(&self, key: &Key, index: u64) -> Result<()> {
        if index >= self.portal(Portal::queueLengthCall {})? {
            return Err(Error::NoMessage(index));
        }
        let message = self.messages(index..index + 1)?.remove(0);
        if self.refund_credit(key, index, &message)? {
            return Ok(());
        }
        self.send_to_portal(key, Portal::refundCall { index: U256::from(index), message }).map(drop)
    }
}
