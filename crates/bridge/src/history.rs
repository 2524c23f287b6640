//! What an attester has verified of the network, whoever keeps it. Slots are named as their blocks are.

use crate::{BRIDGE, HOME, Node, Result, deployment::connect, exit, rpc::decode_returns};
use alloy_eips::BlockNumberOrTag::{self, Finalized};
use alloy_primitives::{Address, B256, Bytes, keccak256};
use alloy_sol_types::SolCall;
use flotilla_protocol::{Account, Chain, RecordHash, Slot, Transaction};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::collections::BTreeSet;

/// A final slot.
#[derive(Serialize, Deserialize)]
pub struct Sealed {
    pub slot: Slot,
    pub hash: RecordHash,
    pub timestamp: u64,
    /// The hash of every chain's root.
    pub state_roots: B256,
}

/// An exit's failed entry.
pub struct Failure {
    /// As the slot before left it.
    pub signer: Account,
    /// False if its signer's code gave the coin away earlier in its slot.
    pub was_funded: bool,
}

/// An error never stands for an answer.
pub trait History: Send + Sync {
    /// It knows nothing of earlier slots.
    fn first(&self) -> Slot {
        0
    }

    fn newest(&self) -> Result<Sealed>;

    /// The newest that it can ever sign, while no node runs. A restore must keep it.
    fn furthest(&self) -> Result<(Slot, RecordHash)> {
        self.newest().map(|newest| (newest.slot, newest.hash))
    }

    fn slot(&self, slot: Slot) -> Result<Sealed>;

    /// Calls the bridge at the end of a slot.
    fn call(&self, input: Bytes, slot: Slot) -> Result<Bytes>;

    /// An exit's signer at the end of a slot.
    fn signer(&self, exit: &Transaction, slot: Slot) -> Result<Account>;

    /// If it has one by the end of this slot.
    fn failure(&self, exit: &Transaction, slot: Slot) -> Result<Option<Failure>>;

    /// Whether it must be told to [expect](Self::expect) an exit.
    fn needs_notice(&self) -> bool {
        false
    }

    /// Says which signers it will be asked about, in place of any others. False if it should be told again.
    fn expect(&self, _signers: BTreeSet<(Chain, Address)>) -> Result<bool> {
        Ok(true)
    }

    /// Whether it has learnt that what it verified may not be final.
    fn is_disputed(&self) -> bool {
        false
    }
}

impl dyn History {
    pub(crate) fn read<C: SolCall>(&self, call: &C, slot: Slot) -> Result<C::Return> {
        decode_returns::<C>(&self.call(call.abi_encode().into(), slot)?)
    }
}

/// A follower, over JSON-RPC.
pub struct Followed {
    url: String,
    home: Node,
}

impl Followed {
    pub fn new(url: String) -> Self {
        Self { home: connect(&url, HOME), url }
    }

    fn sealed(&self, at: BlockNumberOrTag) -> Result<Sealed> {
        let record = self.home.slot(at)?;
        let (slot, state_roots) = (record.slot.to::<Slot>(), keccak256(record.state_roots().concat()));
        Ok(Sealed {
            slot,
            hash: record.hash,
            timestamp: self.home.header(slot.into())?.timestamp.to(),
            state_roots,
        })
    }
}

impl History for Followed {
    fn newest(&self) -> Result<Sealed> {
        self.sealed(Finalized)
    }

    fn slot(&self, slot: Slot) -> Result<Sealed> {
        self.sealed(slot.into())
    }

    fn call(&self, input: Bytes, slot: Slot) -> Result<Bytes> {
        self.home.request("eth_call", json!([{"to": BRIDGE, "data": input}, BlockNumberOrTag::from(slot)]))
    }

    fn signer(&self, exit: &Transaction, slot: Slot) -> Result<Account> {
        connect(&self.url, exit.home).account(exit.signer, slot.into())
    }

    fn failure(&self, exit: &Transaction, slot: Slot) -> Result<Option<Failure>> {
        let chain = connect(&self.url, exit.home);
        let before = exit::judged_at(slot, chain.request("eth_getTransactionReceipt", json!([exit.hash]))?);
        if before == slot {
            return Ok(None);
        }
        let trace: Value =
            chain.request("debug_traceTransaction", json!([exit.hash, {"tracer": "callTracer"}]))?;
        Ok(Some(Failure {
            signer: self.signer(exit, before)?,
            was_funded: trace["insufficientFunds"] != true,
        }))
    }
}
