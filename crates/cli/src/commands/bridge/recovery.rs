//! The commands for money that no user's key can claim.

use super::{Asset, Signer};
use alloy_primitives::Address;
use anyhow::Result;

#[derive(clap::Subcommand)]
pub enum Args {
    /// Have a portal that froze before its first checkpoint give the genesis coin back to its deployer
    RefundGenesis(Signer),
    /// Vote, with an attester's key, for the trustee, who collects what contracts hold after a freeze
    Nominate {
        /// The zero address takes the vote back
        nominee: Address,
        #[command(flatten)]
        signer: Signer,
    },
    /// Have a frozen portal pay the trustee a contract's balance. Name a follower as --gateway
    Recover {
        /// Its address on Flotilla
        contract: Address,
        #[command(flatten)]
        asset: Asset,
    },
}

pub fn run(args: Args) -> Result<()> {
    match args {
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
        Args::Recover { contract, asset: Asset { signer, chain, token } } => {
            let (deployment, key) = signer.open()?;
            println!("{} is paid to {}", deployment.recover(&key, chain, token, contract)?, key.address());
        }
    }
    Ok(())
}
