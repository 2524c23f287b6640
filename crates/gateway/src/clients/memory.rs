//! Counting the requests, the work in progress and the unwritten replies of each connection.
//!
//! A connection's reads wait while its replies pile up, so one that reads slowly is only served slowly.
//! Eviction is for what waiting cannot bound, such as many connections that each hold a little.

use super::{CURRENT, Connection, Delivery, Holdings, Open, evict};
use crate::{error::RpcError, limits, methods::Reply, render::Json};
use bytes::Bytes;
use futures::TryFutureExt;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::timeout;

/// Memory that is counted against a connection until this is dropped.
pub struct Charge {
    pub connection: Connection,
    bytes: usize,
}

/// A finished reply, or its size, which is counted until it has been written.
pub struct Outgoing<T> {
    pub reply: T,
    _unwritten: Unwritten,
}

struct Unwritten(Charge);

/// What the transport has yet to write of one message. Each piece is counted until the transport lets go of it.
#[derive(Default)]
pub struct Unsent {
    next: Bytes,
    later: std::vec::IntoIter<Bytes>,
    /// Confirmed when the last piece is taken.
    pub deliveries: Vec<Delivery>,
}

/// What a subscription tells its socket.
pub enum Push {
    Notification(Unsent),
    /// Close, giving this reason.
    Broken(&'static str),
}

impl Unsent {
    pub fn len(&self) -> usize {
        self.next.len() + self.later.as_slice().iter().map(Bytes::len).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.next.is_empty() && self.later.len() == 0
    }

    /// The next bytes, up to `most` of them. They end on a whole character.
    pub fn take(&mut self, most: usize) -> Bytes {
        let piece = match self.next.len() > most {
            true => {
                let starts_character = |at: &usize| self.next[*at] & 0xc0 != 0x80;
                self.next.split_to((0..=most).rfind(starts_character).unwrap_or(most))
            }
            false => std::mem::replace(&mut self.next, self.later.next().unwrap_or_default()),
        };
        if self.is_empty() {
            self.deliveries.drain(..).for_each(Delivery::confirm);
        }
        piece
    }
}

pub fn size_of_reply(reply: &Reply) -> usize {
    match reply {
        Ok(json) => json.len(),
        Err(RpcError::Rendered(_, object)) => object.len(),
        Err(_) => 0,
    }
}

/// Counts memory against the current [scope](Connection::scope) until that ends.
pub fn hold(bytes: usize) -> Result<(), RpcError> {
    CURRENT.with(|charge| charge.borrow_mut().try_grow(bytes))
}

impl Connection {
    pub fn charge(&self, bytes: usize) -> Charge {
        let mut charge = Charge { connection: self.clone(), bytes: 0 };
        charge.resize(bytes);
        charge
    }

    /// For work that can do without. It evicts nobody, and leaves half of all memory free.
    pub fn charge_if_spare(&self, bytes: usize) -> Option<Charge> {
        let Open { clients, holdings, .. } = &*self.0;
        let if_spare = |held| Some(held + bytes).filter(|total| *total <= clients.capacity.bytes / 2);
        clients.bytes.fetch_update(Relaxed, Relaxed, if_spare).ok()?;
        holdings.bytes.fetch_add(bytes, Relaxed);
        Some(Charge { connection: self.clone(), bytes })
    }

    /// For work that can wait instead. It evicts nobody, and leaves the connection [within its share](Self::is_within_share).
    pub fn charge_within_share(&self, bytes: usize) -> Option<Charge> {
        (2 * bytes < self.share_left()).then(|| self.charge(bytes))
    }

    pub fn outgoing<T>(&self, bytes: usize, reply: T) -> Outgoing<T> {
        self.0.holdings.unwritten.fetch_add(bytes, Relaxed);
        Outgoing { reply, _unwritten: Unwritten(self.charge(bytes)) }
    }

    /// Counts what a worker has just made, until its request takes it. Workers can outrun the threads that do that.
    /// It is refused like a [charge that cannot grow](Charge::try_grow).
    pub fn hand_over<T>(&self, bytes: usize, made: T) -> Result<Outgoing<T>, RpcError> {
        self.make_room(2 * bytes).then(|| self.outgoing(bytes, made)).ok_or(RpcError::OVERLOADED)
    }

    /// Likewise for a reply. An error that may be long is rendered here too.
    pub fn hand_over_reply(&self, reply: Reply) -> Result<Outgoing<Reply>, RpcError> {
        let reply = reply.map_err(RpcError::rendered);
        self.hand_over(size_of_reply(&reply), reply)
    }

