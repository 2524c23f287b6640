//! The figures of a workload's `[readers]`.

use super::Percentiles;
use crate::history::{Item, Micros, ReaderNote, push_sample};
use alloy_primitives::map::HashMap;
use rayon::prelude::*;
use serde::Serialize;

#[derive(Clone, Copy, Debug, Serialize)]
pub struct ReadersReport {
    pub reads_per_s: f64,
    pub read_ms: Percentiles,
    /// From a transaction's scheduled send to each arrival of its logs. So a redo or a resumed feed counts as slow.
    pub push_ms: Percentiles,
    /// Logs that feeds skipped. `None` until the history has been checked.
    pub missed: Option<u64>,
    pub sockets: u64,
    /// Those whose feeds did not reach the end of the run.
    pub unfinished_sockets: u64,
}

/// What a history says of them.
#[derive(Default)]
pub struct Samples {
    /// By [`push_sample`].
    scheduled: HashMap<u64, Micros>,
    pushes: Vec<(u64, Micros)>,
    served: u64,
    read_waits: Vec<Micros>,
    /// Whether each is complete.
    sockets: Vec<bool>,
}

impl Samples {
    pub fn add(&mut self, item: &Item) {
        match item {
            Item::Sent(sent) => self.scheduled.extend(push_sample(&sent.hash).zip(Some(sent.scheduled))),
            Item::Reader(ReaderNote::Pushed { transaction, at }) => self.pushes.push((*transaction, *at)),
            Item::Reader(ReaderNote::Reads { served, waits }) => {
                self.served += served;
                self.read_waits.extend(waits);
            }
            Item::Reader(ReaderNote::Socket { is_complete }) => self.sockets.push(*is_complete),
            _ => {}
        }
    }

    pub fn merge(&mut self, other: Self) {
        self.scheduled.extend(other.scheduled);
        self.pushes.extend(other.pushes);
        self.served += other.served;
        self.read_waits.extend(other.read_waits);
        self.sockets.extend(other.sockets);
    }

    /// `None` if the run had no readers.
    pub fn report(&self, seconds: f64) -> Option<ReadersReport> {
        let wait =
            |(transaction, at): &(u64, Micros)| Some(at.saturating_sub(*self.scheduled.get(transaction)?));
        (self.sockets.len() + self.read_waits.len() > 0).then(|| ReadersReport {
            reads_per_s: self.served as f64 / seconds,
            read_ms: Percentiles::of(self.read_waits.par_iter().copied()),
            push_ms: Percentiles::of(self.pushes.par_iter().filter_map(wait)),
            missed: None,
            sockets: self.sockets.len() as u64,
            unfinished_sockets: self.sockets.iter().filter(|is_complete| !**is_complete).count() as u64,
        })
    }
}
