//! A small assembler for test contracts.

use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::SolCall;
use flotilla_machine::IChains;
use flotilla_protocol::{Chain, ChainIds, SYSTEM_ADDRESS};
pub use revm::bytecode::opcode::*;

/// Calls use memory from here up, leaving the first word to the program.
const SCRATCH: u64 = 32;

#[derive(Clone, Debug, Default)]
pub struct Asm(pub Vec<u8>);

pub fn asm() -> Asm {
    Asm::default()
}

pub fn word(address: Address) -> U256 {
    address.into_word().into()
}

pub fn call_on(chain: Chain, to: Address, data: &[u8]) -> Vec<u8> {
    IChains::callOnCall {
        chainId: U256::from(chain.id(ChainIds::TEST)),
        to,
        data: Bytes::copy_from_slice(data),
    }
    .abi_encode()
}

pub fn read_on(chain: Chain, to: Address, data: &[u8]) -> Vec<u8> {
    IChains::readOnCall {
        chainId: U256::from(chain.id(ChainIds::TEST)),
        to,
        data: Bytes::copy_from_slice(data),
    }
    .abi_encode()
}

pub fn open(chain: Chain, target: Address) -> Vec<u8> {
    IChains::openCall { chainId: U256::from(chain.id(ChainIds::TEST)), target }.abi_encode()
}

pub fn remote_of(proxy: Address) -> Vec<u8> {
    IChains::remoteOfCall { proxy }.abi_encode()
}

pub fn run(legs: &[(Chain, Address, u64, &[u8])]) -> Vec<u8> {
    let leg = |&(chain, to, value, data): &(Chain, Address, u64, &[u8])| IChains::Leg {
        chainId: U256::from(chain.id(ChainIds::TEST)),
        to,
        value: U256::from(value),
        data: Bytes::copy_from_slice(data),
    };
    IChains::runCall { legs: legs.iter().map(leg).collect() }.abi_encode()
}

impl Asm {
    pub fn ops(mut self, ops: &[u8]) -> Self {
        self.0.extend(ops);
        self
    }

    pub fn then(self, more: Asm) -> Self {
        self.ops(&more.0)
    }

    pub fn push(self, value: u64) -> Self {
        self.ops(&[PUSH8]).ops(&value.to_be_bytes())
    }

    pub fn address(self, address: Address) -> Self {
        self.ops(&[PUSH20]).ops(address.as_slice())
    }

    /// Pops a word into storage.
    pub fn save(self, slot: u64) -> Self {
        self.push(slot).ops(&[SSTORE])
    }

    pub fn set(self, slot: u64, value: u64) -> Self {
        self.push(value).save(slot)
    }

    pub fn load(self, slot: u64) -> Self {
        self.push(slot).ops(&[SLOAD])
    }

    pub fn log(self, topic: u64) -> Self {
        self.push(topic).ops(&[PUSH0, PUSH0, LOG1])
    }

    /// Pops a word and ends with it, by RETURN or REVERT.
    pub fn finish(self, op: u8) -> Self {
        self.ops(&[PUSH0, MSTORE]).push(32).ops(&[PUSH0, op])
    }

    pub fn revert(self) -> Self {
        self.ops(&[PUSH0, PUSH0, REVERT])
    }

    /// Pops a word, and runs `body` if it is zero.
    pub fn if_zero(self, body: Asm) -> Self {
        self.push(body.0.len() as u64 + 3).ops(&[PC, ADD, JUMPI]).then(body).ops(&[JUMPDEST])
    }

    /// Pushes the length and offset of a copy of `data`.
    fn data(mut self, data: &[u8]) -> Self {
        for (offset, chunk) in (SCRATCH..).step_by(32).zip(data.chunks(32)) {
            self = self.ops(&[PUSH32]).ops(chunk).ops(&[0; 32][chunk.len()..]).push(offset).ops(&[MSTORE]);
        }
        self.push(data.len() as u64).push(SCRATCH)
    }

    /// Any kind of call, to an address and with gas that the given code pushes. Pushes its success.
    pub fn invoke(self, op: u8, to_and_gas: Asm, value: u64, data: &[u8]) -> Self {
        let arguments = self.ops(&[PUSH0, PUSH0]).data(data);
        let arguments = if matches!(op, CALL | CALLCODE) { arguments.push(value) } else { arguments };
        arguments.then(to_and_gas).ops(&[op])
    }

    pub fn call_as(self, op: u8, to: Address, value: u64, data: &[u8]) -> Self {
        self.invoke(op, asm().address(to).ops(&[GAS]), value, data)
    }

    pub fn call(self, to: Address, data: &[u8]) -> Self {
        self.call_as(CALL, to, 0, data)
    }

    pub fn call_on(self, chain: Chain, to: Address) -> Self {
        self.call(SYSTEM_ADDRESS, &call_on(chain, to, &[]))
    }

    /// Pushes the new contract's address.
    pub fn create(self, value: u64, init_code: &Asm) -> Self {
        self.data(&init_code.0).push(value).ops(&[CREATE])
    }

    /// Pushes the length and offset of a copy of the last call's output.
    pub fn output(self) -> Self {
        self.ops(&[RETURNDATASIZE, PUSH0]).push(SCRATCH).ops(&[RETURNDATACOPY, RETURNDATASIZE]).push(SCRATCH)
    }

    /// Pops a call's success, and returns or reverts as it did.
    pub fn pass_on(self) -> Self {
        self.if_zero(asm().output().ops(&[REVERT])).output().ops(&[RETURN])
    }

    /// Init code that deploys this.
    pub fn deployer(&self) -> Asm {
        asm().data(&self.0).ops(&[RETURN])
    }
}
