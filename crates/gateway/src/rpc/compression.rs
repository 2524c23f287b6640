//! Which replies are compressed, for clients that accept that.
//!
//! A compressor takes much memory and some time. So only a long reply or a busy socket gets one, and only from spare memory.

use crate::{
    clients::{Charge, Connection},
    limits,
};
use axum::http::{Extensions, HeaderMap};
use flotilla_websocket::{Deflater, InflateError, Inflater};
use std::{cell::RefCell, time::Duration};
use tokio::time::Instant;
use tower_http::{
    CompressionLevel,
    compression::{CompressionLayer, Predicate},
};

/// A shorter reply fits in one packet.
const LONG_REPLY_BYTES: usize = 1_400;
/// A socket is busy once it has written this much within one period, and for the next.
const BUSY_BYTES: usize = 64 << 10;
const PERIOD: Duration = Duration::from_secs(1);

/// Marks an HTTP response for [`layer`].
#[derive(Clone)]
pub struct Compressible;

pub fn layer() -> CompressionLayer<impl Predicate> {
    let is_marked = |_, _, _: &HeaderMap, marks: &Extensions| marks.get::<Compressible>().is_some();
    CompressionLayer::new().quality(CompressionLevel::Fastest).compress_when(is_marked)
}

/// The memory for compressing an HTTP reply of this length, unless it should go as it is.
pub fn charge_for(connection: &Connection, bytes: usize) -> Option<Charge> {
    (bytes >= LONG_REPLY_BYTES).then(|| connection.charge_if_spare(Deflater::BYTES))?
}

pub fn inflate_request(message: &[u8]) -> Result<Vec<u8>, InflateError> {
    thread_local!(static INFLATER: RefCell<Inflater> = RefCell::default());
    INFLATER.with_borrow_mut(|inflater| inflater.reset().inflate(message, limits::REQUEST_BYTES))
}

/// For one socket.
pub struct Compressor {
    connection: Connection,
    deflater: Option<(Deflater, Charge)>,
    period_began: Instant,
    bytes: usize,
}

impl Compressor {
    pub fn new(connection: Connection) -> Self {
        Self { connection, deflater: None, period_began: Instant::now(), bytes: 0 }
    }

    /// Decides for the next message. It must not be called in the middle of one.
    pub fn expect(&mut self, bytes: usize, now: Instant) {
        if now >= self.period_began + PERIOD {
            self.deflater.take_if(|_| self.bytes < BUSY_BYTES || now >= self.period_began + 2 * PERIOD);
            (self.period_began, self.bytes) = (now, 0);
        }
        self.bytes += bytes;
        if self.bytes >= BUSY_BYTES && self.deflater.is_none() {
            let charge = self.connection.charge_if_spare(Deflater::BYTES);
            self.deflater = charge.map(|charge| (Deflater::default(), charge));
        }
    }

    pub fn deflater(&mut self) -> Option<&mut Deflater> {
        self.deflater.as_mut().map(|(deflater, _)| deflater)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_socket_has_a_compressor_only_while_it_is_busy_and_memory_is_spare() {
        let connection = crate::rpc::clients().admit([10, 0, 0, 1].into()).unwrap();
        let (mut compressor, start) = (Compressor::new(connection.clone()), Instant::now());
        let mut compresses = |bytes, period| {
            compressor.expect(bytes, start + period * PERIOD);
            compressor.deflater().is_some()
        };
        assert!(!compresses(BUSY_BYTES - 1, 0u32) && compresses(1, 0));
        assert!(compresses(1, 1) && !compresses(1, 2));
        assert!(compresses(BUSY_BYTES, 3) && !compresses(0, 9));
        let _held = connection.charge(limits::CLIENTS_BYTES / 2);
        assert!(!compresses(BUSY_BYTES, 10));
    }
}
