//! Simulated file descriptors, and waiting for them to be ready.

use super::{Answer, Host, Kernel, Nanos, kernel, scheduler, tcp::Socket};
use libc::{EAGAIN, EPOLLERR, EPOLLHUP, EPOLLIN, c_int, epoll_event, pollfd};
use std::collections::{BTreeMap, BTreeSet};

/// Real descriptors stay below this.
pub const FIRST_DESCRIPTOR: c_int = 1 << 24;

#[derive(Default)]
pub struct Table {
    pub objects: Vec<Object>,
    /// Each open descriptor's object and process. No number is used twice.
    descriptors: BTreeMap<c_int, (usize, usize)>,
    opened: c_int,
    pub listeners: BTreeMap<(Host, u16), usize>,
}

pub struct Object {
    pub kind: Kind,
    pub is_blocking: bool,
    /// For any call that blocks.
    pub timeout: Option<Nanos>,
    descriptors: usize,
    /// The epoll objects that watch it.
    watchers: BTreeMap<usize, epoll_event>,
    waiting_threads: Vec<usize>,
}

pub enum Kind {
    Socket(Box<Socket>),
    /// An `eventfd` that is only ever written, to end an `epoll_wait`.
    Event,
    /// Edge-triggered, as Tokio uses it. It holds the objects that have changed.
    Epoll(BTreeSet<usize>),
}

impl Table {
    pub fn add(&mut self, kind: Kind) -> usize {
        let (watchers, waiting_threads) = Default::default();
        self.objects.push(Object {
            kind,
            is_blocking: true,
            timeout: None,
            descriptors: 0,
            watchers,
            waiting_threads,
        });
        self.objects.len() - 1
    }

    pub fn object_of(&self, descriptor: c_int) -> Option<usize> {
        self.descriptors.get(&descriptor).map(|(object, _)| *object)
    }
}

impl Kernel {
    pub(super) fn open(&mut self, kind: Kind) -> usize {
        let object = self.table.add(kind);
        self.describe(object)
    }

    /// Gives the running process a new descriptor for an object.
    pub(super) fn describe(&mut self, object: usize) -> usize {
        let (descriptor, process) = (FIRST_DESCRIPTOR + self.table.opened, self.current_process());
        self.table.opened += 1;
        self.table.objects[object].descriptors += 1;
        self.table.descriptors.insert(descriptor, (object, process));
        descriptor as usize
    }

    pub(super) fn close(&mut self, descriptor: c_int) {
        let Some((id, _)) = self.table.descriptors.remove(&descriptor) else { return };
        let object = &mut self.table.objects[id];
        object.descriptors -= 1;
        if object.descriptors == 0 {
            object.watchers.clear();
            if matches!(object.kind, Kind::Socket(_)) {
                self.close_socket(id);
            }
        }
    }

    /// Its other descriptors stay, since a thread of Rayon's global pool may yet wake a task of the ended process.
    pub(super) fn close_sockets(&mut self, process: usize) {
        let is_socket = |id: usize| matches!(self.table.objects[id].kind, Kind::Socket(_));
        let own =
            self.table.descriptors.iter().filter(|(_, (id, owner))| *owner == process && is_socket(*id));
        for descriptor in own.map(|(descriptor, _)| *descriptor).collect::<Vec<_>>() {
            self.close(descriptor);
        }
    }

    pub(super) fn write(&mut self, id: usize, bytes: &[u8]) -> Answer {
        if matches!(self.table.objects[id].kind, Kind::Socket(_)) {
            return self.send(id, bytes);
        }
        self.notify(id);
        Ok(bytes.len())
    }

    /// Tells whoever waits for an object that it has changed.
    pub(super) fn notify(&mut self, id: usize) {
        while let Some(thread) = self.table.objects[id].waiting_threads.pop() {
            self.wake(thread);
        }
        let mut after = 0;
        while let Some((&epoll, _)) = self.table.objects[id].watchers.range(after..).next() {
            if let Kind::Epoll(changed) = &mut self.table.objects[epoll].kind {
                changed.insert(id);
            }
            self.notify(epoll);
            after = epoll + 1;
        }
    }

    /// A real descriptor, such as Tokio's pipe for signals, is never ready.
    pub(super) fn watch(&mut self, epoll: usize, descriptor: c_int, interest: Option<epoll_event>) {
        let Some(id) = self.table.object_of(descriptor) else { return };
        let watchers = &mut self.table.objects[id].watchers;
        watchers.remove(&epoll);
        watchers.extend(interest.map(|interest| (epoll, interest)));
        self.notify(id);
    }

    pub(super) fn take_ready(&mut self, epoll: usize, events: &mut [epoll_event]) -> Answer {
        let mut count = 0;
        while count < events.len()
            && let Kind::Epoll(changed) = &mut self.table.objects[epoll].kind
            && let Some(id) = changed.pop_first()
        {
            if let Some(&interest) = self.table.objects[id].watchers.get(&epoll) {
                let ready = self.readiness(id, interest.events as c_int);
                events[count] = epoll_event { events: ready as u32, ..interest };
                count += usize::from(ready != 0);
            }
        }
        if count == 0 { Err(EAGAIN) } else { Ok(count) }
    }

    /// `poll` and `epoll` use the same bits.
    fn readiness(&self, id: usize, interest: c_int) -> c_int {
        let ready = if let Kind::Socket(socket) = &self.table.objects[id].kind {
            socket.readiness()
        } else {
            EPOLLIN
        };
        ready & (interest | EPOLLERR | EPOLLHUP)
    }
}

/// Tries again whenever one of the objects changes, for as long as `attempt` gives `EAGAIN`.
pub fn retry(
    ids: &[usize],
    timeout: Option<Nanos>,
    mut attempt: impl FnMut(&mut Kernel) -> Answer,
) -> Answer {
    let deadline = timeout.map(|timeout| kernel(|kernel| kernel.now) + timeout);
    loop {
        let answer = kernel(&mut attempt);
        if answer != Err(EAGAIN) || deadline.is_some_and(|deadline| kernel(|kernel| kernel.now) >= deadline) {
            return answer;
        }
        let set_waiting = |is_waiting: bool| {
            kernel(|kernel| {
                for id in ids {
                    let threads = &mut kernel.table.objects[*id].waiting_threads;
                    threads.retain(|thread| *thread != kernel.current);
                    threads.extend(is_waiting.then_some(kernel.current));
                }
            })
        };
        set_waiting(true);
        scheduler::wait(deadline);
        set_waiting(false);
    }
}

/// Waits as the object's own settings say.
pub fn blocking(id: usize, attempt: impl FnMut(&mut Kernel) -> Answer) -> Answer {
    let timeout = kernel(|kernel| {
        let object = &kernel.table.objects[id];
        if object.is_blocking { object.timeout } else { Some(0) }
    });
    retry(&[id], timeout, attempt)
}

pub fn poll(entries: &mut [pollfd], timeout: Option<Nanos>) -> Answer {
    let ids = kernel(|kernel| entries.iter().map(|entry| kernel.table.object_of(entry.fd)).collect());
    let ids: Vec<_> = Option::ok_or(ids, libc::EBADF)?;
    let count_ready = |kernel: &mut Kernel| {
        for (entry, id) in entries.iter_mut().zip(&ids) {
            entry.revents = kernel.readiness(*id, entry.events.into()) as i16;
        }
        Some(entries.iter().filter(|entry| entry.revents != 0).count())
            .filter(|ready| *ready > 0)
            .ok_or(EAGAIN)
    };
    retry(&ids, timeout, count_ready).or(Ok(0))
}
