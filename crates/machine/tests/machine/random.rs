//! Random networks of contracts that call each other across chains.
//!
//! A contract picks one of its bodies by the size of its input, and passes on an input one byte longer, so
//! calls can re-enter but cannot recurse for ever. It mixes everything that it observes into one word, which
//! it stores, logs and returns: any difference in gas, warmth, sender or rollback shows in the result.

use crate::{asm::*, network::*};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, U256};
use flotilla_machine::{proxy, proxy_of};
use flotilla_protocol::{Chain, ChainIds, Key, SYSTEM_ADDRESS, Value};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};

pub const CONTRACTS: [Address; 3] = [X, Y, Z];
const LEVELS: usize = 5;

pub struct Generator {
    pub rng: StdRng,
    chains: &'static [Chain],
}

impl Generator {
    /// With one chain, programs never use the system contract.
    pub fn new(seed: u64, chains: &'static [Chain]) -> Self {
        Self { rng: StdRng::seed_from_u64(seed), chains }
    }

    pub fn pick<T: Copy>(&mut self, items: &[T]) -> T {
        *items.choose(&mut self.rng).unwrap()
    }

    pub fn network(&mut self) -> Network {
        let mut network = Network::new();
        for &chain in self.chains {
            for address in CONTRACTS {
                network.deploy(chain, address, self.contract());
                network.fund(chain, address, self.pick(&[0, 5, 1_000, 1_000]));
                for slot in 0..2 {
                    network.state.set(chain, Key::Storage(address, U256::from(slot)), Value::word(U256::ONE));
                }
                let (remote, target) = (self.pick(self.chains), self.pick(&CONTRACTS));
                if remote != chain {
                    network.deploy(
                        chain,
                        proxy_of(remote, target, ChainIds::TEST),
                        asm().ops(&proxy::code(remote, target, ChainIds::TEST)),
                    );
                    let waiting = proxy_of(remote, USER, ChainIds::TEST);
                    network.deploy(chain, waiting, asm().ops(&proxy::code(remote, USER, ChainIds::TEST)));
                    network.fund(chain, waiting, 9);
                }
            }
        }
        network
    }

    pub fn transaction(&mut self, network: &Network) -> TxEip1559 {
        let home = self.pick(self.chains);
        let declared = if self.rng.random_bool(0.85) { self.chains } else { &self.chains[1..] };
        let tx = if self.chains.len() > 1 && self.rng.random_bool(0.3) {
            let count = self.rng.random_range(0..4);
            let legs = Vec::from_iter(
                (0..count).map(|_| (self.pick(self.chains), self.target(), self.value(), &[0][..])),
            );
            network.tx(home, SYSTEM_ADDRESS, &run(&legs), declared)
        } else {
            TxEip1559 {
                value: U256::from(self.value()),
                ..network.tx(home, self.pick(&CONTRACTS), &[], declared)
            }
        };
        let gas_limit =
            if self.rng.random_bool(0.25) { self.rng.random_range(50_000..400_000) } else { 8_000_000 };
        TxEip1559 { gas_limit, ..tx }
    }

    fn contract(&mut self) -> Asm {
        (0..LEVELS).fold(asm(), |code, level| {
            code.push(level as u64).ops(&[CALLDATASIZE, SUB]).if_zero(self.body(level))
        })
    }

    fn body(&mut self, level: usize) -> Asm {
        let steps = self.rng.random_range(2..7);
        let body = (0..steps).fold(asm(), |body, _| {
            let calls = level + 1 < LEVELS && self.rng.random_bool(0.5);
            body.then(if calls { self.call(&vec![0; level + 1]) } else { self.step() })
        });
        match self.rng.random_range(0..40) {
            0..7 if level > 0 => body.then(mixed()).finish(REVERT),
            7 => body.ops(&[INVALID]),
            8 => body.address(self.target()).ops(&[SELFDESTRUCT]),
            9 => body.push(1_500).ops(&[PUSH0, RETURN]),
            10 | 11 => body.revert(),
            _ => body.then(mixed()).finish(RETURN),
        }
    }

    fn step(&mut self) -> Asm {
        let slot = self.rng.random_range(0..3);
        match self.rng.random_range(0..16) {
            0 | 1 => mixed().save(slot),
            2 => asm().set(slot, self.pick(&[0, 0, 1])),
            3..6 => mix(asm().load(slot)),
            6 => mixed().push(slot).ops(&[TSTORE]),
            7 => mix(asm().push(slot).ops(&[TLOAD])),
            8 => mixed().ops(&[PUSH0, PUSH0, LOG1]),
            9 | 10 => {
                mix(asm().address(self.target()).ops(&[self.pick(&[BALANCE, EXTCODEHASH, EXTCODESIZE])]))
            }
            11 => {
                let heir = asm().address(self.target()).ops(&[SELFDESTRUCT]);
                let endings = [heir.deployer(), heir, asm().revert()];
                let init_code = asm().set(0, 1).then(endings[self.rng.random_range(0..3)].clone());
                mix(asm().create(self.value(), &init_code))
            }
            _ => mix(asm().ops(&[self.pick(&[
                GAS,
                GAS,
                CALLER,
                ORIGIN,
                CALLVALUE,
                SELFBALANCE,
                CHAINID,
                GASPRICE,
            ])])),
        }
    }

    fn call(&mut self, data: &[u8]) -> Asm {
        let (chain, target) = (self.pick(self.chains), self.target());
        let system = asm().address(SYSTEM_ADDRESS);
        let (to, data) = match self.rng.random_range(if self.chains.len() > 1 { 0..18 } else { 0..5 }) {
            0..3 => (asm().address(target), data.to_vec()),
            3 | 4 => (asm().ops(&[CALLER]), data.to_vec()),
            5 | 6 => (asm().address(proxy_of(chain, target, ChainIds::TEST)), data.to_vec()),
            7 => (system, open(chain, target)),
            8 => (system, read_on(chain, target, data)),
            9 => (system, remote_of(proxy_of(chain, target, ChainIds::TEST))),
            10 => (asm().address(proxy_of(chain, USER, ChainIds::TEST)), Vec::new()),
            _ => (system, call_on(chain, target, data)),
        };
        // Half of what is left, so that one greedy callee does not starve the rest of the program.
        let gas = if self.rng.random_bool(0.1) {
            asm().push(self.rng.random_range(0..45_000))
        } else {
            asm().ops(&[GAS]).push(1).ops(&[SHR])
        };
        let op =
            if self.rng.random_bool(0.85) { CALL } else { self.pick(&[STATICCALL, DELEGATECALL, CALLCODE]) };
        let call = asm().invoke(op, to.then(gas), self.value(), &data);
        mix(mix(call).output().ops(&[KECCAK256]))
    }

    pub fn target(&mut self) -> Address {
        let odd_ones =
            [USER, Address::with_last_byte(4), Address::repeat_byte(0x77), crate::single_chain::authority()];
        if self.rng.random_bool(0.85) { self.pick(&CONTRACTS) } else { self.pick(&odd_ones) }
    }

    fn value(&mut self) -> u64 {
        self.pick(&[0, 0, 0, 0, 3])
    }
}

/// Pushes the word that holds all observations so far.
fn mixed() -> Asm {
    asm().ops(&[PUSH0, MLOAD])
}

fn mix(observation: Asm) -> Asm {
    observation.then(mixed()).push(31).ops(&[MUL, ADD, PUSH0, MSTORE])
}
