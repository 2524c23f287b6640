//! Works out which nodes should have a body, and which do.

use super::{Keeper, readiness::Refill};
use crate::server::debts::{Debt, Debts};
use flotilla_log::{
    COPIES,
    client::Safety,
    ledger::{FrameRef, StoreId},
    messages::{Duties, HasBodies, LogNodes},
};
use flotilla_protocol::FrameHash;
use futures::future::join_all;
use std::{collections::HashSet, time::Duration};

const ASK_TIMEOUT: Duration = Duration::from_millis(500);

impl Keeper {
    /// Those of the frames that this node should have and lacks, and the copies of the rest that others have yet to make.
    pub(super) async fn missing<'a>(
        &self,
        frames: &'a [FrameRef],
        duties: &Duties,
        debts: &Debts,
    ) -> (Vec<&'a FrameRef>, Vec<Debt>) {
        let (held, lacked): (Vec<_>, Vec<_>) =
            frames.iter().partition(|frame| self.shelves.store.has_body(&frame.hash));
        let (mut missing, mut others): (Vec<_>, Vec<_>) =
            lacked.into_iter().partition(|frame| frame.holders.contains(&duties.you));
        let safety = Safety::of(&LogNodes { version: 0, change: None, stores: duties.stores.clone() });
        let is_refilling = !matches!(*self.refill.borrow(), Refill::Done);
        // It may have started in the zone of the other holders, and then its own copy is not enough.
        let is_apart = |id| is_in_another_zone(id, duties);
        if is_refilling && (0..duties.stores.len() as StoreId).any(is_apart) {
            others.extend(held.into_iter().filter(|frame| !frame.holders.iter().copied().any(is_apart)));
        }
        let awaited = if is_refilling { awaited_though_late(duties, debts) } else { Vec::new() };
        let debtors = |frame: &FrameRef, copies: &HashSet<_>| {
            let is_held = self.shelves.store.has_body(&frame.hash);
            let has_it = |id| if id == duties.you { is_held } else { copies.contains(&(id, frame.hash)) };
            let mut keepers = keepers(frame, duties, &safety, debts, is_refilling, has_it);
            if !keepers.iter().copied().any(is_apart) {
                keepers.extend(awaited.iter().filter(|id| !frame.holders.contains(id)));
            }
            Vec::from_iter(keepers.into_iter().filter(|&id| !has_it(id)))
        };
        // A holder is named before it has synced, and its disk may then have hung or filled.
        let mut copies = self.copies(&others, duties, |frame, id| frame.holders.contains(&id)).await;
        others.retain(|frame| !debtors(frame, &copies).is_empty());
        let is_stand_in = |frame: &FrameRef, id| id != duties.you && !frame.holders.contains(&id);
        copies.extend(self.copies(&others, duties, is_stand_in).await);
        let mut owed = Vec::new();
        for frame in others {
            match debtors(frame, &copies) {
                debtors if debtors.contains(&duties.you) => missing.push(frame),
                debtors => owed.extend(debtors.into_iter().map(|id| (id, frame.hash))),
            }
        }
        (missing, owed)
    }

    /// Asks each live node which it has of the frames that it `may_have`.
    async fn copies(
        &self,
        frames: &[&FrameRef],
        duties: &Duties,
        may_have: impl Fn(&FrameRef, StoreId) -> bool + Copy,
    ) -> HashSet<(StoreId, FrameHash)> {
        let stores = self.log.0.stores.all();
        let live = stores.iter().zip(&duties.stores).filter(|(_, info)| info.alive);
        let asking = live.map(|(store, _)| async move {
            let named = frames.iter().filter(|frame| may_have(frame, store.id));
            let request = HasBodies(named.map(|frame| frame.hash).collect());
            let has = match request.0.is_empty() {
                true => Vec::new(),
                false => store.peer.call(&request, ASK_TIMEOUT).await.unwrap_or_default(),
            };
            request.0.into_iter().zip(has).filter(|(_, has)| *has).map(|(hash, _)| (store.id, hash))
        });
        join_all(asking).await.into_iter().flatten().collect()
    }
}

/// Whether a node is alive, and known not to share this one's zone.
/// The late nodes that a refilling one waits for, rather than leave every copy in its own zone.
fn awaited_though_late(duties: &Duties, debts: &Debts) -> Vec<StoreId> {
    let with_room = (0..).zip(&duties.stores).filter(|(_, store)| store.has_room).map(|(id, _)| id);
    with_room.filter(|&id| is_in_another_zone(id, duties) && debts.is_late(id)).collect()
}

