//! Moves a [`Cursor`] through held and stored slots, for subscriptions and for both kinds of poll.

use super::{
    Api,
    logs::LOGS_AT_ONCE,
    logs_after::CARRIED_BYTES,
    watch::{Items, Watch},
};
use crate::{
    block::SlotHeader,
    clients::{Charge, hold},
    error::RpcError,
    history::Candidates,
    ledger::{Cursor, Next, Offset, Reach, Step},
    limits,
    mirror::{Claim, Mirror},
    render::Json,
};
use alloy_eips::BlockNumberOrTag;
use flotilla_protocol::{ChainSet, Slot};
use futures::{StreamExt, TryStreamExt, stream};
use std::{collections::BTreeMap, iter::once, sync::Arc};
use tokio::{sync::watch, time::Instant};

/// Stored slots are fetched this many at a time, or as many as fit these bytes and [`LOGS_AT_ONCE`], and at least one.
const SLOTS_AT_ONCE: usize = 64;
const BYTES_AT_ONCE: u64 = 16 << 20;

#[derive(Clone)]
pub struct Feed {
    pub watch: Watch,
    pub chains: ChainSet,
    /// Just after the last item that it has given.
    pub cursor: Cursor,
}

/// Steps in order, between which there is nothing to report, and the count of what was fetched for them.
#[derive(Default)]
pub struct Steps {
    pub list: Vec<Arc<Step>>,
    _charges: Vec<Charge>,
}

/// What one poll found.
#[derive(Default)]
pub struct Changes {
    pub slots: Vec<SlotChanges>,
    /// Nothing is left for now.
    pub is_complete: bool,
    /// The cursor was on the current branch at some time during the poll.
    pub is_on_branch: bool,
    size: ReplySize,
}

/// A bound on the size of a poll's reply, whose cursor may carry some logs again.
#[derive(Clone, Copy, Default)]
pub struct ReplySize {
    items: usize,
    /// `None` if it has no cursor.
    carried: Option<usize>,
}

impl ReplySize {
    /// A batch's other replies have `taken` these bytes.
    pub fn beside(taken: usize) -> Self {
        Self { items: taken, carried: None }
    }

    pub fn carrying(bytes: usize) -> Self {
        Self { items: 0, carried: Some(bytes) }
    }

    /// A cursor carries a step whole, or not at all.
    fn with_step(self, bytes: usize) -> Self {
        let more = if bytes < CARRIED_BYTES { bytes } else { 0 };
        Self { items: self.items + bytes, carried: self.carried.map(|it| CARRIED_BYTES.min(it + more)) }
    }

    /// A cursor is in hex.
    fn fits(self) -> bool {
        self.items + 2 * self.carried.unwrap_or(0) <= limits::POLL_REPLY_BYTES
    }
}

/// One step's items, of which there are some.
pub struct SlotChanges {
    pub from: Cursor,
    pub removed: bool,
    pub items: Vec<Json>,
}

impl Changes {
    pub fn into_items(self) -> impl Iterator<Item = Json> {
        self.slots.into_iter().flat_map(|slot| slot.items)
    }
}

impl Step {
    /// Where a cursor that is at or within it goes on. A step back begins at the end of the slot before the cursor's.
    pub(super) fn offset_of(&self, cursor: Cursor) -> Offset {
        if cursor.slot == self.from.slot { cursor.offset } else { self.from.offset }
    }

    /// The cursor that has yet to pass its `rest`.
    pub(super) fn cursor_at(&self, rest: Option<Offset>) -> Cursor {
        rest.map_or(self.to, |offset| self.from.with(offset))
    }
}

/// Marked changed whenever a cursor of this reach may have more to pass.
pub fn news(mirror: &Mirror, reach: Reach) -> watch::Receiver<()> {
    match reach {
        Reach::Sealed => mirror.watch_sealed(),
        Reach::Executed => mirror.watch_executed(),
    }
}

