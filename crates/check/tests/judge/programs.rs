//! Random multi-chain programs. Each folds all that it observes into one word, which it stores, logs and returns.

use crate::network::{CHAINS, IChains, SIGNERS, Signer, chain, proxy_of};
use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::SolCall;
use flotilla_protocol::{Chain, ChainIds, HISTORY_ADDRESS, Params, SYSTEM_ADDRESS};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};
use revm::bytecode::opcode::*;

pub const CONTRACTS: u8 = 8;
/// Memory holds the folded word, the next word to fold, and from here on call data.
const BUFFER: usize = 64;

/// The same addresses hold different code on each chain.
pub fn contract(index: u8) -> Address {
    Address::repeat_byte(0xc0 + index)
}

#[derive(Default)]
pub struct Code(pub Vec<u8>);

impl Code {
    pub fn ops(&mut self, ops: &[u8]) -> &mut Self {
        self.0.extend(ops);
        self
    }

    pub fn push(&mut self, bytes: &[u8]) -> &mut Self {
        self.ops(&[PUSH0 + bytes.len() as u8]).ops(bytes)
    }

    pub fn number(&mut self, number: usize) -> &mut Self {
        self.push(&(number as u32).to_be_bytes())
    }

    fn fold(&mut self) -> &mut Self {
        self.number(32).ops(&[MSTORE]).number(64).ops(&[PUSH0, KECCAK256, PUSH0, MSTORE])
    }

    fn buffer(&mut self, data: &[u8]) -> &mut Self {
        for (index, word) in
            data.chunks(32).enumerate().filter(|(_, word)| word.iter().any(|byte| *byte != 0))
        {
            self.push(&[word, &[0; 32][word.len()..]].concat()).number(BUFFER + 32 * index).ops(&[MSTORE]);
        }
        self
    }

    /// Takes a call's success flag, and folds it and the return data. If `bubble`, a failure is passed on.
    fn observe_result(&mut self, bubble: bool) {
        self.ops(&[RETURNDATASIZE, PUSH0]).number(BUFFER).ops(&[RETURNDATACOPY]);
        if bubble {
            let after = self.0.len() + 14;
            self.ops(&[DUP1])
                .number(after)
                .ops(&[JUMPI, RETURNDATASIZE])
                .number(BUFFER)
                .ops(&[REVERT, JUMPDEST]);
        }
        self.fold().ops(&[RETURNDATASIZE]).number(BUFFER).ops(&[KECCAK256]).fold();
        self.number(2048).ops(&[CALLDATASIZE]).number(BUFFER).ops(&[CALLDATACOPY]);
    }
}

pub struct Dice(pub StdRng);

impl Dice {
    pub fn below(&mut self, limit: usize) -> usize {
        self.0.random_range(0..limit)
    }

    pub fn one_in(&mut self, odds: usize) -> bool {
        self.below(odds) == 0
    }

