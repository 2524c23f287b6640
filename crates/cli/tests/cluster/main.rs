//! The binary, end to end, on clusters of separate processes.

mod archives;
mod blocks;
mod bridge;
mod budgets;
mod chain_ids;
mod clocks;
mod commands;
mod dashboard;
mod directory;
mod examples;
mod exports;
mod extracts;
mod failed_entries;
mod first_block;
mod gateways;
mod harness;
mod health;
mod import;
mod index;
mod keys;
mod load;
mod makers;
mod missed_restore;
mod next_release;
mod operations;
mod payments;
mod ports;
mod procedures;
mod recovery;
mod replaced;
mod resends;
mod restore;
mod roster;
mod segments;
mod sending;
mod settings;
mod shards;
mod signers;
mod stalls;
mod stopping;
mod upgrade;
mod voters;

use alloy_primitives::U256;
use flotilla_load::{
    contracts::Contract,
    dev_accounts,
    keys::Signer,
    traffic::{Signed, Trade, cross_swap},
    workload::Pool,
};
use flotilla_protocol::{Chain, ChainIds};
use harness::Gateway;

const SWAP_ON: Chain = Chain::new(7).unwrap();
const SETTLE_ON: Chain = Chain::new(12).unwrap();
const FEE_ON: Chain = Chain::new(40).unwrap();
const CHAINS: [Chain; 3] = [SWAP_ON, SETTLE_ON, FEE_ON];

/// Swaps on chain 7, settles the output on chain 12 and pays `fee` on chain 40.
fn trade(account: usize, nonce: u64, fee: u128) -> Signed {
    let order = Trade { pool: Pool::ordinary(SWAP_ON), buy: true, amount_in: 10u128.pow(22), min_out: 1 };
    let signer = &mut Signer::new((account, nonce, fee));
    cross_swap(order, SETTLE_ON, &[FEE_ON], fee, false, ChainIds::TEST).sign(
        dev_accounts()[account],
        nonce,
        signer,
        ChainIds::TEST,
    )
}

fn fees_paid(gateway: &Gateway, at: &str) -> u128 {
    U256::to(&gateway.balance(FEE_ON, Contract::Fees.address(), at))
}
