//! Every method that only reads: which does what, and the bounds that they share.

use super::{
    Api, Client, Origin, Polling, Reply,
    accounts::{Lookup, nonce_asked},
    blocks::{fee_history_count, headers_at_once},
    pending::Amendment,
    turns,
    watch::Watch,
};
use crate::{
    clients::{Delivery, hold, size_of_reply},
    error::RpcError,
    limits,
    message::{Params, parsed_bytes},
    render::Json,
    upstream::{self, Upstream},
    workers::apart,
};
use alloy_primitives::{Bytes, keccak256};
use flotilla_protocol::Chain;
use futures::{FutureExt, future::join};
use serde_json::value::RawValue;
use std::{sync::Arc, time::Duration};
use tokio::time::{Instant, sleep, timeout_at};

/// A reorg can take away the state that a read began on. It then starts again, up to this many times in all.
/// An attempt that lasted a slot does not count: its state grew old while it waited, as it does for a slow client.
const ATTEMPTS: usize = 3;
/// How long a nonce or a call waits for a redo that may change it, and how often it is read again meanwhile.
pub(super) const REDO_WAIT: Duration = Duration::from_secs(8);
const REDO_CHECK: Duration = Duration::from_millis(50);

/// How many simple reads a method counts as, going by the memory that it can take.
pub(super) fn weight(method: &str, params: Option<&str>) -> u32 {
    match method {
        "flotilla_getRecord" | "flotilla_getRecordPiece" | "debug_traceTransaction" => 256,
        "flotilla_getWitness" | "flotilla_getGenesis" | "flotilla_getProof" => 256,
        "debug_traceBlockByNumber" | "debug_traceBlockByHash" => 256,
        "eth_simulateV1" | "eth_getBlockReceipts" | "debug_traceCall" | "flotilla_getBusiestContracts" => 64,
        "flotilla_getGenesisBytes" | "flotilla_getWitnessPiece" => 64,
        "eth_getLogs" | "eth_getFilterLogs" | "eth_getFilterChanges" | "flotilla_getLogsAfter" => 32,
        "eth_getBlockByNumber" | "eth_getBlockByHash" | "eth_getHeaderByNumber" | "eth_getHeaderByHash" => 8,
        "eth_getStorageValues" => 8,
        "eth_getTransactionByBlockNumberAndIndex" | "eth_getTransactionByBlockHashAndIndex" => 8,
        super::payments::METHOD => 256,
        "eth_call" => 2,
        "eth_feeHistory" => {
            Params::parse(params).and_then(|asked| fee_history_count(&asked)).map_or(1, headers_at_once)
        }
        _ => 1,
    }
}

