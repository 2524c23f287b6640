//! Which payments follow a cursor. There is no I/O here.

use crate::{error::RpcError, history::Payment, limits, slot_payments::Piece};
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{Address, Bytes};
use alloy_rpc_types_eth::ValueOrArray;
use flotilla_protocol::{ChainSet, RecordHash, Slot, codec};
use serde::Deserialize;
use std::{collections::HashSet, hash::Hash};

const VERSION: u8 = 1;
const CHECK_BYTES: usize = 8;

/// The network's genesis, and the chains that a cursor covers.
pub type Scope = (RecordHash, ChainSet);

#[derive(Default, Deserialize)]
#[serde(deny_unknown_fields, rename_all = "camelCase")]
pub struct Filter {
    pub from_block: Option<BlockNumberOrTag>,
    pub to_block: Option<BlockNumberOrTag>,
    #[serde(default, deserialize_with = "crate::message::one_or_many")]
    from: Option<ValueOrArray<Address>>,
    #[serde(default, deserialize_with = "crate::message::one_or_many")]
    to: Option<ValueOrArray<Address>>,
    #[serde(default, deserialize_with = "crate::message::one_or_many")]
    token: Option<ValueOrArray<Asset>>,
}

#[derive(PartialEq, Eq, Hash, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Asset {
    Coin,
    #[serde(untagged)]
    Token(Address),
}

/// A place in the history, whatever the filter and the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Cursor {
    pub slot: Slot,
    /// How many of that slot's payments on its chains are behind it.
    pub passed: u64,
    /// The hash of the [last record](Self::last_read).
    link: Option<RecordHash>,
}

fn check_of(scope: Scope, body: &[u8]) -> [u8; CHECK_BYTES] {
    *codec::digest("payments cursor", &(scope, body)).first_chunk().expect("32 bytes")
}

impl Cursor {
    /// Genesis has no payments.
    pub fn at(slot: Slot) -> Self {
        Self { slot: slot.max(1), passed: 0, link: None }
    }

    /// The last slot of which it has read any.
    pub fn last_read(self) -> Option<Slot> {
        self.link.map(|_| self.slot - u64::from(self.passed == 0))
    }

    pub fn encode(self, scope: Scope) -> Bytes {
        let body = codec::encode(&(VERSION, self.slot, self.passed, self.link));
        [&body[..], &check_of(scope, &body)].concat().into()
    }

    pub fn decode(scope: Scope, bytes: &[u8]) -> Result<Self, RpcError> {
        let whole = bytes.split_last_chunk().filter(|(body, check)| check_of(scope, body) == **check);
        match whole.and_then(|(body, _)| codec::decode(body).ok()) {
            Some((VERSION, slot @ 1.., passed, link)) => Ok(Self { slot, passed, link }),
            _ => Err(RpcError::invalid_params(
                "the cursor is damaged, or is for another network or other chains",
            )),
        }
    }
}

/// `None` takes any.
struct Terms<T>(Option<HashSet<T>>);

impl<T: Eq + Hash> Terms<T> {
    fn of(given: Option<ValueOrArray<T>>) -> Result<Self, RpcError> {
        Ok(Self(match given {
            None => None,
            Some(ValueOrArray::Value(one)) => Some([one].into()),
            // In a log filter an empty list takes any. Either meaning would be someone's costly mistake.
            Some(ValueOrArray::Array(many)) if many.is_empty() => {
                return Err(RpcError::invalid_params(
                    "a list in the filter is empty: leave it out to take any",
                ));
            }
            Some(ValueOrArray::Array(many)) => Some(many.into_iter().collect()),
        }))
    }

    fn takes(&self, term: T) -> bool {
        self.0.as_ref().is_none_or(|terms| terms.contains(&term))
    }
}

pub struct Page {
    pub chains: ChainSet,
    from: Terms<Address>,
    to: Terms<Address>,
    assets: Terms<Asset>,
    pub cursor: Cursor,
    pub found: Vec<(Slot, Payment)>,
}

impl Page {
    pub fn new(
        Filter { from, to, token, .. }: Filter,
        chains: ChainSet,
        cursor: Cursor,
    ) -> Result<Self, RpcError> {
        let (from, to, assets) = (Terms::of(from)?, Terms::of(to)?, Terms::of(token)?);
        Ok(Self { chains, from, to, assets, cursor, found: Vec::new() })
    }

    pub fn is_full(&self) -> bool {
        self.found.len() == limits::PAYMENTS
    }

