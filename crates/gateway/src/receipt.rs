//! What a receipt shows, and the small form in which a send's goes from its frame to its socket.

use crate::block::{BlockRef, Placed, PlacedPart};
use alloy_consensus::TxType;
use alloy_primitives::{Address, B256, Bytes, TxHash, TxKind};
use alloy_rlp::{Decodable, EMPTY_STRING_CODE, Header};
use flotilla_protocol::{Entry, EntryKind, EntryOutline, LogView, Results, Totals, TxContext};

/// An entry at home, without its calls. The follower makes one for each send, and another thread frees it.
#[derive(Clone, Debug)]
pub struct HomeReceipt {
    head: Head,
    results: Results,
    /// The gateway's own copy, so no frame's is unpacked.
    raw: Bytes,
}

/// The fields of a fixed size.
#[derive(Clone, Copy, Debug)]
pub struct Head {
    pub block: BlockRef,
    pub frame: u32,
    pub rank: u32,
    /// The totals of the block's earlier transactions.
    pub before: Totals,
    pub context: TxContext,
    pub gas_used: u64,
    pub revisions: u16,
}

/// A receipt, wherever it is kept.
pub struct ReceiptView<'a, Logs> {
    pub head: Head,
    pub way: Way,
    pub output: &'a [u8],
    pub logs: Logs,
}

/// How a transaction came to a chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Way {
    Signed {
        tx_type: u8,
        nonce: u64,
        to: TxKind,
    },
    /// With the target of the first call that entered the chain.
    Guest(Address),
}

impl Way {
    /// Reads signed bytes no further than their recipient.
    fn of_signed(mut raw: &[u8]) -> Option<Self> {
        let tx_type = if *raw.first()? < EMPTY_STRING_CODE { *raw.split_off_first()? } else { 0 };
        let (before_nonce, before_recipient) = match TxType::try_from(tx_type).ok()? {
            TxType::Legacy => (0, 2),
            TxType::Eip2930 => (1, 2),
            TxType::Eip1559 | TxType::Eip4844 | TxType::Eip7702 => (1, 3),
        };
        let skip = |raw: &mut &[u8], fields| (0..fields).try_for_each(|_| u128::decode(raw).ok().map(drop));
        Header::decode(&mut raw).ok()?;
        skip(&mut raw, before_nonce)?;
        let nonce = u64::decode(&mut raw).ok()?;
        skip(&mut raw, before_recipient)?;
        Some(Self::Signed { tx_type, nonce, to: TxKind::decode(&mut raw).ok()? })
    }

    /// A creation has none.
    pub fn recipient(self) -> Option<Address> {
        match self {
            Self::Signed { to, .. } => to.into_to(),
            Self::Guest(to) => Some(to),
        }
    }
}

impl Placed {
    pub fn receipt(&self) -> ReceiptView<'_, impl Iterator<Item = LogView<'_>> + Clone> {
        let entry = self.entry();
        let (way, output) = match &entry.kind {
            EntryKind::Home { raw, output, .. } => (Way::of_signed(raw), &output[..]),
            EntryKind::Guest => (None, &[][..]),
        };
        let head = Head {
            block: *self.block(),
            frame: self.frame(),
            rank: entry.rank,
            before: self.before,
            context: entry.context,
            gas_used: entry.totals().gas_used,
            revisions: self.revisions().unwrap_or_default(),
        };
        let way = way.unwrap_or_else(|| Way::Guest(self.guest_call().0));
        ReceiptView { head, way, output, logs: entry.logs.iter().map(LogView::of) }
    }
}

impl HomeReceipt {
    /// For an entry of this part, after transactions with these totals. It lacks its [signed bytes](Self::with_raw).
    pub fn read(
        part: &PlacedPart,
        entry: &EntryOutline,
        before: Totals,
        scratch: &mut Vec<B256>,
    ) -> Option<Self> {
        let EntryOutline { rank, context, totals: Totals { gas_used, .. }, revisions, .. } = *entry;
        let (block, frame) = (part.block, part.outline.frame);
        let head = Head { block, frame, rank, before, context, gas_used, revisions: revisions? };
        Some(Self { head, results: part.outline.results(entry, scratch).ok()?, raw: Bytes::new() })
    }

    pub fn with_raw(self, raw: Bytes) -> Self {
        Self { raw, ..self }
    }

    pub fn view(&self) -> ReceiptView<'_, impl Iterator<Item = LogView<'_>> + Clone> {
        let way = Way::of_signed(&self.raw).unwrap_or(Way::Guest(flotilla_protocol::SYSTEM_ADDRESS));
        ReceiptView { head: self.head, way, output: self.results.output(), logs: self.results.logs() }
    }

    pub fn hash(&self) -> TxHash {
        self.head.context.hash
    }

    pub fn block(&self) -> &BlockRef {
        &self.head.block
    }

    pub fn rank(&self) -> u32 {
        self.head.rank
    }

