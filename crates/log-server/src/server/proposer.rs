//! The leader proposes a builder's items in that builder's order, and each frame only once it has the body.
//!
//! So whoever is sent an entry can get its body from the sender, and no leader ever has to drop a frame.

use super::{Voter, raft::LEAD_EXPIRY, routes::write_once, sequence::Sequence, store::Store, stream};
use flotilla_log::{
    client::{ATTEMPT_TIMEOUT, crossing_time},
    ledger::{Command, Outcome, Rejection},
    messages::{ItemPlace, NotLeader},
};
use flotilla_probe::{Bug, Step, is_planted, step};
use flotilla_protocol::FrameHash;
use futures::future::join;
use std::{sync::Arc, time::Duration};
use tokio::{
    sync::Mutex,
    task::unconstrained,
    time::{Instant, timeout_at},
};

/// How long a proposal waits for one that it has passed.
const OVERTAKEN_WAIT: Duration = Duration::from_millis(25);
/// How long it waits for shares, beyond the time that they take on a slow link, before it asks for whole bodies.
const SHARES_WAIT: Duration = Duration::from_millis(150);
/// It allows a slow link no more than this for the next body. The builder's call must outlast that, or it never hears what
/// to send.
const LONGEST_CROSSING: Duration = ATTEMPT_TIMEOUT.checked_div(2).expect("two is not zero");

pub(super) struct Proposer {
    store: Arc<Store>,
    /// Proposals, as they join the line.
    arrivals: Sequence<ItemPlace>,
    /// It is fair.
    line: Mutex<Turn>,
}

struct Turn {
    /// When a proposal last got a body. Shares that queue behind that are not late.
    last_whole: Instant,
    /// It has waited in vain for shares since then, and so for the echoes that they bring.
    has_waited: bool,
}

impl Proposer {
    pub fn new(store: Arc<Store>) -> Self {
        Self {
            store,
            arrivals: Sequence::default(),
            line: Turn { last_whole: Instant::now(), has_waited: false }.into(),
        }
    }

    pub async fn let_in(&self, earlier: ItemPlace) {
        self.arrivals.reaches(earlier, OVERTAKEN_WAIT).await;
    }

    /// Waits for these bodies, each with its size, for as long as they keep coming. Gives those that have not come.
    async fn lacking(
        &self,
        mut frames: Vec<(FrameHash, u64)>,
        arrived: Instant,
        turn: &mut Turn,
    ) -> Vec<FrameHash> {
        let mut arrivals = self.store.arrivals();
        frames.retain(|(hash, _)| !self.store.holds(hash));
        loop {
            let bytes = frames.iter().map(|(_, bytes)| *bytes).fold(0, u64::saturating_add);
            let deadline =
                arrived.max(turn.last_whole) + SHARES_WAIT + crossing_time(bytes).min(LONGEST_CROSSING);
            if frames.is_empty() || timeout_at(deadline, arrivals.changed()).await.is_err() {
                return frames.into_iter().map(|(hash, _)| hash).collect();
            }
            if frames.extract_if(.., |(hash, _)| self.store.holds(hash)).count() > 0 {
                turn.last_whole = Instant::now();
            }
        }
    }

    /// `last` is the place of the command's last item.
    pub async fn propose(
        &self,
        voter: &Voter,
        author: &str,
        last: ItemPlace,
        command: Command,
    ) -> Result<Outcome, NotLeader> {
        let frames = Vec::from_iter(command.frames().map(|header| (header.hash(), header.body_bytes())));
        let arrived = Instant::now();
        let mut turn = self.arrivals.run(last, self.line.lock()).await;
        if !frames.is_empty() && !is_planted(Bug::ProposalWithoutBody) {
            if self.store.is_full() || voter.are_too_many_full()? {
                return Ok(Err(Rejection::DisksFull));
            }
            let lacking = self.lacking(frames, arrived, &mut turn).await;
            if !lacking.is_empty() {
                step(Step::Reached("a leader lacked a body"));
                turn.has_waited = true;
                return Ok(Err(Rejection::Lacks(lacking)));
            }
            turn.last_whole = Instant::now();
            metrics::histogram!("flotilla_log_upload_seconds").record(arrived.elapsed());
            step(Step::Proposing);
        }
        // Echoes take no longer than two of Raft's rounds, which the mandate has measured.
        let rounds = voter.mandate().ok_or(NotLeader)?.length.saturating_sub(LEAD_EXPIRY);
        let patience =
            if std::mem::take(&mut turn.has_waited) { Duration::ZERO } else { SHARES_WAIT + rounds };
        let command = stream::endorse(voter, author, command, patience).await?;
        join(unconstrained(write_once(voter, author, command)), async { drop(turn) }).await.0
    }
}
