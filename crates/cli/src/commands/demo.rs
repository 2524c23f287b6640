//! `flotilla demo`: the main job from start to finish, on a small cluster that it then removes.

use super::{bench, export, report, up};
use crate::{cluster_dir::ClusterDir, local, operator::Operator, origin::Origin};
use alloy_primitives::{Address, TxHash, U64, U256};
use anyhow::{Context, Result, bail, ensure};
use flotilla_load::{
    Population, Workload, dev_accounts,
    keys::Signer,
    run::{Http, RpcFailure},
    traffic::{Trade, cross_swap},
    workload::Pool,
};
use flotilla_protocol::{Chain, ChainIds, Slot};
use serde::Deserialize;
use serde_json::json;
use std::time::{Duration, Instant};

const WORKLOAD: &str = include_str!("demo.toml");
const SWAP_ON: Chain = Chain::new(7).unwrap();
const SETTLE_ON: Chain = Chain::new(12).unwrap();
const FEE_ON: Chain = Chain::new(40).unwrap();
const RESEND_FOR: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// All ports lie in PORT..PORT+999 [default: a free range]
    #[arg(long)]
    port: Option<u16>,
}

pub async fn run(Args { port }: Args) -> Result<()> {
    let interrupted = local::interrupted()?;
    let scratch = tempfile::Builder::new().prefix("flotilla-demo-").tempdir()?;
    let dir = ClusterDir::new(scratch.path())?;
    let workload = Workload::parse(WORKLOAD)?;
    let origin = Origin { given: Some(Population::of(&workload, false)), ..Origin::default() };
    let port = Some(port.map_or_else(local::free_ports, Ok)?);

    println!("1. Starting {} chains, with every node in its own process", workload.chains);
    let started = Instant::now();
    let (mut local, cluster) = up::start(up::Args {
        dir: dir.clone(),
        port,
        vouch_time: false,
        bridge_delay_s: None,
        exports: None,
        origin,
        size: up::Size::default(),
    })
    .await?;
    let demo = async {
        local.ready().await?;
        println!("   {} nodes are ready after {:.1?}\n", cluster.nodes.len(), started.elapsed());

        println!(
            "2. One transaction swaps on chain 7, settles the output on chain 12 and pays a fee on chain 40"
        );
        let gateway = Http::new(&cluster.gateway_urls()[0], Duration::from_secs(30));
        let ids = Operator::open(&dir)?.cluster.params.chain_ids;
        let slot = tokio::task::block_in_place(|| swap_settle_and_pay(&gateway, ids))?;

        println!("\n3. Replaying its record from the witnesses alone");
        let record = export::fetch(&Operator::open(&dir)?, slot).await?;
        tokio::task::block_in_place(|| record.verify())?;
        println!("   slot {slot} is valid on all {} chains\n", record.trusted.roots.len());

        println!("4. Sending load while the builder is killed and the log reorgs 3 slots deep");
        bench::measure(&dir, workload).await
    };
    let (figures, findings) = tokio::select! {
        outcome = demo => outcome?,
        () = interrupted => bail!("interrupted"),
    };
    drop(local);

    println!("\n5. An independent replay checked what every client was told\n{findings}\n");
    report::publish(&figures, None)?;
    ensure!(findings.found.is_empty(), "the cluster broke its promises");
    println!("\nNext: `flotilla up --dir net` keeps a cluster running for your own contracts.");
    Ok(())
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Receipt {
    transaction_hash: TxHash,
    block_number: U64,
    gas_used: U64,
    status: U64,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct JournalItem {
    from_chain: u64,
    to_chain: u64,
    to: Address,
    value: U256,
    reads: Vec<serde::de::IgnoredAny>,
    writes: Vec<serde::de::IgnoredAny>,
}

/// Sends the transaction, prints its receipt and journal, and gives its slot once that is sealed.
fn swap_settle_and_pay(gateway: &Http, ids: ChainIds) -> Result<Slot> {
    let trade = Trade { pool: Pool::ordinary(SWAP_ON), buy: true, amount_in: 10u128.pow(18), min_out: 1 };
    let unsigned = cross_swap(trade, SETTLE_ON, &[FEE_ON], 1_000_000, false, ids);
    let signed = unsigned.sign(dev_accounts()[0], 0, &mut Signer::new("demo"), ids);

    let sent = Instant::now();
    let receipt: Receipt = loop {
        match gateway.call(
            Some(SWAP_ON),
            "eth_sendRawTransactionSync",
            json!([signed.raw, null, {"resend": true}]),
        ) {
            // A busy machine may not fetch its keys by the deadline.
            Err(RpcFailure::Answered(refusal))
                if let Some(ms) = refusal.data["retryAfterMs"].as_u64()
                    && sent.elapsed() < RESEND_FOR =>
            {
                println!("   refused for {}, so it is sent again", refusal.data["reason"]);
                std::thread::sleep(Duration::from_millis(ms))
            }
            answer => break answer?,
        }
    };
    let Receipt { transaction_hash: hash, block_number: slot, gas_used, status } = receipt;
    ensure!(status == U64::ONE, "{hash} reverted");
    println!("   {hash} has a durable receipt after {:.0?}: slot {slot}, {gas_used} gas", sent.elapsed());

    for item in gateway.call::<Vec<JournalItem>>(None, "flotilla_getJournal", json!([hash]))? {
        let JournalItem { from_chain, to_chain, to, value, reads, writes } = item;
        let (from, onto) = (from_chain - ids.base, to_chain - ids.base);
        let (reads, writes) = (reads.len(), writes.len());
        println!(
            "   journal: chain {from} calls {to} on chain {onto}: {value} wei, {reads} reads, {writes} writes"
        );
    }
    let is_sealed = || gateway.call::<U64>(None, "eth_blockNumber", json!([])).map(|sealed| sealed >= slot);
    while !is_sealed().context("waiting for the slot's seal")? {
        std::thread::sleep(Duration::from_millis(100));
    }
    Ok(slot.to())
}
