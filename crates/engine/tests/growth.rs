//! Ten times the input takes about ten times the work and memory.
//!
//! Work is the instructions of all threads, as Valgrind counts them, so a busy machine gives the same verdict.

#[allow(dead_code)]
#[path = "../../machine/tests/machine/asm.rs"]
mod asm;
#[allow(dead_code)]
#[path = "engine/duel.rs"]
mod duel;
#[path = "engine/heavy.rs"]
mod heavy;

use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use asm::*;
use duel::{CHAINS, Duel, call, eagerly};
use flotilla_engine::{Forecasts, Limits, Options};
use flotilla_protocol::{Chain, Key, SYSTEM_ADDRESS, TX_GAS_CAP, Value};
use peak_alloc::PeakAlloc;
use rand::{SeedableRng, rngs::StdRng};
use std::{env, fs, hint::black_box, num::NonZeroUsize, process::Command, thread};

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const HOME: Chain = CHAINS[0];
const FAR: Chain = CHAINS[1];
const CONTRACT: Address = Address::repeat_byte(0xc0);
const SIZES: [u64; 2] = [200, 2_000];
/// Sorting takes a little more than in proportion, and a buffer may just have doubled.
const MOST_WORK: u64 = 13;
const MOST_MEMORY: usize = 20;

/// Valgrind writes out its count whenever this is called.
#[inline(never)]
fn end_count() {
    black_box(0);
}

/// Gives the peak of the memory that it takes.
fn count(work: impl FnOnce()) -> usize {
    let before = HEAP.current_usage();
    HEAP.reset_peak_usage();
    end_count();
    work();
    end_count();
    HEAP.peak_usage() - before
}

/// Runs the calling test again under Valgrind. There `run` must [`count`] once for each case and size.
fn assert_proportional<C: Copy + std::fmt::Debug>(cases: &[C], run: impl Fn(C, u64) -> usize) {
    if env::var_os("COUNTED").is_some() {
        for &case in cases {
            let [small, large] = SIZES.map(|size| run(case, size));
            assert!(large <= MOST_MEMORY * small, "{case:?} takes {small} bytes, and then {large}");
        }
        return;
    }
    let dir = tempfile::tempdir().unwrap();
    let status = Command::new("valgrind")
        .args(["-q", "--tool=callgrind", "--dump-before=growth::end_count", "--callgrind-out-file=count"])
        .arg(env::current_exe().unwrap())
        .args(["--nocapture", "--ignored", "--exact", thread::current().name().unwrap()])
        .env("COUNTED", "1")
        .current_dir(&dir)
        .status();
    assert!(status.expect("Valgrind is installed").success());
    let instructions = |number: usize| -> u64 {
        let counts = fs::read_to_string(dir.path().join(format!("count.{number}"))).unwrap();
        counts.lines().find_map(|line| line.strip_prefix("totals: ")).unwrap().parse().unwrap()
    };
    let outgrown = cases.iter().enumerate().filter(|(at, case)| {
        let [small, large] = [2, 4].map(|number| instructions(4 * at + number));
        println!("{case:?}: {small} instructions, and then {:.1} times as many", large as f64 / small as f64);
        large > MOST_WORK * small
    });
    let outgrown = Vec::from_iter(outgrown.map(|(_, case)| case));
    assert!(outgrown.is_empty(), "the work grows faster than the input: {outgrown:?}");
}

/// Its one worker never spins for another.
fn duel(forecasts: Forecasts, join_at_once: bool) -> Duel {
    let use_whole_programs = !join_at_once;
    Duel::with_options(Options {
        threads: NonZeroUsize::MIN,
        forecasts,
        join_at_once,
        use_whole_programs,
        ..eagerly()
    })
}

fn numbered(number: u64) -> Address {
    Address::from_word(U256::from((1 << 32) + number).into())
}

/// Two frames, in each of which so many senders send the same.
fn count_frames(duel: &mut Duel, senders: u64, tx: &TxEip1559) -> usize {
    let senders = Vec::from_iter((0..senders).map(|number| numbered((1 << 20) + number)));
    senders.iter().for_each(|sender| duel.install(HOME, *sender, &[], 1 << 100));
    let offers =
        [(); 2].map(|()| Vec::from_iter(senders.iter().map(|sender| duel.sign(*sender, tx.clone()))));
    count(|| {
        for offer in &offers {
            let outcome = duel.parallel.execute(&duel.state, &duel.slot, offer, Limits::NONE);
            assert_eq!(outcome.left_out, []);
            duel.parallel.wait_for_background();
            duel.apply(&outcome.batch);
        }
    })
}

#[derive(Clone, Copy, Debug)]
enum Engine {
    /// It traces the large call itself.
    Fresh,
    /// Small calls have taught it the loop.
    Taught(Forecasts),
}

