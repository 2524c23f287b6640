//! The world of a call program, which knows nothing of the state in advance. Each use of it becomes an [`Effect`], and
//! is done here too, to get this run's values.

use super::{
    Tracer, Unsupported,
    budget::{Budget, PRECOMPILE_GAS},
    call::{Callee, Ending, Message},
    graph::{Graph, ONE},
    held::Held,
    meter::Meter,
    world::{AccountId, SlotKey, World},
};
use crate::{
    calls::{self, Effect, End, Entry, Grain, Node, Place, Source, Split, State, Trace},
    facts::{Facts, MAX_CALLDATA},
    program::{Byte, EndingShape, LogShape, Reg, RequestShape, Template, word_at},
};
use alloy_primitives::{Address, B256, Bytes, U256};
use flotilla_protocol::{CallOutcome, Chain};

/// In all of one transaction's frames.
const MAX_NODES: usize = 400_000;

/// What the frames of one transaction share.
pub struct Shared<'a> {
    facts: &'a Facts<'a>,
    source: &'a dyn Source,
    pub split: &'a mut Split,
    /// The innermost frame that grew too long, and how to cut it instead.
    pub too_long: Option<(Entry, Grain)>,
    state: State,
    traces: Vec<Trace>,
    nodes: usize,
}

pub struct Single<'s, 'a> {
    pub shared: &'s mut Shared<'a>,
    /// Whether the calls that it makes become part of its own program.
    inlines: bool,

    /// The nodes of chains, of addresses and of their accounts.
    accounts: Vec<[Reg; 3]>,
    /// Accounts that are known to be warm.
    warm: Vec<AccountId>,
    /// Accounts that are known to have this code. No instruction that programs cover can change it.
    codes: Vec<(AccountId, (B256, Bytes))>,
    /// Slots that it has loaded, so that they are warm and in the journal of any crossing that it is in.
    slots: Held,
}

/// How a call ended in this run: its outcome and output, the gas spent and the refund.
pub type CallResult = (CallOutcome, Vec<u8>, [U256; 2]);

/// Gives a trace for the transaction itself, and one for each frame of bytecode that is not part of its caller's.
pub fn trace_calls(
    facts: &Facts,
    source: &dyn Source,
    split: &mut Split,
    merge_branches: bool,
) -> Result<Vec<Trace>, Unsupported> {
    let mut budget = Budget::default();
    loop {
        let (state, traces) = (State::default(), Vec::new());
        let mut shared = Shared { facts, source, split, too_long: None, state, traces, nodes: 0 };
        shared.state.start(facts, source).ok_or(Unsupported::Unread)?;
        let mut tracer = Single::tracer(&mut shared, facts.calldata, false, merge_branches, budget);
        let ending = tracer.transaction((0..facts.calldata.len() as u16).map(Byte::Calldata).collect());
        budget.take_back(tracer.graph.budget);
        let result = ending.and_then(|ending| {
            tracer.finish(Entry::transaction(facts.calldata), (Place::Start, Vec::new()), End::Return(ending))
        });
        match shared.too_long.filter(|_| budget.has_work_left()) {
            Some((entry, grain)) => shared.split.refine(&entry, grain),
            None => return result.map(|()| shared.traces),
        }
    }
}

impl<'s, 'a> Single<'s, 'a> {
    pub(super) fn tracer(
        shared: &'s mut Shared<'a>,
        input: &[u8],
        inlines: bool,
        merge_branches: bool,
        budget: Budget,
    ) -> Tracer<'a, Self> {
        let facts = shared.facts;
        Tracer::new(
            facts,
            input,
            merge_branches,
            budget,
            Self {
                shared,
                inlines,
                warm: Vec::new(),
                accounts: Vec::new(),
                codes: Vec::new(),
                slots: Held::new(1),
            },
        )
    }

    fn look_at_code(&mut self, graph: &mut Graph, account: Reg, is_read: bool) -> Result<Reg, Unsupported> {
        let hash =
            self.shared.state.code_hash(graph.value(account).to(), is_read).ok_or(Unsupported::Native)?;
        Ok(graph.emit_one(Effect::Code { account, is_read }, hash, 256))
    }

    /// A slot's account, as a node and as a place in the state, and the slot's node and value.
    fn slot(
        &mut self,
        graph: &mut Graph,
        [chain, address, slot]: SlotKey,
    ) -> Result<(Reg, usize, Reg, U256), Unsupported> {
        let account = self.account(graph, chain, address)?;
        Ok((account, graph.value(account).to(), slot, graph.value(slot)))
    }
}

