//! Whose copy of each transaction came first. No I/O.
//!
//! `flotilla_protocol::rpc::builder` gives the rule.

use crate::pending::Session;
use alloy_primitives::{B64, TxHash};
use flotilla_lanes::Recent;

/// A claim outlasts its transaction's frame, which another gateway may have yet to read. These take 34 MiB, and last
/// for 22 s at 40,000 transactions a second.
const LEAST_CLAIMS: usize = 900_000;

/// By the start of each hash.
pub struct Claims(Recent<B64, Session>);

impl Default for Claims {
    fn default() -> Self {
        Self(Recent::new(LEAST_CLAIMS))
    }
}

impl Claims {
    /// Gives the session those that no other has.
    pub fn claim(&mut self, session: Session, hashes: &[TxHash]) {
        for key in hashes.iter().map(key_of) {
            if self.0.get(&key).is_none() {
                self.0.insert(key, session);
            }
        }
    }

    /// Those that another session has.
    pub fn copies(&self, session: Session, mut hashes: Vec<TxHash>) -> Vec<TxHash> {
        hashes.retain(|hash| self.0.get(&key_of(hash)).is_some_and(|first| *first != session));
        hashes
    }

    pub fn release(&mut self, session: Session, hash: &TxHash) {
        if self.0.get(&key_of(hash)) == Some(&session) {
            self.0.remove(&key_of(hash));
        }
    }
}

fn key_of(hash: &TxHash) -> B64 {
    B64::from_slice(&hash[..8])
}
