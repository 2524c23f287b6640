//! Every bound on what clients can make a gateway hold or do. `docs/reference/limits.md` lists them for users.

use std::time::Duration;

/// All that connections may have the gateway hold, unless its cache is larger: their buffers, requests, work in progress
/// and unwritten replies. What an idle subscription takes is bounded by their number instead.
pub const CLIENTS_BYTES: usize = 1 << 30;
/// What an idle HTTP or WebSocket connection takes. They may fill three quarters of the clients' memory.
pub const CONNECTION_BYTES: usize = 48 << 10;
/// What a call's bookkeeping counts as at least.
pub const CALL_BYTES: usize = 2 << 10;
/// A new connection that says nothing for this long is closed. So is one between requests, or in the middle of a body.
pub const FIRST_BYTE_WAIT: Duration = Duration::from_secs(10);
pub const HTTP_IDLE: Duration = Duration::from_secs(120);
pub const BODY_WAIT: Duration = Duration::from_secs(30);
/// A WebSocket that was silent for a whole interval is pinged, and closed if it stays so for another.
pub const PING_INTERVAL: Duration = Duration::from_secs(30);
/// A full gateway writes to each tunnel at least this often. The other end gives up one that is silent for [`FEED_STALL`].
pub const TUNNEL_BEAT: Duration = Duration::from_secs(2);
pub const HEADER_BYTES: usize = 64 << 10;
/// Connections past the limit which are being told so, and for how long. Any more are closed without a word.
/// A listener with few places has one for every 32 of them.
pub const REFUSED_CONNECTIONS: usize = 1_024;
pub const REFUSAL_LINGER: Duration = Duration::from_secs(1);
/// One HTTP body or WebSocket message.
pub const REQUEST_BYTES: usize = 5 << 20;
pub const BATCH_CALLS: usize = 10_000;
/// Once a batch's replies pass this, its remaining reads are answered with an error. Its receipts have as much again.
pub const BATCH_REPLY_BYTES: usize = 64 << 20;
/// Unanswered calls on one WebSocket. Past this the gateway stops reading from it.
pub const SOCKET_BYTES: usize = 256 << 20;
/// Replies that one WebSocket has yet to write. At this its calls wait, and at half of it in receipts its sends are refused.
pub const BACKLOG_BYTES: usize = 64 << 20;
/// What the kernel may hold unsent for one connection. Nothing can overtake that.
pub const UNSENT_BYTES: u32 = 128 << 10;
/// A connection's reads and subscriptions wait while it has this much to write.
pub const UNWRITTEN_BYTES: usize = 16 << 20;
/// A connection that takes no data for this long is closed.
pub const WRITE_STALL: Duration = Duration::from_secs(30);
pub const SOCKET_SUBSCRIPTIONS: usize = 256;
pub const SUBSCRIPTIONS: usize = 1 << 18;
/// Logs that wait for one subscription to send them. Past this it reads on by itself, at its socket's pace.
pub const QUEUED_LOG_BYTES: usize = 4 << 20;
/// A follower that may be further behind its gateway has no `latest` block.
pub const HISTORY_LAG: Duration = Duration::from_secs(10);
/// How often a subscription gets a checkpoint. Other gateways must still hold the slot that its last one names.
pub const CHECKPOINT_SLOTS: u64 = 8;
/// A subscription that cannot get its next event for this long, or cannot tell that there is none, ends.
pub const FEED_STALL: Duration = Duration::from_secs(10);

