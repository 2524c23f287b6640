use super::*;
use crate::{
    fixtures::{FAR, HOME, SIGNER, Story, TARGET, crossing},
    ledger::{Next, Reach},
};
use flotilla_protocol::ChainSet;
use rand::prelude::*;

/// One sealed slot. Only the `matching` chains have logs of [`TARGET`].
fn story(dice: &mut StdRng, matching: ChainSet) -> Story {
    let mut story = Story::new(1 << 20);
    for frame in 0..dice.random_range(1..5) {
        let transactions = (0..dice.random_range(1..6)).map(|nth| {
            let mut included = crossing(10 * frame + nth, true);
            let logs = (0..dice.random_range(0..8)).map(|_| {
                let chain = if dice.random() { HOME } else { FAR };
                let address = if matching.contains(chain) && dice.random() { TARGET } else { SIGNER };
                (chain, Log { address, topics: Vec::new(), data: Default::default() })
            });
            included.rebuild(|executed| executed.logs = logs.collect());
            included
        });
        story.execute(transactions.collect());
    }
    story.seal();
    story
}

/// Adds up to `room` logs of [`TARGET`] to `found`.
fn page(step: &Step, from: Offset, mut room: usize, found: &mut Vec<(Chain, u64)>) -> Option<Offset> {
    let visit = |RankedLog { place, log, .. }: &RankedLog| {
        if log.address == TARGET {
            found.push((place.transaction.block.chain, place.index));
            room -= 1;
        }
        Ok(room > 0)
    };
    walk(&PartLogs::new(1 << 20), step, from, None, visit).unwrap()
}

#[test]
fn tiny_pages_from_nodes_that_fetch_different_chains_add_up_to_one_scan() {
    let chains = ChainSet::first(2);
    for seed in 0..500 {
        let dice = &mut StdRng::seed_from_u64(seed);
        let matching = *[chains, ChainSet::only(HOME), ChainSet::only(FAR)].choose(dice).unwrap();
        let mut story = story(dice, matching);
        let stored = |fetched: ChainSet| {
            let blocks = Vec::from_iter(fetched.iter().map(|chain| story.ledger.block(chain, 1).unwrap()));
            Step::through(blocks[0].header.clone(), Offset::START, chains, blocks).unwrap()
        };
        let start = stored(chains).from;
        let Next::Step(held) = story.ledger.next(start, chains, Reach::Sealed) else { panic!("it is held") };
        let nodes = [*held, stored(chains), stored(matching)];
        let (mut scan, mut paged, mut stops) = (Vec::new(), Vec::new(), Vec::new());
        page(&nodes[0], Offset::START, usize::MAX, &mut scan);

        let mut at = Offset::START;
        while let Some(rest) = page(nodes.choose(dice).unwrap(), at, dice.random_range(1..4), &mut paged) {
            assert!(!rest.is_ambiguous(chains) && scan.starts_with(&paged), "seed {seed}");
            stops.push((rest, paged.len()));
            at = rest;
        }
        assert_eq!(paged, scan, "seed {seed}");

        // A cohort's page can end at any log, and a member then goes on alone.
        let (mut room, mut shared) = (dice.random_range(1..20), Vec::new());
        let visit = |RankedLog { place, log, .. }: &RankedLog| {
            shared.extend((log.address == TARGET).then_some((place.transaction.block.chain, place.index)));
            room -= 1;
            Ok(room > 0)
        };
        if let Some(rest) = walk(&PartLogs::new(1 << 20), &nodes[0], Offset::START, None, visit).unwrap() {
            page(&nodes[2], rest, usize::MAX, &mut shared);
        }
        assert_eq!(shared, scan, "seed {seed}");

        story.reorg(0);
        for (stop, given) in stops {
            let back = story.ledger.back(start.with(stop), chains).unwrap();
            let (mut rest, mut removed) = (Some(stop), Vec::new());
            while let Some(at) = rest {
                rest = page(&back, at, dice.random_range(1..4), &mut removed);
            }
            assert!(removed.iter().rev().eq(&scan[..given]), "seed {seed}");
        }
    }
}

#[test]
fn a_page_ends_after_many_logs_that_do_not_match_and_a_later_search_skips_them() {
    let mut story = Story::new(1 << 20);
    for frame in 0..6 {
        let (mut included, address) = (crossing(frame, true), if frame % 3 == 1 { TARGET } else { SIGNER });
        let log = (HOME, Log { address, topics: Vec::new(), data: Default::default() });
        included
            .rebuild(|executed| executed.logs = vec![log; if address == TARGET { 1 } else { PAGE_LOGS / 2 }]);
        story.execute(vec![included]);
    }
    story.seal();
    let (block, filter) = (story.ledger.block(HOME, 1).unwrap(), Filter::new().address(TARGET));
    story.reorg(0);
    for chains in [ChainSet::only(HOME), ChainSet::first(2)] {
        let on = Step::through(block.header.clone(), Offset::START, chains, vec![block.clone()]).unwrap();
        let mut expected = [PAGE_LOGS / 2, 3 * PAGE_LOGS / 2 + 1];
        for step in [&on, &story.ledger.back(on.to, chains).unwrap()] {
            let cache = PartLogs::new(1 << 20);
            let logs_by_page = || {
                let (mut rest, mut pages, mut found) = (Some(step.from.offset), Vec::new(), Vec::new());
                while let Some(from) = rest {
                    let mut seen = 0;
                    let visit = |it: &RankedLog| {
                        seen += 1;
                        found.extend((it.log.address == TARGET).then_some(it.place.index as usize));
                        Ok(true)
                    };
                    rest = walk(&cache, step, from, Some(&filter), visit).unwrap();
                    pages.push(seen);
                }
                assert_eq!(found, expected);
                pages
            };
            assert_eq!(logs_by_page(), [PAGE_LOGS + 1; 2]);
            assert_eq!(logs_by_page(), [2]);
            expected.reverse();
        }
    }
}
