//! Made-up rows, through the real writer and merger. Each answer is held to a plain search of the same rows.

mod proxy;
mod s3;
mod signed;
mod size;

use crate::{
    Error, Index, Result,
    merge::Merger,
    rows::{Party, Rows, Term, Transaction},
    run::{Point, TOP_LEVEL},
    search::Search,
    store::Origin,
};
use alloy_primitives::{Address, B256};
use flotilla_gateway::{Listing, LogSearch};
use flotilla_log_server::testing::S3Server;
use flotilla_protocol::{
    Chain, ChainSet, FirstBlock, Params, Slot, codec,
    rpc::shard::{Location, Sought},
};
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus, seq::IndexedRandom};
use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::{Arc, LazyLock},
};
use tokio::runtime::Runtime;

static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| Runtime::new().unwrap());

fn params() -> Params {
    Params { chains: 64, first_block: FirstBlock(1_000), ..Params::default() }
}

fn open(url: &str) -> Arc<Index> {
    Index::create(url, Some(S3Server::keys()), params(), RUNTIME.handle().clone()).unwrap().into()
}

fn directory() -> (tempfile::TempDir, Arc<Index>) {
    let dir = tempfile::tempdir_in("/dev/shm").unwrap();
    let index = open(&format!("file://{}", dir.path().display()));
    (dir, index)
}

fn word(number: u64) -> B256 {
    codec::digest("word", &number)
}

fn origin(slot: Slot, parent: B256, record: B256) -> Origin {
    Origin { slot, record, parent, roots: [parent, record] }
}

fn merge(index: &Arc<Index>, head: Slot, doubted: Option<Slot>) -> Result<()> {
    let merger = Merger::new(index.clone());
    Vec::from_iter((1..=TOP_LEVEL).rev().map(|level| merger.merge_level(level, head, doubted)))
        .into_iter()
        .collect()
}

/// Every candidate, page by page. `None` if the index does not help.
fn candidates(
    search: &Search,
    head: (Slot, Point),
    mut query: LogSearch,
) -> Result<Option<BTreeSet<(Slot, Chain)>>> {
    let mut all = BTreeSet::new();
    while !query.slots.is_empty() {
        let Some(page) = search.candidates(head, &query)? else { return Ok(None) };
        assert!(query.slots.contains(&page.through) && page.blocks.len() <= query.most);
        for (slot, chains) in page.blocks {
            assert!((*query.slots.start()..=page.through).contains(&slot));
            all.extend(chains.iter().map(|chain| (slot, chain)));
        }
        query.slots = page.through + 1..=*query.slots.end();
    }
    Ok(Some(all))
}

/// One history. Words 0 to 2 are in every block, and others are rarer the greater they are.
#[derive(Clone)]
struct Story {
    random: Xoshiro256PlusPlus,
    slots: Vec<(Origin, Rows)>,
}

impl Story {
    fn new(seed: u64) -> Self {
        Self { random: Xoshiro256PlusPlus::seed_from_u64(seed), slots: Vec::new() }
    }

    fn skewed(&mut self) -> B256 {
        let most = 1 << self.random.random_range(2..14);
        word(self.random.random_range(0..most))
    }

    fn chain(&mut self) -> Chain {
        Chain::new(*[1, 1, 2, 7, 64].choose(&mut self.random).unwrap()).unwrap()
    }

    fn head(&self) -> (Slot, Point) {
        self.slots.last().map(|(origin, _)| (origin.slot, origin.end())).unwrap()
    }

    fn grow(&mut self, through: Slot) -> &mut Self {
        for slot in self.slots.len() as Slot + 1..=through {
            let (mut rows, mut terms) = (Rows::default(), BTreeSet::new());
            let busy = if slot % 7 == 0 { 0 } else { self.random.random_range(1..30) };
            for chain in params().all_chains().iter().filter(|_| busy > 0) {
                terms.extend((0..3).map(|number| Term { word: word(number), position: 1, chain, slot }));
            }
            for rank in 0..busy {
                let (hash, frame) =
                    (B256::from(self.random.random::<[u8; 32]>()), self.random.random_range(0..3));
                for chain in BTreeSet::from([self.chain(), self.chain()]) {
                    rows.transactions.push(Transaction { hash, chain, slot, frame, is_dropped: false });
                    terms.extend((0..3).map(|position| Term { word: self.skewed(), position, chain, slot }));
                    let parties = BTreeSet::from([self.skewed(), self.skewed()].map(Address::from_word));
                    let listing = Listing { hash, chain, slot, frame, rank };
                    rows.parties.extend(parties.into_iter().map(|party| Party::new(party, listing)));
                }
                // The same few are dropped again and again, and at times twice in one part.
                let dropped = Transaction {
                    hash: word(rank.into()),
                    chain: self.chain(),
                    slot,
                    frame,
                    is_dropped: true,
                };
                rows.transactions
                    .extend(vec![dropped; *[0, 0, 0, 0, 1, 2].choose(&mut self.random).unwrap()]);
            }
            rows.terms.extend(terms);
            let parent = self.slots.last().map_or(B256::ZERO, |(origin, _)| origin.record);
            self.slots.push((origin(slot, parent, self.random.random::<[u8; 32]>().into()), rows));
        }
        self
    }

