//! One child process, and the search for whatever stops it.

use super::{
    Court, Evidence,
    child::{self, Round, Survived},
};
use crate::{offload::offload, pool::MAX_FETCH_ROUNDS};
use flotilla_engine::Order;
use flotilla_protocol::{Overload, Transaction, Value, codec};
use flotilla_view::ChainKey;
use foldhash::{HashMap, HashSet};
use std::{io, process::Stdio, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    process::{Child, Command},
    time::{Instant, sleep, timeout},
};

/// A child that takes this long over one round has hung.
const HUNG: Duration = Duration::from_secs(5);
/// How long suspects that need not keep their order wait for their keys, while none of them gets through.
const GIVE_UP: Duration = Duration::from_secs(3);
/// A redo's suspects keep their order until waiting has cost the sitting this long. From then on only a signer's own
/// wait for each other, and those of a hearing go on untried after this long. Neither counts while no key comes.
const IN_ORDER_TIME: Duration = Duration::from_millis(700);
const PASSING_TIME: Duration = Duration::from_millis(150);
/// A thorough sitting may wait this much longer in all. It needs a limit too: keys that follow a slot's randomness may
/// never all come, and the redo's own remedies apply only once the trial has ended.
const THOROUGH_TIME: Duration = Duration::from_secs(3);
/// A round that lacks keys is mostly wasted, so it waits for cold ones this many times.
const KEY_WAITS: usize = 8;
const KEY_WAIT: Duration = Duration::from_millis(3);

type Suspects = Vec<Arc<Transaction>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Ruling {
    Innocent,
    Guilty,
    /// No child could be started, or their keys could not be had in time.
    Untried(Overload),
}

pub struct Sitting {
    court: Court,
    order: Order,
    /// What is left of [`THOROUGH_TIME`].
    spare: Duration,
    /// Spent in rounds that left some suspects waiting.
    delay: Duration,
    child: Option<Child>,
    /// The child's state, so that another child can go on from where it stopped.
    values: HashMap<ChainKey, Value>,
}

/// Suspects that await a ruling.
pub struct Hearing {
    /// The next group is last. With each, how many children it has stopped.
    groups: Vec<(Suspects, u8)>,
    /// Asked for in each round, until the view has them.
    wanted: HashSet<ChainKey>,
    /// Every key that has been wanted.
    pub asked: HashSet<ChainKey>,
    deadline: Instant,
    /// Rounds in a row that waited for the shards, had all their keys, and only found more missing.
    fetch_rounds: u8,
    /// Its part of the sitting's delay out of order, since a child last died.
    delay: Duration,
}

impl Hearing {
    /// `hints` are keys that they will probably need.
    pub fn new(suspects: Suspects, hints: HashSet<ChainKey>) -> Self {
        Self {
            groups: vec![(suspects, 0)],
            asked: hints.clone(),
            wanted: hints,
            deadline: Instant::now() + GIVE_UP,
            fetch_rounds: 0,
            delay: Duration::ZERO,
        }
    }
}

impl Sitting {
    pub fn new(court: Court) -> Self {
        let (order, values) = (Order::Free, HashMap::default());
        Self { court, order, spare: Duration::ZERO, delay: Duration::ZERO, child: None, values }
    }

    pub fn for_redo(court: Court, is_thorough: bool) -> Self {
        let spare = if is_thorough { THOROUGH_TIME } else { Duration::ZERO };
        Self { order: Order::Strict, spare, ..Self::new(court) }
    }

