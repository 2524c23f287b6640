//! On an S3 server, with crashes, errors and bad objects.

use super::{proxy::Proxy, *};
use bytes::Bytes;
use flotilla_archive::Folder;
use std::{sync::atomic::Ordering::Relaxed, thread, time::Duration};

pub fn proxy_of(server: &S3Server) -> Arc<Proxy> {
    Proxy::start(server.endpoint().rsplit_once(':').unwrap().1.parse().unwrap())
}

#[test]
fn answers_stay_right_while_mergers_crash_and_race_and_the_store_refuses_requests() {
    let (server, mut story) = (S3Server::start(), Story::new(5));
    let (index, proxy) = (open(&server.url("index")), proxy_of(&server));
    let failing = open(&proxy.url("index"));

    // Each try gets one request further, so it stops once after each of a slot's objects.
    story.grow(15).write(&index, 1..=15);
    let mut longer = story.clone();
    let (origin, rows) = longer.grow(16).slots[15].clone();
    let crashes = |step: usize, work: &dyn Fn() -> Result<()>, check: &mut dyn FnMut()| {
        let fails = |allowed: &u64| {
            proxy.fails_at.store(proxy.requests.load(Relaxed) + allowed + 1, Relaxed);
            let outcome = work();
            check();
            outcome.is_err()
        };
        let count = (0..).step_by(step).take_while(fails).count();
        proxy.fails_at.store(0, Relaxed);
        count
    };
    let put = || failing.put_slot(origin, &[], rows.clone());
    assert!(crashes(1, &put, &mut || story.is_served(&index, 1)) >= 5);
    let mut story = longer;
    let merges = || Merger::new(failing.clone()).with_tries(1).merge_level(1, 16, None);
    assert!(crashes(11, &merges, &mut || story.is_served(&index, 1)) > 5);

    story.grow(70).write(&index, 17..=70);
    proxy.fails_each.store(29, Relaxed);
    thread::scope(|scope| {
        let mergers = [(); 2].map(|()| scope.spawn(|| while merge(&failing, 70, None).is_err() {}));
        while !mergers.iter().all(|merger| merger.is_finished()) {
            story.is_served(&index, 1);
            story.ask(&Search::new(failing.clone()), 1);
        }
    });
    story.is_served(&index, 20);

    // A merge outlasts an outage, and does not start again.
    story.grow(80).write(&index, 71..=80);
    proxy.fails_each.store(0, Relaxed);
    let outage = proxy.requests.load(Relaxed) + 70;
    proxy.fails_at.store(outage, Relaxed);
    thread::scope(|scope| {
        let merger = scope.spawn(|| Merger::new(failing.clone()).merge_level(1, 80, None));
        while proxy.requests.load(Relaxed) < outage + 15 && !merger.is_finished() {
            thread::sleep(Duration::from_millis(10));
        }
        proxy.fails_at.store(0, Relaxed);
        merger.join().unwrap().unwrap();
    });

    // A server that has found its runs, and then loses the store, has no answer until that is back.
    let (search, known) = (Search::new(failing), story.slots[0].1.transactions[0]);
    search.prepare(story.head());
    proxy.fails_each.store(1, Relaxed);
    assert!(search.locate(story.head(), Sought::new(known.chain, known.hash, 70)).is_err());
    story.ask(&search, 2);
    proxy.fails_each.store(0, Relaxed);
    assert!(
        search.locate(story.head(), Sought::new(known.chain, known.hash, 70)).unwrap().location.is_some()
    );
    assert_eq!(story.ask(&search, 10), [""; 0]);
}

#[test]
fn no_bad_object_passes_for_an_empty_one_and_each_is_mended() {
    let (server, mut story) = (S3Server::start(), Story::new(6));
    let (index, bucket) =
        (open(&server.url("index")), Folder::open(&server.url("index"), Some(S3Server::keys())).unwrap());
    story.grow(34).write(&index, 1..=34);
    merge(&index, 34, None).unwrap();
    let merged = RUNTIME.block_on(bucket.list("index/v1/merged/1")).unwrap().objects;
    let get = |name: &str| RUNTIME.block_on(bucket.get(name)).unwrap();
    for table in ["transactions", "terms", "parties"] {
        let names =
            merged.iter().filter(|name| name.contains(table)).map(|name| format!("index/v1/merged/1/{name}"));
        let slots = [33, 34].map(|slot| format!("index/v1/{table}/00000000/{slot:012}.parquet"));
        for (slot, names) in [(16, Vec::from_iter(names)), (33, slots.into())] {
            let [bytes, other] = [&names[0], &names[1]].map(|name| get(name));
            let flipped = |place: usize| {
                let mut bytes = bytes.to_vec();
                bytes[place] ^= 1;
                Some(Bytes::from(bytes))
            };
            for object in [
                flipped(40),
                flipped(bytes.len() - 40),
                Some(bytes.slice(..bytes.len() / 2)),
                Some(other),
                None,
            ] {
                let change = async {
                    match object {
                        Some(object) => bucket.put(&names[0], object).await,
                        None => bucket.delete(&names[0]).await,
                    }
                };
                RUNTIME.block_on(change).unwrap();
                let errors = story.ask(&Search::new(index.clone()), 3);
                assert!(
                    errors.iter().all(|error| error.contains(&format!("--from {}", 1_000 + slot))),
                    "{errors:?}"
                );
                assert!(
                    reads_all(&story, &index, table).is_err_and(|error| error.to_string().contains("--from"))
                );
                match slot {
                    16 => merge(&index, 34, Some(slot)).unwrap(),
                    _ => story.write(&index, slot..=slot),
                }
                assert_eq!(get(&names[0]), bytes);
            }
        }
        reads_all(&story, &index, table).unwrap();
    }
    // With no whole manifest, its slots stand in for a run.
    let manifests = Vec::from_iter(
        merged.iter().filter(|name| name.ends_with(".run")).map(|name| format!("index/v1/merged/1/{name}")),
    );
    RUNTIME.block_on(bucket.put(&manifests[0], get(&manifests[1]))).unwrap();
    RUNTIME.block_on(bucket.put(&manifests[1], "damaged".into())).unwrap();
    story.is_served(&index, 10);
}

/// Asks for the first row of a table in slots 1 to 16, and in slot 33.
fn reads_all(story: &Story, index: &Arc<Index>, table: &str) -> Result<()> {
    let (search, head) = (Search::new(index.clone()), story.head());
    for slots in [0..16, 32..33] {
        let mut rows = Rows::default();
        story.slots[slots].iter().for_each(|(_, more)| rows.append(more.clone()));
        let (transaction, party) =
            (rows.transactions.iter().min().unwrap(), rows.parties.iter().min().unwrap());
        let (term, mut words) = (rows.terms.iter().min().unwrap(), vec![Vec::new(); 5]);
        words[term.position as usize].push(term.word);
        let query = LogSearch { chains: params().all_chains(), slots: 1..=head.0, words, most: 64 };
        match table {
            "transactions" => {
                search.locate(head, Sought::drops(transaction.chain, transaction.hash, head.0)).map(drop)?
            }
            "terms" => drop(search.candidates(head, &query)?),
            _ => drop(search.listings(head, party.address, &party.listing(), 1)?),
        }
    }
    Ok(())
}
