//! A part, read only as far as executing its transactions again takes.
//!
//! Most of a full decode goes on hashes that the part leaves out, and on results that a reorg has made void.

use crate::{
    Chain, Changes, EncodedPart,
    codec::DecodeError,
    packing::{Table, decompress},
};
use alloy_primitives::{Address, Bytes, TxHash};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedPart {
    pub chain: Chain,
    pub changes: Changes,
    /// Those whose home this chain is.
    pub transactions: Vec<SignedEntry>,
    pub dropped: Vec<TxHash>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedEntry {
    pub rank: u32,
    pub signer: Address,
    pub raw: Bytes,
    pub revisions: u16,
}

impl EncodedPart {
    pub fn decode_signed(&self) -> Result<SignedPart, DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read(&packed)?;
        let mut reader = table.reader(rest);
        let (changes, transactions) = (reader.changes()?, reader.signed_entries()?);
        let part = SignedPart { chain: table.chain, changes, transactions, dropped: reader.dropped()? };
        reader.finish().map(|()| part)
    }

    /// The signer of each transaction whose home this chain is.
    pub fn decode_signers(&self) -> Result<(Chain, Vec<Address>), DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read_without_slots(&packed)?;
        let entries =
            table.reader(rest).skim(|reader| reader.changes().and_then(|_| reader.signed_entries()))?;
        Ok((table.chain, entries.into_iter().map(|entry| entry.signer).collect()))
    }
}
