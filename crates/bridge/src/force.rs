//! Posting exits to the portal, and reading them back.

use crate::{
    Deployment, Error, Key, Result, Transfer,
    abi::Portal,
    exit::{self, Form, withdrawCall},
    rpc::calling,
};
use alloy_consensus::{Signed, TxEip1559};
use alloy_eips::{
    BlockNumberOrTag::{Finalized, Latest},
    Decodable2718,
};
use alloy_primitives::{Address, Bytes, TxHash, U256};
use alloy_sol_types::{SolCall, SolValue};
use flotilla_protocol::{Chain, Params, Transaction};
use serde_json::{Value, json};
use std::ops::Range;

enum Fate {
    CanRun,
    HasRun,
    /// Another transaction has its nonce for good.
    Displaced,
}

fn posted_by(input: &[u8]) -> Option<Signed<TxEip1559>> {
    Signed::decode_2718_exact(&Portal::exitCall::abi_decode(input).ok()?.transaction).ok()
}

/// What of a call's input is the same whenever its command is run. An exit's nonce is not.
pub(crate) fn purpose(input: &Bytes) -> Bytes {
    let asked = |exit: Signed<TxEip1559>| (exit.tx().chain_id, exit.tx().input.clone()).abi_encode().into();
    posted_by(input).map_or_else(|| input.clone(), asked)
}

impl Deployment {
    /// Posts a withdrawal to the portal as an exit, and gives its hash. It fails if something else takes its nonce or coin.
    pub fn force_withdrawal(&self, key: &Key, params: &Params, transfer: Transfer) -> Result<TxHash> {
        let (Transfer { chain, token, amount, to }, signer) = (transfer, key.address());
        // The account is read last, so an earlier exit is either among these or has changed its nonce.
        let unserved = self.last_checkpoint()?.served..self.portal(Portal::queueLengthCall {})?;
        let account = self.chain(chain).account(signer, Latest)?;
        let rival = |indexes| -> Result<_> {
            let is_rival =
                |it: &Transaction| (it.home, it.signer) == (chain, signer) && exit::can_run(it, account);
            let rival = self.exits(params, indexes)?.find(|(_, it)| is_rival(it));
            Ok(rival.map(|(_, rival)| Error::EarlierExit(rival.hash)))
        };

        let call = withdrawCall { token, amount: U256::from(amount), to };
        let unsigned = Form::of(params).withdrawal(chain, account.nonce, &call);
        let cost = exit::cost(&unsigned);
        let post =
            calling(self.config.portal, &Portal::exitCall { transaction: key.sign_transaction(unsigned) });
        let post = match self.ethereum.saved(key, &post)? {
            Some(saved) => saved,
            None if account.balance < cost => return Err(Error::CannotPay(cost)),
            None => rival(unserved.clone())?.map_or(Ok(post), Err)?,
        };
        let posted = posted_by(&post.input).expect("it has a new post's purpose");
        let hash = *posted.hash();
        // It stays in the outbox until there is a verdict, so that a rerun after a failed read posts no second exit.
        self.ethereum.send_then(key, post, |receipt| -> Result<_> {
            let mut is_served = false;
            // Another command may have posted one meanwhile.
            for enqueued in receipt.events::<Portal::Enqueued>(self.config.portal) {
                let index = enqueued.index.saturating_to();
                if let Some(earlier) = rival(unserved.end..index)? {
                    return Ok(Err(earlier));
                }
                is_served = index < unserved.start;
            }
            match self.fate(chain, signer, &posted)? {
                Fate::CanRun if is_served => Err(Error::PassedOver(hash)),
                Fate::CanRun | Fate::HasRun => Ok(Ok(hash)),
                Fate::Displaced => Ok(Err(Error::Displaced(hash))),
            }
        })?
    }

    /// Fails if the exit cannot run now, but may later.
    fn fate(&self, chain: Chain, signer: Address, exit: &Signed<TxEip1559>) -> Result<Fate> {
        let (node, nonce, hash) = (self.chain(chain), exit.tx().nonce, *exit.hash());
        let account = node.account(signer, Latest)?;
        if account.nonce == nonce && account.balance >= exit::cost(exit) {
            Ok(Fate::CanRun)
        } else if !node.request::<Value>("eth_getTransactionReceipt", json!([hash]))?.is_null() {
            Ok(Fate::HasRun)
        } else if node.nonce(signer, Finalized)? > nonce && node.has_not_executed(hash)? {
            Ok(Fate::Displaced)
        } else {
            let cause = "it is posted, but lacks its nonce or its coin for now. Run the same command again, with a gateway";
            Err(Error::UnknownOutcome(hash, cause.into()))
        }
    }

    /// Those of these messages that are exits in the right form, with their indexes.
    pub(crate) fn exits(
        &self,
        params: &Params,
        indexes: Range<u64>,
    ) -> Result<impl Iterator<Item = (u64, Transaction)>> {
        let messages = indexes.clone().zip(self.messages(indexes)?);
        Ok(messages.filter_map(|(index, message)| Some((index, exit::parse(params, message)?))))
    }
}