impl Api {
    /// The start of a slot, or of the open one if that is earlier. The caller has caught up.
    pub(super) async fn cursor_before(&self, slot: Slot) -> Result<Cursor, RpcError> {
        let open = Cursor::before(self.mirror.ledger()?.open_env());
        Ok(if slot >= open.slot { open } else { Cursor::before(&self.mirror.env(slot.max(1)).await?) })
    }

    /// Where a filter or a subscription starts. For those, `latest` means what is sealed from now on.
    pub(super) async fn first_cursor(&self, from: BlockNumberOrTag) -> Result<Cursor, RpcError> {
        self.mirror.catch_up().await?;
        self.mirror.source.check(Claim::of(from))?;
        self.cursor_before(if from.is_latest() { Slot::MAX } else { self.mirror.slot_of(from)? }).await
    }
}

impl Feed {
    pub fn is_between_slots(&self) -> bool {
        self.cursor.offset == Offset::START
    }

    /// None at the end, or past the slot `last`. Fails with [`RpcError::BranchLost`] if it cannot step back.
    pub async fn steps(&self, api: &Api, last: Slot) -> Result<Steps, RpcError> {
        let (next, restarts) = api
            .mirror
            .ledger()
            .map(|it| (it.next(self.cursor, self.chains, self.watch.reach()), it.restarts()))?;
        // Only a ledger that followed a reorg knows what later frames revise.
        if matches!(self.watch, Watch::Revisions(_, since) if since != restarts || matches!(next, Next::Stored))
        {
            return Err(RpcError::BranchLost);
        }
        let step = match next {
            Next::Step(step) if step.removed || step.from.slot <= last => step.into(),
            Next::Step(_) | Next::End => return Ok(Steps::default()),
            Next::Stored if self.cursor.is_in(&api.mirror.env(self.cursor.slot).await?) => {
                return self.stored_steps(api, last).await;
            }
            Next::Stored => {
                api.mirror.ledger()?.back(self.cursor, self.chains).ok_or(RpcError::BranchLost)?.into()
            }
            Next::Lost => return Err(RpcError::BranchLost),
        };
        Ok(Steps { list: vec![step], _charges: Vec::new() })
    }

    /// The next stored slots to step through, with the chains that may have something there. An index lets it skip.
    async fn stored_slots(&self, api: &Api, last: Slot) -> Result<BTreeMap<Slot, ChainSet>, RpcError> {
        let (first, last) = (self.cursor.slot, last.min(api.mirror.ledger()?.stored_through()));
        match api.candidates(&self.watch, self.chains, first..=last, SLOTS_AT_ONCE).await? {
            // A step takes the cursor to the end of the search, whatever that slot has.
            Some(Candidates { blocks, through }) => {
                Ok(once((through, ChainSet::EMPTY)).chain(blocks).collect())
            }
            None => Ok((first..=last).take(SLOTS_AT_ONCE).map(|slot| (slot, self.chains)).collect()),
        }
    }

    /// The log's headers say which blocks have anything to report, and only those are fetched.
    async fn stored_steps(&self, api: &Api, last: Slot) -> Result<Steps, RpcError> {
        let (cursor, chains, candidates) = (self.cursor, self.chains, self.stored_slots(api, last).await?);
        let headers = stream::iter(candidates.clone()).map(|(slot, _)| api.mirror.final_header(slot));
        let headers: Vec<SlotHeader> = headers.buffered(limits::BLOCKS_FETCHED_AT_ONCE).try_collect().await?;
        let (mut slots, mut wanted, mut bytes, mut logs) = (BTreeMap::new(), Vec::new(), 0, 0);
        for (header, candidates) in headers.into_iter().zip(candidates.into_values()) {
            let is_needed =
                |chain| self.watch.reads(&header, chain) && api.may_hold(&self.watch, chain, header.slot());
            for chain in candidates.iter().filter(|chain| is_needed(*chain)) {
                bytes += header.record.blocks[chain.index()].bytes;
                logs += header.totals(chain).logs;
                wanted.push((chain, header.slot()));
            }
            slots.insert(header.slot(), (header, Vec::new()));
            if bytes >= BYTES_AT_ONCE || logs >= LOGS_AT_ONCE {
                break;
            }
        }
        let blocks = stream::iter(wanted).map(|(chain, slot)| api.stored_block(chain, slot));
        let mut charges = Vec::new();
        for block in blocks.buffered(limits::BLOCKS_FETCHED_AT_ONCE).try_collect::<Vec<_>>().await? {
            let (block, charge) =
                block.ok_or_else(|| RpcError::unavailable("a chain node lacks a final block"))?;
            slots.get_mut(&block.header.slot()).expect("it was wanted").1.push(block);
            charges.push(charge);
        }
        let step = move |(slot, (header, blocks))| {
            let offset = if slot == cursor.slot { cursor.offset } else { Offset::START };
            Ok(Step::through(header, offset, chains, blocks)?.into())
        };
        let list = api.workers.run(move || slots.into_iter().map(step).collect()).await?;
        Ok(Steps { list, _charges: charges })
    }

