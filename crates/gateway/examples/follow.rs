//! Measures what it costs a gateway to follow the network, with no clients: how fast it can go, the CPU of each
//! kind of thread, and its memory.
//!
//! `cargo run --release -p flotilla-gateway --example follow -- WORKLOAD NODE_MODULES [TX_A_SLOT] [TX_A_FRAME]`
//!
//! One slot of the workload is executed, and its frames are published again in every slot. So the index is as
//! large as a real one, but the view meets no new key after the first slot.

use alloy_primitives::Address;
use flotilla_load::offline::Offline;
use flotilla_net::{
    Router,
    testing::{TestCluster, spec},
};
use flotilla_protocol::{
    Chain, EncodedPart, Event, Frame, FrameHeader, Key, Lease, Params, Part, PartInfo, RecordHeader, Shard,
    Slot, StateReader, Tip, cluster::Role, rpc::shard::Progress,
};
use futures::{StreamExt, stream};
use std::{
    collections::{BTreeMap, HashSet},
    error::Error,
    fs,
    path::Path,
    sync::Arc,
    time::Instant,
};
use tokio::sync::mpsc;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const USERS: u32 = 500_000;
const SLOTS: Slot = 32;
const SLOTS_A_LINE: Slot = 8;
const THREADS: usize = 8;
const CACHE_MIB: u64 = 768;

type Result<T> = std::result::Result<T, Box<dyn Error>>;
type Body = (Vec<PartInfo>, Vec<EncodedPart>);

struct Executed {
    params: Params,
    frames: Vec<Body>,
    /// The last sender, and its nonce at the end.
    sample: (Chain, Address, u64),
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, -1);
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [workload, modules, sizes @ ..] = &arguments[..] else {
        return Err("usage: WORKLOAD NODE_MODULES [TX_A_SLOT] [TX_A_FRAME]".into());
    };
    let size = |nth: usize, default| sizes.get(nth).map_or(Ok(default), |size| size.parse::<usize>());
    let (in_slot, in_frame) = (size(0, 250_000)?, size(1, 500)?);
    let Executed { params, frames, sample } = execute(workload, modules, in_slot / in_frame, in_frame)?;

    let cluster = cluster(&params);
    let port = cluster.node("gateway").spec.rpc_port.ok_or("a gateway has a port")?;
    let (feed, mut events) = mpsc::channel(1);
    let events = stream::poll_fn(move |context| events.poll_recv(context));
    let gateway = flotilla_gateway::run_on(cluster.node("gateway"), stream::iter(1..).zip(events).boxed());
    let publish = async {
        let base = Arc::new(RecordHeader::genesis(&params));
        let mut tip = Tip::open(base.child(0, 1), params.chains);
        feed.send(Event::Start { base, open: tip.env().clone() }).await?;
        feed.send(Event::CaughtUp { lease: Lease::default(), redo: None, redo_cursor: 0 }).await?;
        let mut last = (Instant::now(), cpu_by_thread()?);
        for slot in 1..=SLOTS {
            for event in events_of_slot(&mut tip, &frames)? {
                feed.send(event).await?;
            }
            if slot.is_multiple_of(SLOTS_A_LINE) {
                let now = (Instant::now(), cpu_by_thread()?);
                report(slot, in_slot as f64 * SLOTS_A_LINE as f64, &last, &now)?;
                last = now;
            }
        }
        Ok(tokio::task::spawn_blocking(move || check(port, sample).map_err(|error| error.to_string()))
            .await??)
    };
    tokio::select! {
        stopped = gateway => Ok(stopped?),
        done = publish => done,
    }
}

/// A gateway, a log that never answers, and a chain node that claims to have stored every final slot.
fn cluster(params: &Params) -> TestCluster {
    let (mut gateway, log, mut chain) =
        (spec("gateway", Role::Gateway), spec("log", Role::Log), spec("chain", Role::Chain));
    (gateway.threads, gateway.cache_mib) = (THREADS, CACHE_MIB);
    chain.shards = params.all_chains().iter().flat_map(|chain| Shard::all(chain, 0)).collect();
    let cluster = TestCluster::new(params.clone(), vec![gateway, log, chain]);
    let (chain, router) = (cluster.node("chain"), Router::new().route(async |_: Progress| Ok(Slot::MAX)));
    tokio::spawn(async move { chain.serve(router).await });
    cluster
}

