//! What one transaction costs on one thread, beside revm's stock handler and database on the same transactions.
//! Times cover execution and writing to a map in memory. Gas is compared for every transaction.
//!
//! `cargo run --release -p flotilla-machine --example costs -- tests/node_modules`

use alloy_consensus::{SignableTransaction, Transaction as _, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, Bytes, Signature, TxKind, U256, hex};
use alloy_sol_types::{SolCall, SolValue, sol};
use flotilla_machine::{Env, IChains, Machine, MemoryState, SpecId, Unsigned};
use flotilla_protocol::{
    Account, Chain, ChainIds, Key, Params, RecordHeader, SYSTEM_ADDRESS, Transaction, Value, genesis::Genesis,
};
use rand::RngExt;
use revm::{
    Context, ExecuteCommitEvm, MainBuilder, MainContext,
    bytecode::Bytecode,
    context::{CfgEnv, TxEnv},
    database::InMemoryDB,
    state::AccountInfo,
};
use std::{collections::HashMap, path::PathBuf, time::Instant};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

sol! {
    function transfer(address to, uint256 amount);
    function approve(address spender, uint256 amount);
    function createPair(address a, address b) returns (address);
    function mint(address to);
    function swapExactTokensForTokens(uint256 amount, uint256 least, address[] path, address to, uint256 deadline);
}

const HOME: Chain = Chain::new(7).unwrap();
const USERS: u64 = 20_000;
/// The machines alternate, and each one's fastest round counts, so that other work on the host matters less.
const ROUNDS: usize = 50;
const ROUND_SIZE: usize = 1_000;
const PLENTY: U256 = U256::from_limbs([0, 1 << 30, 0, 0]);

struct Bench {
    env: Env,
    state: MemoryState,
    machine: Machine,
    node_modules: PathBuf,
}

fn main() {
    let node_modules = std::env::args().nth(1).expect("give the folder that holds @uniswap").into();
    let slot = RecordHeader::genesis(&Params::default()).child(0, 1);
    let env = Env::new(&Params::default(), &slot);
    let mut bench = Bench { env, state: MemoryState::default(), machine: Machine::new(), node_modules };
    let (router, tokens) = bench.set_up();

    let amount = || U256::from(rand::rng().random_range(1_000_000..1_000_000_000u64));
    println!("{:<22}{:>12}{:>12}{:>10}", "us a transaction", "machine", "stock revm", "gas");
    bench.measure("native transfer", |_| (any_user(), amount(), Vec::new()));
    bench.measure("ERC-20 transfer", |_| {
        (tokens[0], U256::ZERO, transferCall { to: any_user(), amount: amount() }.abi_encode())
    });
    bench.measure("Uniswap V2 swap", |to| {
        let path = if rand::random() { vec![tokens[0], tokens[1]] } else { vec![tokens[1], tokens[0]] };
        let swap = swapExactTokensForTokensCall {
            amount: amount(),
            least: U256::ONE,
            path,
            to,
            deadline: U256::MAX,
        };
        (router, U256::ZERO, swap.abi_encode())
    });
    bench.measure("run, paying 2 chains", |_| {
        let leg = |chain_id: u64| IChains::Leg {
            chainId: U256::from(chain_id),
            to: any_user(),
            value: amount(),
            data: Bytes::new(),
        };
        (
            SYSTEM_ADDRESS,
            U256::ZERO,
            IChains::runCall {
                legs: vec![leg(HOME.id(ChainIds::TEST) + 1), leg(HOME.id(ChainIds::TEST) + 2)],
            }
            .abi_encode(),
        )
    });
}

fn user(number: u64) -> Address {
    Address::ZERO.create(number + 1_000)
}

/// Low numbers are the most active.
fn any_user() -> Address {
    user((USERS as f64).powf(rand::random()) as u64 - 1)
}

impl Bench {
    fn send(&mut self, from: Address, to: TxKind, input: Vec<u8>) -> Bytes {
        let outcome = self
            .machine
            .call(&self.env, &self.state, &Unsigned { from, ..Unsigned::new(HOME, to, input.into()) })
            .unwrap();
        assert!(outcome.executed.context.success);
        self.state.commit(&outcome.access);
        outcome.executed.output
    }

    fn deploy(&mut self, artifact: &str, arguments: Vec<u8>) -> Address {
        let json = std::fs::read(self.node_modules.join(format!("@uniswap/{artifact}.json"))).unwrap();
        let json: serde_json::Value = serde_json::from_slice(&json).unwrap();
        let code = hex::decode(json["bytecode"].as_str().unwrap()).unwrap();
        let address = Address::ZERO.create(self.nonce(Address::ZERO));
        self.send(Address::ZERO, TxKind::Create, [code, arguments].concat());
        address
    }

    fn nonce(&self, address: Address) -> u64 {
        self.state.value(HOME, &Key::Account(address)).as_account().nonce
    }

