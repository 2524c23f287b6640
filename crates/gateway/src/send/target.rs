//! What a transaction calls, which decides where it waits. No I/O.

use alloy_consensus::{Transaction as _, TxType};
use alloy_primitives::{Address, TxKind};
use alloy_rlp::{Decodable, Header};
use flotilla_protocol::{Chain, ChainIds, Transaction};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Target<'a> {
    pub home: Chain,
    pub chain_id: u64,
    pub to: Option<Address>,
    pub input: &'a [u8],
    pub gas_limit: u64,
}

impl<'a> Target<'a> {
    pub fn of(transaction: &'a Transaction) -> Self {
        let Transaction { envelope, home, .. } = transaction;
        Self {
            home: *home,
            chain_id: transaction.chain_id(),
            to: envelope.to(),
            input: envelope.input(),
            gas_limit: envelope.gas_limit(),
        }
    }

    /// The same from its signed bytes, with no copy. It reads only as far as it must, so those may yet be invalid.
    pub fn peek(raw: &'a [u8], ids: ChainIds) -> Option<Self> {
        let (kind, mut list) = match raw.split_first()? {
            (0xc0.., _) => (TxType::Legacy, raw),
            (&kind @ 1.., list) => (TxType::try_from(kind).ok()?, list),
            _ => return None,
        };
        let fields = &mut Header::decode_bytes(&mut list, true).ok()?;
        let string = |fields: &mut &'a [u8]| Header::decode_bytes(fields, false).ok();
        let (named_id, prices) = match kind {
            TxType::Legacy => (None, 1),
            TxType::Eip2930 => (Some(u64::decode(fields).ok()?), 1),
            TxType::Eip1559 | TxType::Eip7702 => (Some(u64::decode(fields).ok()?), 2),
            TxType::Eip4844 => return None,
        };
        // The nonce comes before the prices.
        (0..=prices).try_for_each(|_| string(fields).map(drop))?;
        let (gas_limit, to) = (u64::decode(fields).ok()?, TxKind::decode(fields).ok()?.into_to());
        let (_value, input) = (string(fields)?, string(fields)?);
        // EIP-155 puts it in the signature's first field.
        let chain_id = named_id.or_else(|| Some(u64::decode(fields).ok()?.checked_sub(35)? / 2))?;
        Some(Self { home: Chain::from_id(chain_id, ids)?, chain_id, to, input, gas_limit })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixtures::{HOME, SIGNER};
    use alloy_consensus::{SignableTransaction, TxEip1559, TxEip2930, TxEip7702, TxEnvelope, TxLegacy};
    use alloy_eips::Encodable2718;
    use alloy_primitives::{Bytes, Signature, U256};

    #[test]
    fn a_peek_agrees_with_every_transaction_that_decodes() {
        let (chain_id, gas_limit) = (HOME.id(ChainIds::TEST), 70_000);
        let mut decoded = 0;
        for (to, length, parity) in [(TxKind::Call(SIGNER), 1, true), (TxKind::Create, 90, false)] {
            let (input, sig) = (Bytes::from(vec![7; length]), Signature::new(U256::ONE, U256::ONE, parity));
            macro_rules! signed {
                ($kind:ident, $chain_id:expr, $to:expr) => {{
                    let (chain_id, to, input) = ($chain_id, $to, input.clone());
                    let unsigned = $kind { chain_id, nonce: 300, gas_limit, to, input, ..Default::default() };
                    TxEnvelope::from(unsigned.into_signed(sig)).encoded_2718()
                }};
            }
            for raw in [
                signed!(TxLegacy, Some(chain_id), to),
                signed!(TxEip2930, chain_id, to),
                signed!(TxEip1559, chain_id, to),
                signed!(TxEip7702, chain_id, SIGNER),
            ] {
                assert!(Target::peek(&raw, ChainIds::TEST).is_some());
                for (at, byte) in (0..raw.len()).flat_map(|at| (0..=255).map(move |byte| (at, byte))) {
                    let mut changed = raw.clone();
                    changed[at] = byte;
                    let peeked = Target::peek(&changed, ChainIds::TEST);
                    if let Ok(it) = Transaction::with_signer(changed.clone().into(), SIGNER, ChainIds::TEST) {
                        assert!(peeked.is_none_or(|peeked| peeked == Target::of(&it)), "{changed:x?}");
                        decoded += usize::from(peeked.is_some());
                    }
                }
            }
        }
        assert!(decoded > 50_000, "{decoded}");
    }
}
