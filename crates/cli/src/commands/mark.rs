//! `flotilla mark`: tells a history of faults that `load` did not inject, such as a power cut.

use crate::files;
use anyhow::{Context, Result, ensure};
use flotilla_load::history::{self, FaultNote, Item, Micros, Writer};
use serde::Deserialize;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder with generator 0's .history file, once its load has ended
    history: PathBuf,
    /// A TOML file with a [[fault]] table for each: kind, target, node, and the Unix times start, applied and undone
    faults: PathBuf,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct FaultFile {
    fault: Vec<OutsideFault>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct OutsideFault {
    /// Any name. A `reorg` explains revoked receipts.
    kind: String,
    /// As in a workload file. `check` expects a takeover after a fault on the `builder`.
    #[serde(default)]
    target: String,
    #[serde(default)]
    node: String,
    /// The fault took effect between these two times.
    start: f64,
    applied: f64,
    undone: Option<f64>,
}

pub fn run(Args { history, faults }: Args) -> Result<()> {
    let listed = files::read_toml::<FaultFile>(&faults)?.fault;
    let (writer, header) = Writer::reopen(&history::file_of(&history, 0))?;
    let notes = listed.into_iter().map(|fault| fault.note(header.origin_unix_us).map(Item::Fault));
    let notes: Vec<_> = notes.collect::<Result<_>>().with_context(|| faults.display().to_string())?;
    writer.write(&notes)?;
    println!("marked {} faults", notes.len());
    Ok(())
}

impl OutsideFault {
    fn note(self, origin_unix_us: Micros) -> Result<FaultNote> {
        let Self { kind, target, node, start, applied, undone } = self;
        let since_origin = |seconds: f64| {
            let since = ((seconds * 1e6) as Micros).checked_sub(origin_unix_us);
            since.with_context(|| format!("the time {seconds} is before the load began"))
        };
        ensure!(
            start <= applied && undone.is_none_or(|undone| applied <= undone),
            "the {kind} at {start}: `start`, `applied` and `undone` must be in that order"
        );
        Ok(FaultNote {
            start: since_origin(start)?,
            applied: since_origin(applied)?,
            undone: undone.map(since_origin).transpose()?,
            reorgs: kind == "reorg",
            kind,
            target,
            node,
        })
    }
}