    /// The next page of a step that the cursor is at or within. `None` once it has passed it. An error moves nothing.
    pub async fn page(&mut self, api: &Api, step: &Arc<Step>) -> Result<Option<Items>, RpcError> {
        if self.cursor == step.to {
            return Ok(None);
        }
        let offset = step.offset_of(self.cursor);
        let (items, rest) = api.page(&self.watch, self.chains, step.clone(), offset).await?;
        self.cursor = step.cursor_at(rest);
        Ok(Some(items))
    }

    /// Gives what fits a reply that starts at `size`, up to the slot `last`. An error moves nothing.
    ///
    /// It ends between slots, unless one alone overfills the reply or its time. A stock client that has lost its filter
    /// goes on from the block after its last log, so it would skip the rest of one that it had in part.
    pub async fn poll(&mut self, api: &Api, last: Slot, size: ReplySize) -> Result<Changes, RpcError> {
        let (mut changes, start) = (Changes { size, ..Changes::default() }, self.cursor);
        match self.add_changes(api, last, &mut changes).await {
            Err(error) if self.cursor == start => Err(error),
            _ => Ok(changes),
        }
    }

    /// Wherever this stops, the cursor is just after `changes`.
    async fn add_changes(&mut self, api: &Api, last: Slot, changes: &mut Changes) -> Result<(), RpcError> {
        let deadline = Instant::now() + limits::POLL_TIME;
        while Instant::now() < deadline {
            let steps = self.steps(api, last).await?;
            if steps.list.is_empty() {
                (changes.is_complete, changes.is_on_branch) = (true, true);
                break;
            }
            for step in &steps.list {
                if !self.add_step(api, step, changes, deadline).await? {
                    return Ok(());
                }
            }
        }
        Ok(())
    }

    /// False if the step does not fit.
    async fn add_step(
        &mut self,
        api: &Api,
        step: &Arc<Step>,
        changes: &mut Changes,
        deadline: Instant,
    ) -> Result<bool, RpcError> {
        let (mut ahead, mut taken, mut items) = (self.clone(), self.cursor, Vec::new());
        // However long it took to fetch, it is given time to be worth that.
        let (mut bytes, deadline) = (0, deadline.max(Instant::now() + limits::POLL_TIME / 2));
        while let Some(page) = ahead.page(api, step).await? {
            bytes += page.json_bytes();
            if !changes.size.with_step(bytes).fits() {
                if !changes.slots.is_empty() || changes.size.items > limits::POLL_REPLY_BYTES / 2 {
                    return Ok(false);
                } else if !items.is_empty() {
                    break;
                }
            }
            hold(page.json_bytes())?;
            items.extend(page.list);
            taken = ahead.cursor;
            if taken != step.to && Instant::now() >= deadline {
                if !changes.slots.is_empty() {
                    return Ok(false);
                }
                break;
            }
        }
        changes.size = changes.size.with_step(bytes);
        (self.cursor, changes.is_on_branch) = (taken, !step.removed);
        if !items.is_empty() {
            changes.slots.push(SlotChanges { from: step.from, removed: step.removed, items });
        }
        Ok(taken == step.to)
    }
}
