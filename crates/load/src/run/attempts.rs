//! Which gateways may still make one transaction execute. A refusal is definite only once none can.

use crate::history::{GatewayId, Micros};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Owes {
    /// It has not answered the request.
    Reply,
    /// It answered with no outcome, so it may hold the transaction. It refuses no resend while it does.
    Outcome,
}

/// When an attempt first ended with no outcome, and when one last did.
#[derive(Clone, Copy)]
pub struct Doubted {
    pub first: Micros,
    pub last: Micros,
}

#[derive(Default)]
pub struct Attempts {
    /// The gateway that is waited for. `None` while the transaction waits to be sent again.
    current: Option<(GatewayId, Owes)>,
    others: Vec<(GatewayId, Owes)>,
    /// When the newest attempt began.
    pub began: Micros,
    pub doubted: Option<Doubted>,
    /// A connection ended while its gateway owed an answer, which can now never come.
    pub is_lost: bool,
}

impl Attempts {
    pub fn is_at(&self, gateway: GatewayId) -> bool {
        self.current.is_some_and(|(current, _)| current == gateway)
    }

    pub fn owed_by(&self, gateway: GatewayId) -> Option<Owes> {
        self.current.iter().chain(&self.others).find(|(other, _)| *other == gateway).map(|(_, owes)| *owes)
    }

    /// The gateways that will say no more unless they are sent the transaction again.
    pub fn holders(&self) -> impl Iterator<Item = GatewayId> {
        self.others.iter().filter(|(_, owes)| *owes == Owes::Outcome).map(|(gateway, _)| *gateway)
    }

    pub fn is_owed_nothing(&self) -> bool {
        self.current.is_none() && self.others.is_empty()
    }

    pub fn begin(&mut self, now: Micros, gateway: GatewayId) {
        self.close(gateway);
        (self.current, self.began) = (Some((gateway, Owes::Reply)), now);
    }

    /// The gateway owes nothing any more.
    pub fn close(&mut self, gateway: GatewayId) {
        self.current.take_if(|(current, _)| *current == gateway);
        self.others.retain(|(other, _)| *other != gateway);
    }

    /// The gateway has answered with no outcome.
    pub fn hold(&mut self, gateway: GatewayId) {
        let debts = self.current.iter_mut().chain(&mut self.others);
        debts.filter(|(other, _)| *other == gateway).for_each(|(_, owes)| *owes = Owes::Outcome);
    }

    /// Stops waiting for the current gateway, which still owes what it did.
    pub fn leave(&mut self, now: Micros) {
        self.others.extend(self.current.take());
        self.doubted = Some(Doubted { first: self.doubted.map_or(now, |doubted| doubted.first), last: now });
    }

    /// The connection to the gateway has ended. Says whether it owed an answer.
    pub fn lose(&mut self, gateway: GatewayId) -> bool {
        let was_owed = self.owed_by(gateway).is_some();
        self.is_lost |= was_owed;
        self.close(gateway);
        was_owed
    }
}
