//! A part, read only as far as executing its transactions again takes.
//!
//! Most of a full decode goes on hashes that the part leaves out, and on results that a reorg has made void.

use crate::{
    Chain, Changes, EncodedPart,
    codec::DecodeError,
    packing::{Reader, Table, decompress},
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

    /// The signer of each transaction whose home this chain is, and the hash of its signed bytes if they are RLP.
    pub fn decode_senders(&self) -> Result<(Chain, Vec<(Address, TxHash)>), DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read(&packed)?;
        let mut reader = table.reader(rest);
        reader.skim(Reader::changes)?;
        Ok((table.chain, reader.senders()?))
    }
}
