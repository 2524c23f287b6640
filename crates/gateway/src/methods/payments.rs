//! `flotilla_getPaymentsAfter`: final payments, each once, from a follower or a history server.

mod page;

use super::{Api, Reply};
use crate::{
    clients::hold,
    error::RpcError,
    history::Payment,
    limits,
    message::Params,
    mirror::{Claim, Local, Source},
    render::Json,
    slot_payments::{Need, SlotPayments},
};
use alloy_eips::BlockNumberOrTag::{self, Earliest, Finalized};
use alloy_primitives::{Address, Bytes, TxHash, U64, U256};
use flotilla_protocol::{Chain, ChainSet, RecordHeader, Slot};
use futures::future::join_all;
use page::{Cursor, Filter, Page};
use serde::Serialize;
use std::{
    collections::VecDeque,
    iter::{once, repeat},
    sync::Arc,
};
use tokio::time::Instant;

pub const METHOD: &str = "flotilla_getPaymentsAfter";
/// Slots are read ever more at once while they have few payments.
const MOST_SLOTS_AT_ONCE: Slot = 16;
/// What one takes in a page, and in its reply.
const PAYMENT_BYTES: usize = 1 << 10;

#[derive(Serialize)]
#[serde(rename_all = "camelCase")]
struct Shown {
    chain_id: U64,
    block_number: U64,
    transaction_hash: TxHash,
    index: U64,
    token: Option<Address>,
    from: Address,
    to: Address,
    value: U256,
}

type Read = Result<Arc<SlotPayments>, RpcError>;

/// The first of these slots, and as many of the next as are cheap to read.
async fn read_from(local: &Local, chains: ChainSet, slots: impl Iterator<Item = Slot>) -> VecDeque<Read> {
    let needs = slots.zip(once(Need::Now).chain(repeat(Need::Perhaps)));
    let reads = needs.map(|(slot, need)| local.read(chains, move |history| history.payments(slot, need)));
    join_all(reads).await.into_iter().map_while(Result::transpose).collect()
}

/// Gives a page the next piece of its cursor's slot.
async fn take(local: &Local, page: &mut Page, read: Read) -> Read {
    let (slot, chains, passed) = (read?, page.chains, page.cursor.passed);
    let piece = match slot.clone() {
        slot if slot.is_on_disk() => local.read(chains, move |_| Ok(slot.after(chains, passed)?)).await?,
        slot => slot.after(chains, passed).map_err(RpcError::unavailable)?,
    };
    page.take(&piece).map(|()| slot)
}

impl Api {
    pub(super) async fn payments_after(&self, url: Option<Chain>, params: &Params<'_>) -> Reply {
        let (mirror, chains) = (&self.mirror, self.chains_at(url));
        let Source::Local(local) = &mirror.source else {
            let advice = ": ask a node that runs `flotilla history` or `flotilla follow`";
            return Err(RpcError::MethodNotFound(METHOD.into(), advice));
        };
        let filter: Filter = params.required(0)?;
        let scope = (RecordHeader::genesis(&mirror.params).hash(), chains);
        let newest = mirror.ledger()?.heights().finalized;
        let slot_of = |tag| match tag {
            Earliest => 0,
            BlockNumberOrTag::Number(number) => mirror.params.first_block.nearest_slot(number),
            _ => newest,
        };
        let (from, to) = (filter.from_block.unwrap_or(Earliest), filter.to_block.unwrap_or(Finalized));
        if from.as_number().zip(to.as_number()).is_some_and(|(first, last)| first > last) {
            return Err(super::logs::reversed_range());
        }
        let start = match params.optional::<Bytes>(1)? {
            Some(bytes) => Cursor::decode(scope, &bytes)?,
            None => Cursor::at(slot_of(mirror.source.meant_by(from)?)),
        };
        if let Some(read) = start.last_read().filter(|read| *read > newest) {
            let block = mirror.number(read);
            return Err(RpcError::unavailable(format!("the cursor is ahead: this node lacks block {block}")));
        }

        let (last, deadline) = (slot_of(to).min(newest), Instant::now() + limits::PAYMENTS_TIME);
        let (mut page, mut at_once) = (Page::new(filter, chains, start)?, 1);
        let mut ahead = VecDeque::new();
        while page.cursor.slot <= last && !page.is_full() && Instant::now() < deadline {
            if ahead.is_empty() {
                ahead = read_from(local, chains, (page.cursor.slot..=last).take(at_once as usize)).await;
                let count: u64 = ahead.iter().flatten().map(|slot| slot.count()).sum();
                let are_few = ahead.len() == at_once as usize && count < limits::PAYMENTS as u64;
                at_once = if are_few { MOST_SLOTS_AT_ONCE.min(2 * at_once) } else { 1 };
            }
            let (slot, read) = (page.cursor.slot, ahead.pop_front().expect("the first is needed"));
            match take(local, &mut page, read).await {
                Ok(read) if page.cursor.slot == slot => ahead.push_front(Ok(read)),
                Ok(_) => {}
                Err(error) if page.cursor == start => return Err(error),
                // The next page begins with the failure.
                Err(_) => break,
            }
        }
        drop(ahead);
        let Page { cursor, found, .. } = page;
        let has_ended = matches!(to, Earliest | BlockNumberOrTag::Number(_)) && cursor.slot > slot_of(to);
        // A stale node cannot tell whether there is more.
        let is_in_doubt = !has_ended && mirror.source.check(Claim::Present).is_err();
        if is_in_doubt && cursor == start {
            return Err(RpcError::unavailable(format!(
                "this node is behind the network, and has no block after {}",
                mirror.number(newest)
            )));
        }
        hold(found.len() * PAYMENT_BYTES)?;
        let (ids, first) = (self.chain_ids(), mirror.params.first_block);
        let end = format!(
            r#","cursor":"{}","hasMore":{},"nextBlock":"{:#x}"}}"#,
            cursor.encode(scope),
            cursor.slot <= last || is_in_doubt,
            first.number(cursor.slot)
        );
        let show = move |(slot, Payment { chain, transaction, index, token, from, to, value })| {
            let [chain_id, block_number, index] =
                [chain.id(ids), first.number(slot), index.into()].map(U64::from);
            Json::of(&Shown {
                chain_id,
                block_number,
                transaction_hash: transaction,
                index,
                token,
                from,
                to,
                value,
            })
        };
        let render =
            move || Ok(Json::array(found.into_iter().map(show)).enclosed(&[r#"{"payments":"#], &end));
        self.workers.reply(render).await
    }
}
