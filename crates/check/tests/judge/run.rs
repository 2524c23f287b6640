//! Scripts a truthful cluster and writes down what its clients would see.

use crate::{
    network::{CHAINS, IChains, Network, Signer, chain, funded},
    programs::Code,
};
use alloy_consensus::TxEip1559;
use alloy_primitives::{Address, Bytes, U256};
use alloy_sol_types::SolCall;
use flotilla_check::Findings;
use flotilla_load::history::*;
use flotilla_protocol::{
    ChainIds, ChainSet, FINALITY_DEPTH, Key, SYSTEM_ADDRESS, Slot, Transaction,
    genesis::{Genesis, GenesisAccount},
};
use revm::bytecode::opcode::*;

pub const SECOND: Micros = 1_000_000;
pub const OVERLOADED: &str = "overloaded: retry in 200 ms";
/// Adds one to its slot 0, and logs and returns the new count.
pub const COUNTER: Address = Address::repeat_byte(0xcc);

pub fn with_counter() -> Genesis {
    let mut code = Code::default();
    code.ops(&[PUSH0, SLOAD]).number(1).ops(&[ADD, DUP1, PUSH0, SSTORE, PUSH0, MSTORE]);
    code.number(32).ops(&[PUSH0, LOG0]).number(32).ops(&[PUSH0, RETURN]);
    let mut genesis = funded();
    genesis.alloc.insert(COUNTER, GenesisAccount::contract(code.0.into()));
    genesis
}

/// A `run`, signed for chain 1, that counts on each of these chains.
pub fn count_on(network: &Network, signer: Signer, chains: &[u8]) -> Transaction {
    let leg = |&number| IChains::Leg {
        chainId: U256::from(chain(number).id(ChainIds::TEST)),
        to: COUNTER,
        value: U256::ZERO,
        data: Bytes::new(),
    };
    let input = IChains::runCall { legs: chains.iter().map(leg).collect() }.abi_encode().into();
    signer.sign(TxEip1559 { to: SYSTEM_ADDRESS.into(), input, ..network.blank(signer, chain(1)) })
}

#[derive(Clone)]
pub struct Run {
    pub network: Network,
    pub items: Vec<Item>,
    pub now: Micros,
    pub finalized: Slot,
    sends: SendId,
}

impl Run {
    pub fn new() -> Self {
        let mut run =
            Self { network: Network::new(with_counter()), items: Vec::new(), now: 0, finalized: 0, sends: 0 };
        run.head();
        run
    }

    /// Everything takes a millisecond.
    pub fn tick(&mut self) -> Micros {
        self.now += 1000;
        self.now
    }

    pub fn asked(&mut self) -> Asked {
        Asked { gateway: 0, start: self.tick(), end: self.tick() }
    }

    /// Sends a transaction that counts on chains 1 and 2.
    pub fn send(&mut self, signer: u8, class: Class) -> (SendId, Transaction) {
        let transaction = count_on(&self.network, Signer(signer), &[1, 2]);
        (self.note_send(&transaction, class), transaction)
    }

    /// The same, for a reorg to put first.
    pub fn competitor(&mut self, signer: u8) -> Transaction {
        let (_, transaction) = self.send(signer, Class::Probe);
        self.last_sent().plan = Plan::Compete;
        transaction
    }

    pub fn last_sent(&mut self) -> &mut Sent {
        let Some(Item::Sent(sent)) = self.items.last_mut() else { panic!("the last item is no send") };
        sent
    }

    pub fn note_send(&mut self, transaction: &Transaction, class: Class) -> SendId {
        if self.now / SECOND > self.network.header().env.timestamp.saturating_add(12) {
            self.seal(1);
        }
        let (id, sent, Transaction { hash, signer, home, .. }) =
            (self.sends, self.tick(), transaction.clone());
        let (nonce, declared, plan) = (transaction.nonce(), ChainSet::first(2), Plan::Succeed);
        self.items.push(Item::Sent(Sent {
            id,
            hash,
            signer: signer.into(),
            home,
            nonce,
            declared,
            class,
            plan,
            scheduled: sent,
            sent,
        }));
        self.sends += 1;
        id
    }

    pub fn answer(&mut self, id: SendId, outcome: Outcome) {
        self.answer_from(0, id, outcome);
    }

    pub fn answer_from(&mut self, gateway: GatewayId, id: SendId, outcome: Outcome) {
        let at = self.tick();
        self.items.push(Item::Answer(Answer { id, at, gateway, outcome }));
    }

    /// Executes a sent transaction in a frame of its own, and returns the receipt without delivering it.
    pub fn execute(&mut self, transaction: &Transaction) -> Outcome {
        let header = self.network.open.header.clone();
        let executed = self.network.frame(vec![transaction.clone()]).pop().unwrap();
        let mut logs = LogsDigest::default();
        for (_, log) in executed.logs.iter().filter(|(chain, _)| *chain == transaction.home) {
            logs.add(&log.address, &log.topics, &log.data);
        }
        Outcome::Receipt(Receipt {
            slot: header.slot(),
            block_hash: header.env.block_hash(transaction.home),
            index: header.blocks[transaction.home.index()].totals.listed as u32,
            success: executed.context.success,
            gas_used: executed.gas_used,
            logs: logs.finish(),
        })
    }