/// Transactions that were taken in and have no outcome yet.
pub const PENDING_TRANSACTIONS: usize = 1 << 18;
pub const PENDING_BYTES: usize = 256 << 20;
pub const PENDING_LIFETIME: Duration = Duration::from_secs(300);
/// One whose builder has lost its epoch is refused at this age, if no other has taken it.
pub const ORPHAN_LIFETIME: Duration = Duration::from_secs(9);
/// New ones are refused once no builder has kept up for this long. A takeover is shorter.
pub const OUTBOX_STALL: Duration = Duration::from_secs(3);
/// They are also refused while the gateway is this far behind the log. Receipts then wait until it has caught up.
pub const FOLLOWER_LAG: Duration = Duration::from_secs(1);
/// How long a refusal for load waits to learn that the transaction has not executed before. Its outcome is late by then.
pub const SCREEN_TIME: Duration = Duration::from_secs(1);
/// How much of that may go on reaching the log's committed position. Most such refusals are promised in 100 ms.
pub const SCREEN_LAG: Duration = Duration::from_millis(40);
/// So many of the requests that wait for one transaction are handed its receipt. The rest look it up.
pub const RECEIPT_COPIES: usize = 64;
/// How long a send waits for its outcome, unless it names a timeout.
pub const SEND_TIMEOUT: Duration = Duration::from_secs(30);
/// What the gateway's own overload refusals ask clients to wait.
pub const RETRY_AFTER_MS: u32 = 200;
/// Builders send heartbeats through the log, so this much silence means that nothing would execute.
/// So does as much from the builder itself, which answers a gateway at least once a second.
pub const LOG_SILENCE: Duration = Duration::from_secs(5);

/// Reads in progress, on all connections together. A read that can take much memory counts as several.
pub const CONCURRENT_READS: usize = 16_384;
/// Likewise for one WebSocket or batch.
pub const CLIENT_READS: usize = 1_024;
/// Those of them that may be with the workers at once.
pub const CLIENT_JOBS: usize = 16;
/// Searches of the history that one connection's sends may have under way.
pub const CLIENT_LOOKUPS: usize = 512;
pub const READ_TIMEOUT: Duration = Duration::from_secs(20);
/// How long a read waits for the gateway to reach the log's committed position.
pub const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// How long a request for a revoked transaction's receipt waits for the redo, and how many may.
pub const REDO_WAIT: Duration = Duration::from_secs(2);
pub const AWAITED_REDOS: usize = 1 << 18;
/// Rounds of fetching cold keys for one call. Each fetches all that the last run found missing, which may be one key.
/// No key costs under 1,000 gas, counting an account and its code as two, so no call within the gas cap needs more.
pub const FETCH_ROUNDS: usize = flotilla_machine::CALL_GAS_CAP as usize / 1_000;
pub const LOG_QUERY_BLOCKS: u64 = 10_000;
/// A log query that has searched for this long asks for a narrower range, since viem gives it up after 10 s.
pub const LOG_QUERY_TIME: Duration = Duration::from_secs(8);
pub const BLOCKS_FETCHED_AT_ONCE: usize = 16;
/// The logs in one reply, unless it is for one block.
pub const LOG_REPLY_BYTES: usize = 64 << 20;
/// Those in a poll's. viem discards a reply of over 10 MiB and polls again, so it would skip them.
pub const POLL_REPLY_BYTES: usize = 10_000_000;
/// Keys in one `eth_getStorageValues`.
pub const STORAGE_VALUES: usize = 1_024;
/// One page of an address's transactions.
pub const LISTINGS: usize = 1_000;
/// One page of payments. It also ends once it has searched for this long.
pub const PAYMENTS: usize = 10_000;
pub const PAYMENTS_TIME: Duration = Duration::from_secs(2);
pub const CACHED_PAYMENTS_BYTES: u64 = 256 << 20;
pub const FEE_HISTORY_BLOCKS: u64 = 1_024;
/// Addresses and topics in one log query, filter or subscription.
pub const FILTER_TERMS: usize = 10_000;
/// What a filter counts as before its terms.
pub const WATCH_BYTES: usize = 8 << 10;
pub const FILTERS_BYTES: usize = 64 << 20;
/// A poll that has searched for this long gives what it has found.
pub const POLL_TIME: Duration = Duration::from_secs(5);
/// A poll on a socket fails after this long, since viem gives it up after 10 s.
pub const POLL_PATIENCE: Duration = Duration::from_secs(8);
/// How long polls wait to learn whether the client got the reply to an earlier one.
pub const POLL_OVERLAP: Duration = Duration::from_secs(1);
pub const FILTER_IDLE: Duration = Duration::from_secs(300);
