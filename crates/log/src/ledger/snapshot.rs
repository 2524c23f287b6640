//! The ledger as Raft's snapshots hold it: one byte that names the format, and then [tagged] fields.
//!
//! A new field needs `#[serde(default)]`, and must keep that value until the network has moved to its release's rules.
//! Until then the release before reads the snapshot too, and loses nothing.

use super::{Ledger, legacy};
use flotilla_net::tagged;
use flotilla_protocol::{Rules, UnknownRules, codec::DecodeError};

const TAGGED: u8 = 2;

impl Ledger {
    /// Fails once the network has moved past this release, which may then skip fields or misread entries.
    pub fn check_version(&self) -> Result<(), UnknownRules> {
        self.moved_to().map_or(Ok(()), |rules| rules.check())
    }

    /// The rules, unless they are those of genesis.
    pub fn moved_to(&self) -> Option<Rules> {
        Some(self.rules()).filter(|rules| *rules > self.params.rules)
    }

    pub fn encode(&self) -> Vec<u8> {
        [&[TAGGED], &tagged::encode(self)[..]].concat()
    }

    pub fn decode(snapshot: &[u8]) -> Result<Self, DecodeError> {
        let ledger = match snapshot {
            [TAGGED, fields @ ..] => tagged::decode(fields),
            _ => legacy::decode(snapshot),
        }?;
        ledger.check_version().map_err(DecodeError::malformed)?;
        Ok(ledger)
    }
}