impl Tracer<'_, Single<'_, '_>> {
    pub(super) fn finish(
        self,
        entry: Entry,
        (start, given): (Place, Vec<Option<Reg>>),
        end: End,
    ) -> Result<(), Unsupported> {
        let shared = self.world.shared;
        let nodes = self.graph.nodes.iter().map(|node| Node {
            op: node.op,
            value: node.value,
            bits: node.bits,
            known: node.known(),
        });
        shared.nodes += nodes.len();
        shared.traces.push(Trace {
            entry,
            start,
            has_joins: !given.is_empty() && shared.split.grain(&entry) == Grain::Joined,
            given,
            generation: shared.split.generation(),
            nodes: nodes.collect(),
            hashed: self.graph.hashed,
            effects: self.graph.effects,
            end,
        });
        if shared.nodes > MAX_NODES { Err(Unsupported::TooLong) } else { Ok(()) }
    }

    pub(super) fn concrete(&self, bytes: &[Byte]) -> Result<Vec<u8>, Unsupported> {
        let values = bytes.iter().map(|byte| self.graph.byte_value(*byte));
        if bytes.len() > MAX_CALLDATA { Err(Unsupported::TooLong) } else { Ok(values.collect()) }
    }

    /// Makes a call whose results are unknown but for its outcome and the length of its output.
    fn invoke(
        &mut self,
        callee: calls::Callee,
        message: &Message,
        (outcome, output, [spent, refund]): CallResult,
    ) -> Ending {
        if !message.is_static {
            self.world.slots.clear();
        }
        let effect = Effect::Invoke(Box::new((callee, params(message), self.graph.template(&message.input))));
        let results = [U256::ZERO, U256::from(Effect::shape(outcome, output.len())), spent, refund];
        let [place, shape, spent, refund] = self.graph.emit(effect, results.map(|value| (value, 64)));
        self.graph.pin(shape);
        let mut bytes = Vec::new();
        for offset in (0..output.len()).step_by(32) {
            let word = self.graph.returned(place, offset as u16, word_at(&output, offset));
            bytes.extend((0..32).map(|at| Byte::Of(word, at)).take(output.len() - offset));
        }
        Ending { outcome, output: bytes, meter: Meter::having_spent(message.gas, spent, refund) }
    }
}

pub fn params(message: &Message) -> calls::Params {
    [message.chain, message.origin_chain, message.caller, message.target, message.value, message.gas]
}

impl World for Single<'_, '_> {
    /// With how many accounts were known to be warm.
    type Checkpoint = (Reg, usize);
    type Crossing = ();

    const HAS_HALTS: bool = true;

    fn keccak(graph: &mut Graph, bytes: &[Byte]) -> Reg {
        graph.hash(bytes)
    }

    fn account(&mut self, graph: &mut Graph, chain: Reg, address: Reg) -> Result<AccountId, Unsupported> {
        if let Some([.., account]) = self.accounts.iter().find(|known| known[..2] == [chain, address]) {
            return Ok(*account);
        }
        let on =
            Chain::from_word(graph.value(chain), self.shared.facts.env.chain_ids).ok_or(Unsupported::Halt)?;
        let place = self
            .shared
            .state
            .account(self.shared.source, on, &graph.value(address))
            .ok_or(Unsupported::Unread)?;
        let account = graph.emit_one(Effect::Account { chain, address }, U256::from(place), 64);
        self.accounts.push([chain, address, account]);
        Ok(account)
    }

