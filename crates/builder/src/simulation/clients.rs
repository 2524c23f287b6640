//! Users, and gateways that keep the rules of `rpc::builder`.

use super::{log::Log, process::Process};
use crate::{lobby::Dismissal, pending::Pending, sequencer::Input, testing};
use alloy_primitives::{Address, Bytes, TxHash, U256, bytes};
use flotilla_machine::MemoryState;
use flotilla_protocol::{
    Epoch, Refusal, Transaction,
    genesis::{Genesis, GenesisAccount},
};
use rand::{RngExt, rngs::StdRng};
use std::{collections::HashMap, sync::Arc, time::Instant};

const USERS: u8 = 12;
/// These users' transactions may lose their nonce to a competing one. The others' must all execute.
const RIVALLED_USERS: u8 = 2;
const COUNTER: Address = Address::repeat_byte(0xc0);
/// `s = sload(0) * 3 + caller; sstore(0, s); sstore(s % 64 + 1, sload(s % 64 + 1) + 1)`, so the order decides
/// both the values and the keys.
const COUNTER_CODE: Bytes = bytes!("5f546003023301805f55603f1660010180546001019055");

pub fn genesis() -> MemoryState {
    let mut genesis = Genesis::default();
    let rich = GenesisAccount { balance: U256::from(u64::MAX), ..GenesisAccount::default() };
    genesis.alloc.extend((0..USERS).map(|user| (testing::address(user), rich.clone())));
    genesis.alloc.insert(COUNTER, GenesisAccount::contract(COUNTER_CODE));
    let mut state = MemoryState::default();
    for chain in super::params().all_chains().iter() {
        genesis.state(chain).into_iter().for_each(|(key, value)| state.set(chain, key, value));
    }
    state
}

pub struct Sent {
    pub transaction: Arc<Transaction>,
    pub is_rivalled: bool,
    user: u8,
    /// The epoch whose holder has it.
    given_in: Option<Epoch>,
    pub lost_its_nonce: bool,
}

pub struct Clients {
    pub sent: Vec<Sent>,
    by_hash: HashMap<TxHash, usize>,
    /// Places in `sent` that have neither a receipt nor a last refusal.
    open: Vec<usize>,
    nonces: [u64; USERS as usize],
    pub refused_copies: u32,
}

impl Clients {
    pub fn new() -> Self {
        Self {
            sent: Vec::new(),
            by_hash: HashMap::new(),
            open: Vec::new(),
            nonces: Default::default(),
            refused_copies: 0,
        }
    }

    /// Payments go to so many `payees`.
    pub fn create(&mut self, payees: u8, rng: &mut StdRng) {
        if rng.random_ratio(1, 4) {
            let user = rng.random_range(0..USERS);
            let to = if rng.random() {
                COUNTER
            } else {
                Address::with_last_byte(rng.random_range(100..100 + payees))
            };
            let transaction = testing::sign(user, self.nonces[usize::from(user)], to, 1);
            self.nonces[usize::from(user)] += 1;
            self.by_hash.insert(transaction.hash, self.sent.len());
            self.open.push(self.sent.len());
            let is_rivalled = user < RIVALLED_USERS;
            self.sent.push(Sent { transaction, is_rivalled, user, given_in: None, lost_its_nonce: false });
        }
    }

    /// Transactions that take the nonces of some recent ones, one that may be about to be revoked, and bytes that
    /// are no transaction.
    pub fn competitor(&self, log: &Log, rng: &mut StdRng) -> Vec<Bytes> {
        let executed =
            |sent: &&Sent| sent.is_rivalled && log.first_receipts.contains_key(&sent.transaction.hash);
        let recent: Vec<_> = self.sent.iter().rev().filter(executed).take(6).collect();
        let rival = |sent: &&Sent| {
            testing::sign(sent.user, sent.transaction.nonce(), COUNTER, rng.random_range(2..1 << 30))
        };
        let same = recent.last().map(|sent| sent.transaction.clone());
        let rivals = recent.iter().rev().map(rival);
        same.into_iter().chain(rivals).map(|first| first.raw.clone()).chain([bytes!("00")]).collect()
    }

    /// Hands over what the newest builder lacks, out of order, and sometimes a copy from a second gateway.
    pub fn send(&mut self, log: &Log, processes: &mut [Process], rng: &mut StdRng, now: Instant) {
        let lease = log.ledger.lease();
        let is_serving = |process: &&mut Process| {
            let standing = process.sequencer.standing(now);
            now >= process.paused_until && standing.building && standing.lease.as_ref() == Some(lease)
        };
        let Some(builder) = processes.iter_mut().find(is_serving) else { return };
        self.open.retain(|place| {
            let sent = &self.sent[*place];
            !sent.lost_its_nonce && !log.first_receipts.contains_key(&sent.transaction.hash)
        });
        let mut transactions = Vec::new();
        for &place in &self.open {
            let sent = &mut self.sent[place];
            if sent.given_in != Some(lease.epoch) && rng.random_ratio(1, 3) {
                sent.given_in = Some(lease.epoch);
                transactions.push(Pending::new(sent.transaction.clone(), 0, now));
            }
        }
        let recent = self
            .sent
            .iter()
            .rev()
            .nth(rng.random_range(0..24))
            .filter(|sent| sent.given_in == Some(lease.epoch));
        transactions.extend(recent.map(|sent| Pending::new(sent.transaction.clone(), 1, now)));
        builder.submitted.push(Input::Submitted { epoch: lease.epoch, transactions });
    }

    pub fn refused(&mut self, log: &Log, Dismissal { hash, refusal, through, .. }: Dismissal) {
        if log.first_receipts.get(&hash).is_some_and(|index| *index <= through) {
            self.refused_copies += 1;
            return;
        }
        let sent = &mut self.sent[self.by_hash[&hash]];
        match refusal {
            Refusal::Overloaded { .. } | Refusal::NonceTooHigh { .. } => sent.given_in = None,
            Refusal::NonceTooLow { .. } if sent.is_rivalled => sent.lost_its_nonce = true,
            _ => panic!("a gateway would tell the sender of a good transaction: {refusal}"),
        }
    }
}
