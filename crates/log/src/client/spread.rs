//! Sends a frame's [shares](crate::shares) to the voters, and waits for none of them.
//!
//! Each voter passes its share to all the others. Mirrors and followers get one share more than they need, and two voters
//! cut the extracts, so nobody waits for any one voter. Those extra duties fall last to voters that have lately been
//! slow, and before those to the leader.

use super::{LogClient, peak::usual_limit, stores::Store};
use crate::{
    messages::{Offer, PutBody, PutShare},
    shares::Share,
};
use bytes::Bytes;
use flotilla_probe::{Step, step};
use flotilla_protocol::FrameHash;
use std::sync::atomic::Ordering::Relaxed;
use tokio::time::Instant;

/// A smaller body goes whole to each voter, which saves a hop and four fifths of the calls.
pub(super) const SMALLEST_CODED: usize = 12 << 10;
const CUTTERS: usize = 2;

/// Whether another frame would reach the leader: most voters would be sent their shares, or else it would get the body.
pub(super) fn has_room(log: &LogClient) -> bool {
    let stores = &log.0.stores;
    let leader_takes_more = || stores.all().iter().any(|it| log.0.leader.is(&it.peer) && it.takes_more());
    stores.is_majority(|store| store.takes_more() && store.is_responsive())
        || !stores.is_majority(Store::is_responsive) && leader_takes_more()
}

/// `turn` counts frames, and spreads the duties.
pub(super) fn spread(
    log: &LogClient,
    frame: FrameHash,
    packed: &Bytes,
    offer: &Offer,
    turn: usize,
    is_coded: bool,
) {
    let (mut voters, mut mirrors): (Vec<_>, Vec<_>) =
        log.0.stores.remaining().into_iter().partition(|store| store.votes());
    mirrors.retain(|store| store.is_usable());
    let (count, leader) = (voters.len(), log.0.leader.last_known());
    let leads = |store: &Store| store.address.name == leader.name();
    let now = Instant::now();
    let usual = usual_limit(voters.iter().map(|store| store.slowness(now)).collect(), CUTTERS);
    voters.rotate_left(turn % count);
    voters.sort_by_cached_key(|store| {
        (!store.is_responsive(), !store.has_room.load(Relaxed), store.slowness(now) > usual, leads(store))
    });

    step(Step::Reached(if is_coded { "coded shares" } else { "whole shares" }));
    let shares = match is_coded {
        true => Share::coded(frame, packed, count),
        false => vec![Share::whole(frame, packed); count],
    };
    let needed = shares[0].needed();
    for (rank, (voter, share)) in voters.iter().zip(shares).enumerate().filter(|(_, it)| it.0.takes_more()) {
        let (serves_others, bytes) = (rank <= needed, share.bytes.len());
        let peers = voters.iter().filter(|other| needed > 1 && other.id != voter.id);
        let request = PutShare {
            share,
            offer: offer.clone(),
            relay_to: peers.chain(mirrors.iter().filter(|_| serves_others)).map(|store| store.id).collect(),
            is_for_followers: serves_others,
            cuts: rank < CUTTERS,
        };
        tokio::spawn(voter.put(request, bytes));
    }
    // The leader would only wait in vain, and then ask for this.
    if needed > 1 && !voters[needed - 1].is_responsive() {
        for leader in
            voters.iter().filter(|store| leads(store) && store.is_responsive() && store.takes_more())
        {
            metrics::counter!("flotilla_log_resent_bodies_total", "from" => "builder").increment(1);
            tokio::spawn(leader.put(PutBody(packed.clone()), packed.len()));
        }
    }
}
