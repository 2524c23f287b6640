//! Counts what this process sends to other nodes, before TLS and TCP add to it.

use serde::{Deserialize, Serialize};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

static BYTES: AtomicU64 = AtomicU64::new(0);
static MESSAGES: AtomicU64 = AtomicU64::new(0);

/// All that a process has sent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sent {
    pub bytes: u64,
    pub messages: u64,
}

impl Sent {
    pub(crate) fn so_far() -> Self {
        Self { bytes: BYTES.load(Relaxed), messages: MESSAGES.load(Relaxed) }
    }
}

/// Counts one request for `method`, or one response to it.
pub(crate) fn count(method: &'static str, bytes: usize) {
    BYTES.fetch_add(bytes as u64, Relaxed);
    MESSAGES.fetch_add(1, Relaxed);
    metrics::counter!("flotilla_net_sent_bytes_total", "method" => method).increment(bytes as u64);
    metrics::counter!("flotilla_net_sent_messages_total", "method" => method).increment(1);
}
