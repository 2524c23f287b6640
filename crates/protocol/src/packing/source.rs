//! What is packed, borrowed from a [`Part`](crate::Part) or straight from the [`Included`] that it would be copied from.

use crate::{Call, CallEffects, Chain, Changes, Charge, Entry, EntryKind, Included, Log, Totals, TxContext};
use alloy_primitives::{TxHash, keccak256};
use std::time::Duration;

pub(crate) struct PartSource<'a, E> {
    pub chain: Chain,
    pub frame: u32,
    pub changes: &'a Changes,
    pub entries: &'a [E],
    pub dropped: &'a [TxHash],
}

/// The fields of [`EntryKind::Home`], the CPU time of a long run, and the frame's charge if it is the first.
pub(crate) struct Home<'a> {
    pub raw: &'a [u8],
    pub gas_used: u64,
    pub output: &'a [u8],
    pub revisions: u16,
    pub took: Option<Duration>,
    pub charge: Option<Charge>,
}

/// The fields of an [`Entry`].
pub(crate) trait EntrySource {
    fn rank(&self) -> u32;
    fn context(&self) -> &TxContext;
    fn home(&self) -> Option<Home<'_>>;
    fn logs(&self) -> impl Iterator<Item = &Log> + Clone;
    /// Each with the effects that stand in for its own.
    fn calls(&self) -> impl Iterator<Item = (&Call, &CallEffects)> + Clone;
    /// Whether the context's hash is that of these signed bytes.
    fn is_hash_of(&self, raw: &[u8]) -> bool;

    fn totals(&self) -> Totals {
        let home = self.home();
        Totals {
            listed: (self.context().success || home.is_some()).into(),
            home: home.is_some().into(),
            logs: self.logs().count() as u64,
            gas_used: home.map_or(0, |home| home.gas_used),
        }
    }
}

impl EntrySource for Entry {
    fn rank(&self) -> u32 {
        self.rank
    }

    fn context(&self) -> &TxContext {
        &self.context
    }

    fn home(&self) -> Option<Home<'_>> {
        let EntryKind::Home { raw, gas_used, output, revisions } = &self.kind else { return None };
        Some(Home { raw, gas_used: *gas_used, output, revisions: *revisions, took: None, charge: None })
    }

    fn logs(&self) -> impl Iterator<Item = &Log> + Clone {
        self.logs.iter()
    }

    fn calls(&self) -> impl Iterator<Item = (&Call, &CallEffects)> + Clone {
        self.calls.iter().map(|call| (call, &call.effects))
    }

    fn is_hash_of(&self, raw: &[u8]) -> bool {
        keccak256(raw) == self.context.hash
    }
}

/// A transaction's entry on one chain.
#[derive(Clone, Copy)]
pub(crate) struct Seen<'a> {
    pub included: &'a Included,
    pub rank: u32,
    pub chain: Chain,
    pub took: Option<Duration>,
    pub charge: Option<Charge>,
}

impl EntrySource for Seen<'_> {
    fn rank(&self) -> u32 {
        self.rank
    }

    fn context(&self) -> &TxContext {
        &self.included.executed.context
    }

    fn home(&self) -> Option<Home<'_>> {
        let Included { transaction, executed, revisions } = self.included;
        (self.chain == executed.context.home).then(|| Home {
            raw: &transaction.raw,
            gas_used: executed.gas_used,
            output: &executed.output,
            revisions: *revisions,
            took: self.took,
            charge: self.charge,
        })
    }

    fn logs(&self) -> impl Iterator<Item = &Log> + Clone {
        self.included.executed.logs.iter().filter(|(on, _)| *on == self.chain).map(|(_, log)| log)
    }

    fn calls(&self) -> impl Iterator<Item = (&Call, &CallEffects)> + Clone {
        self.included.executed.journal.iter().filter_map(|call| Some((call, call.effects_for(self.chain)?)))
    }

    /// A [`Transaction`](crate::Transaction) has its own hash. If that is wrong, readers get the right one at home,
    /// and verifiers reject any other chain's entry.
    fn is_hash_of(&self, _: &[u8]) -> bool {
        true
    }
}
