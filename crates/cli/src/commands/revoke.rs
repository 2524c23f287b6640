//! `flotilla revoke`: shuts a node's keys or the operator's out of a running cluster, and makes a new one.

use crate::{cluster_dir::ClusterDir, files, operator::Operator, revocations_file::contents};
use anyhow::{Context, Error, Result, ensure};
use flotilla_log::LogClient;
use flotilla_net::{Authority, Caller, Generation, Identity, OPERATOR, PUBLISHER};
use std::{sync::Arc, time::Duration};
use tokio::time::timeout;

const ARCHIVE_PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Args {
    /// A node's name, "operator" or "publisher". Every key made for it so far is revoked
    name: String,
    #[command(flatten)]
    dir: ClusterDir,
    /// Also write a new key to DIR/keys/NAME.pem. This needs authority.pem, and no operator's key
    #[arg(long)]
    reissue: bool,
}

pub async fn run(Args { name, dir, reissue }: Args) -> Result<()> {
    let holder = dir.cluster()?.node(&name).map(Caller::node).or(Caller::of_no_node(&name));
    let holder = holder.with_context(|| {
        format!("{name:?} is neither a node of the config nor {OPERATOR:?} or {PUBLISHER:?}")
    })?;
    match revoke(&dir, &name, reissue.then_some(holder)).await? {
        Some(log) => await_archive(&log).await,
        None => Ok(()),
    }
}

/// A revocation is confirmed only once it would outlast the log's disks.
pub async fn await_archive(log: &LogClient) -> Result<()> {
    let copied = timeout(ARCHIVE_PATIENCE, log.await_archived_revocations()).await;
    copied.map_err(Error::from).and_then(|copied| Ok(copied?)).context(
        "the revocation is in force, but the archive does not have it yet, so a restore could forget it. The log goes \
         on trying. Keep revoked.json, and see `flotilla status`",
    )
}

/// Gives the log that has taken the revocation, if this operator may still ask it.
pub async fn revoke(dir: &ClusterDir, name: &str, reissue_to: Option<Caller>) -> Result<Option<LogClient>> {
    let (cluster, reissue) = (dir.cluster()?, reissue_to.is_some());
    let holders = cluster.nodes.iter().map(|node| &*node.name).chain([OPERATOR]);
    let authority = reissue.then(|| Authority::load(&dir.keys(), holders, name)).transpose()?;
    let identity = match &authority {
        // This key is never stored, and no revocation reaches it. So a thief cannot shut the real operator out.
        Some(authority) => Identity::from_pem(&authority.reissue(&Caller::operator(), Generation::MAX)?)?,
        None => Identity::load(&dir.keys(), OPERATOR)?,
    };
    let listed = identity.listed_as(name);
    let mut operator = Operator { cluster: cluster.into(), net: dir.connect(identity)? };
    let log = operator.log();
    let mut revocations = operator.net.revoked.get();
    let taken = match log.revocations().await {
        Ok(known) => {
            revocations.merge(&known);
            // So that a voter which has yet to stop does not count as ready.
            operator.net.revoked.add(&known);
            log.log_nodes().await?.impose_on(Arc::make_mut(&mut operator.cluster));
            check_quorum_without(&operator, name).await?;
            // The key is made last, so that none is ever newer than the next revocation reaches.
            revocations.0.insert(listed.clone(), revocations.least(&listed) + 1);
            log.revoke(revocations.clone()).await.context("it may not be revoked, so run this again")?;
            println!("revoked every key of {name}");
            files::write_json(&dir.revocations_file(), &contents(revocations.clone()))?;
            (name != OPERATOR || reissue).then_some(log)
        }
        // The log may be waiting for this very node.
        Err(error)
            if reissue
                && dir.holds_key_of(name)
                && dir.is_revoked(name).is_ok_and(|is_revoked| is_revoked) =>
        {
            println!("the key of {name} was revoked before, and nothing more is now: {error}");
            None
        }
        // With its file gone, nothing shows whether its newest key was revoked.
        Err(error) if reissue && !dir.holds_key_of(name) => {
            return Err(error).context(format!(
                "nothing was revoked. To replace a key's missing file without revoking anything, run \
                 `flotilla plan --add --key {name}`"
            ));
        }
        Err(error) => return Err(error).context("nothing was revoked"),
    };
    if let Some((authority, holder)) = authority.zip(reissue_to) {
        // Only an older network's operator may sign exports, and its config names that key if at all.
        let signs_exports = name == PUBLISHER
            || name == OPERATOR && operator.cluster.publisher.is_some() && dir.publishing_as()? == OPERATOR;
        let path = dir.keys().join(format!("{name}.pem"));
        files::write(&path, authority.reissue(&holder, revocations.least(&listed))?)?;
        dir.let_in(name)?;
        println!("its new key is {}", path.display());
        if signs_exports {
            dir.name_publisher(name)?;
        } else if name == OPERATOR && operator.cluster.publisher.is_some() && !dir.holds_key_of(PUBLISHER) {
            eprintln!(
                "If publishers had the old key, replace it with `flotilla plan --add --key publisher`."
            );
        }
    }
    Ok(taken)
}

/// A log with no quorum could not take the entry that reissues a key.
async fn check_quorum_without(operator: &Operator, name: &str) -> Result<()> {
    if operator.cluster.node(name).is_some_and(|node| node.voter) {
        let voters = Vec::from_iter(operator.node_states().await.into_iter().filter(|(node, _)| node.voter));
        let others = voters.iter().filter(|(node, state)| node.name != name && state.is_ready()).count();
        ensure!(
            others > voters.len() / 2,
            "nothing was revoked: without {name} only {others} of the {} voters would be ready, and the log would stop",
            voters.len()
        );
    }
    Ok(())
}