    pub fn send(&self, message: Json) -> Unsent {
        let mut pieces =
            message.into_pieces().map(|text| Bytes::from_owner(self.outgoing(text.capacity(), text)));
        let next = pieces.next().unwrap_or_default();
        Unsent { next, later: Vec::from_iter(pieces).into_iter(), deliveries: Vec::new() }
    }

    /// Whether it holds less than is free. So the fuller the gateway is, the sooner each connection has to wait,
    /// and some room is always left for a newcomer.
    pub fn is_within_share(&self) -> bool {
        self.share_left() > 0
    }

    /// Whether so little is in use that what idle connections keep gets no read refused.
    pub fn is_memory_plentiful(&self) -> bool {
        self.0.clients.bytes.load(Relaxed) <= self.0.clients.capacity.bytes / 8
    }

    fn share_left(&self) -> usize {
        let Open { clients, holdings, .. } = &*self.0;
        clients.capacity.bytes.saturating_sub(holdings.bytes.load(Relaxed) + clients.bytes.load(Relaxed))
    }

    pub fn has_room_for_replies(&self) -> bool {
        match self.0.holdings.unwritten.load(Relaxed) {
            0 => true,
            bytes => bytes < limits::UNWRITTEN_BYTES && self.is_within_share(),
        }
    }

    pub async fn room_for_replies(&self) {
        while !self.has_room_for_replies() {
            let written = self.0.holdings.written.notified();
            if !self.has_room_for_replies() {
                written.await;
                self.0.holdings.stalls.fetch_add(1, Relaxed);
            }
        }
    }

    /// Gives a read its time limit. If the client has held up its connection's work meanwhile, the error says so.
    pub fn in_time<F: Future<Output = Reply>>(&self, read: F) -> impl Future<Output = Reply> + use<F> {
        let (connection, stalls) = (self.clone(), self.0.holdings.stalls.load(Relaxed));
        timeout(limits::READ_TIMEOUT, read).unwrap_or_else(move |_| {
            match connection.has_room_for_replies() && connection.0.holdings.stalls.load(Relaxed) == stalls {
                true => Err(RpcError::unavailable("request timed out")),
                false => Err(RpcError::SlowClient),
            }
        })
    }

    /// Evicts heavier connections until it could have `wanted` more.
    fn make_room(&self, wanted: usize) -> bool {
        let Open { id, clients, holdings, .. } = &*self.0;
        let most = clients.capacity.bytes;
        clients.bytes.load(Relaxed) + wanted <= most
            || !holdings.evicted.is_cancelled()
                && clients.make_room("memory", most, |of| of.bytes.load(Relaxed), *id, wanted)
    }
}

impl Charge {
    /// For memory that is already taken. If the gateway is then over its capacity, the heaviest connection is closed.
    pub fn resize(&mut self, bytes: usize) {
        let Open { id, clients, holdings, .. } = &*self.connection.0;
        let before = std::mem::replace(&mut self.bytes, bytes);
        if bytes != before {
            // These wrap, so a smaller size subtracts.
            clients.bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
            holdings.bytes.fetch_add(bytes.wrapping_sub(before), Relaxed);
        }
        if bytes > before && !self.connection.make_room(0) {
            evict(&mut clients.open.lock(), *id, "memory");
        }
    }

    /// For work that can stop instead. It must leave room to double, which has equals
    /// refuse themselves before they could evict each other.
    pub fn try_grow(&mut self, bytes: usize) -> Result<(), RpcError> {
        let (total, most) = (self.bytes + bytes, self.connection.0.clients.capacity.bytes / 2);
        if total > most {
            return Err(RpcError::Limit(format!(
                "the request needs more than {} MiB: ask for less",
                most >> 20
            )));
        }
        if !self.connection.make_room(total + bytes) {
            return Err(RpcError::OVERLOADED);
        }
        self.resize(total);
        Ok(())
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.resize(0);
    }
}

impl Drop for Unwritten {
    fn drop(&mut self) {
        let bytes = self.0.bytes;
        self.0.resize(0);
        let Holdings { unwritten, written, .. } = &*self.0.connection.0.holdings;
        if unwritten.fetch_sub(bytes, Relaxed) - bytes < limits::UNWRITTEN_BYTES {
            written.notify_waiters();
        }
    }
}

impl AsRef<[u8]> for Outgoing<String> {
    fn as_ref(&self) -> &[u8] {
        self.reply.as_bytes()
    }
}
