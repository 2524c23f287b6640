//! A bridge's [exit](flotilla_machine::exit) takes its nonce from a waiting transaction that might never use it.

use super::{Pool, Ticket};
use crate::pending::{NO_EXPIRY, Pending};
use alloy_consensus::Transaction as _;
use flotilla_machine::exit::Form;

impl Pool {
    /// For a transaction that [`Self::insert`] gave back. Gives whichever of the two loses the nonce.
    pub fn contest(&mut self, newcomer: Pending, exits: Form) -> Pending {
        // Exits differ in cost only by their values, so one that is no larger runs whenever the other could.
        let value = |it: &Pending| {
            (it.expires_at_ms == NO_EXPIRY && exits.fits(&it.transaction))
                .then(|| it.transaction.envelope.value())
        };
        let (sender, Some(offered)) = (newcomer.sender(), value(&newcomer)) else { return newcomer };
        let queue = &self.queues[&sender];
        let place = queue.search(newcomer.nonce).expect("another has its nonce");
        if value(&queue.transactions[place]).is_some_and(|waiting| waiting <= offered) {
            return newcomer;
        }
        let mut transactions = self.unseat(Ticket { number: queue.ticket, sender }).expect("it is seated");
        self.bytes = self.bytes + newcomer.bytes() - transactions[place].bytes();
        let loser = std::mem::replace(&mut transactions[place], newcomer);
        self.expiries.remove(&loser);
        let (ticket, line) = self.line_up(sender, transactions);
        line.fresh.push_back(ticket);
        loser
    }
}
