//! A four-chain network in memory. Every transaction sent to it is also replayed chain by chain.

use crate::asm::Asm;
use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::{
    Encodable2718,
    eip2930::{AccessList, AccessListItem},
};
use alloy_primitives::{Address, B256, Bytes, Signature, TxKind, U256, keccak256};
use alloy_sol_types::{Revert, SolError};
use flotilla_machine::{Access, Env, Error, Machine, MemoryState, Outcome, ReplayError};
use flotilla_protocol::{
    Account, Chain, ChainIds, Entry, Executed, Included, Key, Links, Params, Part, SYSTEM_ADDRESS, SlotEnv,
    StateReader, Transaction, Value, broken_link, genesis::Genesis,
};
use std::{collections::BTreeMap, sync::Arc};

pub const A: Chain = Chain::new(1).unwrap();
pub const B: Chain = Chain::new(2).unwrap();
pub const C: Chain = Chain::new(3).unwrap();
pub const D: Chain = Chain::new(4).unwrap();
/// Not a chain of this network.
pub const UNKNOWN: Chain = Chain::new(5).unwrap();

pub const USER: Address = Address::repeat_byte(0xaa);
pub const X: Address = Address::repeat_byte(0x11);
pub const Y: Address = Address::repeat_byte(0x22);
pub const Z: Address = Address::repeat_byte(0x33);

pub const FUNDS: u64 = 1 << 60;
pub const BASE_FEE: u64 = 7;
pub const TIP: u64 = 2;

pub struct Network {
    pub env: Env,
    pub state: MemoryState,
    pub machine: Machine,
}

/// A [`StateReader`] made of a function.
pub struct Reader<F>(pub F);

impl<F: Fn(Chain, &Key) -> Option<Value>> StateReader for Reader<F> {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        self.0(chain, key)
    }
}

/// Why a set of entries was not accepted.
#[derive(Debug, PartialEq)]
pub enum Rejection {
    Replay(Chain, ReplayError),
    Links,
}

pub fn declare(chains: &[Chain]) -> AccessList {
    let storage_keys =
        Vec::from_iter(chains.iter().map(|chain| B256::from(U256::from(chain.id(ChainIds::TEST)))));
    AccessList(Vec::from_iter(
        (!chains.is_empty()).then_some(AccessListItem { address: SYSTEM_ADDRESS, storage_keys }),
    ))
}

/// The machine trusts the signer that it is given, so the signature is a dummy.
pub fn signed_by(signer: Address, envelope: impl Into<TxEnvelope>) -> Transaction {
    Transaction::with_signer(envelope.into().encoded_2718().into(), signer, ChainIds::TEST).unwrap()
}

pub fn sign(tx: TxEip1559) -> Transaction {
    signed_by(USER, tx.into_signed(Signature::test_signature()))
}

pub fn reason(text: &str) -> Bytes {
    Revert::from(text).abi_encode().into()
}

pub fn entries(transaction: &Transaction, executed: &Executed) -> BTreeMap<Chain, Entry> {
    let included = Included {
        transaction: Arc::new(transaction.clone()),
        executed: executed.clone().into(),
        revisions: 0,
    };
    included.into_entries(0).collect()
}

impl Network {
    pub fn new() -> Self {
        let params = Params { chains: 4, base_fee: BASE_FEE, ..Params::default() };
        let ancestors = [B256::repeat_byte(1)].into();
        let slot = SlotEnv {
            slot: 9,
            rules: params.rules,
            branch: 0,
            timestamp: 1_000,
            parent: B256::repeat_byte(2),
            salt: B256::repeat_byte(3),
            ancestors,
            parent_source: B256::repeat_byte(1),
            settings: None,
        };
        let mut network =
            Self { env: Env::new(&params, &slot), state: MemoryState::default(), machine: Machine::new() };
        // Tests compare with revm, and cover the tips of version 1.
        network.env.always_tips = true;
        for chain in params.all_chains().iter() {
            Genesis::default()
                .state(chain)
                .into_iter()
                .for_each(|(key, value)| network.state.set(chain, key, value));
            network.fund(chain, USER, FUNDS);
        }
        network
    }

    pub fn account(&self, chain: Chain, address: Address) -> Account {
        self.state.value(chain, &Key::Account(address)).as_account()
    }

