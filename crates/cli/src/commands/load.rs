//! `flotilla load`: open-loop load on a running cluster, with the workload's faults.

use crate::{cluster_dir::ClusterDir, commands::report, files, local, operator::Operator};
use anyhow::{Context, Result, bail, ensure};
use flotilla_load::{
    Population, Traffic, Workload,
    faults::{self, LocalNode},
    report::Report,
    run::{Http, Options, Progress},
};
use indicatif::{ProgressBar, ProgressStyle};
use std::{
    path::PathBuf,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, UNIX_EPOCH},
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    workload: WorkloadArgs,
    /// The cluster's directory, which gives its gateways and users. Faults need it
    #[arg(long, value_name = "DIR", required_unless_present = "gateway")]
    dir: Option<PathBuf>,
    /// A gateway's base URL, instead of those in DIR. May be repeated
    #[arg(long, value_name = "URL", value_parser = crate::gateway_url::parse)]
    gateway: Vec<String>,
    /// Act as a load balancer too: check each gateway's /ready four times a second, and send around one that fails
    #[arg(long)]
    balanced: bool,
    /// Where the history goes [default: DIR/history, or ./history]
    #[arg(long, value_name = "FOLDER")]
    history: Option<PathBuf>,
    /// Also write the figures as JSON
    #[arg(long, value_name = "R.json")]
    report: Option<PathBuf>,
    /// Says that the cluster's pools are Uniswap's. DIR already tells
    #[arg(long, value_name = "NODE_MODULES")]
    uniswap: Option<PathBuf>,
    /// Sending threads [default: one for each 10,000 tx/s]
    #[arg(long, value_name = "N")]
    threads: Option<u32>,
    /// Send only share I of N, counted from 0. Generator 0 injects the faults
    #[arg(long, value_name = "I/N", value_parser = number_of, requires_all = ["start_at", "clock_error_ms"])]
    generator: Option<(u16, u16)>,
    /// When the first transaction is due. Give every generator the same
    #[arg(long, value_name = "UNIX_SECONDS")]
    start_at: Option<u32>,
    /// The most that the generators' clocks differ. Measure it: too little makes `check` report false violations
    #[arg(long, value_name = "MS", requires = "generator")]
    clock_error_ms: Option<u32>,
}

/// A workload file, and what to change in it.
#[derive(clap::Args)]
pub struct WorkloadArgs {
    /// A workload file, such as workloads/every-kind.toml
    #[arg(value_name = "W.toml")]
    pub file: PathBuf,
    /// Multiply rates and users
    #[arg(long, value_name = "F")]
    scale: Option<f64>,
    /// Offer this many transactions a second in the fastest phase, and scale the others with it
    #[arg(long, value_name = "TPS")]
    rate: Option<f64>,
    /// Stretch the phases, and the times at which faults begin, to this length
    #[arg(long, value_name = "S")]
    seconds: Option<f64>,
    /// Replace the file's seed
    #[arg(long, value_name = "N")]
    seed: Option<u64>,
    /// Leave out the file's faults
    #[arg(long)]
    no_faults: bool,
}

impl WorkloadArgs {
    pub fn read(&self) -> Result<Workload> {
        for (flag, value) in [("--scale", self.scale), ("--rate", self.rate), ("--seconds", self.seconds)] {
            ensure!(value.is_none_or(|value| value > 0.0 && value.is_finite()), "{flag} must be more than 0");
        }
        let mut workload = Workload::read(&self.file)?;
        self.scale.inspect(|factor| workload.scale(*factor));
        self.rate.inspect(|rate| workload.set_rate(*rate));
        self.seconds.inspect(|seconds| workload.set_seconds(*seconds));
        workload.seed = self.seed.unwrap_or(workload.seed);
        workload.faults.retain(|_| !self.no_faults);
        workload.validate().with_context(|| format!("{} with these flags", self.file.display()))?;
        Ok(workload)
    }
}

pub fn number_of(text: &str) -> Result<(u16, u16)> {
    let (number, of) = text.split_once('/').context("expected I/N, such as 0/4")?;
    Ok((number.parse()?, of.parse()?))
}

