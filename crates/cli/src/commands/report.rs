//! `flotilla report`: the figures of a history, which may be from several generators.

use crate::files;
use anyhow::Result;
use flotilla_load::{report::Report, run::Costs};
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
    publish(&Report::new(&history, &Costs::default())?, report.as_deref())
}

/// Prints the chart and the figures, the headline last.
pub fn publish(report: &Report, json: Option<&Path>) -> Result<()> {
    println!("{}\n{report}", report.chart());
    json.map_or(Ok(()), |path| files::write_json(path, report))
}
