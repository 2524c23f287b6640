//! TCP as a program sees it: ordered bytes, a window, latency and bandwidth. A cut link holds bytes up.

use super::{Answer, Host, Kernel, Nanos, cpu, descriptors::Kind, scheduler::Event};
use libc::{
    EAGAIN, ECONNREFUSED, ECONNRESET, EPIPE, EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP, c_int,
};
use rand::RngExt;
use std::{collections::VecDeque, hash::Hash, io::Read, net::SocketAddrV4};

/// The most that may be sent and not yet read.
const WINDOW_BYTES: usize = 1 << 20;
/// How soon a segment that met a cut is tried again.
const RETRANSMISSION: std::ops::Range<Nanos> = 20_000_000..400_000_000;

enum Segment {
    Connect,
    Accepted,
    Data(Vec<u8>),
    End,
    Reset,
}

pub struct Socket {
    host: Host,
    pub local: SocketAddrV4,
    pub remote: SocketAddrV4,
    peer: Option<usize>,
    /// On their way to this socket, in order, each with the earliest time at which it arrives.
    inbound: VecDeque<(Nanos, Segment)>,
    received: VecDeque<u8>,
    /// Sent and not yet read by the peer.
    outstanding: usize,
    /// A listener's connections that have yet to be accepted.
    backlog: VecDeque<usize>,
    pub error: Option<c_int>,
    is_connected: bool,
    has_sent_end: bool,
    has_received_end: bool,
    is_closed: bool,
}

impl Socket {
    fn new(host: Host, port: u16) -> Box<Self> {
        let local = SocketAddrV4::new(host.ip(), port);
        Box::new(Self {
            host,
            local,
            remote: local,
            peer: None,
            inbound: VecDeque::new(),
            received: VecDeque::new(),
            outstanding: 0,
            backlog: VecDeque::new(),
            error: None,
            is_connected: false,
            has_sent_end: false,
            has_received_end: false,
            is_closed: false,
        })
    }

    pub fn connected(&self) -> Answer {
        self.error.or((!self.is_connected).then_some(EAGAIN)).map_or(Ok(0), Err)
    }

    pub fn readiness(&self) -> c_int {
        let states = [
            (!self.received.is_empty() || !self.backlog.is_empty(), EPOLLIN),
            (self.is_connected && self.outstanding < WINDOW_BYTES, EPOLLOUT),
            (self.has_received_end, EPOLLIN | EPOLLRDHUP),
            (self.error.is_some(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLERR | EPOLLHUP),
        ];
        states.into_iter().filter(|(holds, _)| *holds).fold(0, |all, (_, bits)| all | bits)
    }
}

impl Kernel {
    pub(super) fn socket(&mut self, id: usize) -> &mut Socket {
        let Kind::Socket(socket) = &mut self.table.objects[id].kind else { panic!("not a socket") };
        socket
    }

    pub(super) fn open_socket(&mut self, is_nonblocking: bool) -> usize {
        let port = 32_768 | self.table.objects.len() as u16;
        let id = self.table.add(Kind::Socket(Socket::new(self.current_host(), port)));
        self.table.objects[id].is_blocking = !is_nonblocking;
        self.describe(id)
    }

    pub(super) fn listen(&mut self, id: usize) {
        let Socket { host, local, .. } = *self.socket(id);
        self.table.listeners.insert((host, local.port()), id);
    }

    pub(super) fn accept(&mut self, id: usize, is_nonblocking: bool) -> Result<(usize, SocketAddrV4), c_int> {
        let accepted = self.socket(id).backlog.pop_front().ok_or(EAGAIN)?;
        self.table.objects[accepted].is_blocking = !is_nonblocking;
        Ok((self.describe(accepted), self.socket(accepted).remote))
    }

    pub(super) fn connect(&mut self, id: usize, to: SocketAddrV4) -> Answer {
        let host = (0..self.machines.len()).map(Host).find(|host| host.ip() == *to.ip());
        let mut other = Socket::new(host.ok_or(libc::ENETUNREACH)?, to.port());
        (other.peer, other.remote) = (Some(id), self.socket(id).local);
        let other = self.table.add(Kind::Socket(other));
        let socket = self.socket(id);
        (socket.peer, socket.remote) = (Some(other), to);
        self.transmit(id, Segment::Connect);
        Ok(0)
    }

    pub(super) fn send(&mut self, id: usize, bytes: &[u8]) -> Answer {
        let socket = self.socket(id);
        socket.connected()?;
        let bytes = match WINDOW_BYTES - socket.outstanding {
            _ if socket.has_sent_end => return Err(EPIPE),
            0 => return Err(EAGAIN),
            room => &bytes[..room.min(bytes.len())],
        };
        socket.outstanding += bytes.len();
        cpu::charge_bytes(bytes.len());
        (self.now, id, bytes).hash(&mut self.traffic);
        self.transmit(id, Segment::Data(bytes.to_vec()));
        Ok(bytes.len())
    }

