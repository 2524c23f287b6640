//! The world of a whole program, which settles every effect while it is traced.
//!
//! Keys are nodes, so two of them may be equal in one transaction and not in the next. The trace follows this
//! run: keys that are equal here get a guard that they are, and opening a key checks that it is a new one.

use super::{
    Tracer, Unsupported,
    budget::Budget,
    call::{Callee, Ending, Message},
    graph::{Graph, ONE, ZERO},
    journal::{Journal, Mark},
    meter::Meter,
    world::{AccountId, SlotKey, World},
};
use crate::{
    facts::{Facts, Listing, NONCE_KEY},
    program::{
        Access, Byte, COSTS, Effects, EndingShape, Field, Input, LogShape, Program, Pure, Reg, RequestShape,
        Template, Write,
    },
};
use alloy_primitives::{
    Address, B256, Bytes,
    map::{HashMap, HashSet},
};
use flotilla_protocol::{Chain, Key, SYSTEM_ADDRESS, StateReader, Value};
use revm::bytecode::opcode::BLOCKHASH;

/// A place in [`Whole::accessed`].
pub type AccessId = u16;
/// The signer's account at home.
const SIGNER: AccessId = 0;

const MAX_ACCESSES: usize = 128;
const MAX_PASSES: usize = 3;

pub struct Whole<'a> {
    facts: &'a Facts<'a>,
    state: &'a dyn StateReader,
    pub(super) accessed: Vec<Accessed>,
    changes: Changes,
    journal: Journal,
    standing: Reg,
}

pub struct Accessed {
    pub access: Access,
    chain: Chain,
    key: Key,
    value: Value,
}

/// What a revert undoes.
#[derive(Clone, Default)]
pub struct Changes {
    /// Words and balances.
    written: HashMap<AccessId, Reg>,
    warm: HashSet<AccessId>,
    /// Proxies that are open by now, and the code that they were given if they were not before.
    opened: HashMap<AccessId, Reg>,
    transient: Vec<(SlotKey, Reg)>,
    logs: Vec<LogShape>,
}

/// The first pass finds which bytes of the data are offsets, lengths and selectors. The next treats those as
/// constants, which folds away nearly all ABI decoding.
pub fn trace_whole(
    facts: &Facts,
    state: &dyn StateReader,
    merge_branches: bool,
) -> Result<Program, Unsupported> {
    let mut fixed = HashSet::<u16>::default();
    let mut passes = 0;
    loop {
        let world = Whole {
            facts,
            state,
            accessed: Vec::new(),
            changes: Changes::default(),
            journal: Journal::default(),
            standing: ZERO,
        };
        let mut tracer = Tracer::new(facts, facts.calldata, merge_branches, Budget::default(), world);
        let byte = |(offset, byte): (u16, &u8)| {
            if fixed.contains(&offset) { Byte::Const(*byte) } else { Byte::Calldata(offset) }
        };
        let ending = tracer.transaction((0..).zip(facts.calldata).map(byte).collect())?;
        let effects = tracer.effects(ending)?;
        passes += 1;
        if tracer.graph.structural.is_empty() || passes == MAX_PASSES {
            return Ok(tracer.compile(effects, &fixed));
        }
        fixed.extend(tracer.graph.structural);
    }
}

impl Tracer<'_, Whole<'_>> {
    /// What the transaction leaves behind, once it has ended.
    fn effects(&mut self, ending: EndingShape) -> Result<Effects, Unsupported> {
        if self.world.changes.written.contains_key(&SIGNER) {
            let prepaid = self.input(Input::Prepaid);
            self.credit(SIGNER, prepaid)?;
        }
        let Whole { accessed, changes, journal, standing, .. } = &mut self.world;
        let write = |(access, accessed): (AccessId, &Accessed)| {
            Some(Write { access, field: accessed.field(), value: *changes.written.get(&access)? })
        };
        let opened =
            changes.opened.iter().map(|(&access, &value)| Write { access, field: Field::CodeHash, value });
        let writes = (0..).zip(&*accessed).filter_map(write).chain(opened).collect();
        Ok(Effects {
            ending,
            writes,
            logs: std::mem::take(&mut changes.logs),
            journal: journal.finish(),
            standing: *standing,
        })
    }
}

