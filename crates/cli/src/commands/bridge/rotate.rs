//! `flotilla bridge rotate`.

use super::Signer;
use alloy_primitives::{Address, Bytes};
use anyhow::{Context, Result};
use flotilla_bridge::Change;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true).args(["replace", "trustee", "cancel", "finish"]))]
pub struct Args {
    #[command(flatten)]
    pub signer: Signer,
    /// An attester's address, and that of its successor
    #[arg(long, value_name = "OLD=NEW", value_parser = replacement)]
    replace: Vec<(Address, Address)>,
    /// The new trustee
    #[arg(long, value_name = "ADDRESS")]
    trustee: Option<Address>,
    /// What the same command printed with an attester's key. The owner gives three, to announce the rotation
    #[arg(long, value_name = "SIGNATURE")]
    approval: Vec<Bytes>,
    /// Print the data of the owner's call and send nothing, for an owner that is a contract
    #[arg(long, requires = "approval")]
    print: bool,
    /// As the owner, call off the announced rotation, and void all approvals
    #[arg(long, conflicts_with_all = ["replace", "trustee", "approval", "finish"])]
    cancel: bool,
    /// Finish the announced rotation after its notice, as a relayer does by itself
    #[arg(long, conflicts_with_all = ["replace", "trustee", "approval"])]
    finish: bool,
}

fn replacement(text: &str) -> Result<(Address, Address)> {
    let (old, new) = text.split_once('=').context("expected two addresses with `=` between them")?;
    Ok((old.parse()?, new.parse()?))
}

pub fn run(Args { signer, replace, trustee, approval, print, cancel, finish }: Args) -> Result<()> {
    let ((deployment, key), change) = (signer.open()?, Change { replacements: replace, trustee });
    if cancel {
        deployment.cancel_rotation(&key)?;
        println!("no rotation is under way, and all approvals are void");
    } else if finish {
        deployment.finish_rotation(&key)?;
        println!("the portal has the new keys, and the bridge has them from its next delivery");
    } else if approval.is_empty() {
        println!("{}", deployment.approve_rotation(&key, &change)?);
        eprintln!(
            "That is this attester's approval. The owner runs the same command with three, each after --approval."
        );
    } else if print {
        println!("{}", deployment.announcement(&change, approval)?);
    } else {
        println!("{}", deployment.announce_rotation(&key, &change, approval)?);
        eprintln!(
            "A relayer finishes the rotation from that Unix time on. Start the new attesters before then, and list them in each bridge.json."
        );
    }
    Ok(())
}
