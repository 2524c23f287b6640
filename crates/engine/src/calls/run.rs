//! Runs a transaction on call programs.

use super::{
    Callee, Calls, Effect, End, Entry, Fragment, Params, Place, Precompiled, Receipts, Route, Source, State,
};
use crate::{
    facts::Facts,
    prefetch::prefetch,
    program::{Code, Exit, Op, Reg, Registers, SPEC, Template, word_at},
    routine::Kind,
};
use alloy_primitives::{Address, Bytes, U256, keccak256};
use flotilla_machine::{Access, Hashed, Machine, Outcome, Status, Tip};
use flotilla_protocol::{CallOutcome, Executed, StateReader};
use revm::precompile::{PrecompileSpecId, PrecompileStatus, Precompiles};
use std::sync::Arc;

/// A program cannot be interrupted, so a transaction that needs more than this is left to the machine. They are about
/// 1 ms of operations, and at most 3 of precompiles.
const MAX_COST: usize = 300_000;
const MAX_PRECOMPILE_GAS: u64 = 60_000;
/// Past this, a run notes no more sums, so those reads must be exact.
const MAX_SUMS_COST: usize = MAX_COST;
/// Up to this address, but for the first, precompiles only hash or copy. That is no slower than looking them up.
const LAST_HASHING_PRECOMPILE: Address = Address::with_last_byte(4);
const ECRECOVER: Address = Address::with_last_byte(1);
/// An [`Effect::Invoke`] has this many results. The callee's registers come next.
const INVOKE_RESULTS: Reg = 4;
/// A hash is not noted again if it is among the last so many.
const RECENT_HASHES: usize = 16;
const PREFETCHED_EFFECTS: usize = 24;

#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// The run notes its sums, and its result has no logs and no journal.
    Rehearsal,
    /// The run notes its sums and its hashes, in case what it read turns out stale.
    Guess,
    Result,
}

/// One thread's.
#[derive(Default)]
pub struct Buffers {
    /// That of the last transaction.
    pub state: State,
    /// What it paid to precompiles.
    pub precompile_gas: u64,
    /// Those that a guess used.
    pub hashes: Vec<Hashed>,
    /// Every call's output so far, end to end.
    returned: Vec<u8>,
    spare_inputs: Vec<Vec<u8>>,
    /// Words on their way through a join.
    moved: Vec<U256>,
    pub receipts: Receipts,
}

impl Buffers {
    /// Gives the last run's outcome all that it lacks. `source` is read only for code.
    pub fn complete(
        &mut self,
        facts: &Facts,
        source: &impl StateReader,
        outcome: &mut Outcome,
    ) -> Option<()> {
        self.receipts.complete(&mut self.state.record.runs(), facts.env.rules, &mut outcome.executed);
        self.state
            .touches(facts, source, outcome.executed.gas_used)
            .map(|touches| outcome.access.touches = touches)
    }
}

enum Stop {
    Exit(Exit),
    /// The transaction is left to the machine, perhaps for want of a fragment.
    Machine(Option<Route>),
}

const UNFIT: Stop = Stop::Machine(None);

/// How a frame ended. Its output is the end of [`Buffers::returned`], from `output` on.
struct Ended {
    outcome: CallOutcome,
    output: usize,
    spent: u64,
    refund: i64,
}

struct Run<'a> {
    calls: &'a Calls,
    facts: &'a Facts<'a>,
    source: &'a dyn Source,
    buffers: &'a mut Buffers,
    purpose: Purpose,
    cost: usize,
    sums_cost: usize,
}

impl Calls {
    /// Gives the machine's result, though with its touches in another order, or else where a fragment is lacking.
    pub fn run(
        &self,
        facts: &Facts,
        source: &impl StateReader,
        regs: &mut Registers,
        buffers: &mut Buffers,
    ) -> Result<Outcome, Option<Route>> {
        let mut outcome = self.run_in_place(facts, source, regs, buffers, Purpose::Result)?;
        buffers.complete(facts, source, &mut outcome).ok_or(None)?;
        Ok(outcome)
    }