impl World for Whole<'_> {
    type Checkpoint = (Changes, Mark);
    type Crossing = (Mark, RequestShape, Template);

    const HAS_HALTS: bool = false;

    /// Openings hash templates side by side.
    fn keccak(graph: &mut Graph, bytes: &[Byte]) -> Reg {
        graph.keccak(bytes)
    }

    fn account(&mut self, graph: &mut Graph, chain: Reg, address: Reg) -> Result<AccountId, Unsupported> {
        self.access(graph, chain, address, None)
    }

    fn address(&self, account: AccountId) -> Reg {
        self.accessed[usize::from(account)].access.address
    }

    /// A slot too.
    fn warm(&mut self, graph: &mut Graph, id: AccessId) -> Reg {
        let Accessed { chain, key, .. } = self.accessed[usize::from(id)];
        if !self.changes.warm.insert(id) {
            ONE
        // The system contract's address is pinned, so no other path takes the last branch for it.
        } else if self.facts.listing() == Listing::Chains && key != Key::Account(SYSTEM_ADDRESS) {
            ZERO
        } else {
            graph.listed(id, self.facts.lists(chain, &key))
        }
    }

    fn balance(&mut self, graph: &mut Graph, account: AccountId) -> Reg {
        self.current(graph, account)
    }

    fn set_balance(&mut self, _: &mut Graph, account: AccountId, balance: Reg) {
        self.changes.written.insert(account, balance);
    }

    /// Only whether it is zero matters, and the signer's has just gone up unless it used a key's.
    fn nonce(&mut self, graph: &mut Graph, account: AccountId) -> Reg {
        if account == SIGNER && !self.facts.terms.is_keyed {
            ONE
        } else {
            self.observe(graph, account, Field::Nonce)
        }
    }

    fn open_nonce_key(&mut self, graph: &mut Graph, home: Reg) -> Result<(), Unsupported> {
        if self.facts.terms.is_keyed {
            let system = graph.constant(SYSTEM_ADDRESS.into_word().into());
            let slot = graph.input(Input::NonceSlot, self.facts.input(Input::NonceSlot));
            assert_eq!(self.access(graph, home, system, Some(slot))?, NONCE_KEY);
        }
        Ok(())
    }

    fn code_hash(&mut self, graph: &mut Graph, account: AccountId) -> Result<Reg, Unsupported> {
        let hash = self.observe(graph, account, Field::CodeHash);
        let is_new_proxy = self.changes.opened.contains_key(&account) && !graph.truth(hash);
        if is_new_proxy { Err(Unsupported::Native) } else { Ok(hash) }
    }

    fn code(&mut self, graph: &mut Graph, account: AccountId) -> Result<(B256, Bytes), Unsupported> {
        let hash = self.observe(graph, account, Field::CodeHash);
        let hash = B256::from(graph.pin(hash));
        if hash.is_zero() {
            return self.code_hash(graph, account).map(|_| (hash, Bytes::new()));
        }
        let accessed = &mut self.accessed[usize::from(account)];
        let code = self.state.code_by_hash(accessed.chain, hash).ok_or(Unsupported::Unread)?;
        (accessed.access.with_code, accessed.access.code_bytes) = (true, code.len() as u32);
        Ok((hash, code))
    }

    fn open_proxy(&mut self, graph: &mut Graph, account: AccountId, code: Reg) -> Reg {
        let is_again = self.changes.opened.insert(account, code).is_some();
        if is_again { ONE } else { self.observe(graph, account, Field::CodeHash) }
    }

    fn standing(&mut self, graph: &mut Graph, [chain, address, slot]: SlotKey) -> Result<Reg, Unsupported> {
        let id = self.access(graph, chain, address, Some(slot))?;
        self.standing = self.current(graph, id);
        Ok(self.standing)
    }

    fn sload(
        &mut self,
        graph: &mut Graph,
        meter: &mut Meter,
        [chain, address, slot]: SlotKey,
    ) -> Result<Reg, Unsupported> {
        let id = self.access(graph, chain, address, Some(slot))?;
        let is_free = self.warm(graph, id);
        meter.charge_unless(graph, is_free, COSTS.cold_storage_additional_cost());
        let value = self.current(graph, id);
        self.journal.loads.push((id, [address, slot, value]));
        Ok(value)
    }

    fn sstore(
        &mut self,
        graph: &mut Graph,
        meter: &mut Meter,
        [chain, address, slot]: SlotKey,
        value: Reg,
    ) -> Result<(), Unsupported> {
        let id = self.access(graph, chain, address, Some(slot))?;
        let is_free = self.warm(graph, id);
        meter.charge_unless(graph, is_free, COSTS.cold_storage_cost());
        let values = [self.original(graph, id), self.current(graph, id), value];
        let (cost, refund) = (graph.apply(Pure::StoreCost, values), graph.apply(Pure::StoreRefund, values));
        meter.charge_node(graph, cost);
        meter.add_refund(graph, refund);
        self.changes.written.insert(id, value);
        self.journal.stores.push((id, [address, slot, value]));
        Ok(())
    }

    fn tload(&mut self, graph: &mut Graph, key: SlotKey) -> Result<Reg, Unsupported> {
        Ok(*self.transient(graph, key))
    }

    fn tstore(&mut self, graph: &mut Graph, key: SlotKey, value: Reg) -> Result<(), Unsupported> {
        *self.transient(graph, key) = value;
        Ok(())
    }

    fn block_hash(&mut self, _: &mut Graph, _: Reg, _: Reg) -> Result<Reg, Unsupported> {
        Err(Unsupported::Instruction(BLOCKHASH))
    }

    fn log(&mut self, _: &mut Graph, log: LogShape) {
        self.changes.logs.push(log);
    }

    fn checkpoint(&mut self, _: &mut Graph) -> Self::Checkpoint {
        (self.changes.clone(), self.journal.mark())
    }

    fn revert(&mut self, _: &mut Graph, (changes, mark): Self::Checkpoint) {
        self.changes = changes;
        self.journal.revert(mark);
    }

    fn enter(&mut self, _: &mut Graph, request: RequestShape, input: Template) -> Self::Crossing {
        (self.journal.enter(), request, input)
    }

    fn exit(&mut self, _: &mut Graph, (entered, request, input): Self::Crossing, ending: EndingShape) {
        self.journal.exit(entered, request, input, ending);
    }

    fn run_code(
        tracer: &mut Tracer<Self>,
        message: &Message,
        callee: &Callee,
    ) -> Result<Ending, Unsupported> {
        tracer.run_code(message, callee)
    }

    fn run_precompile(_: &mut Tracer<Self>, _: &Message, _: Address) -> Result<Ending, Unsupported> {
        Err(Unsupported::Native)
    }
}

