//! A path's receipt, apart from the few words that vary. With those it gives logs and calls to be packed, and builds none.

use super::{CallShape, Code, Effects, Field, Program, Reg, Template, Words};
use crate::{facts::Facts, prefetch::prefetch};
use alloy_primitives::{B256, Bytes, U256};
use flotilla_protocol::{
    CallView, Chain, ChainIds, ChainSet, KEPT_OUTPUT_BYTES, LogView, Receipt, Row, Rules, Sheet,
    StorageAccess, kept_output,
};
use foldhash::HashMap;
use smallvec::SmallVec;
use std::{collections::BTreeSet, ops::Index, sync::Arc};

/// Its registers are its own: its constants, and then the words that vary. Its counts have a cache line to themselves.
#[repr(align(128))]
pub struct Stencil {
    /// Without the writes.
    effects: Effects,
    mappings: Vec<Mapping>,
    constants: Vec<U256>,
    chain_ids: ChainIds,
}

/// A slot that is the hash of two words.
struct Mapping {
    chain: Reg,
    slot: Reg,
    preimage: Template,
}

impl Stencil {
    /// Also gives the program's registers whose values fill it. Those that `is_first` accepts come first.
    pub fn new(program: &Program, is_first: impl Fn(&Reg) -> bool) -> (Self, Vec<Reg>) {
        let mut stencil = Self {
            effects: Effects { writes: Vec::new(), ..program.effects.clone() },
            mappings: mappings(program),
            constants: Vec::new(),
            chain_ids: program.chain_ids,
        };
        let mut regs = BTreeSet::new();
        stencil.visit(&mut |reg| _ = regs.insert(*reg));
        let mut varying = Vec::from_iter(regs.split_off(&(program.constants.len() as Reg)));
        varying.sort_by_key(|reg| !is_first(reg));
        stencil.constants.extend(regs.iter().map(|reg| program.constants[usize::from(*reg)]));
        let renamed = HashMap::<Reg, Reg>::from_iter(regs.iter().chain(&varying).copied().zip(0..=Reg::MAX));
        stencil.visit(&mut |reg| *reg = renamed[reg]);
        (stencil, varying)
    }

    fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        self.effects.visit(visit);
        for Mapping { chain, slot, preimage } in &mut self.mappings {
            [chain, slot].into_iter().for_each(&mut *visit);
            preimage.visit(visit);
        }
    }

    /// Roughly how much memory it takes. It shares its templates' constant bytes with the program.
    pub fn bytes(&self) -> usize {
        let Effects { logs, journal, .. } = &self.effects;
        size_of::<Self>()
            + size_of_val(&self.constants[..])
            + 2 * (size_of_val(&logs[..]) + size_of_val(&journal[..]) + size_of_val(&self.mappings[..]))
    }
}

/// Those that the program writes, and the mappings that they are nested in.
fn mappings(program: &Program) -> Vec<Mapping> {
    let hashes = program.ops.iter().filter(|op| op.code == Code::Keccak);
    let hashes = hashes.map(|op| (op.out, &program.hashed[usize::from(op.imm)]));
    let pairs = HashMap::from_iter(hashes.filter(|(_, preimage)| preimage.len() == 64));
    let mut slots = BTreeSet::new();
    for write in program.effects.writes.iter().filter(|write| write.field == Field::Word) {
        let access = program.accesses[usize::from(write.access)];
        let outer = access.slot.and_then(|slot| pairs.get(&slot)).into_iter().flat_map(|it| it.regs());
        slots.extend(outer.chain(access.slot).map(|slot| (access.chain, slot)));
    }
    let mapping = |(chain, slot)| Some(Mapping { chain, slot, preimage: Template::clone(pairs.get(&slot)?) });
    slots.into_iter().filter_map(mapping).collect()
}

/// Some transactions' stencils, and the words that fill them.
pub struct Stencilled {
    /// Each once, since all threads share their counts.
    stencils: SmallVec<[Arc<Stencil>; 16]>,
    /// For each transaction: its stencil, and where its words start.
    rows: SmallVec<[(u32, u32); 16]>,
    words: Vec<U256>,
    rules: Rules,
}

/// One row's registers.
struct Filled<'a> {
    stencil: &'a Stencil,
    words: &'a [U256],
}

impl Index<Reg> for Filled<'_> {
    type Output = U256;

    #[inline(always)]
    fn index(&self, reg: Reg) -> &U256 {
        let (reg, constants) = (usize::from(reg), &self.stencil.constants);
        constants.get(reg).unwrap_or_else(|| &self.words[reg - constants.len()])
    }
}

impl Words for Filled<'_> {
    #[inline(always)]
    fn chain_ids(&self) -> Option<ChainIds> {
        Some(self.stencil.chain_ids)
    }
}

impl Stencilled {
    pub fn with_capacity(words: usize, rules: Rules) -> Self {
        Self { stencils: SmallVec::new(), rows: SmallVec::new(), words: Vec::with_capacity(words), rules }
    }