    fn address(&self, account: AccountId) -> Reg {
        self.accounts.iter().find(|known| known[2] == account).expect("this world named it")[1]
    }

    fn warm(&mut self, graph: &mut Graph, account: AccountId) -> Reg {
        if self.warm.contains(&account) {
            return ONE;
        }
        self.warm.push(account);
        let is_free = self.shared.state.warm(self.shared.facts, graph.value(account).to());
        graph.emit_one(Effect::Warm { account }, U256::from(is_free), 1)
    }

    fn balance(&mut self, graph: &mut Graph, account: AccountId) -> Reg {
        let balance = self.shared.state.balance(graph.value(account).to());
        graph.emit_one(Effect::Balance { account }, balance, 256)
    }

    fn set_balance(&mut self, graph: &mut Graph, account: AccountId, value: Reg) {
        self.shared.state.set_balance(graph.value(account).to(), graph.value(value));
        graph.emit(Effect::SetBalance { account, value }, []);
    }

    fn nonce(&mut self, graph: &mut Graph, account: AccountId) -> Reg {
        let nonce = self.shared.state.nonce(graph.value(account).to());
        graph.emit_one(Effect::Nonce { account }, nonce, 256)
    }

    fn code_hash(&mut self, graph: &mut Graph, account: AccountId) -> Result<Reg, Unsupported> {
        self.look_at_code(graph, account, false)
    }

    fn code(&mut self, graph: &mut Graph, account: AccountId) -> Result<(B256, Bytes), Unsupported> {
        if let Some((_, code)) = self.codes.iter().find(|(known, _)| *known == account) {
            return Ok(code.clone());
        }
        let place = graph.value(account).to();
        let hash = self.look_at_code(graph, account, true)?;
        let hash = B256::from(graph.pin(hash));
        if hash.is_zero() {
            return Ok((hash, Bytes::new()));
        }
        let code = self
            .shared
            .source
            .code_by_hash(self.shared.state.chain(place), hash)
            .ok_or(Unsupported::Unread)?;
        Ok(self.codes.push_mut((account, (hash, code))).1.clone())
    }

    fn open_proxy(&mut self, graph: &mut Graph, account: AccountId, code: Reg) -> Reg {
        let was_open = self.shared.state.open_proxy(graph.value(account).to(), graph.value(code));
        graph.emit_one(Effect::OpenProxy { account, code }, U256::from(was_open), 1)
    }

    fn standing(&mut self, graph: &mut Graph, key: SlotKey) -> Result<Reg, Unsupported> {
        let (account, place, slot, number) = self.slot(graph, key)?;
        let word =
            self.shared.state.read_standing(self.shared.source, place, &number).ok_or(Unsupported::Unread)?;
        Ok(graph.emit_one(Effect::Standing { account, slot }, word, 256))
    }

    fn sload(&mut self, graph: &mut Graph, meter: &mut Meter, key: SlotKey) -> Result<Reg, Unsupported> {
        let (account, place, slot, number) = self.slot(graph, key)?;
        if let Some(word) = self.slots.get([account, slot]) {
            return Ok(word);
        }
        let Shared { facts, source, state, .. } = self.shared;
        let [word, gas] = state.sload(facts, *source, place, &number).ok_or(Unsupported::Unread)?;
        let [word, gas] = graph.emit(Effect::Sload { account, slot }, [(word, 256), (gas, 64)]);
        meter.charge_node(graph, gas);
        self.slots.insert([account, slot], word);
        Ok(word)
    }

