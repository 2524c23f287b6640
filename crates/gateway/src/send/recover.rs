//! Signature recovery, the largest cost of a send.
//!
//! Its threads give way to those that read sockets. When cores run short, the backlog must form in the intake, which
//! refuses its excess, and not among unread requests, where nothing sees it.
//!
//! Such a thread can wait long for a core, so it must never hold the pending lock, which every refusal needs.
//! Ordinary tasks carry chunks to the threads and back, and another is started for each chunk that piles up. So sends
//! gather only while a chunk is being recovered.
//!
//! A few signatures take less time than the way to a thread and back, so the task recovers those itself. It first lets
//! every socket that is ready be read. The fuller the gateway is, the more that brings, and then the threads get it.

use super::{
    Sender,
    pending::{Authorizations, Nonce, Pending},
};
use alloy_consensus::Transaction as _;
use alloy_primitives::{Address, TxHash, U256};
use flotilla_protocol::{Transaction, recover_signer};
use flotilla_signatures::recover_signers;
use parking_lot::Mutex;
use std::{sync::Arc, time::Instant};
use tokio::runtime::{Builder, Handle, Runtime};

/// About 0.4 ms of work, or 3 ms on a processor that recovers one at a time.
const CHUNK: usize = 64;
/// So that a thread has work while the tasks that feed it wait for their turn.
const CHUNKS_PER_THREAD: usize = 4;
/// The most that a task recovers itself, in sends and in their bytes.
const FEW: usize = 16;
const FEW_BYTES: usize = 32 << 10;
const NICENESS: i32 = 8;
/// The authorizations of each kind that are always recovered in a transaction. Nobody has paid for that yet.
const MOST_AUTHORITIES: usize = 8;
/// The further ones that all transactions share, which is about a tenth of a core. One can pay for 670.
const SPARE_PER_SECOND: usize = 2_048;

/// A transaction's hash, its signer, and its authorizations.
type Recovered = (TxHash, Option<Address>, Authorizations);

/// When the present second began, and how many of its spare recoveries are taken.
#[derive(Default)]
struct Spare(Mutex<Option<(Instant, usize)>>);

impl Spare {
    fn take(&self, now: Instant) -> bool {
        let mut second = self.0.lock();
        second.take_if(|(began, _)| now.saturating_duration_since(*began).as_secs() > 0);
        let (_, taken) = second.get_or_insert((now, 0));
        *taken += 1;
        *taken <= SPARE_PER_SECOND
    }
}

/// They are apart from the node's, because a thread cannot regain its priority.
pub(super) struct Threads {
    count: usize,
    handle: Handle,
    spare: Arc<Spare>,
    /// Only its blocking pool is used.
    runtime: Option<Runtime>,
}

impl Threads {
    pub fn new(count: usize) -> Self {
        let give_way = || _ = rustix::process::nice(NICENESS);
        let mut threads = Builder::new_current_thread();
        threads.max_blocking_threads(count).thread_name("recover").on_thread_start(give_way);
        let runtime = threads.build().expect("it has no drivers to fail");
        Self { count, handle: runtime.handle().clone(), spare: Arc::default(), runtime: Some(runtime) }
    }
}

impl Drop for Threads {
    /// A task may not wait for a runtime's threads.
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// One such task. It is counted under the pending lock, and must be started once that is released.
#[must_use]
pub(super) struct Recoverer(Arc<Sender>);

impl Recoverer {
    /// Counts one more, if the intake needs it.
    pub fn enlist(sender: &Arc<Sender>, pending: &mut Pending) -> Option<Self> {
        let needed = pending.unrecovered().div_ceil(CHUNK).min(CHUNKS_PER_THREAD * sender.recovery.count);
        (pending.recoverers < needed).then(|| {
            pending.recoverers += 1;
            Self(sender.clone())
        })
    }

    pub fn start(self) {
        let alarm = self.0.node.net.alarm.clone();
        tokio::spawn(alarm.guard(async move {
            let (Threads { handle, spare, .. }, mut has_waited) = (&self.0.recovery, false);
            loop {
                if !has_waited {
                    tokio::task::yield_now().await;
                }
                let Some(chunk) = self.take() else { return };
                has_waited = !is_quick(&chunk);
                let recovered = if has_waited {
                    let spare = spare.clone();
                    let recovered = handle.spawn_blocking(move || recover(chunk, &spare)).await;
                    recovered.expect("recovery does not panic, and its threads never stop")
                } else {
                    recover(chunk, spare)
                };
                if !self.hand_in(recovered) {
                    return;
                }
            }
        }));
    }

    /// If nothing waits, this task is no longer counted.
    fn take(&self) -> Option<Vec<Transaction>> {
        let mut pending = self.0.pending();
        let chunk = pending.take_unrecovered(CHUNK, Instant::now());
        pending.recoverers -= usize::from(chunk.is_empty());
        (!chunk.is_empty()).then_some(chunk)
    }

    /// False if nothing waits, and then this task is no longer counted.
    fn hand_in(&self, signers: Vec<Recovered>) -> bool {
        let mut pending = self.0.pending();
        for (hash, signer, authorizations) in signers {
            pending.note_authorizations(&hash, authorizations);
            pending.recovered(hash, signer);
        }
        let has_more = pending.unrecovered() > 0;
        pending.recoverers -= usize::from(!has_more);
        drop(pending);
        self.0.queued.notify_one();
        has_more
    }
}

fn is_quick(chunk: &[Transaction]) -> bool {
    chunk.len() <= FEW
        && chunk.iter().map(|it| it.raw.len()).sum::<usize>() <= FEW_BYTES
        && chunk.iter().all(|it| it.envelope.authorization_list().is_none())
}

fn recover(chunk: Vec<Transaction>, spare: &Spare) -> Vec<Recovered> {
    let recovered = |(transaction, signer): (&Transaction, Option<Address>)| {
        (
            transaction.hash,
            signer,
            signer
                .map(|signer| authorizations(transaction, signer, || spare.take(Instant::now())))
                .unwrap_or_default(),
        )
    };
    chunk.iter().zip(recover_signers(&chunk)).map(recovered).collect()
}

fn authorizations(
    transaction: &Transaction,
    signer: Address,
    take_spare: impl Fn() -> bool,
) -> Authorizations {
    let (home, mut own, mut carried) = (transaction.home, 0, Vec::new());
    let listed = transaction.envelope.authorization_list().unwrap_or_default().iter();
    let for_home =
        listed.filter(|signed| [U256::ZERO, U256::from(transaction.chain_id())].contains(&signed.chain_id));
    // Those that may be the signer's have an allowance of their own, so that they are found anywhere in a long list.
    let mut allowed = [MOST_AUTHORITIES; 2];
    for signed in for_home {
        let is_next = transaction.nonce().checked_add(1 + u64::from(own)) == Some(signed.nonce);
        match &mut allowed[usize::from(is_next)] {
            0 if !take_spare() => continue,
            left => *left = left.saturating_sub(1),
        }
        match signed.signature().ok().and_then(|it| recover_signer(&it, signed.signature_hash())) {
            Some(authority) if authority == signer && !transaction.sender().is_keyed() => {
                own += u16::from(is_next)
            }
            Some(authority) => carried
                .push(Nonce { sender: flotilla_protocol::Sender::own(home, authority), nonce: signed.nonce }),
            None => {}
        }
    }
    Authorizations { own, carried: carried.into() }
}
