//! Whole builders, on a real log and real sockets. Nothing is verified, so genesis stays the final slot.

mod relief;
mod time;

use crate::{Curfew, testing};
use alloy_primitives::{Address, TxHash, U256};
use flotilla_log::{Follower, Select};
use flotilla_log_server::testing::TestLog;
use flotilla_net::{Network, Node, Peer, Router, testing::specs};
use flotilla_protocol::{
    Account, Chain, Epoch, Event, Key, Lease, LogIndex, Overload, Params, Position, Refusal, Shard, SlotEnv,
    Transaction, Value,
    cluster::{NodeSpec, Role},
    rpc::{
        builder::{Down, Open, Refused, Submission, Up},
        shard::{Read, ShardError, Values},
    },
};
use parking_lot::Mutex;
use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};
use tokio::{
    sync::{mpsc, watch},
    task::JoinHandle,
    time::timeout,
};

const PATIENCE: Duration = Duration::from_secs(60);

struct Rig {
    log: TestLog,
    builders: HashMap<String, JoinHandle<Result<(), crate::Error>>>,
    shards_are_down: Arc<AtomicBool>,
    /// Each key that was asked for. Answers wait for `shards_may_answer`.
    asked: watch::Receiver<Vec<(Chain, Key)>>,
    shards_may_answer: watch::Sender<bool>,
    gateway: Network,
    sessions: Mutex<HashMap<Epoch, Session>>,
    follower: Follower,
    lease: Lease,
    /// Each executed transaction, with its frame's place and index.
    receipts: Vec<(TxHash, Position, LogIndex)>,
    sealed: u64,
    /// Every slot that was seen to open.
    opened: Vec<SlotEnv>,
}

/// The gateway's stream in one epoch.
#[derive(Clone)]
struct Session {
    batches: mpsc::UnboundedSender<Vec<Submission>>,
    refused: watch::Receiver<Refused>,
}

impl Session {
    fn open(builder: Peer, epoch: Epoch) -> Self {
        let ((batches, mut queued), (all, refused)) =
            (mpsc::unbounded_channel(), watch::channel(Refused::default()));
        let mut stream = builder.stream(&Open { epoch, session: 0 });
        tokio::spawn(async move {
            loop {
                tokio::select! {
                    Some(transactions) = queued.recv() => stream.send(&Up::Batch { counted_at: None, transactions }),
                    message = stream.receive() => if let Down::Refused(Refused { through, refusals }) = message {
                        all.send_modify(|all| {
                            all.through = all.through.max(through);
                            all.refusals.extend(refusals);
                        });
                    }
                }
            }
        });
        Self { batches, refused }
    }
}

fn payment(user: u8, nonce: u64) -> Arc<Transaction> {
    testing::sign(user, nonce, Address::repeat_byte(9), 1)
}

/// These tests never resend, so a busy machine must not cost them a send.
async fn run(node: Node) -> Result<(), crate::Error> {
    run_under(node, Curfew::Off).await
}

async fn run_under(node: Node, curfew: Curfew) -> Result<(), crate::Error> {
    let mut tuning = flotilla_lanes::Tuning::default();
    (tuning.calm.deadline, tuning.recovering.deadline) = (tuning.longest_wait, tuning.longest_wait);
    Box::pin(crate::serve(node, None, tuning, watch::channel(curfew).1)).await
}

impl Rig {
    /// Every account is rich.
    async fn start(params: Params, builders: usize) -> Self {
        Self::under(Curfew::Off, params, builders).await
    }

