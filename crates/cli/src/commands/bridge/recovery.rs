//! The commands for a network that has ended, and for money that no user's key can claim.

use super::{Asset, FromArchive, Signer};
use alloy_primitives::Address;
use anyhow::Result;
use flotilla_protocol::Chain;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Post an empty message, which freezes the portal unless the network serves it within seven days
    Ping(Signer),
    /// Have a portal that froze before its first checkpoint give the genesis coin back to its deployer
    RefundGenesis(Signer),
    /// Vote, with an attester's key, for the trustee of a portal that 0.5.0 deployed
    Nominate {
        /// The zero address takes the vote back
        nominee: Address,
        #[command(flatten)]
        signer: Signer,
    },
    /// Have a frozen portal pay the trustee a contract's balance. Give --archive, or a follower as --gateway
    Recover {
        /// Its address on Flotilla
        contract: Address,
        /// Take the balance of its proxy on --chain instead, opened or not. Give the chain that it is on
        #[arg(long, value_name = "N")]
        proxy_from: Option<Chain>,
        #[command(flatten)]
        asset: Asset,
        #[command(flatten)]
        source: FromArchive,
    },
}

impl Args {
    pub fn signer(&self) -> &Signer {
        match self {
            Self::Ping(signer) | Self::RefundGenesis(signer) | Self::Nominate { signer, .. } => signer,
            Self::Recover { asset, .. } => &asset.signer,
        }
    }
}

pub fn run(args: Args) -> Result<()> {
    match args {
        Args::Ping(signer) => {
            let (deployment, key) = signer.open()?;
            eprintln!("This waits until Ethereum has finalized the message, which takes about 15 minutes.");
            println!("{}", deployment.ping(&key)?);
            eprintln!(
                "That is its message's number. The portal freezes unless a checkpoint serves it within seven days."
            );
        }
        Args::RefundGenesis(signer) => {
            let (deployment, key) = signer.open()?;
            println!("{} is paid to the portal's deployer", deployment.refund_genesis(&key)?);
        }
        Args::Nominate { nominee, signer } => {
            let (deployment, key) = signer.open()?;
            match deployment.nominate(&key, nominee)? {
                true => println!("{nominee} is the trustee"),
                false => println!("the vote is cast, and a trustee needs three"),
            }
        }
        Args::Recover { contract, proxy_from, asset: Asset { signer, chain, token }, source } => {
            let (deployment, key) = source.open(&signer)?;
            let amount = match proxy_from {
                Some(home) => deployment.recover_proxy(&key, chain, token, (home, contract))?,
                None => deployment.recover(&key, chain, token, contract)?,
            };
            println!("{amount} is paid to {}", key.address());
        }
    }
    Ok(())
}
