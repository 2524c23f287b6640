//! What the system contract charges, beyond the costs of an ordinary call.

use flotilla_protocol::Rules;

/// Leaving one chain for another.
pub const CROSSING: u64 = 2_600;
/// Opening a proxy, which is the cost of a new account.
pub const OPEN_PROXY: u64 = 25_000;
/// `proxyOf`, `open` and `remoteOf`, before any account access.
pub const LOOKUP: u64 = 100;
/// `declare`, which is the cost of a new, cold storage slot.
pub const DECLARE: u64 = 22_100;
/// The first use of a nonce key, which is the cost of a new storage slot. Naming the key pays for later uses.
pub const NEW_NONCE_KEY: u64 = 20_000;

/// The cost of a crossing's input or output, which both of its chains record. Each copy pays what a log's data
/// does. [`CROSSING`] covers a selector and four words each way.
pub fn data(rules: Rules, bytes: usize) -> u64 {
    let (free_bytes, per_byte) = if rules >= Rules::V2 { (132, 16) } else { (1_024, 8) };
    bytes.saturating_sub(free_bytes) as u64 * per_byte
}
