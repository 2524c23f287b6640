//! Counts what this node sends to other nodes, before TLS and TCP add to it.

use flotilla_protocol::meter::{self, Work};

/// Counts one request for `method`, or one response to it.
pub(crate) fn count(method: &'static str, bytes: usize) {
    meter::count(Work::Messages, 1);
    meter::count(Work::SentBytes, bytes);
    metrics::counter!("flotilla_net_sent_bytes_total", "method" => method).increment(bytes as u64);
    metrics::counter!("flotilla_net_sent_messages_total", "method" => method).increment(1);
}
