//! Copies one frame's body to the log's nodes.
//!
//! A small body goes whole to each holder, so that the slowest of them delays nothing. Of a large one each gets a
//! third, and they exchange those. That is sooner on slow links and takes a third of the builder's traffic, but it
//! needs all three to be prompt. If they are not, the body goes whole after all.

use super::{
    Safety,
    stores::{Store, Stores, patience},
};
use crate::{
    COPIES,
    ledger::StoreId,
    messages::{PutBody, PutPiece, Share, StoreError},
};
use bytes::Bytes;
use flotilla_protocol::{FrameHash, rpc::Request};
use futures::FutureExt;
use std::{
    pin::pin,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};
use tokio::{
    sync::mpsc,
    time::{sleep, timeout},
};

/// The least size at which a body goes in pieces. It takes 9 ms to cross a slow link whole.
pub(super) const LARGE_BODY: usize = 320 << 10;
/// Every frame waits for the leader's disk, links and cores. With this many nodes it gets bodies only in another's stead.
const NODES_TO_SPARE_LEADER: usize = 6;
const RETRY_PAUSE: Duration = Duration::from_millis(20);
const PUT_TIMEOUT: Duration = Duration::from_secs(5);
/// A node that owes acknowledgements for this much is sent no more. Repair gives it its copies later.
const MAX_UPLOADING_BYTES: usize = 32 << 20;

type Ack = (StoreId, Result<(), StoreError>);

pub(super) struct Upload<'a> {
    pub stores: &'a Stores,
    pub safety: &'a Safety,
    /// Its place among the stores, which start with the voters.
    pub leader: usize,
    pub frame: FrameHash,
    pub body: Bytes,
    /// Counts frames, and spreads them over the nodes.
    pub turn: usize,
}

