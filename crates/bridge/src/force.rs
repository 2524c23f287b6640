//! Posting exits to the portal, and reading them back.

use crate::{
    Deployment, Error, Key, Result, Transfer,
    abi::Portal,
    exit::{self, Form, withdrawCall},
    rpc::{Receipt, calling},
    send::Until,
};
use alloy_consensus::{Signed, TxEip1559};
use alloy_eips::{
    BlockNumberOrTag::{Finalized, Latest},
    Decodable2718,
};
use alloy_primitives::{Address, Bytes, TxHash, U256, keccak256};
use alloy_sol_types::{SolCall, SolValue};
use flotilla_protocol::{Chain, Params, Transaction};
use serde_json::json;
use std::{ops::Range, thread, time::Duration};

const POLL_INTERVAL: Duration = Duration::from_secs(1);

enum Fate {
    CanRun,
    /// It has a receipt that a reorg may still change.
    Confirming,
    /// A final block shows that it has paid, or why it never will.
    Settled(Result<()>),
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
    /// Posts a withdrawal to the portal as an exit, and gives its hash. It fails if that reverts, or if something else
    /// takes its nonce or coin.
    pub fn force_withdrawal(&self, key: &Key, params: &Params, transfer: Transfer) -> Result<TxHash> {
        let (Transfer { chain, token, amount, to }, signer) = (transfer, key.address());
        // The account is read last, so an earlier exit is either among these or has changed its nonce.
        let checkpoint = self.last_checkpoint()?;
        let unserved = checkpoint.served..self.portal(Portal::queueLengthCall {})?;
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
        let transaction = key.sign_transaction(unsigned.clone());
        let fresh = keccak256(&transaction);
        let post = calling(self.config.portal, &Portal::exitCall { transaction });
        let mut post = match self.ethereum.saved(key, &post)? {
            Some(saved) => saved,
            None if account.balance < cost => return Err(Error::CannotPay(cost)),
            // An exit has one form, so a stale nonce gives it an earlier one's bytes, and that one's receipt.
            None if !self.chain(chain).has_not_executed_by(fresh, checkpoint.slot)? => {
                return Err(Error::StaleNonce(fresh));
            }
            None => {
                rival(unserved.clone())?.map_or(Ok(()), Err)?;
                // One that a checkpoint owes counts as a success, though it has not run.
                self.chain(chain).refuse_revert(signer, &unsigned)?;
                post
            }
        };
        let posted = posted_by(&post.input).expect("it has a new post's purpose");
        let hash = *posted.hash();
        // It stays in the outbox until there is a verdict, so that a rerun after a failed read posts no second exit.
        let (mut entry, mut has_posted_again) = (self.ethereum.entry(key, &mut post)?, false);
        let verdict = loop {
            if let Ok(receipt) = self.ethereum.attempt(Until::Finalized, key, &mut entry, post.clone())? {
                let enqueued = receipt.events::<Portal::Enqueued>(self.config.portal).next();
                let index = enqueued.ok_or(Error::NoEffect(receipt.transaction_hash))?.index.saturating_to();
                // Another command may have posted one meanwhile. Either may be the one that runs.
                rival(unserved.end..index)?.map_or(Ok(()), Err)?;
                break self.await_verdict(chain, signer, &posted, index)?;
            }
            // A post that fails is no verdict, since whoever saw it can send its exit.
            match self.fate(chain, signer, &posted)? {
                Fate::Settled(verdict) => break verdict,
                Fate::Confirming => thread::sleep(POLL_INTERVAL),
                Fate::CanRun if !std::mem::replace(&mut has_posted_again, true) => {
                    tracing::warn!(transaction = %hash, "the post failed; posting the same exit again");
                    let TxEip1559 { chain_id, to, input, .. } = post.clone();
                    self.ethereum.sign_anew(
                        key,
                        &mut entry,
                        TxEip1559 { chain_id, to, input, ..Default::default() },
                    )?;
                }
                Fate::CanRun => {
                    let cause =
                        "its post failed, but whoever saw that can send it. Run the same command again";
                    return Err(Error::UnknownOutcome(hash, cause.into()));
                }
            }
        };
        self.ethereum.keep_until_told(entry);
        verdict.map(|()| hash)
    }

    /// Ends once the exit is final, or a checkpoint owes it. The inner error says why it can never pay.
    ///
    /// That it can run now is no verdict: the node may not show what has taken its nonce, and a checkpoint that passes
    /// it over may be signed already.
    fn await_verdict(
        &self,
        chain: Chain,
        signer: Address,
        exit: &Signed<TxEip1559>,
        index: u64,
    ) -> Result<Result<()>> {
        let (hash, mut has_told) = (*exit.hash(), false);
        loop {
            let (is_frozen, checkpoint) = (self.portal(Portal::isFrozenCall {})?, self.last_checkpoint()?);
            let is_behind = self.chain(chain).number("eth_blockNumber", json!([]))? < checkpoint.slot;
            match self.fate(chain, signer, exit)? {
                Fate::Settled(verdict) => return Ok(verdict),
                Fate::Confirming if is_frozen => {
                    return Err(Error::UnknownOutcome(
                        hash,
                        "it is not final, and the portal has frozen".into(),
                    ));
                }
                Fate::CanRun if is_behind => {
                    let cause =
                        "it is posted, but the node is behind the last checkpoint. Name another gateway";
                    return Err(Error::UnknownOutcome(hash, cause.into()));
                }
                Fate::CanRun if checkpoint.served > index => return Err(Error::PassedOver(hash)),
                Fate::CanRun if is_frozen => return Err(Error::FrozenFirst(hash)),
                Fate::CanRun if checkpoint.served == index && checkpoint.delivered > index => {
                    return Ok(Ok(()));
                }
                Fate::CanRun | Fate::Confirming => {}
            }
            if !std::mem::replace(&mut has_told, true) {
                tracing::warn!(transaction = %hash, "the exit is posted; waiting until it runs, or a checkpoint owes it");
            }
            thread::sleep(POLL_INTERVAL);
        }
    }

    /// Fails if the exit cannot run now, but may later.
    fn fate(&self, chain: Chain, signer: Address, exit: &Signed<TxEip1559>) -> Result<Fate> {
        let (node, nonce, hash) = (self.chain(chain), exit.tx().nonce, *exit.hash());
        let account = node.account(signer, Latest)?;
        if account.nonce == nonce && account.balance >= exit::cost(exit) {
            Ok(Fate::CanRun)
        } else if let Some(receipt) =
            node.request::<Option<Receipt>>("eth_getTransactionReceipt", json!([hash]))?
        {
            let verdict = if receipt.status.is_zero() { Err(Error::Reverted(hash)) } else { Ok(()) };
            Ok(if node.has_finalized(&receipt)? { Fate::Settled(verdict) } else { Fate::Confirming })
        } else if node.nonce(signer, Finalized)? > nonce && node.has_not_executed(hash)? {
            Ok(Fate::Settled(Err(Error::Displaced(hash))))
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
