//! `flotilla import`: from another chain's dump to the objects that `plan --state` starts from.

use alloy_primitives::Address;
use anyhow::{Context, Result};
use flotilla_archive::{Location, S3Keys};
use flotilla_import::{Import, Limits, Progress, Store};
use flotilla_protocol::{Chain, FirstBlock};
use indicatif::{HumanBytes, HumanCount, ProgressBar, ProgressFinish, ProgressStyle};
use std::{
    env,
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

/// The dump, and its size if that is known.
fn open(path: &Path) -> io::Result<(Box<dyn Read + Send>, Option<u64>)> {
    if path == "-" {
        return Ok((Box::new(io::stdin()), None));
    }
    let file = File::open(path)?;
    let size = Some(file.metadata()?).filter(|it| it.is_file()).map(|it| it.len());
    Ok((Box::new(file), size))
}

pub async fn run(Args { file, chain, block, to, without, edited, scratch }: Args) -> Result<()> {
    // A sort keeps a file open for each of its parts.
    rlimit::increase_nofile_limit(u64::MAX)?;
    let (dump, size) = open(&file).with_context(|| format!("cannot read {}", file.display()))?;
    if let Some(dir) = Location::parse(&to)?.directory() {
        let made = fs::create_dir(dir)
            .or_else(|it| if it.kind() == ErrorKind::AlreadyExists { Ok(()) } else { Err(it) });
        made.with_context(|| format!("cannot create {}", dir.display()))?;
    }
    // /tmp is often memory.
    let scratch = scratch.or(env::var_os("TMPDIR").map(PathBuf::from)).unwrap_or("/var/tmp".into());
    let (store, progress, read) =
        (Store::open(&to, S3Keys::from_env())?, Arc::new(Progress::default()), ProgressBar::hidden());
    let (dump, shared) = (read.wrap_read(dump), progress.clone());
    let mut import = spawn_blocking(move || {
        let (without, limits) = (without.into_iter().collect(), Limits::default());
        Import {
            store: &store,
            chain,
            block,
            is_edited: edited,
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
    println!(
        "imported chain {chain} at block {block}: {} accounts, {} keys, {}\nstate root {}\nmanifest {hash}",
        progress.accounts.load(Relaxed),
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
