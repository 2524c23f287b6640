//! The order in which jobs get threads: the address that has had least time goes first, and then its connection that has.

use crate::clients::ClientId;
use foldhash::HashMap;
use std::{
    collections::{BTreeMap, VecDeque},
    hash::Hash,
    net::IpAddr,
    time::Duration,
};

/// What a job is taken to cost until it has run, so that equals take turns.
const DEPOSIT: Duration = Duration::from_micros(10);

pub struct FairJobs<T> {
    addresses: Flows<IpAddr, Flows<u64, VecDeque<T>>>,
    /// The most jobs that one connection may have running.
    each: usize,
}

/// Those with jobs waiting or running. Time spent is forgotten once a flow has none.
struct Flows<K, V> {
    flows: HashMap<K, Flow<V>>,
    /// Those that may start a job, by time spent and then by age.
    ready: BTreeMap<(Duration, u64), K>,
    /// What the last flow to be served had spent. A new one starts from here, so idleness earns no credit.
    floor: Duration,
    serials: u64,
}

struct Flow<V> {
    spent: Duration,
    serial: u64,
    waiting: usize,
    running: usize,
    jobs: V,
}

#[derive(Clone, Copy)]
enum Event {
    Pushed,
    Taken,
    Finished(Duration),
}

impl<T> FairJobs<T> {
    pub fn new(each: usize) -> Self {
        Self { addresses: Flows::default(), each }
    }

    pub fn push(&mut self, client: ClientId, job: T) {
        self.record(client, Event::Pushed, |jobs| jobs.push_back(job));
    }

    /// Each job that is taken must be [finished](Self::finish).
    pub fn take(&mut self) -> Option<(ClientId, T)> {
        let address = self.addresses.next()?;
        let client = ClientId { address, connection: self.addresses.flows[&address].jobs.next()? };
        Some((client, self.record(client, Event::Taken, VecDeque::pop_front)?))
    }

    pub fn finish(&mut self, client: ClientId, took: Duration) {
        self.record(client, Event::Finished(took), |_| ());
    }

    fn record<R>(&mut self, client: ClientId, event: Event, change: impl FnOnce(&mut VecDeque<T>) -> R) -> R {
        let may_start = |connection: &Flow<_>| connection.waiting > 0 && connection.running < self.each;
        let change =
            |connections: &mut Flows<_, _>| connections.record(client.connection, event, change, may_start);
        self.addresses.record(client.address, event, change, |address| address.jobs.next().is_some())
    }
}

impl<K, V> Default for Flows<K, V> {
    fn default() -> Self {
        Self { flows: HashMap::default(), ready: BTreeMap::new(), floor: Duration::ZERO, serials: 0 }
    }
}

impl<K: Copy + Eq + Hash, V: Default> Flows<K, V> {
    fn next(&self) -> Option<K> {
        self.ready.values().next().copied()
    }

    fn record<R>(
        &mut self,
        key: K,
        event: Event,
        change: impl FnOnce(&mut V) -> R,
        may_start: impl Fn(&Flow<V>) -> bool,
    ) -> R {
        self.serials += 1;
        let new =
            || Flow { spent: self.floor, serial: self.serials, waiting: 0, running: 0, jobs: V::default() };
        let flow = self.flows.entry(key).or_insert_with(new);
        self.ready.remove(&(flow.spent, flow.serial));
        match event {
            Event::Pushed => flow.waiting += 1,
            Event::Taken => {
                self.floor = self.floor.max(flow.spent);
                flow.spent += DEPOSIT;
                flow.waiting -= 1;
                flow.running += 1;
            }
            Event::Finished(took) => {
                flow.spent += took.saturating_sub(DEPOSIT);
                flow.running -= 1;
            }
        }
        let result = change(&mut flow.jobs);
        if may_start(flow) {
            self.ready.insert((flow.spent, flow.serial), key);
        } else if flow.waiting + flow.running == 0 {
            self.flows.remove(&key);
        }
        result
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