impl Upload<'_> {
    /// Returns the body's holders once enough have synced it. The last copy goes on being sent.
    pub async fn run(&self, large: usize) -> Result<Vec<StoreId>, String> {
        let healthy =
            |store: &Arc<Store>| store.has_room.load(Relaxed) && !store.is_suspect() && !store.is_silent();
        let best = (self.body.len() >= large).then(|| self.choose(COPIES, |_| false));
        let Some(holders) =
            best.and_then(|best| <[_; COPIES]>::try_from(best).ok()).filter(|best| best.iter().all(healthy))
        else {
            return self.whole(true).await;
        };
        let queued = holders.iter().map(|store| store.uploading.load(Relaxed)).max().unwrap_or(0);
        // Falling back triples the traffic, which is the last thing that a busy builder needs.
        let wait = 2 * patience((self.body.len() + queued) as u64);
        let mut in_pieces = pin!(self.in_pieces(&holders).fuse());
        if let Ok(Some(holders)) = timeout(wait, &mut in_pieces).await {
            return Ok(holders);
        }
        metrics::counter!("flotilla_log_late_pieces_total").increment(1);
        holders.iter().for_each(|store| store.shun());
        tokio::select! {
            biased;
            Some(holders) = in_pieces => Ok(holders),
            whole = self.whole(false) => whole,
        }
    }

    /// Gives up once too few holders are left to succeed.
    async fn in_pieces(&self, stores: &[Arc<Store>; COPIES]) -> Option<Vec<StoreId>> {
        let (acks, mut answers) = mpsc::channel(COPIES);
        let holders = stores.each_ref().map(|store| store.id);
        let cut = |place: usize| place * self.body.len() / COPIES;
        for (place, store) in stores.iter().enumerate() {
            let piece = self.body.slice(cut(place)..cut(place + 1));
            let bytes = piece.len();
            put(store, PutPiece { frame: self.frame, holders, place: place as u8, piece }, bytes, &acks);
        }
        let (mut synced, mut sending) = (Vec::new(), holders.to_vec());
        while !self.is_safe(&synced) {
            if !self.is_safe(&[&synced[..], &sending].concat()) {
                return None;
            }
            let (id, answer) = answers.recv().await?;
            sending.retain(|other| *other != id);
            synced.extend(answer.is_ok().then_some(id));
        }
        Some([synced, sending].concat())
    }

    /// With `pass_on`, the first choice of holders passes the body on. No others do, so no follower gets it twice.
    async fn whole(&self, mut pass_on: bool) -> Result<Vec<StoreId>, String> {
        let (acks, mut answers) = mpsc::channel(COPIES);
        let (mut synced, mut sending) = (Vec::new(), Vec::new());
        let mut wanted = COPIES;
        loop {
            let all = self.stores.all();
            if self.is_safe(&synced) {
                return Ok(self.holders(synced, sending));
            }
            let tried = |id| synced.contains(&id) || sending.contains(&id);
            // Copies in one place may be as many as wanted, and still not enough.
            let least = usize::from(!self.is_safe(&[&synced[..], &sending].concat()));
            let spare = self.choose(wanted.saturating_sub(synced.len() + sending.len()).max(least), tried);
            sending.extend(spare.iter().map(|store| store.id));
            for store in &spare {
                let share = pass_on.then(|| Share::among(&sending, store.id));
                put(store, PutBody { body: self.body.clone(), share }, self.body.len(), &acks);
            }
            pass_on = false;
            // A busy link is no fault, and more copies would only fill the others.
            let awaited = || all.iter().filter(|store| sending.contains(&store.id));
            let queued = awaited().map(|store| store.uploading.load(Relaxed)).min().unwrap_or(0);
            // The wait before trying one more node grows, so that disks that are all slow get little extra work.
            let wait = patience(queued.max(self.body.len()) as u64) * (1 << (2 * (wanted - COPIES)));
            match timeout(wait, answers.recv()).await {
                Ok(Some((id, answer))) => {
                    sending.retain(|other| *other != id);
                    match answer {
                        Ok(()) => synced.push(id),
                        Err(StoreError::Invalid(cause)) => return Err(cause),
                        Err(_) => {}
                    }
                }
                _ => {
                    awaited().for_each(|store| store.shun());
                    wanted = (wanted + 1).min(COPIES + 2);
                }
            }
        }
    }

    fn is_safe(&self, holders: &[StoreId]) -> bool {
        self.safety.is_met(&self.stores.all(), |store| holders.contains(&store.id))
    }

    /// A frame names only [`COPIES`] nodes, which must be enough by themselves.
    fn holders(&self, mut synced: Vec<StoreId>, sending: Vec<StoreId>) -> Vec<StoreId> {
        for place in (0..synced.len()).rev() {
            if synced.len() > COPIES && self.is_safe(&[&synced[..place], &synced[place + 1..]].concat()) {
                synced.remove(place);
            }
        }
        synced.into_iter().chain(sending).take(COPIES).collect()
    }

    /// The best `count` nodes that have not been `tried`.
    fn choose(&self, count: usize, tried: impl Fn(StoreId) -> bool) -> Vec<Arc<Store>> {
        let all = self.stores.all();
        let mut in_turn = Vec::from_iter(all.iter());
        let leader = (all.len() >= NODES_TO_SPARE_LEADER).then(|| in_turn.remove(self.leader));
        let first = self.turn * COPIES % in_turn.len();
        in_turn.rotate_left(first);
        if self.safety.has_zones() {
            // Taking turns would favour the first node of each zone.
            in_turn.sort_by_key(|store| self.frame[usize::from(store.id) % self.frame.len()]);
        }
        let is_spare =
            |store: &&Arc<Store>| !tried(store.id) && store.uploading.load(Relaxed) < MAX_UPLOADING_BYTES;
        let mut spare: Vec<_> = in_turn.into_iter().chain(leader).filter(is_spare).cloned().collect();
        // A node that owes more than a few frames is slow, and is used last.
        let backlog = |store: &Store| store.uploading.load(Relaxed) / (4 * self.body.len() + (1 << 20));
        let trouble = |store: &Store| (!store.has_room.load(Relaxed), store.is_suspect());
        spare.sort_by_cached_key(|store| (trouble(store), backlog(store)));
        // Among nodes that are well, each machine and each zone gets a copy before any gets a second.
        let mut chosen = Vec::<Arc<Store>>::new();
        while chosen.len() < count {
            let used = all.iter().filter(|store| tried(store.id)).chain(&chosen);
            let used = Vec::from_iter(used.map(|store| &store.address));
            let rank = |&at: &usize| (trouble(&spare[at]), self.safety.crowding(&spare[at].address, &used));
            let Some(best) = (0..spare.len()).min_by_key(rank) else { break };
            chosen.push(spare.remove(best));
        }
        chosen
    }
}

