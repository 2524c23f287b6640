//! Nonce keys, as `docs/reference/nonce-keys.md` has them. revm knows only the account's own nonce.

use super::Network;
use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, U256, keccak256};
use flotilla_protocol::{Key, Rules, SYSTEM_ADDRESS, Transaction, Value};

const NAMES_A_KEY: Address = alloy_primitives::address!("0x000000000000000000000000000000000000f10a");
const NEW_KEY_GAS: u64 = 20_000;

/// The key that a transaction names, as it stands before that.
#[derive(Clone, Copy)]
pub struct NonceKey {
    slot: Key,
    pub next: u64,
    /// The account's own nonce.
    pub own: u64,
    /// What it adds to the intrinsic gas.
    pub gas: u64,
}

impl Network {
    /// `None` for a transaction that uses its account's own nonce.
    pub(super) fn nonce_key(&mut self, transaction: &Transaction) -> Result<Option<NonceKey>, String> {
        let list = transaction.envelope.access_list().into_iter().flat_map(|list| list.iter());
        let named =
            Vec::from_iter(list.filter(|item| item.address == NAMES_A_KEY).map(|it| &it.storage_keys[..]));
        let key = match named[..] {
            _ if self.rules < Rules::V6 => return Ok(None),
            [] => return Ok(None),
            [[key]] if key.is_zero() => return Ok(None),
            [[key]] if !transaction.envelope.is_create() => key,
            _ => return Err("it names its nonce key wrongly, or for a creation".into()),
        };
        let slot =
            Key::Storage(SYSTEM_ADDRESS, keccak256([transaction.signer.into_word(), *key].concat()).into());
        let (began_without_keys, rules) = (self.params.rules < Rules::V6, self.rules);
        let state = &mut self.context(transaction.home).journaled_state.database.state;
        let own = state.get(Key::Account(transaction.signer)).as_account().nonce;
        let first = match began_without_keys {
            false => 0,
            true if rules < Rules::V7 => own,
            true => own.max(1 << 40),
        };
        Ok(Some(match state.get(slot).as_word().saturating_to() {
            0 => NonceKey { slot, next: first, own, gas: NEW_KEY_GAS },
            next => NonceKey { slot, next, own, gas: 0 },
        }))
    }

    pub(super) fn use_nonce(&mut self, key: NonceKey, transaction: &Transaction) {
        let next = Value::word(U256::from(transaction.nonce()) + U256::ONE);
        self.context(transaction.home).journaled_state.database.state.set(key.slot, next);
    }
}
