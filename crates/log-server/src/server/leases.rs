//! Which verifier works on which chains. No I/O.
//!
//! Leases only divide the work: anyone's verdict counts. So they are not replicated, and a new leader learns them from
//! their holders. A lease that is overdue goes to a second verifier as well, and its holder gets none for a while.

use flotilla_log::{ledger::Unverified, messages::Workload};
use flotilla_protocol::{ChainSet, RecordHash};
use std::{cmp::Reverse, collections::BTreeMap, sync::Arc, time::Duration};
use tokio::time::Instant;

/// A verifier that has not asked for this long has lost its leases.
const VERIFIER_TIMEOUT: Duration = Duration::from_millis(1200);
/// A lease is overdue after this, half a slot, and [`FACTOR`] times what another verifier would take.
const LEAST_TERM: Duration = Duration::from_millis(200);
const FACTOR: u32 = 3;
const LONGEST_TERM: Duration = Duration::from_secs(20);
/// How long a late verifier gets no lease. It doubles with each late one in a row, up to four times.
const SUSPENSION: Duration = Duration::from_secs(1);

pub(super) struct Leases {
    slot: Duration,
    since: Instant,
    verifiers: BTreeMap<Arc<str>, Verifier>,
    leases: Vec<Lease>,
}

struct Verifier {
    cores: u16,
    heard: Instant,
    late_in_a_row: u32,
    suspended_until: Instant,
    is_stopping: bool,
}

struct Lease {
    holder: Arc<str>,
    record: RecordHash,
    /// Those that still have no verdict.
    chains: ChainSet,
    /// Of all that it had at first.
    cost: Duration,
    since: Instant,
    is_passed_on: bool,
}

impl Leases {
    /// The `expected` verifiers, with their cores, count as just heard.
    pub fn new(slot: Duration, expected: &[(Arc<str>, u16)]) -> Self {
        let mut leases = Self { slot, since: Instant::now(), verifiers: BTreeMap::new(), leases: Vec::new() };
        expected.iter().for_each(|(name, cores)| _ = leases.hear(name, *cores));
        leases
    }

    /// The chains that a verifier now holds, for each of the oldest unverified `records`.
    pub fn pull(
        &mut self,
        name: &Arc<str>,
        cores: u16,
        workload: &Workload,
        records: &[Unverified],
    ) -> Vec<ChainSet> {
        self.hear(name, cores).is_stopping = workload.is_stopping;
        self.end_leases(records);
        if workload.is_stopping {
            return vec![ChainSet::EMPTY; records.len()];
        }
        let mut is_free = true;
        for record in records.iter().filter(|record| !record.disputed) {
            let begun = workload.begun.iter().find(|(hash, _)| *hash == record.hash);
            self.grant(name, record, begun.map_or(ChainSet::EMPTY, |(_, chains)| *chains));
            self.divide(record);
            is_free &= self.held(name, record).is_empty();
            if is_free || workload.is_stuck {
                self.pass_on_overdue(name, workload, record);
            }
        }
        records.iter().map(|record| self.held(name, record)).collect()
    }

    /// The verifiers that get new leases, with their cores, the least busy first. Ties turn with `turn`.
    pub fn takers(&self, turn: u64) -> Vec<(Arc<str>, u16)> {
        let live = || self.verifiers.iter().filter(|(_, it)| it.is_live());
        let are_all_suspended = live().all(|(_, it)| it.is_suspended());
        let takers = live().filter(|(_, it)| are_all_suspended || !it.is_suspended());
        let mut takers = Vec::from_iter(takers.map(|(name, it)| (name.clone(), it.cores)));
        let first = turn as usize % takers.len().max(1);
        takers.rotate_left(first);
        takers.sort_by_cached_key(|(name, cores)| self.backlog(name) / u32::from(*cores));
        takers
    }

    /// Whether no other verifier has asked for work for this long.
    pub fn is_alone(&self, name: &str, time: Duration) -> bool {
        self.since.elapsed() > time
            && self.verifiers.iter().all(|(other, it)| **other == *name || it.heard.elapsed() > time)
    }

    fn hear(&mut self, name: &Arc<str>, cores: u16) -> &mut Verifier {
        let (cores, heard) = (cores.max(1), Instant::now());
        let new = Verifier { cores, heard, late_in_a_row: 0, suspended_until: heard, is_stopping: false };
        let verifier = self.verifiers.entry(name.clone()).or_insert(new);
        (verifier.cores, verifier.heard) = (cores, heard);
        verifier
    }

