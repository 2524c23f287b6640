//! An exit: a signed withdrawal that was posted to the portal. There is no I/O here.
//!
//! An exit that is owed stops checkpoints, and anyone can post one. So only one exact form counts, which a working
//! network never refuses.

use crate::{
    BRIDGE, COIN, HOME,
    abi::{Bridge::withdrawCall, Message, declaration},
    rpc::calling,
};
use alloy_consensus::{Transaction as _, TxEip1559};
use alloy_primitives::{U64, U256};
use alloy_sol_types::SolCall;
use flotilla_machine::IChains::callOnCall;
use flotilla_protocol::{Account, Chain, ChainSet, Params, SYSTEM_ADDRESS, Slot, Transaction};

/// Enough to complete 64 levels of the withdrawals' tree.
const GAS: u64 = 2_000_000;
/// An exit offers this many times the base fee of genesis. It stays owed if the operator asks for more.
const FEE_FACTOR: u128 = 100;

pub fn withdrawal(params: &Params, chain: Chain, nonce: u64, call: &withdrawCall) -> TxEip1559 {
    let ids = params.chain_ids;
    let crossing =
        callOnCall { chainId: U256::from(HOME.id(ids)), to: BRIDGE, data: call.abi_encode().into() };
    TxEip1559 {
        chain_id: chain.id(ids),
        nonce,
        gas_limit: GAS,
        max_fee_per_gas: FEE_FACTOR * u128::from(params.base_fee),
        value: if call.token == COIN { call.amount } else { U256::ZERO },
        access_list: declaration(ChainSet::only(HOME), ids),
        ..if chain == HOME { calling(BRIDGE, call) } else { calling(SYSTEM_ADDRESS, &crossing) }
    }
}

/// `None` unless the message is an exit in the form of [`withdrawal`].
pub fn parse(params: &Params, message: Message) -> Option<Transaction> {
    let exit = Transaction::recover(message.is_exit().then_some(message.data)?, params.chain_ids).ok()?;
    let tx = exit.envelope.as_eip1559()?.tx();
    let input = callOnCall::abi_decode(&tx.input).map_or(tx.input.clone(), |crossing| crossing.data);
    let is_exact = *tx == withdrawal(params, exit.home, tx.nonce, &withdrawCall::abi_decode(&input).ok()?);
    (is_exact && params.all_chains().contains(exit.home) && tx.nonce < u64::MAX).then_some(exit)
}

pub fn cost(exit: &impl alloy_consensus::Transaction) -> U256 {
    exit.value().saturating_add(U256::from(exit.gas_limit()) * U256::from(exit.max_fee_per_gas()))
}

/// False once it has run.
pub fn can_run(exit: &Transaction, signer: Account) -> bool {
    signer.nonce == exit.envelope.nonce() && signer.balance >= cost(&exit.envelope)
}

/// An exit's receipt.
#[derive(serde::Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Entry {
    block_number: U64,
    gas_used: U64,
}

/// An exit is owed at a checkpoint if it can run at the end of this slot. A builder can use up its nonce with a failed
/// entry, which runs nothing, so then the slot before that is what counts.
pub fn judged_at(checkpoint: Slot, entry: Option<Entry>) -> Slot {
    let failed = entry.filter(|entry| entry.gas_used.is_zero());
    failed.map_or(checkpoint, |entry| checkpoint.min(entry.block_number.to::<Slot>() - 1))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Key;
    use alloy_primitives::{Address, Bytes};

    fn posted(tx: TxEip1559) -> Option<Transaction> {
        let data = "11".repeat(32).parse::<Key>().unwrap().sign_transaction(tx);
        let message = Message { chain: 0, token: COIN, from: COIN, to: COIN, amount: 0, data };
        parse(&Params { chains: 8, ..Params::default() }, message)
    }

    fn exact(chain: u8) -> TxEip1559 {
        let call = withdrawCall { token: COIN, amount: U256::from(5), to: Address::repeat_byte(1) };
        withdrawal(&Params::default(), Chain::new(chain).unwrap(), 3, &call)
    }

    #[test]
    fn only_the_exact_form_is_an_exit() {
        let changes: [fn(&mut TxEip1559); _] = [
            |tx| tx.gas_limit -= 1,
            |tx| tx.max_fee_per_gas -= 1,
            |tx| tx.max_priority_fee_per_gas = u128::MAX,
            |tx| tx.to = Address::ZERO.into(),
            |tx| tx.value = U256::ZERO,
            |tx| tx.nonce = u64::MAX,
            |tx| tx.access_list.0.clear(),
            |tx| tx.input = Bytes::from([&tx.input[..], &[0]].concat()),
        ];
        for chain in [1, 7] {
            assert!(posted(exact(chain)).is_some());
            for (number, change) in changes.iter().enumerate() {
                let mut tx = exact(chain);
                change(&mut tx);
                assert!(posted(tx).is_none(), "change {number} on chain {chain}");
            }
        }
        assert!(posted(exact(9)).is_none());
    }

    #[test]
    fn a_failed_entry_does_not_serve_it() {
        let entry =
            |slot: u64, gas: u64| Some(Entry { block_number: U64::from(slot), gas_used: U64::from(gas) });
        assert_eq!(
            [None, entry(5, 90_000), entry(5, 0), entry(12, 0)].map(|it| judged_at(9, it)),
            [9, 9, 4, 9]
        );
    }

    #[test]
    fn it_can_run_only_at_its_nonce_and_with_its_whole_cost() {
        let (exit, needed) = (posted(exact(7)).unwrap(), 200_000_000_000_005u64);
        let runs =
            |nonce, wei: u64| can_run(&exit, Account { nonce, balance: U256::from(wei), code_hash: None });
        assert_eq!(
            [runs(3, needed), runs(3, needed - 1), runs(2, needed), runs(4, needed)],
            [true, false, false, false]
        );
    }
}
