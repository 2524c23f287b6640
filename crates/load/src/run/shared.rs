//! What the threads of one run share.

use crate::{
    Traffic,
    history::{GatewayId, Header, Micros, SendId, Writer},
    traffic::Signed,
};
use alloy_primitives::U256;
use flotilla_protocol::{Branch, Slot};
use parking_lot::Mutex;
use std::{
    collections::{BTreeMap, VecDeque},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

/// Running counts, for a progress bar.
#[derive(Debug, Default)]
pub struct Progress {
    pub sent: AtomicU64,
    pub receipts: AtomicU64,
    pub refused: AtomicU64,
    pub revoked: AtomicU64,
    pub finalized: AtomicU64,
    /// What the fault injector has done and nobody has shown yet.
    pub news: Mutex<Vec<String>>,
}

pub struct Shared {
    pub traffic: Arc<Traffic>,
    pub header: Header,
    pub history: Writer,
    pub progress: Arc<Progress>,
    pub patience: Micros,
    /// The final slots that some gateway has shown.
    pub finals: Mutex<BTreeMap<Slot, FinalSlot>>,
    /// Some recent sends of the workload, and the recent probes, for the readers to ask about.
    pub samples: Recent,
    pub probes: Recent,
    /// By gateway, whether it passed the balancer's last check. With no balancer, all do.
    pub passes_check: Arc<[AtomicBool]>,
    origin: Instant,
    extra_sends: AtomicU64,
    faults_over: AtomicBool,
    stopped: AtomicBool,
}

#[derive(Clone, Copy)]
pub struct FinalSlot {
    pub branch: Branch,
    pub transactions: u64,
    pub bytes: u64,
}

#[derive(Default)]
pub struct Recent(Mutex<VecDeque<(SendId, Signed)>>);

impl Recent {
    const KEPT: usize = 512;

    pub fn push(&self, id: SendId, signed: &Signed) {
        let mut recent = self.0.lock();
        recent.truncate(Self::KEPT - 1);
        recent.push_front((id, signed.clone()));
    }

    /// Every order of magnitude of age is as likely, so pending and final ones both come up.
    pub fn pick(&self, random: f64) -> Option<(SendId, Signed)> {
        let recent = self.0.lock();
        recent.get((recent.len() as f64).powf(random) as usize - usize::from(!recent.is_empty())).cloned()
    }
}

impl Shared {
    pub(super) fn new(
        traffic: Arc<Traffic>,
        header: Header,
        history: Writer,
        lead: Duration,
        patience: Duration,
        progress: Arc<Progress>,
    ) -> Self {
        Self {
            passes_check: header.gateways.iter().map(|_| true.into()).collect(),
            traffic,
            header,
            history,
            progress,
            patience: patience.as_micros() as Micros,
            finals: Mutex::default(),
            samples: Recent::default(),
            probes: Recent::default(),
            origin: Instant::now() + lead,
            extra_sends: AtomicU64::new(0),
            faults_over: AtomicBool::new(false),
            stopped: AtomicBool::new(false),
        }
    }

    /// Zero until the run has begun.
    pub fn now(&self) -> Micros {
        self.origin.elapsed().as_micros() as Micros
    }

    pub fn instant(&self, at: Micros) -> Instant {
        self.origin + Duration::from_micros(at)
    }

    pub fn gateway_ids(&self) -> std::ops::Range<GatewayId> {
        0..self.header.gateways.len() as GatewayId
    }

    /// An id above every one of the workload's, and unlike any other generator's.
    pub fn extra_id(&self) -> SendId {
        1 << 56 | u64::from(self.header.generator) << 40 | self.extra_sends.fetch_add(1, Relaxed)
    }

    pub fn probe_mark(&self, id: SendId) -> U256 {
        crate::history::probe_mark(self.header.origin_unix_us, id)
    }

    pub(super) fn faults_are_over(&self) {
        self.faults_over.store(true, Relaxed);
    }

    pub(super) fn expects_faults(&self) -> bool {
        !self.faults_over.load(Relaxed)
    }

    pub(super) fn stop(&self) {
        self.stopped.store(true, Relaxed);
    }

    pub(super) fn is_stopped(&self) -> bool {
        self.stopped.load(Relaxed)
    }

    pub(super) fn stop_on_drop(&self) -> impl Drop {
        struct Guard<'a>(&'a Shared);
        impl Drop for Guard<'_> {
            fn drop(&mut self) {
                self.0.stop();
            }
        }
        Guard(self)
    }

    /// Blocks for `interval`, and until the run has begun. False once it has stopped.
    pub(super) fn pause(&self, interval: Duration) -> bool {
        std::thread::sleep(interval);
        while self.now() == 0 && !self.is_stopped() {
            std::thread::sleep(interval);
        }
        !self.is_stopped()
    }
}