    /// Starts a row, whose words must be added to what this gives.
    pub fn push(&mut self, stencil: &Arc<Stencil>) -> &mut Vec<U256> {
        let place = self.stencils.iter().position(|known| Arc::ptr_eq(known, stencil)).unwrap_or_else(|| {
            self.stencils.push(stencil.clone());
            self.stencils.len() - 1
        });
        self.rows.push((place as u32, self.words.len() as u32));
        &mut self.words
    }

    pub fn receipt(self: &Arc<Self>, row: u32, facts: &Facts) -> Receipt {
        let (effects, regs) = self.row(row);
        let context = facts.final_context(effects.ending.outcome, &regs[effects.standing]);
        let entered = effects.journal.iter().map(|call| regs.entered(call.request.to_chain));
        let touched = entered.chain([context.home]).collect();
        Receipt::on_sheet(self.clone(), row, context, effects.gas_used(&facts.terms, &regs), touched)
    }

    #[inline]
    fn row(&self, number: u32) -> (&Effects, Filled<'_>) {
        let (stencil, start) = self.rows[number as usize];
        let stencil = &*self.stencils[stencil as usize];
        (&stencil.effects, Filled { stencil, words: &self.words[start as usize..] })
    }
}

impl Sheet for Stencilled {
    fn prefetch(&self, number: u32) {
        let start =
            |number: u32| self.rows.get(number as usize).map_or(self.words.len(), |row| row.1 as usize);
        prefetch(&self.words[start(number)..start(number + 1)]);
    }

    fn output<'s>(&self, row: Row, scratch: &'s mut Vec<u8>) -> &'s [u8] {
        let (effects, regs) = self.row(row.number);
        scratch.clear();
        effects.ending.output.append(scratch, &regs, row.calldata);
        if scratch.len() >= KEPT_OUTPUT_BYTES {
            *scratch = kept_output(self.rules, Bytes::copy_from_slice(scratch)).into();
        }
        scratch
    }

    fn logs(&self, row: Row, on: ChainSet, scratch: &mut Vec<u8>, each: &mut dyn FnMut(Chain, LogView)) {
        let ((effects, regs), mut topics) = (self.row(row.number), [B256::ZERO; 4]);
        for log in &effects.logs {
            let chain = regs.entered(log.chain);
            if on.contains(chain) {
                let topics = &mut topics[..log.topics.len()];
                topics.iter_mut().zip(&log.topics).for_each(|(topic, reg)| *topic = regs[*reg].into());
                scratch.clear();
                log.data.append(scratch, &regs, row.calldata);
                each(chain, LogView { address: regs.address(log.address), topics, data: scratch });
            }
        }
    }

    fn calls(&self, row: Row, on: ChainSet, scratch: &mut Vec<u8>, each: &mut dyn FnMut(&CallView)) {
        let ((effects, regs), mut accesses) = (self.row(row.number), SmallVec::<[StorageAccess; 24]>::new());
        for CallShape { request, input, ending, entered, exited, undone, reads, writes } in &effects.journal {
            let chains @ [from, to, _] = request.chains(&regs);
            if !on.contains(from) && !on.contains(to) {
                continue;
            }
            scratch.clear();
            [input, &ending.output].into_iter().for_each(|bytes| bytes.append(scratch, &regs, row.calldata));
            let (input, output) = scratch.split_at(input.len());
            let [reads, writes] =
                [reads, writes].map(|shapes| if on.contains(to) { &shapes[..] } else { &[] });
            accesses.clear();
            accesses.extend(reads.iter().chain(writes).map(|&[address, slot, value]| StorageAccess {
                address: regs.address(address),
                slot: regs[slot],
                value: regs[value],
            }));
            let (reads, writes) = accesses.split_at_mut(reads.len());
            reads.sort_unstable_by_key(|access| (access.address, access.slot));
            writes.sort_unstable_by_key(|access| (access.address, access.slot));
            each(&CallView {
                kind: request.kind,
                chains,
                caller: regs.address(request.caller),
                to: regs.address(request.to),
                value: regs[request.value],
                gas: regs[request.gas].wrapping_to(),
                depth: request.depth,
                input,
                outcome: ending.outcome,
                gas_used: ending.spent(&regs),
                gas_refunded: ending.refund(&regs),
                output,
                entered: *entered,
                exited: *exited,
                undone: *undone,
                reads,
                writes,
            });
        }
    }

    fn mappings(&self, row: Row, on: Chain, scratch: &mut Vec<u8>, each: &mut dyn FnMut(U256, &[u8; 64])) {
        let (_, regs) = self.row(row.number);
        for mapping in regs.stencil.mappings.iter().filter(|mapping| regs.entered(mapping.chain) == on) {
            scratch.clear();
            mapping.preimage.append(scratch, &regs, row.calldata);
            each(regs[mapping.slot], scratch.first_chunk().expect("it is two words"));
        }
    }
}
