//! A secp256k1 key.

use alloy_consensus::{SignableTransaction, Signed, TxEip1559, TxEnvelope};
use alloy_eips::Encodable2718;
use alloy_primitives::{Address, B256, Bytes, Signature};
use flotilla_protocol::recover_signer;
use secp256k1::{Message, SecretKey, ecdsa::RecoverableSignature};
use std::str::FromStr;

pub struct Key(SecretKey);

impl FromStr for Key {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let secret =
            text.trim().parse().ok().and_then(|B256 { 0: bytes }| SecretKey::from_secret_bytes(bytes).ok());
        secret.map(Self).ok_or("expected a secp256k1 key, as 32 bytes of hex")
    }
}

fn with_parity(signature: RecoverableSignature) -> Signature {
    let (parity, bytes) = signature.serialize_compact();
    Signature::from_bytes_and_parity(&bytes, u8::from(parity) == 1)
}

impl Key {
    /// From a hash of a secret.
    pub fn derived(digest: B256) -> Self {
        Self(SecretKey::from_secret_bytes(digest.0).expect("one hash in 2^128 is no key"))
    }

    pub fn address(&self) -> Address {
        recover_signer(&self.sign(B256::ZERO), B256::ZERO).expect("its own signature is valid")
    }

    pub fn sign(&self, digest: B256) -> Signature {
        with_parity(RecoverableSignature::sign_ecdsa_recoverable(Message::from_digest(digest.0), &self.0))
    }

    /// Its hash is a new one each time, by the additional data of RFC 6979.
    pub(crate) fn signed_uniquely(&self, transaction: TxEip1559) -> Signed<TxEip1559> {
        let digest = Message::from_digest(transaction.signature_hash().0);
        let signature =
            RecoverableSignature::sign_ecdsa_recoverable_with_noncedata(digest, &self.0, &rand::random());
        transaction.into_signed(with_parity(signature))
    }

    pub(crate) fn signed(&self, transaction: TxEip1559) -> Signed<TxEip1559> {
        let signature = self.sign(transaction.signature_hash());
        transaction.into_signed(signature)
    }

    pub(crate) fn sign_transaction(&self, transaction: TxEip1559) -> Bytes {
        TxEnvelope::from(self.signed(transaction)).encoded_2718().into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::collections::HashSet;

    /// Among so many, two salts of 20 bits would be the same in all but one run of 100,000.
    #[test]
    fn equal_transactions_never_share_a_hash() {
        let key = Key::derived(B256::repeat_byte(1));
        let signed = Vec::from_iter((0..5_000).map(|_| key.signed_uniquely(TxEip1559::default())));
        assert_eq!(HashSet::<_>::from_iter(signed.iter().map(Signed::hash)).len(), signed.len());
        assert_eq!(recover_signer(signed[0].signature(), signed[0].signature_hash()), Some(key.address()));
    }
}