    /// Takes what fits of the piece that follows the cursor. A failure changes nothing.
    pub fn take(&mut self, piece: &Piece) -> Result<(), RpcError> {
        assert!(!self.is_full(), "it would not move on");
        let Cursor { slot, mut passed, link } = self.cursor;
        if link.is_some_and(|link| link != if passed == 0 { piece.parent } else { piece.record }) {
            return Err(RpcError::OtherHistory);
        }
        let mut payments = piece.payments().iter();
        while !self.is_full()
            && let Some(payment) = payments.next()
        {
            let asset = payment.token.map_or(Asset::Coin, Asset::Token);
            if self.to.takes(payment.to) && self.from.takes(payment.from) && self.assets.takes(asset) {
                self.found.push((slot, *payment));
            }
            passed += 1;
        }
        let (slot, passed) =
            if piece.is_last && payments.len() == 0 { (slot + 1, 0) } else { (slot, passed) };
        self.cursor = Cursor { slot, passed, link: Some(piece.record) };
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::slot_payments::{Outlook, SlotPayments};
    use alloy_primitives::U256;
    use flotilla_protocol::Chain;
    use serde_json::json;

    const BOTH: Scope = (RecordHash::ZERO, ChainSet::first(2));

    /// Half are on each chain. Every third is of a token, and each pays one of five addresses.
    fn payments(number: u8, count: u32) -> Vec<Payment> {
        let payment = |index: u32| Payment {
            chain: Chain::new(1 + u8::from(2 * index >= count)).unwrap(),
            transaction: RecordHash::repeat_byte(number),
            index,
            token: index.is_multiple_of(3).then_some(Address::repeat_byte(9)),
            from: Address::ZERO,
            to: Address::with_last_byte((index % 5) as u8),
            value: U256::ONE,
        };
        (0..count).map(payment).collect()
    }

    fn slot(number: u8, count: u32) -> SlotPayments {
        let [parent, record] = [number - 1, number].map(RecordHash::repeat_byte);
        let mut slot =
            SlotPayments::new(Outlook { record, parent, most: count.into() }, std::env::temp_dir().into());
        slot.push(&payments(number, count)).unwrap();
        slot
    }

    fn take(page: &mut Page, slot: &SlotPayments) -> Result<(), RpcError> {
        page.take(&slot.after(page.chains, page.cursor.passed).unwrap())
    }

    fn read_all(slots: &[SlotPayments], filter: serde_json::Value, scope: Scope) -> Vec<Payment> {
        let (mut stored, mut found) = (Cursor::at(0).encode(scope), Vec::new());
        loop {
            let (filter, cursor) = (Filter::deserialize(&filter).unwrap(), Cursor::decode(scope, &stored));
            let mut page = Page::new(filter, scope.1, cursor.unwrap()).unwrap();
            while let Some(slot) = slots.get(page.cursor.slot as usize - 1).filter(|_| !page.is_full()) {
                take(&mut page, slot).unwrap();
            }
            if page.found.is_empty() {
                return found;
            }
            found.extend(page.found.iter().map(|(_, payment)| payment));
            stored = page.cursor.encode(scope);
        }
    }

    #[test]
    fn pages_give_each_payment_once_wherever_they_end() {
        let counts = || (1..).zip([10_000, 0, 9_999, 2, 45_000, 0, 300_000]);
        let slots = Vec::from_iter(counts().map(|(number, count)| slot(number, count)));
        let those = |is_wanted: fn(&Payment) -> bool| {
            Vec::from_iter(counts().flat_map(|(number, count)| payments(number, count)).filter(is_wanted))
        };
        assert_eq!(read_all(&slots, json!({}), BOTH), those(|_| true));
        let second = (BOTH.0, ChainSet::only(Chain::new(2).unwrap()));
        assert_eq!(
            read_all(&slots, json!({"token": "coin"}), second),
            those(|it| it.chain.number() == 2 && it.token.is_none())
        );
        let filter = json!({"to": Address::with_last_byte(1), "token": ["coin", Address::repeat_byte(9)]});
        assert_eq!(read_all(&slots, filter, BOTH), those(|it| it.index % 5 == 1));
    }

    #[test]
    fn a_cursor_is_refused_in_another_history_or_scope() {
        for count in [1, 10_001] {
            let mut page = Page::new(Filter::default(), BOTH.1, Cursor::at(1)).unwrap();
            take(&mut page, &slot(1, count)).unwrap();
            assert_eq!(page.cursor.last_read(), Some(1));
            let mut next = Page::new(Filter::default(), BOTH.1, page.cursor).unwrap();
            assert!(matches!(take(&mut next, &slot(7, count)), Err(RpcError::OtherHistory)));
            for other in [(RecordHash::repeat_byte(1), BOTH.1), (BOTH.0, ChainSet::first(1))] {
                assert!(Cursor::decode(other, &page.cursor.encode(BOTH)).is_err());
            }
        }
    }
}
