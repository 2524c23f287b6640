//! Open-loop load over the public JSON-RPC.
//!
//! Each lane of the traffic has a thread, with one WebSocket to each gateway. It sends every transaction when
//! it is due, whatever became of the earlier ones. Other threads watch finality and sample reads.

mod attempts;
mod balancer;
mod costs;
mod gateways;
mod lane;
mod link;
mod prepare;
mod probes;
mod readers;
mod reads;
mod receipts;
mod resends;
mod scrape;
mod session;
mod shared;
mod watch;
mod wire;

pub(crate) mod http;

pub use costs::{Costs, Effort, Sent};
pub use http::{Http, RpcFailure};
pub use shared::Progress;
pub(crate) use shared::Shared;
pub(crate) use wire::{Answered, ReplyError, WireReceipt, refusal_or_doubt};

use crate::{
    Traffic,
    faults::{FaultError, Injector, Operator},
    history::{Header, HistoryError, Item, Writer},
    population::MAX_GENERATORS,
};
use futures::future::{OptionFuture, try_join_all};
use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, SystemTime},
};
use tokio::task::{JoinHandle, spawn_blocking};

/// How many transactions a second one thread is given by default.
const RATE_PER_THREAD: f64 = 10_000.0;
/// Time for the lanes to connect before the first transaction is due.
const LEAD_TIME: Duration = Duration::from_millis(500);

pub struct Options {
    /// Base URLs, such as `http://127.0.0.1:8545`.
    pub gateways: Vec<String>,
    /// Whether sends avoid a gateway whose `/ready` fails, as they do behind a load balancer. It spares them a slow
    /// gateway (journal/standing-aside.md). It is off by default so that tests send to faulty gateways too.
    pub is_balanced: bool,
    /// The directory in which the history is written.
    pub history: PathBuf,
    /// This process sends the share of generator number `generator` of `generators`. Number 0 injects the faults.
    pub generator: u16,
    pub generators: u16,
    pub threads: Option<u32>,
    /// When the first transaction is due. Several generators must agree on it.
    pub start_at: Option<SystemTime>,
    pub clock_error: Duration,
    /// How long after the last send to wait for outcomes and finality.
    pub patience: Duration,
    /// Needed for faults, and for the nodes' costs.
    pub operator: Option<Operator>,
}