    pub fn balance(&self, chain: Chain, address: Address) -> u64 {
        self.account(chain, address).balance.to()
    }

    pub fn slot(&self, chain: Chain, address: Address, slot: u64) -> U256 {
        self.state.value(chain, &Key::Storage(address, U256::from(slot))).as_word()
    }

    pub fn supply(&self) -> U256 {
        self.state.iter().map(|(_, _, value)| value.as_account().balance).sum()
    }

    pub fn fund(&mut self, chain: Chain, address: Address, balance: u64) {
        let account = Account { balance: U256::from(balance), ..self.account(chain, address) };
        self.state.set(chain, Key::Account(address), Value::account(account));
    }

    pub fn deploy(&mut self, chain: Chain, address: Address, code: Asm) {
        let hash = keccak256(&code.0);
        let account = Account { nonce: 1, code_hash: Some(hash), ..self.account(chain, address) };
        self.state.set(chain, Key::Account(address), Value::account(account));
        self.state.set(chain, Key::Code(hash), Value::Code(code.0.into()));
    }

    /// The user's next transaction on `home`.
    pub fn tx(&self, home: Chain, to: Address, input: &[u8], declared: &[Chain]) -> TxEip1559 {
        TxEip1559 {
            chain_id: home.id(ChainIds::TEST),
            nonce: self.account(home, USER).nonce,
            gas_limit: 3_000_000,
            max_fee_per_gas: 100,
            max_priority_fee_per_gas: TIP.into(),
            to: TxKind::Call(to),
            value: U256::ZERO,
            access_list: declare(declared),
            input: Bytes::copy_from_slice(input),
        }
    }

    pub fn execute(&mut self, transaction: &Transaction) -> Result<Outcome, Error> {
        self.machine.execute(&self.env, &self.state, transaction)
    }

    /// Calls `to` on chain A.
    pub fn call(&mut self, to: Address, input: &[u8], declared: &[Chain]) -> Executed {
        self.send(self.tx(A, to, input, declared))
    }

    pub fn send(&mut self, tx: TxEip1559) -> Executed {
        self.include(&sign(tx)).executed
    }

    /// Executes and commits a transaction, checking what must hold of every one.
    pub fn include(&mut self, transaction: &Transaction) -> Outcome {
        let outcome = self.execute(transaction).unwrap();
        let Outcome { executed, access, .. } = &outcome;
        let replayed = self.verify(transaction, &entries(transaction, executed)).unwrap();
        assert_eq!(in_order(replayed), in_order(access.clone()), "chains alone must read and write the same");
        assert!(executed.touched().difference(executed.context.declared).is_empty());
        if !executed.context.success {
            assert!(executed.logs.is_empty());
            if !transaction.envelope.is_eip7702() {
                let written = Vec::from_iter(access.writes().map(|(chain, key, _)| (chain, *key)));
                let mut own =
                    vec![Key::Account(transaction.signer), self.env.sender(transaction).nonce_leaf()];
                own.dedup();
                assert_eq!(written, Vec::from_iter(own.into_iter().map(|key| (transaction.home, key))));
            }
        }
        self.state.commit(access);
        outcome
    }

    /// What verifiers and the log do: replays each entry on its own chain's state, and joins the links.
    pub fn verify(
        &mut self,
        transaction: &Transaction,
        entries: &BTreeMap<Chain, Entry>,
    ) -> Result<Access, Rejection> {
        let mut whole = Access::default();
        let mut links = BTreeMap::new();
        for (&chain, entry) in entries {
            let own_state = Reader(|on, key: &Key| (on == chain).then(|| self.state.value(on, key)));
            let replay = self.machine.replay(&self.env, &own_state, chain, entry, Some(transaction));
            let access = replay.map_err(|error| Rejection::Replay(chain, error))?;
            whole.touches.extend(access.touches);
            whole.tip = whole.tip.or(access.tip);
            links.insert(chain, Links::of([&Part { entries: vec![entry.clone()], ..Part::new(chain, 0) }]));
        }
        match broken_link(&links.iter().map(|(chain, links)| (*chain, links)).collect()) {
            Some(_) => Err(Rejection::Links),
            None => Ok(whole),
        }
    }
}

fn in_order(mut access: Access) -> Access {
    access.touches.sort_by_key(|touch| (touch.chain, touch.key));
    access
}
