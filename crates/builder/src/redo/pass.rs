//! Who may pass whom, once a redo has given up its order. No I/O.
//!
//! Two transactions keep their order if one key signed both, or an authorization in either.

use super::chunk::Item;
use alloy_consensus::Transaction as _;
use alloy_primitives::Address;
use flotilla_engine::Order;
use flotilla_protocol::Chain;
use flotilla_view::ChainKey;
use foldhash::{HashMap, HashSet};
use std::{collections::BTreeSet, ops::Range};

/// One pass retries transactions that missed about this many keys.
const RETRIED_KEYS: usize = 1 << 15;

/// What has stepped out in this pass.
#[derive(Default)]
pub(super) struct Pass {
    pub items: Vec<Item>,
    signers: HashSet<Address>,
    places: BTreeSet<u64>,
    pub creators: Creators,
    retried_keys: usize,
}

/// The places of transactions that may have raised an account's nonce, or taken its coin.
#[derive(Default)]
pub(super) struct Creators {
    /// Chain by chain, those that may have created any account, or changed its code.
    anywhere: BTreeSet<(Chain, u64)>,
    /// Each uses its signer's nonce however cheap it is, and may spend its coin on any chain. A delegated account's code
    /// takes the same nonces and coin.
    sends: BTreeSet<(Address, u64)>,
    /// By the account that each is addressed to. Only executing one would show what else it calls.
    calls: BTreeSet<(Chain, Address, u64)>,
}

impl Creators {
    pub fn add(&mut self, item: &Item) {
        self.anywhere.extend(item.creates_on.iter().map(|chain| (chain, item.place)));
        self.sends.extend(item.transaction.as_ref().map(|it| (it.signer, item.place)));
        self.calls
            .extend(item.transaction.as_ref().and_then(|it| Some((it.home, it.envelope.to()?, item.place))));
    }

    pub fn first(&self, chain: Chain, places: &Range<u64>) -> Option<u64> {
        self.anywhere.range((chain, places.start)..(chain, places.end)).next().map(|(_, place)| *place)
    }

    pub fn first_call(&self, chain: Chain, to: Address, until: u64) -> Option<u64> {
        self.calls.range((chain, to, 0)..(chain, to, until)).next().map(|(.., place)| *place)
    }

    pub fn first_send(&self, signer: Address) -> Option<u64> {
        self.sends.range((signer, 0)..(signer, u64::MAX)).next().map(|(_, place)| *place)
    }
}

impl Pass {
    pub fn add(&mut self, item: Item) {
        self.signers.extend(item.signers());
        self.places.insert(item.place);
        self.creators.add(&item);
        self.items.push(item);
    }

    pub fn first_place(&self) -> Option<u64> {
        self.places.first().copied()
    }

    pub fn has(&self, place: u64) -> bool {
        self.places.contains(&place)
    }

    pub fn holds_back(&mut self, item: &Item, is_wanted: impl Fn(&ChainKey) -> bool) -> bool {
        let missing = &item.effort.missing;
        let is_crowded = !missing.is_empty() && self.retried_keys > RETRIED_KEYS;
        self.retried_keys += missing.len();
        let must_wait = is_crowded || missing.iter().any(is_wanted);
        item.transaction.is_some() && (must_wait || item.signers().any(|it| self.signers.contains(&it)))
    }
}

/// How a key comes to be in an offer.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// With the home chain, if the engine would go on to its other chains after refusing it.
    Sender(Option<Chain>),
    Authority,
}

/// The keys behind one offer.
#[derive(Default)]
pub(super) struct Signers(HashMap<Address, Role>);

impl Signers {
    /// Adds an item's, and says whether the engine is sure to keep it behind the others that they have signed.
    pub fn admit(&mut self, item: &Item, order: Order) -> bool {
        let Some(transaction) = &item.transaction else { return true };
        let sender = Role::Sender((order != Order::BySigner).then_some(transaction.home));
        let role = |signer| if signer == transaction.signer { sender } else { Role::Authority };
        let is_kept =
            item.signers().all(|it| self.0.get(&it).is_none_or(|was| *was == sender && role(it) == sender));
        self.0.extend(item.signers().map(|signer| (signer, role(signer))));
        is_kept
    }
}