/// A call on `chain` runs `body` so many times, with a counter on the stack that goes down to 1.
fn assert_loop_is_proportional(chain: Chain, body: Asm) {
    let code = asm().ops(&[PUSH0, CALLDATALOAD, JUMPDEST]).then(body);
    let code = code.ops(&[PUSH1, 1, SWAP1, SUB, DUP1, PUSH1, 2, JUMPI]);
    let of_size = |size: u64| {
        let input = U256::from(size).to_be_bytes_vec();
        let leg = call(HOME, SYSTEM_ADDRESS, run(&[(chain, CONTRACT, 0, &input)]));
        TxEip1559 { gas_limit: TX_GAS_CAP, ..leg }
    };
    let taught = [Forecasts::IfNeeded, Forecasts::Always].map(Engine::Taught);
    assert_proportional(&[&[Engine::Fresh], &taught[..]].concat(), |engine, size| {
        let (mut duel, lessons) = match engine {
            Engine::Fresh => (duel(Forecasts::IfNeeded, false), 0),
            Engine::Taught(forecasts) => (duel(forecasts, true), 12),
        };
        duel.install(chain, CONTRACT, &code.0, 1 << 100);
        for number in 0..=size {
            duel.state.set(
                chain,
                Key::Storage(CONTRACT, U256::from(number)),
                Value::word(U256::from(1 << 30)),
            );
            duel.install(chain, numbered(number), &asm().push(number % 2).0, 1 << 30);
        }
        for lesson in 0..lessons {
            let small = duel.sign(duel::user(0), of_size(1 + lesson));
            assert!(duel.frame(&[small]).batch.transactions[0].executed.context.success);
        }
        assert!(lessons == 0 || duel.parallel.stats().joins > 0, "it has not learned the loop");
        count_frames(&mut duel, 3, &of_size(size))
    });
}

#[test]
#[ignore = "needs Valgrind"]
fn shared_totals_in_a_crossing() {
    assert_loop_is_proportional(FAR, asm().ops(&[DUP1, SLOAD, PUSH1, 1, ADD, DUP2, SSTORE]));
}

#[test]
#[ignore = "needs Valgrind"]
fn shared_slots_that_are_no_totals() {
    assert_loop_is_proportional(HOME, asm().ops(&[DUP1, SLOAD, PUSH1, 3, MUL, DUP2, SSTORE]));
}

#[test]
#[ignore = "needs Valgrind"]
fn reads_of_many_slots() {
    assert_loop_is_proportional(HOME, asm().ops(&[DUP1, SLOAD, POP]));
}

#[test]
#[ignore = "needs Valgrind"]
fn reads_of_many_accounts() {
    assert_loop_is_proportional(HOME, asm().address(numbered(0)).ops(&[DUP2, ADD, BALANCE, POP]));
}

#[test]
#[ignore = "needs Valgrind"]
fn logs_and_transient_slots() {
    assert_loop_is_proportional(FAR, asm().ops(&[DUP1, DUP1, TSTORE, DUP1, PUSH0, PUSH0, LOG1]));
}

#[test]
#[ignore = "needs Valgrind"]
fn calls_to_many_contracts() {
    let callee = asm().ops(&[PUSH0; 4]).address(numbered(0)).ops(&[DUP6, ADD, GAS, STATICCALL, POP]);
    assert_loop_is_proportional(HOME, callee);
}

#[test]
#[ignore = "needs Valgrind"]
fn many_senders_of_one_contract() {
    let ways = [Forecasts::IfNeeded, Forecasts::Always];
    assert_proportional(&ways.map(|way| [(way, ADD), (way, MUL)]).concat(), |(forecasts, op), size| {
        let mut duel = duel(forecasts, false);
        duel.install(HOME, CONTRACT, &asm().load(0).ops(&[CALLER, op, CALLER, ADD]).save(0).0, 0);
        count_frames(&mut duel, size, &call(HOME, CONTRACT, Vec::new()))
    });
}

#[test]
#[ignore = "needs Valgrind"]
fn the_heaviest_transaction_of_each_kind() {
    assert_proportional(&heavy::KINDS, |kind, size| {
        let mut duel = duel(Forecasts::IfNeeded, false);
        for (address, code) in heavy::contracts(FAR) {
            [HOME, FAR].into_iter().for_each(|chain| duel.install(chain, address, &code, 0));
        }
        let tx = TxEip1559 { gas_limit: TX_GAS_CAP / SIZES[1] * size, ..call(HOME, CONTRACT, Vec::new()) };
        count_frames(&mut duel, 2, &kind.shape(tx, FAR, &mut StdRng::seed_from_u64(1)))
    });
}
