//! The `flotilla_` methods, which speak of the whole network.

use super::{Api, Reply};
use crate::{
    block::{Placed, Stage},
    clients::{Connection, hold},
    error::RpcError,
    message::Params,
    mirror::Fate,
    mirror::{Claim, Mirror, Source},
    render::Json,
};
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{B256, U64};
use flotilla_protocol::{Call, CallKind, CallOutcome, Chain, ChainIds, ChainSet, StorageAccess, codec};
use serde_json::{Value, json};
use std::time::{Duration, Instant, UNIX_EPOCH};

/// How many times its entries' size a journal takes while it is made.
const JOURNAL_BYTES: usize = 4;

impl Api {
    pub(super) async fn network_status(&self) -> Reply {
        self.mirror.catch_up().await?;
        let (lease, wait) =
            (self.mirror.lease(), self.sender.as_ref().map(|it| it.longest_wait()).unwrap_or_default());
        let (progress, now) = (self.mirror.progress(), Instant::now());
        let reorgs = progress.reorgs.iter().map(|reorg| {
            json!({
                "agoMs": (now - reorg.at).as_millis(),
                "forkSlot": self.mirror.number(reorg.fork),
                "records": reorg.records,
                "revoked": reorg.revoked,
            })
        });
        let Mirror { source, params, .. } = &*self.mirror;
        let newest = match source {
            Source::Local(_) => {
                Some(self.mirror.env(self.mirror.slot_of(BlockNumberOrTag::Finalized)?).await?)
            }
            Source::Cluster(..) => None,
        };
        let silent = source.view().and_then(|view| view.shards().first_silent());
        let ledger = self.mirror.ledger()?;
        let (heights, open) = (ledger.heights(), ledger.open_env());
        let mut status = json!({
            "openSlot": self.mirror.number(open.slot),
            "sealedSlot": self.mirror.number(heights.sealed),
            "verifiedSlot": self.mirror.number(heights.verified),
            "finalSlot": self.mirror.number(heights.finalized),
            "branch": open.branch,
            "epoch": lease.epoch,
            "builder": lease.holder,
            "chains": self.mirror.params.chains,
            "longestWaitMs": wait.as_millis(),
            "slotMs": self.mirror.params.slot_ms,
            "firstBlock": params.first_block,
            "chainIdBase": self.chain_ids(),
            "builderActive": lease.holder.is_some() && progress.hears_builder(now),
            "sealedAgoMs": (now - progress.sealed_at).as_millis(),
            "redoing": ledger.is_redoing(),
            "paused": open.settings.is_some_and(|settings| settings.paused),
            "stall": progress.stall(params, heights, silent, now),
            "progressSeen": progress.has_seen_progress,
            "reorgs": Vec::from_iter(reorgs),
        });
        if let Some(newest) = newest {
            let age = (UNIX_EPOCH + Duration::from_secs(newest.timestamp)).elapsed().unwrap_or_default();
            status["sealedAgoMs"] = json!(age.as_millis());
            status["stall"] =
                json!(progress.follower_stall(params, source.check(Claim::Present).is_ok(), age, now));
            status["follows"] =
                source.chains(params.all_chains()).iter().map(|chain| chain.id(params.chain_ids)).collect();
        }
        Ok(Json::of(&status))
    }

    pub(super) async fn slot(&self, params: &Params<'_>) -> Reply {
        let slot = self.mirror.resolve_sealed(params.or_default(0)?).await?;
        let Some(header) = self.mirror.header(slot).await?.filter(|header| header.stage != Stage::Open)
        else {
            return Ok(Json::null());
        };
        let block = |chain| {
            let roots = header.roots_of(chain);
            json!({
                "chainId": U64::from(chain.id(self.chain_ids())),
                "hash": header.block(chain).hash,
                "transactions": U64::from(header.totals(chain).listed),
                "stateRoot": roots.map(|roots| roots.after),
                "parentStateRoot": roots.filter(|_| slot > 0).map(|roots| roots.before),
            })
        };
        let (env, blocks) = (&header.record.env, &header.record.blocks);
        Ok(Json::of(&json!({
            "slot": U64::from(self.mirror.number(slot)),
            "number": U64::from(self.mirror.number(slot)),
            "hash": header.hash,
            "parentHash": env.parent,
            "branch": U64::from(env.branch),
            "timestamp": U64::from(env.timestamp),
            "rules": env.rules,
            "transactions": U64::from(header.record.transactions()),
            "gasUsed": U64::from(blocks.iter().fold(0u64, |sum, block| sum.saturating_add(block.totals.gas_used))),
            "recordBytes": U64::from(blocks.iter().map(|block| block.bytes).sum::<u64>()),
            "frames": U64::from(header.record.frames),
            "state": header.stage,
            "blocks": self.mirror.params.all_chains().iter().map(block).collect::<Vec<_>>(),
        })))
    }

