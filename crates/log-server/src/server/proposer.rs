//! The leader proposes a builder's items in that builder's order, and each frame only once it has the body.
//!
//! So whoever is sent an entry can get its body from the sender, and no leader ever has to drop a frame.

use super::{Voter, raft::LEAD_EXPIRY, routes::write_once, sequence::Sequence, store::Store, stream};
use flotilla_log::{
    client::crossing_time,
    ledger::{Command, Outcome, Rejection},
    messages::{ItemPlace, NotLeader},
};
use flotilla_probe::{Bug, Step, is_planted, step};
use flotilla_protocol::FrameHeader;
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

pub(super) struct Proposer {
    store: Arc<Store>,
    /// Proposals, as they join the line.
    arrivals: Sequence<ItemPlace>,
    /// It is fair.
    line: Mutex<Turn>,
}

struct Turn {
    /// When a proposal last got its bodies. Shares that queue behind those are not late.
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

    /// `last` is the place of the command's last item.
    pub async fn propose(
        &self,
        voter: &Voter,
        author: &str,
        last: ItemPlace,
        command: Command,
    ) -> Result<Outcome, NotLeader> {
        let frames = Vec::from_iter(command.frames().map(FrameHeader::hash));
        let bytes = command.frames().map(FrameHeader::body_bytes).fold(0, u64::saturating_add);
        let arrived = Instant::now();
        let mut turn = self.arrivals.run(last, self.line.lock()).await;
        if !frames.is_empty() && !is_planted(Bug::ProposalWithoutBody) {
            if self.store.is_full() || voter.are_too_many_full()? {
                return Ok(Err(Rejection::DisksFull));
            }
            let deadline =
                arrived.max(turn.last_whole) + SHARES_WAIT + crossing_time(bytes.min(u32::MAX.into()));
            if timeout_at(deadline, self.store.await_all(&frames)).await.is_err() {
                step(Step::Reached("a leader lacked a body"));
                turn.has_waited = true;
                return Ok(Err(Rejection::Lacks(self.store.lacking(&frames))));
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
