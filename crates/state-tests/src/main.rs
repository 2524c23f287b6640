use clap::Parser;
use flotilla_machine::{Machine, SpecId};
use rayon::prelude::*;
use state_tests::{LoadError, Verdict, find_files, load};
use std::{
    collections::BTreeMap,
    path::{Path, PathBuf},
    process::ExitCode,
};

/// Runs the Cancun cases of Ethereum's state tests through the combined machine.
#[derive(Parser)]
struct Args {
    /// Searched for JSON files, at any depth.
    folder: PathBuf,
}

fn main() -> ExitCode {
    let folder = Args::parse().folder;
    match run_all(&folder) {
        Ok(verdicts) if !verdicts.is_empty() => return report(verdicts),
        Ok(_) => eprintln!("error: {} has no Cancun cases", folder.display()),
        Err(error) => eprintln!("error: {error}"),
    }
    ExitCode::FAILURE
}

fn run_all(folder: &Path) -> Result<Vec<(String, Verdict)>, LoadError> {
    let run_file = |machine: &mut Machine, path: PathBuf| match load(&path) {
        Ok(cases) => cases
            .iter()
            .map(|case| (format!("{}: {}", path.display(), case.name), case.run(machine)))
            .collect(),
        Err(error) => vec![(path.display().to_string(), Verdict::Failed(error.to_string()))],
    };
    Ok(find_files(folder)?
        .into_par_iter()
        .map_init(|| Machine::at_fork(SpecId::CANCUN), run_file)
        .flatten()
        .collect())
}

fn report(verdicts: Vec<(String, Verdict)>) -> ExitCode {
    let (mut passed, mut failed, mut excluded) = (0, 0, BTreeMap::new());
    for (name, verdict) in verdicts {
        match verdict {
            Verdict::Passed => passed += 1,
            Verdict::Excluded(kind) => *excluded.entry(kind).or_insert(0) += 1,
            Verdict::Failed(reason) => {
                failed += 1;
                println!("FAILED {name}: {reason}");
            }
        }
    }
    for (kind, count) in excluded {
        println!("{count} excluded: {kind}");
    }
    println!("{passed} passed, {failed} failed");
    if failed == 0 { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
