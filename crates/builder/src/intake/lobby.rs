//! The sends that have reached the builder, and not yet its pool. No I/O.
//!
//! They are refused at their deadline whatever holds them up: a decoder, a full queue or the execution thread. Each
//! has a [`Claim`], which either the pool or the refusal wins. So a refused one never executes.

use alloy_primitives::TxHash;
use flotilla_lanes::Tuning;
use flotilla_protocol::rpc::builder::Submission;
use std::{
    sync::{
        Arc,
        atomic::{AtomicU8, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

const OPEN: u8 = 0;
const TAKEN: u8 = 1;
const REFUSED: u8 = 2;

/// One session's batches that have an unsettled claim.
#[derive(Default)]
pub struct Lobby(Vec<Arc<[Seat]>>);

#[derive(Debug)]
pub struct Seat {
    hash: TxHash,
    /// When it reached the gateway, and the builder.
    pub since: Instant,
    pub arrived: Instant,
    /// Its gateway kept it past every deadline, which takes a takeover or a pause of that gateway.
    pub met_fault: bool,
    state: AtomicU8,
}

#[derive(Debug)]
pub struct Claim(Arc<[Seat]>, usize);

impl Lobby {
    /// `transit` is the time since its gateway counted the batch's waits.
    pub fn enter(
        &mut self,
        batch: &[Submission],
        transit: Duration,
        tuning: &Tuning,
        arrived: Instant,
    ) -> impl Iterator<Item = Claim> + use<> {
        let seat = |submission: &Submission| {
            let waited = Duration::from_millis(submission.waited_ms.into());
            Seat {
                hash: submission.hash,
                since: arrived.checked_sub(waited + transit).unwrap_or(arrived),
                arrived,
                met_fault: waited >= tuning.recovering.deadline,
                state: OPEN.into(),
            }
        };
        let seats = Arc::<[_]>::from_iter(batch.iter().map(seat));
        self.0.push(seats.clone());
        (0..seats.len()).map(move |place| Claim(seats.clone(), place))
    }

    pub fn refuse_late(&mut self, is_recovering: bool, tuning: &Tuning, now: Instant) -> Vec<TxHash> {
        let deadline = tuning.patience(is_recovering).deadline;
        let is_late = |seat: &&Seat| {
            let is_excused = seat.met_fault || (is_recovering && seat.arrived >= seat.since + deadline);
            now >= (if is_excused { seat.arrived } else { seat.since }) + deadline
        };
        let open = self.0.iter().flat_map(|seats| seats.iter()).filter(|seat| seat.is(OPEN));
        let late = open.filter(is_late).filter(|seat| seat.settle(REFUSED)).map(|seat| seat.hash).collect();
        self.0.retain(|seats| seats.iter().any(|seat| seat.is(OPEN)));
        late
    }
}

impl Seat {
    fn is(&self, state: u8) -> bool {
        self.state.load(SeqCst) == state
    }

    fn settle(&self, state: u8) -> bool {
        self.state.compare_exchange(OPEN, state, SeqCst, SeqCst).is_ok()
    }
}

impl Claim {
    pub fn seat(&self) -> &Seat {
        &self.0[self.1]
    }

    pub fn is_refused(&self) -> bool {
        self.seat().is(REFUSED)
    }

    /// False if the send has been refused. Otherwise the caller owes it an outcome.
    pub fn take(self) -> bool {
        self.seat().settle(TAKEN)
    }
}