impl Whole<'_> {
    fn observe(&self, graph: &mut Graph, id: AccessId, field: Field) -> Reg {
        graph.observe(id, field, field.of(&self.accessed[usize::from(id)].value))
    }

    /// A slot's word or an account's balance.
    fn current(&self, graph: &mut Graph, id: AccessId) -> Reg {
        self.changes.written.get(&id).copied().unwrap_or_else(|| self.original(graph, id))
    }

    fn original(&self, graph: &mut Graph, id: AccessId) -> Reg {
        let value = self.observe(graph, id, self.accessed[usize::from(id)].field());
        if id != SIGNER {
            return value;
        }
        let prepaid = graph.input(Input::Prepaid, self.facts.input(Input::Prepaid));
        graph.binary(Pure::Sub, value, prepaid)
    }

    fn transient(&mut self, graph: &mut Graph, key: SlotKey) -> &mut Reg {
        let transient = &mut self.changes.transient;
        let found = transient
            .iter()
            .position(|(other, _)| (0..3).rev().all(|part| graph.same(key[part], other[part])));
        let index = found.unwrap_or_else(|| {
            transient.push((key, ZERO));
            transient.len() - 1
        });
        &mut transient[index].1
    }

    fn access(
        &mut self,
        graph: &mut Graph,
        chain: Reg,
        address: Reg,
        slot: Option<Reg>,
    ) -> Result<AccessId, Unsupported> {
        let access = Access { chain, address, slot, with_code: false, code_bytes: 0 };
        let chain =
            Chain::from_word(graph.value(chain), self.facts.env.chain_ids).ok_or(Unsupported::Halt)?;
        let address = Address::from_word(graph.value(address).into());
        let key = slot.map_or(Key::Account(address), |slot| Key::Storage(address, graph.value(slot)));
        if let Some(id) =
            self.accessed.iter().position(|earlier| (earlier.chain, earlier.key) == (chain, key))
        {
            for (part, earlier) in access.regs().zip(self.accessed[id].access.regs()) {
                graph.same(part, earlier);
            }
            return Ok(id as AccessId);
        }
        if self.accessed.len() == MAX_ACCESSES {
            return Err(Unsupported::TooLong);
        }
        let id = self.accessed.len() as AccessId;
        let value = self.state.get(chain, &key).ok_or(Unsupported::Unread)?;
        self.accessed.push(Accessed { access, chain, key, value });
        graph.open(id);
        Ok(id)
    }
}

impl Accessed {
    fn field(&self) -> Field {
        if self.access.slot.is_some() { Field::Word } else { Field::Balance }
    }
}