    pub fn probed(&self) -> flotilla_probe::Receipt<'_> {
        self.head.probed()
    }
}

impl Head {
    pub fn probed(&self) -> flotilla_probe::Receipt<'_> {
        let BlockRef { branch, slot, .. } = self.block;
        flotilla_probe::Receipt { branch, slot, frame: self.frame, transaction: &self.context.hash.0 }
    }
}

/// The entry must be at home.
impl From<Placed> for HomeReceipt {
    fn from(placed: Placed) -> Self {
        let (ReceiptView { head, output, .. }, entry) = (placed.receipt(), placed.entry());
        let raw = if let EntryKind::Home { raw, .. } = &entry.kind { raw.clone() } else { Bytes::new() };
        Self { head, results: Results::of(output, &entry.logs), raw }
    }
}

impl From<HomeReceipt> for Placed {
    fn from(HomeReceipt { head, results, raw }: HomeReceipt) -> Self {
        let Head { block, frame, rank, before, context, gas_used, revisions } = head;
        let kind = EntryKind::Home { raw, gas_used, output: results.output().to_vec().into(), revisions };
        let logs = results.logs().map(LogView::to_log).collect();
        Self::new(block, frame, before, Entry { rank, context, kind, logs, calls: Vec::new() })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        fixtures::{HOME, Story, TARGET, crossing},
        render,
    };
    use alloy_consensus::{SignableTransaction, TxEip1559, TxEip2930, TxEip7702, TxEnvelope, TxLegacy};
    use alloy_eips::Encodable2718;
    use alloy_primitives::{Signature, U256};
    use flotilla_protocol::Log;
    use rand::prelude::*;

    #[test]
    fn every_type_of_transaction_gives_its_nonce_and_recipient() {
        let signature = Signature::new(U256::ONE, U256::ONE, false);
        for (nonce, fee, to) in
            [(0, 0, TxKind::Create), (1, 1, TARGET.into()), (u64::MAX, u128::MAX, TARGET.into())]
        {
            let (chain_id, gas_limit) = (nonce / 4, nonce);
            let (gas_price, max_fee_per_gas, max_priority_fee_per_gas) = (fee, fee, fee);
            let legacy =
                TxLegacy { chain_id: Some(chain_id), nonce, gas_price, gas_limit, to, ..Default::default() };
            let listed = TxEip2930 { chain_id, nonce, gas_price, gas_limit, to, ..Default::default() };
            let usual = TxEip1559 {
                chain_id,
                nonce,
                max_fee_per_gas,
                max_priority_fee_per_gas,
                gas_limit,
                to,
                ..Default::default()
            };
            let delegating =
                TxEip7702 { chain_id, nonce, max_fee_per_gas, gas_limit, to: TARGET, ..Default::default() };
            let envelopes: [(TxEnvelope, _, _); 4] = [
                (legacy.into_signed(signature).into(), 0, to),
                (listed.into_signed(signature).into(), 1, to),
                (usual.into_signed(signature).into(), 2, to),
                (delegating.into_signed(signature).into(), 4, TARGET.into()),
            ];
            for (envelope, tx_type, to) in envelopes {
                assert_eq!(
                    Way::of_signed(&envelope.encoded_2718()),
                    Some(Way::Signed { tx_type, nonce, to })
                );
            }
        }
    }

    #[test]
    fn a_receipt_from_packed_bytes_is_that_of_the_decoded_entry() {
        let dice = &mut StdRng::seed_from_u64(0);
        let bytes =
            |dice: &mut StdRng| Bytes::from_iter((0..dice.random_range(0..100)).map(|_| dice.random::<u8>()));
        let transactions = Vec::from_iter((0..200).map(|nonce| {
            let mut included = crossing(nonce, dice.random());
            let logs = Vec::from_iter((0..dice.random_range(0..4)).map(|_| {
                let topics = (0..dice.random_range(0..5)).map(|_| dice.random::<[u8; 32]>().into()).collect();
                (HOME, Log { address: dice.random::<[u8; 20]>().into(), topics, data: bytes(dice) })
            }));
            let output = bytes(dice);
            included.rebuild(|executed| (executed.logs, executed.output) = (logs, output));
            included
        }));
        let parts = Story::new(0).execute(transactions.clone());
        let (read, decoded) =
            (PlacedPart::home_receipts(&parts, |_| true), PlacedPart::receipts(&parts, |_| true));
        assert_eq!((read.len(), decoded.len()), (200, 200));
        for ((read, decoded), included) in read.into_iter().zip(decoded).zip(transactions) {
            let read = read.with_raw(included.transaction.raw.clone());
            assert_eq!(render::enclosed_receipt(read.view(), &[], ""), render::receipt(&decoded));
            assert_eq!(Placed::from(read).entry(), decoded.entry());
            assert_eq!(Placed::from(HomeReceipt::from(decoded.clone())).entry(), decoded.entry());
        }
    }
}
