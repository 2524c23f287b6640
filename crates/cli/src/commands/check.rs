//! `flotilla check`: judges a client history, and the final records, against the promises.

use super::load::number_of;
use crate::{cluster_dir::ClusterDir, files, imported, operator::Operator};
use anyhow::{Context, Result, ensure};
use flotilla_check::{ColdFormula, Evidence, Findings, Gateways, Method, RecordReader, Share};
use flotilla_import::InMemory;
use flotilla_load::population::PopulationState;
use flotilla_protocol::{
    Chain, Key, Value,
    genesis::{Genesis, GenesisState},
};
use indicatif::{ProgressBar, ProgressStyle};
use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::runtime::Handle;

/// About 8 GB of memory.
const DEFAULT_MAX_COLD_KEYS: u64 = 100_000_000;
/// How often progress is written where there is no terminal to draw it on.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// What `flotilla load` recorded: a directory or one file [default: DIR/history]
    history: Option<PathBuf>,
    /// Check the final records alone, with no history
    #[arg(long, conflicts_with = "history")]
    records_only: bool,
    #[command(flatten)]
    dir: ClusterDir,
    /// Fetch the records from this gateway instead of those in the config. May be repeated
    #[arg(long, value_name = "URL", value_parser = crate::gateway_url::parse)]
    gateway: Vec<String>,
    /// Read the records from the log nodes, and only hashes and roots from gateways. Large slots need this
    #[arg(long)]
    from_log: bool,
    /// Keep up with the cluster until PATH exists, and only then finish and read the history
    #[arg(long, value_name = "PATH")]
    follow_until: Option<PathBuf>,
    /// Do share I of N of the replay, counted from 0. The share that has the history adds the others'
    /// reports, which must be beside it as share-I.json
    #[arg(long, value_name = "I/N", value_parser = share, default_value = "0/1")]
    share: Share,
    /// With more cold keys than this in genesis, look them up by formula and skip the state roots. More imported keys than this are refused
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_COLD_KEYS)]
    max_cold_keys: u64,
    /// Also write the findings here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

fn share(text: &str) -> Result<Share> {
    let (number, of) = number_of(text)?;
    Share::new(number, of).context("shares are numbered from 0")
}

pub async fn run(args: Args) -> Result<()> {
    let report = args.report.clone();
    let findings = args.judge().await?;
    println!("{findings}");
    report.iter().try_for_each(|path| files::write_json(path, &findings))?;
    Ok(findings.verdict()?)
}

/// Judges the newest load on a cluster that is still running, and shows its progress.
pub async fn judge(dir: &ClusterDir) -> Result<Findings> {
    let args = Args {
        history: None,
        records_only: false,
        dir: dir.clone(),
        gateway: Vec::new(),
        from_log: false,
        follow_until: None,
        share: Share::WHOLE,
        max_cold_keys: DEFAULT_MAX_COLD_KEYS,
        report: None,
    };
    args.judge().await
}

impl Args {
    async fn judge(self) -> Result<Findings> {
        let reader = self.from_log.then(|| self.log_reader()).transpose()?;
        tokio::task::spawn_blocking(move || self.check(reader)).await?
    }

    fn log_reader(&self) -> Result<RecordReader> {
        let (operator, runtime) = (Operator::open(&self.dir)?, Handle::current());
        let (log, chains) = (operator.log(), operator.cluster.params.all_chains());
        Ok(Box::new(move |slot, hash| {
            runtime.block_on(log.read_record(slot, hash, chains)).map_err(|error| error.to_string())
        }))
    }

    fn check(&self, reader: Option<RecordReader>) -> Result<Findings> {
        let cluster = self.dir.cluster()?;
        let (genesis, cold) = self.genesis()?;
        let urls = if self.gateway.is_empty() { cluster.gateway_urls() } else { self.gateway.clone() };
        let history = self.history.clone().unwrap_or_else(|| self.dir.history());
        ensure!(
            self.records_only || self.follow_until.is_some() || history.exists(),
            "there is no history at {}; `flotilla load` records one, and --records-only needs none",
            history.display()
        );
        let (history, source) = (
            (!self.records_only).then_some(&*history),
            &Gateways::new(&urls, reader).numbered_from(cluster.params.first_block),
        );
        let evidence = Evidence {
            history,
            params: &cluster.params,
            nodes: &cluster.nodes,
            genesis: &*genesis,
            cold,
            source,
        };
        let follows = &|| self.follow_until.as_ref().is_some_and(|path| !path.exists());
        let method = Method { share: self.share, follows, ..Method::default() };

        let style = ProgressStyle::with_template("{bar:30} {pos}/{len} slots replayed, {elapsed}")?;
        let (bar, mut logged) = (ProgressBar::new(0).with_style(style), Instant::now());
        bar.enable_steady_tick(Duration::from_millis(500));
        let findings = flotilla_check::check(&evidence, &method, &mut |slot, last| {
            bar.set_length(last);
            bar.set_position(slot);
            if bar.is_hidden() && logged.elapsed() >= LOG_INTERVAL {
                logged = Instant::now();
                eprintln!("{slot}/{last} slots replayed after {:.0?}", bar.elapsed());
            }
        });
        bar.finish_and_clear();
        Ok(findings?)
    }

    /// The genesis state to hold in memory, and the formula for any that is left out.
    fn genesis(&self) -> Result<(Arc<dyn GenesisState>, Option<ColdFormula>)> {
        let (genesis, population) = (self.dir.genesis()?, self.dir.population()?);
        let imported = (!genesis.imported.is_empty()).then(|| self.imported(&genesis)).transpose()?;
        let (state, filler): (Arc<dyn GenesisState>, _) = match population {
            Some(population) if population.cold_keys * u64::from(population.chains) > self.max_cold_keys => {
                let state = Arc::new(WithoutCold(population.state(genesis)));
                (state.clone(), Some(state))
            }
            population => (imported::listed_state(genesis, population).into(), None),
        };
        if imported.is_none() && filler.is_none() {
            return Ok((state, None));
        }
        let cold = move |chain, key: &Key| {
            let filled = filler.as_ref().and_then(|filler| filler.0.filler_value(chain, key));
            filled.or_else(|| imported.as_ref()?.get(chain, key)).unwrap_or_default()
        };
        Ok((state, Some(Arc::new(cold))))
    }

    fn imported(&self, genesis: &Genesis) -> Result<InMemory> {
        let state = imported::with_imports(genesis.clone(), None, imported::store_of(&self.dir.cluster()?)?)?;
        let keys = state.imported_keys();
        ensure!(
            keys <= self.max_cold_keys,
            "the check holds imported state in memory, at about 80 bytes a key: raise --max-cold-keys to {keys} if that fits"
        );
        Ok(state.into_memory()?)
    }
}

struct WithoutCold(PopulationState);

impl GenesisState for WithoutCold {
    fn chunks(&self, _: Chain) -> usize {
        self.0.first_filler_chunk()
    }

    fn produce(&self, chain: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
        self.0.produce(chain, chunk, sink);
    }
}
