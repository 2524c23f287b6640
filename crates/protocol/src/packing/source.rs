//! What is packed, borrowed from a [`Part`](crate::Part) or straight from the [`Included`] that it would be copied from.

use crate::{
    Call, CallView, Chain, ChainSet, Changes, Charge, Entry, EntryKind, Included, Log, LogView, Row, Sheet,
    TxContext, receipt::Details,
};
use alloy_consensus::Transaction as _;
use alloy_primitives::{TxHash, keccak256};
use std::time::Duration;

pub(crate) struct PartSource<'a, E> {
    pub chain: Chain,
    pub frame: u32,
    pub changes: &'a Changes,
    /// Gives each [`EntrySource`].
    pub entries: E,
    pub dropped: &'a [TxHash],
}

pub(crate) trait Entries<'a>: ExactSizeIterator<Item = EntrySource<'a>> + Clone {}

impl<'a, E: ExactSizeIterator<Item = EntrySource<'a>> + Clone> Entries<'a> for E {}

/// The fields of an [`Entry`].
pub(crate) struct EntrySource<'a> {
    pub rank: u32,
    pub context: &'a TxContext,
    pub home: Option<Home<'a>>,
    pub body: Body<'a>,
}

/// Most fields of [`EntryKind::Home`], the CPU time of a long run, and the frame's charge if it is the first.
#[derive(Clone, Copy)]
pub(crate) struct Home<'a> {
    pub raw: &'a [u8],
    pub gas_used: u64,
    pub revisions: u16,
    pub took: Option<Duration>,
    pub charge: Option<Charge>,
}

/// Where an entry's output, logs and calls are.
#[derive(Clone, Copy)]
pub(crate) enum Body<'a> {
    Entry(&'a Entry),
    /// These two have every chain's.
    Built(Chain, &'a [u8], &'a [(Chain, Log)], &'a [Call]),
    Row(Chain, &'a dyn Sheet, Row<'a>),
}

impl<'a> EntrySource<'a> {
    pub fn of(entry: &'a Entry) -> Self {
        let home = match entry.kind {
            EntryKind::Home { ref raw, gas_used, revisions, .. } => {
                Some(Home { raw, gas_used, revisions, took: None, charge: None })
            }
            EntryKind::Guest => None,
        };
        Self { rank: entry.rank, context: &entry.context, home, body: Body::Entry(entry) }
    }

    /// A transaction's entry on one chain.
    #[inline]
    pub fn seen(
        chain: Chain,
        (rank, Included { transaction, executed, revisions }): (u32, &'a Included),
        took: Option<Duration>,
        charge: Option<Charge>,
    ) -> Self {
        let (context, gas_used, revisions) = (&executed.context, executed.gas_used, *revisions);
        let home = (chain == context.home).then(|| Home {
            raw: &transaction.raw,
            gas_used,
            revisions,
            took,
            charge,
        });
        let body = match &executed.details {
            Details::Built { output, logs, journal } => Body::Built(chain, output, logs, journal),
            Details::Row(sheet, number) => {
                Body::Row(chain, &**sheet, Row { number: *number, calldata: transaction.envelope.input() })
            }
        };
        Self { rank, context, home, body }
    }

    /// Whether the context's hash is that of these signed bytes. A [`Transaction`](crate::Transaction) has its own hash. If
    /// that is wrong, readers get the right one at home, and verifiers reject any other chain's entry.
    pub fn is_hash_of(&self, raw: &[u8]) -> bool {
        !matches!(self.body, Body::Entry(_)) || keccak256(raw) == self.context.hash
    }
}

impl<'a> Body<'a> {
    /// Of an entry at home.
    pub fn output<'s>(self, scratch: &'s mut Vec<u8>) -> &'s [u8]
    where
        'a: 's,
    {
        match self {
            Self::Entry(Entry { kind: EntryKind::Home { output, .. }, .. }) => output,
            Self::Entry(_) => &[],
            Self::Built(_, output, ..) => output,
            Self::Row(_, sheet, row) => sheet.output(row, scratch),
        }
    }

    #[inline]
    pub fn logs(self, scratch: &mut Vec<u8>, mut each: impl FnMut(LogView)) {
        match self {
            Self::Entry(entry) => entry.logs.iter().map(LogView::of).for_each(each),
            Self::Built(chain, _, logs, _) => {
                logs.iter().filter(|(on, _)| *on == chain).for_each(|(_, log)| each(LogView::of(log)))
            }
            Self::Row(chain, sheet, row) => {
                sheet.logs(row, ChainSet::only(chain), scratch, &mut |_, log| each(log))
            }
        }
    }

    #[inline]
    pub fn calls(self, scratch: &mut Vec<u8>, mut each: impl FnMut(&CallView)) {
        match self {
            Self::Entry(entry) => {
                entry.calls.iter().for_each(|call| each(&CallView::of(call, &call.effects)))
            }
            Self::Built(chain, .., journal) => journal
                .iter()
                .filter_map(|call| Some(CallView::of(call, call.effects_for(chain)?)))
                .for_each(|call| each(&call)),
            Self::Row(chain, sheet, row) => sheet.calls(row, ChainSet::only(chain), scratch, &mut each),
        }
    }
}
