//! A guess must never run a new contract without its code.

use crate::{asm::*, duel::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, TxKind, U256};
use flotilla_engine::Forecasts;
use flotilla_protocol::TX_GAS_CAP;

const REGISTRY: Address = Address::repeat_byte(0xc0);
const READERS: u64 = 300;

/// Readers learn the new address only in their second runs, so they do not wait for its creation. That writes many
/// slots, and so takes a while to be published.
#[test]
fn a_forecast_reader_never_sees_a_new_account_without_its_code() {
    let (mut duel, home) = (Duel::with(false, Forecasts::Always), CHAINS[0]);
    let store = asm().ops(&[PUSH0, CALLDATALOAD]).save(0).ops(&[STOP]);
    let measure = asm().load(0).ops(&[EXTCODESIZE]).finish(RETURN);
    duel.install(home, REGISTRY, &asm().ops(&[CALLDATASIZE, ISZERO]).if_zero(store).then(measure).0, 0);
    let reader = |number: u64| Address::left_padding_from(&(u64::MAX - number).to_be_bytes());
    (0..READERS).for_each(|number| duel.install(home, reader(number), &[], 10u128.pow(30)));
    for round in 0..60 {
        let (created, code) = (user(1).create(2 * round + 1), asm().push(round));
        let init = (1..700).fold(asm(), |init, slot| init.set(slot, 1)).then(code.deployer());
        let creation =
            TxEip1559 { to: TxKind::Create, gas_limit: TX_GAS_CAP, ..call(home, REGISTRY, init.0) };
        let mut offer = vec![
            duel.sign(user(1), call(home, REGISTRY, U256::to_be_bytes_vec(&word(created)))),
            duel.sign(user(1), creation),
        ];
        offer.extend((0..READERS).map(|number| duel.sign(reader(number), call(home, REGISTRY, Vec::new()))));
        let batch = duel.frame(&offer).batch;
        assert_eq!(
            U256::from_be_slice(&batch.transactions[2].to_executed().output),
            U256::from(code.0.len())
        );
    }
}

/// The frame that calls each contract is drafted while the one that creates it is being written.
#[test]
fn nothing_is_learned_from_an_account_whose_code_has_not_been_written() {
    for use_whole_programs in [false, true] {
        let (mut duel, home) = (Duel::with(use_whole_programs, Forecasts::IfNeeded), CHAINS[0]);
        duel.drafts_ahead = true;
        for round in 0..12 {
            let (created, code) = (user(0).create(round), asm().push(round + 1).finish(RETURN));
            let init = (1..20).fold(asm(), |init, slot| init.set(slot, 1)).then(code.deployer());
            let creation = TxEip1559 { to: TxKind::Create, ..call(home, REGISTRY, init.0) };
            let calls = |duel: &mut Duel, to, users: std::ops::Range<u8>| {
                Vec::from_iter(users.map(|number| duel.sign(user(number), call(home, to, Vec::new()))))
            };
            let creating = vec![duel.sign(user(0), creation)];
            let offer =
                [creating, calls(&mut duel, REGISTRY, 1..5), calls(&mut duel, created, 5..15)].concat();
            duel.frame(&offer);
            let offer = calls(&mut duel, created, 1..16);
            for included in duel.frame(&offer).batch.transactions {
                assert_eq!(U256::from_be_slice(&included.to_executed().output), U256::from(round + 1));
            }
        }
    }
}
