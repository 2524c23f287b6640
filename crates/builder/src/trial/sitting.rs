//! One child process, and the search for whatever stops it.

use super::{Court, Evidence, child::Survived, hang::HUNG, process::exchange};
use crate::pool::MAX_FETCH_ROUNDS;
use flotilla_protocol::{Overload, Transaction, Value};
use flotilla_view::ChainKey;
use foldhash::{HashMap, HashSet};
use std::{sync::Arc, time::Duration};
use tokio::{
    process::Child,
    time::{Instant, sleep},
};

/// How long suspects wait for their keys, while none of them gets through.
const GIVE_UP: Duration = Duration::from_secs(3);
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
        }
    }
}

impl Sitting {
    pub fn new(court: Court) -> Self {
        Self { court, child: None, values: HashMap::default() }
    }

    /// Plays rounds until there is a ruling on some of the suspects. `None` when none is left.
    pub async fn rule(&mut self, hearing: &mut Hearing) -> Option<(Suspects, Ruling)> {
        loop {
            let (mut group, deaths) = hearing.groups.pop()?;
            let started = Instant::now();
            if hearing.fetch_rounds > MAX_FETCH_ROUNDS {
                return Some((group, Ruling::Untried(Overload::ColdReads)));
            } else if started >= hearing.deadline && !hearing.wanted.is_empty() {
                return Some((group, Ruling::Untried(Overload::ShardUnavailable)));
            } else if started >= hearing.deadline + HUNG {
                return Some((group, Ruling::Untried(Overload::Execution)));
            }
            let Some((evidence, was_cold)) = self.gather(&mut hearing.wanted).await else {
                return Some((group, Ruling::Untried(Overload::Execution)));
            };
            if let Some(Survived { unfinished, missing, writes, .. }) = self.play(evidence, &group).await {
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
                let is_unfinished =
                    |_: &mut _| places.next().is_some_and(|place| unfinished.binary_search(&place).is_ok());
                let rest: Vec<_> = group.extract_if(.., is_unfinished).collect();
                if !group.is_empty() {
                    hearing.deadline = Instant::now() + GIVE_UP;
                }
                hearing.groups.extend((!rest.is_empty()).then_some((rest, deaths)));
                return Some((group, Ruling::Innocent));
            }
            hearing.deadline = Instant::now() + GIVE_UP;
            if self.child.take().is_none() {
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

    async fn play(&mut self, Evidence { env, values }: Evidence, suspects: &Suspects) -> Option<Survived> {
        if self.child.is_none() {
            self.child = self.court.start_child(&env, self.values.clone().into_iter().collect()).await;
        }
        self.values.extend(values.iter().cloned());
        exchange(self.child.as_mut()?, self.court.round(&env, values, suspects)).await.ok()
    }
}