    fn end_leases(&mut self, records: &[Unverified]) {
        self.leases.retain_mut(|lease| {
            let record = records.iter().find(|record| record.hash == lease.record && !record.disputed);
            lease.chains = record.map_or(ChainSet::EMPTY, |record| lease.chains.intersection(record.missing));
            let holder = self.verifiers.get_mut(&lease.holder).expect("verifiers are never forgotten");
            if lease.chains.is_empty() && !lease.is_passed_on {
                holder.late_in_a_row = 0;
            }
            holder.is_live() && !lease.chains.is_empty()
        });
    }

    fn held(&self, name: &str, record: &Unverified) -> ChainSet {
        let leases = self.leases.iter().filter(|lease| *lease.holder == *name && lease.record == record.hash);
        leases.fold(ChainSet::EMPTY, |all, lease| all.union(lease.chains))
    }

    fn backlog(&self, name: &str) -> Duration {
        self.leases.iter().filter(|lease| *lease.holder == *name).map(|lease| lease.cost).sum()
    }

    /// False if the holder has all that are still missing.
    fn grant(&mut self, holder: &Arc<str>, record: &Unverified, chains: ChainSet) -> bool {
        let chains = chains.intersection(record.missing).difference(self.held(holder, record));
        self.leases.extend((!chains.is_empty()).then(|| Lease {
            holder: holder.clone(),
            record: record.hash,
            chains,
            cost: record.cost(chains),
            since: Instant::now(),
            is_passed_on: false,
        }));
        !chains.is_empty()
    }

    /// Leases the chains that nobody holds: the costliest first, each to the verifier that would then finish soonest.
    fn divide(&mut self, record: &Unverified) {
        let leases = self.leases.iter().filter(|lease| lease.record == record.hash && !lease.is_passed_on);
        let unheld = leases.fold(record.missing, |unheld, lease| unheld.difference(lease.chains));
        if unheld.is_empty() {
            return;
        }
        let cost = |chain| record.cost(ChainSet::only(chain));
        let mut chains = Vec::from_iter(unheld.iter());
        chains.sort_by_key(|chain| Reverse(cost(*chain)));
        let takers = self.takers(record.header.slot()).into_iter();
        let mut shares =
            Vec::from_iter(takers.map(|(name, cores)| (self.backlog(&name), cores, name, ChainSet::EMPTY)));
        for chain in chains {
            let lacking =
                shares.iter_mut().filter(|(_, _, name, _)| !self.held(name, record).contains(chain));
            if let Some((work, _, _, share)) =
                lacking.min_by_key(|(work, cores, ..)| (*work + cost(chain)) / u32::from(*cores))
            {
                (*work, *share) = (*work + cost(chain), share.union(ChainSet::only(chain)));
            }
        }
        shares.into_iter().for_each(|(_, _, name, share)| _ = self.grant(&name, record, share));
    }

    /// The term follows the taker's own last time. What slowed that, such as load or late witnesses, has probably slowed
    /// the holder too, and doing its work again would only slow it more.
    fn pass_on_overdue(&mut self, name: &Arc<str>, workload: &Workload, record: &Unverified) {
        let taker = &self.verifiers[name];
        let (cores, lateness) = (u32::from(taker.cores), 1 + u32::from(taker.is_suspended()));
        let (last_cost, last_time) = workload.last_finished.unwrap_or((Duration::ZERO, self.slot / 2));
        for place in 0..self.leases.len() {
            let Lease { record: hash, chains, cost, since, is_passed_on, .. } = self.leases[place];
            let own_time = last_time.min(LONGEST_TERM) + cost.saturating_sub(last_cost) / cores;
            let term = (LEAST_TERM + self.slot / 2 + FACTOR * own_time).min(LONGEST_TERM) * lateness;
            if hash == record.hash
                && !is_passed_on
                && since.elapsed() >= term
                && self.grant(name, record, chains)
            {
                self.leases[place].is_passed_on = true;
                let holder = &self.leases[place].holder;
                tracing::warn!(slot = record.header.slot(), %holder, taker = %name, "a verifier's lease is overdue");
                self.verifiers.get_mut(holder).expect("verifiers are never forgotten").suspend();
            }
        }
    }
}

impl Verifier {
    fn is_live(&self) -> bool {
        !self.is_stopping && self.heard.elapsed() < VERIFIER_TIMEOUT
    }

    fn is_suspended(&self) -> bool {
        Instant::now() < self.suspended_until
    }