    /// Plays rounds until there is a ruling on some of the suspects. `None` when none is left.
    pub async fn rule(&mut self, hearing: &mut Hearing) -> Option<(Suspects, Ruling)> {
        loop {
            let (mut group, deaths) = hearing.groups.pop()?;
            let started = Instant::now();
            match self.order {
                Order::Free if hearing.fetch_rounds > MAX_FETCH_ROUNDS => {
                    return Some((group, Ruling::Untried(Overload::ColdReads)));
                }
                Order::Free if started >= hearing.deadline && !hearing.wanted.is_empty() => {
                    return Some((group, Ruling::Untried(Overload::ShardUnavailable)));
                }
                Order::Free if started >= hearing.deadline + HUNG => {
                    return Some((group, Ruling::Untried(Overload::Execution)));
                }
                Order::BySigner if hearing.delay >= PASSING_TIME => {
                    return Some((group, Ruling::Untried(Overload::Execution)));
                }
                _ => {}
            }
            let raw = |suspect: &Arc<Transaction>| (suspect.raw.clone(), suspect.signer);
            let transactions = group.iter().map(raw).collect();
            let Some((evidence, was_cold)) = self.gather(&mut hearing.wanted).await else {
                return Some((group, Ruling::Untried(Overload::Execution)));
            };
            let is_served = hearing.wanted.is_empty() || !evidence.values.is_empty();
            let error = match self.play(evidence, transactions).await {
                Ok(Survived { unfinished, missing, writes }) => {
                    if is_served && !unfinished.is_empty() {
                        self.charge(hearing, started.elapsed());
                    }
                    if hearing.wanted.is_empty() {
                        let is_stuck = unfinished.len() == group.len();
                        let rounds =
                            hearing.fetch_rounds.saturating_add((was_cold && !missing.is_empty()).into());
                        hearing.fetch_rounds = if is_stuck { rounds } else { 0 };
                    }
                    self.values.extend(writes);
                    hearing.asked.extend(&missing);
                    hearing.wanted.extend(missing);
                    let mut places = 0..;
                    let is_unfinished = |_: &mut _| {
                        places.next().is_some_and(|place| unfinished.binary_search(&place).is_ok())
                    };
                    let rest: Vec<_> = group.extract_if(.., is_unfinished).collect();
                    if !group.is_empty() {
                        hearing.deadline = Instant::now() + GIVE_UP;
                    }
                    hearing.groups.extend((!rest.is_empty()).then_some((rest, deaths)));
                    return Some((group, Ruling::Innocent));
                }
                Err(error) => error,
            };
            (hearing.deadline, hearing.delay) = (Instant::now() + GIVE_UP, Duration::ZERO);
            if self.child.take().is_none() {
                tracing::error!(%error, "cannot start a process for trials");
                return Some((group, Ruling::Untried(Overload::Execution)));
            } else if group.len() > 1 {
                hearing.groups.push((group.split_off(group.len() / 2), 0));
                hearing.groups.push((group, 0));
            } else if deaths == 0 {
                // A lone suspect must stop two children, since one may have died of something else.
                hearing.groups.push((group, 1));
            } else {
                group.iter().for_each(|culprit| self.court.convict(culprit.hash));
                return Some((group, Ruling::Guilty));
            }
        }
    }

    fn charge(&mut self, hearing: &mut Hearing, delay: Duration) {
        self.delay += delay;
        match self.order {
            Order::Strict if self.delay >= IN_ORDER_TIME => self.order = Order::BySigner,
            Order::BySigner => {
                hearing.delay += delay.saturating_sub(self.spare);
                self.spare = self.spare.saturating_sub(delay);
            }
            _ => {}
        }
    }

    /// Leaves in `wanted` the keys that are slow to come. Also says whether the builder lacked any.
    async fn gather(&self, wanted: &mut HashSet<ChainKey>) -> Option<(Evidence, bool)> {
        wanted.retain(|key| !self.values.contains_key(key));
        let (mut values, mut waits) = (Vec::new(), 0);
        loop {
            let evidence = self.court.evidence(wanted.iter().copied().collect()).await?;
            evidence.values.iter().for_each(|(key, _)| _ = wanted.remove(key));
            values.extend(evidence.values);
            if wanted.is_empty() || waits == KEY_WAITS {
                return Some((Evidence { values, ..evidence }, waits > 0));
            }
            waits += 1;
            sleep(KEY_WAIT).await;
        }
    }

    async fn play(&mut self, evidence: Evidence, transactions: child::Signed) -> io::Result<Survived> {
        let Evidence { env, values } = evidence;
        self.values.extend(values.iter().cloned());
        let (court, order) = (&self.court, self.order);
        let round = |values, transactions| {
            let (params, crash_on) = (court.params.clone(), court.faults.crash_address());
            Round { params, env: env.clone(), crash_on, values, transactions, order }
        };
        let child = match &mut self.child {
            Some(child) => child,
            none => {
                let mut command = Command::new(&court.command.program);
                command.args(&court.command.args).stdin(Stdio::piped()).stdout(Stdio::piped());
                let mut child = command.kill_on_drop(true).spawn()?;
                // A child that fails with no transactions has not started, and convicts nobody.
                exchange(&mut child, round(self.values.clone().into_iter().collect(), Vec::new())).await?;
                none.insert(child)
            }
        };
        exchange(child, round(values, transactions)).await
    }
}