/// How many arguments a read takes. `None` for one that is not served.
pub(super) fn arity(method: &str) -> Option<usize> {
    Some(match method {
        "eth_call" | "eth_estimateGas" | "flotilla_getWitnessPiece" => 4,
        "eth_createAccessList" | "eth_getStorageAt" | "eth_feeHistory" | "debug_traceCall" => 3,
        "flotilla_getProof" | "flotilla_getRecordPiece" | "flotilla_getNonce" => 3,
        "flotilla_getWitness" | "flotilla_getGenesisBytes" | "flotilla_getLogsAfter" | "eth_simulateV1" => 2,
        "eth_getUncleByBlockNumberAndIndex" | "eth_getUncleByBlockHashAndIndex" => 2,
        "eth_getStorageValues" | super::addresses::METHOD | super::payments::METHOD => 2,
        "eth_getHeaderByNumber" | "eth_getHeaderByHash" => 1,
        "eth_baseFee" | "eth_config" | "flotilla_getSilentNodes" => 0,
        "eth_getUncleCountByBlockNumber" | "eth_getUncleCountByBlockHash" => 1,
        "eth_getBalance" | "eth_getTransactionCount" | "eth_getCode" | "flotilla_getRecord" => 2,
        "eth_getBlockByNumber" | "eth_getBlockByHash" | "debug_traceTransaction" => 2,
        "debug_traceBlockByNumber" | "debug_traceBlockByHash" => 2,
        "eth_getTransactionByBlockNumberAndIndex" | "eth_getTransactionByBlockHashAndIndex" => 2,
        "eth_getBlockTransactionCountByNumber" | "eth_getBlockTransactionCountByHash" => 1,
        "eth_getBlockReceipts" | "eth_getTransactionByHash" | "eth_getTransactionReceipt" => 1,
        "eth_getRawTransactionByHash" | "debug_getRawTransaction" | "web3_sha3" => 1,
        "eth_getLogs" | "eth_newFilter" | "eth_newPendingTransactionFilter" => 1,
        "eth_getFilterChanges" => 2,
        "eth_getFilterLogs" | "eth_uninstallFilter" => 1,
        "flotilla_getSlot" | "flotilla_getTransactionStatus" | "flotilla_getJournal" => 1,
        "eth_blockNumber" | "eth_gasPrice" | "eth_newBlockFilter" | "flotilla_getGenesis" => 0,
        "web3_clientVersion" | "net_version" | "net_listening" | "net_peerCount" | "eth_chainId" => 0,
        "eth_syncing" | "eth_mining" | "eth_coinbase" | "eth_accounts" | "eth_blobBaseFee" => 0,
        "eth_maxPriorityFeePerGas" | "flotilla_getStatus" | "flotilla_getBusiestContracts" => 0,
        _ => return None,
    })
}

/// Whether a gateway that only sends answers it itself. It keeps no state, and serves no transactions.
fn needs_no_frames(method: &str) -> bool {
    matches!(method, "flotilla_getStatus" | "eth_gasPrice" | "eth_maxPriorityFeePerGas" | "net_version")
}

impl Client {
    pub(super) async fn read(
        &self,
        url: Option<Chain>,
        method: &str,
        params: Option<&str>,
        polling: Polling,
    ) -> Reply {
        let is_relayed = matches!(self.origin, Origin::Gateway);
        let amendment = if is_relayed { None } else { self.api.amendment(url, method, params) };
        let _held = match amendment.as_ref().map_or(0, Amendment::bytes) {
            0 => None,
            bytes => {
                let mut charge = self.connection.charge(0);
                charge.try_grow(bytes).map(|()| Some(charge))?
            }
        };
        let result = match self.api.upstream() {
            Some(upstream) if !needs_no_frames(method) => {
                let result = Box::pin(self.relay(upstream, url, method, params)).await?;
                self.api.note_shown(method, params, &result);
                result
            }
            _ => {
                let result = self.read_here(url, method, params, polling).await?;
                if method == "eth_getTransactionReceipt" {
                    self.api.note_shown(method, params, &result);
                }
                result
            }
        };
        Ok(match amendment {
            Some(amendment) => {
                if result.is_null() {
                    self.connection.room_for_replies().await;
                }
                amendment.apply(result, self.api.chain_ids())
            }
            None => result,
        })
    }

    pub(super) async fn relay(
        &self,
        upstream: &Arc<Upstream>,
        chain: Option<Chain>,
        method: &str,
        params: Option<&str>,
    ) -> Reply {
        let Origin::Client(links, ..) = &self.origin else {
            return Err(RpcError::unavailable("this gateway only sends"));
        };
        metrics::counter!("flotilla_gateway_relayed_total").increment(1);
        let pushes = self.subscriptions.as_ref().map(|open| &open.socket);
        links
            .ask(upstream, upstream::Call { connection: &self.connection, pushes, chain, method, params })
            .await
    }

