//! What a run's receipt will need, flat. Building the receipt takes many allocations, so a worker does that, and only
//! once the run is committed.

use crate::program::Arena;
use alloy_primitives::{Address, B256, U256};
use flotilla_machine::{Entered, Journal, JournalMark};
use flotilla_protocol::{
    CallKind, CallOutcome, CallRequest, CallResponse, Chain, Executed, Log, Rules, StorageAccess, kept_output,
};

/// Those with a length take so many of the record's bytes, in order.
#[derive(Clone, Copy)]
pub enum Event {
    /// Its topics come first, and then its data.
    Log {
        chain: Chain,
        address: Address,
        topics: usize,
        len: usize,
    },
    /// Storage that is used within a crossing, with how many keys were read before it.
    Load(u32, StorageAccess),
    Store(u32, StorageAccess),
    /// The two ends of a crossing.
    Enter {
        kind: CallKind,
        /// From, to, and that of its origin.
        chains: [Chain; 3],
        caller: Address,
        to: Address,
        value: U256,
        gas: u64,
        depth: u16,
        len: usize,
    },
    Exit {
        outcome: CallOutcome,
        gas_used: u64,
        gas_refunded: i64,
        len: usize,
    },
    /// Undoes what the run's events have done, from this one on.
    Revert(usize),
    /// The transaction's own, which ends its run.
    Output(usize),
}

/// Of one run, or of several in a row.
#[derive(Clone, Default)]
pub struct Record {
    pub events: Vec<Event>,
    pub bytes: Vec<u8>,
}

/// What is left of a record.
pub struct Runs<'r>(std::slice::Iter<'r, Event>, &'r [u8]);

/// One thread's tools for building receipts.
#[derive(Default)]
pub struct Receipts {
    arena: Arena,
    journal: Journal,
    crossings: Vec<Entered>,
    /// Before each event, with the number of logs.
    marks: Vec<(JournalMark, usize)>,
}

impl Record {
    pub fn clear(&mut self) {
        self.events.clear();
        self.bytes.clear();
    }

    pub fn append(&mut self, run: &Self) {
        self.events.extend_from_slice(&run.events);
        self.bytes.extend_from_slice(&run.bytes);
    }

    /// Gives how many bytes `write` has appended.
    #[inline]
    pub fn push(&mut self, write: impl FnOnce(&mut Vec<u8>), event: impl FnOnce(usize) -> Event) -> usize {
        let start = self.bytes.len();
        write(&mut self.bytes);
        self.events.push(event(self.bytes.len() - start));
        self.bytes.len() - start
    }

    /// Adds to every value of a slot what `shift_of` gives for its read.
    pub fn shift(&mut self, shift_of: impl Fn(usize) -> Option<U256>) {
        for event in &mut self.events {
            if let Event::Load(read, access) | Event::Store(read, access) = event
                && let Some(by) = shift_of(*read as usize)
            {
                access.value = access.value.wrapping_add(by);
            }
        }
    }

    pub fn runs(&self) -> Runs<'_> {
        Runs(self.events.iter(), &self.bytes)
    }
}

impl Receipts {
    /// Gives the next run's result its output, logs and journal.
    pub fn complete(&mut self, Runs(events, bytes): &mut Runs, rules: Rules, executed: &mut Executed) {
        let (Self { arena, journal, crossings, marks }, logs) = (self, &mut executed.logs);
        _ = (journal.clear(), crossings.clear(), marks.clear());
        let mut take = |len: usize| bytes.split_off(..len).expect("each event has its bytes");
        executed.output = loop {
            marks.push((journal.mark(), logs.len()));
            match *events.next().expect("each run has an output") {
                Event::Log { chain, address, topics, len } => {
                    let (topics, data) = take(len).split_at(32 * topics);
                    let topics = topics.chunks_exact(32).map(B256::from_slice).collect();
                    logs.push((chain, Log { address, topics, data: arena.copy(data) }));
                }
                Event::Load(_, access) => journal.loaded(access),
                Event::Store(_, access) => journal.stored(access),
                Event::Enter {
                    kind,
                    chains: [from, onto, origin_chain],
                    caller,
                    to,
                    value,
                    gas,
                    depth,
                    len,
                } => {
                    let input = arena.copy(take(len));
                    let request = CallRequest { kind, caller, to, value, gas, depth, origin_chain, input };
                    crossings.push(journal.enter(from, onto, request));
                }
                Event::Exit { outcome, gas_used, gas_refunded, len } => {
                    let entered = crossings.pop().expect("a program exits only what it has entered");
                    journal.exit(
                        entered,
                        CallResponse { outcome, gas_used, gas_refunded, output: arena.copy(take(len)) },
                    );
                }
                Event::Revert(first) => {
                    journal.revert(marks[first].0);
                    logs.truncate(marks[first].1);
                }
                Event::Output(len) => break kept_output(rules, arena.copy(take(len))),
            }
        };
        executed.journal = std::mem::take(&mut journal.calls);
    }
}