async fn exchange(child: &mut Child, round: Round) -> io::Result<Survived> {
    let (input, output) = child.stdin.as_mut().zip(child.stdout.as_mut()).expect("both were piped");
    let talk = async {
        input.write_all(&offload(move || child::message(&round)).await).await?;
        let mut encoded = Vec::new();
        let length = output.read_u32_le().await?;
        output.take(length.into()).read_to_end(&mut encoded).await?;
        codec::decode(&encoded).map_err(io::Error::other)
    };
    timeout(HUNG, talk).await?
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{
        sequencer::Input,
        testing::{address, home, sign},
        trial::TrialCommand,
    };
    use flotilla_protocol::{Key, Params, RecordHeader};
    use tokio::sync::mpsc;

    /// Its children say so many times, 50 ms apart, that one suspect lacks a key, and then die. Also gives the keys of
    /// each inquiry.
    fn court(rounds: u32) -> (Court, mpsc::UnboundedReceiver<Vec<ChainKey>>) {
        let missing = vec![(home(0), Key::Account(address(1)))];
        let reply = child::message(&Survived { unfinished: vec![0], missing, writes: vec![] });
        let reply = String::from_iter(reply.iter().map(|byte| format!("\\{byte:03o}")));
        let script = format!(
            "head -c 1 >/dev/null; for round in $(seq {rounds}); do printf '{reply}'; sleep 0.05; done"
        );
        let ((inquiries, mut inputs), (asker, asked)) = (mpsc::channel(1), mpsc::unbounded_channel());
        tokio::spawn(async move {
            while let Some(Input::Inquiry { keys, reply }) = inputs.recv().await {
                let values = keys.iter().map(|key| (*key, Value::Absent)).collect();
                _ = asker.send(keys);
                _ = reply
                    .send(Evidence { env: RecordHeader::genesis(&Params::default()).child(0, 0), values });
            }
        });
        let court = Court {
            command: TrialCommand { program: "sh".into(), args: vec!["-c".into(), script.into()] },
            params: Params::default(),
            faults: Arc::default(),
            docket: Arc::default(),
            summons: Arc::default(),
            sequencer: inquiries.clone(),
            inquiries,
        };
        (court, asked)
    }

    async fn ruling(mut sitting: Sitting) -> Ruling {
        let mut hearing = Hearing::new(vec![sign(0, 0, address(1), 1)], HashSet::default());
        loop {
            match sitting.rule(&mut hearing).await.expect("it has a ruling") {
                (ruled, _) if ruled.is_empty() => {}
                (_, ruling) => return ruling,
            }
        }
    }

    #[tokio::test]
    async fn a_thorough_trial_convicts_one_that_crashes_only_after_many_rounds() {
        // Its rounds take longer on a busy machine.
        let sitting = Sitting { spare: Duration::MAX, ..Sitting::for_redo(court(30).0, true) };
        assert_eq!(ruling(sitting).await, Ruling::Guilty);
    }

    #[tokio::test]
    async fn the_real_limit_of_a_thorough_trial_allows_for_those_rounds() {
        let rounds = [false, true].map(|is_thorough| {
            let mut sitting = Sitting::for_redo(court(0).0, is_thorough);
            let mut hearing = Hearing::new(Vec::new(), HashSet::default());
            (1..).find(|_| {
                sitting.charge(&mut hearing, Duration::from_millis(50));
                hearing.delay >= PASSING_TIME
            })
        });
        assert_eq!(rounds, [Some(17), Some(77)]);
    }

    #[tokio::test]
    async fn a_thorough_trial_ends_though_a_suspect_always_lacks_keys() {
        let started = Instant::now();
        let ruling = ruling(Sitting::for_redo(court(200).0, true)).await;
        assert_eq!(ruling, Ruling::Untried(Overload::Execution));
        assert!(started.elapsed() >= IN_ORDER_TIME + THOROUGH_TIME);
    }

    #[tokio::test]
    #[should_panic(expected = "K16:")]
    async fn known_k16_a_trial_convicts_one_that_crashes_only_after_five_seconds() {
        let ruling = ruling(Sitting::for_redo(court(100).0, true)).await;
        assert_eq!(ruling, Ruling::Guilty, "K16: it went on untried");
    }

    #[tokio::test]
    #[should_panic(expected = "K16:")]
    async fn known_k16_a_trial_sees_what_new_work_writes_meanwhile() {
        let (court, mut asked) = court(4);
        ruling(Sitting::for_redo(court, true)).await;
        let inquiries = std::iter::from_fn(|| asked.try_recv().ok()).filter(|keys| !keys.is_empty());
        assert!(inquiries.count() > 1, "K16: the child's copy of a value is never renewed");
    }
}