    /// The full gateway holds a subscription's events back until the client has its id.
    pub(super) fn start_relayed_once_delivered(&self, id: &Json) -> Option<Delivery> {
        let Origin::Client(links, ..) = &self.origin else { return None };
        let (links, connection, params) = (links.clone(), self.connection.clone(), format!("[{id}]"));
        Some(Delivery::new(move |is_delivered| {
            let method = if is_delivered { super::subscriptions::START } else { "eth_unsubscribe" };
            let (connection, pushes, params) = (&connection, None, Some(&*params));
            links.tell(upstream::Call { connection, pushes, chain: None, method, params });
        }))
    }

    async fn read_here(
        &self,
        url: Option<Chain>,
        method: &str,
        params: Option<&str>,
        polling: Polling,
    ) -> Reply {
        self.api.reads_total.increment(1);
        if let Some(chain) = url
            && let Some(reply) = self.api.look_up_held(chain, method, params).await
        {
            return reply;
        }
        // Most redos end within this wait, which costs no search.
        if method.ends_with("TransactionByHash") && self.api.settled_branch().is_none() {
            Box::pin(self.api.revised_entry(url, params)).await;
        }
        if method != "eth_getTransactionReceipt" {
            return self.read_unless_full(url, method, params, polling).await;
        }
        let branch = || self.api.mirror.ledger().ok().map(|ledger| ledger.open_env().branch);
        loop {
            let asked_on = branch();
            if self.api.settled_branch().is_none()
                && let Some(entry) = Box::pin(self.api.revised_entry(url, params)).await
            {
                return self.api.render_receipt(&self.connection, entry).await;
            }
            let receipt = self.read_unless_full(url, method, params, polling).await?;
            // The read catches up with the log, and may so learn that there is a redo to wait for.
            if !receipt.is_null() || branch() == asked_on {
                return Ok(receipt);
            }
        }
    }

    async fn turn(&self, method: &str, params: Option<&str>) -> Result<turns::Both, RpcError> {
        self.connection.room_for_replies().await;
        self.reads.take(&self.api.reads, weight(method, params)).await
    }

    /// Nothing is allocated for a read until it has a turn, so that refusals leave the time for those that do.
    async fn read_unless_full(
        &self,
        url: Option<Chain>,
        method: &str,
        params: Option<&str>,
        polling: Polling,
    ) -> Reply {
        let turn = self.turn(method, params).await?;
        let reply = Box::pin(self.read_once_sealed(turn, url, method, params, polling)).await;
        reply.map_err(|error| error.numbered(self.api.mirror.params.first_block))
    }

    /// A read that names the open block gives up its turn, waits for the seal, and starts again. So does a proof,
    /// for finality, a nonce, a call or a transaction, for a redo, and any read, for a slow client.
    async fn read_once_sealed(
        &self,
        mut turn: turns::Both,
        url: Option<Chain>,
        method: &str,
        params: Option<&str>,
        polling: Polling,
    ) -> Reply {
        let mirror = &self.api.mirror;
        let asked_at = Instant::now();
        let deadline = asked_at + Duration::from_millis(mirror.params.slot_ms) + limits::READ_TIMEOUT;
        let mut pinned = None;
        loop {
            match self.read_in_turn(turn, url, method, pinned.as_deref().or(params), polling).await {
                Err(RpcError::Unfinal(slot)) => {
                    let asked = Params::parse(params)?;
                    let [address, keys]: [&RawValue; 2] = [asked.required(0)?, asked.required(1)?];
                    let is_final = timeout_at(deadline, self.api.await_finality(slot))
                        .await
                        .or(Err(RpcError::Unfinal(slot)))??;
                    // Its tag may name a later slot by now. After a reorg it must be resolved again.
                    pinned = is_final
                        .then(|| format!("[{address},{keys},{}]", Json::quantity(mirror.number(slot))));
                }
                Err(RpcError::Unsealed(slot)) => {
                    timeout_at(deadline, mirror.await_seal(slot))
                        .await
                        .or(Err(RpcError::Unsealed(slot)))??;
                }
                Err(RpcError::NonceOwed | RpcError::StateOwed) if asked_at.elapsed() < REDO_WAIT => {
                    sleep(REDO_CHECK).await
                }
                // With the wait before and this last one, that makes as long.
                Err(RpcError::TransactionOwed) if asked_at.elapsed() < REDO_WAIT - 2 * limits::REDO_WAIT => {
                    join(sleep(REDO_CHECK), Box::pin(self.api.revised_entry(url, params))).await;
                }
                Err(RpcError::SlowClient) => {}
                reply => return reply,
            }
            turn = self.turn(method, params).await?;
        }
    }

