//! A path's receipt, journal and writes, with registers in place of whatever varies.

use super::{Arena, Field, Reg, Registers, Template};
use crate::facts::{Facts, Terms};
use alloy_primitives::Bytes;
use flotilla_protocol::{
    Call, CallEffects, CallKind, CallOutcome, CallRequest, CallResponse, Chain, Executed, Log, StorageAccess,
    Tick, kept_output, weight,
};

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

    pub fn spent(&self, regs: &Registers) -> u64 {
        regs[self.spent].wrapping_to()
    }

    pub fn refund(&self, regs: &Registers) -> i64 {
        regs[self.refund].wrapping_to::<u64>() as i64
    }

    pub fn response(&self, regs: &Registers, output: Bytes) -> CallResponse {
        CallResponse {
            outcome: self.outcome,
            gas_used: self.spent(regs),
            gas_refunded: self.refund(regs),
            output,
        }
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
    pub fn chains(&self, regs: &Registers) -> [Chain; 3] {
        [chain(regs, self.from_chain), chain(regs, self.to_chain), chain(regs, self.origin_chain)]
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

    pub fn receipt_regs(&self) -> Vec<Reg> {
        Self { writes: Vec::new(), ..self.clone() }.regs()
    }

    /// The registers that writes and fees need.
    pub fn committed_regs(&self) -> impl Iterator<Item = Reg> {
        self.writes.iter().map(|write| write.value).chain([self.ending.spent, self.ending.refund])
    }

    pub fn gas_used(&self, terms: &Terms, regs: &Registers) -> u64 {
        terms.gas_used(self.ending.spent(regs), self.ending.refund(regs))
    }

    /// At least [`weight::entries`] of what [`Self::executed`] gives, apart from the signed bytes.
    pub fn weight(&self) -> u64 {
        let logs = self.logs.iter().map(|log| weight::log(log.topics.len(), log.data.len()));
        let calls = self.journal.iter().map(|CallShape { input, ending, reads, writes, .. }| {
            weight::call(input.len() + ending.output.len(), reads.len() + writes.len())
        });
        weight::home(self.ending.output.len())
            + weight::guests(self.journal.len())
            + logs.chain(calls).sum::<u64>()
    }

    pub fn executed(&self, facts: &Facts, regs: &Registers, arena: &mut Arena) -> Executed {
        let output = kept_output(facts.env.rules, self.ending.output.to_bytes(regs, facts.calldata, arena));
        let mut log = |log: &LogShape| Log {
            address: regs.address(log.address),
            topics: log.topics.iter().map(|topic| regs[*topic].into()).collect(),
            data: log.data.to_bytes(regs, facts.calldata, arena),
        };
        Executed {
            context: facts.final_context(self.ending.outcome, &regs[self.standing]),
            gas_used: self.gas_used(&facts.terms, regs),
            output,
            logs: self.logs.iter().map(|shape| (chain(regs, shape.chain), log(shape))).collect(),
            journal: self.journal.iter().map(|shape| shape.call(regs, facts.calldata, arena)).collect(),
        }
    }
}

impl CallShape {
    fn call(&self, regs: &Registers, calldata: &[u8], arena: &mut Arena) -> Call {
        let Self { request, input, ending, entered, exited, undone, reads, writes } = self;
        let [from_chain, to_chain, origin_chain] = request.chains(regs);
        let request = CallRequest {
            kind: request.kind,
            caller: regs.address(request.caller),
            to: regs.address(request.to),
            value: regs[request.value],
            gas: regs[request.gas].wrapping_to(),
            depth: request.depth,
            origin_chain,
            input: input.to_bytes(regs, calldata, arena),
        };
        Call {
            from_chain,
            to_chain,
            request,
            response: ending.response(regs, ending.output.to_bytes(regs, calldata, arena)),
            entered: *entered,
            exited: *exited,
            undone: *undone,
            effects: CallEffects { reads: sorted(regs, reads), writes: sorted(regs, writes) },
        }
    }
}

#[inline]
fn chain(regs: &Registers, reg: Reg) -> Chain {
    regs.chain(reg).expect("a guard has checked every chain that was entered")
}

fn sorted(regs: &Registers, shapes: &[[Reg; 3]]) -> Vec<StorageAccess> {
    let access = |&[address, slot, value]: &[Reg; 3]| StorageAccess {
        address: regs.address(address),
        slot: regs[slot],
        value: regs[value],
    };
    let mut accesses: Vec<_> = shapes.iter().map(access).collect();
    accesses.sort_unstable_by_key(|access| (access.address, access.slot));
    accesses
}
