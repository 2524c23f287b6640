//! One transaction's reads and writes.

use alloy_primitives::{Address, U256};
use flotilla_protocol::{Chain, Key, Value};

/// Every key that a transaction depended on or changed, once each: absent keys, code and the reads of
/// reverted calls included.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Access {
    pub touches: Vec<Touch>,
    /// To be credited after `touches` are written. It is kept apart so that paying a fee is not a read of the
    /// coinbase, which is in `touches` only if execution itself used it. `None` if the tip is zero.
    pub tip: Option<Tip>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Touch {
    pub chain: Chain,
    pub key: Key,
    /// What the transaction saw. New code, and the storage of a contract that it created, are written without
    /// being read, and are taken to be absent.
    pub before: Value,
    /// `None` if the key ends up unchanged.
    pub after: Option<Value>,
}

/// The part of a fee that is not burned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Tip {
    pub chain: Chain,
    pub coinbase: Address,
    pub amount: U256,
}

impl Access {
    /// The new values, apart from the tip.
    pub fn writes(&self) -> impl Iterator<Item = (Chain, &Key, &Value)> {
        self.touches.iter().filter_map(|touch| Some((touch.chain, &touch.key, touch.after.as_ref()?)))
    }
}

impl Tip {
    pub fn key(&self) -> Key {
        Key::Account(self.coinbase)
    }

    /// The coinbase's account once it is paid.
    pub fn credit(&self, coinbase: &Value) -> Value {
        let mut account = coinbase.as_account();
        account.balance = account.balance.saturating_add(self.amount);
        Value::account(account)
    }
}