    async fn read_in_turn(
        &self,
        (_own_turn, turn): turns::Both,
        url: Option<Chain>,
        method: &str,
        params: Option<&str>,
        polling: Polling,
    ) -> Reply {
        let (api, method, params) = (self.api.clone(), method.to_owned(), params.map(String::from));
        let read = async move {
            // The copy, and what is parsed from it.
            hold(params.as_ref().map_or(0, |text| text.len() + parsed_bytes(text)))?;
            let (_turn, params) = (turn, Params::parse(params.as_deref())?);
            let mut attempts = 0;
            while attempts < ATTEMPTS {
                let started = Instant::now();
                match api.read(url, &method, &params).await {
                    Err(RpcError::Superseded) => {}
                    reply => return reply,
                }
                attempts += usize::from(started.elapsed().as_millis() < api.mirror.params.slot_ms.into());
            }
            Err(RpcError::Superseded)
        };
        // Boxed, so that a read takes little memory while it waits to start again.
        let read = Box::pin(self.connection.scope(self.connection.in_time(read)));
        if polling == Polling::Steady {
            return read.await;
        }
        // While its call is paused, the read must not hold its turn, nor go uncounted.
        let connection = self.connection.clone();
        apart(read.map(move |reply| Ok(connection.outgoing(size_of_reply(&reply), reply)))).await?.reply
    }
}

