//! What searches cost, on an S3 server. It holds them to counts, and prints times.
//!
//! | Variable | Meaning |
//! |---|---|
//! | `INDEX_SLOTS`, `INDEX_TRANSACTIONS` | The slots, and the transactions in each |
//! | `INDEX_LOGS_ONLY` | Leaves out the other tables, which take most of the room |
//! | `INDEX_S3_PORT` | A larger server on this machine, with the test's keys and its bucket `records` |

use super::{proxy::Proxy, s3::proxy_of, *};
use rayon::prelude::*;
use std::{env, sync::atomic::Ordering::Relaxed, time::Instant};

const USERS: u64 = 500_000;
const TOKEN: u64 = USERS;
const TRANSFER: u64 = USERS + 1;
const RARE: u64 = USERS + 2;

fn setting(name: &str) -> Option<u64> {
    env::var(name).ok().map(|text| text.parse().unwrap())
}

fn user(number: u64) -> Address {
    Address::from_word(word(number))
}

fn hash(slot: Slot, nth: u64) -> B256 {
    codec::digest("transaction", &(slot, nth))
}

fn chain(nth: u64) -> Chain {
    Chain::new(1 + (nth % 64) as u8).unwrap()
}

/// Each transaction is one token's transfer, which names a user. The first of the `rare` slot names one that no other does.
fn rows(slot: Slot, count: u64, rare: Slot, has_all: bool) -> Rows {
    let (mut rows, mut random) = (Rows::default(), Xoshiro256PlusPlus::seed_from_u64(slot));
    for nth in 0..count {
        let party = user(if (slot, nth) == (rare, 0) { RARE } else { random.random_range(0..USERS) });
        let (chain, frame) = (chain(nth), (nth * 250 / count) as u32);
        rows.terms.push(Term { word: party.into_word(), position: 3, chain, slot });
        if nth < 64 {
            rows.terms.push(Term { word: user(TOKEN).into_word(), position: 0, chain, slot });
            rows.terms.push(Term { word: word(TRANSFER), position: 1, chain, slot });
        }
        if has_all {
            let hash = hash(slot, nth);
            rows.transactions.push(Transaction { hash, chain, slot, frame, is_dropped: false });
            rows.parties.push(Party::new(party, Listing { hash, chain, slot, frame, rank: nth as u32 }));
        }
    }
    rows
}

#[test]
fn a_search_costs_a_few_small_reads_for_each_run() {
    let (slots, count) =
        (setting("INDEX_SLOTS").unwrap_or(50), setting("INDEX_TRANSACTIONS").unwrap_or(10_000));
    let (port, has_all) = (setting("INDEX_S3_PORT"), setting("INDEX_LOGS_ONLY").is_none());
    let server = port.is_none().then(S3Server::start);
    let proxy = server.as_ref().map_or_else(|| Proxy::start(port.unwrap() as u16), proxy_of);
    let (url, rare, began) = (proxy.url(&format!("{slots}-{count}-{has_all}")), slots / 3, Instant::now());
    let (index, origin) = (open(&url), |slot| origin(slot, word(slot - 1), word(slot)));
    for first in (index.newest().unwrap().unwrap_or(0) + 1..=slots).step_by(16) {
        let last = slots.min(first + 15);
        let made =
            Vec::from_par_iter((first..=last).into_par_iter().map(|slot| rows(slot, count, rare, has_all)));
        (first..).zip(made).for_each(|(slot, rows)| index.put_slot(origin(slot), &[], rows).unwrap());
        merge(&index, last, None).unwrap();
    }
    let runs: u64 = (0..=TOP_LEVEL).map(|level| crate::run::Span::newest(level, slots).count() as u64).sum();
    println!("{} transactions in {runs} runs, written in {:.0?}", slots * count, began.elapsed());

    let head = (slots, origin(slots).end());
    let measure = |what: &str, most: [u64; 2], work: &dyn Fn()| {
        let counts = || [&proxy.requests, &proxy.bytes].map(|count| count.load(Relaxed));
        let (before, began) = (counts(), Instant::now());
        work();
        let (time, [requests, bytes]) = (began.elapsed(), [0, 1].map(|nth| counts()[nth] - before[nth]));
        println!("{what:>24}: {:5} ms, {requests:4} requests, {:6} KB", time.as_millis(), bytes / 1_000);
        assert!(requests <= most[0] && bytes <= most[1], "{what}: more than {most:?}");
    };
    // A footer and a filter for each run, and what is found. Then only filters.
    let [cold, warm] = [[3 * runs + 8, runs * 150_000 + 500_000], [2 * runs + 4, runs * 100_000 + 500_000]];
    for delay in [0, 20] {
        println!("with {delay} ms before each request");
        proxy.delay_ms.store(delay, Relaxed);
        let search = Search::new(open(&url));
        measure("finding the runs", [2 * runs + 8, runs * 10_000], &|| search.prepare(head));
        let logs = |named: u64| {
            let [token, named] = [TOKEN, named].map(|number| vec![user(number).into_word()]);
            let words = vec![token, vec![word(TRANSFER)], Vec::new(), named];
            candidates(
                &search,
                head,
                LogSearch { chains: params().all_chains(), slots: 1..=slots, words, most: 64 },
            )
        };
        measure("a rare log", cold.map(|it| 2 * it), &|| {
            assert_eq!(logs(RARE).unwrap(), Some([(rare, chain(0))].into()))
        });
        measure("then an unknown one", warm, &|| assert_eq!(logs(RARE + 1).unwrap(), Some([].into())));
        if has_all {
            let locate =
                |slot| search.locate(head, Sought::new(chain(0), hash(slot, 0), slots)).unwrap().location;
            measure("a hash", cold, &|| assert_eq!(locate(rare), Some(Location { slot: rare, frame: 0 })));
            measure("then an unknown one", warm, &|| assert_eq!(locate(0), None));
            let first =
                Listing { hash: B256::ZERO, chain: chain(0), slot: slots, frame: u32::MAX, rank: u32::MAX };
            let list = || search.listings(head, user(RARE), &first, 101).unwrap();
            measure("a rare address's list", cold, &|| {
                assert_eq!(Vec::from_iter(list().iter().map(|it| it.hash)), [hash(rare, 0)])
            });
        }
    }
}
