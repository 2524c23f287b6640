//! Random networks of contracts that compute, branch, hash, call, cross chains, create and revert on a few
//! storage slots and balances which every transaction fights over.
//!
//! Every contract takes the same input: two numbers, an address and a chain id. Values come from small sets, so
//! keys often coincide and branches go both ways. A contract only calls later ones, so none can recurse.

use super::{
    asm::*,
    duel::{CHAINS, Duel, KEYED_SEEDS, call, declare, eagerly, user},
    themes::{SUMS, Theme, counting_down},
};
use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, U256};
use alloy_sol_types::SolCall;
use flotilla_engine::{Engine, Forecasts, Options, Stats};
use flotilla_machine::{IChains, Machine, Outcome, Overlay, proxy, proxy_of};
use flotilla_protocol::{Account, Chain, ChainIds, Key, Params, SYSTEM_ADDRESS, Value};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

pub const LEVELS: usize = 3;
const FRAMES: usize = 12;
const FRAME_TRANSACTIONS: usize = 48;
/// Programs scribble on memory below this offset, and build calls above it.
const CALL_AREA: u64 = 0x100;
const INPUT_BYTES: u64 = 4 + 4 * 32;

/// Plays one seed's network. `between_frames` may do anything to the parallel engine. With an odd seed, that has
/// only programs for single calls. A few forecast every call. Half draft ahead of their turns.
/// Some cut every function at its branches, and some keep evicting programs.
/// `watch` sees each transaction's result. With a theme, some frames start with no keys in memory.
pub fn play(
    (seed, theme): (u64, Option<Theme>),
    between_frames: impl Fn(&mut Engine),
    watch: impl Fn(&Outcome),
) -> Result<Stats, String> {
    let mut random = Random(StdRng::seed_from_u64(seed), theme);
    // Reruns are postponed only in frames with a time limit, and for senders who have no other transaction there.
    let (senders, cold_share) = if theme == Some(Theme::Reverts) { (16, 0.6) } else { (6, 0.1) };
    let mut machine = Machine::new();
    let forecasts = if [5, 9].contains(&(seed % 16)) { Forecasts::Always } else { Forecasts::IfNeeded };
    let mut duel = random.network(Duel::with_options(Options {
        use_whole_programs: seed.is_multiple_of(2),
        join_at_once: seed % 3 == 1,
        forecasts,
        library_bytes: if seed % 7 == 6 { 400 << 10 } else { eagerly().library_bytes },
        ..eagerly()
    }));
    duel.drafts_ahead = seed % 4 >= 2;
    duel.uses_keys = seed >= KEYED_SEEDS;
    for _ in 0..if theme.is_some() { 3 * FRAMES } else { FRAMES } {
        let code = proxy::code(CHAINS[2], user(3), ChainIds::TEST);
        duel.install(random.pick(&CHAINS[..2]), users_proxy(), &code, random.pick(&[0, 9, 9]));
        if theme.is_some() {
            random.reset_sums(&mut duel);
        }
        let sign = |_| duel.sign(user(random.0.random_range(0..senders)), random.transaction());
        let offer: Vec<_> = (0..FRAME_TRANSACTIONS).map(sign).collect();
        let (env, mut overlay) = (duel.env(), Overlay::new(&duel.state));
        for transaction in &offer {
            let outcome = machine.execute(&env, &overlay, transaction).unwrap();
            overlay.commit(&outcome.access);
            watch(&outcome);
        }
        if theme.is_some() && random.0.random_bool(cold_share) {
            duel.try_cold_frames(offer)?;
        } else {
            assert_eq!(duel.try_frame(&offer)?.left_out, []);
        }
        between_frames(&mut duel.parallel);
        if random.0.random_bool(0.3) {
            duel.next_slot();
        }
    }
    Ok(duel.parallel.stats())
}

fn contract(level: usize) -> Address {
    Address::repeat_byte(0x11 * (level as u8 + 1))
}

/// Coins often wait here.
fn users_proxy() -> Address {
    proxy_of(CHAINS[2], user(3), ChainIds::TEST)
}

pub fn argument(index: u64) -> Asm {
    asm().push(4 + 32 * index).ops(&[CALLDATALOAD])
}