fn is_in_another_zone(id: StoreId, duties: &Duties) -> bool {
    let [own, other] = [duties.you, id].map(|id| &duties.stores[usize::from(id)]);
    other.alive && own.zone.is_some() && other.zone.is_some() && own.zone != other.zone
}

/// The [`COPIES`] nodes that are furthest apart, on which a body belongs as well as on its holders. Those that have it
/// come first, and then the live nodes that have room and are not late, from a point that its hash picks.
///
/// A node that `is_refilling` cannot know for which bodies it stood in. Unless a dead node explains a missing copy, it
/// takes that as its own loss. So it does if no other node can, even though it has no room.
fn keepers(
    frame: &FrameRef,
    duties: &Duties,
    safety: &Safety,
    debts: &Debts,
    is_refilling: bool,
    has_it: impl Fn(StoreId) -> bool,
) -> Vec<StoreId> {
    let (count, store) = (duties.stores.len(), |id: StoreId| &duties.stores[usize::from(id)]);
    let start = usize::from(u16::from_le_bytes([frame.hash[1], frame.hash[2]]));
    let others =
        (start..start + count).map(|id| (id % count) as StoreId).filter(|id| !frame.holders.contains(id));
    let confirmed = frame.holders.iter().copied().chain(others.clone()).filter(|&id| has_it(id));
    let may_stand_in = |&id: &_| !has_it(id) && store(id).alive && store(id).has_room && !debts.is_late(id);
    let mut stand_ins = Vec::from_iter(others.filter(may_stand_in));
    if is_refilling && duties.stores.iter().all(|store| store.alive || store.is_retired) {
        stand_ins.sort_by_key(|&id| id != duties.you);
    }
    let (mut candidates, mut chosen) = (Vec::from_iter(confirmed.chain(stand_ins)), Vec::new());
    while chosen.len() < COPIES {
        let taken = Vec::from_iter(chosen.iter().map(|&id| &store(id).address));
        let crowding = |&at: &usize| safety.crowding(&store(candidates[at]).address, &taken);
        let Some(best) = (0..candidates.len()).min_by_key(crowding) else { break };
        chosen.push(candidates.remove(best));
    }
    if is_refilling && chosen.len() < COPIES && store(duties.you).alive && !chosen.contains(&duties.you) {
        chosen.push(duties.you);
    }
    chosen
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_net::testing::specs;
    use flotilla_protocol::{ChainSet, cluster::Role};

    /// The nodes that should have a body whose first three hold it, given each node's machine and zone.
    fn keepers(hosts: [u8; 5], zones: Option<[u8; 5]>) -> Vec<StoreId> {
        let mut nodes = specs(Role::Log, 5);
        for (at, node) in nodes.iter_mut().enumerate() {
            (node.host, node.zone) = (hosts[at].to_string(), zones.map(|zones| zones[at].to_string()));
        }
        let stores = Vec::from_iter(nodes.iter().map(Into::into));
        let safety = Safety::of(&LogNodes { version: 0, change: None, stores: stores.clone() });
        let (hash, chains) = (FrameHash::ZERO, ChainSet::first(1));
        let frame = FrameRef { hash, slot: 1, holders: vec![0, 1, 2], chains, transactions: 1, bytes: 1 };
        let duties = |you| Duties {
            you,
            stores: stores.clone(),
            finalized: 0,
            archived: 0,
            keep_from: 0,
            to_archive: vec![],
            may_write_archive: true,
        };
        let chosen =
            |you| super::keepers(&frame, &duties(you), &safety, &Debts::default(), false, |id| id < 3);
        (0..5).filter(|&you| frame.holders.contains(&you) || chosen(you).contains(&you)).collect()
    }

    #[test]
    fn copies_that_share_a_machine_or_a_zone_are_spread() {
        assert_eq!(keepers([1, 2, 3, 4, 5], None), [0, 1, 2]);
        assert_eq!(keepers([1; 5], None), [0, 1, 2]);
        assert_eq!(keepers([1, 1, 1, 2, 3], None), [0, 1, 2, 3, 4]);
        assert_eq!(keepers([1, 2, 3, 4, 5], Some([1, 1, 2, 1, 3])), [0, 1, 2, 4]);
    }
}
