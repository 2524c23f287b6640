//! The transactions that put most into a record for their gas, one kind for each thing that a record holds.
//!
//! Each contract runs until its gas is nearly gone. The first word of its input seeds data that does not compress.

use super::asm::*;
use alloy_consensus::TxEip1559;
use alloy_eips::eip2930::AccessListItem;
use alloy_primitives::{Address, B256, U256, keccak256};
use flotilla_protocol::{Chain, ChainIds, MAX_TX_BYTES, SYSTEM_ADDRESS};
use rand::{Rng, RngExt};

/// Each returns as many bytes as it is given, but other ones, since a part stores a repeated word once.
const SHORT_ANSWER: Address = Address::repeat_byte(0xe0);
const LONG_ANSWER: Address = Address::repeat_byte(0xe2);
/// Reads the same hundred slots, which are warm after its first call.
const READER: Address = Address::repeat_byte(0xe1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Output,
    RevertData,
    LogData,
    LoggedZeros,
    Topics,
    ShortCrossings,
    LongCrossings,
    FarReads,
    Reads,
    Writes,
    Code,
    Calldata,
    AccessList,
}

use Kind::*;

pub const KINDS: [Kind; 13] = [
    Output,
    RevertData,
    LogData,
    LoggedZeros,
    Topics,
    ShortCrossings,
    LongCrossings,
    FarReads,
    Reads,
    Writes,
    Code,
    Calldata,
    AccessList,
];

/// What every chain must hold. Crossings go to `far`.
pub fn contracts(far: Chain) -> Vec<(Address, Vec<u8>)> {
    let answer = |bytes| {
        asm().ops(&[PUSH0, CALLDATALOAD, NOT]).then(fill(0, bytes)).push(bytes).ops(&[PUSH0, RETURN]).0
    };
    let reader = (0..100).fold(asm(), |code, slot| code.load(slot).ops(&[POP]));
    let kinds = KINDS.map(|kind| (kind.address(), kind.code(far).0));
    [(SHORT_ANSWER, answer(128)), (LONG_ANSWER, answer(1_024)), (READER, reader.0)]
        .into_iter()
        .chain(kinds)
        .collect()
}

impl Kind {
    fn address(self) -> Address {
        Address::repeat_byte(0xd0 + self as u8)
    }

    /// Sets the target and the data of a transaction that has at least a million gas.
    pub fn shape(self, tx: TxEip1559, far: Chain, rng: &mut impl Rng) -> TxEip1559 {
        let room = (MAX_TX_BYTES - 1_000) as u64;
        let words = if self == Calldata { room.min(tx.gas_limit / 42) / 32 } else { 1 };
        let keys = if self == AccessList { (room / 33).min(tx.gas_limit / 2_000) } else { 0 };
        let mut random = |count| Vec::from_iter((0..count).map(|_| B256::new(rng.random())));
        let access_list = Into::into(vec![
            AccessListItem {
                address: SYSTEM_ADDRESS,
                storage_keys: vec![U256::from(far.id(ChainIds::TEST)).into()],
            },
            AccessListItem { address: self.address(), storage_keys: random(keys) },
        ]);
        TxEip1559 { to: self.address().into(), input: random(words).concat().into(), access_list, ..tx }
    }

    fn code(self, far: Chain) -> Asm {
        let grow = || next().ops(&[DUP1, MSIZE, MSTORE]);
        let log = || asm().push(30_016).ops(&[PUSH0, LOG0]);
        let seeded = asm().ops(&[PUSH0, CALLDATALOAD]);
        seeded.then(match self {
            Output => until_gas(1_000, grow()).ops(&[MSIZE, PUSH0, RETURN]),
            RevertData => until_gas(1_000, grow()).ops(&[MSIZE, PUSH0, REVERT]),
            LogData => until_gas(330_000, fill(0, 30_016).then(log())),
            LoggedZeros => until_gas(250_000, log()),
            Topics => {
                let topics = (0..4).fold(asm(), |code, _| code.ops(&[DUP1]).then(next()));
                until_gas(3_000, topics.ops(&[DUP1, SWAP5, POP, PUSH0, PUSH0, LOG4]))
            }
            ShortCrossings => crossings(far, SHORT_ANSWER, 128),
            LongCrossings => crossings(far, LONG_ANSWER, 1_024),
            FarReads => crossings(far, READER, 32),
            Reads => until_gas(3_000, next().ops(&[DUP1, SLOAD, POP])),
            Writes => until_gas(25_000, next().ops(&[DUP1, DUP1, SSTORE])),
            Code => {
                let contents = asm().ops(&[ADDRESS]).then(fill(32, 4_096 - 32));
                let init = contents.push(4_096).ops(&[PUSH0, RETURN]);
                until_gas(900_000, asm().create(0, &init).ops(&[POP]))
            }
            Calldata | AccessList => asm(),
        })
    }
}

/// Replaces the word on the stack with the next of a pseudo-random series.
fn next() -> Asm {
    let mut factor = keccak256("factor");
    factor[31] = 5;
    asm().ops(&[PUSH32]).ops(factor.as_slice()).ops(&[MUL, PUSH1, 1, ADD])
}

/// Repeats `body` for as long as it pushes other than zero.
fn repeat(body: Asm) -> Asm {
    let back = body.0.len() as u64 + 10;
    asm().ops(&[JUMPDEST]).then(body).push(back).ops(&[PC, SUB, JUMPI])
}

fn until_gas(left: u64, body: Asm) -> Asm {
    repeat(body.push(left).ops(&[GAS, GT]))
}

/// Fills whole words of memory from the series.
fn fill(start: u64, bytes: u64) -> Asm {
    let store = asm().push(32).ops(&[SWAP1, SUB, SWAP1]).then(next()).ops(&[DUP1, DUP3, MSTORE, SWAP1]);
    asm().push(start + bytes).then(repeat(store.ops(&[DUP1]).push(start).ops(&[LT]))).ops(&[POP])
}

fn crossings(far: Chain, to: Address, bytes: u64) -> Asm {
    // The assembler puts a call's input after the first word of memory. Its data follows a selector and four words.
    let first = asm().call(SYSTEM_ADDRESS, &read_on(far, to, &vec![0; bytes as usize])).ops(&[POP]);
    let arguments = fill(32 + 132, bytes).ops(&[PUSH0, PUSH0]).push(132 + bytes).push(32);
    first.then(until_gas(60_000, arguments.address(SYSTEM_ADDRESS).ops(&[GAS, STATICCALL, POP])))
}
