//! Gives followers the log's commits.

use super::{Routes, Shelves, leader::begin_history};
use crate::{
    ledger::{Ledger, Notice},
    messages::*,
    server::{Voter, guard, pacer::Pacer},
};
use flotilla_net::{Caller, Router};
use flotilla_protocol::Event;
use std::sync::Arc;

/// About the size of a notice of a seal or of roots.
const RECORD_NOTICE_BYTES: usize = 20 << 10;

pub(super) fn add(router: Router, voter: Arc<Voter>, shelves: Arc<Shelves>) -> Router {
    let router = Routes(router, voter.clone())
        .add(None, |voter, _, Subscribe { with_frames }| async move {
            begin_history(&voter).await?;
            voter
                .read_confirmed(|ledger| {
                    (ledger.replay(with_frames), Cursor { index: ledger.index(), mark: ledger.mark() })
                })
                .await
        })
        .0;
    Routes(router, Arc::new((voter, shelves)))
        .add(None, |node, caller, request| async move { poll(&node.0, &node.1.pacer, caller, request).await })
        .0
}

async fn poll(voter: &Voter, pacer: &Pacer, caller: Caller, request: Poll) -> Result<Polled, NotLeader> {
    voter.lead(|_, _| ())?;
    let Poll { with_frames, after } = request;
    // A new leader may not have applied all that the follower has seen.
    let is_ahead = |ledger: &Ledger| after.index > ledger.index();
    if !(voter.feed.read(is_ahead) && voter.read_confirmed(is_ahead).await?) {
        voter.feed.wait_for_notices(after.index, with_frames, request.hold()).await;
    }
    voter.confirm_lead().await?;
    let epoch = voter.feed.read(|ledger| ledger.lease().epoch);
    let silence = (epoch, voter.lead(|roster, acked| roster.builder_silence(epoch, acked))?);
    let news = voter.feed.news(after, with_frames, silence);
    if matches!(news, Polled::OtherHistory) {
        voter.trust.lose(voter.feed.read(|ledger| guard::loss(ledger, &caller.name, after)));
    }
    if let (false, Polled::News { notices, .. }) = (with_frames, &news) {
        // Hundreds of followers of records are woken at once, and frames must not wait behind them.
        let is_large = |(_, notice): &&(_, Notice)| {
            matches!(notice, Notice::Other(Event::Sealed { .. } | Event::Verified { .. }))
        };
        pacer.pace(notices.iter().filter(is_large).count() * RECORD_NOTICE_BYTES).await;
    }
    Ok(news)
}
