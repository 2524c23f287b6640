//! `flotilla bridge`: deploying, running and using a bridge to Ethereum.

mod archived;
mod attest;
mod recovery;
mod rotate;

use crate::{
    bridged::{self, read_hex},
    cluster_dir::ClusterDir,
    local,
};
use alloy_primitives::{Address, TxHash, U64, U256};
use anyhow::{Context, Result, ensure};
use archived::FromArchive;
use flotilla_bridge::{COIN, Config, Deployment, Key, Network, Node, Outbox, Terms, Version};
use flotilla_protocol::{Chain, MAX_CHAINS};
use serde_json::json;
use std::path::PathBuf;

/// Of anvil and Hardhat's node.
const TEST_CHAIN_ID: u64 = 31_337;
/// Half of it is left for a veto to be mined.
const LEAST_DELAY_S: u64 = 600;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Deploy a portal on Ethereum, for `plan --bridge` in the same directory
    Deploy(Deploy),
    /// Verify every final record, and sign deposits and checkpoints
    Attest(attest::Args),
    /// Make an imported chain's state again from its dump, as an attester must once before it signs
    CheckImport(attest::CheckImport),
    /// Carry deposits and checkpoints across. Anyone may
    Relay(Signer),
    /// Replace up to two attesters, or the trustee. Three attesters approve, and then the owner gives 14 days' notice
    Rotate(rotate::Args),
    /// Send ETH or a listed token from Ethereum to a chain, and wait until Ethereum has finalized that
    Deposit {
        #[command(flatten)]
        transfer: Transfer,
        /// Deposit into a bridge that 0.5.0 or an earlier release deployed, though its faults can lose the money
        #[arg(long)]
        despite_old_contracts: bool,
    },
    /// Send coin or a bridged token from a chain to Ethereum, where `claim` collects it
    Withdraw {
        #[command(flatten)]
        transfer: Transfer,
        /// Post it on Ethereum, so that the portal freezes if the network ignores it. This waits until it has run or is owed, and also needs DIR/config.toml
        #[arg(long)]
        force: bool,
    },
    /// Have the portal pay the withdrawals that a transaction made
    Claim {
        /// The transaction's hash on Flotilla, or one withdrawal's number
        #[arg(value_name = "HASH", value_parser = claimed)]
        claimed: Claimed,
        /// If the recipient refuses, have it pay the withdrawal's signer, or else the trustee. The key is theirs, or their agent's
        #[arg(long)]
        take_back: bool,
        #[command(flatten)]
        signer: Signer,
        #[command(flatten)]
        source: FromArchive,
    },
    /// Have a frozen portal give back a deposit that its last checkpoint lacks, or has as a credit
    Refund {
        /// The number that `deposit` printed
        message: u64,
        #[command(flatten)]
        signer: Signer,
        #[command(flatten)]
        source: FromArchive,
    },
    /// Have a frozen portal pay the key's balance at its last checkpoint. Give --archive, or a follower as --gateway
    Escape {
        #[command(flatten)]
        asset: Asset,
        #[command(flatten)]
        source: FromArchive,
    },
    #[command(flatten)]
    Recovery(recovery::Args),
    /// Run the anvil of `up --bridge` alone, as `restore` needs
    Anvil {
        #[command(flatten)]
        dir: ClusterDir,
        /// That of `ethereum` in DIR/bridge.json
        #[arg(long)]
        port: u16,
    },
}

#[derive(clap::Args)]
pub struct Signer {
    #[command(flatten)]
    dir: ClusterDir,
    /// A file with a secp256k1 key as hex
    #[arg(long, value_name = "FILE")]
    key: PathBuf,
    /// An Ethereum node [default: that of DIR/bridge.json]
    #[arg(long, value_name = "URL")]
    ethereum: Option<String>,
    /// A gateway, such as http://127.0.0.1:8545 [default: that of DIR/bridge.json]
    #[arg(long, value_name = "URL")]
    gateway: Option<String>,
}

#[derive(clap::Args)]
pub struct Asset {
    #[command(flatten)]
    signer: Signer,
    /// The number of Flotilla's chain
    #[arg(long, value_name = "N")]
    chain: Chain,
    /// The token's address on Ethereum [default: ETH]
    #[arg(long, value_name = "ADDRESS", default_value_t = COIN, hide_default_value = true)]
    token: Address,
}

#[derive(clap::Args)]
pub struct Transfer {
    #[command(flatten)]
    asset: Asset,
    /// In wei, or the token's smallest unit
    #[arg(long, value_name = "N")]
    amount: u128,
    /// The recipient [default: the key's address]
    #[arg(long, value_name = "ADDRESS")]
    to: Option<Address>,
}