    pub(super) fn chain_with_id(&self, id: U64) -> Result<Chain, RpcError> {
        let chain = Chain::from_id(id.to(), self.chain_ids()).filter(|chain| self.has_chain(*chain));
        chain.ok_or_else(|| RpcError::InvalidParams(format!("no chain has the id {id}")))
    }

    pub(super) async fn record(&self, params: &Params<'_>) -> Reply {
        let chains = match params.optional::<Vec<U64>>(1)? {
            Some(ids) => ids.into_iter().map(|id| self.chain_with_id(id)).collect::<Result<_, _>>()?,
            None => self.mirror.params.all_chains(),
        };
        let slot = self.mirror.resolve_sealed(params.required(0)?).await?;
        match self.mirror.record(slot, chains).await? {
            None | Some((_, Stage::Open)) => Ok(Json::null()),
            Some((record, _)) => {
                let mut charge = Connection::current().charge(0);
                let encode = move || {
                    // Its encoding, and that in hex.
                    charge.try_grow(
                        3 * record.blocks.values().flatten().map(|part| part.0.len()).sum::<usize>(),
                    )?;
                    Ok(Json::long_data(&codec::encode(&record)))
                };
                self.workers.reply(encode).await
            }
        }
    }

    pub(super) async fn transaction_status(&self, url: Option<Chain>, params: &Params<'_>) -> Reply {
        let hash = params.required(0)?;
        self.mirror.catch_up().await?;
        let likely = self.sender.as_ref().and_then(|sender| sender.home_of(&hash)).or(url);
        let finalized = self.mirror.ledger()?.heights().finalized;
        let (state, slot, chains, revisions) = match self.mirror.fate(likely, hash).await? {
            Some(Fate::Executed { slot, is_final, chains, revisions }) => (
                if is_final { "final" } else { "executed" },
                Some(self.mirror.number(slot)),
                chains,
                revisions,
            ),
            Some(Fate::Revoked { chains, revisions }) => ("revoked", None, chains, revisions),
            Some(Fate::Dropped { home, revisions }) => ("dropped", None, ChainSet::only(home), revisions),
            None => ("unknown", None, ChainSet::EMPTY, 0),
        };
        let chains: Vec<_> = chains.iter().map(|chain| chain.id(self.chain_ids())).collect();
        let mut status = json!({ "state": state, "slot": slot, "chains": chains, "revisions": revisions });
        // It may have executed in a slot that a follower has yet to reach.
        if slot.is_none() && self.mirror.source.view().is_none() {
            status["searchedThrough"] = json!(self.mirror.number(finalized));
        }
        Ok(Json::of(&status))
    }

    pub(super) async fn journal(&self, url: Option<Chain>, params: &Params<'_>) -> Reply {
        let hash = params.required(0)?;
        self.mirror.catch_up().await?;
        let entries = self.mirror.entries(url, hash).await?;
        if entries.is_empty() {
            return Ok(Json::null());
        }
        hold(JOURNAL_BYTES * entries.iter().map(Placed::bytes).sum::<usize>())?;
        let ids = self.chain_ids();
        self.workers.run(move || Ok(journal_of(&entries, ids))).await
    }
}

fn journal_of(entries: &[Placed], ids: ChainIds) -> Json {
    // Both ends hold each call, but only the far end has its reads and writes.
    let received = entries.iter().flat_map(|transaction| {
        transaction.entry().calls.iter().filter(|call| call.to_chain == transaction.block().chain)
    });
    let mut calls: Vec<_> = received.collect();
    calls.sort_by_key(|call| call.entered);
    Json::of(&calls.into_iter().map(|call| journal_item(call, ids)).collect::<Vec<_>>())
}

fn journal_item(call: &Call, ids: ChainIds) -> Value {
    let accesses = |list: &[StorageAccess]| -> Vec<_> {
        let item = |access: &StorageAccess| json!({ "address": access.address, "slot": B256::from(access.slot), "value": B256::from(access.value) });
        list.iter().map(item).collect()
    };
    let Call { request, response, .. } = call;
    json!({
        "fromChain": call.from_chain.id(ids),
        "toChain": call.to_chain.id(ids),
        "caller": request.caller,
        "to": request.to,
        "value": request.value,
        "gas": U64::from(request.gas),
        "gasUsed": U64::from(response.gas_used),
        "static": request.kind == CallKind::Static,
        "sweep": request.kind == CallKind::Sweep,
        "depth": request.depth,
        "input": request.input,
        "output": response.output,
        "success": response.outcome == CallOutcome::Success,
        "undone": call.undone.is_some(),
        "reads": accesses(&call.effects.reads),
        "writes": accesses(&call.effects.writes),
    })
}
