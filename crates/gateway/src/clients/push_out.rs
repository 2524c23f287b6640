//! Who gives way when something that clients share runs out.

use foldhash::{HashMap, HashMapExt};
use std::net::IpAddr;

/// Fairness is between addresses first, and then between the connections of one address.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ClientId {
    pub address: IpAddr,
    pub connection: u64,
}

/// The connection that holds most at the address that holds most, counting `wanted` more for `asker`.
/// `None` if that is the asker, who also loses every tie: otherwise equals would push each other out in turn.
pub fn heaviest(
    shares: impl Iterator<Item = (ClientId, usize)> + Clone,
    asker: ClientId,
    wanted: usize,
) -> Option<ClientId> {
    let mut by_address = HashMap::new();
    for (id, held) in shares.clone().chain([(asker, wanted)]) {
        *by_address.entry(id.address).or_insert(0) += held;
    }
    let (address, _) =
        by_address.into_iter().max_by_key(|(address, held)| (*held, *address == asker.address))?;
    let own = shares.clone().find(|(id, _)| *id == asker).map_or(0, |(_, held)| held) + wanted;
    let rivals = shares.filter(|(id, _)| id.address == address && *id != asker);
    let (rival, held) = rivals.max_by_key(|(id, held)| (*held, id.connection))?;
    (address != asker.address || held > own).then_some(rival)
}