fn execute(workload: &str, modules: &str, frames: usize, in_frame: usize) -> Result<Executed> {
    let mut offline = Offline::new(Path::new(workload), Path::new(modules), USERS)?;
    let (mut listed, mut bodies, mut sender) = (HashSet::new(), Vec::new(), None);
    for frame in 0..frames as u32 {
        let mut batch = offline.execute(in_frame)?;
        sender =
            batch.transactions.last().map(|last| (last.transaction.home, last.transaction.signer)).or(sender);
        for (chain, changes) in &mut batch.changes {
            changes.reads.retain(|key| listed.insert((*chain, *key)));
        }
        bodies.push(batch.into_parts(frame).iter().map(Part::encode).unzip());
    }
    let Offline { params, state, .. } = offline;
    let (home, signer) = sender.ok_or("the slot is empty")?;
    let nonce = state.get(home, &Key::Account(signer)).unwrap_or_default().as_account().nonce;
    Ok(Executed { params, frames: bodies, sample: (home, signer, nonce) })
}

/// Each frame has a copy of its body, as one from the network would.
fn events_of_slot(tip: &mut Tip, frames: &[Body]) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for (parts, body) in frames {
        let header = FrameHeader { epoch: 1, position: tip.position(), redo_cursor: 0, parts: parts.clone() };
        tip.extend(&header)?;
        let body = body.iter().map(|part| EncodedPart(part.0.to_vec().into())).collect();
        events.push(Event::Frame(Arc::new(Frame { header, body })));
    }
    let record = Arc::new(tip.seal(1));
    let finalized = record.slot().checked_sub(4).map(|slot| Event::Final { slot });
    events.push(Event::Sealed { record, next: tip.env().clone() });
    events.extend(finalized);
    Ok(events)
}

/// Nanoseconds on a CPU, by the name of the thread. The main one, which publishes, is left out.
fn cpu_by_thread() -> Result<BTreeMap<String, f64>> {
    let mut cpu = BTreeMap::new();
    for task in fs::read_dir("/proc/self/task")?.skip(1) {
        let read = |file| fs::read_to_string(task.as_ref().ok()?.path().join(file)).ok();
        let Some((name, times)) = read("comm").zip(read("schedstat")) else { continue };
        *cpu.entry(name.trim().to_owned()).or_default() +=
            times.split(' ').next().unwrap_or("").parse::<f64>()?;
    }
    Ok(cpu)
}

type Sample = (Instant, BTreeMap<String, f64>);

fn report(slot: Slot, transactions: f64, before: &Sample, after: &Sample) -> Result<()> {
    let status = fs::read_to_string("/proc/self/status")?;
    let memory = status.lines().find_map(|line| line.strip_prefix("VmRSS:")).unwrap_or("").trim();
    print!("slot {slot:2}: {:7.0} tx/s, {memory}, us/tx:", transactions / (after.0 - before.0).as_secs_f64());
    let mut total = 0.0;
    for (name, nanos) in &after.1 {
        let micros = (nanos - before.1.get(name).unwrap_or(&0.0)) / 1e3 / transactions;
        total += micros;
        print!(" {name} {micros:.2},");
    }
    println!(" all {total:.2}");
    Ok(())
}

/// A read at a final slot is the one kind that does not ask the log.
fn check(port: u16, (home, signer, nonce): (Chain, Address, u64)) -> Result<()> {
    let params = (signer, format!("{:#x}", SLOTS - 5));
    let call = serde_json::json!({"id": 1, "method": "eth_getTransactionCount", "params": params});
    let mut reply = ureq::post(format!("http://127.0.0.1:{port}/chain/{home}")).send(call.to_string())?;
    let reply: serde_json::Value = serde_json::from_str(&reply.body_mut().read_to_string()?)?;
    assert_eq!(reply["result"], format!("{nonce:#x}"), "{reply}");
    Ok(())
}
