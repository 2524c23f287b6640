//! Frames and verdicts for tests.

use alloy_primitives::B256;
use bytes::Bytes;
use flotilla_protocol::{
    Chain, ChainRoots, ChainSet, EncodedPart, Epoch, Frame, FrameHeader, Links, PartInfo, RecordHeader, Tip,
    Totals, Verdict, codec,
};
use std::sync::Arc;

/// Verdicts for every chain that join up from record to record, with roots that mean nothing.
pub fn made_up_verdicts(header: &RecordHeader) -> Vec<Verdict> {
    let record = header.hash();
    let verdict = |chain: Chain| {
        let root = |record: B256| codec::digest("made-up root", &(chain, record));
        let roots =
            ChainRoots { before: root(header.env.parent), after: root(record), shards: vec![root(record)] };
        Verdict { slot: header.slot(), record, chain, roots, links: Links::default() }
    };
    ChainSet::first(header.blocks.len() as u8).iter().map(verdict).collect()
}

/// Extends `tip` with a frame of one transaction for each part. The log never looks inside parts.
pub fn made_up_frame(
    tip: &mut Tip,
    epoch: Epoch,
    redo_cursor: u64,
    parts: impl IntoIterator<Item = (Chain, Bytes)>,
) -> Arc<Frame> {
    let describe = |(chain, bytes)| {
        let (part, totals) = (EncodedPart(bytes), Totals { listed: 1, home: 1, logs: 0, gas_used: 21_000 });
        (PartInfo { chain, hash: part.hash(), bytes: part.0.len() as u32, totals }, part)
    };
    let (parts, body) = parts.into_iter().map(describe).unzip();
    let header = FrameHeader { epoch, position: tip.position(), redo_cursor, parts };
    tip.extend(&header).expect("parts in ascending order of chain");
    Frame { header, body }.into()
}