    /// The same, but leaves the reads, writes, output, logs and journal in [`Buffers::state`].
    pub fn run_in_place(
        &self,
        facts: &Facts,
        source: &impl StateReader,
        regs: &mut Registers,
        buffers: &mut Buffers,
        purpose: Purpose,
    ) -> Result<Outcome, Option<Route>> {
        buffers.state.start(facts, source).ok_or(None)?;
        buffers.returned.clear();
        regs.memory.clear();
        buffers.hashes.clear();
        (regs.base, regs.chain_ids, buffers.precompile_gas) = (0, Some(facts.env.chain_ids), 0);
        let mut run = Run { calls: self, facts, source, buffers, purpose, cost: 0, sums_cost: 0 };
        let Ended { outcome, output, spent, refund } =
            match run.frame(Entry::transaction(facts.calldata), regs, facts.calldata) {
                Ok(ended) => ended,
                Err(Stop::Machine(route)) => return Err(route),
                Err(Stop::Exit(_)) => unreachable!("a frame follows its own exits"),
            };
        let Buffers { state, returned, .. } = buffers;
        let gas_used = facts.terms.gas_used(spent, refund);
        let tip = Tip {
            chain: facts.context.home,
            coinbase: facts.env.coinbase,
            amount: facts.terms.tip(gas_used),
        };
        state.finish(facts, &returned[output..]).ok_or(None)?;
        Ok(Outcome {
            access: Access { touches: Vec::new(), tip: (!tip.amount.is_zero()).then_some(tip) },
            executed: Executed {
                context: facts.final_context(outcome, &state.standing),
                gas_used,
                output: Bytes::new(),
                logs: Vec::new(),
                journal: Vec::new(),
            },
            status: match outcome {
                CallOutcome::Success => Status::Success,
                CallOutcome::Failure => Status::Revert,
                CallOutcome::Undeclared => Status::Undeclared,
            },
            gas_spent: facts.terms.gas_spent(spent),
        })
    }
}

/// The gas and the output of a call that succeeds.
pub fn precompile(address: &Address, input: &[u8], gas: u64) -> Option<(u64, Bytes)> {
    let precompile = Precompiles::new(PrecompileSpecId::from_spec_id(SPEC)).get(address)?;
    let output = precompile.execute(input, gas.min(MAX_PRECOMPILE_GAS), 0).ok()?;
    matches!(output.status, PrecompileStatus::Success).then_some((output.gas_used, output.bytes))
}

fn remembered(cache: &Precompiled, address: Address, input: &[u8], gas: u64) -> Option<(u64, Bytes)> {
    let key = (address, keccak256(input));
    cache
        .get(&key)
        .or_else(|| precompile(&address, input, gas).inspect(|result| cache.insert(key, result.clone())))
}

impl Calls {
    /// One that shares their recovered signers. A call that lacks keys runs in it, and again each time that some come.
    pub fn machine(&self) -> Machine {
        let cache = self.precompiled.clone();
        let recover = move |input: &[u8]| {
            remembered(&cache, ECRECOVER, input, u64::MAX).expect("it fails only for gas").1
        };
        Machine::with_recover(Arc::new(recover))
    }

    /// With no programs, but the same results of precompiles.
    pub fn emptied(&self) -> Self {
        Self { precompiled: self.precompiled.clone(), ..Self::default() }
    }
}

