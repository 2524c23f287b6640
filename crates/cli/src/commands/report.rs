//! `flotilla report`: the figures of a history, which may be from several generators.

use crate::files;
use anyhow::Result;
use flotilla_load::{history, report::Report, run::Costs};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// A folder with each generator's .history file
    history: PathBuf,
    /// Also write the figures as JSON
    #[arg(long, value_name = "R.json")]
    report: Option<PathBuf>,
}

pub fn run(Args { history, report }: Args) -> Result<()> {
    publish(&Report::new(&history, &read_costs(&history)?)?, report.as_deref())
}

/// Where `load` leaves the costs that it measured while it wrote this history file.
pub fn costs_file(history_file: &Path) -> PathBuf {
    history_file.with_extension("costs.json")
}

/// Generator 0 measures the cluster, so only the generators' own CPU adds up.
fn read_costs(history: &Path) -> Result<Costs> {
    let paths = history::files(history)?.into_iter().map(|file| costs_file(&file));
    let each: Vec<Costs> =
        paths.filter(|path| path.exists()).map(|path| files::read_json(&path)).collect::<Result<_>>()?;
    let mut costs = each.iter().max_by_key(|costs| costs.cpu.len()).cloned().unwrap_or_default();
    if let Some(load) = costs.cpu.get_mut("load") {
        *load = each.iter().filter_map(|costs| costs.cpu.get("load")).sum();
    }
    Ok(costs)
}

/// Prints the chart and the figures, the headline last.
pub fn publish(report: &Report, json: Option<&Path>) -> Result<()> {
    println!("{}\n{report}", report.chart());
    json.map_or(Ok(()), |path| files::write_json(path, report))
}
