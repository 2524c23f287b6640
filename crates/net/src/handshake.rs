//! What the ends of a connection agree on before any message: the network, and a version.
//!
//! Both are named in TLS's application protocol. Each end lists `flotilla/<network>/<version>` for its versions, newest
//! first, and then `flotilla/<network>` alone. So ends of different networks fail to connect, and those that share no
//! version connect under that last name, and can say why they go no further. Releases before 0.4.0 list only that.
//!
//! Versions are those of the [`Rules`]. What one adds is used only once the log has moved the network to it, and from
//! then on a caller that lacks it is refused.

use crate::Refusal;
use flotilla_protocol::Rules;
use std::{
    ops::RangeInclusive,
    sync::{
        Arc,
        atomic::{AtomicU16, Ordering::Relaxed},
    },
};

/// The versions that this release speaks. Releases work together if theirs overlap, as each after 0.6.0 must with the last.
pub const VERSIONS: RangeInclusive<u16> = Rules::V6.number()..=Rules::NEWEST.number();

pub(crate) fn protocols(network: &str, versions: RangeInclusive<u16>) -> Vec<Vec<u8>> {
    let versioned = versions.rev().map(|version| format!("flotilla/{network}/{version}"));
    versioned.chain([format!("flotilla/{network}")]).map(String::into_bytes).collect()
}

/// Why no call to a node can work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error("the `params` in its config differ from those here")]
    Params,
    #[error(
        "the two releases share no version of messages, and cannot work together: one speaks versions {} to {}. \
         To upgrade from a release before 0.6.0, or to skip one, stop every node first (docs/operate/upgrade.md)",
        VERSIONS.start(), VERSIONS.end()
    )]
    Release,
}

/// The newest version that both ends speak.
pub(crate) fn agreed_version(connection: &rustls::CommonState) -> Result<u16, Mismatch> {
    let version = || str::from_utf8(connection.alpn_protocol()?).ok()?.split('/').nth(2)?.parse().ok();
    version().ok_or(Mismatch::Release)
}

/// The newest version that this node knows the log to have moved the network to. Clones share it.
#[derive(Clone, Default)]
pub struct ClusterVersion(Arc<AtomicU16>);

impl ClusterVersion {
    pub fn raise(&self, version: Rules) {
        self.0.fetch_max(version.number(), Relaxed);
    }

    /// Whether what `version` added may be sent and stored. Until then, every node must be able to go back a release.
    pub fn has_reached(&self, version: Rules) -> bool {
        self.0.load(Relaxed) >= version.number()
    }

    /// For each call, since a connection may be older than the network's move.
    pub(crate) fn admit(&self, agreed: Result<u16, Mismatch>) -> Result<(), Refusal> {
        let (network, spoken) =
            (self.0.load(Relaxed), agreed.map_err(|why| Refusal::Malformed(why.to_string()))?);
        if spoken < network { Err(Refusal::Outdated { network, spoken }) } else { Ok(()) }
    }
}