    pub(super) fn receive(&mut self, id: usize, buffer: &mut [u8], peek: bool) -> Answer {
        let socket = self.socket(id);
        if socket.received.is_empty() {
            return if socket.has_received_end { Ok(0) } else { Err(socket.error.unwrap_or(EAGAIN)) };
        }
        let length = (&*socket.received.make_contiguous()).read(buffer).expect("a slice can be read");
        if let Some(peer) = socket.peer.filter(|_| !peek) {
            socket.received.drain(..length);
            let sender = self.socket(peer);
            let was_full = sender.outstanding == WINDOW_BYTES;
            sender.outstanding -= length;
            if was_full {
                self.notify(peer);
            }
        }
        Ok(length)
    }

    pub(super) fn shut_down(&mut self, id: usize, how: c_int) {
        let socket = self.socket(id);
        socket.has_received_end |= how != libc::SHUT_WR;
        if how != libc::SHUT_RD && !std::mem::replace(&mut socket.has_sent_end, true) {
            self.transmit(id, Segment::End);
        }
        self.notify(id);
    }

    pub(super) fn close_socket(&mut self, id: usize) {
        self.table.listeners.retain(|_, listener| *listener != id);
        let socket = self.socket(id);
        socket.is_closed = true;
        let (host, backlog) = (socket.host, std::mem::take(&mut socket.backlog));
        let has_unread = !std::mem::take(&mut socket.received).is_empty();
        if self.machines[host.0].has_power {
            self.transmit(id, if has_unread { Segment::Reset } else { Segment::End });
        } else if let Some(peer) = self.socket(id).peer {
            self.socket(peer).inbound.clear();
        }
        backlog.into_iter().for_each(|unaccepted| self.close_socket(unaccepted));
    }

    pub(super) fn reset_connections(&mut self, host: Host, others: &[Host]) {
        for id in 0..self.table.objects.len() {
            let Kind::Socket(socket) = &self.table.objects[id].kind else { continue };
            let Some(peer) = socket.peer.filter(|_| socket.host == host && socket.is_connected) else {
                continue;
            };
            if others.contains(&self.socket(peer).host) {
                for end in [id, peer] {
                    self.socket(end).inbound.clear();
                    self.arrive(end, Segment::Reset);
                }
            }
        }
    }

    fn transmit(&mut self, from: usize, segment: Segment) {
        let Socket { host, peer: Some(to), .. } = *self.socket(from) else { return };
        let machine = &mut self.machines[host.0];
        let bytes = if let Segment::Data(bytes) = &segment { bytes.len() as u64 } else { 0 };
        machine.link_free =
            machine.link_free.max(self.now) + bytes * 1_000_000_000 / machine.hardware.bytes_per_second;
        let latency = machine.hardware.latency.as_nanos() as Nanos;
        let due = machine.link_free + self.random.random_range(latency..=2 * latency);
        let inbound = &mut self.socket(to).inbound;
        inbound.push_back((due, segment));
        if inbound.len() == 1 {
            self.schedule(due, Event::Deliver { socket: to });
        }
    }

    pub(super) fn deliver(&mut self, id: usize) {
        let Socket { host: to, peer: Some(peer), .. } = *self.socket(id) else { return };
        let from = self.socket(peer).host;
        let is_cut = self.cuts.contains(&(from, to)) || !self.machines[to.0].has_power;
        while let Some(&(due, _)) = self.socket(id).inbound.front() {
            if is_cut || due > self.now {
                let again = if is_cut { self.now + self.random.random_range(RETRANSMISSION) } else { due };
                self.schedule(again, Event::Deliver { socket: id });
                return;
            }
            let (_, segment) = self.socket(id).inbound.pop_front().expect("it has a first");
            self.arrive(id, segment);
        }
    }

    fn arrive(&mut self, id: usize, segment: Segment) {
        let socket = self.socket(id);
        match segment {
            Segment::Data(_) | Segment::Accepted if socket.is_closed => self.transmit(id, Segment::Reset),
            _ if socket.is_closed || socket.error.is_some() => return,
            Segment::Connect => {
                let address = (socket.host, socket.local.port());
                let Some(&listener) = self.table.listeners.get(&address) else {
                    self.socket(id).is_closed = true;
                    return self.transmit(id, Segment::Reset);
                };
                self.socket(id).is_connected = true;
                self.socket(listener).backlog.push_back(id);
                self.notify(listener);
                self.transmit(id, Segment::Accepted);
            }
            Segment::Accepted => socket.is_connected = true,
            Segment::Data(bytes) => socket.received.extend(bytes),
            Segment::End => socket.has_received_end = true,
            Segment::Reset => {
                socket.error = Some(if socket.is_connected { ECONNRESET } else { ECONNREFUSED })
            }
        }
        self.notify(id);
    }
}