pub async fn run(args: Args) -> Result<()> {
    let interrupted = local::interrupted()?;
    let workload = args.workload.read()?;
    let (mut options, mut population) = match &args.dir {
        Some(dir) => target(&ClusterDir::new(dir)?)?,
        None => {
            (Options::new(Vec::new(), "history".into()), Population::of(&workload, args.uniswap.is_some()))
        }
    };
    ensure!(
        population.uniswap || args.uniswap.is_none(),
        "this cluster's pools are not Uniswap's; give --uniswap to `flotilla up` when it makes the cluster"
    );
    if !args.gateway.is_empty() {
        options.gateways = args.gateway;
    }
    if args.dir.is_none() {
        population.chain_ids = tokio::task::block_in_place(|| Http::chain_ids(&options.gateways))?;
    }
    if let Some((share, clock_error_ms)) = args.generator.zip(args.clock_error_ms) {
        (options.generator, options.generators) = share;
        options.clock_error = Duration::from_millis(clock_error_ms.into());
    }
    options.history = args.history.unwrap_or(options.history);
    options.threads = args.threads;
    options.is_balanced = args.balanced;
    options.start_at = args.start_at.map(|seconds| UNIX_EPOCH + Duration::from_secs(seconds.into()));
    eprintln!("recording the history in {}", options.history.display());
    tokio::select! {
        figures = send(workload, population, options) => report::publish(&figures?, args.report.as_deref()),
        () = interrupted => bail!("interrupted"),
    }
}

/// How to load the cluster in `dir`, and who its users are.
pub fn target(dir: &ClusterDir) -> Result<(Options, Population)> {
    #[derive(serde::Deserialize)]
    struct Manifest {
        nodes: Vec<LocalNode>,
    }

    let cluster = dir.cluster()?;
    let population =
        dir.population()?.context("this cluster has no users; make one with --workload or --users")?;
    let mut options = Options::new(cluster.gateway_urls(), dir.history());
    let Operator { cluster, net } = Operator::open(dir)?;
    let manifest = Some(dir.manifest()).filter(|path| path.exists());
    let mut local = manifest
        .map(|path| files::read_json::<Manifest>(&path))
        .transpose()?
        .map_or(Vec::new(), |all| all.nodes);
    local.iter_mut().for_each(|node| node.log = dir.log(&node.name));
    options.operator = Some(faults::Operator { cluster, net, local });
    Ok((options, population))
}

/// Sends the workload under a progress bar, and reports on this generator's share.
pub async fn send(workload: Workload, population: Population, options: Options) -> Result<Report> {
    let total = workload.transactions() / u64::from(options.generators.max(1));
    let own_history = flotilla_load::history::file_of(&options.history, options.generator);
    let traffic = tokio::task::spawn_blocking(|| Traffic::new(workload, population)).await?;
    let traffic = traffic
        .context("the workload does not fit the cluster; `flotilla up --workload` makes one that it does")?;

    let style = ProgressStyle::with_template("{bar:30} {human_pos}/{human_len} sent, {elapsed}  {wide_msg}")?;
    let (bar, progress) = (ProgressBar::new(total).with_style(style), Arc::new(Progress::default()));
    let show = async {
        loop {
            show(&bar, &progress);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let costs = tokio::select! {
        costs = flotilla_load::run::run(traffic, options, progress.clone()) => costs,
        never = show => never,
    };
    bar.finish_and_clear();
    let costs = costs?;
    files::write_json(&report::costs_file(&own_history), &costs)?;
    Ok(tokio::task::spawn_blocking(move || Report::new(&own_history, &costs)).await??)
}

fn show(bar: &ProgressBar, progress: &Progress) {
    for line in progress.news.lock().drain(..) {
        bar.suspend(|| eprintln!("{line}"));
    }
    let [receipts, finalized, refused, revoked] =
        [&progress.receipts, &progress.finalized, &progress.refused, &progress.revoked]
            .map(|count| count.load(Relaxed));
    bar.set_position(progress.sent.load(Relaxed));
    bar.set_message(format!("{receipts} receipts, {finalized} final, {refused} refused, {revoked} revoked"));
}
