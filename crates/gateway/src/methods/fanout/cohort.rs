//! Subscriptions to logs that are at one place, and so share a cursor. No I/O.
//!
//! A member is given exactly what a cursor of its own would have given it. One that cannot take a page is given its
//! place instead, and nothing more.

use super::index::FilterIndex;
use crate::{
    clients::Charge,
    error::RpcError,
    ledger::{Cursor, Step},
    limits,
    methods::log_pages::{LogQuery, PartLogs, walk},
    render::Json,
};
use flotilla_protocol::{ChainSet, Slot};
use slab::Slab;
use std::sync::Arc;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

/// A page ends with the log that takes what it has rendered past this.
const PAGE_BYTES: usize = limits::QUEUED_LOG_BYTES / 4;

pub enum Message {
    Logs(Vec<Arc<Json>>, (Charge, OwnedSemaphorePermit)),
    /// The slots before this one are final, and the member has been given all their logs.
    Checkpoint(Slot),
    /// The member must go on alone from here.
    Left(Box<Cursor>),
}

pub struct Member {
    query: Arc<LogQuery>,
    /// For the query, which a cohort may hold for a while after the subscription has ended.
    charge: Arc<Charge>,
    queue: mpsc::UnboundedSender<Message>,
    /// The bytes that `queue` has room for.
    room: Arc<Semaphore>,
    wants_checkpoints: bool,
    /// Its logs in the page that is being made.
    matched: Vec<Arc<Json>>,
}

impl Member {
    pub fn new(
        query: Arc<LogQuery>,
        charge: Arc<Charge>,
        wants_checkpoints: bool,
    ) -> (Self, mpsc::UnboundedReceiver<Message>) {
        let ((queue, messages), room) = (mpsc::unbounded_channel(), Semaphore::new(limits::QUEUED_LOG_BYTES));
        (Self { query, charge, queue, room: room.into(), wants_checkpoints, matched: Vec::new() }, messages)
    }

    fn has_ended(&self) -> bool {
        self.queue.is_closed()
    }

    /// `None` if it has no room, or has ended.
    fn send_page(&mut self) -> Option<()> {
        let logs = std::mem::take(&mut self.matched);
        let bytes = logs.iter().map(|log| log.footprint()).sum();
        let room = self.room.clone().try_acquire_many_owned(u32::try_from(bytes).ok()?).ok()?;
        self.queue.send(Message::Logs(logs, (self.charge.connection.charge_within_share(bytes)?, room))).ok()
    }

    fn leave(self, cursor: Cursor) {
        _ = self.queue.send(Message::Left(cursor.into()));
    }
}

pub struct Cohort {
    pub chains: ChainSet,
    pub cursor: Cursor,
    members: Slab<Member>,
    index: FilterIndex,
    /// The id that [`Self::check_in`] has reached, and the part of a visit that it has left over.
    visited: (usize, f64),
}

impl Cohort {
    pub fn new(chains: ChainSet, cursor: Cursor) -> Self {
        Self { chains, cursor, members: Slab::new(), index: FilterIndex::default(), visited: (0, 0.0) }
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    pub fn add(&mut self, member: Member) {
        self.index.insert(&member.query.filter, self.members.vacant_key());
        self.members.insert(member);
    }

    fn remove(&mut self, id: usize) -> Member {
        self.index.remove(&self.members[id].query.filter, id);
        self.members.remove(id)
    }

    pub fn merge(&mut self, mut other: Self) {
        assert_eq!((self.chains, self.cursor), (other.chains, other.cursor));
        if other.members.len() > self.members.len() {
            std::mem::swap(self, &mut other);
        }
        other.members.drain().for_each(|member| self.add(member));
    }

    pub fn remove_ended(&mut self) {
        let ended = self.members.iter().filter(|(_, member)| member.has_ended()).map(|(id, _)| id);
        Vec::from_iter(ended).into_iter().for_each(|id| _ = self.remove(id));
    }

    /// Has each member go on alone.
    pub fn disband(&mut self) {
        self.members.drain().for_each(|member| member.leave(self.cursor));
        self.index = FilterIndex::default();
    }

    /// Takes a step that begins at the cursor. After an error it must be disbanded.
    pub fn pass(&mut self, cache: &PartLogs, step: &Step) -> Result<(), RpcError> {
        while self.cursor != step.to && !self.is_empty() {
            let (mut bytes, mut matched) = (0, Vec::new());
            let rest = walk(cache, step, step.offset_of(self.cursor), None, |log| {
                let mut rendered = None;
                for id in self.index.candidates(&log.log) {
                    let member = &mut self.members[id];
                    if member.query.matches(log) {
                        let render = || Arc::new(member.query.render(log, step.removed));
                        let json = rendered.get_or_insert_with(render).clone();
                        matched.extend(member.matched.is_empty().then_some(id));
                        member.matched.push(json);
                        bytes += size_of::<Arc<Json>>();
                    }
                }
                bytes += rendered.map_or(0, |json| json.footprint());
                Ok(bytes < PAGE_BYTES)
            })?;
            for id in matched {
                if self.members[id].send_page().is_none() {
                    self.remove(id).leave(self.cursor);
                }
            }
            self.cursor = step.cursor_at(rest);
        }
        Ok(())
    }

    /// Gives a checkpoint to the next `share` of the members, so that they are not all woken at once.
    pub fn check_in(&mut self, share: f64, checkpoint: Slot) {
        let ((id, due), places) = (&mut self.visited, self.members.capacity());
        *due += share.min(1.0) * places as f64;
        while *due >= 1.0 {
            (*id, *due) = ((*id + 1) % places, *due - 1.0);
            if let Some(member) = self.members.get(*id).filter(|member| member.wants_checkpoints) {
                _ = member.queue.send(Message::Checkpoint(checkpoint));
            }
        }
    }
}
