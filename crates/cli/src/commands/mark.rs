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
    /// Any name. A `reorg` or a `vouch` explains revoked receipts.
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
            reorgs: matches!(kind.as_str(), "reorg" | "vouch"),
            kind,
            target,
            node,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_load::history::{Header, Reader};

    #[test]
    fn faults_move_to_the_historys_clock_and_a_bad_file_adds_none() {
        let dir = tempfile::tempdir().unwrap();
        let header = Header {
            workload: "test".into(),
            origin_unix_us: 1_000_000_000,
            clock_error_us: 0,
            generator: 0,
            generators: 1,
            gateways: Vec::new(),
            first_slot: 1,
            duration_us: 60_000_000,
        };
        Writer::create(dir.path(), &header).unwrap();
        let mark = |text: &str| {
            let faults = dir.path().join("faults.toml");
            files::write(&faults, text).unwrap();
            run(Args { history: dir.path().into(), faults }).map_err(|error| format!("{error:#}"))
        };
        let cut = "[[fault]]\nkind = 'power_loss'\nstart = 1002.5\napplied = 1003\n";

        let early = cut.replace("1002.5", "999");
        assert!(mark(&(cut.to_owned() + &early)).unwrap_err().contains("before the load began"));
        assert!(mark(&cut.replace("1003", "1001")).unwrap_err().contains("in that order"));
        mark(cut).unwrap();

        let items = Reader::open(&history::file_of(dir.path(), 0)).unwrap().items().unwrap();
        assert!(matches!(
            items[..],
            [Item::Fault(FaultNote { start: 2_500_000, applied: 3_000_000, reorgs: false, .. })]
        ));
    }
}