    fn sstore(
        &mut self,
        graph: &mut Graph,
        meter: &mut Meter,
        key: SlotKey,
        value: Reg,
    ) -> Result<(), Unsupported> {
        let (account, place, slot, number) = self.slot(graph, key)?;
        let Shared { facts, source, state, .. } = self.shared;
        let results =
            state.sstore(facts, *source, place, &number, graph.value(value)).ok_or(Unsupported::Unread)?;
        let [gas, refund] =
            graph.emit(Effect::Sstore { account, slot, value }, results.map(|result| (result, 64)));
        meter.charge_node(graph, gas);
        meter.add_refund(graph, refund);
        let was_loaded = self.slots.get([account, slot]).is_some();
        self.slots.overwrite(graph, slot);
        if was_loaded {
            self.slots.insert([account, slot], value);
        }
        Ok(())
    }

    fn tload(&mut self, graph: &mut Graph, key: SlotKey) -> Result<Reg, Unsupported> {
        let (account, place, slot, number) = self.slot(graph, key)?;
        let word = self.shared.state.tload(place, &number);
        Ok(graph.emit_one(Effect::Tload { account, slot }, word, 256))
    }

    fn tstore(&mut self, graph: &mut Graph, key: SlotKey, value: Reg) -> Result<(), Unsupported> {
        let (account, place, slot, number) = self.slot(graph, key)?;
        self.shared.state.tstore(place, &number, graph.value(value));
        graph.emit(Effect::Tstore { account, slot, value }, []);
        Ok(())
    }

    fn block_hash(&mut self, graph: &mut Graph, chain: Reg, number: Reg) -> Result<Reg, Unsupported> {
        let facts = self.shared.facts;
        let hash = facts
            .block_hash(facts.env.chain(graph.value(chain)).ok_or(Unsupported::Halt)?, graph.value(number));
        Ok(graph.emit_one(Effect::BlockHash { chain, number }, hash, 256))
    }

    fn log(&mut self, graph: &mut Graph, log: LogShape) {
        graph.emit(Effect::Log(log.into()), []);
    }

    fn checkpoint(&mut self, graph: &mut Graph) -> Self::Checkpoint {
        let checkpoint = self.shared.state.checkpoint();
        (graph.emit_one(Effect::Checkpoint, U256::from(checkpoint), 64), self.warm.len())
    }

    fn revert(&mut self, graph: &mut Graph, (checkpoint, warm): Self::Checkpoint) {
        self.warm.truncate(warm);
        self.slots.clear();
        self.shared.state.revert(graph.value(checkpoint).to());
        graph.emit(Effect::Revert { checkpoint }, []);
    }

    fn enter(&mut self, graph: &mut Graph, request: RequestShape, input: Template) {
        self.slots.clear();
        graph.emit(Effect::Enter((request, input).into()), []);
    }

    fn exit(&mut self, graph: &mut Graph, (): (), ending: EndingShape) {
        self.slots.clear();
        graph.emit(Effect::Exit(ending.into()), []);
    }

    fn run_code(
        tracer: &mut Tracer<Self>,
        message: &Message,
        callee: &Callee,
    ) -> Result<Ending, Unsupported> {
        let input = tracer.concrete(&message.input)?;
        let entry = Entry::call(callee.code_hash, &input, message.depth, message.is_static);
        if tracer.world.inlines && tracer.world.shared.split.grain(&entry) == Grain::Inlined {
            return tracer.run_code(message, callee);
        }
        let returned = tracer.trace_callee(entry, &input, message, callee)?;
        let callee = calls::Callee::Code {
            hash: callee.code_hash,
            depth: message.depth,
            is_static: message.is_static,
        };
        Ok(tracer.invoke(callee, message, returned))
    }

    fn run_precompile(
        tracer: &mut Tracer<Self>,
        message: &Message,
        address: Address,
    ) -> Result<Ending, Unsupported> {
        let (input, gas) = (tracer.concrete(&message.input)?, tracer.graph.value(message.gas).to());
        let (spent, output) = calls::precompile(&address, &input, gas).ok_or(Unsupported::Native)?;
        tracer.graph.budget.spend(spent as usize * PRECOMPILE_GAS);
        let returned = (CallOutcome::Success, output.into(), [U256::from(spent), U256::ZERO]);
        Ok(tracer.invoke(calls::Callee::Precompile(address), message, returned))
    }
}