    async fn under(curfew: Curfew, params: Params, builders: usize) -> Self {
        let params = Params { chains: 2, ..params };
        let mut nodes =
            [specs(Role::Chain, 1), specs(Role::Builder, builders), specs(Role::Gateway, 1)].concat();
        nodes[0].shards = params.all_chains().iter().flat_map(|chain| Shard::all(chain, 0)).collect();
        let log = TestLog::start(params, nodes).await;

        let (chain, shards_are_down) = (log.nodes.node("chain-0"), Arc::<AtomicBool>::default());
        let is_down = shards_are_down.clone();
        let ((asking, asked), (shards_may_answer, may_answer)) =
            (watch::channel(Vec::new()), watch::channel(true));
        let router = Router::new().route(move |request: Read| {
            let rich = Value::account(Account { balance: U256::from(u64::MAX), ..Account::default() });
            let value = |(_, key): &(Chain, Key)| {
                if let Key::Account(_) = key { rich.clone() } else { Value::Absent }
            };
            let values = Values { slot: 0, values: request.keys.iter().map(value).collect() };
            let answer = if is_down.load(Relaxed) { Err(ShardError::Behind) } else { Ok(values) };
            asking.send_modify(|asked| asked.extend(&request.keys));
            let mut may_answer = may_answer.clone();
            async move {
                _ = may_answer.wait_for(|may| *may).await;
                answer
            }
        });
        tokio::spawn(async move { chain.serve(router).await });

        let start =
            |spec: NodeSpec| (spec.name.clone(), tokio::spawn(run_under(log.nodes.node(&spec.name), curfew)));
        let mut rig = Self {
            builders: specs(Role::Builder, builders).into_iter().map(start).collect(),
            shards_are_down,
            asked,
            shards_may_answer,
            gateway: log.nodes.node("gateway-0").net,
            sessions: Mutex::default(),
            follower: log.client("gateway-0").follow(Select::Frames),
            lease: Lease::default(),
            receipts: Vec::new(),
            sealed: 0,
            opened: Vec::new(),
            log,
        };
        rig.follow_until(|rig| rig.lease.holder.is_some()).await;
        rig
    }

    async fn follow_until(&mut self, done: impl Fn(&Self) -> bool) {
        let follow = async {
            while !done(self) {
                match self.follower.next().await {
                    (_, Event::Epoch(lease) | Event::CaughtUp { lease, .. }) => self.lease = lease,
                    (_, Event::Sealed { record, next }) => {
                        self.sealed = record.slot();
                        self.opened.push(next);
                    }
                    (_, Event::Start { open, .. }) => self.opened.push(open),
                    (_, Event::Reorg(reorg)) => self.opened.push(reorg.open.clone()),
                    (index, Event::Frame(frame)) => {
                        let entries = frame.body.iter().flat_map(|part| part.decode().unwrap().entries);
                        self.receipts
                            .extend(entries.map(|entry| (entry.context.hash, frame.header.position, index)));
                    }
                    _ => {}
                }
            }
        };
        timeout(PATIENCE, follow).await.expect("the log never showed it");
    }

    fn builder(&self) -> (Peer, Epoch) {
        let holder = self.log.nodes.cluster.node(self.lease.holder.as_ref().unwrap()).unwrap();
        (self.gateway.peer(holder), self.lease.epoch)
    }

    fn session(&self) -> Session {
        let (builder, epoch) = self.builder();
        self.sessions.lock().entry(epoch).or_insert_with(|| Session::open(builder, epoch)).clone()
    }

    fn submit(&self, transactions: &[Arc<Transaction>]) {
        self.forward(transactions.iter().map(testing::submission).collect());
    }

    fn forward(&self, transactions: Vec<Submission>) {
        self.session().batches.send(transactions).unwrap();
    }

