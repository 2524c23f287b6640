//! Getting back money that could not be delivered, or that no key holds. A portal of version 1 has none of this.

use crate::{
    BRIDGE, COIN, Deployment, Error, HOME, Key, Result, Version,
    abi::{Message, Portal},
    rpc::calling,
};
use alloy_primitives::{Address, Bytes, U64, U256, keccak256};
use alloy_sol_types::SolValue;
use flotilla_machine::proxy_of;
use flotilla_protocol::{Chain, ChainIds, Key as StateKey};
use serde_json::json;

/// As `creditSlot` in the contracts.
fn credit_key(index: u64) -> StateKey {
    let credit = U256::from_be_bytes(keccak256((index, 3u64).abi_encode()).0);
    StateKey::Storage(BRIDGE, credit + U256::from(3))
}

impl Deployment {
    /// Refunds a deposit that was a credit at a frozen portal's last checkpoint. False if it is no such thing.
    pub(crate) fn refund_credit(&self, key: &Key, index: u64, message: &Message) -> Result<bool> {
        let last = self.last_checkpoint()?;
        if index >= last.delivered {
            return Ok(false);
        }
        let (credit, siblings) = self.prove(&last, HOME, credit_key(index))?;
        if credit.as_word().is_zero() {
            return Ok(false);
        }
        self.require(Version::V2)?;
        let (index, message) = (U256::from(index), message.clone());
        let state_roots = self.state_roots(&last)?;
        self.send_to_portal(key, Portal::refundCreditCall { index, message, state_roots, siblings })
            .map(|_| true)
    }

    /// Gives the amount.
    pub fn refund_genesis(&self, key: &Key) -> Result<U256> {
        self.require(Version::V2)?;
        let amount = self.genesis_coin()?;
        self.send_to_portal(key, Portal::refundGenesisCall {}).map(|_| amount)
    }

    /// As [`Self::claim`], but the key, or whoever appointed it, gets what the recipient refuses. Also says who did.
    pub fn reclaim(&self, key: &Key, index: u64) -> Result<(U256, Option<Address>)> {
        self.require(Version::V2)?;
        let (left, receipt) =
            self.claim_by(key, index, |Portal::claimCall { number, index, withdrawal, proof }| {
                Portal::reclaimCall { number, index, withdrawal, proof }
            })?;
        Ok((left, receipt.events::<Portal::Redirected>(self.config.portal).next().map(|it| it.to)))
    }

    /// For a portal of version 2. Says whether the nominee is now the trustee.
    pub fn nominate(&self, attester: &Key, nominee: Address) -> Result<bool> {
        if self.config.version > Version::V2 {
            return Err(Error::NoNominations);
        }
        self.require(Version::V2)?;
        let receipt = self.send_to_portal(attester, Portal::nominateCall { nominee })?;
        receipt.then(self.portal(Portal::isTrusteeCall { account: nominee }))
    }

    /// Pays the trustee a contract's balance at the last checkpoint, and gives the amount.
    pub fn recover(&self, trustee: &Key, chain: Chain, token: Address, holder: Address) -> Result<U256> {
        self.require(Version::V2)?;
        let (last, it) = self.last_balance(chain, token, holder)?;
        let amount = it.amount;
        let account = if token == COIN { it.clone() } else { self.holding(&last, chain, COIN, holder)? };
        let code = match &self.archived {
            Some(archived) => archived.prove(&last, chain, StateKey::Code(account.code_hash))?.0.as_code(),
            None => self.chain(chain).request("eth_getCode", json!([holder, U64::from(last.slot)]))?,
        };
        self.send_to_portal(trustee, Portal::recoverCall { holder, it, account, code }).map(|_| amount)
    }

    /// The same for the proxy, on `chain`, of `target` on `home`. It need not be opened.
    pub fn recover_proxy(
        &self,
        trustee: &Key,
        chain: Chain,
        token: Address,
        (home, target): (Chain, Address),
    ) -> Result<U256> {
        self.require(Version::V3)?;
        let ids = match &self.archived {
            Some(archived) => archived.params.chain_ids,
            None => ChainIds {
                base: self.home.number("eth_chainId", json!([]))?.saturating_sub(HOME.number().into()),
            },
        };
        let (_, it) = self.last_balance(chain, token, proxy_of(home, target, ids))?;
        let (amount, chain_id) = (it.amount, U256::from(home.id(ids)));
        self.send_to_portal(trustee, Portal::recoverProxyCall { chain_id, target, it }).map(|_| amount)
    }

    /// Posts a message that asks for nothing, and gives its final index. Unless the network serves it, the portal freezes.
    pub fn ping(&self, key: &Key) -> Result<U256> {
        let post = calling(self.config.portal, &Portal::exitCall { transaction: Bytes::new() });
        let receipt = self.ethereum.send(key, post)?;
        let enqueued = receipt.events::<Portal::Enqueued>(self.config.portal).next();
        Ok(enqueued.ok_or(Error::NoEffect(receipt.transaction_hash))?.index)
    }
}
