//! A path's receipt, journal and writes, with registers in place of whatever varies.

use super::{Field, Reg, Registers, Template};
use crate::facts::Terms;
use alloy_primitives::{Address, U256};
use flotilla_protocol::{CallKind, CallOutcome, Chain, ChainIds, Tick, weight};
use std::ops::Index;

/// The values of registers.
pub trait Words: Index<Reg, Output = U256> {
    fn chain_ids(&self) -> Option<ChainIds>;

    #[inline(always)]
    fn address(&self, reg: Reg) -> Address {
        Address::from_word(self[reg].into())
    }

    /// A chain that the path has been on.
    #[inline(always)]
    fn entered(&self, reg: Reg) -> Chain {
        let chain = self.chain_ids().and_then(|ids| Chain::from_word(self[reg], ids));
        chain.expect("a guard has checked every chain that was entered")
    }
}

impl Words for Registers {
    #[inline(always)]
    fn chain_ids(&self) -> Option<ChainIds> {
        self.chain_ids
    }
}

#[derive(Clone)]
pub struct Effects {
    /// Of the transaction's first frame.
    pub ending: EndingShape,
    pub logs: Vec<LogShape>,
    pub journal: Vec<CallShape>,
    /// The signer's balance is written as it would be if gas were free.
    pub writes: Vec<Write>,
    /// The signer's standing declaration, or zero if the path does not read it.
    pub standing: Reg,
}

#[derive(Clone, Copy)]
pub struct Write {
    pub access: u16,
    /// A word, a balance, or the code hash of a proxy to be opened if it has none. For that, `value` ends in the code.
    pub field: Field,
    pub value: Reg,
}

#[derive(Clone, PartialEq)]
pub struct EndingShape {
    pub outcome: CallOutcome,
    pub spent: Reg,
    pub refund: Reg,
    pub output: Template,
}

#[derive(Clone, PartialEq)]
pub struct LogShape {
    pub chain: Reg,
    pub address: Reg,
    pub topics: Vec<Reg>,
    pub data: Template,
}

#[derive(Clone, PartialEq)]
pub struct RequestShape {
    pub kind: CallKind,
    pub from_chain: Reg,
    pub to_chain: Reg,
    pub origin_chain: Reg,
    pub caller: Reg,
    pub to: Reg,
    pub value: Reg,
    pub gas: Reg,
    pub depth: u16,
}

#[derive(Clone)]
pub struct CallShape {
    pub request: RequestShape,
    pub input: Template,
    pub ending: EndingShape,
    pub entered: Tick,
    pub exited: Tick,
    pub undone: Option<Tick>,
    /// Address, slot and value, once for each slot.
    pub reads: Vec<[Reg; 3]>,
    pub writes: Vec<[Reg; 3]>,
}

impl EndingShape {
    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        visit(&mut self.spent);
        visit(&mut self.refund);
        self.output.visit(visit);
    }

    pub fn spent(&self, regs: &impl Words) -> u64 {
        regs[self.spent].wrapping_to()
    }

    pub fn refund(&self, regs: &impl Words) -> i64 {
        regs[self.refund].wrapping_to::<u64>() as i64
    }
}

impl LogShape {
    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        [&mut self.chain, &mut self.address].into_iter().chain(&mut self.topics).for_each(&mut *visit);
        self.data.visit(visit);
    }
}

impl RequestShape {
    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        let Self { from_chain, to_chain, origin_chain, caller, to, value, gas, .. } = self;
        [from_chain, to_chain, origin_chain, caller, to, value, gas].into_iter().for_each(visit);
    }

    /// From, to, and that of its origin.
    #[inline]
    pub fn chains(&self, regs: &impl Words) -> [Chain; 3] {
        [regs.entered(self.from_chain), regs.entered(self.to_chain), regs.entered(self.origin_chain)]
    }
}

impl Effects {
    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        self.ending.visit(visit);
        visit(&mut self.standing);
        self.writes.iter_mut().for_each(|write| visit(&mut write.value));
        self.logs.iter_mut().for_each(|log| log.visit(visit));
        for CallShape { request, input, ending, reads, writes, .. } in &mut self.journal {
            request.visit(visit);
            reads.iter_mut().chain(writes).flatten().for_each(&mut *visit);
            input.visit(visit);
            ending.visit(visit);
        }
    }

    pub fn regs(&self) -> Vec<Reg> {
        let mut regs = Vec::new();
        self.clone().visit(&mut |reg| regs.push(*reg));
        regs
    }

    /// The registers that writes and fees need.
    pub fn committed_regs(&self) -> impl Iterator<Item = Reg> {
        self.writes.iter().map(|write| write.value).chain([self.ending.spent, self.ending.refund])
    }

    pub fn gas_used(&self, terms: &Terms, regs: &impl Words) -> u64 {
        terms.gas_used(self.ending.spent(regs), self.ending.refund(regs))
    }

    /// At least [`weight::entries`] of its receipts, apart from the signed bytes.
    pub fn weight(&self) -> u64 {
        let logs = self.logs.iter().map(|log| weight::log(log.topics.len(), log.data.len()));
        let calls = self.journal.iter().map(|CallShape { input, ending, reads, writes, .. }| {
            weight::call(input.len() + ending.output.len(), reads.len() + writes.len())
        });
        weight::home(self.ending.output.len())
            + weight::guests(self.journal.len())
            + logs.chain(calls).sum::<u64>()
    }
}
