//! Reading committed frames. No I/O.
//!
//! A part that does not decode is passed over. It makes its record invalid, so verifiers will drop that
//! record, and every builder its view.

use crate::redo::{Keepsake, Kept};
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

    /// Also keeps what a redo of the frame would need. It has a sample if given the ids with which to decode one.
    pub fn keeping(frame: &Frame, kept: &Kept, sample_with: Option<ChainIds>) -> Self {
        let parts = signed(frame);
        kept.keep(&frame.header, Keepsake::of_parts(&parts));
        let sample = sample_with.map(|ids| sample(&parts, ids)).unwrap_or_default();
        Self { changes: Self::changes_of(parts), sample }
    }

    pub fn changes_of(parts: Vec<SignedPart>) -> Vec<(Chain, Changes)> {
        parts.into_iter().map(|part| (part.chain, part.changes)).collect()
    }
}

pub fn signed(frame: &Frame) -> Vec<SignedPart> {
    decode_each(frame, EncodedPart::decode_signed)
}

pub fn listed(frame: &Frame) -> Vec<ListedPart> {
    decode_each(frame, EncodedPart::decode_listed)
}

fn sample(parts: &[SignedPart], ids: ChainIds) -> Vec<Arc<Transaction>> {
    let entries = parts.iter().flat_map(|part| &part.transactions);
    let mut first: Vec<_> = entries.filter(|entry| (entry.rank as usize) < SAMPLE).collect();
    first.sort_unstable_by_key(|entry| entry.rank);
    let transactions =
        first.into_iter().flat_map(|entry| Transaction::with_signer(entry.raw.clone(), entry.signer, ids));
    transactions.map(Arc::new).collect()
}

fn decode_each<T>(frame: &Frame, decode: impl Fn(&EncodedPart) -> Result<T, DecodeError>) -> Vec<T> {
    let complain = |error: &DecodeError| tracing::error!(%error, "a committed part is malformed");
    frame.body.iter().filter_map(|part| decode(part).inspect_err(complain).ok()).collect()
}
