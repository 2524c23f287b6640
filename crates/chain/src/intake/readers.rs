//! Asking a block's readers for extracts.

use super::offers::{GetExtracts, Offer};
use bytes::Bytes;
use flotilla_net::Network;
use flotilla_protocol::{
    Chain, ChainSet, Holder, Placement, RecordHeader, Shard, Slot, codec, rpc::shard::ShardError,
};
use futures::future::join;
use parking_lot::Mutex;
use std::{collections::HashMap, time::Duration};
use tokio::time::Instant;

/// A reader has this long after its turn, and a second more for each [`SLOW_RATE`] bytes of the block.
const PATIENCE: Duration = Duration::from_secs(1);
const SLOW_RATE: f64 = 10e6;
/// How long a reader that was late or silent is not asked, so that it delays few slots.
const SHUN: Duration = Duration::from_secs(15);

fn is_reader(holder: &Holder, chain: Chain, slot: Slot) -> bool {
    holder.shards.iter().any(|shard| shard.chain == chain && shard.stores_block(slot))
}

/// Whether some holder of a chain is not a reader of this block.
pub fn is_shared(placement: &Placement, chain: Chain, slot: Slot) -> bool {
    let has_some =
        |holder: &&Holder| holder.shards.iter().chain(&holder.target).any(|shard| shard.chain == chain);
    placement.holders.iter().filter(has_some).any(|holder| !is_reader(holder, chain, slot))
}

pub struct Readers<'a> {
    net: &'a Network,
    shunned_until: Mutex<HashMap<String, Instant>>,
}

impl<'a> Readers<'a> {
    pub fn new(net: &'a Network) -> Self {
        Self { net, shunned_until: Mutex::default() }
    }

    /// The encoded extracts for some shards of one chain, whose readers start within `turn`.
    pub async fn extracts(
        &self,
        placement: &Placement,
        header: &RecordHeader,
        shards: &[Shard],
        turn: Duration,
    ) -> Option<Vec<Bytes>> {
        let (slot, record, chain) = (header.slot(), header.hash(), shards[0].chain);
        let mut readers = Vec::from_iter(placement.holders.iter().filter(|it| is_reader(it, chain, slot)));
        // A shard's copies take their bytes from different readers.
        let copies = placement.holders.iter().filter(|holder| holder.shards.contains(&shards[0]));
        let first =
            copies.take_while(|holder| holder.name != self.net.name()).count().checked_rem(readers.len())?;
        readers.rotate_left(first);
        let is_shunned =
            |name| self.shunned_until.lock().get(name).is_some_and(|until| Instant::now() < *until);
        readers.retain(|reader| reader.name != self.net.name());
        // If all were late, the log may be why, and finality waits for their shard in any case.
        if !readers.iter().all(|reader| is_shunned(&reader.name)) {
            readers.retain(|reader| !is_shunned(&reader.name));
        }

        let patience =
            PATIENCE + Duration::from_secs_f64(header.bytes(ChainSet::only(chain)) as f64 / SLOW_RATE);
        let (readers, wait) = (&readers, turn + patience);
        let ask = |place: usize, hashes_only| async move {
            let (reader, shards) = (readers.get(place)?, shards.to_vec());
            let request = GetExtracts { slot, record, shards, wait, hashes_only };
            let answer = self.net.peer(&reader.spec()).call(&request, wait + patience / 2).await;
            if matches!(answer, Err(_) | Ok(Err(ShardError::Behind))) {
                self.shunned_until.lock().insert(reader.name.clone(), Instant::now() + SHUN);
            }
            answer.ok()?.ok().filter(|offers| offers.len() == request.shards.len())
        };
        agreed(ask).await.inspect_err(|Differ| {
            tracing::error!(%chain, slot, "the readers of a block disagree on it, so one of them is faulty")
        }).ok()?
    }
}

#[derive(Debug, PartialEq)]
struct Differ;

/// The bytes that the first two readers agree on, or that the only one of them to answer gives.
async fn agreed<F: Future<Output = Option<Vec<Offer>>>>(
    ask: impl Fn(usize, bool) -> F,
) -> Result<Option<Vec<Bytes>>, Differ> {
    let (mut given, hashes) = join(ask(0, false), ask(1, true)).await;
    if given.is_none() && hashes.is_some() {
        given = ask(1, false).await;
    }
    let Some(given) = given else { return Ok(None) };
    let expected = hashes.as_ref().unwrap_or(&given).iter().map(|(_, hash)| *hash);
    let is_agreed = given.iter().map(|(bytes, _)| codec::hash_bytes(bytes)).eq(expected);
    is_agreed.then(|| Some(given.into_iter().map(|(bytes, _)| bytes).collect())).ok_or(Differ)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn an_extract_is_taken_only_if_no_reader_that_answers_contradicts_it() {
        let offer = |bytes: &'static str, hashed: &str| {
            Some((Bytes::from(bytes), codec::hash_bytes(hashed.as_bytes())))
        };
        let (right, wrong, damaged) = (offer("a", "a"), offer("b", "b"), offer("b", "a"));
        let taken = || Ok(Some(vec![Bytes::from("a")]));
        let cases = [
            ([&right, &right], taken()),
            ([&right, &None], taken()),
            ([&None, &right], taken()),
            ([&None, &None], Ok(None)),
            ([&wrong, &right], Err(Differ)),
            ([&right, &wrong], Err(Differ)),
            ([&damaged, &right], Err(Differ)),
            ([&None, &damaged], Err(Differ)),
        ];
        for (readers, expected) in cases {
            let ask = |place: usize, _| std::future::ready(readers[place].clone().map(|offer| vec![offer]));
            assert_eq!(agreed(ask).await, expected);
        }
    }
}
