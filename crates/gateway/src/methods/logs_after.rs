//! `flotilla_getLogsAfter`: a log filter whose whole state is a [`Token`] that its client holds.

mod token;

pub(super) use token::CARRIED_BYTES;

use super::{
    Api, Reply,
    feed::{Feed, ReplySize},
    log_pages::LogQuery,
    logs::{ends, reversed_range},
    watch::Watch,
};
use crate::{
    error::RpcError,
    ledger::{Cursor, Offset, Reach},
    message::Params,
    mirror::Claim,
    render::Json,
};
use alloy_primitives::Bytes;
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::Chain;
use token::{Scope, Start, Token};

impl Api {
    pub(super) async fn logs_after(&self, url: Option<Chain>, params: &Params<'_>) -> Reply {
        let filter: Filter = params.required(0)?;
        if filter.get_block_hash().is_some() {
            return Err(RpcError::invalid_params("a cursor follows a range of blocks, not a `blockHash`"));
        }
        let ((from, to), chains) = (ends(&filter)?, self.chains_at(url));
        if from.as_number().zip(to.as_number()).is_some_and(|(first, last)| first > last) {
            return Err(reversed_range());
        }
        let scope = Scope::new(chains, &filter);
        let given = params.optional::<Bytes>(1)?.map(|bytes| Token::decode(scope, &bytes)).transpose()?;
        self.mirror.catch_up().await?;
        let (heights, branch) = self.mirror.ledger().map(|it| (it.heights(), it.open_env().branch))?;
        let source = &self.mirror.source;
        // A stale follower cannot tell whether there is more beyond its newest block.
        if heights.slot_of(source.meant_by(to)?) > heights.finalized {
            source.check(Claim::Present)?;
        }
        let final_before = |cursor: Cursor| self.cursor_before(cursor.slot.min(heights.finalized + 1));
        let begin = async |first, start| {
            let cursor = self.cursor_before(first).await?;
            Ok::<_, RpcError>(Token::new(first, start, cursor, final_before(cursor).await?))
        };
        let start = if from.is_latest() { Start::Latest(branch) } else { Start::Number };
        let mut token = match given {
            Some(token) => token,
            None => begin(heights.slot_of(source.meant_by(from)?), start).await?,
        };
        let Cursor { slot, offset, .. } = token.cursor;
        if offset.is_ambiguous(chains) {
            token.restart_slot();
            return Err(RpcError::AmbiguousCursor { from: slot, cursor: token.encode(scope) });
        }
        // Only a node that has caught up with the log can tell that a block which it lacks was abandoned.
        let last_read = if offset == Offset::START { slot.saturating_sub(1) } else { slot };
        if source.view().is_none() && last_read > heights.finalized {
            return Err(RpcError::unavailable(format!(
                "the cursor is ahead: this follower has not reached block {} yet",
                self.mirror.number(last_read)
            )));
        }

        if token.start == Start::Unknown {
            let before = token.first.saturating_sub(1).min(heights.sealed + 1);
            if token.first <= slot
                && before > 0
                && self.mirror.env(before).await?.branch > token.cursor.branch
            {
                let cursor = begin(token.first, Start::Number).await?.encode(scope);
                return Err(RpcError::UnknownStart { from: token.first, cursor });
            }
            token.start = Start::Number;
        }

        let query =
            LogQuery::extended_since(filter.select(self.mirror.number(token.first)..), token.start.since())?;
        let (logs, has_more) = loop {
            let mut feed =
                Feed { watch: Watch::Logs(query.clone(), Reach::Sealed), chains, cursor: token.cursor };
            match feed.poll(self, heights.slot_of(to), ReplySize::carrying(token.carried_bytes())).await {
                Err(RpcError::BranchLost) => match self.leave_branch(&mut token).await? {
                    Some(removals) if removals.is_empty() && token.cursor != feed.cursor => {}
                    removals => break (removals, true),
                },
                changes => {
                    let changes = changes?;
                    let anchor =
                        if changes.is_on_branch { final_before(feed.cursor).await? } else { token.anchor };
                    let has_more = !changes.is_complete;
                    let follow = move || {
                        token.follow(&changes.slots, feed.cursor, anchor);
                        Ok((token, changes.into_items().collect()))
                    };
                    let logs;
                    (token, logs) = self.workers.run(follow).await?;
                    break (Some(logs), has_more);
                }
            }
        };
        let (from, cursor) = (token.cursor.slot, token.encode(scope));
        let Some(logs) = logs else { return Err(RpcError::RemovalsUnknown { from, cursor }) };
        let end = format!(r#","cursor":"{cursor}","hasMore":{has_more}}}"#);
        Ok(Json::array(logs).enclosed(&[r#"{"logs":"#], &end))
    }

    /// Takes a token back to the current branch by what it carries, and gives the removals. `None` if it lacks some.
    async fn leave_branch(&self, token: &mut Token) -> Result<Option<Vec<Json>>, RpcError> {
        let header_of = async |place: Cursor| {
            Ok::<_, RpcError>(self.mirror.header(place.slot).await?.filter(|it| place.is_in(&it.record.env)))
        };
        header_of(token.anchor).await?.ok_or(RpcError::OtherHistory)?;
        let (mut kept, mut cursor) = (0, token.anchor);
        for place in token.unfinal_slots() {
            let Some(header) = header_of(place).await? else { break };
            (kept, cursor) = (kept + 1, Cursor::after(&header));
        }
        token.rewind(kept, cursor)
    }
}
