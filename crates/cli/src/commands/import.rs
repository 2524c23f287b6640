//! `flotilla import`: from another chain's dump to the objects that `plan --state` starts from.

use crate::scratch;
use alloy_primitives::{Address, B256};
use anyhow::{Context, Result};
use flotilla_archive::{Location, S3Keys};
use flotilla_import::{Import, Limits, Manifest, Progress, Store};
use flotilla_protocol::{Chain, FirstBlock};
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use std::{
    fs::{self, File},
    io::{self, ErrorKind, Read},
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{task::spawn_blocking, time::timeout};

const REDRAW_INTERVAL: Duration = Duration::from_millis(250);
/// Where there is no terminal for a bar, it prints a line this often.
const LOG_INTERVAL: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
pub struct Args {
    /// The output of `geth dump`, whole or one account a line. `-` is standard input
    file: PathBuf,
    /// The chain that starts with this state
    #[arg(long, value_name = "N")]
    chain: Chain,
    /// The block of which this is the state
    #[arg(long, value_name = "HEIGHT", value_parser = clap::value_parser!(u64).range(..FirstBlock::MAX))]
    block: u64,
    /// An s3:// or file:// URL that every chain node can read. All of a network's chains go to the same one
    #[arg(long, value_name = "URL")]
    to: String,
    /// Leave these accounts out, once the state root is checked
    #[arg(long, value_name = "ADDRESS,…", value_delimiter = ',')]
    without: Vec<Address>,
    /// Take a dump that you have changed, and that so lacks its state root. Nothing then shows that it is whole
    #[arg(long)]
    edited: bool,
    /// A directory on a disk, with room for up to three times the state [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

pub struct Job {
    pub store: Option<Store>,
    pub chain: Chain,
    pub block: u64,
    pub without: Vec<Address>,
    pub is_edited: bool,
    pub scratch: Option<PathBuf>,
}

pub struct Dump {
    file: PathBuf,
    bytes: Box<dyn Read + Send>,
    size: Option<u64>,
}

impl Dump {
    pub fn open(file: PathBuf) -> Result<Self> {
        if file == Path::new("-") {
            return Ok(Self { file, bytes: Box::new(io::stdin()), size: None });
        }
        let opened = File::open(&file).with_context(|| format!("cannot read {}", file.display()))?;
        let size = Some(opened.metadata()?).filter(|it| it.is_file()).map(|it| it.len());
        Ok(Self { file, bytes: Box::new(opened), size })
    }
}

/// Creates the directory that a `--to` names, if it names one.
pub fn create_destination(url: &str) -> Result<()> {
    let location = Location::parse(url)?;
    let Some(dir) = location.directory() else { return Ok(()) };
    let made = fs::create_dir(dir)
        .or_else(|it| if it.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(it) });
    made.with_context(|| format!("cannot create {}", dir.display()))
}

pub async fn run(Args { file, chain, block, to, without, edited, scratch }: Args) -> Result<()> {
    let dump = Dump::open(file)?;
    create_destination(&to)?;
    let store = Some(Store::open(&to, S3Keys::from_env())?);
    let (hash, manifest, accounts) =
        read(dump, Job { store, chain, block, without, is_edited: edited, scratch }).await?;
    println!(
        "imported chain {chain} at block {block}: {accounts} accounts, {} keys, {}\nstate root {}\nmanifest {hash}",
        manifest.keys(),
        HumanBytes(manifest.bytes()),
        manifest.state_root
    );
    for address in manifest.exposed {
        eprintln!(
            "Anyone can spend the coin of {address}. A real network needs it left out, with --without."
        );
    }
    Ok(())
}

/// Shows its progress. Gives the manifest's hash, the manifest, and the number of accounts.
pub async fn read(Dump { file, bytes: dump, size }: Dump, job: Job) -> Result<(B256, Manifest, u64)> {
    let Job { store, chain, block, without, is_edited, scratch } = job;
    // A sort keeps a file open for each of its parts.
    rlimit::increase_nofile_limit(u64::MAX)?;
    let (progress, read, scratch) =
        (Arc::new(Progress::default()), ProgressBar::hidden(), scratch::or_default(scratch));
    let (dump, shared) = (read.wrap_read(dump), progress.clone());
    let mut import = spawn_blocking(move || {
        let (without, limits) = (without.into_iter().collect(), Limits::default());
        Import {
            store: store.as_ref(),
            chain,
            block,
            is_edited,
            without,
            scratch: &scratch,
            limits,
            progress: &shared,
        }
        .run(dump)
    });

    let style = ProgressStyle::with_template("{bar:30} {elapsed}  {wide_msg}")?;
    let (bar, mut logged) =
        (ProgressBar::no_length().with_style(style).with_finish(ProgressFinish::AndClear), Duration::ZERO);
    let imported = loop {
        if let Ok(imported) = timeout(REDRAW_INTERVAL, &mut import).await {
            break imported?;
        }
        let (doing, done, all) = match progress.bytes_to_store.load(Relaxed) {
            0 => (
                format!("checking {} accounts, read", HumanCount(progress.accounts.load(Relaxed))),
                read.position(),
                size,
            ),
            all => ("stored".into(), progress.bytes_stored.load(Relaxed), Some(all)),
        };
        let message = format!(
            "{doing} {}{}",
            HumanBytes(done),
            all.map_or(String::new(), |all| format!(" of {}", HumanBytes(all)))
        );
        if bar.is_hidden() && bar.elapsed() >= logged + LOG_INTERVAL {
            logged = bar.elapsed();
            eprintln!("{message} after {logged:.0?}");
        }
        all.iter().for_each(|all| bar.set_length(*all));
        bar.set_position(done);
        bar.set_message(message);
    };
    drop(bar);
    let (hash, manifest) = imported.with_context(|| file.display().to_string())?;
    Ok((hash, manifest, progress.accounts.load(Relaxed)))
}
