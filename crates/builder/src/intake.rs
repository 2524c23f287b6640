//! The gateways' end of the builder: batches in, in order and once each, and refusals and reports out.

use crate::{
    admission::RETRY_AFTER,
    lobby::{Claim, Lobby, Seat},
    pending::{NO_EXPIRY, Pending, Session},
    prefetch::{Arrival, Predictor},
    trial::{Docket, Notices},
};
use alloy_primitives::TxHash;
use flotilla_lanes::Tuning;
use flotilla_net::Roster;
use flotilla_protocol::{
    ChainIds, Epoch, LogIndex, Overload, Refusal, Transaction,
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
    time::{sleep, timeout, timeout_at},
};

/// A gateway may learn of an epoch before its holder does. Its request waits this long.
const EPOCH_WAIT: Duration = Duration::from_millis(200);
/// How long a new epoch's first batches wait for every gateway to name its suspects. It adds to a takeover only while a
/// gateway is down or behind.
const GREETING_WAIT: Duration = Duration::from_millis(300);
/// How long a request waits for its turn or for refusals.
const LONG_POLL: Duration = Duration::from_secs(1);
/// How often a session's lobby is searched for sends that are late.
const LOBBY_SWEEP: Duration = Duration::from_millis(25);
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
    tuning: Tuning,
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
    lobby: Mutex<Lobby>,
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
        tuning: Tuning,
    ) -> Self {
        Self {
            desk: watch::Sender::new(None),
            predictor: predictor.into(),
            arrivals,
            trials,
            chain_ids,
            tuning,
        }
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
        let Submit { epoch, session, sequence, transactions, counted_at } = request;
        let desk = self.desk(epoch).await?;
        let line = desk.line(session);
        let transit = counted_at.map_or(Duration::ZERO, |at| desk.opened.elapsed().saturating_sub(at));
        let claims = {
            // Under this lock, or a late copy could get new claims for sends that the pool has taken.
            let mut lobby = line.lobby.lock();
            if *line.next_sequence.borrow() > sequence {
                return Ok(());
            }
            lobby.enter((sequence, &transactions), transit, &self.tuning, now())
        };
        if let Some(trials) = &self.trials {
            desk.await_greetings(&trials.roster).await;
        }
        let (is_small, predictor) = (transactions.len() <= INLINE_DECODE, self.predictor.clone());
        let docket = self.trials.as_ref().map(|trials| trials.docket.clone());
        if let Some(trials) = &self.trials {
            trials.notices.send(&transactions).await;
        }
        let ids = self.chain_ids;
        let prepare = move || {
            let (mut transactions, malformed) = decode(transactions.into_iter().zip(claims), session, ids);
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
                    // The docket answers for those that it keeps.
                    transactions.retain(|pending| pending.claim.as_ref().is_none_or(Claim::take));
                    let mut docket = trials.docket.lock();
                    docket.hold(epoch, &mut transactions);
                    transactions.iter().flat_map(|pending| &pending.claim).for_each(Claim::give_back);
                    if docket.has_untried() {
                        trials.summons.notify_one();
                    }
                }
                place.send(Arrival { epoch, transactions, missing });
                // No builder would execute these, so they need not wait for the log.
                let malformed = malformed.into_iter().filter(|(claim, ..)| claim.take());
                line.post(0, malformed.map(|(_, hash, refusal)| (hash, refusal)).collect());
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
        let unseen = async {
            tokio::select! {
                biased;
                never = self.sweep_lobby(&desk, &line) => never,
                mail = mail.wait_for(|mail| !mail.refusals.is_empty()) => mail,
            }
        };
        Ok(match timeout(LONG_POLL, unseen).await {
            Ok(Ok(mail)) if mail.collected == request.seen => Refused {
                through: mail.through,
                refusals: mail.refusals.iter().take(MAX_ANSWER).cloned().collect(),
            },
            _ => Refused::default(),
        })
    }

    async fn sweep_lobby(&self, desk: &Desk, line: &Line) -> ! {
        let refusal = Overload::Execution.retry_in(RETRY_AFTER);
        loop {
            let next = *line.next_sequence.borrow();
            let late = line.lobby.lock().refuse_late(next, desk.is_recovering(), &self.tuning, now());
            late.iter().for_each(|_| count(&refusal));
            line.post(0, late.into_iter().map(|hash| (hash, refusal.clone())).collect());
            sleep(LOBBY_SWEEP).await;
        }
    }

    /// Tells every session that sent each of these transactions.
    pub fn refuse(&self, epoch: Epoch, through: LogIndex, refusals: Vec<(Pending, Refusal)>) {
        let Some(desk) = self.desk.borrow().clone().filter(|desk| desk.epoch == epoch) else { return };
        let mut by_session = HashMap::<_, Vec<_>>::default();
        for (pending, refusal) in refusals {
            count(&refusal);
            for session in pending.sessions {
                by_session.entry(session).or_default().push((pending.transaction.hash, refusal.clone()));
            }
        }
        by_session.into_iter().for_each(|(session, refusals)| desk.line(session).post(through, refusals));
    }

    pub async fn pressure(&self, request: AwaitPressure) -> Result<(u64, Pressure), NotBuilding> {
        let (desk, patience) = (self.desk(request.epoch).await?, 2 * self.tuning.heartbeat);
        _ = timeout(patience, desk.pressure.subscribe().wait_for(|(edition, _)| *edition > request.seen))
            .await;
        // The execution thread is held up. Silence would look like a takeover, for which sends wait longer.
        desk.pressure.send_if_modified(|(edition, _)| {
            let is_overdue = *edition == request.seen && *edition > 0;
            *edition += u64::from(is_overdue);
            is_overdue
        });
        let (edition, pressure) = desk.pressure.borrow().clone();
        Ok((edition, Pressure { clock: Some(desk.opened.elapsed()), ..pressure }))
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
    /// Until the first report, the takeover is under way.
    fn is_recovering(&self) -> bool {
        let (edition, pressure) = &*self.pressure.borrow();
        *edition == 0 || pressure.is_recovering
    }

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

/// By tokio's clock, which tests can move.
fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

fn count(refusal: &Refusal) {
    metrics::counter!("flotilla_builder_refusals_total").increment(1);
    if let Refusal::Overloaded { reason, .. } = refusal {
        metrics::counter!("flotilla_builder_overloaded_total", "reason" => reason.name()).increment(1);
    }
}

fn decode(
    submissions: impl Iterator<Item = (Submission, Claim)>,
    session: Session,
    ids: ChainIds,
) -> (Vec<Pending>, Vec<(Claim, TxHash, Refusal)>) {
    let (mut decoded, mut malformed) = (Vec::with_capacity(submissions.size_hint().0), Vec::new());
    for (submission, claim) in submissions.filter(|(_, claim)| !claim.is_refused()) {
        let Submission { raw, signer, hash, lane, expires_at_ms, .. } = submission;
        match Transaction::with_signer_and_hash(raw, signer, hash, ids) {
            Ok(transaction) => {
                let Seat { since, arrived, met_fault, .. } = *claim.seat();
                let mut pending = Pending::new(Arc::new(transaction), session, arrived);
                (pending.lane, pending.since, pending.met_fault) = (lane, since, met_fault);
                pending.expires_at_ms = expires_at_ms.unwrap_or(NO_EXPIRY);
                pending.claim = Some(claim);
                decoded.push(pending);
            }
            Err(refusal) => malformed.push((claim, hash, refusal)),
        }
    }
    (decoded, malformed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{sign, submission};
    use flotilla_net::testing;

    fn serving() -> (Intake, mpsc::Receiver<Arrival>) {
        let (sequencer, inputs) = mpsc::channel(8);
        let scout = flotilla_engine::Engine::serial(Default::default()).scout();
        let intake = Intake::new(
            Predictor::new(scout, flotilla_view::View::new(1).census()),
            sequencer,
            None,
            ChainIds::TEST,
            Tuning::default(),
        );
        intake.serve(Some(1));
        (intake, inputs)
    }

    fn batch(sequence: u64, counted_at: Option<Duration>) -> Submit {
        let transactions = vec![submission(&sign(0, sequence, Default::default(), 1))];
        Submit { epoch: 1, session: 1, sequence, transactions, counted_at }
    }

    async fn refused(intake: &Intake, seen: u64) -> usize {
        intake.refusals(Refusals { epoch: 1, session: 1, seen }).await.unwrap().refusals.len()
    }

    /// How many sends the execution thread would get now.
    fn taken(inputs: &mut mpsc::Receiver<Arrival>) -> usize {
        let sends = std::iter::from_fn(|| inputs.try_recv().ok()).flat_map(|arrival| arrival.transactions);
        sends.filter(|pending| pending.claim.as_ref().unwrap().take()).count()
    }

    #[tokio::test(start_paused = true)]
    async fn sends_are_refused_in_time_while_the_execution_thread_stands_still_and_never_reach_it_later() {
        let ((intake, mut inputs), began) = (serving(), now());
        intake.report(Pressure::default());
        intake.submit(batch(0, None)).await.unwrap();
        assert_eq!(taken(&mut inputs), 1);
        for sequence in 1..=8 {
            intake.submit(batch(sequence, None)).await.unwrap();
        }
        let timed = async { (refused(&intake, 0).await, (now() - began).as_millis()) };
        let (beyond_the_queue, (count, millis)) = tokio::join!(intake.submit(batch(9, None)), timed);
        assert!(beyond_the_queue.is_err() && count == 9 && (600..700).contains(&millis), "{count}, {millis}");
        assert_eq!(taken(&mut inputs), 0);

        assert_eq!(refused(&intake, 9).await, 0);
        for retried in [0, 9] {
            intake.submit(batch(retried, None)).await.unwrap();
        }
        assert_eq!((taken(&mut inputs), refused(&intake, 9).await), (0, 0));
    }

    #[tokio::test(start_paused = true)]
    async fn a_deadline_counts_the_way_to_the_builder() {
        let ((intake, mut inputs), ms) = (serving(), Duration::from_millis);
        sleep(ms(900)).await;
        let mut slow = batch(0, Some(ms(500)));
        slow.transactions[0].waited_ms = 30;
        intake.submit(slow).await.unwrap();
        assert_eq!(now() - inputs.try_recv().unwrap().transactions[0].since, ms(430));
    }

    #[tokio::test(start_paused = true)]
    async fn reports_go_on_while_the_execution_thread_stands_still() {
        let (intake, _inputs) = serving();
        intake.report(Pressure::default());
        for seen in 1..4 {
            assert_eq!(intake.pressure(AwaitPressure { epoch: 1, seen }).await.unwrap().0, seen + 1);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_session_goes_on_after_any_silence() {
        let (intake, inputs) = serving();
        let submit = |session, sequence| {
            intake.submit(Submit { epoch: 1, session, sequence, transactions: vec![], counted_at: None })
        };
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
        let intake = Intake::new(predictor, sequencer, Some(trials), ChainIds::TEST, Tuning::default());
        intake.serve(Some(1));
        let [poison, other] = [0, 1].map(|user| sign(user, 0, Default::default(), 1));
        let transactions = [&poison, &other].map(submission).into();
        let early = async {
            intake.greet(Greet { epoch: 1, session: 1, suspects: Vec::new() }).await?;
            intake.submit(Submit { epoch: 1, session: 1, sequence: 0, transactions, counted_at: None }).await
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
