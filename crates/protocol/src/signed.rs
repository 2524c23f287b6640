//! A part, read only as far as executing its transactions again takes.
//!
//! Most of a full decode goes on hashes that the part leaves out, and on results that a reorg has made void.

use crate::{
    Chain, Changes, Charge, EncodedPart,
    codec::DecodeError,
    packing::{Table, decompress},
    recover_signer,
};
use alloy_consensus::{TxEnvelope, TxType};
use alloy_eips::{Decodable2718, eip7702::SignedAuthorization};
use alloy_primitives::{Address, B256, Bytes, Signature, TxHash};
use alloy_rlp::{Decodable, EMPTY_STRING_CODE, Header};
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedPart {
    pub chain: Chain,
    pub changes: Changes,
    /// Those whose home this chain is.
    pub transactions: Vec<SignedEntry>,
    pub dropped: Vec<TxHash>,
    /// See [`ListedPart::charge`].
    pub charge: Option<Charge>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedEntry {
    pub rank: u32,
    pub signer: Address,
    pub raw: Bytes,
    pub gas_used: u64,
    pub revisions: u16,
    /// Its CPU time, or zero unless it was a [long run](crate::Batch::long_runs).
    pub took: Duration,
}

impl SignedEntry {
    pub fn sender(&self) -> SenderEntry {
        (self.signer, nonce_of(&self.raw), false)
    }
}

/// A signer, the nonce that it used, and whether that was for an authorization.
pub type SenderEntry = (Address, Option<u64>, bool);

/// A part's keys and senders. Reading them recovers no signature.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ListedPart {
    pub chain: Chain,
    pub changes: Changes,
    /// Of the transactions whose home this chain is. Bytes that are no transaction may have no nonce.
    pub senders: Vec<SenderEntry>,
    /// Those of them that carry EIP-7702 authorizations.
    pub sponsored: Vec<Bytes>,
    /// The whole frame's, in the part where its first transaction is at home.
    pub charge: Option<Charge>,
}

impl EncodedPart {
    pub fn decode_signed(&self) -> Result<SignedPart, DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read(&packed)?;
        let mut reader = table.reader(rest);
        let (changes, transactions) = (reader.changes()?, reader.signed_entries()?);
        let part = SignedPart {
            chain: table.chain,
            changes,
            transactions,
            dropped: reader.dropped()?,
            charge: reader.charge,
        };
        reader.finish().map(|()| part)
    }

    pub fn decode_listed(&self) -> Result<ListedPart, DecodeError> {
        let packed = decompress(&self.0)?;
        let (table, rest) = Table::read(&packed)?;
        let mut reader = table.reader(rest);
        let (changes, mut sponsored) = (reader.changes()?, Vec::new());
        let senders = reader.senders(&mut sponsored)?;
        Ok(ListedPart { chain: table.chain, changes, senders, sponsored, charge: reader.charge })
    }

    /// The signer and nonce of each transaction whose home this chain is, and of each EIP-7702 authorization in those.
    pub fn decode_senders(&self) -> Result<(Chain, Vec<SenderEntry>), DecodeError> {
        let ListedPart { chain, mut senders, sponsored, .. } = self.decode_listed()?;
        senders.extend(sponsored.iter().flat_map(|raw| authorities(raw)));
        Ok((chain, senders))
    }
}

pub(crate) fn has_authorizations(raw: &[u8]) -> bool {
    raw.first() == Some(&(TxType::Eip7702 as u8))
}

fn authorization_list(raw: &[u8]) -> Vec<SignedAuthorization> {
    match has_authorizations(raw).then(|| TxEnvelope::decode_2718_exact(raw)) {
        Some(Ok(TxEnvelope::Eip7702(signed))) => signed.strip_signature().authorization_list,
        _ => Vec::new(),
    }
}

/// The signature of each of a transaction's authorizations, with the hash that it signs, and its nonce.
fn authorizations(raw: &[u8]) -> Vec<((Signature, B256), u64)> {
    let signed = |it: &SignedAuthorization| Some(((it.signature().ok()?, it.signature_hash()), it.nonce));
    authorization_list(raw).iter().filter_map(signed).collect()
}

/// Who signed a transaction's authorizations.
pub fn authorities(raw: &[u8]) -> Vec<SenderEntry> {
    let authority = |((signature, hash), nonce)| Some((recover_signer(&signature, hash)?, Some(nonce), true));
    authorizations(raw).into_iter().filter_map(authority).collect()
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
