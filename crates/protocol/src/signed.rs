//! A part, read only as far as executing its transactions again takes.
//!
//! Most of a full decode goes on hashes that the part leaves out, and on results that a reorg has made void.

use crate::{
    Chain, Changes, EncodedPart,
    codec::DecodeError,
    packing::{Reader, Table, decompress},
    recover_signer,
};
use alloy_consensus::{Transaction as _, TxEnvelope, TxType};
use alloy_eips::{Decodable2718, eip7702::SignedAuthorization};
use alloy_primitives::{Address, Bytes, TxHash};
use alloy_rlp::{Decodable, EMPTY_STRING_CODE, Header};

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
    pub gas_used: u64,
    pub revisions: u16,
}

/// A signer, the nonce that it used, and whether that was for an authorization.
pub type SenderEntry = (Address, Option<u64>, bool);

impl EncodedPart {
    pub fn decode_signed(&self) -> Result<SignedPart, DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read(&packed)?;
        let mut reader = table.reader(rest);
        let (changes, transactions) = (reader.changes()?, reader.signed_entries()?);
        let part = SignedPart { chain: table.chain, changes, transactions, dropped: reader.dropped()? };
        reader.finish().map(|()| part)
    }

    /// The signer and nonce of each transaction whose home this chain is, and of each EIP-7702 authorization in those.
    /// Bytes that are no transaction may have no nonce.
    pub fn decode_senders(&self) -> Result<(Chain, Vec<SenderEntry>), DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read(&packed)?;
        let mut reader = table.reader(rest);
        reader.skim(Reader::changes)?;
        Ok((table.chain, reader.senders()?))
    }
}

/// Who signed a transaction's authorizations.
pub fn authorities(raw: &[u8]) -> Vec<SenderEntry> {
    let has_some = raw.first() == Some(&(TxType::Eip7702 as u8));
    let Some(Ok(envelope)) = has_some.then(|| TxEnvelope::decode_2718_exact(raw)) else { return Vec::new() };
    let authority = |signed: &SignedAuthorization| {
        Some((recover_signer(&signed.signature().ok()?, signed.signature_hash())?, Some(signed.nonce), true))
    };
    envelope.authorization_list().into_iter().flatten().filter_map(authority).collect()
}

/// Reads no further than the nonce. In a typed transaction it follows the chain id.
pub(crate) fn nonce_of(mut raw: &[u8]) -> Option<u64> {
    let is_typed = *raw.first()? < EMPTY_STRING_CODE;
    raw = &raw[is_typed.into()..];
    Header::decode(&mut raw).ok()?;
    if is_typed {
        u64::decode(&mut raw).ok()?;
    }
    u64::decode(&mut raw).ok()
}
