//! Builds true records with the nodes' machine and trie, used as black boxes.

use crate::counts;
use alloy_consensus::{SignableTransaction, Signed, TxEip1559, TxEnvelope};
use alloy_eips::{
    Encodable2718,
    eip7702::{Authorization, SignedAuthorization},
};
use alloy_primitives::{Address, B256, Signature, U256};
use flotilla_check::{Evidence, FinalSlot, Findings, Method, Source, SourceError};
use flotilla_machine::{Env, Machine, Overlay};
pub use flotilla_machine::{IChains, proxy_of};
use flotilla_protocol::{
    Batch, Chain, ChainIds, Executed, Included, Key, Params, Part, Record, RecordHeader, Rules, Slot,
    StateReader, Transaction, Value,
    cluster::{NodeSpec, Role},
    genesis::{Genesis, GenesisAccount},
    recover_signer,
};
use secp256k1::{Message, SecretKey, ecdsa::RecoverableSignature};
use std::{collections::BTreeMap, path::Path, sync::LazyLock};

pub const CHAINS: u8 = 4;
pub const SIGNERS: usize = 6;

pub fn chain(number: u8) -> Chain {
    Chain::new(number).unwrap()
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Signer(pub u8);

impl Signer {
    fn signature(self, hash: B256) -> Signature {
        let key = SecretKey::from_secret_bytes([self.0 + 1; 32]).unwrap();
        let signature = RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest(hash.0), &key);
        let (parity, bytes) = signature.serialize_compact();
        Signature::from_bytes_and_parity(&bytes, parity == secp256k1::ecdsa::RecoveryId::One)
    }

    pub fn address(self) -> Address {
        static ADDRESSES: LazyLock<[Address; SIGNERS]> = LazyLock::new(|| {
            std::array::from_fn(|index| {
                recover_signer(&Signer(index as u8).signature(B256::ZERO), B256::ZERO).unwrap()
            })
        });
        ADDRESSES[self.0 as usize]
    }

    pub fn sign<T: SignableTransaction<Signature>>(self, fields: T) -> Transaction
    where
        TxEnvelope: From<Signed<T>>,
    {
        let signature = self.signature(fields.signature_hash());
        Transaction::recover(
            TxEnvelope::from(fields.into_signed(signature)).encoded_2718().into(),
            ChainIds::TEST,
        )
        .unwrap()
    }

    pub fn authorize(self, address: Address, nonce: u64) -> SignedAuthorization {
        let authorization = Authorization { chain_id: U256::ZERO, address, nonce };
        let signature = self.signature(authorization.signature_hash());
        authorization.into_signed(signature)
    }
}

/// A genesis in which every signer has coin on every chain.
pub fn funded() -> Genesis {
    let rich = GenesisAccount { balance: U256::from(u128::MAX), ..GenesisAccount::default() };
    let alloc = (0..SIGNERS as u8).map(|index| (Signer(index).address(), rich.clone())).collect();
    Genesis { alloc, ..Genesis::default() }
}

#[derive(Clone)]
pub struct Network {
    pub params: Params,
    pub genesis: Genesis,
    /// From slot 1.
    pub sealed: Vec<FinalSlot>,
    pub open: Record,
    /// What the next frame's transactions say of earlier receipts.
    pub revisions: u16,
    pub makes_failed_entries: bool,
    state: BTreeMap<Chain, BTreeMap<Key, Value>>,
    roots: Vec<B256>,
}

impl Network {
    pub fn new(genesis: Genesis) -> Self {
        Self::under(Rules::NEWEST, genesis)
    }

    pub fn under(rules: Rules, genesis: Genesis) -> Self {
        let params = Params { chains: CHAINS, rules, ..Params::default() };
        let state = params.all_chains().iter().map(|chain| (chain, genesis.state(chain))).collect();
        let open = Self::open_after(&RecordHeader::genesis(&params));
        let mut this = Self {
            params,
            genesis,
            sealed: Vec::new(),
            open,
            revisions: 0,
            makes_failed_entries: false,
            state,
            roots: Vec::new(),
        };
        this.roots = this.state_roots();
        this
    }

    /// The signer's next transaction on a chain, which so far does nothing.
    pub fn blank(&self, signer: Signer, home: Chain) -> TxEip1559 {
        TxEip1559 {
            chain_id: home.id(ChainIds::TEST),
            nonce: self.value(home, Key::Account(signer.address())).as_account().nonce,
            gas_limit: 1_000_000,
            max_fee_per_gas: 2 * u128::from(self.params.base_fee),
            to: Address::repeat_byte(0xaa).into(),
            ..TxEip1559::default()
        }
    }

    pub fn value(&self, chain: Chain, key: Key) -> Value {
        self.state[&chain].get(&key).cloned().unwrap_or_default()
    }

    pub fn header(&mut self) -> &mut RecordHeader {
        std::sync::Arc::make_mut(&mut self.open.header)
    }

    /// Adds a frame of those transactions that are valid.
    pub fn frame(&mut self, transactions: Vec<Transaction>) -> Vec<Executed> {
        self.tampered_frame(transactions, |_| {})
    }

