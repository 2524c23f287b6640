//! An export on disk: `record.bin`, `roots.json` and `witness/<chain>.bin`.

use crate::files;
use anyhow::{Context, Result};
use flotilla_protocol::{Chain, codec};
use flotilla_verifier::{Export, Trusted};
use serde::{Deserialize, de::DeserializeOwned};
use std::path::{Path, PathBuf};

const RECORD: &str = "record.bin";
const ROOTS: &str = "roots.json";

fn witness_path(dir: &Path, chain: Chain) -> PathBuf {
    dir.join("witness").join(format!("{chain}.bin"))
}

pub fn write(dir: &Path, export: &Export) -> Result<()> {
    for (chain, shards) in &export.witnesses {
        files::write(&witness_path(dir, *chain), codec::encode(shards))?;
    }
    files::write(&dir.join(RECORD), codec::encode(&export.record))?;
    files::write_json(&dir.join(ROOTS), &export.trusted)
}

pub fn read_roots(dir: &Path) -> Result<Trusted> {
    #[derive(Deserialize)]
    struct Versioned {
        version: u32,
    }
    Trusted::check_version(files::read_json::<Versioned>(&dir.join(ROOTS))?.version)?;
    files::read_json(&dir.join(ROOTS))
}

/// Reads the record, and the witness of `only` that chain, or else of all.
pub fn read(dir: &Path, trusted: Trusted, only: Option<Chain>) -> Result<Export> {
    let chains = trusted.params.all_chains().iter().filter(|chain| only.is_none_or(|only| only == *chain));
    let witnesses =
        chains.map(|chain| Ok((chain, decode(&witness_path(dir, chain))?))).collect::<Result<_>>()?;
    Ok(Export { trusted, record: decode(&dir.join(RECORD))?, witnesses })
}

fn decode<T: DeserializeOwned>(path: &Path) -> Result<T> {
    codec::decode(&files::read(path)?).with_context(|| path.display().to_string())
}
