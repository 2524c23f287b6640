//! An exit: a signed withdrawal that was posted to the portal. There is no I/O here.

use crate::abi::Message;
use alloy_consensus::Transaction as _;
use alloy_primitives::{U64, U256};
pub use flotilla_machine::exit::{Form, withdrawCall};
use flotilla_protocol::{Account, Params, Slot, Transaction};

/// `None` unless the message is an exit in the one [`Form`] that counts.
pub fn parse(params: &Params, message: Message) -> Option<Transaction> {
    let exit = Transaction::recover(message.is_exit().then_some(message.data)?, params.chain_ids).ok()?;
    (Form::of(params).fits(&exit) && params.all_chains().contains(exit.home)).then_some(exit)
}

/// Under a higher base fee no exit can run, so anyone could stop checkpoints.
pub fn highest_base_fee(params: &Params) -> u128 {
    Form::of(params).max_fee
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
    use crate::{COIN, Key};
    use alloy_consensus::TxEip1559;
    use alloy_primitives::{Address, Bytes};
    use flotilla_protocol::Chain;

    fn posted(tx: TxEip1559) -> Option<Transaction> {
        let data = "11".repeat(32).parse::<Key>().unwrap().sign_transaction(tx);
        let message = Message { chain: 0, token: COIN, from: COIN, to: COIN, amount: 0, data };
        parse(&Params { chains: 8, ..Params::default() }, message)
    }

    fn exact(chain: u8) -> TxEip1559 {
        let call = withdrawCall { token: COIN, amount: U256::from(5), to: Address::repeat_byte(1) };
        Form::of(&Params::default()).withdrawal(Chain::new(chain).unwrap(), 3, &call)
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