    /// Those after the first `seen`.
    async fn refusals(&self, seen: usize) -> Refused {
        let mut all = self.session().refused;
        let all = timeout(PATIENCE, all.wait_for(|all| all.refusals.len() > seen))
            .await
            .expect("nothing was refused")
            .unwrap();
        Refused { through: all.through, refusals: all.refusals[seen..].into() }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn batches_are_taken_in_order_and_a_late_copy_is_refused_after_its_receipt() {
    let mut rig = Rig::start(Params::default(), 1).await;
    let (first, second) = ([payment(1, 0)], [payment(1, 1)]);
    rig.submit(&first);
    rig.submit(&second);
    rig.follow_until(|rig| rig.receipts.len() == 2).await;
    assert_eq!([rig.receipts[0].0, rig.receipts[1].0], [first[0].hash, second[0].hash]);

    rig.submit(&second);
    let Refused { through, refusals } = rig.refusals(0).await;
    assert_eq!(refusals, [(second[0].hash, Refusal::NonceTooLow { expected: 2, got: 1 })]);
    assert!(through >= rig.receipts[1].2);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_continues_the_same_slot() {
    let mut rig = Rig::start(Params { slot_ms: 3_600_000, ..Params::default() }, 2).await;
    rig.submit(&[payment(1, 0)]);
    rig.follow_until(|rig| rig.receipts.len() == 1).await;

    let old = rig.lease.clone();
    rig.builders[old.holder.as_ref().unwrap()].abort();
    rig.follow_until(|rig| rig.lease.epoch > old.epoch).await;
    assert_ne!(rig.lease.holder, old.holder);
    rig.submit(&[payment(1, 1)]);
    rig.follow_until(|rig| rig.receipts.len() == 2).await;
    assert!(rig.receipts.iter().map(|(_, place, _)| (place.slot, place.index)).eq([(2, 0), (2, 1)]));
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_unfinal_window_full_it_refuses_work_and_seals_no_more() {
    let mut rig = Rig::start(Params { slot_ms: 50, max_unfinal_slots: 6, ..Params::default() }, 1).await;
    rig.follow_until(|rig| rig.sealed >= 6).await;
    rig.submit(&[payment(1, 0)]);
    assert!(matches!(rig.refusals(0).await.refusals[..], [(_, Refusal::Overloaded { .. })]));

    let further = timeout(Duration::from_secs(1), rig.follow_until(|rig| rig.sealed > 6)).await;
    assert!(further.is_err(), "it sealed a seventh slot");

    // A reorg makes room, as finality would.
    rig.log.operator().reorg(2, Vec::new()).await.unwrap();
    rig.follow_until(|rig| rig.opened.last().is_some_and(|open| (open.branch, open.slot) == (1, 7))).await;
    assert_eq!(rig.lease.epoch, 1);
    assert_eq!(rig.receipts, []);
}

#[tokio::test(flavor = "multi_thread")]
async fn it_takes_no_payment_too_far_past_a_bridges_checkpoint() {
    let params = Params { slot_ms: 50, max_unfinal_slots: 1024, ..Params::default() };
    let mut rig = Rig::under(Curfew::After(2), params, 1).await;
    rig.follow_until(|rig| rig.sealed >= 4).await;
    rig.submit(&[payment(1, 0)]);
    let refusals = rig.refusals(0).await.refusals;
    assert!(matches!(refusals[..], [(_, Refusal::Overloaded { reason: Overload::Paused, .. })]));
}

#[tokio::test(flavor = "multi_thread")]
async fn unreadable_keys_refuse_their_transaction_and_hold_up_no_other() {
    let mut rig = Rig::start(Params::default(), 1).await;
    rig.submit(&[payment(1, 0)]);
    rig.follow_until(|rig| rig.receipts.len() == 1).await;

    rig.shards_are_down.store(true, Relaxed);
    let (cold, warm) = (payment(2, 0), payment(1, 1));
    rig.submit(&[cold.clone(), warm.clone()]);
    rig.follow_until(|rig| rig.receipts.len() == 2).await;
    assert_eq!(rig.receipts[1].0, warm.hash);
    let refusals = rig.refusals(0).await.refusals;
    assert!(matches!(refusals[..], [(hash, Refusal::Overloaded { .. })] if hash == cold.hash));

    rig.shards_are_down.store(false, Relaxed);
    rig.submit(&[cold]);
    rig.follow_until(|rig| rig.receipts.len() == 3).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_predicted_key_holds_up_no_other_transaction_and_is_asked_for_once() {
    let mut rig = Rig::start(Params::default(), 1).await;
    rig.submit(&[payment(1, 0)]);
    rig.follow_until(|rig| rig.receipts.len() == 1).await;

    rig.shards_may_answer.send_replace(false);
    let (cold, warm) = (payment(3, 0), payment(1, 1));
    rig.submit(&[cold.clone(), warm.clone()]);
    rig.follow_until(|rig| rig.receipts.len() == 2).await;
    assert_eq!(rig.receipts[1].0, warm.hash);

    rig.shards_may_answer.send_replace(true);
    rig.follow_until(|rig| rig.receipts.len() == 3).await;
    let sender = (cold.home, Key::Account(cold.signer));
    assert_eq!(rig.asked.borrow().iter().filter(|key| **key == sender).count(), 1);
}
