//! What the ends of a connection agree on before any message: the network, and a version of messages.
//!
//! Both are named in TLS's application protocol. Each end lists `flotilla/<network>/<version>` for its versions, newest
//! first, and then `flotilla/<network>` alone. So ends of different networks fail to connect, and those that share no
//! version connect under that last name, and can say why they go no further. Releases before 0.4.0 list only that.

use std::ops::RangeInclusive;

/// The versions of messages that this release speaks. Releases work together if theirs overlap.
pub const VERSIONS: RangeInclusive<u16> = 1..=1;

pub(crate) fn protocols(network: &str, versions: RangeInclusive<u16>) -> Vec<Vec<u8>> {
    let versioned = versions.rev().map(|version| format!("flotilla/{network}/{version}"));
    versioned.chain([format!("flotilla/{network}")]).map(String::into_bytes).collect()
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the two releases share no version of messages, and cannot work together: one is {}, which speaks versions {} to {}",
    env!("CARGO_PKG_VERSION"), VERSIONS.start(), VERSIONS.end()
)]
pub(crate) struct Incompatible;

/// The newest version that both ends speak.
pub(crate) fn agreed_version(connection: &rustls::CommonState) -> Result<u16, Incompatible> {
    let version = || str::from_utf8(connection.alpn_protocol()?).ok()?.split('/').nth(2)?.parse().ok();
    version().ok_or(Incompatible)
}
