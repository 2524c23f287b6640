//! `flotilla verify --exports`: replays every slot in turn, each from the roots that the last one left.

use super::verify::{report, verdict};
use crate::{
    cluster_dir::{ClusterDir, genesis_hash},
    export_rpc::recorded_slot,
    files, imported, node_lock, scratch, signers,
};
use alloy_primitives::Address;
use anyhow::{Context, Result, anyhow, ensure};
use flotilla_archive::S3Keys;
use flotilla_exports::{Exports, Feed, GenesisFiles, Tip, Wrong, genesis_roots};
use flotilla_load::Population;
use flotilla_protocol::{
    RecordHeader, codec,
    genesis::{GENESIS_VERSION, Genesis, GenesisState},
};
use std::path::{Path, PathBuf};
use tokio::{runtime::Handle, task::spawn_blocking};

const PROGRESS_FILE: &str = "verified";

#[derive(clap::Args)]
#[group(id = "audit", multiple = true, requires = "exports", conflicts_with_all = ["export", "gateway", "slot", "rebuild", "chain"])]
pub struct Args {
    /// Verify every slot that `flotilla publish` has stored at this s3:// or file:// URL, from genesis on
    #[arg(long, value_name = "URL")]
    pub exports: Option<String>,
    /// Believe only exports that one of these has signed, or `publisher` in DIR/config.toml. Only a test network may have neither
    #[arg(long, value_name = "ADDRESS,…", value_delimiter = ',')]
    publisher: Vec<Address>,
    /// Go on with each new slot. Wait for one that is missing, damaged or out of reach
    #[arg(long)]
    follow: bool,
    /// Keep the last verified slot here, and go on from it after a restart
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// Take config.toml, genesis.json and population.json from here [default: trust those beside the exports]
    #[arg(long, value_name = "DIR")]
    dir: Option<PathBuf>,
    /// Where `flotilla import` put the state of chains that were imported [default: `state` in DIR/config.toml]
    #[arg(long, value_name = "URL")]
    state: Option<String>,
    /// At the first start, trust this slot's record and roots, and go on from there
    #[arg(long, value_name = "N")]
    trust_slot: Option<u64>,
    /// A directory with room for one chain's genesis, at the first start [default: $TMPDIR, or /var/tmp]
    #[arg(long, value_name = "DIR")]
    scratch: Option<PathBuf>,
}

pub async fn run(url: String, args: Args) -> Result<()> {
    super::node::start_logging();
    let dir = args.dir.as_deref().map(ClusterDir::new).transpose()?;
    let exports = match &dir {
        Some(dir) => Exports::of(&url, S3Keys::from_env(), dir.cluster()?.params),
        None => Exports::open(&url, S3Keys::from_env()).await,
    };
    let configured = dir.as_ref().map(ClusterDir::cluster).transpose()?.and_then(|cluster| cluster.publisher);
    let publishers = Vec::from_iter(args.publisher.iter().copied().chain(configured));
    let exports = signers::believing(exports.context("not checked")?, publishers).context("not checked")?;
    // A mistyped URL would pass for a network with no new slot.
    ensure!(
        args.follow || exports.has_begun().await.context("not checked")?,
        "not checked: {url} has no exports"
    );
    spawn_blocking(move || verify_all(&args, dir, exports)).await?
}

fn verify_all(args: &Args, dir: Option<ClusterDir>, exports: Exports) -> Result<()> {
    let (params, mut feed) = (&exports.params, Feed::new(exports.clone(), Handle::current()));
    let _lock = args.data_dir.as_ref().map(|dir| node_lock::acquire(&dir.join("verify.lock"))).transpose()?;
    let progress = args.data_dir.as_ref().map(|dir| dir.join(PROGRESS_FILE));
    let save = |tip: &Tip| progress.iter().try_for_each(|path| files::write(path, tip.to_bytes(params)));
    let mut tip = match progress.as_deref().map(|path| saved(path, &exports)).transpose()?.flatten() {
        Some(tip) => tip,
        None => first_tip(args, dir, &exports, &mut feed).context("not checked")?,
    };
    save(&tip)?;
    let number = |slot| params.first_block.number(slot);
    let genesis = RecordHeader::genesis(params).hash();
    eprintln!("Verifying the network whose genesis is {genesis}, after slot {}.", number(tip.slot()));
    loop {
        let slot = tip.slot() + 1;
        let export = if args.follow {
            feed.wait_for(slot).map(|it| Some(it.export))
        } else {
            feed.unless_past_end(slot)
        };
        let Some(export) = export.context("not checked")? else { return Ok(()) };
        let place = || format!("slot {}", number(slot));
        tip = match tip.verify(&export, |_, _| false) {
            Ok(verified) => verified.tip,
            Err(Wrong::Export(error)) => return Err(verdict(anyhow!(error).context(place()))),
            Err(wrong) => return Err(verdict(anyhow!(wrong).context(place()))),
        };
        // A crash may repeat a line, and never drops one.
        report(&export, None, Some(tip.state_roots()));
        save(&tip)?;
    }
}

fn saved(path: &Path, exports: &Exports) -> Result<Option<Tip>> {
    let read =
        || Tip::from_bytes(&files::read(path)?, &exports.params).with_context(|| path.display().to_string());
    path.try_exists()?.then(read).transpose()
}

fn first_tip(args: &Args, dir: Option<ClusterDir>, exports: &Exports, feed: &mut Feed) -> Result<Tip> {
    let params = &exports.params;
    if let Some(number) = args.trust_slot {
        let export = feed.unless_past_end(recorded_slot(params, number)?)?;
        let tip = Tip::claimed_by(&export.with_context(|| format!("slot {number} is not published yet"))?);
        eprintln!("Trusting slot {number}, roots {}, record {}.", tip.state_roots(), tip.header.hash());
        return Ok(tip);
    }
    let first = params.first_block.number(Handle::current().block_on(exports.first())?);
    ensure!(
        first == params.first_block.number(1),
        "the exports begin at slot {first}, so nothing links them to genesis. Name a slot with --trust-slot"
    );
    let genesis = match dir {
        Some(dir) => {
            let state = args.state.clone().or(dir.cluster()?.state);
            imported::whole_state(dir.genesis()?, dir.population()?, state.as_deref())?
        }
        None => published_genesis(exports, args.state.as_deref())?,
    };
    Ok(Tip::genesis(params, genesis_roots(&*genesis, params, &scratch::or_default(args.scratch.clone()))?))
}

fn published_genesis(exports: &Exports, state: Option<&str>) -> Result<Box<dyn GenesisState>> {
    let GenesisFiles { genesis, population } = Handle::current().block_on(exports.genesis_files())?;
    let hash = genesis_hash([&genesis, &population].map(|file| codec::hash_bytes(file)));
    ensure!(
        exports.params.genesis.is_none_or(|named| named == hash),
        "the published genesis files are not the network's"
    );
    let genesis: Genesis = serde_json::from_slice(&genesis).context("exports/genesis.json")?;
    let population: Option<Population> =
        serde_json::from_slice(&population).context("exports/population.json")?;
    ensure!(genesis.version == GENESIS_VERSION, "the genesis needs a newer release");
    population.iter().try_for_each(Population::validate)?;
    imported::whole_state(genesis, population, state)
}