impl Run<'_> {
    /// Its parameters must be in the first registers.
    fn frame(&mut self, entry: Entry, regs: &mut Registers, input: &[u8]) -> Result<Ended, Stop> {
        let lacking = |place| Stop::Machine(Some(Route::new(&entry, place)));
        let mut place = Place::Start;
        let tree = self.calls.enter(&entry).ok_or_else(|| lacking(place))?;
        let callers_memory = tree.has_joins.then(|| regs.memory.enter().ok_or(UNFIT)).transpose()?;
        let ending = loop {
            let (id, fragment) = tree.fragments.get(&place).ok_or_else(|| lacking(place))?;
            prefetch(&fragment.effects[..fragment.effects.len().min(PREFETCHED_EFFECTS)]);
            self.cost += fragment.cost;
            if self.cost > MAX_COST || regs.frame().len() < fragment.registers {
                return Err(UNFIT);
            }
            let ran = fragment.routine.run_kinds::<{ Effect::KINDS }, _>(
                regs,
                input,
                #[inline(always)]
                |kind, op, regs| self.step((fragment, kind), op, regs, input),
            );
            if ran.is_ok() && self.purpose != Purpose::Result {
                self.sums_cost += fragment.sums_cost;
                if self.sums_cost <= MAX_SUMS_COST {
                    fragment.sums.iter().for_each(|sum| self.buffers.state.note_sum(sum, regs));
                }
            }
            place = match (ran, &fragment.end) {
                (Err(Stop::Exit(exit)), _) => Place::Exit(*id, exit),
                (Err(stop), _) => return Err(stop),
                (Ok(()), End::Return(ending)) => break ending,
                (Ok(()), End::Join(join, moves)) => {
                    let moved = &mut self.buffers.moved;
                    moved.clear();
                    moved.extend(moves.iter().map(|(from, _)| regs[*from]));
                    moves.iter().zip(moved).for_each(|((_, to), word)| regs[*to] = *word);
                    Place::Join(*join)
                }
            };
        };
        callers_memory.into_iter().for_each(|callers| regs.memory.leave(callers));
        let returned = &mut self.buffers.returned;
        let output = returned.len();
        ending.output.append(returned, regs, input);
        Ok(Ended { outcome: ending.outcome, output, spent: ending.spent(regs), refund: ending.refund(regs) })
    }

    #[inline(always)]
    fn step(
        &mut self,
        (fragment, kind): (&Fragment, Option<Kind>),
        op: &Op,
        regs: &mut Registers,
        input: &[u8],
    ) -> Result<(), Stop> {
        let (index, [a, b, _]) = (usize::from(op.imm), op.args);
        // With these assertions, the code for one kind has only its own arm.
        if kind.map_or(op.code == Code::Effect, |kind| kind >= Code::KINDS) {
            let effect = &fragment.effects[index];
            assert!(kind.is_none_or(|kind| kind == effect.kind()));
            return self.effect(effect, op.out, regs, input);
        }
        assert!(kind.is_none_or(|kind| kind == op.code.kind()));
        regs[op.out] = match op.code {
            Code::Input(which) => self.facts.input(which),
            Code::Calldata => word_at(input, index),
            Code::Returned => word_at(&self.buffers.returned, regs.small(a) + index),
            Code::Keccak => regs.with_bytes(&fragment.hashed[index], input, |regs, bytes| {
                regs.hashes
                    .of_bytes(bytes)
                    .map_or_else(|| keccak256(bytes).into(), |hashed| self.note(hashed))
            }),
            Code::HashPair => self.note(regs.hash_pair(a, b)),
            Code::Load => {
                let offset = regs[a];
                word_at(regs.memory.reach(&offset, 32).ok_or(UNFIT)?, 0)
            }
            Code::Store => {
                let (offset, word) = (regs[a], regs[b].to_be_bytes::<32>());
                return regs.memory.store(Some(offset), &word).ok_or(UNFIT);
            }
            _ => return op.compute(regs).map_err(Stop::Exit),
        };
        Ok(())
    }

    #[inline(always)]
    fn note(&mut self, hashed: &Hashed) -> U256 {
        let noted = &mut self.buffers.hashes;
        if self.purpose == Purpose::Guess
            && !noted.iter().rev().take(RECENT_HASHES).any(|it| it.hash == hashed.hash)
        {
            noted.push(hashed.clone());
        }
        hashed.hash
    }

    #[inline(always)]
    fn effect(&mut self, effect: &Effect, out: Reg, regs: &mut Registers, input: &[u8]) -> Result<(), Stop> {
        let (facts, source) = (self.facts, self.source);
        let state = &mut self.buffers.state;
        match *effect {
            Effect::Log(_) | Effect::Enter(_) | Effect::Exit(_) if self.purpose == Purpose::Rehearsal => {}
            Effect::Account { chain, address } => {
                let account = state.account(source, regs.chain(chain).ok_or(UNFIT)?, &regs[address]);
                regs[out] = U256::from(account.ok_or(UNFIT)?);
            }
            Effect::Warm { account } => regs[out] = U256::from(state.warm(facts, regs.small(account))),
            Effect::Balance { account } => regs[out] = state.balance(regs.small(account)),
            Effect::Nonce { account } => regs[out] = state.nonce(regs.small(account)),
            Effect::Code { account, is_read } => {
                regs[out] = state.code_hash(regs.small(account), is_read).ok_or(UNFIT)?
            }
            Effect::SetBalance { account, value } => state.set_balance(regs.small(account), regs[value]),
            Effect::OpenProxy { account, code } => {
                regs[out] = U256::from(state.open_proxy(regs.small(account), regs[code]))
            }
            Effect::Standing { account, slot } => {
                regs[out] = state.read_standing(source, regs.small(account), &regs[slot]).ok_or(UNFIT)?
            }
            Effect::Sload { account, slot } => {
                [regs[out], regs[out + 1]] =
                    state.sload(facts, source, regs.small(account), &regs[slot]).ok_or(UNFIT)?
            }
            Effect::Sstore { account, slot, value } => {
                [regs[out], regs[out + 1]] =
                    state.sstore(facts, source, regs.small(account), &regs[slot], regs[value]).ok_or(UNFIT)?
            }
            Effect::Tload { account, slot } => regs[out] = state.tload(regs.small(account), &regs[slot]),
            Effect::Tstore { account, slot, value } => {
                state.tstore(regs.small(account), &regs[slot], regs[value])
            }
            Effect::BlockHash { chain, number } => {
                regs[out] = facts.block_hash(regs.chain(chain).ok_or(UNFIT)?, regs[number])
            }
            Effect::Load(load) => {
                let offset = regs[load.offset()];
                regs[out] = regs.memory.load(load, input, &offset).ok_or(UNFIT)?;
            }
            Effect::Store(ref store) => {
                let offset = store.0.map(|offset| regs[offset]);
                regs.with_bytes(&store.1, input, |regs, bytes| regs.memory.store(offset, bytes))
                    .ok_or(UNFIT)?;
            }
            Effect::Log(ref log) => state.log(
                regs.chain(log.chain).ok_or(UNFIT)?,
                regs.address(log.address),
                log.topics.len(),
                |bytes| {
                    log.topics
                        .iter()
                        .for_each(|topic| bytes.extend_from_slice(&regs[*topic].to_be_bytes::<32>()));
                    log.data.append(bytes, regs, input);
                },
            ),
            Effect::Checkpoint => regs[out] = U256::from(state.checkpoint()),
            Effect::Revert { checkpoint } => state.revert(regs.small(checkpoint)),
            Effect::Enter(ref crossing) => {
                state.enter(&crossing.0, regs, |bytes| crossing.1.append(bytes, regs, input))
            }
            Effect::Exit(ref ending) => {
                state.exit(ending, regs, |bytes| ending.output.append(bytes, regs, input))
            }
            Effect::Invoke(ref call) => return self.invoke(call, out, regs, input),
        }
        Ok(())
    }

    #[inline(never)]
    fn invoke(
        &mut self,
        (callee, params, template): &(Callee, Params, Template),
        out: Reg,
        regs: &mut Registers,
        own_input: &[u8],
    ) -> Result<(), Stop> {
        let mut input = self.buffers.spare_inputs.pop().unwrap_or_default();
        input.clear();
        template.append(&mut input, regs, own_input);
        let ended = match *callee {
            Callee::Code { hash, depth, is_static } => {
                let (base, first) = (regs.base, out + INVOKE_RESULTS);
                let (own, callees) = regs.frame().split_at_mut_checked(first.into()).ok_or(UNFIT)?;
                for (word, param) in callees.get_mut(..params.len()).ok_or(UNFIT)?.iter_mut().zip(params) {
                    *word = own[usize::from(*param)];
                }
                regs.base += first;
                let ended = self.frame(Entry::call(hash, &input, depth, is_static), regs, &input)?;
                regs.base = base;
                ended
            }
            Callee::Precompile(address) => {
                self.precompile(address, &input, regs.small(params[5]) as u64).ok_or(UNFIT)?
            }
        };
        self.buffers.spare_inputs.push(input);
        let len = self.buffers.returned.len() - ended.output;
        let results =
            [ended.output as u64, Effect::shape(ended.outcome, len), ended.spent, ended.refund as u64];
        (out..).zip(results).for_each(|(reg, result)| regs[reg] = U256::from(result));
        Ok(())
    }

    fn precompile(&mut self, address: Address, input: &[u8], gas: u64) -> Option<Ended> {
        let gas = gas.min(MAX_PRECOMPILE_GAS - self.buffers.precompile_gas);
        let (spent, bytes) = if address != ECRECOVER && address <= LAST_HASHING_PRECOMPILE {
            precompile(&address, input, gas)?
        } else {
            remembered(&self.calls.precompiled, address, input, gas)?
        };
        self.buffers.precompile_gas += spent;
        let output = self.buffers.returned.len();
        self.buffers.returned.extend_from_slice(&bytes);
        (spent <= gas).then_some(Ended { outcome: CallOutcome::Success, output, spent, refund: 0 })
    }
}
