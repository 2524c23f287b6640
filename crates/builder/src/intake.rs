//! The gateways' end of the builder: batches in, in order and once each, and refusals and reports out.

use crate::{
    pending::{NO_EXPIRY, Pending, Session},
    prefetch::{Arrival, Predictor},
    trial::{Docket, Notices},
};
use alloy_primitives::TxHash;
use flotilla_net::Roster;
use flotilla_protocol::{
    ChainIds, Epoch, LogIndex, Refusal, Transaction,
    cluster::Role,
    rpc::builder::{AwaitPressure, Greet, NotBuilding, Pressure, Refusals, Refused, Submission, Submit},
};
use foldhash::{HashMap, HashSet};
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{
    sync::{Notify, mpsc, watch},
    task::spawn_blocking,
    time::{timeout, timeout_at},
};

/// A gateway may learn of an epoch before its holder does. Its request waits this long.
const EPOCH_WAIT: Duration = Duration::from_millis(200);
/// How long a new epoch's first batches wait for every gateway to name its suspects. It adds to a takeover only while a
/// gateway is down or behind.
const GREETING_WAIT: Duration = Duration::from_millis(300);
/// How long a request waits for its turn, for refusals or for a report.
const LONG_POLL: Duration = Duration::from_secs(1);
/// A batch up to this size is decoded where it arrives, which is quicker than handing it to a thread.
const INLINE_DECODE: usize = 64;
/// The most refusals in one answer.
const MAX_ANSWER: usize = 16_384;
/// A session that leaves this many refusals uncollected has lost its gateway, and is told no more.
const MAX_UNCOLLECTED: usize = 1 << 19;

pub struct Intake {
    desk: watch::Sender<Option<Arc<Desk>>>,
    predictor: Arc<Predictor>,
    arrivals: mpsc::Sender<Arrival>,
    trials: Option<Trials>,
    chain_ids: ChainIds,
}

/// Where suspect transactions go instead of the sequencer.
pub struct Trials {
    pub docket: Arc<Mutex<Docket>>,
    pub summons: Arc<Notify>,
    pub notices: Notices,
    pub roster: Roster,
}

/// One epoch's sessions.
struct Desk {
    epoch: Epoch,
    opened: tokio::time::Instant,
    greeted: watch::Sender<HashSet<Session>>,
    /// None is ever forgotten. Its gateway may come back, and only its next sequence number tells a new batch from a copy.
    lines: Mutex<HashMap<Session, Arc<Line>>>,
    /// With its edition.
    pressure: watch::Sender<(u64, Pressure)>,
}

#[derive(Default)]
struct Line {
    next_sequence: watch::Sender<u64>,
    mail: watch::Sender<Mail>,
}

#[derive(Default)]
struct Mail {
    /// How many refusals came before the first in `refusals`.
    collected: u64,
    refusals: VecDeque<(TxHash, Refusal)>,
    through: LogIndex,
}

impl Intake {
    pub fn new(
        predictor: Predictor,
        arrivals: mpsc::Sender<Arrival>,
        trials: Option<Trials>,
        chain_ids: ChainIds,
    ) -> Self {
        Self { desk: watch::Sender::new(None), predictor: predictor.into(), arrivals, trials, chain_ids }
    }

    pub fn serve(&self, epoch: Option<Epoch>) {
        let desk = |epoch| Desk {
            epoch,
            opened: tokio::time::Instant::now(),
            greeted: watch::Sender::default(),
            lines: Mutex::default(),
            pressure: watch::Sender::default(),
        };
        self.desk.send_replace(epoch.map(desk).map(Arc::new));
    }

    pub async fn greet(&self, Greet { epoch, session, suspects }: Greet) -> Result<(), NotBuilding> {
        let desk = self.desk(epoch).await?;
        if let Some(trials) = &self.trials {
            trials.docket.lock().suspect(epoch, suspects);
        }
        desk.greeted.send_modify(|greeted| _ = greeted.insert(session));
        Ok(())
    }