/// The call goes on even if nobody waits for its answer.
fn put<R>(store: &Arc<Store>, request: R, bytes: usize, acks: &mpsc::Sender<Ack>)
where
    R: Request<Response = Result<(), StoreError>> + Send + Sync + 'static,
{
    let (store, acks) = (store.clone(), acks.clone());
    if store.uploading.fetch_add(bytes, Relaxed) == 0 {
        store.hear();
    }
    tokio::spawn(async move {
        let answer = store.peer.call(&request, PUT_TIMEOUT).await;
        let answer = answer.unwrap_or_else(|error| Err(StoreError::Failed(error.to_string())));
        store.uploading.fetch_sub(bytes, Relaxed);
        if let Err(error) = &answer {
            store.shun();
            if *error == StoreError::Full {
                store.has_room.store(false, Relaxed);
            }
            sleep(RETRY_PAUSE).await;
        } else {
            store.hear();
        }
        _ = acks.send((store.id, answer)).await;
    });
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::messages::StoreInfo;
    use flotilla_net::testing::{TestCluster, specs};
    use flotilla_protocol::{Params, cluster::Role, codec::hash_bytes};
    use std::collections::HashSet;

    /// For five voters and one other node, with these zones and hosts.
    fn is_safe(zones: Option<[u8; 6]>, hosts: [u8; 6], holders: &[StoreId]) -> bool {
        let test = TestCluster::new(Params::default(), specs(Role::Log, 6));
        let mut cluster = (*test.cluster).clone();
        for (place, node) in cluster.nodes.iter_mut().enumerate() {
            node.zone = zones.map(|zones| zones[place].to_string());
            (node.voter, node.host) = (place < 5, format!("127.0.0.{}", hosts[place]));
        }
        let stores = Stores::new(test.operator(), cluster.nodes.iter().map(Into::into));
        Safety::of(&cluster).is_met(&stores.all(), |store| holders.contains(&store.id))
    }

    #[test]
    fn copies_are_enough_once_they_outlast_any_minority_and_any_zone_that_may_be_lost() {
        let apart = [1, 2, 3, 4, 5, 6];
        assert!(!is_safe(None, apart, &[0, 1]) && is_safe(None, apart, &[0, 1, 5]));
        assert!(!is_safe(None, [1, 2, 3, 4, 5, 1], &[0, 1, 5]), "two are on one machine");
        assert!(is_safe(None, [1; 6], &[0, 1, 5]), "there is no other machine");
        let zones = Some([0, 0, 1, 1, 2, 0]);
        assert!(!is_safe(zones, apart, &[0, 1, 5]) && is_safe(zones, apart, &[0, 1, 4]));
        assert!(is_safe(Some([0, 0, 0, 1, 1, 1]), apart, &[0, 1, 2]), "nothing survives that zone");
    }

    #[test]
    fn a_body_goes_to_three_machines_though_one_has_several_nodes() {
        let test = TestCluster::new(Params::default(), specs(Role::Log, 5));
        let mut cluster = (*test.cluster).clone();
        cluster
            .nodes
            .iter_mut()
            .zip([1, 2, 3, 3, 3])
            .for_each(|(node, at)| node.host = format!("127.0.0.{at}"));
        let stores = &Stores::new(test.operator(), cluster.nodes.iter().map(Into::into));
        let safety = &Safety::of(&cluster);
        for turn in 0..5 {
            let upload =
                Upload { stores, safety, leader: 0, frame: FrameHash::ZERO, body: Bytes::new(), turn };
            let holders = upload.choose(COPIES, |_| false);
            assert_eq!(HashSet::<_>::from_iter(holders.iter().map(|it| &it.address.host)).len(), 3);
        }
    }

    #[test]
    fn a_body_goes_to_three_zones_and_a_zone_s_nodes_share_its_copies() {
        let mut nodes = specs(Role::Log, 9);
        for (place, node) in nodes.iter_mut().enumerate() {
            node.zone = Some(format!("zone-{}", place / 3));
        }
        let test = TestCluster::new(Params::default(), nodes);
        let stores = Stores::new(test.operator(), test.cluster.nodes.iter().map(Into::into));
        let safety = &Safety::of(&test.cluster);
        let choose = |turn: usize| {
            let frame = hash_bytes(&turn.to_le_bytes());
            Upload { stores: &stores, safety, leader: 0, frame, body: Bytes::new(), turn }
                .choose(COPIES, |_| false)
        };
        let zones =
            |holders: &[Arc<Store>]| HashSet::<_>::from_iter(holders.iter().map(|it| it.id / 3)).len();
        let mut copies = [0; 9];
        for holders in (0..900).map(choose) {
            assert_eq!(zones(&holders), 3);
            holders.iter().for_each(|holder| copies[usize::from(holder.id)] += 1);
        }
        assert!(copies[0] == 0 && copies[1..].iter().all(|copies| *copies > 240), "{copies:?}");

        let info = |(place, node)| StoreInfo { address: From::from(node), alive: place < 6, has_room: true };
        stores.update(&Vec::from_iter(test.cluster.nodes.iter().enumerate().map(info)));
        assert!(
            (0..100).map(choose).all(|holders| zones(&holders) == 2 && holders.iter().all(|it| it.id < 6))
        );
    }
}
