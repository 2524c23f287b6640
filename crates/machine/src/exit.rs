//! The one form of transaction that counts as a bridge's exit.
//!
//! An exit that can pay and does not run stops the bridge's checkpoints, and anyone can post one. So it runs only the
//! bridge's own code, and a builder never lets its signer keep it out, nor fails it for its cost.

use crate::IChains::callOnCall;
use alloy_consensus::{Transaction as _, TxEip1559};
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_primitives::{Address, U256, address};
use alloy_sol_types::{SolCall, sol};
use flotilla_protocol::{Chain, ChainIds, ChainSet, Params, SYSTEM_ADDRESS, Transaction};

pub const BRIDGE: Address = address!("0x000000000000000000000000000000000000f108");
/// The chain that has the bridge.
pub const HOME: Chain = Chain::new(1).unwrap();
/// Stands for ETH and the native coin, in place of a token.
pub const COIN: Address = Address::ZERO;

/// Enough to complete 64 levels of the withdrawals' tree.
const GAS: u64 = 2_000_000;
/// An exit offers this many times the base fee of genesis. It stays owed if the operator asks for more.
const FEE_FACTOR: u128 = 100;

sol! {
    function withdraw(address token, uint256 amount, address to);
    function deliver((uint8, address, address, address, uint128, bytes)[] messages, bytes[3] signatures);
}

/// One network's exits.
#[derive(Clone, Copy)]
pub struct Form {
    ids: ChainIds,
    pub max_fee: u128,
}

impl Form {
    pub fn of(params: &Params) -> Self {
        Self { ids: params.chain_ids, max_fee: FEE_FACTOR * u128::from(params.base_fee) }
    }

    pub fn withdrawal(self, chain: Chain, nonce: u64, call: &withdrawCall) -> TxEip1559 {
        let crossing =
            callOnCall { chainId: U256::from(HOME.id(self.ids)), to: BRIDGE, data: call.abi_encode().into() };
        let (to, input) =
            if chain == HOME { (BRIDGE, call.abi_encode()) } else { (SYSTEM_ADDRESS, crossing.abi_encode()) };
        TxEip1559 {
            chain_id: chain.id(self.ids),
            nonce,
            gas_limit: GAS,
            max_fee_per_gas: self.max_fee,
            max_priority_fee_per_gas: 0,
            to: to.into(),
            value: if call.token == COIN { call.amount } else { U256::ZERO },
            access_list: declaration(ChainSet::only(HOME), self.ids),
            input: input.into(),
        }
    }

    pub fn fits(self, transaction: &Transaction) -> bool {
        let Some(tx) = transaction.envelope.as_eip1559().map(|signed| signed.tx()) else { return false };
        let call = || {
            let input = callOnCall::abi_decode(&tx.input).map_or(tx.input.clone(), |crossing| crossing.data);
            withdrawCall::abi_decode(&input)
        };
        (tx.gas_limit == GAS && tx.nonce < u64::MAX)
            && call().is_ok_and(|call| *tx == self.withdrawal(transaction.home, tx.nonce, &call))
    }
}

/// Whether it is an exit but perhaps for its fee, and so runs only the bridge's code.
pub fn is_plain_withdrawal(transaction: &Transaction, ids: ChainIds) -> bool {
    Form { ids, max_fee: transaction.envelope.max_fee_per_gas() }.fits(transaction)
}

/// Whether it only calls the bridge's `deliver`, which runs no other code.
pub fn is_delivery(transaction: &Transaction) -> bool {
    let tx = &transaction.envelope;
    (transaction.home, tx.to()) == (HOME, Some(BRIDGE))
        && !tx.is_eip7702()
        && tx.input().starts_with(&deliverCall::SELECTOR)
}

/// The access list that lets a transaction touch these chains.
pub fn declaration(chains: ChainSet, ids: ChainIds) -> AccessList {
    let storage_keys = chains.iter().map(|chain| U256::from(chain.id(ids)).into()).collect();
    AccessList(vec![AccessListItem { address: SYSTEM_ADDRESS, storage_keys }])
}