    pub async fn submit(&self, request: Submit) -> Result<(), NotBuilding> {
        let Submit { epoch, session, sequence, transactions } = request;
        let desk = self.desk(epoch).await?;
        if let Some(trials) = &self.trials {
            desk.await_greetings(&trials.roster).await;
        }
        let line = desk.line(session);
        if *line.next_sequence.borrow() > sequence {
            return Ok(());
        }
        let (is_small, predictor) = (transactions.len() <= INLINE_DECODE, self.predictor.clone());
        let docket = self.trials.as_ref().map(|trials| trials.docket.clone());
        // A wait for a decoder counts towards the deadline too.
        let arrived = Instant::now();
        if let Some(trials) = &self.trials {
            trials.notices.send(&transactions).await;
        }
        let ids = self.chain_ids;
        let prepare = move || {
            let (mut transactions, malformed) = decode(transactions, session, arrived, ids);
            // Predicting a suspect's keys may be what stopped the last builder.
            let suspects = docket.map(|docket| docket.lock().separate(&mut transactions));
            let missing = predictor.missing(&mut transactions);
            transactions.extend(suspects.into_iter().flatten());
            (missing, transactions, malformed)
        };
        let (missing, mut transactions, malformed) =
            if is_small { prepare() } else { spawn_blocking(prepare).await.map_err(|_| NotBuilding)? };

        let in_turn = async {
            line.next_sequence.subscribe().wait_for(|next| *next >= sequence).await.ok()?;
            self.arrivals.reserve().await.ok()
        };
        let place = timeout(LONG_POLL, in_turn).await.ok().flatten().ok_or(NotBuilding)?;
        line.next_sequence.send_if_modified(|next| {
            let is_first_copy = *next == sequence;
            if is_first_copy {
                *next += 1;
                if let Some(trials) = &self.trials {
                    let mut docket = trials.docket.lock();
                    docket.hold(epoch, &mut transactions);
                    if docket.has_untried() {
                        trials.summons.notify_one();
                    }
                }
                place.send(Arrival { epoch, transactions, missing });
                // No builder would execute these, so they need not wait for the log.
                line.post(0, malformed);
            }
            is_first_copy
        });
        Ok(())
    }

    pub async fn refusals(&self, request: Refusals) -> Result<Refused, NotBuilding> {
        let desk = self.desk(request.epoch).await?;
        let line = desk.line(request.session);
        line.mail.send_if_modified(|mail| {
            let seen = (request.seen.saturating_sub(mail.collected) as usize).min(mail.refusals.len());
            mail.refusals.drain(..seen);
            mail.collected += seen as u64;

            false
        });
        let mut mail = line.mail.subscribe();
        let unseen = mail.wait_for(|mail| !mail.refusals.is_empty());
        Ok(match timeout(LONG_POLL, unseen).await {
            Ok(Ok(mail)) if mail.collected == request.seen => Refused {
                through: mail.through,
                refusals: mail.refusals.iter().take(MAX_ANSWER).cloned().collect(),
            },
            _ => Refused::default(),
        })
    }

    /// Tells every session that sent each of these transactions.
    pub fn refuse(&self, epoch: Epoch, through: LogIndex, refusals: Vec<(Pending, Refusal)>) {
        let Some(desk) = self.desk.borrow().clone().filter(|desk| desk.epoch == epoch) else { return };
        metrics::counter!("flotilla_builder_refusals_total").increment(refusals.len() as u64);
        let mut by_session = HashMap::<_, Vec<_>>::default();
        for (pending, refusal) in refusals {
            if let Refusal::Overloaded { reason, .. } = refusal {
                metrics::counter!("flotilla_builder_overloaded_total", "reason" => reason.name())
                    .increment(1);
            }
            for session in pending.sessions {
                by_session.entry(session).or_default().push((pending.transaction.hash, refusal.clone()));
            }
        }
        by_session.into_iter().for_each(|(session, refusals)| desk.line(session).post(through, refusals));
    }

    pub async fn pressure(&self, request: AwaitPressure) -> Result<(u64, Pressure), NotBuilding> {
        let mut pressure = self.desk(request.epoch).await?.pressure.subscribe();
        _ = timeout(LONG_POLL, pressure.wait_for(|(edition, _)| *edition > request.seen)).await;
        Ok(pressure.borrow().clone())
    }

    pub fn report(&self, pressure: Pressure) {
        if let Some(desk) = &*self.desk.borrow() {
            desk.pressure.send_modify(|given| *given = (given.0 + 1, pressure));
        }
    }

    async fn desk(&self, epoch: Epoch) -> Result<Arc<Desk>, NotBuilding> {
        let mut desk = self.desk.subscribe();
        let open = desk.wait_for(|desk| desk.as_ref().is_some_and(|desk| desk.epoch >= epoch));
        let desk = timeout(EPOCH_WAIT, open).await.ok().and_then(|desk| desk.ok()?.clone());
        desk.filter(|desk| desk.epoch == epoch).ok_or(NotBuilding)
    }
}

impl Desk {
    async fn await_greetings(&self, roster: &Roster) {
        if self.opened.elapsed() >= GREETING_WAIT {
            return;
        }
        let gateways = roster.with_role(Role::Gateway).len();
        let mut greeted = self.greeted.subscribe();
        _ = timeout_at(self.opened + GREETING_WAIT, greeted.wait_for(|all| all.len() >= gateways)).await;
    }