    fn write(&self, index: &Index, slots: impl Iterator<Item = Slot>) {
        for (origin, rows) in slots.map(|slot| &self.slots[slot as usize - 1]) {
            index.put_slot(*origin, &[], rows.clone()).unwrap();
        }
    }

    fn rows(&self) -> impl Iterator<Item = &Rows> {
        self.slots.iter().map(|(_, rows)| rows)
    }

    fn slot(&mut self) -> Slot {
        let last = self.head().0;
        *[1, last, last, self.random.random_range(1..=last), self.random.random_range(1..=last)]
            .choose(&mut self.random)
            .unwrap()
    }

    fn look_up(&mut self, search: &Search) -> Result<()> {
        let (slot, through, rare) = (self.slot(), self.slot(), self.skewed());
        let known = self.slots[slot as usize - 1].1.transactions.choose(&mut self.random).copied();
        let (hash, chain) =
            known.filter(|_| self.random.random()).map_or((rare, self.chain()), |it| (it.hash, it.chain));
        let rows = self.rows().take(through as usize).flat_map(|rows| &rows.transactions);
        let rows = Vec::from_iter(rows.filter(|it| (it.hash, it.chain) == (hash, chain)));
        let first = rows.iter().map(|it| (it.is_dropped, it.slot, it.frame)).min();
        let found = search.locate(self.head(), Sought::new(chain, hash, through))?;
        assert_eq!(found.location, first.map(|(_, slot, frame)| Location { slot, frame }));
        let drops = search.locate(self.head(), Sought::drops(chain, hash, through))?.drops;
        assert_eq!(usize::from(drops), rows.iter().filter(|it| it.is_dropped).count());
        Ok(())
    }

    fn list(&mut self, search: &Search) -> Result<()> {
        let (address, most) =
            (Address::from_word(self.skewed()), *[1, 5, 1_001].choose(&mut self.random).unwrap());
        let order = |it: &Listing| (Reverse((it.slot, it.frame, it.rank)), it.chain);
        let rows = self.rows().flat_map(|rows| &rows.parties).filter(|it| it.address == address);
        let mut all = Vec::from_iter(rows.map(Party::listing));
        all.sort_by_key(order);
        let any = Listing { hash: B256::ZERO, chain: self.chain(), slot: self.slot(), frame: 1, rank: 9 };
        let first = *all.choose(&mut self.random).filter(|_| self.random.random()).unwrap_or(&any);
        let expected = all.into_iter().filter(|it| order(it) >= order(&first)).take(most);
        assert_eq!(search.listings(self.head(), address, &first, most)?, Vec::from_iter(expected));
        Ok(())
    }

    fn search(&mut self, search: &Search) -> Result<()> {
        let mut words = vec![Vec::new(); 5];
        for _ in 0..self.random.random_range(1..4) {
            let (position, word) = (self.random.random_range(0..3), self.skewed());
            words[position].push(word);
        }
        if self.random.random_ratio(1, 4) {
            words[1].extend((0..3).map(word));
        }
        words.iter_mut().for_each(|words| *words = Vec::from_iter(BTreeSet::from_iter(words.drain(..))));
        let chains = *[ChainSet::only(self.chain()), params().all_chains()].choose(&mut self.random).unwrap();
        let (ends, most) = ([self.slot(), self.slot()], *[64, 1_024].choose(&mut self.random).unwrap());
        let slots = ends[0].min(ends[1])..=ends[0].max(ends[1]);
        let mut positions = BTreeMap::<_, BTreeSet<u32>>::new();
        for term in self.rows().flat_map(|rows| &rows.terms) {
            if slots.contains(&term.slot)
                && chains.contains(term.chain)
                && words[term.position as usize].contains(&term.word)
            {
                positions.entry((term.slot, term.chain)).or_default().insert(term.position);
            }
        }
        let named = words.iter().filter(|words| !words.is_empty()).count();
        let expected = BTreeSet::from_iter(
            positions.into_iter().filter(|(_, it)| it.len() == named).map(|(block, _)| block),
        );
        let Some(found) = candidates(search, self.head(), LogSearch { chains, slots, words, most })? else {
            return Err(Error::NothingShared);
        };
        // A few blocks are cheaper to read than to rule out.
        assert!(
            found.is_superset(&expected) && found.len() <= expected.len() + 2,
            "{found:?} for {expected:?}"
        );
        Ok(())
    }