    pub fn transact(&mut self, signer: u8, class: Class) -> (SendId, Transaction) {
        let (id, transaction) = self.send(signer, class);
        let receipt = self.execute(&transaction);
        self.answer(id, receipt);
        (id, transaction)
    }

    /// Sends a transaction that differs from every other, and has it refused.
    pub fn refuse(&mut self, class: Class) {
        let fields = TxEip1559 { value: U256::from(self.sends), ..self.network.blank(Signer(5), chain(1)) };
        let id = self.note_send(&Signer(5).sign(fields), class);
        self.answer(id, Outcome::Refused(OVERLOADED.into()));
    }

    /// Reads chain 2's count, and is told `count`.
    pub fn read(&mut self, level: Level, count: u64) {
        let (asked, query) = (self.asked(), Query::Storage(COUNTER, U256::ZERO));
        self.items.push(Item::Read(StateRead {
            asked,
            level,
            chain: chain(2),
            query,
            value: U256::from(count),
        }));
    }

    pub fn count(&self) -> u64 {
        self.network.value(chain(2), Key::Storage(COUNTER, U256::ZERO)).as_word().to()
    }

    pub fn probe(&mut self, id: SendId, marked: ChainSet, total: u64) {
        let asked = self.asked();
        self.items.push(Item::Probe(ProbeRead {
            asked,
            level: Level::Latest,
            id,
            marked,
            total: U256::from(total),
        }));
    }

    pub fn status(&mut self, id: SendId, state: TxState, slot: Option<Slot>) {
        let (asked, chains) = (self.asked(), ChainSet::first(2));
        self.items.push(Item::Status(StatusPoll { asked, id, state, slot, chains, revisions: 0 }));
    }

    pub fn head(&mut self) -> &mut Head {
        let (branch, sealed) = (self.network.open.header.env.branch, self.network.sealed.len() as Slot);
        let head = Head { asked: self.asked(), branch, sealed, verified: sealed, finalized: self.finalized };
        self.items.push(Item::Head(head));
        let Some(Item::Head(head)) = self.items.last_mut() else { unreachable!() };
        head
    }

    pub fn announce_final(&mut self, slot: Slot) {
        let sealed = self.network.sealed[slot as usize - 1].clone();
        let hashes = (1..=CHAINS).map(|number| sealed.record.header.env.block_hash(chain(number)));
        let blocks = hashes.zip(sealed.roots.iter().map(|roots| roots.unwrap().1)).collect();
        let notice = Finality { asked: self.asked(), slot, record: sealed.record.header.hash(), blocks };
        self.items.push(Item::Finality(notice));
    }

    pub fn seal(&mut self, slots: u64) {
        for _ in 0..slots {
            let last = self.network.header().env.timestamp;
            self.network.seal();
            self.network.header().env.timestamp = last.max(self.now / SECOND);
            if self.network.sealed.len() as Slot > self.finalized + FINALITY_DEPTH {
                self.finalized += 1;
                self.announce_final(self.finalized);
            }
            self.head();
        }
    }

    pub fn fault(&mut self, kind: &str, target: &str) {
        let (start, applied, reorgs) = (self.tick(), self.tick(), matches!(kind, "reorg" | "vouch"));
        let (kind, target, node) = (kind.to_owned(), target.to_owned(), target.to_owned());
        self.items.push(Item::Fault(FaultNote { kind, target, node, start, applied, undone: None, reorgs }));
    }

    /// Kills a node now, and notes that it was back this much later.
    pub fn kill(&mut self, target: &str, length: Micros) {
        self.fault("kill", target);
        let Some(Item::Fault(note)) = self.items.last_mut() else { unreachable!() };
        note.undone = Some(note.start + length);
    }

    /// Goes back to a copy of the network that was taken when a slot had just opened.
    pub fn reorg(&mut self, fork: Network) {
        self.reorg_by(fork, 1, "reorg");
    }

    /// The same, with a branch that is so much higher and a fault of this kind.
    pub fn reorg_by(&mut self, fork: Network, rise: u64, kind: &str) {
        let dropped =
            self.network.sealed[fork.sealed.len()..].iter().map(|slot| slot.record.header.hash()).collect();
        self.network = fork;
        self.network.header().env.branch += rise;
        self.fault(kind, "");
        let notice =
            ReorgNotice { at: self.tick(), gateway: 0, fork: self.network.sealed.len() as Slot, dropped };
        self.items.push(Item::Reorg(notice));
        self.head();
    }

    pub fn judge(self) -> Findings {
        let (network, history) = self.end();
        network.check(Some(history.path()))
    }

    /// Ends the load, lets everything become final, and writes the history.
    pub fn end(mut self) -> (Network, tempfile::TempDir) {
        let gateways = ["", "_spare", "_sender"].map(|name| format!("http://gateway{name}:8545")).into();
        let header =
            Header { gateways, generators: 1, first_slot: 1, duration_us: self.now + 1, ..Header::default() };
        self.head();
        self.seal(FINALITY_DEPTH + 1);
        self.network.sealed.truncate(self.finalized as usize);
        self.items.push(Item::End { at: self.now });
        let dir = tempfile::tempdir().unwrap();
        Writer::create(dir.path(), &header).unwrap().write(&self.items).unwrap();
        (self.network, dir)
    }
}
