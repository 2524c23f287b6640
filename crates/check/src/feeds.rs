//! Checks that each feed gave just its logs of the final records, in their order.
//!
//! Only the history says what was followed, so the records are fetched again. The replay has judged their logs.

use crate::{
    Error, Evidence,
    findings::{Tally, report},
    ledger::Ledger,
    record::{self, Listed, PublishedFrame},
};
use alloy_primitives::{B256, map::HashMap};
use flotilla_load::history::{FeedDigest, FeedLog, Followed};
use flotilla_protocol::{MAX_CHAINS, Slot};
use rayon::prelude::*;

const SLOTS_AT_ONCE: usize = 4;

/// The places of the history's notes, by the number and value of the topic that they follow.
type Notes = HashMap<(usize, B256), Vec<usize>>;

pub fn check(
    evidence: &Evidence<'_>,
    ledger: &Ledger,
    followed: &[Followed],
    tally: &Tally,
) -> Result<(), Error> {
    let Some(first) = followed.iter().map(|it| it.slots.start).min() else { return Ok(()) };
    let last = followed.iter().map(|it| it.slots.end).max().unwrap_or(first).min(ledger.newest());
    let (mut notes, mut expected) = (Notes::default(), vec![FeedDigest::default(); followed.len()]);
    for (place, Followed { topic, user, .. }) in followed.iter().enumerate() {
        notes.entry((usize::from(*topic), user.into_word())).or_default().push(place);
    }
    let logs_of = |&slot: &Slot| {
        let frames = record::fetch_again(evidence, ledger, slot, tally)?.unwrap_or_default();
        Ok(followed_logs(ledger, slot, &frames, &notes, followed))
    };
    for slots in Vec::from_iter(first.max(1)..=last).chunks(SLOTS_AT_ONCE) {
        let logs: Vec<_> = slots.par_iter().map(logs_of).collect::<Result<_, Error>>()?;
        logs.into_iter().flatten().for_each(|(place, log)| expected[place].add(log));
    }
    for (Followed { topic, user, slots, logs }, expected) in followed.iter().zip(&expected) {
        let (given, due) = (logs.count, expected.count);
        let example = format_args!("topic {topic} of {user} in slots {slots:?}: {given} logs of {due}");
        (given..due).for_each(|_| report!(tally, FeedGap, "{example}"));
        if given >= due && logs != expected {
            report!(tally, WrongFeed, "{example}");
        }
    }
    tally.compared("logs in feeds", expected.iter().map(|logs| logs.count as usize).sum());
    Ok(())
}

/// The digest of each of a slot's logs, in order, with each note that covers it.
fn followed_logs(
    ledger: &Ledger,
    slot: Slot,
    frames: &[PublishedFrame],
    notes: &Notes,
    followed: &[Followed],
) -> Vec<(usize, u64)> {
    let (mut logs, mut counts) = (Vec::new(), [0; MAX_CHAINS as usize]);
    let transactions = frames.iter().flat_map(|frame| &frame.transactions);
    for Listed { chain, entry, .. } in transactions.flat_map(|published| &published.entries) {
        let (block, transaction) = (ledger.block_hash(*chain, slot).unwrap_or_default(), entry.context.hash);
        for (log, index) in entry.logs.iter().zip(counts[chain.index()]..) {
            let places =
                log.topics.iter().copied().enumerate().filter_map(|topic| notes.get(&topic)).flatten();
            let log = FeedLog {
                block,
                transaction,
                index,
                address: log.address,
                topics: &log.topics,
                data: &log.data,
            };
            let covering = places.filter(|place| followed[**place].slots.contains(&slot));
            logs.extend(covering.map(|place| (*place, log.digest())));
        }
        counts[chain.index()] += entry.logs.len() as u64;
    }
    logs
}