    pub fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(&mut self.0).unwrap()
    }

    pub fn chain(&mut self) -> Chain {
        chain(1 + self.below(CHAINS.into()) as u8)
    }

    pub fn chain_id(&mut self) -> U256 {
        let unknown = [U256::ZERO, U256::from(ChainIds::TEST.base + 1 + u64::from(CHAINS)), U256::MAX];
        if self.one_in(25) { self.pick(&unknown) } else { U256::from(self.chain().id(ChainIds::TEST)) }
    }

    pub fn contract(&mut self) -> Address {
        contract(self.below(CONTRACTS.into()) as u8)
    }

    pub fn address(&mut self) -> Address {
        match self.below(20) {
            0..10 => self.contract(),
            10..14 => proxy_of(self.chain(), self.contract(), ChainIds::TEST),
            14 => proxy_of(self.chain(), Signer(self.below(SIGNERS) as u8).address(), ChainIds::TEST),
            15 | 16 => Signer(self.below(SIGNERS) as u8).address(),
            17 => SYSTEM_ADDRESS,
            18 => self.pick(&[
                Address::with_last_byte(4),
                Address::with_last_byte(6),
                Params::default().coinbase,
                HISTORY_ADDRESS,
            ]),
            _ => Address::left_padding_from(&[0xe0, self.below(200) as u8]),
        }
    }

    pub fn value(&mut self) -> U256 {
        match self.below(20) {
            0..15 => U256::ZERO,
            15..19 => U256::from(1 + self.below(1000)),
            _ => U256::MAX >> 8,
        }
    }

    pub fn input_for(&mut self, target: Address) -> Bytes {
        match self.below(16) {
            _ if target == SYSTEM_ADDRESS => self.system_input(),
            1.. if target == HISTORY_ADDRESS => U256::from(self.below(2)).to_be_bytes_vec().into(),
            1..4 => Bytes::new(),
            0 => vec![0; 1000 + self.below(400)].into(),
            _ => vec![7; self.below(40)].into(),
        }
    }

    pub fn legs(&mut self) -> Vec<u8> {
        let count = self.below(5);
        let leg = |_| {
            let to = self.address();
            IChains::Leg { chainId: self.chain_id(), to, value: self.value(), data: self.input_for(to) }
        };
        let input = IChains::runCall { legs: (0..count).map(leg).collect() }.abi_encode();
        self.damage(input)
    }

    fn system_input(&mut self) -> Bytes {
        let (id, to) = (self.chain_id(), self.address());
        let input = match self.below(22) {
            0..10 => IChains::callOnCall::new((id, to, self.input_for(to))).abi_encode(),
            10..13 => IChains::readOnCall::new((id, to, self.input_for(to))).abi_encode(),
            13..16 => IChains::openCall::new((id, to)).abi_encode(),
            16 => IChains::proxyOfCall::new((id, to)).abi_encode(),
            17 | 18 => IChains::remoteOfCall::new((to,)).abi_encode(),
            19 => IChains::runCall { legs: Vec::new() }.abi_encode(),
            _ => IChains::declareCall::new((vec![id, self.chain_id()],)).abi_encode(),
        };
        self.damage(input).into()
    }

    fn damage(&mut self, mut input: Vec<u8>) -> Vec<u8> {
        let (length, word) = (input.len(), 4 + 32 * self.below(input.len() / 32));
        match self.below(40) {
            0 => input.truncate(length.saturating_sub(self.below(40))),
            1 => input.push(1),
            2 => input[word + 31] = self.pick(&[0, 1, 32, 64, 96]),
            3 => input[self.below(length)] ^= 1,
            _ => {}
        }
        input
    }

    pub fn program(&mut self, may_create: bool) -> Bytes {
        let mut code = Code::default();
        for _ in 0..self.below(8) {
            let slot = self.below(3);
            match self.below(20) {
                0 | 1 => {
                    code.ops(&[PUSH0, MLOAD]).number(slot).ops(&[self.pick(&[SSTORE, SSTORE, TSTORE])]);
                }
                2 => _ = code.number(self.below(2)).number(slot).ops(&[SSTORE]),
                3..6 => _ = code.number(slot).ops(&[self.pick(&[SLOAD, SLOAD, TLOAD])]).fold(),
                6 => _ = code.ops(&[PUSH0, MLOAD]).number(32).ops(&[PUSH0, LOG1]),
                7..10 => self.observe_environment(&mut code),
                10 if may_create => {
                    let init = self.program(false);
                    code.buffer(&init).number(slot).number(init.len()).number(BUFFER).number(self.below(2));
                    code.ops(&[self.pick(&[CREATE, CREATE2])]).observe_result(false);
                }
                11 => Self::observe_sender(&mut code),
                12 if self.one_in(2) => self.sweep(&mut code),
                _ => self.call(&mut code),
            }
        }
        let size = if self.one_in(6) { self.pick(&[1023, 1024, 1100, 4000, 20_000]) } else { 32 };
        match self.below(24) {
            0 => code.ops(&[INVALID]),
            1 => code.push(self.address().as_slice()).ops(&[self.pick(&[SELFDESTRUCT, STOP])]),
            2 => code.ops(&[ADDRESS, SELFDESTRUCT]),
            3..6 => code.number(size).ops(&[PUSH0, REVERT]),
            _ => code.number(size).ops(&[PUSH0, RETURN]),
        };
        code.0.into()
    }

    fn observe_environment(&mut self, code: &mut Code) {
        for op in [ORIGIN, CALLER, CALLVALUE, CHAINID, SELFBALANCE, GAS, CALLDATASIZE] {
            code.ops(&[op]).fold();
        }
        let block = [NUMBER, TIMESTAMP, DIFFICULTY, COINBASE, BASEFEE, GASLIMIT, GASPRICE, BLOBBASEFEE];
        code.ops(&[self.pick(&block)]).fold();
        code.number(self.below(4)).ops(&[self.pick(&[BLOCKHASH, BLOCKHASH, BLOBHASH])]).fold();
        code.push(self.address().as_slice()).ops(&[self.pick(&[BALANCE, EXTCODEHASH, EXTCODESIZE])]).fold();
    }

    /// Asks `remoteOf` about its caller.
    fn observe_sender(code: &mut Code) {
        code.buffer(&IChains::remoteOfCall::SELECTOR)
            .ops(&[CALLER])
            .number(BUFFER + 4)
            .ops(&[MSTORE, PUSH0, PUSH0]);
        code.number(36)
            .number(BUFFER)
            .push(SYSTEM_ADDRESS.as_slice())
            .ops(&[GAS, STATICCALL])
            .observe_result(false);
    }

    /// Pays a proxy, which may not be open, then opens it and makes an empty call to it.
    fn sweep(&mut self, code: &mut Code) {
        let (chain, target) = (self.chain(), self.address());
        let proxy = proxy_of(chain, target, ChainIds::TEST);
        let open = IChains::openCall::new((U256::from(chain.id(ChainIds::TEST)), target)).abi_encode();
        let last_gas = self.pick(&[14_000, 38_000, 200_000, 200_000]) + self.below(4_000);
        for (to, value, input, gas) in
            [(proxy, 3, &[][..], 0), (SYSTEM_ADDRESS, 0, &open, 30_000), (proxy, 0, &[], last_gas)]
        {
            code.buffer(input).ops(&[PUSH0, PUSH0]).number(input.len()).number(BUFFER).number(value);
            code.push(to.as_slice()).number(gas).ops(&[CALL]).observe_result(false);
        }
    }

    fn call(&mut self, code: &mut Code) {
        let target = if self.one_in(2) { SYSTEM_ADDRESS } else { self.address() };
        let input = self.input_for(target);
        let op =
            if self.one_in(4) { self.pick(&[STATICCALL, STATICCALL, DELEGATECALL, CALLCODE]) } else { CALL };
        code.buffer(&input).number(32).number(32).number(input.len()).number(BUFFER);
        if op == CALL || op == CALLCODE {
            code.push(&self.value().to_be_bytes::<32>());
        }
        if self.one_in(8) {
            code.ops(&[CALLER])
        } else {
            code.push(target.as_slice())
        };
        let ceiling = self.pick(&[6_000, 40_000, 100_000, 400_000, 400_000, 2_000_000]);
        code.number(self.below(ceiling)).ops(&[op]).observe_result(self.one_in(4));
    }
}
