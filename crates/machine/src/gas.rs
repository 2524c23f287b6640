//! What the system contract charges, beyond the costs of an ordinary call.

/// Leaving one chain for another.
pub const CROSSING: u64 = 2_600;
/// Opening a proxy, which is the cost of a new account.
pub const OPEN_PROXY: u64 = 25_000;
/// `proxyOf`, `open` and `remoteOf`, before any account access.
pub const LOOKUP: u64 = 100;

const FREE_DATA_BYTES: usize = 1_024;
const PER_DATA_BYTE: u64 = 8;

/// The cost of a crossing's input or output. Memory is cheap to pass again and again, and the journal
/// publishes it each time, so without this one transaction could add gigabytes to a record.
pub const fn data(bytes: usize) -> u64 {
    bytes.saturating_sub(FREE_DATA_BYTES) as u64 * PER_DATA_BYTE
}
