//! `flotilla check`: judges a client history, and the final records, against the promises.

use crate::{cluster_dir::ClusterDir, files};
use anyhow::{Result, ensure};
use flotilla_check::{ColdFormula, Evidence, Findings, Gateways};
use flotilla_load::population::PopulationState;
use flotilla_protocol::{Chain, Key, Value, genesis::GenesisState};
use indicatif::{ProgressBar, ProgressStyle};
use std::{path::PathBuf, sync::Arc, time::Duration};

/// About 8 GB of memory.
const DEFAULT_MAX_COLD_KEYS: u64 = 100_000_000;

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
    #[arg(long, value_name = "URL")]
    gateway: Vec<String>,
    /// With more cold keys than this in genesis, look them up by formula and skip the state roots
    #[arg(long, value_name = "N", default_value_t = DEFAULT_MAX_COLD_KEYS)]
    max_cold_keys: u64,
    /// Also write the findings here, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let findings = args.judge()?;
    println!("{findings}");
    args.report.iter().try_for_each(|path| files::write_json(path, &findings))?;
    ensure!(findings.violations() == 0, "a promise was broken");
    Ok(())
}

/// Judges the newest load on a cluster that is still running. It blocks, and shows its progress.
pub fn judge(dir: &ClusterDir) -> Result<Findings> {
    let (dir, max_cold_keys) = (dir.clone(), DEFAULT_MAX_COLD_KEYS);
    Args { history: None, records_only: false, dir, gateway: Vec::new(), max_cold_keys, report: None }.judge()
}

impl Args {
    fn judge(&self) -> Result<Findings> {
        let cluster = self.dir.cluster()?;
        let (genesis, cold) = self.genesis()?;
        let urls = if self.gateway.is_empty() { cluster.gateway_urls() } else { self.gateway.clone() };
        let history = self.history.clone().unwrap_or_else(|| self.dir.history());
        ensure!(
            self.records_only || history.exists(),
            "there is no history at {}; `flotilla load` records one, and --records-only needs none",
            history.display()
        );
        let (history, source) = ((!self.records_only).then_some(&*history), &Gateways::new(&urls));
        let evidence = Evidence { history, params: &cluster.params, genesis: &*genesis, cold, source };

        let style = ProgressStyle::with_template("{bar:30} {pos}/{len} slots replayed, {elapsed}")?;
        let bar = ProgressBar::new(0).with_style(style);
        bar.enable_steady_tick(Duration::from_millis(500));
        let findings = flotilla_check::check(&evidence, &mut |slot, last| {
            bar.set_length(last);
            bar.set_position(slot);
        });
        bar.finish_and_clear();
        Ok(findings?)
    }

    /// The genesis state to hold in memory, and the formula for any that is left out.
    fn genesis(&self) -> Result<(Arc<dyn GenesisState>, Option<ColdFormula>)> {
        match self.dir.population()? {
            Some(population) if population.cold_keys * u64::from(population.chains) > self.max_cold_keys => {
                let state = Arc::new(WithoutCold(population.state(self.dir.genesis()?)));
                let whole = state.clone();
                let cold = move |chain, key: &Key| whole.0.filler_value(chain, key).unwrap_or_default();
                Ok((state, Some(Arc::new(cold))))
            }
            _ => Ok((self.dir.genesis_state()?, None)),
        }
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
