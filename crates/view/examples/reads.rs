//! A builder's cold reads from 512 one-core machines: the real reader and relays, on a model of those and their links.
//!
//! `reads [TX_A_SECOND] [BATCHES_A_SECOND] [STARVED_MACHINES] [MICROSECONDS_ONE_WAY] [MICROSECONDS_A_PACKET]`
//!
//! The clock is simulated, and steps by less than Tokio's tick, so timers are as late as real ones.
//! `journal/wide-groups.md` has the results.

use alloy_primitives::{Address, U256};
use bytes::Bytes;
use flotilla_net::{
    CallError, Caller, Channel, Network, Router, Transport,
    testing::{cluster, specs},
};
use flotilla_protocol::{
    Chain, Key, Params, Placement, Shard, Value,
    cluster::{NodeSpec, Role},
    rpc::{
        Request,
        shard::{Progress, Read, Values},
    },
};
use flotilla_view::{Shards, Urgency, Vetter, add_relay_routes};
use futures::{StreamExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::{
    RngExt, SeedableRng,
    distr::{Distribution, weighted::WeightedIndex},
    rngs::StdRng,
};
use std::{
    collections::{BTreeMap, HashMap},
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

const NODES: usize = 512;
const BUILDER: usize = NODES;
const STEP: Duration = Duration::from_micros(50);
/// Until then, polls are still connecting the relays.
const WARM_UP: Duration = Duration::from_secs(9);
const MEASURED: Duration = Duration::from_secs(6);
const DISK: Duration = Duration::from_micros(300);
/// After so long, an answer is acknowledged by a packet of its own.
const DELAYED_ACK: Duration = Duration::from_millis(40);
/// The mean times for which a host lets a core run, and then withholds it.
const ORDINARY: [Duration; 2] = [Duration::from_millis(1000), Duration::from_millis(10)];
const STARVED: [Duration; 2] = [Duration::from_millis(8), Duration::from_millis(5)];

struct Machine {
    /// What one costs it, coming or going. The slowest machine takes twice as long as the fastest.
    packet: Duration,
    host: [Duration; 2],
    stall: Range<Instant>,
    busy_until: Instant,
    packets: u64,
}

struct State {
    random: StdRng,
    machines: Vec<Machine>,
    last_calls: HashMap<(usize, usize), Instant>,
    alarms: BTreeMap<Instant, Vec<oneshot::Sender<()>>>,
}

struct World {
    state: Mutex<State>,
    routers: OnceLock<Vec<Router>>,
    one_way: Duration,
}

/// As a transport, its `to` means nothing.
struct Link {
    world: Arc<World>,
    from: usize,
    to: usize,
}

fn draw(random: &mut StdRng, mean: Duration) -> Duration {
    mean.mul_f64(-(1.0 - random.random::<f64>()).ln())
}

impl World {
    async fn until(&self, time: Instant) {
        let (alarm, rung) = oneshot::channel();
        self.state.lock().alarms.entry(time).or_default().push(alarm);
        _ = rung.await;
    }

    /// Waits for so long, and for a random time besides.
    async fn wait(&self, least: Duration, mean_extra: Duration) {
        let extra = draw(&mut self.state.lock().random, mean_extra);
        self.until(Instant::now() + least + extra).await;
    }

    /// When a machine will have dealt with one more packet. The builder has cores to spare.
    fn packet(&self, id: usize) -> Instant {
        let State { random, machines, .. } = &mut *self.state.lock();
        let (machine, now) = (&mut machines[id], Instant::now());
        machine.packets += 1;
        if id == BUILDER {
            return now + machine.packet;
        }
        let start = machine.busy_until.max(now);
        while machine.stall.end <= start {
            let from = machine.stall.end + draw(random, machine.host[0]);
            machine.stall = from..from + draw(random, machine.host[1]);
        }
        let start = if machine.stall.contains(&start) { machine.stall.end } else { start };
        machine.busy_until = start + machine.packet;
        machine.busy_until
    }

    async fn carry(&self, from: usize, to: usize) {
        self.until(self.packet(from)).await;
        if from != to {
            self.wait(self.one_way * 2 / 3, self.one_way / 3).await;
        }
        self.until(self.packet(to)).await;
    }

    async fn keep_time(&self) {
        loop {
            tokio::time::advance(STEP).await;
            let due = {
                let alarms = &mut self.state.lock().alarms;
                let later = alarms.split_off(&(Instant::now() + STEP / 2));
                std::mem::replace(alarms, later)
            };
            drop(due);
            for _ in 0..4 {
                tokio::task::yield_now().await;
            }
        }
    }

    fn network(self: &Arc<Self>, from: usize) -> Network {
        let role = Some(if from == BUILDER { Role::Builder } else { Role::Chain });
        let holder = Caller { name: format!("chain-{from}").into(), role };
        Network::simulated(holder, Arc::new(Link { world: self.clone(), from, to: from }))
    }
}

impl Transport for Link {
    fn channel(&self, to: &NodeSpec) -> Arc<dyn Channel> {
        Arc::new(Self { world: self.world.clone(), from: self.from, to: to.port.into() })
    }
}

impl Channel for Link {
    fn exchange(
        &self,
        method: &'static str,
        body: Bytes,
        _: Duration,
    ) -> BoxFuture<'_, Result<Bytes, CallError>> {
        let Self { ref world, from, to } = *self;
        let last = world.state.lock().last_calls.insert((from, to), Instant::now());
        Box::pin(async move {
            world.carry(from, to).await;
            if method == Read::METHOD {
                world.wait(DISK / 2, DISK / 2).await;
            }
            let router = &world.routers.get().unwrap()[to];
            let answer = router.dispatch(&Caller::operator(), method.as_bytes(), body).await;
            world.carry(to, from).await;
            if last.is_none_or(|last| last.elapsed() > DELAYED_ACK) {
                _ = [from, to].map(|end| world.packet(end));
            }
            Ok(answer?)
        })
    }
}

fn value_of(key: &Key) -> Value {
    let Key::Storage(_, slot) = key else { unreachable!() };
    Value::word(*slot + U256::ONE)
}

/// Each chain is on eight neighbours, in pairs that hold the same, as `plan` has it.
fn start(starved: usize, one_way: Duration, packet: Duration) -> (Arc<World>, Shards) {
    let (mut random, now) = (StdRng::from_rng(&mut rand::rng()), Instant::now());
    let machine = |_| Machine {
        packet: packet.mul_f64(random.random_range(1.0..2.0)),
        host: if random.random_range(0..NODES) < starved { STARVED } else { ORDINARY },
        stall: now..now,
        busy_until: now,
        packets: 0,
    };
    let machines = (0..=NODES).map(machine).collect();
    let state = State { random, machines, last_calls: HashMap::new(), alarms: BTreeMap::new() };
    let world = Arc::new(World { state: state.into(), routers: OnceLock::new(), one_way });
    let mut specs = specs(Role::Chain, NODES);
    for (id, spec) in specs.iter_mut().enumerate() {
        let chain = Chain::new((id / 8 + 1) as u8).unwrap();
        (spec.host, spec.port) = (spec.name.clone(), id as u16);
        spec.shards = vec![Shard { chain, bits: 2, index: (id % 8 / 2) as u8 }];
    }
    let placement = watch::channel(Placement::of(&cluster(Params::default(), specs)).into()).1;
    let router = |id| {
        let read = async |Read { keys, .. }| {
            Ok(Values { slot: 1, values: keys.iter().map(|(_, key)| value_of(key)).collect() })
        };
        let router = Router::new().route(read).route(async |_: Progress| Ok(1));
        add_relay_routes(router, &world.network(id), placement.clone(), Vetter::default())
    };
    _ = world.routers.set((0..NODES).map(router).collect());
    let shards = Shards::following(&world.network(BUILDER), placement, Vetter::default());
    (world, shards)
}

fn quantiles(mut waits: Vec<Duration>) -> String {
    waits.sort_unstable();
    let millis = |share: usize| format!("{:.1}", waits[waits.len() * share / 1000].as_secs_f64() * 1e3);
    [500, 900, 990, 999].map(millis).join(" / ")
}

/// Two sends in five lack about three keys, and a third of those lack them on several chains.
async fn measure(world: &World, shards: &Shards, rate: f64, batches: f64) {
    let (reader, mut answers) = mpsc::unbounded_channel();
    let (began, sends) = (Instant::now(), Mutex::new(Vec::<(Instant, u64)>::new()));
    let ask = async {
        let mut random = StdRng::from_rng(&mut rand::rng());
        let chains = WeightedIndex::new((0..64).map(|at| f64::from(at * 37 % 64 + 1).powf(-0.6))).unwrap();

        world.wait(WARM_UP * 3 / 4, Duration::ZERO).await;
        let (mut sent, mut is_warm) = (Instant::now(), false);
        while began.elapsed() < WARM_UP + MEASURED {
            world.wait(Duration::ZERO, Duration::from_secs_f64(1.0 / batches)).await;
            if began.elapsed() > WARM_UP && !std::mem::replace(&mut is_warm, true) {
                world.state.lock().machines.iter_mut().for_each(|machine| machine.packets = 0);
            }
            let (mut keys, mut sends) = (Vec::new(), sends.lock());
            while sent < Instant::now() {
                sent += draw(&mut random, Duration::from_secs_f64(2.5 / rate));
                let (count, crosses) = (random.random_range(1..=5), random.random_ratio(1, 3));
                let home = chains.sample(&mut random);
                for number in 0..count {
                    let chain = if crosses { chains.sample(&mut random) } else { home };
                    let slot = U256::from(sends.len() * 8 + number);
                    keys.push((Chain::new(chain as u8 + 1).unwrap(), Key::Storage(Address::ZERO, slot)));
                }
                sends.push((Instant::now(), count as u64));
            }
            shards.ask_for(0..=9, keys, Urgency::Paced, reader.clone());
        }
        drop(reader);
    };
    let (mut of_keys, mut of_sends) = (Vec::new(), Vec::new());
    let take = async {
        while let Some(fetched) = answers.recv().await.map(Result::unwrap) {
            for ((_, key), value) in fetched.keys.iter().zip(fetched.values) {
                assert_eq!(value, value_of(key));
                let Key::Storage(_, slot) = key else { unreachable!() };
                let (asked, lacks) = &mut sends.lock()[slot.to::<usize>() / 8];
                *lacks -= 1;
                if *asked > began + WARM_UP {
                    of_keys.push(asked.elapsed());
                    of_sends.extend((*lacks == 0).then(|| asked.elapsed()));
                }
            }
        }
    };
    tokio::join!(ask, take);
    let state = world.state.lock();
    let packets = Vec::from_iter(state.machines.iter().map(|it| it.packets / MEASURED.as_secs()));
    println!(
        "ms at p50 / p90 / p99 / p99.9: a key {}, a send {}; packets a second: the builder {}, chain nodes {}, \
         the busiest {}; {} connections",
        quantiles(of_keys),
        quantiles(of_sends),
        packets[BUILDER],
        packets[..NODES].iter().sum::<u64>(),
        packets[..NODES].iter().max().unwrap(),
        state.last_calls.len(),
    );
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() {
    let argument = |at, default| std::env::args().nth(at).map_or(default, |it| it.parse().expect("a number"));
    let [one_way, packet] = [argument(4, 1_000), argument(5, 80)].map(Duration::from_micros);
    let (world, shards) = start(argument(3, 50) as usize, one_way, packet);
    tokio::select! {
        () = measure(&world, &shards, argument(1, 40_000) as f64, argument(2, 3_000) as f64) => {}
        () = world.keep_time() => {}
        _ = shards.watch_progress().count() => {}
    }
}
