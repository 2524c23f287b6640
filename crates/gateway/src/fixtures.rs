//! Transactions and frames for unit tests. Nothing here is really signed or executed.

use crate::{block::PlacedPart, ledger::Ledger};
use alloy_consensus::{SignableTransaction, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature, U256};
use flotilla_protocol::{
    Batch, Call, CallEffects, CallKind, CallOutcome, CallRequest, CallResponse, Chain, ChainIds, ChainSet,
    Executed, Frame, FrameHeader, Included, Log, Params, Part, RecordHeader, Redo, RedoSource, Reorg, Slot,
    Tip, Transaction, TxContext,
};
use std::sync::Arc;

pub const HOME: Chain = Chain::new(1).unwrap();
pub const FAR: Chain = Chain::new(2).unwrap();
pub const SIGNER: Address = Address::repeat_byte(0xa1);
pub const TARGET: Address = Address::repeat_byte(0xb2);

pub fn transaction(nonce: u64) -> Transaction {
    unsigned(TxEip1559 { chain_id: HOME.id(ChainIds::TEST), nonce, to: TARGET.into(), ..Default::default() })
}

pub fn call(home: Chain, to: Address, input: Vec<u8>) -> Transaction {
    unsigned(TxEip1559 {
        chain_id: home.id(ChainIds::TEST),
        to: to.into(),
        input: input.into(),
        ..Default::default()
    })
}

fn unsigned(unsigned: TxEip1559) -> Transaction {
    let envelope = TxEnvelope::from(unsigned.into_signed(Signature::new(U256::ONE, U256::ONE, false)));
    Transaction::with_signer(envelope.encoded_2718().into(), SIGNER, ChainIds::TEST).unwrap()
}

/// Calls [`FAR`] once. If it succeeds, it leaves two logs at home and one there.
pub fn crossing(nonce: u64, success: bool) -> Included {
    let transaction = Arc::new(transaction(nonce));
    let (hash, declared) = (transaction.hash, ChainSet::first(2));
    let context = TxContext { hash, signer: SIGNER, home: HOME, declared, gas_price: 7, success };
    let log = Log { address: TARGET, topics: vec![B256::repeat_byte(1)], data: vec![0xcd; 33].into() };
    let logs = [HOME, FAR, HOME].into_iter().filter(|_| success).map(|chain| (chain, log.clone())).collect();
    let call = Call {
        from_chain: HOME,
        to_chain: FAR,
        request: CallRequest {
            kind: CallKind::Call,
            caller: TARGET,
            to: TARGET,
            value: U256::ZERO,
            gas: 10_000,
            depth: 1,
            origin_chain: HOME,
            input: Bytes::new(),
        },
        response: CallResponse {
            outcome: CallOutcome::Success,
            gas_used: 1,
            gas_refunded: 0,
            output: Bytes::new(),
        },
        entered: 0,
        exited: 1,
        undone: None,
        effects: CallEffects::default(),
    };
    let executed = Executed { context, gas_used: 30_000, output: Bytes::new(), logs, journal: vec![call] };
    Included { transaction, executed: executed.into(), revisions: 0 }
}

/// Plays the log's part for one ledger.
pub struct Story {
    pub ledger: Ledger,
    tip: Tip,
    /// By slot.
    records: Vec<Arc<RecordHeader>>,
    /// The current branch's, with their slots.
    frames: Vec<(Slot, RedoSource)>,
    pub redo: Arc<Redo>,
    /// What the next frame's header says.
    pub redo_cursor: u64,
}

impl Story {
    pub fn new(budget_bytes: usize) -> Self {
        let genesis = Arc::new(RecordHeader::genesis(&Params { chains: 2, ..Params::default() }));
        let open = genesis.child(0, 1);
        let ledger =
            Ledger::new(genesis.clone(), open.clone(), budget_bytes, ChainIds::TEST, Default::default());
        Self {
            ledger,
            tip: Tip::open(open, 2),
            records: vec![genesis],
            frames: Vec::new(),
            redo: Arc::default(),
            redo_cursor: 0,
        }
    }

    pub fn execute(&mut self, transactions: Vec<Included>) -> Vec<PlacedPart> {
        self.publish(Batch { transactions, ..Batch::default() })
    }

    pub fn publish(&mut self, batch: Batch) -> Vec<PlacedPart> {
        let position = self.tip.position();
        let parts = batch.into_parts(position.index);
        let (infos, body): (_, Vec<_>) = parts.iter().map(Part::encode).unzip();
        let outlines = body.iter().map(|part| part.outline().unwrap()).collect();
        let header = FrameHeader { epoch: 1, position, redo_cursor: self.redo_cursor, parts: infos };
        let count = header.transactions().max(1);
        self.frames.push((position.slot, RedoSource::Abandoned { frame: header.hash(), skip: 0, count }));
        let frame = Frame { header, body };
        self.tip.extend(&frame.header).unwrap();
        self.ledger.extend(&frame, outlines).unwrap()
    }

    pub fn seal(&mut self) -> Arc<RecordHeader> {
        let record = Arc::new(self.tip.seal(1));
        self.ledger.seal(record.clone(), self.tip.env().clone());
        self.records.push(record.clone());
        record
    }

    pub fn reorg(&mut self, fork: Slot) -> u64 {
        let dropped = self.records.split_off(fork as usize + 1).iter().map(|record| record.hash()).collect();
        let abandoned = self.frames.extract_if(.., |(slot, _)| *slot > fork).map(|(_, source)| source);
        let sources =
            abandoned.chain(self.redo.remaining(self.redo_cursor).map(|(_, source)| source)).collect();
        (self.redo, self.redo_cursor) = (Redo { sources, after_invalid_record: false }.into(), 0);
        let fork = self.records[fork as usize].clone();
        let open = fork.child(self.tip.env().branch + 1, 1);
        self.tip = Tip::open(open.clone(), 2);
        self.ledger.reorg(&Reorg { fork, open, dropped, redo: self.redo.clone() })
    }
}
