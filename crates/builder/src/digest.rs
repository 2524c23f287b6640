//! Reading committed frames. No I/O.
//!
//! A part that does not decode is passed over. It makes its record invalid, so verifiers will drop that
//! record, and every builder its view.

use crate::redo::Surveys;
use flotilla_protocol::{
    Chain, ChainIds, Changes, EncodedPart, Frame, ListedPart, SignedPart, Transaction, codec::DecodeError,
};
use std::sync::Arc;

/// How many of a frame's transactions a standby rehearses.
const SAMPLE: usize = 128;

/// What a standby needs of a frame.
pub struct Digest {
    pub changes: Vec<(Chain, Changes)>,
    /// The frame's first transactions, if they were asked for.
    pub sample: Vec<Arc<Transaction>>,
}

impl Digest {
    pub fn of(frame: &Frame) -> Self {
        Self { changes: decode_each(frame, EncodedPart::decode_changes), sample: Vec::new() }
    }

    /// Also keeps the frame's survey. It has a sample if given the ids with which to decode one.
    pub fn surveying(frame: &Frame, surveys: &Surveys, sample_with: Option<ChainIds>) -> Self {
        let parts = listed(frame);
        surveys.keep(frame, &parts);
        let changes = parts.into_iter().map(|part| (part.chain, part.changes)).collect();
        Self { changes, sample: sample_with.map(|ids| sample(frame, ids)).unwrap_or_default() }
    }
}

pub fn signed(frame: &Frame) -> Vec<SignedPart> {
    decode_each(frame, EncodedPart::decode_signed)
}

pub fn listed(frame: &Frame) -> Vec<ListedPart> {
    decode_each(frame, EncodedPart::decode_listed)
}

fn sample(frame: &Frame, ids: ChainIds) -> Vec<Arc<Transaction>> {
    let entries = signed(frame).into_iter().flat_map(|part| part.transactions);
    let mut first: Vec<_> = entries.filter(|entry| (entry.rank as usize) < SAMPLE).collect();
    first.sort_unstable_by_key(|entry| entry.rank);
    let transactions =
        first.into_iter().flat_map(|entry| Transaction::with_signer(entry.raw, entry.signer, ids));
    transactions.map(Arc::new).collect()
}

fn decode_each<T>(frame: &Frame, decode: impl Fn(&EncodedPart) -> Result<T, DecodeError>) -> Vec<T> {
    let complain = |error: &DecodeError| tracing::error!(%error, "a committed part is malformed");
    frame.body.iter().filter_map(|part| decode(part).inspect_err(complain).ok()).collect()
}