    fn suspend(&mut self) {
        if !self.is_suspended() {
            self.suspended_until = Instant::now() + SUSPENSION * (1 << self.late_in_a_row.min(4));
            self.late_in_a_row += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Chain, Params, RecordHeader};
    use tokio::time::advance;

    const SLOT: Duration = Duration::from_millis(200);
    const STEP: Duration = Duration::from_millis(50);
    const HOT: Chain = Chain::new(7).unwrap();

    fn record(slot: u64) -> Unverified {
        let mut header = RecordHeader::genesis(&Params::default());
        header.env.slot = slot;
        header.blocks.iter_mut().for_each(|block| block.totals.home = 100);
        header.blocks[HOT.index()].totals.home = 4_000;
        let (hash, missing) = (header.hash(), ChainSet::first(64));
        Unverified { header: header.into(), hash, missing, disputed: false, judged_by: vec![], before: None }
    }

    fn three() -> ([Arc<str>; 3], Leases) {
        let names = ["a", "b", "c"].map(Arc::from);
        (names.clone(), Leases::new(SLOT, &names.map(|name| (name, 8))))
    }

    /// Each verifier takes a fixed time over any lease. Gives the most records that waited, and how many of 300 had a
    /// chain leased twice.
    async fn run(millis: [u64; 3]) -> (usize, usize) {
        let ((names, mut leases), mut records) = (three(), Vec::new());
        let (mut workloads, mut tasks) = (<[Workload; 3]>::default(), Vec::new());
        let (mut taken, mut most, mut repeated) = (BTreeMap::new(), 0, std::collections::BTreeSet::new());
        for step in 0..1200 {
            records.extend((step % 4 == 0).then(|| record(step / 4)));
            for (id, name) in names.iter().enumerate() {
                let held = leases.pull(name, 8, &workloads[id], &records[..records.len().min(8)]);
                for (record, chains) in records.iter().zip(held) {
                    let before: &mut [ChainSet; 3] = taken.entry(record.hash).or_default();
                    let (new, time) = (chains.difference(before[id]), Duration::from_millis(millis[id]));
                    repeated.extend(
                        before.iter().any(|it| !it.intersection(new).is_empty()).then_some(record.hash),
                    );
                    before[id] = before[id].union(new);
                    tasks.extend((!new.is_empty()).then(|| (Instant::now() + time, id, record.hash, new)));
                }
            }
            advance(STEP).await;
            for (_, id, hash, chains) in tasks.extract_if(.., |(end, ..)| *end <= Instant::now()) {
                for record in records.iter_mut().filter(|record| record.hash == hash) {
                    record.missing = record.missing.difference(chains);
                    workloads[id].last_finished =
                        Some((record.cost(chains), Duration::from_millis(millis[id])));
                }
            }
            records.drain(..records.iter().take_while(|record| record.missing.is_empty()).count());
            most = most.max(records.len());
        }
        (most, repeated.len())
    }

    #[tokio::test(start_paused = true)]
    async fn stuck_verifiers_hold_up_few_records_even_of_the_shortest_slots() {
        for millis in [[100, 100, 99_000], [100, 99_000, 99_000]] {
            let (most, repeated) = run(millis).await;
            assert!(most <= 4 && (1..60).contains(&repeated), "{most} waited, and {repeated} were repeated");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_work_is_repeated_when_all_are_slow() {
        assert_eq!(run([900, 1200, 1500]).await.1, 0);
    }

    #[tokio::test(start_paused = true)]
    async fn each_chain_is_leased_once_and_a_hot_one_alone_until_its_holder_falls_silent() {
        let ((names, mut leases), records, idle) = (three(), [record(0)], Workload::default());
        let shares = names.clone().map(|name| leases.pull(&name, 8, &idle, &records)[0]);
        assert_eq!((shares[0], shares.map(ChainSet::len)), (ChainSet::only(HOT), [1, 32, 31]));
        advance(VERIFIER_TIMEOUT).await;
        assert_eq!(leases.pull(&names[1], 8, &idle, &records), [ChainSet::first(64)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_new_leader_leaves_a_verifier_what_it_has_begun() {
        let ((names, mut leases), records) = (three(), [record(0)]);
        let workload =
            Workload { begun: vec![(records[0].hash, ChainSet::only(HOT))], ..Workload::default() };
        assert_eq!(leases.pull(&names[2], 8, &workload, &records), [ChainSet::only(HOT)]);
    }
}