    /// Makes a pool and funds the users. Gives the router and the two tokens.
    fn set_up(&mut self) -> (Address, [Address; 2]) {
        Genesis::default().state(HOME).into_iter().for_each(|(key, value)| self.state.set(HOME, key, value));
        let tokens @ [a, b] = [(); 2].map(|()| self.deploy("v2-core/build/ERC20", U256::MAX.abi_encode()));
        let factory = self.deploy("v2-core/build/UniswapV2Factory", Address::ZERO.abi_encode());
        let router = self.deploy("v2-periphery/build/UniswapV2Router02", (factory, a).abi_encode());
        let pair = self.send(Address::ZERO, factory.into(), createPairCall { a, b }.abi_encode());
        let pair = Address::abi_decode(&pair).unwrap();
        for token in tokens {
            for holder in (0..USERS).map(user).chain([pair]) {
                self.send(
                    Address::ZERO,
                    token.into(),
                    transferCall { to: holder, amount: PLENTY }.abi_encode(),
                );
                self.send(
                    holder,
                    token.into(),
                    approveCall { spender: router, amount: U256::MAX }.abi_encode(),
                );
            }
        }
        self.send(Address::ZERO, pair.into(), mintCall { to: Address::ZERO }.abi_encode());
        let funded = Value::account(Account { balance: PLENTY, ..Account::default() });
        for chain in (0..3).filter_map(|offset| Chain::new(HOME.number() + offset)) {
            (0..USERS).for_each(|number| self.state.set(chain, Key::Account(user(number)), funded.clone()));
        }
        (router, tokens)
    }

    fn measure(&mut self, name: &str, mut make: impl FnMut(Address) -> (Address, U256, Vec<u8>)) {
        let mut nonces = HashMap::new();
        let transactions = Vec::from_iter((0..ROUNDS * ROUND_SIZE).map(|_| {
            let signer = any_user();
            let (to, value, input) = make(signer);
            let nonce = *nonces.entry(signer).and_modify(|nonce| *nonce += 1).or_insert(self.nonce(signer));
            let tx = TxEip1559 {
                chain_id: HOME.id(ChainIds::TEST),
                nonce,
                gas_limit: 300_000,
                max_fee_per_gas: 2 * u128::from(self.env.base_fee),
                max_priority_fee_per_gas: 1,
                to: to.into(),
                value,
                input: input.into(),
                ..TxEip1559::default()
            };
            let raw = TxEnvelope::from(tx.into_signed(Signature::test_signature())).encoded_2718();
            Transaction::with_signer(raw.into(), signer, ChainIds::TEST).unwrap()
        }));
        let crosses = transactions[0].envelope.to() == Some(SYSTEM_ADDRESS);
        let mut stock = Context::mainnet()
            .with_db(self.stock_database())
            .with_cfg(CfgEnv::new_with_spec(SpecId::OSAKA).with_chain_id(HOME.id(ChainIds::TEST)))
            .modify_block_chained(|block| block.basefee = self.env.base_fee)
            .build_mainnet();

        let (mut ours, mut theirs, mut gas) = (f64::INFINITY, f64::INFINITY, Vec::new());
        for round in transactions.chunks(ROUND_SIZE) {
            gas = timed(&mut ours, round, |transaction| {
                let outcome = self.machine.execute(&self.env, &self.state, transaction).unwrap();
                assert!(outcome.executed.context.success);
                self.state.commit(&outcome.access);
                outcome.executed.gas_used
            });
            if !crosses {
                assert_eq!(
                    gas,
                    timed(&mut theirs, round, |tx| stock
                        .transact_commit(stock_transaction(tx))
                        .unwrap()
                        .tx_gas_used())
                );
            }
        }
        let theirs = if crosses { "-".into() } else { format!("{theirs:.2}") };
        println!("{name:<22}{ours:>12.2}{theirs:>12}{:>10}", gas.iter().sum::<u64>() / ROUND_SIZE as u64);
    }

    fn stock_database(&self) -> InMemoryDB {
        let mut database = InMemoryDB::default();
        for (_, key, value) in self.state.iter().filter(|(chain, ..)| *chain == HOME) {
            match (*key, value) {
                (Key::Account(address), Value::Account(account)) => {
                    let hash = account.evm_code_hash();
                    let code = Bytecode::new_raw(self.state.value(HOME, &Key::Code(hash)).as_code());
                    database.insert_account_info(
                        address,
                        AccountInfo::new(account.balance, account.nonce, hash, code),
                    );
                }
                (Key::Storage(address, slot), word) => {
                    database.insert_account_storage(address, slot, word.as_word()).unwrap()
                }
                _ => {}
            }
        }
        database
    }
}

fn timed(best_micros: &mut f64, round: &[Transaction], execute: impl FnMut(&Transaction) -> u64) -> Vec<u64> {
    let started = Instant::now();
    let gas = round.iter().map(execute).collect();
    *best_micros = best_micros.min(started.elapsed().as_secs_f64() * 1e6 / round.len() as f64);
    gas
}

fn stock_transaction(Transaction { envelope, signer, .. }: &Transaction) -> TxEnv {
    TxEnv {
        tx_type: envelope.tx_type() as u8,
        caller: *signer,
        gas_limit: envelope.gas_limit(),
        gas_price: envelope.max_fee_per_gas(),
        gas_priority_fee: envelope.max_priority_fee_per_gas(),
        kind: envelope.kind(),
        value: envelope.value(),
        data: envelope.input().clone(),
        nonce: envelope.nonce(),
        chain_id: envelope.chain_id(),
        ..TxEnv::default()
    }
}