impl Api {
    pub(super) async fn read(&self, url: Option<Chain>, method: &str, params: &Params<'_>) -> Reply {
        let chain = url.ok_or(RpcError::NoChain);
        arity(method).map_or(Ok(()), |count| params.at_most(count))?;
        match method {
            "web3_clientVersion" => Ok(Json::of(&concat!("flotilla/v", env!("CARGO_PKG_VERSION")))),
            "web3_sha3" => Ok(Json::of(&keccak256(params.required::<Bytes>(0)?))),
            "net_version" => Ok(Json::of(&chain?.id(self.chain_ids()).to_string())),
            "net_listening" => Ok(Json::of(&true)),
            "net_peerCount" | "eth_maxPriorityFeePerGas" => Ok(Json::quantity(0u8)),
            "eth_chainId" => Ok(Json::quantity(chain?.id(self.chain_ids()))),
            "eth_syncing" => self.mirror.reach_present().await.map(|()| Json::of(&false)),
            "eth_config" => self.config(chain?),
            "eth_mining" => Ok(Json::of(&false)),
            "eth_coinbase" => {
                self.mirror.reach_present().await?;
                Ok(Json::of(&self.mirror.params.coinbase_in(self.mirror.ledger()?.open_env())))
            }
            "eth_accounts" => Ok(Json::array([])),
            "eth_sendTransaction" | "eth_signTransaction" | "eth_sign" => Err(RpcError::NoKeys),

            "eth_gasPrice" | "eth_baseFee" => Ok(Json::quantity(self.mirror.gas_price().await?)),
            "eth_blobBaseFee" => Ok(Json::quantity(1u8)),
            "eth_feeHistory" => self.fee_history(chain?, params).await,

            "eth_getBalance" => self.look_up(chain?, Lookup::balance(params)?).await,
            "eth_getTransactionCount" | "flotilla_getNonce" => {
                self.nonce(nonce_asked(chain?, method, params)?).await
            }
            "eth_getCode" => self.code(chain?, params).await,
            "eth_getStorageAt" => self.look_up(chain?, Lookup::storage(params)?).await,
            "eth_getStorageValues" => self.storage_values(chain?, params).await,
            "eth_call" => self.call(chain?, params).await,
            "eth_estimateGas" => self.estimate_gas(chain?, params).await,
            "eth_createAccessList" => self.create_access_list(chain?, params).await,
            "eth_simulateV1" => self.simulate_blocks(chain?, params).await,
            "debug_traceCall" => self.trace_call(chain?, params).await,
            "debug_traceBlockByNumber" | "debug_traceBlockByHash" => self.trace_block(chain?, params).await,
            "debug_traceTransaction" => self.trace_transaction(url, params).await,

            "eth_blockNumber" => self.block_number().await,
            "eth_getBlockByNumber" | "eth_getBlockByHash" => self.block(chain?, params).await,
            "eth_getHeaderByNumber" | "eth_getHeaderByHash" => self.header(chain?, params).await,
            "eth_getBlockReceipts" => self.block_receipts(chain?, params).await,
            "eth_getBlockTransactionCountByNumber" | "eth_getBlockTransactionCountByHash" => {
                self.count_in_block(chain?, params, |totals| totals.listed).await
            }
            "eth_getUncleCountByBlockNumber" | "eth_getUncleCountByBlockHash" => {
                self.count_in_block(chain?, params, |_| 0).await
            }
            "eth_getUncleByBlockNumberAndIndex" | "eth_getUncleByBlockHashAndIndex" => Ok(Json::null()),
            "eth_getTransactionByBlockNumberAndIndex" | "eth_getTransactionByBlockHashAndIndex" => {
                self.transaction_at(chain?, params).await
            }
            "eth_getTransactionByHash" => self.transaction(chain?, params).await,
            "eth_getRawTransactionByHash" | "debug_getRawTransaction" => {
                self.raw_transaction(chain?, params).await
            }
            "eth_getTransactionReceipt" => self.receipt(url, params).await,

            "eth_getLogs" => self.logs(chain?, params.required(0)?).await,
            "eth_newFilter" => self.new_filter(chain?, Watch::new_logs(params.required(0)?)?).await,
            "eth_newBlockFilter" => self.new_filter(chain?, Watch::BlockHashes).await,
            "eth_newPendingTransactionFilter" => {
                self.new_filter(chain?, Watch::Transactions { in_full: params.or_default(0)? }).await
            }
            "eth_getFilterChanges" => self.filter_changes(params).await,
            "eth_getFilterLogs" => self.filter_logs(params).await,
            "eth_uninstallFilter" => self.uninstall_filter(params),

            "flotilla_getStatus" => self.network_status().await,
            "flotilla_getSilentNodes" => self.silent_nodes().await,
            "flotilla_getBusiestContracts" => self.busiest_contracts().await,
            "flotilla_getSlot" => self.slot(params).await,
            "flotilla_getRecord" => self.record(params).await,
            "flotilla_getRecordPiece" => self.record_piece(params).await,
            "flotilla_getWitness" => self.witness(params).await,
            "flotilla_getWitnessPiece" => self.witness_piece(params).await,
            "flotilla_getGenesis" => self.genesis().await,
            "flotilla_getGenesisBytes" => self.genesis_bytes(params).await,
            "flotilla_getProof" => self.proof(chain?, params).await,
            "flotilla_getTransactionStatus" => self.transaction_status(url, params).await,
            "flotilla_getLogsAfter" => self.logs_after(url, params).await,
            super::addresses::METHOD => self.transactions_by_address(url, params).await,
            super::payments::METHOD => self.payments_after(url, params).await,
            "flotilla_getJournal" => self.journal(url, params).await,
            _ => Err(super::unserved::not_found(method)),
        }
    }
}
