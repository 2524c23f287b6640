//! What the builder gives a gateway that only sends, in place of whole frames.
//!
//! An [`Extract`] is a frame's header with the receipts of one session's transactions. It is made before the frame is
//! committed and proves nothing, so a gateway uses it only once the log has committed the hash of that header. If none
//! comes, the gateway reads the frame from the log instead.

use crate::{
    Batch, Entry, EntryKind, FrameHeader, Included, Log, MAX_CHAINS, Totals, TxContext,
    codec::{self, DecodeError},
    packing::{EntrySource, Seen, compress, decompress},
    request,
};
use alloy_primitives::Bytes;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// Waits up to a second for frames after the first `seen` that this builder has made. It skips those that it no
/// longer has, and makes receipts only for sessions that have lately asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AwaitExtracts {
    /// That of the gateway's [`Submit`](super::builder::Submit)s.
    pub session: u64,
    pub seen: u64,
}
request!(AwaitExtracts, "builder.extracts", Extracts);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Extracts {
    /// The next request's `seen`.
    pub through: u64,
    pub extracts: Vec<Extract>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Extract {
    pub header: Arc<FrameHeader>,
    /// `None` if the frame has no transaction that the session submitted.
    pub receipts: Option<PackedReceipts>,
}

/// A compressed list of [`Receipt`]s.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PackedReceipts(pub bytes::Bytes);

/// A transaction's entry at home, without the signed bytes that the gateway has, and the output and calls that no
/// receipt shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt<Logs = Vec<Log>> {
    pub context: TxContext,
    /// The totals of the earlier entries in its part.
    pub before: Totals,
    rank: u32,
    gas_used: u64,
    revisions: u16,
    logs: Logs,
}

impl<'a> Receipt<Vec<&'a Log>> {
    /// One for each of the batch's transactions, in order.
    pub fn all_of(batch: &'a Batch) -> impl Iterator<Item = Self> {
        let mut totals = [Totals::default(); MAX_CHAINS as usize];
        (0..).zip(&batch.transactions).map(move |(rank, included)| {
            let Included { executed, revisions, .. } = included;
            let (context, gas_used) = (executed.context, executed.gas_used);
            let before = totals[context.home.index()];
            for chain in executed.touched().iter() {
                totals[chain.index()] += Seen { included, rank, chain }.totals();
            }
            let logs =
                executed.logs.iter().filter(|(on, _)| *on == context.home).map(|(_, log)| log).collect();
            Self { context, before, rank, gas_used, revisions: *revisions, logs }
        })
    }
}

impl Receipt {
    pub fn into_entry(self, raw: Bytes) -> Entry {
        let Self { context, rank, gas_used, revisions, logs, .. } = self;
        let kind = EntryKind::Home { raw, gas_used, output: Bytes::new(), revisions };
        Entry { rank, context, kind, logs, calls: Vec::new() }
    }
}

impl PackedReceipts {
    pub fn pack(receipts: &[&Receipt<Vec<&Log>>]) -> Self {
        let mut encoded = Vec::with_capacity(640 * receipts.len());
        codec::encode_into(receipts, &mut encoded);
        Self(compress(&encoded).into())
    }

    pub fn unpack(&self) -> Result<Vec<Receipt>, DecodeError> {
        codec::decode(&decompress(&self.0)?)
    }
}