    /// The state and the roots follow the true frame, and the record holds the tampered one.
    pub fn tampered_frame(
        &mut self,
        transactions: Vec<Transaction>,
        tamper: impl FnOnce(&mut Vec<Part>),
    ) -> Vec<Executed> {
        let (env, mut machine) = (Env::new(&self.params, &self.open.header.env), Machine::new());
        let (mut overlay, mut batch) = (Overlay::new(&*self), Batch::default());
        for transaction in transactions {
            let outcome = match self.makes_failed_entries {
                true => machine.fail(&env, &overlay, &transaction),
                false => machine.execute(&env, &overlay, &transaction),
            };
            if let Ok(outcome) = outcome {
                overlay.commit(&outcome.access);
                let (executed, revisions) = (outcome.executed, self.revisions);
                batch.transactions.push(Included {
                    transaction: transaction.into(),
                    executed: executed.into(),
                    revisions,
                });
            }
        }
        batch.changes = overlay.into_changes();
        for (chain, changes) in &batch.changes {
            self.state.get_mut(chain).unwrap().extend(changes.writes.iter().cloned());
        }
        let executed = batch.transactions.iter().map(|included| included.to_executed()).collect();
        let mut parts = batch.into_parts(self.open.header.frames);
        tamper(&mut parts);
        self.publish(&parts);
        executed
    }

    /// Adds a frame to the record without executing it.
    pub fn publish(&mut self, parts: &[Part]) {
        for part in parts {
            let (info, encoded) = Part { frame: self.open.header.frames, ..part.clone() }.encode();
            self.header().blocks[part.chain.index()].add(&info);
            self.open.blocks.get_mut(&part.chain).unwrap().push(encoded);
        }
        self.header().frames += 1;
    }

    pub fn seal(&mut self) {
        let after = self.state_roots();
        let roots =
            std::mem::replace(&mut self.roots, after.clone()).into_iter().zip(after).map(Some).collect();
        let next = Self::open_after(&self.open.header);
        self.sealed.push(FinalSlot { record: std::mem::replace(&mut self.open, next), roots });
    }

    pub fn evidence<'a>(&'a self, history: Option<&'a Path>) -> Evidence<'a> {
        Evidence {
            history,
            params: &self.params,
            nodes: &NODES,
            genesis: &self.genesis,
            cold: None,
            source: self,
        }
    }

    /// Replays each frame as a piece of its own, which must find just what a serial replay does.
    pub fn check(&self, history: Option<&Path>) -> Findings {
        let [in_pieces, serial] = [1, usize::MAX].map(|piece_transactions| {
            self.check_by(history, &Method { piece_transactions, ..Method::default() })
        });
        assert_eq!((counts(&in_pieces), &in_pieces.compared), (counts(&serial), &serial.compared));
        in_pieces
    }

    pub fn check_by(&self, history: Option<&Path>, method: &Method<'_>) -> Findings {
        flotilla_check::check(&self.evidence(history), method, &mut |_, _| {}).unwrap()
    }

    fn open_after(parent: &RecordHeader) -> Record {
        let env = parent.child(parent.env.branch, parent.env.timestamp + 2);
        let header = RecordHeader::empty(env, CHAINS);
        Record {
            header: header.into(),
            blocks: (1..=CHAINS).map(|number| (chain(number), Vec::new())).collect(),
        }
    }

    fn state_roots(&self) -> Vec<B256> {
        let present = |state: &BTreeMap<Key, Value>| {
            state.clone().into_iter().filter(|(_, value)| *value != Value::Absent)
        };
        self.state
            .values()
            .map(|state| flotilla_trie::MemoryState::from_iter(present(state)).root())
            .collect()
    }
}

impl StateReader for Network {
    fn get(&self, chain: Chain, key: &Key) -> Option<Value> {
        Some(self.value(chain, *key))
    }
}

impl Source for Network {
    fn newest_final(&self, _: Slot) -> Result<Slot, SourceError> {
        Ok(self.sealed.len() as Slot)
    }

    fn fetch(&self, slot: Slot) -> Result<FinalSlot, SourceError> {
        Ok(self.sealed[slot as usize - 1].clone())
    }
}

/// The smallest cluster that survives any one failure. Faults name its nodes by their targets.
static NODES: std::sync::LazyLock<Vec<NodeSpec>> = std::sync::LazyLock::new(|| {
    let names: [(Role, &[&str]); 4] = [
        (Role::Builder, &["builder", "standby"]),
        (Role::Log, &["log_leader", "log_follower", "log_spare"]),
        (Role::Gateway, &["gateway", "gateway_spare", "gateway_sender"]),
        (Role::Verifier, &["verifier", "verifier_spare"]),
    ];
    let node = |role, name: &str| NodeSpec {
        name: name.into(),
        role,
        host: name.into(),
        zone: None,
        port: 0,
        metrics_port: 0,
        sends_only: name == "gateway_sender",
        rpc_port: (role == Role::Gateway).then_some(8545),
        voter: role == Role::Log,
        shards: Vec::new(),
        threads: 1,
        cache_mib: 0,
        blocks_mib: None,
        state_slots: None,
    };
    names.into_iter().flat_map(|(role, names)| names.iter().map(move |name| node(role, name))).collect()
});
