//! A frame's gas. The limit and much of the cost depend on the transaction, so they are nodes too.

use super::{
    Unsupported,
    graph::{Graph, ZERO},
};
use crate::program::{Pure, Reg};

#[derive(Clone, Copy)]
pub struct Meter {
    limit: Reg,
    /// The gas spent is `fixed + varying`.
    fixed: u64,
    varying: Reg,
    pub refund: Reg,
}

impl Meter {
    pub fn new(limit: Reg) -> Self {
        Self { limit, fixed: 0, varying: ZERO, refund: ZERO }
    }

    /// That of a frame whose costs are not traced.
    pub fn having_spent(limit: Reg, spent: Reg, refund: Reg) -> Self {
        Self { limit, fixed: 0, varying: spent, refund }
    }

    pub fn charge(&mut self, gas: u64) {
        self.fixed += gas;
    }

    /// Takes back a call's stipend, which the cost of moving value has already covered.
    pub fn discount(&mut self, gas: u64) {
        self.fixed -= gas;
    }

    pub fn charge_node(&mut self, graph: &mut Graph, gas: Reg) {
        match graph.known(gas) {
            Some(gas) => self.fixed += gas.to::<u64>(),
            None => self.varying = graph.binary(Pure::AddGas, self.varying, gas),
        }
    }

    pub fn charge_unless(&mut self, graph: &mut Graph, condition: Reg, gas: u64) {
        let gas = graph.number(gas);
        let gas = graph.apply(Pure::Select, [condition, ZERO, gas]);
        self.charge_node(graph, gas);
    }

    pub fn add_refund(&mut self, graph: &mut Graph, refund: Reg) {
        self.refund = graph.binary(Pure::AddGas, self.refund, refund);
    }

    /// Pays for a frame that this one called.
    pub fn absorb(&mut self, graph: &mut Graph, callee: &Self) {
        self.charge(callee.fixed);
        self.charge_node(graph, callee.varying);
        self.add_refund(graph, callee.refund);
    }

    pub fn spent(&self, graph: &mut Graph) -> Reg {
        let fixed = graph.number(self.fixed);
        graph.binary(Pure::AddGas, self.varying, fixed)
    }

    /// It wraps if the frame is out of gas. Spending only grows, so the frame's last guard catches that.
    pub fn remaining(&self, graph: &mut Graph) -> Reg {
        let spent = self.spent(graph);
        graph.binary(Pure::SubGas, self.limit, spent)
    }

    /// Guards that at least `spare` gas is left.
    pub fn require(&self, graph: &mut Graph, spare: u64) -> Result<(), Unsupported> {
        let needed = Self { fixed: self.fixed + spare, ..*self }.spent(graph);
        if graph.less(self.limit, needed) { Err(Unsupported::Halt) } else { Ok(()) }
    }
}
