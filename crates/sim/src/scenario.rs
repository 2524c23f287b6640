//! What a seed decides before the run: the cluster, its settings, its hardware and its workload.

use super::{
    known::Bug,
    nemesis::{Finale, Kind, Plot, Script},
    os::Hardware,
};
use flotilla_load::{Workload, workload::Target};
use flotilla_log_server::server::Tuning;
use flotilla_net::testing::specs;
use flotilla_protocol::{
    KeyStart, Params, Rules, Shard,
    cluster::{NodeSpec, Role},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use std::{ops::Range, time::Duration};

pub type Random = Xoshiro256PlusPlus;

/// When faults may begin, in seconds of load. All have ended some seconds later.
pub const FAULTS: Range<f64> = 2.0..12.0;
/// In seconds of load.
pub const SURGE: Range<u64> = 5..10;
const SMALL_SLOT_GAS: u64 = 50_000_000;
const LOAD_SECONDS: u64 = 30;
/// A finale adds this much load.
const FINALE_SECONDS: u64 = 12;
/// The time of a unit of work on a machine about as fast as a real one.
const WORK_NS: u64 = 200;

pub fn pick<T: Clone>(random: &mut Random, choices: &[T]) -> T {
    choices.choose(random).expect("there are choices").clone()
}

pub struct Scenario {
    pub params: Params,
    pub nodes: Vec<(NodeSpec, Hardware)>,
    pub log_tuning: Tuning,
    pub flow_tuning: flotilla_lanes::Tuning,
    pub has_archive: bool,
    /// Chain nodes archive their index this many slots at a time.
    pub index_slots: u64,
    /// In a third of the seeds, an operator moves and splits shards.
    pub operator: Option<Random>,
    pub workload: Workload,
    /// The role whose machines are slowed during the surge.
    pub bottleneck: Option<Role>,
    pub loses_names: bool,
    /// Divides the sizes from which nodes split bodies and overlap their work.
    pub shrinkage: usize,
    pub wake: Duration,
    pub counts_costs: bool,
    pub plot: Plot,
}

impl Scenario {
    pub fn draw(seed: u64) -> Self {
        Self::draw_with(seed, |drawn| drawn, |drawn| drawn)
    }

    /// The same, changed so that it meets this bug's condition.
    pub fn provoking(bug: Bug, seed: u64) -> Self {
        let (slowed, script): (_, Script) = match bug {
            Bug::K44 => (Role::Builder, &[]),
            Bug::N275 => (Role::Builder, &[(Kind::Pause, Target::LogLeader), (Kind::Pause, Target::Builder)]),
            // A blackout has no target.
            Bug::N436 => (Role::Verifier, &[(Kind::Blackout, Target::Builder)]),
        };
        let mut drawn = Self::draw_with(seed, |_| Some(slowed), |_| None).scripted(script);
        if bug == Bug::N436 {
            (drawn.params.slot_ms, drawn.params.slot_gas_limit) = (2_500, SMALL_SLOT_GAS);
        }
        drawn
    }

    /// The same, with a surge that overloads this role.
    pub fn overloading(role: Role, seed: u64) -> Self {
        Self::draw_with(seed, |_| Some(role), |drawn| drawn)
    }

    /// The same, with no fault, and with builders whose workers draft small frames side by side throughout a surge.
    pub fn overlapping(seed: u64) -> Self {
        let mut drawn = Self::draw_with(seed, |_| Some(Role::Builder), |_| None).scripted(&[]);
        for (node, hardware) in drawn.nodes.iter_mut().filter(|(node, _)| node.role == Role::Builder) {
            (node.threads, hardware.cores) = (4, 4);
        }
        drawn.params.slot_gas_limit = 100_000_000_000;
        Self { shrinkage: 1024, operator: None, ..drawn }
    }

    /// One slot of the main workload on a usual cluster, with no fault.
    pub fn calm(seed: u64) -> Self {
        let mut workload =
            Workload::parse(include_str!("../../../workloads/tidewater.toml")).expect("it is valid");
        let params = Params { chains: workload.chains, ..Params::default() };
        (workload.seed, workload.users) = (seed, 50_000);
        (workload.phases[0].rate, workload.phases[0].seconds) = (10_000.0, params.slot_ms as f64 / 1e3);
        let mut holders = specs(Role::Chain, 2);
        let shards = Vec::from_iter(params.all_chains().iter().flat_map(|chain| Shard::all(chain, 0)));
        holders.iter_mut().for_each(|holder| holder.shards = shards.clone());
        let others = [Role::Builder, Role::Verifier, Role::Gateway].map(|role| specs(role, 2)).concat();
        let hardware = Hardware {
            cores: 8,
            work_ns: WORK_NS,
            latency: Duration::from_micros(300),
            bytes_per_second: 1_000_000_000,
            sync: Duration::from_millis(1),
            clock_error_ms: 0,
        };
        let equip = |node: NodeSpec| {
            let rpc_port = node.rpc_port.map(|_| 8545);
            (
                NodeSpec { port: 9000, metrics_port: 9001, rpc_port, threads: 4, cache_mib: 256, ..node },
                hardware.clone(),
            )
        };
        Self {
            params,
            nodes: [specs(Role::Log, 5), holders, others].concat().into_iter().map(equip).collect(),
            log_tuning: Tuning { reserve_bytes: 1, ..Tuning::default() },
            flow_tuning: Default::default(),
            has_archive: true,
            index_slots: flotilla_chain::INDEX_SLOTS,
            operator: None,
            workload,
            bottleneck: None,
            loses_names: false,
            shrinkage: 1,
            wake: Duration::from_micros(50),
            counts_costs: true,
            plot: Plot {
                random: Random::seed_from_u64(seed),
                script: Some(&[]),
                changes: None,
                ambushes: None,
                finale: None,
            },
        }
    }

    /// The same, with nothing but this finale. Odd seeds are drawn again until they have five voters.
    pub fn ending_in(finale: Finale, seed: u64) -> Self {
        let draw = |turn: u64| Self::draw_with(seed ^ turn << 32, |_| None, |_| Some((finale, 0)));
        let has_five = |drawn: &Self| drawn.nodes.iter().filter(|(node, _)| node.voter).count() == 5;
        let drawn = (0..).map(draw).find(|drawn| seed.is_multiple_of(2) || has_five(drawn));
        Self { operator: None, ..drawn.expect("the draws never end").scripted(&[]) }
    }

    fn scripted(self, script: Script) -> Self {
        Self { plot: Plot { script: Some(script), changes: None, ambushes: None, ..self.plot }, ..self }
    }

    /// `bottleneck` and `finale` may replace those that were drawn.
    fn draw_with(
        seed: u64,
        bottleneck: impl FnOnce(Option<Role>) -> Option<Role>,
        finale: impl FnOnce(Option<(Finale, u64)>) -> Option<(Finale, u64)>,
    ) -> Self {
        let random = &mut Random::seed_from_u64(seed);
        let params = Params {
            chains: random.random_range(2..=4),
            slot_ms: pick(random, &[300, 600, 1_000, 2_500]),
            max_unfinal_slots: pick(random, &[12, 32, 32]),
            slot_gas_limit: pick(random, &[SMALL_SLOT_GAS, 100_000_000_000, 100_000_000_000]),
            rules: pick(random, &[Rules::V1, Rules::NEWEST, Rules::NEWEST, Rules::NEWEST]),
            ..Params::default()
        };
        let roles = [Role::Builder, Role::Gateway, Role::Verifier, Role::Chain];
        let bottleneck = bottleneck(random.random_bool(0.25).then(|| pick(random, &roles)));
        let latency = Duration::from_micros(pick(random, &[50, 300, 2_000]));
        let hardware = |cores, random: &mut Random| Hardware {
            cores,
            work_ns: WORK_NS * random.random_range(1..=4),
            latency,
            bytes_per_second: pick(random, &[10_000_000, 1_000_000_000]),
            sync: Duration::from_micros(pick(random, &[200, 2_000, 15_000])),
            clock_error_ms: random.random_range(-200..=200),
        };
        let equip = |node: NodeSpec| {
            let hardware = hardware(node.threads.max(2), random);
            (node, hardware)
        };
        let mut specs = nodes(&params, &mut Random::seed_from_u64(!seed));
        let mut operator = Random::seed_from_u64(seed.rotate_left(16) ^ 1);
        let index_slots = pick(&mut operator, &[2, 8, flotilla_chain::INDEX_SLOTS]);
        let has_operator = operator.random_ratio(1, 3);
        let drawn = (pick(&mut operator.clone(), &Finale::DRAWN), LOAD_SECONDS);
        let finale = finale((!has_operator && seed.is_multiple_of(2)).then_some(drawn));
        let operator = has_operator.then_some(operator);
        let seconds = finale.map_or(LOAD_SECONDS, |(_, at)| at.max(SURGE.start) + FINALE_SECONDS);
        let mut rare = Random::seed_from_u64(seed.rotate_left(8) ^ 2);
        if rare.random_bool(0.5) {
            spread_over_zones(&mut specs);
        }
        Self {
            loses_names: rare.random_bool(0.5),
            shrinkage: pick(&mut rare, &[1, 1, 64, 256, 1024]),
            index_slots,
            operator,
            nodes: specs.into_iter().map(equip).collect(),
            log_tuning: Tuning {
                segment_bytes: pick(random, &[8 << 10, 256 << 10, 64 << 20]),
                snapshot_entries: pick(random, &[16, 256, 4096]),
                reserve_bytes: 1,
            },
            flow_tuning: flow_tuning(&mut Random::seed_from_u64(seed.rotate_left(32))),
            has_archive: random.random_bool(0.5),
            workload: workload(seed, &params, seconds, bottleneck.is_some(), random),
            wake: Duration::from_micros(pick(random, &[5, 50, 500])),
            counts_costs: false,
            plot: Plot {
                random: random.clone(),
                script: None,
                changes: seed.is_multiple_of(3).then(|| Random::seed_from_u64(seed.rotate_left(48))),
                ambushes: Some(rare),
                finale,
            },
            bottleneck,
            params,
        }
    }
}

/// How slow a role's machines are made for a surge, so that it overloads them.
pub fn slow_work_ns(role: Role) -> u64 {
    WORK_NS
        * match role {
            Role::Gateway => 150,
            Role::Builder => 300,
            _ => 600,
        }
}

/// Half of the seeds have the defaults. The rest refuse sooner, so that a light load reaches those paths too.
fn flow_tuning(random: &mut Random) -> flotilla_lanes::Tuning {
    let mut tuning = flotilla_lanes::Tuning::default();
    if random.random_bool(0.5) {
        let mut shorten = |time: &mut Duration| *time = time.mul_f64(random.random_range(0.5..1.0));
        let flotilla_lanes::Tuning { calm, recovering, recovery, longest_wait, linger, standing, .. } =
            &mut tuning;
        [calm, recovering]
            .into_iter()
            .flat_map(|it| [&mut it.overload, &mut it.deadline])
            .for_each(&mut shorten);
        [recovery, longest_wait, linger, standing].into_iter().for_each(shorten);
        tuning.least_pace /= pick(random, &[1.0, 10.0]);
    }
    tuning
}

fn nodes(params: &Params, random: &mut Random) -> Vec<NodeSpec> {
    let (voters, others) = pick(random, &[(3, 0), (3, 0), (3, 1), (5, 0)]);
    let mut logs = specs(Role::Log, voters + others);
    logs[voters..].iter_mut().for_each(|node| node.voter = false);

    let mut holders = specs(Role::Chain, random.random_range(2..=3));
    let bits = random.random_range(0..=1);
    for (index, shard) in params.all_chains().iter().flat_map(|chain| Shard::all(chain, bits)).enumerate() {
        for holder in [index, index + 1].map(|copy| copy % holders.len()) {
            holders[holder].shards.push(shard);
        }
    }
    let [builders, verifiers] =
        [Role::Builder, Role::Verifier].map(|role| specs(role, pick(random, &[2, 2, 3])));
    let mut nodes = [logs, holders, builders, verifiers, specs(Role::Gateway, 2)].concat();
    for node in &mut nodes {
        (node.port, node.metrics_port, node.rpc_port) = (9000, 9001, node.rpc_port.map(|_| 8545));
        node.threads = pick(random, &[1, 2, 4]);
        node.cache_mib = pick(random, &[4, 16, 64]);
        node.blocks_mib = (node.role == Role::Chain).then(|| pick(random, &[0, 2048]));
    }
    // Half of the seeds have a third gateway, which only sends.
    let sending = NodeSpec { name: "gateway-2".into(), sends_only: true, ..nodes[nodes.len() - 1].clone() };
    nodes.extend(random.random_bool(0.5).then_some(sending));
    nodes
}

/// Each role's nodes take turns among three zones.
fn spread_over_zones(nodes: &mut [NodeSpec]) {
    for role in nodes.chunk_by_mut(|one, next| one.role == next.role) {
        role.iter_mut()
            .zip(["a", "b", "c"].iter().cycle())
            .for_each(|(node, zone)| node.zone = Some(zone.to_string()));
    }
}

fn workload(seed: u64, params: &Params, seconds: u64, has_surge: bool, random: &mut Random) -> Workload {
    // The generator starts each key at 0.
    let (chains, uses_keys) = (params.chains, seed % 3 == 2 && params.key_start() == KeyStart::Zero);
    let users = pick(random, &[40, 400, 2_000]);
    let mut text =
        format!("name = \"seed-{seed}\"\nseed = {}\nchains = {chains}\nusers = {users}\n", seed >> 1);
    let hot = "pool = { chain = 2 }, slippage_bps = 100";
    let kinds = [
        r#"kind = "transfer""#.to_owned(),
        r#"kind = "token_transfer""#.to_owned(),
        r#"kind = "deploy""#.to_owned(),
        r#"kind = "cross_arbitrage""#.to_owned(),
        r#"kind = "tangle", gas = 200000, pool = { chain = 1 }"#.to_owned(),
        format!(r#"kind = "swap", {hot}"#),
        format!(r#"kind = "cross_swap", span = [2, {chains}], {hot}, fail_share = 0.05"#),
        format!(
            r#"kind = "cross_payment", span = [2, {chains}], fail_share = 0.05, undeclared_share = 0.02"#
        ),
    ];
    let weights = [4, 4, 1, 2, 1, 4, 4, 4].map(|usual| usual * random.random_range(0..=2) + usual / 4);
    let total = f64::from(weights.iter().sum::<u32>());
    let entries = kinds.iter().zip(weights).filter(|(_, weight)| *weight > 0);
    // A few keys for each user, and many for one account's token payments.
    let keys = |kind: &str| match kind {
        _ if !uses_keys || kind.contains("deploy") || kind.contains("arbitrage") => "",
        r#"kind = "token_transfer""# => ", maker = true, keys = 64",
        _ => ", keys = 2",
    };
    let mix: String = entries
        .map(|(kind, weight)| format!("{{ {kind}{}, share = {} }},", keys(kind), f64::from(weight) / total))
        .collect();
    let rate = random.random_range(15..=60);
    let rates = [rate, if has_surge { 800 } else { rate * random.random_range(1..=4) }, rate];
    for (seconds, rate) in [SURGE.start, SURGE.end - SURGE.start, seconds - SURGE.end].into_iter().zip(rates)
    {
        text += &format!("[[phase]]\nseconds = {seconds}\nrate = {rate}\nmix = [{mix}]\n");
        text += "user_skew = 0.6\nrecipient_skew = 1.0\nchain_skew = 0.6\ncold_share = 0.05\n";
    }
    Workload::parse(&text).expect("a valid workload")
}
