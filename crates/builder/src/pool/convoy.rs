//! Keeps the order of a lane whose calls [steer each other's keys](crate::steering), while those keys are fetched.
//!
//! The first sender waits for all the keys. The others, and any of the lane's whose turn comes meanwhile, wait for it.

use super::{Pool, Ticket, Wait};
use crate::pending::{Pending, Sender};
use flotilla_protocol::{Transaction, rpc::builder::Lane};
use std::collections::VecDeque;

pub(super) struct Convoy {
    leader: Ticket,
    followers: Vec<Ticket>,
}

impl Pool {
    /// These senders' next calls in `lane`, in the order in which one frame would be offered them.
    pub fn calls_of(&self, senders: impl Iterator<Item = Ticket>, lane: Lane) -> Vec<(Ticket, &Transaction)> {
        let mut calls = Vec::new();
        for ticket in senders {
            let mut arrival = 0;
            let waiting = self.queue(ticket).into_iter().flat_map(|queue| &queue.transactions);
            for pending in waiting.take_while(|pending| pending.lane == lane) {
                arrival = pending.place.max(arrival);
                calls.push((arrival, (ticket, &*pending.transaction)));
            }
        }
        calls.sort_by_key(|(arrival, _)| *arrival);
        calls.into_iter().map(|(_, call)| call).collect()
    }

    /// The leader then waits for one [answer](Self::answer) for each of `keys`. All must have just missed keys.
    pub fn form_convoy(&mut self, lane: Lane, leader: Ticket, followers: Vec<Ticket>, keys: usize) {
        assert!(keys > 0, "nothing would end the wait");
        for ticket in followers.iter().chain([&leader]) {
            let senders = self.queues.len();
            let queue = self.queues.get_mut(&ticket.sender).expect("it has just been seated");
            match &mut queue.wait {
                Wait::Keys(left, _) if *ticket == leader => *left = keys,
                wait => *wait = Wait::Convoy,
            }
            queue.note_wait(senders);
        }
        let earlier = self.convoys.insert(lane, Convoy { leader, followers });
        earlier.into_iter().flat_map(|convoy| convoy.followers).for_each(|ticket| self.resume(ticket));
    }

    /// Gives back the transactions of a sender whose turn has come, unless its lane has a convoy.
    pub(super) fn join_convoy(
        &mut self,
        sender: Sender,
        mut transactions: VecDeque<Pending>,
    ) -> Option<VecDeque<Pending>> {
        let lane = transactions[0].lane;
        if !self.convoys.contains_key(&lane) {
            return Some(transactions);
        }
        self.arrivals += 1;
        transactions[0].place = self.arrivals;
        transactions[0].skipped_turns = transactions[0].skipped_turns.saturating_add(1);
        let ticket = self.seat(sender, transactions, Wait::Convoy);
        self.convoys.entry(lane).and_modify(|convoy| convoy.followers.push(ticket));
        None
    }

    /// Puts back in line those whose leader waits no longer, for whatever reason.
    pub(super) fn release_convoys(&mut self) {
        for (lane, convoy) in std::mem::take(&mut self.convoys) {
            if self.queue(convoy.leader).is_some() {
                self.convoys.insert(lane, convoy);
            } else {
                convoy.followers.into_iter().for_each(|ticket| self.resume(ticket));
            }
        }
    }
}
