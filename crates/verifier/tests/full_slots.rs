//! Full slots of several kinds keep a verifier within its bound. Alone in its process, which it measures.

#[allow(dead_code)]
#[path = "../../machine/tests/machine/asm.rs"]
mod asm;
#[allow(dead_code)]
#[path = "records/fixture.rs"]
mod fixture;

use alloy_primitives::{Address, U256, keccak256};
use asm::*;
use fixture::Fixture;
use flotilla_load::{dev_accounts, keys::Signer, traffic::Unsigned};
use flotilla_protocol::{genesis::Genesis, *};
use parking_lot::Mutex;
use peak_alloc::PeakAlloc;
use std::collections::HashSet;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const HOME: Chain = Chain::new(1).unwrap();
const FAR: Chain = Chain::new(2).unwrap();
const CONTRACT: Address = Address::repeat_byte(0xc0);
/// Of the first slot or account that is used. Each step takes the next.
const FIRST: u64 = 1 << 32;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Kind {
    AbsentSlots,
    StoredSlots,
    NewSlots,
    Code,
    Logs,
    Crossings,
}

impl Kind {
    /// One step, which finds its number on the stack, how many make a transaction, and how many of those fill a frame.
    fn shape(self) -> (Asm, u64, u64) {
        match self {
            Self::AbsentSlots | Self::StoredSlots => (asm().ops(&[DUP1, SLOAD, POP]), 7_700, 17),
            Self::NewSlots => (asm().ops(&[DUP1, NOT, DUP2, SSTORE]), 750, 174),
            Self::Code => (asm().ops(&[DUP1, EXTCODESIZE, POP]), 1_366, 1),
            Self::Logs => (asm().push(32 << 10).ops(&[PUSH0, LOG0]), 60, 9),
            Self::Crossings => {
                (asm().call(SYSTEM_ADDRESS, &read_on(FAR, CONTRACT, &[1; 128])).ops(&[POP]), 3_000, 10)
            }
        }
    }

    fn genesis(self, chain: Chain) -> Vec<(Key, Value)> {
        let mut state = Vec::from_iter(Genesis::default().state(chain));
        let mut install = |address, code: Vec<u8>| {
            let hash = keccak256(&code);
            let account = Account { nonce: 1, balance: U256::ZERO, code_hash: Some(hash) };
            state.extend([
                (Key::Account(address), Value::account(account)),
                (Key::Code(hash), Value::Code(code.into())),
            ]);
        };
        if chain == FAR {
            install(CONTRACT, vec![STOP]);
            return state;
        }
        let steps = asm().ops(&[PUSH0, CALLDATALOAD, JUMPDEST]).then(self.shape().0);
        install(CONTRACT, steps.ops(&[PUSH1, 1, ADD, DUP1, PUSH1, 32, CALLDATALOAD, GT, PUSH1, 2, JUMPI]).0);
        let numbers = |of: Self, count| (FIRST..).map(U256::from).take(if self == of { count } else { 0 });
        for number in numbers(Self::Code, 24_000) {
            install(
                Address::from_word(number.into()),
                number.to_be_bytes_vec().repeat(MAX_CODE_BYTES as usize / 32),
            );
        }
        let slots = numbers(Self::StoredSlots, 6_000_000);
        state.extend(slots.map(|slot| (Key::Storage(CONTRACT, slot), Value::word(!slot))));
        let rich = Account { nonce: 0, balance: U256::from(u128::MAX), code_hash: None };
        state.push((Key::Account(dev_accounts()[0].address), Value::account(rich)));
        state
    }

    /// It ends with the frame that reaches one of a slot's budgets, so it is a little fuller than a builder's.
    fn full_slot(self) -> Fixture {
        let ((_, steps, transactions), mut fixture) =
            (self.shape(), Fixture::empty(2, |chain| self.genesis(chain)));
        let (wallet, mut signer, params) = (dev_accounts()[0], Signer::new(0), fixture.params.clone());
        let mut sends = (0..).map(|nonce| {
            let input =
                [nonce, nonce + 1].map(|nonce| U256::from(FIRST + nonce * steps).to_be_bytes_vec()).concat();
            let unsigned = Unsigned::new(HOME, CONTRACT, 0, input, TX_GAS_CAP).declaring(ChainSet::only(FAR));
            unsigned.sign(wallet, nonce, &mut signer, params.chain_ids).transaction()
        });
        let budgets =
            [MAX_SLOT_FOOTPRINT, MAX_SLOT_CODE_BYTES, MAX_SLOT_WEIGHT, MAX_SLOT_BYTES, params.slot_gas_limit];
        let (mut used, mut distinct) = ([0; 5], HashSet::new());
        while used.iter().zip(budgets).all(|(used, budget)| *used < budget) {
            let first = fixture.parts.len();
            // Verifiers refuse a slot that has too much gas.
            let count = transactions.min((params.slot_gas_limit - used[4]) / TX_GAS_CAP);
            if count == 0 {
                break;
            }
            fixture.add_frame(sends.by_ref().take(count as usize));
            for part in &fixture.parts[first..] {
                assert!(part.entries.iter().all(|entry| entry.context.success), "{self:?}");
                let (keys, (info, _)) = (|| part.changes.keys(), part.encode());
                let new = Vec::from_iter(keys().filter(|key| distinct.insert((part.chain, **key))));
                let code =
                    new.iter().filter(|key| matches!(key, Key::Code(_))).count() as u64 * MAX_CODE_BYTES;
                let footprint = weight::footprint(1, keys().count() as u64, new.len() as u64, code);
                let more = [footprint, code, weight::part(part), info.bytes.into(), info.totals.gas_used];
                used.iter_mut().zip(more).for_each(|(used, more)| *used += more);
            }
        }
        let shares = Vec::from_iter(used.iter().zip(budgets).map(|(used, budget)| 100 * used / budget));
        println!("{self:?} fills {shares:?} percent of the footprint, code, weight, bytes and gas");
        fixture
    }
}

fn assert_verified_within_the_bound(kinds: &[Kind]) {
    // For `cargo test`, where they share a heap. Nextest gives each a process, and has a test group for them.
    static ALONE: Mutex<()> = Mutex::new(());
    let _alone = ALONE.lock();
    let threads = rayon::ThreadPoolBuilder::new().num_threads(8).build().unwrap();
    for &kind in kinds {
        let export = threads.install(|| {
            let fixture = kind.full_slot();
            fixture.publish(&fixture.parts)
        });
        // It counts the record and the witnesses.
        HEAP.reset_peak_usage();
        threads.install(|| export.verify_chain(HOME).and_then(|()| export.verify())).unwrap();
        println!("{kind:?} takes {} MiB", HEAP.peak_usage() >> 20);
        assert!(HEAP.peak_usage() as u64 <= MAX_SLOT_FOOTPRINT);
    }
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn slots_full_of_keys_are_verified_within_the_bound() {
    assert_verified_within_the_bound(&[Kind::AbsentSlots, Kind::StoredSlots, Kind::NewSlots]);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn slots_full_of_code_or_logs_are_verified_within_the_bound() {
    assert_verified_within_the_bound(&[Kind::Code, Kind::Logs]);
}

#[test]
#[ignore = "takes minutes and gigabytes"]
fn slots_full_of_crossings_are_verified_within_the_bound() {
    assert_verified_within_the_bound(&[Kind::Crossings]);
}