#[derive(clap::Args)]
pub struct Deploy {
    #[command(flatten)]
    signer: Signer,
    /// Give five
    #[arg(long, value_name = "ADDRESS=URL", required = true, value_parser = attester)]
    attester: Vec<(Address, String)>,
    /// Who may list tokens, raise caps and pause
    #[arg(long, value_name = "ADDRESS")]
    owner: Address,
    /// Who collects what contracts hold if the portal freezes: neither the owner nor an attester. Only a local test chain needs none
    #[arg(long, value_name = "ADDRESS")]
    trustee: Option<Address>,
    /// The most ETH that withdrawals take in one day
    #[arg(long, value_name = "WEI")]
    daily_cap: u128,
    /// The key pays this into the portal, to back the balances of --alloc. The first relayer needs one on chain 1
    #[arg(long, value_name = "WEI")]
    genesis_coin: U256,
    /// How long a checkpoint waits before it pays, and before the next. At least 600, except on a local test chain
    #[arg(long, value_name = "S", default_value_t = 3600, value_parser = clap::value_parser!(u64).range(1..=86_400))]
    delay_s: u64,
    /// How many chains the network will have
    #[arg(long, value_name = "N", default_value_t = MAX_CHAINS, value_parser = clap::value_parser!(u8).range(1..=MAX_CHAINS.into()))]
    chains: u8,
}

fn attester(text: &str) -> Result<(Address, String)> {
    let (address, url) = text.split_once('=').context("expected an address, `=` and a URL")?;
    Ok((address.parse()?, url.into()))
}

#[derive(Clone, Copy)]
pub enum Claimed {
    Transaction(TxHash),
    Number(u64),
}

fn claimed(text: &str) -> Result<Claimed> {
    let hash = text.parse().map(Claimed::Transaction);
    hash.or_else(|_| text.parse().map(Claimed::Number)).context("expected a hash of 32 bytes, or a number")
}

impl Args {
    /// That of a command which keeps its transactions in an outbox.
    fn payer(&self) -> Option<&Signer> {
        match self {
            Self::Deploy(Deploy { signer, .. })
            | Self::Claim { signer, .. }
            | Self::Refund { signer, .. }
            | Self::Rotate(rotate::Args { signer, .. }) => Some(signer),
            Self::Deposit { transfer, .. } | Self::Withdraw { transfer, .. } => Some(&transfer.asset.signer),
            Self::Escape { asset, .. } => Some(&asset.signer),
            Self::Recovery(args) => Some(args.signer()),
            Self::Attest(_) | Self::CheckImport(_) | Self::Relay(_) | Self::Anvil { .. } => None,
        }
    }
}

impl Signer {
    fn config(&self) -> Result<Config> {
        let saved = bridged::config(&self.dir)?;
        let ethereum = self.ethereum.clone().unwrap_or(saved.ethereum);
        Ok(Config { ethereum, gateway: self.gateway.clone().unwrap_or(saved.gateway), ..saved })
    }

    fn open(&self) -> Result<(Deployment, Key)> {
        Ok((Deployment::new(self.config()?).with_outbox(bridged::outbox(&self.dir)), read_hex(&self.key)?))
    }
}

impl Transfer {
    fn by(&self, key: &Key) -> flotilla_bridge::Transfer {
        let Self { asset: Asset { chain, token, .. }, amount, to } = *self;
        flotilla_bridge::Transfer { chain, token, amount, to: to.unwrap_or(key.address()) }
    }
}

pub fn run(args: Args) -> Result<()> {
    local::end_with_parent()?;
    super::node::start_logging();
    let outbox = args.payer().map(|signer| bridged::outbox(&signer.dir));
    // Whatever the error says, it may have come before the command looked at what it had saved.
    dispatch(args).map_err(|error| match outbox.filter(|folder| Outbox::has_any(folder)) {
        Some(folder) => error.context(format!(
            "{} holds a transaction that may still take effect. If it is this command's, run the same command again \
             to finish it, which does not pay twice",
            folder.display()
        )),
        None => error,
    })
}

fn dispatch(args: Args) -> Result<()> {
    match args {
        Args::Deploy(args) => deploy(args)?,
        Args::Attest(args) => crate::block_on(attest::run(args))?,
        Args::CheckImport(args) => crate::block_on(attest::check_import(args))?,
        Args::Anvil { dir, port } => bridged::local::become_anvil(&dir, port)?,
        Args::Relay(signer) => {
            // It needs no outbox, since the contracts take nothing of a relayer's twice.
            let (deployment, key) = (Deployment::new(signer.config()?), read_hex(&signer.key)?);
            flotilla_bridge::relay(&deployment, &key)
        }
        Args::Rotate(args) => rotate::run(args)?,
        Args::Deposit { transfer, despite_old_contracts } => {
            let (deployment, key) = transfer.asset.signer.open()?;
            eprintln!("This waits until Ethereum has finalized the deposit, which takes about 15 minutes.");
            println!("{}", deployment.deposit(&key, transfer.by(&key), despite_old_contracts)?);
            eprintln!("That is its message's number. A relayer now delivers it.");
        }
        Args::Withdraw { transfer, force } => {
            let signer = &transfer.asset.signer;
            let (deployment, key) = signer.open()?;
            let hash = match force {
                true => {
                    eprintln!(
                        "This waits until Ethereum has finalized the exit, which takes about 15 minutes."
                    );
                    deployment.force_withdrawal(&key, &signer.dir.cluster()?.params, transfer.by(&key))?
                }
                false => deployment.withdraw(&key, transfer.by(&key))?,
            };
            println!("{hash}");
            eprintln!("Give that hash to `flotilla bridge claim` after the next checkpoint's delay.");
        }
        Args::Claim { claimed, take_back, signer, source } => {
            claim(claimed, take_back, source.open(&signer)?)?
        }
        Args::Recovery(args) => recovery::run(args)?,
        Args::Refund { message, signer, source } => {
            let (deployment, key) = source.open(&signer)?;
            deployment.refund(&key, message)?;
            println!("message {message} is refunded");
        }
        Args::Escape { asset: Asset { signer, chain, token }, source } => {
            let (deployment, key) = source.open(&signer)?;
            println!("{} is paid to {}", deployment.escape(&key, chain, token)?, key.address());
        }
    }
    Ok(())
}