    fn line(&self, session: Session) -> Arc<Line> {
        self.lines.lock().entry(session).or_default().clone()
    }
}

impl Line {
    fn post(&self, through: LogIndex, refusals: Vec<(TxHash, Refusal)>) {
        if !refusals.is_empty() {
            self.mail.send_modify(|mail| {
                mail.through = mail.through.max(through);
                mail.refusals.extend(refusals);
                mail.refusals.truncate(MAX_UNCOLLECTED);
            });
        }
    }
}

fn decode(
    submissions: Vec<Submission>,
    session: Session,
    arrived: Instant,
    ids: ChainIds,
) -> (Vec<Pending>, Vec<(TxHash, Refusal)>) {
    let (mut decoded, mut malformed) = (Vec::with_capacity(submissions.len()), Vec::new());
    for Submission { raw, signer, hash, lane, waited_ms, expires_at_ms } in submissions {
        match Transaction::with_signer_and_hash(raw, signer, hash, ids) {
            Ok(transaction) => {
                let mut pending = Pending::new(Arc::new(transaction), session, arrived);
                pending.lane = lane;
                pending.since =
                    arrived.checked_sub(Duration::from_millis(waited_ms.into())).unwrap_or(arrived);
                pending.expires_at_ms = expires_at_ms.unwrap_or(NO_EXPIRY);
                decoded.push(pending);
            }
            Err(refusal) => malformed.push((hash, refusal)),
        }
    }
    (decoded, malformed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::sign;
    use flotilla_net::testing;

    fn submission(it: &Arc<Transaction>) -> Submission {
        Submission {
            raw: it.raw.clone(),
            signer: it.signer,
            hash: it.hash,
            lane: Default::default(),
            waited_ms: 0,
            expires_at_ms: None,
        }
    }

    fn serving() -> (Intake, mpsc::Receiver<Arrival>) {
        let (sequencer, inputs) = mpsc::channel(8);
        let scout = flotilla_engine::Engine::serial(Default::default()).scout();
        let intake = Intake::new(
            Predictor::new(scout, flotilla_view::View::new(1).census()),
            sequencer,
            None,
            ChainIds::TEST,
        );
        intake.serve(Some(1));
        (intake, inputs)
    }

    #[tokio::test(start_paused = true)]
    async fn a_session_goes_on_after_any_silence() {
        let (intake, inputs) = serving();
        let submit =
            |session, sequence| intake.submit(Submit { epoch: 1, session, sequence, transactions: vec![] });
        submit(1, 0).await.unwrap();
        tokio::time::sleep(Duration::from_secs(86_400)).await;
        for (session, sequence) in [(2, 0), (1, 0), (1, 1)] {
            submit(session, sequence).await.unwrap();
        }
        assert_eq!(inputs.len(), 3, "the copy of its first batch is not taken again");
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_that_comes_before_another_gateway_names_it_is_tried_too() {
        let ((sequencer, mut inputs), docket) = (mpsc::channel(4), Arc::<Mutex<Docket>>::default());
        let scout = flotilla_engine::Engine::serial(Default::default()).scout();
        let predictor = Predictor::new(scout, flotilla_view::View::new(1).census());
        let trials = Trials {
            docket: docket.clone(),
            summons: Arc::default(),
            notices: Notices::default(),
            roster: Default::default(),
        };
        trials.roster.start_from(&testing::cluster(Default::default(), testing::specs(Role::Gateway, 3)));
        let intake = Intake::new(predictor, sequencer, Some(trials), ChainIds::TEST);
        intake.serve(Some(1));
        let [poison, other] = [0, 1].map(|user| sign(user, 0, Default::default(), 1));
        let transactions = [&poison, &other].map(submission).into();
        let early = async {
            intake.greet(Greet { epoch: 1, session: 1, suspects: Vec::new() }).await?;
            intake.submit(Submit { epoch: 1, session: 1, sequence: 0, transactions }).await
        };
        let late = async {
            tokio::time::sleep(GREETING_WAIT / 2).await;
            intake.greet(Greet { epoch: 1, session: 2, suspects: vec![poison.hash] }).await
        };
        // The third gateway is down.
        tokio::try_join!(early, late).unwrap();

        let hashes = |all: Vec<Pending>| Vec::from_iter(all.iter().map(|pending| pending.transaction.hash));
        let Ok(Arrival { transactions, .. }) = inputs.try_recv() else { panic!("no batch was taken") };
        assert_eq!(hashes(transactions), [other.hash]);
        assert!(docket.lock().take_untried(9).iter().map(|it| it.hash).eq([poison.hash]));
    }
}