#[derive(Debug, thiserror::Error)]
pub enum RunError {
    #[error("{0}")]
    Options(String),
    #[error("the cluster's genesis {0}; give --dir, or make the cluster with the same --workload")]
    Genesis(&'static str),
    #[error("cannot prepare the load: {0}")]
    Gateway(#[from] RpcFailure),
    #[error("cannot write the history: {0}")]
    History(#[from] HistoryError),
    #[error(transparent)]
    Fault(#[from] FaultError),
    #[error("cannot start a lane: {0}")]
    Runtime(#[from] std::io::Error),
}

impl Options {
    /// One generator that sends the whole workload, starting at once.
    pub fn new(gateways: Vec<String>, history: PathBuf) -> Self {
        let (start_at, clock_error, patience) = (None, Duration::ZERO, Duration::from_secs(90));
        Self {
            gateways,
            is_balanced: false,
            history,
            generator: 0,
            generators: 1,
            threads: None,
            start_at,
            clock_error,
            patience,
            operator: None,
        }
    }

    fn validate(&self) -> Result<(), RunError> {
        let mistake =
            if self.gateways.is_empty() || self.gateways.iter().any(|url| !url.starts_with("http://")) {
                "gateways must be given as http:// URLs".to_owned()
            } else if self.generator >= self.generators || self.generators > MAX_GENERATORS {
                format!("generators are numbered from 0, and there are at most {MAX_GENERATORS}")
            } else if self.generators > 1 && self.start_at.is_none() {
                "several generators need a common start time".to_owned()
            } else {
                return Ok(());
            };
        Err(RunError::Options(mistake))
    }

    /// Lane `generator + generators * n` has only users of this generator, whatever the others' thread counts.
    fn lanes(&self, traffic: &Traffic) -> Vec<(u32, u32)> {
        let (generator, generators) = (u32::from(self.generator), u32::from(self.generators));
        let rate = traffic.workload.peak_rate() / f64::from(generators);
        let threads = self.threads.unwrap_or((rate / RATE_PER_THREAD).ceil() as u32).clamp(1, 256);
        (0..threads).map(|thread| (generator + generators * thread, generators * threads)).collect()
    }
}

/// Sends the workload, injects its faults, and returns once every receipt is final or patience has run out.
/// Dropping the future stops the load.
pub async fn run(
    traffic: Arc<Traffic>,
    options: Options,
    progress: Arc<Progress>,
) -> Result<Costs, RunError> {
    options.validate()?;
    let faults = if options.generator == 0 { crate::faults::expand(&traffic.workload) } else { Vec::new() };
    Operator::check_can_inject(options.operator.as_ref(), &faults)?;
    if let Some(operator) = options.operator.as_ref().filter(|_| options.generator == 0) {
        operator.prioritise(&traffic.workload).await?;
    }
    let readers = readers::Share::new(&traffic.workload.readers, &options)?;

    let (urls, places, for_lanes) = (options.gateways.clone(), options.lanes(&traffic), traffic.clone());
    let generator = options.generator;
    let (first_slot, lanes) = blocking(move || {
        let (http, status) = Http::first_answering(&urls)?;
        prepare::check_genesis(&for_lanes, &http)?;
        Ok::<_, RunError>((status.sealed_slot + 1, prepare::lanes(&for_lanes, &places, generator, &http)?))
    })
    .await?;

    let origin = options.start_at.unwrap_or_else(|| SystemTime::now() + LEAD_TIME + readers.lead_time());
    let lead = origin.duration_since(SystemTime::now());
    let lead =
        lead.map_err(|late| RunError::Options(format!("the start time passed {:.1?} ago", late.duration())))?;
    let header = Header {
        workload: traffic.workload.name.clone(),
        origin_unix_us: origin.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64,
        clock_error_us: options.clock_error.as_micros() as u64,
        generator: options.generator,
        generators: options.generators,
        gateways: options.gateways,
        first_slot,
        duration_us: traffic.workload.duration(),
    };
    let history = Writer::create(&options.history, &header)?;
    let shared = Arc::new(Shared::new(traffic, header, history, lead, options.patience, progress));
    let _stop_on_drop = shared.stop_on_drop();

    let lanes = try_join_all(lanes.into_iter().enumerate().map(|(thread, lane)| {
        let shared = shared.clone();
        blocking(move || lane::drive(shared, lane, thread == 0))
    }));
    let observers = try_join_all(shared.gateway_ids().flat_map(|gateway| {
        [watch::watch, reads::sample, resends::sample].map(|observe| {
            let shared = shared.clone();
            blocking(move || observe(&shared, gateway))
        })
    }));
    for gateway in shared.gateway_ids().filter(|_| options.is_balanced) {
        let shared = shared.clone();
        spawn_blocking(move || balancer::check(&shared, gateway));
    }
    let operator = options.operator.as_ref();
    let injector = operator.filter(|_| !faults.is_empty()).map(|operator| Injector::new(operator, &shared));
    let load = async {
        let inject = async {
            if let Some(injector) = &injector {
                injector.inject(&faults).await?;
            }
            shared.faults_are_over();
            Ok(())
        };
        let outcome = tokio::select! {
            outcome = async { tokio::try_join!(lanes, inject) } => outcome,
            Some(Err(error)) = OptionFuture::from(injector.as_ref().map(Injector::time_redos)) => Err(error.into()),
        };
        shared.stop();
        outcome
    };
    let measure = async { Ok(costs::measure(operator, &shared).await) };
    let (_, _, (), costs) =
        tokio::try_join!(load, async { Ok(observers.await?) }, readers.read(&shared), measure)?;
    shared.history.write(&[Item::End { at: shared.now() }])?;
    Ok(costs)
}

/// Starts `work` on a thread at once.
pub(crate) fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> impl Future<Output = T> {
    joined(spawn_blocking(work))
}

async fn joined<T>(task: JoinHandle<T>) -> T {
    task.await.unwrap_or_else(|error| std::panic::resume_unwind(error.into_panic()))
}

#[cfg(test)]
mod tests;