/// Only its record ties a hash to a withdrawal. With that gone, the key's own that are unclaimed stand in.
fn withdrawals(claimed: Claimed, take_back: bool, deployment: &Deployment, key: &Key) -> Result<Vec<u64>> {
    let gone = match claimed {
        Claimed::Number(index) => return Ok(vec![index]),
        Claimed::Transaction(hash) => match deployment.withdrawals_of(hash) {
            Err(gone @ flotilla_bridge::Error::RecordGone(..)) => gone,
            found => return Ok(found?),
        },
    };
    eprintln!(
        "{gone}. Looking for every unclaimed withdrawal that this key signed or receives, though that transaction may be none of them."
    );
    let own = deployment.unclaimed_of(key.address())?;
    ensure!(
        !own.is_empty(),
        "{gone}, and this key has no unclaimed withdrawal. Give the withdrawal's number"
    );
    ensure!(
        !take_back,
        "{gone}. Give the number of the withdrawal to take back: this key's unclaimed ones are {own:?}"
    );
    Ok(own)
}

/// One withdrawal that fails does not hold up the others.
fn claim(claimed: Claimed, take_back: bool, (deployment, key): (Deployment, Key)) -> Result<()> {
    let mut failures = Vec::new();
    for index in withdrawals(claimed, take_back, &deployment, &key)? {
        let outcome = if take_back {
            deployment.reclaim(&key, index)
        } else {
            deployment.claim(&key, index).map(|left| (left, None))
        };
        match outcome {
            Ok((U256::ZERO, Some(payee))) => {
                println!("withdrawal {index} is refused by its recipient, and paid to {payee}")
            }
            Ok((U256::ZERO, None)) => println!("withdrawal {index} is paid"),
            Ok((left, _)) => {
                failures.push(format!("withdrawal {index}: the daily cap leaves {left} to claim another day"))
            }
            Err(error) => failures.push(format!("withdrawal {index}: {error}")),
        }
    }
    ensure!(failures.is_empty(), failures.join("; "));
    Ok(())
}

fn deploy(
    Deploy { signer, attester, owner, trustee, daily_cap, genesis_coin, delay_s, chains }: Deploy,
) -> Result<()> {
    let (ethereum, gateway) = signer.ethereum.zip(signer.gateway).context("give --ethereum and --gateway")?;
    let (addresses, urls): (Vec<_>, Vec<_>) = attester.into_iter().unzip();
    let attesters = addresses.as_slice().try_into().ok().context("give --attester five times")?;
    let node = Node::new(Network::Ethereum, ethereum.clone())
        .with_outbox(Some(Outbox::new(bridged::outbox(&signer.dir))));
    let is_test_chain =
        || anyhow::Ok(node.request::<U64>("eth_chainId", json!([]))? == U64::from(TEST_CHAIN_ID));
    ensure!(
        trustee.is_some() || is_test_chain()?,
        "give --trustee. If the portal ever freezes, only the trustee can collect what pools, vaults and smart accounts hold"
    );
    let is_interested = trustee.is_some_and(|it| it == owner || addresses.contains(&it));
    ensure!(!is_interested, flotilla_bridge::Error::InterestedTrustee);
    ensure!(
        delay_s >= LEAST_DELAY_S || is_test_chain()?,
        "--delay-s must be at least {LEAST_DELAY_S}, so that attesters have time to veto a false checkpoint"
    );
    let terms = Terms {
        owner,
        trustee: trustee.unwrap_or(owner),
        attesters,
        chains,
        delay_s,
        daily_cap,
        genesis_coin,
    };
    ensure!(
        bridged::built_version()? == Version::NEWEST,
        "the contracts that are built are not this release's"
    );
    let place = |portal| Config { version: Version::NEWEST, portal, ethereum, gateway, attesters: urls };
    println!("{}", bridged::deploy(&signer.dir, &node, &read_hex(&signer.key)?, terms, place)?);
    eprintln!(
        "That is the portal. Anyone can freeze it for good by posting a message that no checkpoint serves within seven days."
    );
    Ok(())
}
