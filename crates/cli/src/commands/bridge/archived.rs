//! `--archive`, for the commands that take money out when no node runs.

use super::Signer;
use crate::{
    archives,
    cluster_dir::{GenesisSource, ImportsAt},
    scratch,
};
use anyhow::Result;
use flotilla_archive::S3Keys;
use flotilla_bridge::{Archived, Deployment, Key};
use flotilla_exports::{Exports, Past};
use std::path::PathBuf;
use tokio::runtime::Runtime;

#[derive(clap::Args)]
pub struct FromArchive {
    /// Read the checkpoint's state from this s3:// or file:// archive, and ask no node. DIR must also have config.toml, genesis.json and population.json
    #[arg(long, value_name = "URL", conflicts_with = "gateway")]
    archive: Option<String>,
    /// Take the records that the archive lacks from what `flotilla publish` stored at this URL
    #[arg(long, value_name = "URL", requires = "archive")]
    exports: Option<String>,
    /// A directory with room for one shard's writes since its snapshot [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR", requires = "archive")]
    scratch: Option<PathBuf>,
}

impl FromArchive {
    pub fn open(self, signer: &Signer) -> Result<(Deployment, Key)> {
        let (deployment, key) = signer.open()?;
        let Some(url) = self.archive else { return Ok((deployment, key)) };
        // It lasts as long as the command.
        let runtime = Box::leak(Box::new(Runtime::new()?)).handle();
        let (dir, params) = (&signer.dir, signer.dir.cluster()?.params);
        let archive = runtime.block_on(archives::open_copy(&url, &params))?;
        let genesis = GenesisSource {
            dir: dir.clone(),
            runtime: runtime.clone(),
            imports: ImportsAt::CopyOrState(url),
        };
        let exports = self.exports.map(|url| Exports::of(&url, S3Keys::from_env(), params.clone()));
        let past =
            Past::new(archive, params.clone(), genesis, scratch::or_default(self.scratch), runtime.clone())
                .with_exports(exports.transpose()?);
        Ok((deployment.with_archive(Some(Archived::new(past, &dir.genesis()?, params))), key))
    }
}
