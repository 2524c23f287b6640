//! Whatever is offered, a batch's load covers what readers will count, and the limit on it keeps frames readable.

use crate::{
    asm::*,
    duel::{CHAINS, Duel, call, unpacked_bytes, user},
    heavy::{self, KINDS, Kind},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::Address;
use flotilla_engine::{LeftOut, Limits, Load, Order, Outcome};
use flotilla_protocol::{
    Chain, FRAME_CODE_BYTES, FRAME_WEIGHT, MAX_TX_CHAIN_WEIGHT, MAX_TX_WEIGHT, Rules, SYSTEM_ADDRESS,
    TX_GAS_CAP, Transaction, weight,
};
use rand::{SeedableRng, rngs::StdRng};
use std::sync::Arc;

const HOME: Chain = CHAINS[0];
const FAR: Chain = CHAINS[1];
const FRAME: Load = Load { weight: FRAME_WEIGHT, code_bytes: FRAME_CODE_BYTES };

fn duel() -> Duel {
    let mut duel = Duel::new();
    for (address, code) in heavy::contracts(FAR) {
        [HOME, FAR].into_iter().for_each(|chain| duel.install(chain, address, &code, 0));
    }
    duel
}

fn heaviest(duel: &mut Duel, kind: Kind, rng: &mut StdRng) -> Arc<Transaction> {
    let tx = TxEip1559 { gas_limit: TX_GAS_CAP, ..call(HOME, Address::ZERO, Vec::new()) };
    duel.sign(user(0), kind.shape(tx, FAR, rng))
}

/// Runs `offer` in strict order on both engines, and checks that each includes some of it and then has no room.
fn assert_cut(duel: &mut Duel, offer: &[Arc<Transaction>], load: Load) -> [Outcome; 2] {
    let limits = Limits { load, order: Order::Strict, ..Limits::NONE };
    [&mut duel.parallel, &mut duel.serial].map(|engine| {
        let outcome = engine.execute(&duel.state, &duel.slot, offer, limits);
        let included = outcome.batch.transactions.len();
        assert!(included > 0);
        assert_eq!(outcome.left_out.first(), Some(&(included, LeftOut::NoRoom)));
        assert_eq!(outcome.left_out.len(), offer.len() - included);
        outcome
    })
}

#[test]
fn the_heaviest_transaction_of_each_kind_is_within_the_stated_weight() {
    let (mut duel, rng) = (duel(), &mut StdRng::seed_from_u64(1));
    for (rules, kind) in
        [Rules::V1, Rules::V2, Rules::V4].into_iter().flat_map(|rules| KINDS.map(|kind| (rules, kind)))
    {
        duel.slot.rules = rules;
        let transaction = heaviest(&mut duel, kind, rng);
        let Outcome { batch, load, .. } = duel.frame(&[transaction]);
        let executed = &batch.transactions[0].executed;
        assert_eq!(executed.context.success, kind != Kind::RevertData, "{kind:?}");
        assert!(executed.gas_used > TX_GAS_CAP / 4, "{kind:?} is not heavy");
        assert!(load.weight <= MAX_TX_WEIGHT, "{kind:?} has {load:?}");
        for part in batch.into_parts(0) {
            assert!(unpacked_bytes(&part) <= weight::most_bytes(MAX_TX_CHAIN_WEIGHT), "{kind:?}");
        }
    }
}

#[test]
fn every_byte_that_is_stored_costs_gas() {
    let (mut duel, rng) = (duel(), &mut StdRng::seed_from_u64(3));
    for kind in KINDS {
        let transaction = heaviest(&mut duel, kind, rng);
        let batch = duel.frame(&[transaction]).batch;
        let gas = batch.transactions[0].executed.gas_used as f64;
        let bytes: u32 = batch.into_parts(0).iter().map(|part| part.encode().0.bytes).sum();
        println!("{kind:?}: {:.1} gas a byte", gas / f64::from(bytes));
        // Ethereum's price for a log's data is 8. Crossings have some bytes free.
        let least = if matches!(kind, Kind::ShortCrossings | Kind::LongCrossings) { 5.0 } else { 8.0 };
        assert!(gas / f64::from(bytes) > least, "{kind:?} stores {bytes} bytes for {gas} gas");
    }
}

#[test]
fn programs_follow_a_change_of_rules() {
    let (mut duel, far) = (Duel::new(), Address::repeat_byte(0xc0));
    duel.install(FAR, far, &asm().push(2_000).ops(&[PUSH0, RETURN]).0, 0);
    for rules in [Rules::V1, Rules::V2] {
        duel.slot.rules = rules;
        let by_program = duel.parallel.stats().redone;
        for _ in 0..3 {
            let leg = duel.sign(user(0), call(HOME, SYSTEM_ADDRESS, run(&[(FAR, far, 0, &[0; 500])])));
            let output = &duel.frame(&[leg]).batch.transactions[0].to_executed().output;
            assert_eq!(output.len() > 2_000, rules == Rules::V1);
        }
        assert!(duel.parallel.stats().redone > by_program);
    }
}

#[test]
fn a_frame_of_heavy_transactions_ends_while_its_parts_still_decode() {
    let rng = &mut StdRng::seed_from_u64(2);
    for kind in [Kind::LoggedZeros, Kind::LogData, Kind::LongCrossings] {
        let mut duel = duel();
        // Crossings were heaviest under these.
        duel.slot.rules = Rules::V1;
        let offer = Vec::from_iter((0..36).map(|_| heaviest(&mut duel, kind, rng)));
        for outcome in assert_cut(&mut duel, &offer, FRAME) {
            assert!(outcome.load.weight < FRAME_WEIGHT + MAX_TX_WEIGHT);
            for part in outcome.batch.into_parts(0) {
                assert!(part.encode().1.decode() == Ok(part), "{kind:?}");
            }
        }
    }
}

#[test]
fn programs_weigh_their_logs_too() {
    let (mut duel, logger) = (Duel::new(), Address::repeat_byte(0xc0));
    duel.install(HOME, logger, &asm().push(60_000).ops(&[PUSH0, LOG0]).0, 0);
    let offer = Vec::from_iter((0..1_200).map(|_| duel.sign(user(0), call(HOME, logger, Vec::new()))));
    duel.frame(&offer[..1]);
    for outcome in assert_cut(&mut duel, &offer[1..], FRAME) {
        assert_eq!(outcome.batch.transactions.len() / 10, (FRAME_WEIGHT / 60_500 / 10) as usize);
    }
    assert!(duel.parallel.stats().redone > 200);
}

#[test]
fn a_frame_ends_once_it_has_read_enough_code() {
    let (mut duel, measurer) = (Duel::new(), Address::repeat_byte(0xc0));
    duel.install(HOME, measurer, &asm().ops(&[PUSH0, CALLDATALOAD, EXTCODESIZE]).0, 0);
    let measure = |number: u8| {
        duel.install(HOME, Address::repeat_byte(number), &[number; 24_000], 0);
        let input = word(Address::repeat_byte(number)).to_be_bytes_vec();
        duel.sign(user(0), call(HOME, measurer, input))
    };
    let offer = Vec::from_iter((1..=20).map(measure));
    for outcome in assert_cut(&mut duel, &offer, Load { code_bytes: 100_000, ..Load::MAX }) {
        assert_eq!(outcome.batch.transactions.len(), 5);
    }
}