    /// Each answer that is given must be right. Gives the errors.
    fn ask(&mut self, search: &Search, rounds: usize) -> Vec<String> {
        let outcomes =
            (0..rounds).flat_map(|_| [self.look_up(search), self.list(search), self.search(search)]);
        outcomes.filter_map(|outcome| Some(outcome.err()?.to_string())).collect()
    }

    #[track_caller]
    fn is_served(&mut self, index: &Arc<Index>, rounds: usize) {
        assert_eq!(self.ask(&Search::new(index.clone()), rounds), [""; 0]);
    }
}

fn merged_runs(dir: &tempfile::TempDir, level: u8) -> usize {
    let names = dir.path().join(format!("index/v1/merged/{level}")).read_dir().unwrap();
    names.filter(|entry| entry.as_ref().unwrap().path().extension().unwrap() == "run").count()
}

#[test]
fn answers_are_those_of_a_plain_search_before_and_after_each_level_is_merged() {
    let seed = std::env::var("INDEX_SEED").map_or(1, |seed| seed.parse().unwrap());
    let ((dir, index), mut story) = (directory(), Story::new(seed));
    let (search, mut written) = (Search::new(index.clone()), 0);
    for head in [1, 40, 300, 4_096 + 273] {
        story.grow(head).write(&index, written + 1..=head);
        if head <= 300 {
            assert_eq!(story.ask(&search, 20), [""; 0]);
        } else {
            let errors = story.ask(&search, 5);
            assert!(errors.iter().any(|error| error.contains("is not merged as far as")), "{errors:?}");
        }
        merge(&index, head, None).unwrap();
        search.prepare(story.head());
        assert_eq!(story.ask(&search, 100), [""; 0]);
        written = head;
    }
    // Only the newest run of each level still has its children.
    assert_eq!([1, 2, 3].map(|level| merged_runs(&dir, level)), [17, 17, 1]);
}

#[test]
fn no_run_of_a_history_that_was_given_up_is_used() {
    let ((_dir, index), mut old) = (directory(), Story::new(2));
    let mut new = Story { random: Story::new(3).random, ..old.grow(250).clone() };
    old.grow(530).write(&index, 1..=530);
    merge(&index, 530, None).unwrap();
    // The runs of the shared slots are gone, and those of the old history end at the same slots as the new ones will.
    for head in [255, 256, 290] {
        new.grow(head).write(&index, 251..=head);
        new.is_served(&index, 10);
        merge(&index, head, None).unwrap();
        new.is_served(&index, 10);
        old.is_served(&index, 10);
    }
    // An indexer that has not heard of the restore writes a slot of the old history.
    old.write(&index, 289..=289);
    assert!(new.ask(&Search::new(index.clone()), 10).iter().any(|it| it.contains("different records")));
    new.grow(304).write(&index, 291..=304);
    assert!(merge(&index, 304, None).unwrap_err().to_string().contains("block 1289"));
}

#[test]
fn an_index_that_began_late_gives_what_it_has_and_calls_nothing_absent() {
    let ((dir, index), mut story) = (directory(), Story::new(4));
    story.grow(300).write(&index, 21..=300);
    assert!(merge(&index, 300, None).is_err());
    assert_eq!(merged_runs(&dir, 1), 16);
    let (search, kept) = (Search::new(index.clone()), story.slots[99].1.transactions[0]);
    assert!(search.locate(story.head(), Sought::new(kept.chain, kept.hash, 300)).unwrap().location.is_some());
    let unknown = search.locate(story.head(), Sought::new(kept.chain, B256::ZERO, 300));
    assert!(unknown.unwrap_err().to_string().contains("lacks block 1020"));
    assert!((1..90).contains(&story.ask(&search, 30).len()));
    story.write(&index, 1..=20);
    search.prepare(story.head());
    assert_eq!(story.ask(&search, 10), [""; 0]);
}

#[test]
fn a_run_is_mended_though_the_one_above_it_can_never_be_made() {
    let ((dir, index), mut story) = (directory(), Story::new(4));
    story.grow(260).write(&index, 21..=260);
    assert!(merge(&index, 260, None).is_err());
    let name = format!("index/v1/merged/1/{:012}-{:x}.terms.0.parquet", 48, story.slots[47].0.end());
    let whole = std::fs::read(dir.path().join(&name)).unwrap();
    std::fs::write(dir.path().join(&name), &whole[1..]).unwrap();
    let (head, heard) = tokio::sync::watch::channel(0);
    let mended = Merger::new(index).spawn(heard, Some(48));
    head.send_replace(260);
    assert!(mended.recv().is_err());
    assert!(std::fs::read(dir.path().join(name)).unwrap() == whole);
}