pub fn constant(word: U256) -> Asm {
    asm().ops(&[PUSH32]).ops(&word.to_be_bytes::<32>())
}

pub struct Random(pub StdRng, pub Option<Theme>);

impl Random {
    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.0).unwrap()
    }

    fn network(&mut self, mut duel: Duel) -> Duel {
        for level in 0..LEVELS {
            let shared = self.contract(level);
            for chain in CHAINS {
                let code = if self.0.random_bool(0.85) { shared.clone() } else { self.contract(level) };
                duel.install(chain, contract(level), &code.0, self.pick(&[0, 4, 1_000_000, 1_000_000]));
                for remote in CHAINS.into_iter().filter(|remote| *remote != chain && self.0.random_bool(0.8))
                {
                    duel.install(
                        chain,
                        proxy_of(remote, contract(level), ChainIds::TEST),
                        &proxy::code(remote, contract(level), ChainIds::TEST),
                        0,
                    );
                }
            }
        }
        let leaf = Address::repeat_byte(0x99);
        let code = self.leaf();
        CHAINS.into_iter().for_each(|chain| duel.install(chain, leaf, &code.0, 0));
        // Users 3 to 5 may have delegated, to each other too, and any may have a standing declaration.
        for (chain, number) in CHAINS.into_iter().flat_map(|chain| (0..6).map(move |number| (chain, number)))
        {
            if number >= 3 && self.0.random_bool(0.5) {
                let rare = self.pick(&[user(5), user(0), Address::with_last_byte(4), SYSTEM_ADDRESS]);
                let delegate = if self.0.random_bool(0.8) { leaf } else { rare };
                let account = Key::Account(user(number));
                duel.install(chain, user(number), &[&[0xef, 1, 0], &delegate[..]].concat(), 10u128.pow(30));
                let delegated = Account { nonce: 0, ..duel.state.value(chain, &account).as_account() };
                duel.state.set(chain, account, Value::account(delegated));
            }
            let standing = Value::word(U256::from(self.pick(&[0, 0, 1, 2, 7])));
            duel.state.set(chain, Key::Storage(SYSTEM_ADDRESS, word(user(number))), standing);
        }
        duel
    }

    fn reset_sums(&mut self, duel: &mut Duel) {
        for (chain, level) in
            CHAINS.into_iter().flat_map(|chain| (0..LEVELS).map(move |level| (chain, level)))
        {
            for slot in SUMS {
                duel.state.set(
                    chain,
                    Key::Storage(contract(level), U256::from(slot)),
                    Value::word(self.first_sum()),
                );
            }
        }
    }

    fn transaction(&mut self) -> TxEip1559 {
        let home = self.pick(&CHAINS);
        let mut tx = match self.0.random_range(0..10) {
            0 => call(home, self.account(), Vec::new()),
            1 | 2 if self.0.random_bool(0.05) => {
                let standing = (0..self.0.random_range(0..3)).map(|_| self.chain_id()).collect();
                call(home, SYSTEM_ADDRESS, IChains::declareCall::new((standing,)).abi_encode())
            }
            1 | 2 => {
                let legs = (0..self.0.random_range(1..3)).map(|_| self.leg()).collect();
                call(home, SYSTEM_ADDRESS, IChains::runCall { legs }.abi_encode())
            }
            _ => call(home, contract(self.pick(&[0, 0, 0, 1, 2])), self.input()),
        };
        if tx.to.to() != Some(&SYSTEM_ADDRESS) {
            tx.value = U256::from(self.pick(&[0, 0, 0, 0, 1, 3]));
        }
        tx.access_list = declare(if self.0.random_bool(0.85) { &CHAINS } else { &CHAINS[2..] });
        if self.0.random_bool(0.1) {
            let storage_keys = vec![U256::from(self.pick(&[0, 1])).into()];
            tx.access_list.0.push(AccessListItem { address: contract(self.pick(&[0, 1])), storage_keys });
        }
        let gas_limit =
            if self.0.random_bool(0.15) { self.0.random_range(45_000..110_000) } else { tx.gas_limit };
        TxEip1559 { gas_limit, max_priority_fee_per_gas: self.pick(&[0, 2, 2, 100]), ..tx }
    }

    fn leg(&mut self) -> IChains::Leg {
        IChains::Leg {
            chainId: self.chain_id(),
            to: if self.0.random_bool(0.8) { contract(LEVELS - 1) } else { self.account() },
            value: U256::from(self.pick(&[0, 0, 2])),
            data: if self.0.random_bool(0.85) { self.input().into() } else { Default::default() },
        }
    }

    pub fn input(&mut self) -> Vec<u8> {
        let words = [self.number(), self.number(), word(self.account()), self.chain_id()];
        [0; 4].into_iter().chain(words.iter().flat_map(U256::to_be_bytes::<32>)).collect()
    }

    fn chain_id(&mut self) -> U256 {
        U256::from(
            if self.0.random_bool(0.98) { self.pick(&CHAINS) } else { Chain::new(9).unwrap() }
                .id(ChainIds::TEST),
        )
    }

    fn account(&mut self) -> Address {
        match self.0.random_range(0..12) {
            0 => Params::default().coinbase,
            1 => Address::with_last_byte(self.pick(&[4, 0x77])),
            2..5 => Address::from_word(U256::from(self.0.random::<u128>()).into()),
            5 => users_proxy(),
            _ => user(self.0.random_range(0..6)),
        }
    }

    fn number(&mut self) -> U256 {
        match self.0.random_range(0..10) {
            0 => U256::from_limbs(self.0.random()),
            1 => U256::MAX >> self.pick(&[0, 1, 96, 144, 248]),
            2 => U256::MAX << self.pick(&[3, 8, 112, 255]),
            3 => U256::from(self.pick(&[8, 30, 31, 32, 112, 255, 256])),
            _ => U256::from(self.0.random_range(0..4)),
        }
    }

    fn contract(&mut self, level: usize) -> Asm {
        let count = if self.1.is_some() { 2..5 } else { 3..8 };
        let body = (0..self.0.random_range(count)).fold(asm(), |body, _| {
            body.then(match self.1 {
                Some(theme) if self.0.random_bool(0.7) => self.themed(theme, level),
                Some(_) if level + 1 < LEVELS && self.0.random_bool(0.6) => self.call(level + 1),
                _ => self.statement(level, 1),
            })
        });
        body.push(self.pick(&[0, 32, 45, 96])).ops(&[PUSH0, RETURN])
    }

    /// Code for users to delegate to. Contracts pay users, so it makes no call.
    fn leaf(&mut self) -> Asm {
        let store = self.expression(2).then(self.slot()).ops(&[SSTORE]);
        self.condition().if_zero(store).push(self.pick(&[0, 32])).ops(&[PUSH0, RETURN])
    }

    pub fn statement(&mut self, level: usize, nesting: u8) -> Asm {
        let value = self.expression(3);
        match self.0.random_range(0..100) {
            0..25 => value.then(self.slot()).ops(&[SSTORE]),
            25..42 => value.then(self.offset()).ops(&[self.pick(&[MSTORE, MSTORE, MSTORE, MSTORE8])]),
            42 => {
                let owner = if self.0.random_bool(0.5) { argument(2) } else { asm().ops(&[CALLER]) };
                asm()
                    .push(self.pick(&[0, 7, 70]))
                    .then(self.offset())
                    .then(self.offset())
                    .then(owner)
                    .ops(&[EXTCODECOPY])
            }
            43..46 => {
                let copy = self.pick(&[CALLDATACOPY, MCOPY, CODECOPY]);
                asm().push(self.pick(&[7, 32, 70])).then(self.offset()).then(self.offset()).ops(&[copy])
            }
            46..50 => value.then(self.slot()).ops(&[TSTORE]),
            50..57 => value.push(self.pick(&[0, 40])).then(self.offset()).ops(&[LOG1]),
            57..65 if nesting > 0 => self.condition().if_zero(self.statement(level, nesting - 1)),
            65 if self.0.random_bool(0.5) => {
                self.condition().if_zero(asm().push(self.pick(&[1_023, 1_024, 9_000])).ops(&[PUSH0, REVERT]))
            }
            65..70 => self.condition().if_zero(value.finish(REVERT)),
            70 => self.condition().if_zero(asm().ops(&[
                PUSH0,
                PUSH0,
                PUSH0,
                self.pick(&[CREATE, INVALID]),
                POP,
            ])),
            71 => self.condition().if_zero(argument(2).ops(&[self.pick(&[SELFDESTRUCT, INVALID, INVALID])])),
            // A loop whose count depends on the state.
            72 | 73 if nesting > 0 => {
                value.push(3).ops(&[AND]).push(1).ops(&[ADD]).then(counting_down(self.statement(level, 0)))
            }
            // A precompile, perhaps with too little gas.
            74 | 75 => {
                let call = asm().push(32).then(self.offset()).push(self.pick(&[32, 128])).then(self.offset());
                let gas =
                    if self.0.random_bool(0.8) { asm().ops(&[GAS]) } else { value.push(0xfff).ops(&[AND]) };
                call.push(self.pick(&[1, 2, 4, 6]))
                    .then(gas)
                    .ops(&[STATICCALL])
                    .then(self.offset())
                    .ops(&[MSTORE])
            }
            // `remoteOf(CALLER)`, or `proxyOf` it.
            76 | 77 if level > 0 => {
                let (selector, first) = match self.0.random_bool(0.5) {
                    true => (IChains::remoteOfCall::SELECTOR, asm().ops(&[CALLER])),
                    false => (IChains::proxyOfCall::SELECTOR, argument(3)),
                };
                let selector =
                    asm().push(u32::from_be_bytes(selector).into()).push(CALL_AREA - 28).ops(&[MSTORE]);
                let input = selector
                    .then(first)
                    .push(CALL_AREA + 4)
                    .ops(&[MSTORE, CALLER])
                    .push(CALL_AREA + 36)
                    .ops(&[MSTORE]);
                let call = input
                    .push(64)
                    .push(0)
                    .push(self.pick(&[36, 68, 68]))
                    .push(CALL_AREA)
                    .address(SYSTEM_ADDRESS);
                self.condition().if_zero(call.ops(&[GAS, STATICCALL, POP]))
            }
            72..80 => {
                let payment = asm().ops(&[PUSH0; 4]).then(value).push(3).ops(&[AND]).then(argument(2));
                payment.ops(&[self.pick(&[PUSH0, GAS]), CALL]).then(self.offset()).ops(&[MSTORE])
            }
            _ if level + 1 < LEVELS => self.call(level + 1),
            _ => value.then(self.offset()).ops(&[MSTORE]),
        }
    }

    /// Calls the next contract with a computed first argument, and keeps its status and output in memory.
    pub fn call(&mut self, level: usize) -> Asm {
        let input_at = CALL_AREA + 4 + 4 * 32;
        let mut code = asm().push(INPUT_BYTES).ops(&[PUSH0]).push(input_at).ops(&[CALLDATACOPY]);
        code = code.then(self.expression(2)).push(input_at + 4).ops(&[MSTORE]);
        let (to, start, len) = match self.0.random_range(0..10) {
            0..4 => (contract(level), input_at, INPUT_BYTES),
            4 => (proxy_of(self.pick(&CHAINS), contract(level), ChainIds::TEST), input_at, INPUT_BYTES),
            _ => {
                let selectors = [
                    IChains::callOnCall::SELECTOR,
                    IChains::callOnCall::SELECTOR,
                    IChains::readOnCall::SELECTOR,
                ];
                code = code
                    .push(u32::from_be_bytes(self.pick(&selectors)).into())
                    .push(CALL_AREA - 28)
                    .ops(&[MSTORE]);
                let target =
                    if self.0.random_bool(0.85) { asm().address(contract(level)) } else { argument(2) };
                let head = [argument(3), target, asm().push(96), asm().push(INPUT_BYTES)];
                for (offset, word) in (CALL_AREA + 4..).step_by(32).zip(head) {
                    code = code.then(word).push(offset).ops(&[MSTORE]);
                }
                (SYSTEM_ADDRESS, CALL_AREA, 4 + 4 * 32 + INPUT_BYTES)
            }
        };
        let op = self.pick(&[CALL, CALL, CALL, CALL, CALL, CALL, STATICCALL, DELEGATECALL]);
        code = code.push(self.pick(&[0, 32, 96])).then(self.offset()).push(len).push(start);
        if op == CALL {
            code = if self.0.random_bool(0.2) {
                code.then(self.expression(1)).push(1).ops(&[AND])
            } else {
                code.push(0)
            };
        }
        let gas = if self.0.random_bool(0.8) {
            asm().ops(&[GAS])
        } else {
            asm().push(self.pick(&[9_000, 30_000, 80_000]))
        };
        code.address(to).then(gas).ops(&[op]).then(self.offset()).ops(&[MSTORE])
    }

    fn slot(&mut self) -> Asm {
        match self.0.random_range(0..8) {
            0 => self.expression(1).push(1).ops(&[AND]),
            1 => asm().ops(&[CALLER]),
            2 => argument(2),
            _ => asm().push(self.0.random_range(0..3)),
        }
    }

    fn offset(&mut self) -> Asm {
        if self.0.random_bool(0.04) {
            self.expression(1).push(32).ops(&[AND])
        } else {
            asm().push(self.pick(&[0, 0, 4, 32, 45, 64]))
        }
    }

    /// Zero about a quarter of the time.
    pub fn condition(&mut self) -> Asm {
        if self.0.random_bool(0.15) {
            return self.expression(1).then(self.expression(0)).ops(&[LT, ISZERO]);
        }
        self.expression(2).push(self.pick(&[1, 3, 7])).ops(&[AND])
    }

    fn expression(&mut self, depth: u8) -> Asm {
        const BINARY: &[u8] = &[
            ADD, ADD, ADD, SUB, MUL, DIV, SDIV, MOD, SMOD, SIGNEXTEND, LT, GT, SLT, SGT, EQ, AND, AND, OR,
            OR, XOR, BYTE, SHL, SHR, SAR,
        ];
        const CONTEXT: &[u8] = &[
            GAS,
            CALLER,
            ORIGIN,
            ADDRESS,
            CALLVALUE,
            SELFBALANCE,
            CHAINID,
            GASPRICE,
            TIMESTAMP,
            NUMBER,
            DIFFICULTY,
            MSIZE,
            RETURNDATASIZE,
        ];
        let Some(depth) = depth.checked_sub(1) else {
            return match self.0.random_range(0..12) {
                0..4 => asm().load(self.0.random_range(0..3)),
                4..6 => argument(self.0.random_range(0..2)),
                6..8 => asm().push(self.pick(&[0, 4, 20, 32, 64])).ops(&[MLOAD]),
                8 => asm().ops(&[self.pick(CONTEXT)]),
                _ => constant(self.number()),
            };
        };
        let operand = self.expression(depth);
        match self.0.random_range(0..40) {
            0..14 => operand.then(self.expression(depth)).ops(&[self.pick(BINARY)]),
            14..17 => operand.then(constant(self.number())).ops(&[self.pick(BINARY)]),
            17..20 => constant(self.number()).then(operand).ops(&[self.pick(BINARY)]),
            20..23 => operand.ops(&[self.pick(&[ISZERO, ISZERO, NOT, CLZ])]),
            23 => {
                operand.then(self.expression(0)).then(self.expression(0)).ops(&[self.pick(&[ADDMOD, MULMOD])])
            }
            24 => self.expression(0).push(1).ops(&[AND]).then(operand).ops(&[EXP]),
            25..28 => self.slot().ops(&[self.pick(&[SLOAD, SLOAD, TLOAD])]),
            28 | 29 => asm().push(self.pick(&[20, 64])).then(self.offset()).ops(&[KECCAK256]),
            30 => argument(2).ops(&[self.pick(&[BALANCE, BALANCE, EXTCODESIZE, EXTCODEHASH])]),
            // A branch whose arms meet again.
            31..35 => {
                operand.then(self.expression(0)).if_zero(constant(self.number()).ops(&[self.pick(BINARY)]))
            }
            // The usual check of a product for overflow.
            35 => operand.then(self.expression(0)).ops(&[DUP1, DUP3, DUP2, MUL, DIV, SWAP1, POP, EQ]),
            36 if self.0.random_bool(0.2) => operand.ops(&[NUMBER, SUB, BLOCKHASH]),
            _ => operand,
        }
    }
}
