//! Makes each frame's [extracts](flotilla_protocol::rpc::extracts), and keeps the newest for gateways to collect.
//!
//! They only save work. A gateway that misses one reads the frame.

use crate::pending::{Pending, Session};
use alloy_primitives::{TxHash, map::B256Map};
use flotilla_net::Router;
use flotilla_protocol::{
    Batch, FrameHeader,
    cluster::Role,
    rpc::extracts::{AwaitExtracts, Extract, Extracts, PackedReceipts, Receipt},
};
use foldhash::HashMap;
use parking_lot::Mutex;
use std::{
    collections::VecDeque,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::watch, time::timeout};

const LONG_POLL: Duration = Duration::from_secs(1);
/// A session that has not asked for this long gets no more receipts made.
const SESSION_IDLE: Duration = Duration::from_secs(5);
const KEPT_FRAMES: usize = 512;
const KEPT_BYTES: usize = 32 << 20;

/// Who submitted each of a frame's transactions.
pub type Submitters = Vec<(TxHash, Session)>;

/// The sessions that have transactions in one frame, with their receipts if those were made.
pub type Receipts = HashMap<Session, Option<PackedReceipts>>;

#[derive(Default)]
pub struct Shelf {
    /// When each session last asked.
    sessions: Mutex<HashMap<Session, Instant>>,
    frames: watch::Sender<Frames>,
}

#[derive(Default)]
struct Frames {
    /// How many there have been, kept or not.
    count: u64,
    kept: VecDeque<(Arc<FrameHeader>, Receipts)>,
    bytes: usize,
}

pub fn submitters(included: &[Pending]) -> Submitters {
    let mut submitters = Vec::with_capacity(included.len());
    for pending in included {
        submitters.extend(pending.sessions.iter().map(|session| (pending.transaction.hash, *session)));
    }
    submitters
}

fn bytes(receipts: &Receipts) -> usize {
    receipts.values().flatten().map(|packed| packed.0.len()).sum()
}

impl Shelf {
    /// Whether any gateway has lately asked.
    pub fn is_in_use(&self) -> bool {
        let mut sessions = self.sessions.lock();
        sessions.retain(|_, asked| asked.elapsed() < SESSION_IDLE);
        !sessions.is_empty()
    }

    /// Makes the receipts of the sessions that are asking.
    pub fn receipts(&self, batch: &Batch, submitters: &Submitters) -> Receipts {
        let all = Vec::from_iter(Receipt::all_of(batch));
        let by_hash = B256Map::from_iter(all.iter().map(|receipt| (receipt.context.hash, receipt)));
        let mut lists = HashMap::<_, Vec<_>>::default();
        for (hash, session) in submitters {
            lists.entry(*session).or_default().extend(by_hash.get(hash).copied());
        }
        let is_asking = |session| self.sessions.lock().contains_key(&session);
        let pack =
            |(session, list): (_, Vec<_>)| (session, is_asking(session).then(|| PackedReceipts::pack(&list)));
        lists.into_iter().map(pack).collect()
    }

    pub fn add(&self, header: FrameHeader, receipts: Receipts) {
        metrics::counter!("flotilla_builder_extract_bytes_total").increment(bytes(&receipts) as u64);
        self.frames.send_modify(|frames| {
            while frames.kept.len() >= KEPT_FRAMES || frames.bytes > KEPT_BYTES {
                frames.bytes -= frames.kept.pop_front().map_or(0, |(_, oldest)| bytes(&oldest));
            }
            frames.count += 1;
            frames.bytes += bytes(&receipts);
            frames.kept.push_back((header.into(), receipts));
        });
    }

    pub fn serve(self: &Arc<Self>, router: Router) -> Router {
        let shelf = self.clone();
        router.route_role(Role::Gateway, move |_, request| shelf.clone().collect(request))
    }

    async fn collect(self: Arc<Self>, AwaitExtracts { session, seen }: AwaitExtracts) -> Extracts {
        self.sessions.lock().insert(session, Instant::now());
        let mut frames = self.frames.subscribe();
        // A count that is higher than this process's own comes from before it restarted.
        _ = timeout(LONG_POLL, frames.wait_for(|frames| frames.count != seen)).await;
        let Frames { count, kept, .. } = &*frames.borrow();
        let unseen = kept.iter().skip(kept.len().saturating_sub(count.wrapping_sub(seen) as usize));
        let extract = |(header, receipts): &(Arc<FrameHeader>, Receipts)| {
            let receipts = match receipts.get(&session) {
                Some(made) => Some(made.clone()?),
                None => None,
            };
            Some(Extract { header: header.clone(), receipts })
        };
        Extracts { through: *count, extracts: unseen.filter_map(extract).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_protocol::{Params, RecordHeader, Tip};

    #[tokio::test(start_paused = true)]
    async fn a_session_never_gets_a_header_without_its_receipts() {
        let (shelf, params) = (Arc::<Shelf>::default(), Params::default());
        let position = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains).position();
        let made = Some(PackedReceipts::pack(&[]));
        for (epoch, receipts) in (0..).zip([(1, made.clone()), (1, None), (2, made)]) {
            let header = FrameHeader { epoch, position, redo_cursor: 0, parts: Vec::new() };
            shelf.add(header, Receipts::from_iter([receipts]));
        }
        let collect = async |seen| {
            let Extracts { through, extracts } =
                shelf.clone().collect(AwaitExtracts { session: 1, seen }).await;
            assert_eq!(through, 3);
            Vec::from_iter(extracts.iter().map(|extract| (extract.header.epoch, extract.receipts.is_some())))
        };
        assert_eq!(collect(0).await, [(0, true), (2, false)]);
        assert_eq!(collect(2).await, [(2, false)]);
        assert_eq!(collect(3).await, []);
        assert_eq!(collect(9).await.len(), 2, "the builder has restarted");
    }
}
