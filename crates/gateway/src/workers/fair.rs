//! The order in which jobs get threads: the address that has had least time goes first, and then its connection that has.

use crate::clients::ClientId;
use indexmap::IndexMap;
use std::{collections::VecDeque, hash::Hash, net::IpAddr, time::Duration};

/// What a job is taken to cost until it has run, so that equals take turns.
const DEPOSIT: Duration = Duration::from_micros(10);

pub struct FairJobs<T> {
    addresses: Flows<IpAddr, Flows<u64, VecDeque<T>>>,
    /// The most jobs that one connection may have running.
    each: usize,
}

/// Those with jobs waiting or running. Time spent is forgotten once a flow has none.
struct Flows<K, V> {
    flows: IndexMap<K, Flow<V>>,
    /// What the last flow to be served had spent. A new one starts from here, so idleness earns no credit.
    floor: Duration,
}

struct Flow<V> {
    spent: Duration,
    waiting: usize,
    running: usize,
    jobs: V,
}

impl<T> FairJobs<T> {
    pub fn new(each: usize) -> Self {
        Self { addresses: Flows::default(), each }
    }

    pub fn push(&mut self, client: ClientId, job: T) {
        self.addresses.join(client.address).join(client.connection).push_back(job);
    }

    /// Each job that is taken must be [finished](Self::finish).
    pub fn take(&mut self) -> Option<(ClientId, T)> {
        let may_start = |connection: &Flow<_>| connection.waiting > 0 && connection.running < self.each;
        let (address, connections) =
            self.addresses.next(|address| address.jobs.flows.values().any(may_start))?;
        let (connection, jobs) = connections.next(may_start)?;
        Some((ClientId { address, connection }, jobs.pop_front()?))
    }

    pub fn finish(&mut self, client: ClientId, took: Duration) {
        self.addresses.flows[&client.address].jobs.finish(client.connection, took);
        self.addresses.finish(client.address, took);
    }
}

impl<K, V> Default for Flows<K, V> {
    fn default() -> Self {
        Self { flows: IndexMap::new(), floor: Duration::ZERO }
    }
}

impl<K: Copy + Eq + Hash, V: Default> Flows<K, V> {
    fn join(&mut self, key: K) -> &mut V {
        let new = || Flow { spent: self.floor, waiting: 0, running: 0, jobs: V::default() };
        let flow = self.flows.entry(key).or_insert_with(new);
        flow.waiting += 1;
        &mut flow.jobs
    }

    fn next(&mut self, may_start: impl Fn(&Flow<V>) -> bool) -> Option<(K, &mut V)> {
        let waiting = self.flows.iter_mut().filter(|(_, flow)| may_start(flow));
        let (key, flow) = waiting.min_by_key(|(_, flow)| flow.spent)?;
        self.floor = self.floor.max(flow.spent);
        flow.spent += DEPOSIT;
        flow.waiting -= 1;
        flow.running += 1;
        Some((*key, &mut flow.jobs))
    }

    fn finish(&mut self, key: K, took: Duration) {
        let flow = &mut self.flows[&key];
        flow.spent += took.saturating_sub(DEPOSIT);
        flow.running -= 1;
        if flow.waiting + flow.running == 0 {
            self.flows.shift_remove(&key);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn client(host: u8, connection: u64) -> ClientId {
        ClientId { address: [10, 0, 0, host].into(), connection }
    }

    /// Runs `count` jobs, each of which is its cost in milliseconds.
    fn run(jobs: &mut FairJobs<u64>, count: usize) -> Vec<u64> {
        let run = |_| {
            let (client, ms) = jobs.take()?;
            jobs.finish(client, Duration::from_millis(ms));
            Some(ms)
        };
        (0..count).map_while(run).collect()
    }

    #[test]
    fn time_is_shared_equally_whatever_jobs_cost() {
        let mut jobs = FairJobs::new(1);
        (0..500).for_each(|_| jobs.push(client(1, 0), 50));
        assert_eq!(run(&mut jobs, 3), [50; 3]);
        (0..500).for_each(|_| jobs.push(client(1, 1), 1));

        let ran = run(&mut jobs, 204);

        assert_eq!(ran[0], 1);
        assert!((3..=4).contains(&ran.iter().filter(|ms| **ms == 50).count()), "{ran:?}");
    }

    #[test]
    fn many_connections_count_as_their_one_address() {
        let mut jobs = FairJobs::new(1);
        (0..1_000).for_each(|connection| jobs.push(client(1, connection), 50));
        jobs.push(client(2, 1_000), 1);
        assert_eq!(run(&mut jobs, 3), [50, 1, 50]);
        assert_eq!(run(&mut jobs, 2_000).len(), 998);
        assert!(jobs.addresses.flows.is_empty());
    }

    #[test]
    fn one_connection_never_has_every_thread() {
        let mut jobs = FairJobs::new(2);
        (0..9).for_each(|job| jobs.push(client(1, 0), job));
        assert_eq!([(); 3].map(|()| jobs.take().map(|(_, job)| job)), [Some(0), Some(1), None]);
        jobs.push(client(1, 1), 9);
        assert_eq!(jobs.take(), Some((client(1, 1), 9)));
    }
}
