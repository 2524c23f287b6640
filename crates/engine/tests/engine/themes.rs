//! Statements for [random networks](super::random) that do, and do often, what ordinary contended contracts do.

use super::{
    asm::*,
    duel::{CHAINS, Duel, call, eagerly, user},
    random::{LEVELS, Random, argument, constant},
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use flotilla_engine::{Engine, Options, Stats};
use flotilla_protocol::{Key, SYSTEM_ADDRESS, Value};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::ops::Range;

/// Slots that nothing else names.
pub const SUMS: Range<u64> = 10..14;
/// Ways to pack a slot: the lowest bit of each field, and its length.
const LAYOUTS: [&[(u64, u64)]; 4] = [
    &[(0, 128), (128, 128)],
    &[(0, 8), (8, 16), (24, 112), (224, 32)],
    &[(0, 255), (255, 1)],
    &[(3, 5), (8, 64), (72, 7)],
];
const PRICE: u64 = 15;
const TABLE: u64 = 20;
const COUNTERS: u64 = 30;
/// The word in memory that says where free memory starts, past [`HEAP`].
const FREE: u64 = 0xe0;
const HEAP: u64 = 0x300;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Theme {
    /// A value that every call changes decides a few branches, so a guess takes a path beside the true one.
    Siblings,
    /// Totals that are added to and taken from, near zero and near overflow, and sometimes looked at.
    Sums,
    /// Loops that branch for each entry of a small table, which most calls change.
    Scans,
    /// Keys that come from counters, and from hashes of contended values.
    Following,
    /// Costly calls that look at a price and at balances, and then mostly revert with what they saw.
    Reverts,
}

pub const THEMES: [Theme; 5] = [Theme::Siblings, Theme::Sums, Theme::Scans, Theme::Following, Theme::Reverts];

/// Pops a count, which is not zero, and runs `body` with each number from that down to one on top of the stack.
pub fn counting_down(body: Asm) -> Asm {
    let body = body.push(1).ops(&[SWAP1, SUB, DUP1]);
    let back = body.0.len() as u16 + 1;
    asm()
        .ops(&[JUMPDEST])
        .then(body)
        .ops(&[PC, PUSH2])
        .ops(&back.to_be_bytes())
        .ops(&[SWAP1, SUB, JUMPI, POP])
}

/// Runs `body` twice as an internal function, which finds its return address on top of the stack.
fn called_twice(body: Asm) -> Asm {
    let function = asm().ops(&[JUMPDEST]).then(body).ops(&[JUMP]);
    let len = function.0.len() as u64;
    let call = |code: Asm, earlier: u64| {
        let back = len + 1 + earlier * 24 + 20;
        code.push(14).ops(&[PC, ADD]).push(back).ops(&[PC, SUB, JUMP, JUMPDEST])
    };
    (0..2).fold(asm().push(1).if_zero(function), call)
}

fn hashed(word: Asm) -> Asm {
    word.ops(&[PUSH0, MSTORE]).push(32).ops(&[PUSH0, KECCAK256])
}

/// One contract of nothing but sums, which each sender calls once a frame. So only they decide whether a guess stands.
pub fn play_sums(seed: u64, between_frames: impl Fn(&mut Engine)) -> Result<Stats, String> {
    let (mut random, contract) = (Random(StdRng::seed_from_u64(seed), None), Address::repeat_byte(0xc0));
    let mut duel =
        Duel::with_options(Options { use_whole_programs: false, join_at_once: seed % 4 == 3, ..eagerly() });
    duel.drafts_ahead = seed % 5 == 4;
    let layout = (!seed.is_multiple_of(3)).then(|| random.pick(&LAYOUTS));
    let code = (0..random.0.random_range(1..4)).fold(asm(), |code, _| {
        code.then(match layout {
            // A store between two of them makes the second load the slot again.
            Some(_) if random.0.random_bool(0.2) => asm().ops(&[CALLER, CALLER, SSTORE]).then(random.sum()),
            Some(layout) => random.packed_sum(layout),
            None => random.sum(),
        })
    });
    for _ in 0..40 {
        duel.install(CHAINS[0], contract, &code.0, random.pick(&[0, 5, 1000]));
        for slot in SUMS {
            duel.state.set(
                CHAINS[0],
                Key::Storage(contract, U256::from(slot)),
                Value::word(match layout {
                    Some(layout) => random.first_fields(layout),
                    None => random.first_sum(),
                }),
            );
        }
        let offer = Vec::from_iter((6..16).map(|number| {
            let (input, value) = (random.input(), random.pick(&[0, 0, 1]));
            duel.sign(
                user(number),
                if random.0.random_bool(0.3) {
                    call(CHAINS[1], SYSTEM_ADDRESS, run(&[(CHAINS[0], contract, value, &input)]))
                } else {
                    TxEip1559 { value: U256::from(value), ..call(CHAINS[0], contract, input) }
                },
            )
        }));
        duel.try_frame(&offer)?;
        between_frames(&mut duel.parallel);
    }
    Ok(duel.parallel.stats())
}

impl Random {
    pub fn themed(&mut self, theme: Theme, level: usize) -> Asm {
        match theme {
            Theme::Siblings => self.siblings(level),
            Theme::Sums => self.sum(),
            Theme::Scans => self.scan(level),
            Theme::Following => self.following(),
            Theme::Reverts => self.reverting(level),
        }
    }

    /// A sum's first value. A few steps take most across zero, the sign's change or the end of the range.
    pub fn first_sum(&mut self) -> U256 {
        let edge = self.pick(&[U256::ZERO, U256::ZERO, U256::ONE << 255, U256::ONE << 64, U256::from(1000)]);
        edge.wrapping_add(U256::from(self.0.random_range(0..12))).wrapping_sub(U256::from(6))
    }

    fn siblings(&mut self, level: usize) -> Asm {
        let step = asm().load(PRICE).push(self.pick(&[1, 5, 77])).ops(&[MUL]).then(argument(0)).ops(&[ADD]);
        let mut code = step.push(1).ops(&[ADD]).save(PRICE);
        for _ in 0..self.0.random_range(1..3) {
            let bit = asm().load(PRICE).push(self.pick(&[1, 2, 3, 4])).ops(&[AND]);
            let arm = if self.0.random_bool(0.5) { self.sum() } else { self.statement(level, 0) };
            code = code.then(bit).if_zero(arm);
        }
        code
    }

    fn reverting(&mut self, level: usize) -> Asm {
        let costly =
            asm().ops(&[CALLER]).save(200).push(0).save(200).ops(&[CALLER]).save(201).push(0).save(201);
        let seen = asm().load(PRICE).then(argument(2)).ops(&[BALANCE, XOR]).finish(REVERT);
        let goes_on = if self.0.random_bool(0.7) {
            argument(1)
        } else {
            asm().load(PRICE).then(argument(0)).ops(&[ADD])
        };
        costly.then(self.siblings(level)).then(goes_on).push(1).ops(&[AND]).if_zero(seen)
    }

    fn amount(&mut self) -> Asm {
        match self.0.random_range(0..16) {
            0 => argument(0),
            1 => asm().load(self.0.random_range(SUMS)),
            2..5 => asm().push(1),
            _ => argument(self.0.random_range(0..2)).push(3).ops(&[AND]),
        }
    }

    /// Each is a few steps from zero, from its top bit or from its end.
    fn first_fields(&mut self, layout: &[(u64, u64)]) -> U256 {
        layout.iter().fold(U256::ZERO, |word, &(low, len)| word | self.near_an_edge(len) << low)
    }

    fn near_an_edge(&mut self, len: u64) -> U256 {
        let edge = self.pick(&[U256::ZERO, U256::ONE << (len - 1), U256::from(20)]);
        (edge + U256::from(self.0.random_range(0..12))).wrapping_sub(U256::from(6)) & !(U256::MAX << len)
    }

    /// Changes one field of a slot as a compiler does, or in one of several ways that are nearly that.
    fn packed_sum(&mut self, layout: &[(u64, u64)]) -> Asm {
        let (slot, (low, len)) = (SUMS.start + self.pick(&[0, 0, 1]), self.pick(layout));
        let mask = !(U256::MAX << len);
        let field = asm().load(slot).push(low).ops(&[self.pick(&[SHR, SHR, SAR])]);
        let old = match self.0.random_range(0..8) {
            0 => field,
            1..4 => field.push(len.div_ceil(8) - 1).ops(&[SIGNEXTEND]),
            _ => field.then(constant(mask)).ops(&[AND]),
        };
        let bound = self.near_an_edge(len);
        let mut new = self.changed(old, bound);
        if self.0.random_bool(0.85) {
            new = new.then(constant(mask)).ops(&[AND]);
        }
        let low = if self.0.random_bool(0.9) { low } else { self.pick(layout).0 };
        let kept = if self.0.random_bool(0.9) { !(mask << low) } else { U256::MAX };
        let join = self.pick(&[OR, OR, OR, OR, OR, OR, ADD, XOR]);
        new.push(low).ops(&[SHL]).load(slot).then(constant(kept)).ops(&[AND, join]).save(slot).ops(&[POP])
    }

    fn sum(&mut self) -> Asm {
        let slot = match self.0.random_range(0..9) {
            8 => {
                let layout = self.pick(&LAYOUTS);
                return self.packed_sum(layout);
            }
            0 => argument(2),
            1 => {
                return asm().ops(&[PUSH0; 4]).then(self.amount()).then(argument(2)).ops(&[PUSH0, CALL, POP]);
            }
            _ => asm().push(self.0.random_range(SUMS)),
        };
        let bound = self.first_sum();
        self.changed(slot.clone().ops(&[SLOAD]), bound).then(slot).ops(&[SSTORE, POP])
    }

    /// The old value stays under the new.
    fn changed(&mut self, old: Asm, bound: U256) -> Asm {
        let old = old.then(self.amount());
        let code = match self.0.random_range(0..16) {
            0 => old.ops(&[DUP2, SWAP1, SUB]),
            1..7 => old.ops(&[DUP2, SUB]),
            _ => old.ops(&[DUP2, ADD]),
        };
        let consequence = if self.0.random_bool(0.3) { asm().revert() } else { asm().log(7) };
        let comparison = self.pick(&[LT, GT, LT, GT, SLT, SGT, EQ]);
        match self.0.random_range(0..24) {
            0..8 => code.ops(&[DUP2, DUP2, comparison, ISZERO]).if_zero(consequence),
            8..12 => code.then(constant(bound)).ops(&[DUP2, comparison, ISZERO]).if_zero(consequence),
            12 => code.ops(&[DUP1]).if_zero(consequence),
            13 => code.ops(&[self.pick(&[DUP1, DUP2]), PUSH0, PUSH0, LOG1]),
            14 => code.ops(&[DUP1]).save(self.0.random_range(SUMS)),
            15 => code.ops(&[DUP1, PUSH0, self.pick(&[MSTORE, TSTORE])]),
            16 => code.ops(&[POP]).then(self.amount()),
            _ => code,
        }
    }

    /// The best entry so far is kept under the count.
    fn scan(&mut self, level: usize) -> Asm {
        let entry = || asm().ops(&[DUP1]).push(TABLE).ops(&[ADD, SLOAD]);
        let allocated = || asm().push(FREE).ops(&[MLOAD]).push(HEAP).ops(&[ADD]);
        let mut body = asm();
        for _ in 0..self.0.random_range(1..4) {
            let condition = match self.0.random_range(0..4) {
                0 => entry().ops(&[DUP3, LT]),
                1 => asm().ops(&[DUP1]).push(31).ops(&[MUL, CALLDATALOAD]).push(3).ops(&[SWAP1, MOD]),
                _ => entry().push(self.pick(&[1, 2])).ops(&[AND]),
            };
            let arm = match self.0.random_range(0..12) {
                0 | 1 => entry().ops(&[SWAP2, POP]),
                2 | 3 => {
                    let bump = asm().push(FREE).ops(&[MLOAD]).push(self.pick(&[7, 32])).ops(&[ADD]);
                    let store = self.pick(&[MSTORE, MSTORE, MSTORE8]);
                    entry().then(allocated()).ops(&[store]).then(bump).push(FREE).ops(&[MSTORE])
                }
                4 => asm().push(50).push(20).then(allocated()).ops(&[SUB, LOG0]),
                5 => asm().push(40).ops(&[DUP2]).then(allocated()).ops(&[self.pick(&[CALLDATACOPY, MCOPY])]),
                6 => asm().ops(&[RETURNDATASIZE, PUSH0]).then(allocated()).ops(&[RETURNDATACOPY]),
                7 if level + 1 < LEVELS => self.call(level + 1),
                8 => called_twice(self.condition().if_zero(self.sum())),
                9 => entry().push(0x1ff).ops(&[AND, DUP3, EXP, SWAP2, POP]),
                _ => self.statement(level, 0),
            };
            body = body.then(condition).if_zero(arm);
        }
        let count = match self.0.random_range(0..3) {
            0 => asm().load(TABLE + 1).push(3).ops(&[AND]).push(2).ops(&[ADD]),
            _ => asm().push(5),
        };
        let scanned = asm().push(0).then(count).then(counting_down(body));
        let mixed = hashed(scanned.load(PRICE).ops(&[ADD, CALLER, ADD])).ops(&[DUP1]).save(PRICE);
        let stored = mixed.push(5).ops(&[DUP2, MOD]).push(TABLE + 1).ops(&[ADD, SSTORE]);
        stored.ops(&[MSIZE, RETURNDATASIZE]).push(100).push(HEAP).ops(&[LOG2])
    }

    fn following(&mut self) -> Asm {
        let counter = match self.0.random_range(0..3) {
            0 => asm().push(0),
            1 => argument(0).push(1).ops(&[AND]),
            _ => hashed(asm().load(PRICE).ops(&[CALLER, ADD])).ops(&[DUP1]).save(PRICE).push(3).ops(&[AND]),
        };
        let step = if self.0.random_bool(0.7) { asm().push(1) } else { self.amount() };
        let counted =
            counter.push(COUNTERS).ops(&[ADD, DUP1, SLOAD]).then(step).ops(&[ADD, DUP1, SWAP2, SSTORE]);
        // A ring's keys come round again, and an array's never do.
        let index = counted.push(self.pick(&[7, u64::MAX])).ops(&[AND]);
        let key = if self.0.random_bool(0.5) { hashed(index) } else { index.push(100).ops(&[ADD]) };
        key.ops(&[DUP1, SLOAD, CALLER, XOR, SWAP1, SSTORE])
    }
}
