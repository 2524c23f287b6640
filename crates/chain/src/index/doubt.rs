//! Manifests that release 0.2.0 wrote.
//!
//! After a restore it could take one from a snapshot of the history that was given up, and then add to that. No chunk
//! shows which history it is of. So one that reaches past a restore answers nothing until it has been rebuilt.

use super::Manifest;
use crate::{
    error::Result, history::History, in_thread, snapshot::FIRST_RESTORED_BRANCH, transfer::patiently,
};
use flotilla_log::LogClient;
use futures::future::join_all;

/// Clears those that end before the network's first restore, as far as the log can say now.
pub async fn clear_doubts(log: &LogClient, history: History) -> Result<()> {
    let doubted = history.doubted_manifests();
    if doubted.is_empty() {
        return Ok(());
    }
    let may_have_gone_back = patiently(|| log.status()).await.may_have_gone_back();
    let is_sound = async |through| {
        !may_have_gone_back
            || matches!(log.header(through).await, Ok(Some(last)) if last.header.env.branch < FIRST_RESTORED_BRANCH)
    };
    let verdicts = join_all(doubted.iter().map(|(_, manifest)| is_sound(manifest.through))).await;
    in_thread(move || {
        for ((shard, manifest), is_sound) in doubted.into_iter().zip(verdicts) {
            if is_sound {
                history.set_manifest(shard, Manifest { is_doubted: false, ..manifest })?;
            } else {
                tracing::warn!(%shard, "the archived index may be from before a restore, and will be rebuilt");
            }
        }
        Ok(())
    })
    .await
}
