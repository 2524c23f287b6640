//! The store without a network, against a model.

mod support;

use alloy_primitives::{Address, U256};
use flotilla_chain::{Error, Ledger, READ_WINDOW, Settings, genesis};
use flotilla_net::testing::spec;
use flotilla_protocol::{
    ChainIds,
    cluster::Role,
    genesis::{Filler, GenesisState},
    rpc::shard::{Prove, ShardError},
    *,
};
use rand::RngExt;
use std::{
    env, fs,
    io::{BufRead, BufReader},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    sync::Arc,
    time::Duration,
};
use support::*;
use tempfile::TempDir;

/// With so little memory that tables are written all the time.
fn settings(dir: &Path, shards: Vec<Shard>) -> Settings {
    let node = cluster::NodeSpec { shards, cache_mib: 1, ..spec("chain-0", Role::Chain) };
    Settings::new(&node, dir.into())
}

struct Rig {
    ledger: Option<Ledger>,
    dir: PathBuf,
    _temporary: Option<TempDir>,
    model: Model,
    /// From slot 0 on.
    headers: Vec<Arc<RecordHeader>>,
    branch: Branch,
}

impl Rig {
    fn new(genesis: Filled, keys: u64) -> Self {
        let temporary = TempDir::new().unwrap();
        let rig = Self::open(temporary.path().into(), genesis, keys, seed(), 0);
        Self { _temporary: Some(temporary), ..rig }
    }

    /// Builds genesis if need be, and then brings the model up to the store with slots of this many writes.
    fn open(dir: PathBuf, genesis: Filled, keys: u64, seed: u64, writes: usize) -> Self {
        let (settings, base) = (settings(&dir, all_shards()), RecordHeader::genesis(&params()));
        if !dir.join("store").exists() {
            genesis::build(&settings, &genesis, base.hash()).unwrap();
        }
        let (ledger, model) = (Some(Ledger::open(settings).unwrap()), Model::new(genesis, keys, seed));
        let mut rig = Self { ledger, dir, _temporary: None, model, headers: vec![base.into()], branch: 0 };
        while rig.model.newest() < rig.ledger().final_slot() {
            rig.grow(writes);
        }
        rig
    }

    fn ledger(&mut self) -> &mut Ledger {
        self.ledger.as_mut().unwrap()
    }

    fn record(&self, slot: Slot) -> Record {
        let block =
            |(chain, _)| (chain, self.model.at(slot).block(chain).map(|part| part.encode().1).collect());
        Record { header: self.headers[slot as usize].clone(), blocks: CHAINS.map(block).into() }
    }

    fn grow(&mut self, writes: usize) -> Record {
        self.model.grow(2, writes);
        let env = self.headers.last().unwrap().child(self.branch, 0);
        self.headers.push(Tip::open(env, params().chains).seal(0).into());
        self.record(self.model.newest())
    }

    fn apply_and_check(&mut self, record: &Record) -> Result<(), Error> {
        let (slot, ledger) = (record.header.slot(), self.ledger.as_mut().unwrap());
        ledger.apply(record)?;
        ledger.check(slot, &self.model.at(slot).roots)
    }

    fn advance(&mut self, writes: usize) -> Result<(), Error> {
        let record = self.grow(writes);
        self.apply_and_check(&record)?;
        if self.model.newest() > self.ledger().final_slot() + FINALITY_DEPTH {
            self.ledger().finalize()?;
        }
        Ok(())
    }

    /// Starts a new branch without telling the ledger.
    fn fork(&mut self, fork: Slot) {
        self.model.rewind(fork);
        self.headers.truncate(fork as usize + 1);
        self.branch += 1;
    }

    fn restart(&mut self) -> Result<(), Error> {
        self.ledger = None;
        self.ledger = Some(Ledger::open(settings(&self.dir, all_shards()))?);
        let unfinal = self.ledger().final_slot() + 1..=self.model.newest();
        unfinal.into_iter().try_for_each(|slot| self.apply_and_check(&self.record(slot)))
    }

    fn table(&self) -> PathBuf {
        self.dir.join("store/tables/2-4-0.table")
    }

    fn flip_table_byte(&self, place: impl FnOnce(usize) -> usize) {
        let mut bytes = fs::read(self.table()).unwrap();
        let place = place(bytes.len());
        bytes[place] ^= 1;
        fs::write(self.table(), bytes).unwrap();
    }
}

#[test]
fn roots_and_reads_follow_the_model_through_reorgs_checkpoints_and_restarts() {
    let mut rig = Rig::new(Filled(500), 40_000);
    let first_table = fs::read(rig.table()).unwrap();
    while rig.model.newest() < 110 {
        let (final_slot, newest) = (rig.ledger().final_slot(), rig.model.newest());
        let fork = rig.model.random.random_range(final_slot..=newest);
        match rig.model.random.random_range(0..20) {
            0 => rig.restart().unwrap(),
            1 => rig.fork(fork),
            2 => {
                rig.fork(fork);
                rig.ledger().rewind(fork).unwrap();
            }
            _ => {}
        }
        rig.advance(400).unwrap();

        let stored = rig.ledger().stored();
        assert_eq!(stored.oldest_readable, stored.slot.saturating_sub(READ_WINDOW));
        for slot in [stored.oldest_readable, stored.oldest_readable.midpoint(stored.slot), stored.slot] {
            let (keys, values) = rig.model.sample(slot, 300);
            assert_eq!(stored.read(slot, &keys).unwrap(), Ok(values), "at slot {slot}");
            let keys = Vec::from_iter(keys.iter().take(4).map(|(_, key)| *key));
            let shard = all_shards()[rig.model.random.random_range(0..all_shards().len())];
            let state = &rig.model.at(slot).states[shard.chain.index()];
            let expected = state.witness(shard, &flotilla_trie::Accesses::reading(&keys));
            assert_eq!(
                stored.prove(&Prove { shard, slot, keys }).unwrap(),
                Ok(expected.into()),
                "at slot {slot}"
            );
        }
    }
    assert_ne!(fs::read(rig.table()).unwrap(), first_table, "no checkpoint was exercised");
}

#[test]
fn a_snapshot_outlives_the_table_that_it_reads() {
    let mut rig = Rig::new(Filled(2000), 2000);
    let (snapshot, first_table) = (rig.ledger().stored(), fs::read(rig.table()).unwrap());
    while fs::read(rig.table()).unwrap() == first_table {
        rig.advance(400).unwrap();
    }
    let (keys, values) = rig.model.sample(0, 500);
    assert_eq!(snapshot.read(0, &keys).unwrap(), Ok(values));
    let stored = rig.ledger().stored();
    assert_eq!(stored.choose(0..=0), Err(ShardError::Pruned { oldest: stored.slot - READ_WINDOW }));
    assert_eq!(stored.choose(stored.slot + 1..=Slot::MAX), Err(ShardError::Behind));
    assert_eq!(stored.choose(0..=Slot::MAX), Ok(stored.slot));
}

#[test]
fn a_genesis_that_spills_to_disk_has_the_models_roots() {
    Rig::new(Filled(500_000), 500_000).advance(100).unwrap();
}

#[test]
fn a_genesis_with_a_filler_has_the_models_roots() {
    /// The first two thirds of the keys come by formula.
    struct ByFormula(u64);
    impl GenesisState for ByFormula {
        fn chunks(&self, _: Chain) -> usize {
            8
        }
        fn produce(&self, chain: Chain, chunk: usize, sink: &mut dyn FnMut(Key, Value)) {
            assert_eq!(chunk, 0, "the filler's chunks need not be produced");
            (self.0 * 2 / 3..self.0).for_each(|number| {
                sink(key(number), Value::word(U256::from(number + chain.id(ChainIds::TEST))))
            });
        }
        fn filler(&self, chain: Chain) -> Option<Filler> {
            let word = Box::new(move |slot| U256::from(u64::from(slot) + chain.id(ChainIds::TEST)));
            Some(Filler { first_chunk: 1, address: Address::ZERO, slots: self.0 * 2 / 3, word })
        }
    }
    // So many that some tickets tie.
    let (keys, dir) = (500_000, TempDir::new().unwrap());
    let record = RecordHeader::genesis(&params()).hash();
    genesis::build(&settings(dir.path(), all_shards()), &ByFormula(keys), record).unwrap();
    Rig::open(dir.path().into(), Filled(keys), keys, seed(), 0).advance(100).unwrap();
}

#[test]
fn a_genesis_that_repeats_a_key_leaves_no_store() {
    struct Twice;
    impl GenesisState for Twice {
        fn chunks(&self, _: Chain) -> usize {
            2
        }
        fn produce(&self, chain: Chain, _: usize, sink: &mut dyn FnMut(Key, Value)) {
            Filled(10).produce(chain, 0, sink);
        }
    }
    let dir = TempDir::new().unwrap();
    let settings = settings(dir.path(), all_shards());
    assert!(matches!(genesis::build(&settings, &Twice, Default::default()), Err(Error::BadLeaves(_))));
    assert!(!dir.path().join("store").exists());
    genesis::build(&settings, &Filled(10), Default::default()).unwrap();
    assert_eq!(Ledger::open(settings).unwrap().final_slot(), 0);
}

#[test]
fn a_record_of_garbage_is_applied_and_then_replaced() {
    let mut rig = Rig::new(Filled(100), 100);
    let mut record = rig.grow(50);
    record.blocks.values_mut().for_each(|block| block[0] = EncodedPart(vec![1, 2, 3].into()));
    rig.ledger().apply(&record).unwrap();
    rig.fork(0);
    rig.advance(50).unwrap();
}

#[test]
fn a_slot_is_stored_only_after_its_verified_roots_match() {
    let mut rig = Rig::new(Filled(100), 100);
    let record = rig.grow(50);
    rig.ledger().apply(&record).unwrap();
    let mut roots = rig.model.at(1).roots.clone();
    roots[0].shards[3][31] ^= 1;
    let checked = rig.ledger().check(1, &roots);
    assert!(matches!(checked, Err(Error::Diverged { shard: Shard { index: 3, .. }, slot: 1, .. })));
    assert!(matches!(rig.ledger().finalize(), Err(Error::OutOfOrder(1))));
}

#[test]
fn a_corrupt_bucket_fails_the_read() {
    let mut rig = Rig::new(Filled(100), 100);
    let keys: Vec<_> = (0..100).map(|number| (CHAINS[1].0, key(number))).collect();
    // The trailer starts with the length of the buckets.
    let trailer = *fs::read(rig.table()).unwrap().last_chunk::<17>().unwrap();
    let bucket_bytes = u64::from_le_bytes(*trailer.first_chunk().unwrap()) as usize;
    assert!(bucket_bytes > 0);
    for place in 0..bucket_bytes {
        rig.flip_table_byte(|_| place);
        assert!(matches!(rig.ledger().stored().read(0, &keys), Err(Error::Corrupt(_))), "byte {place}");
        rig.flip_table_byte(|_| place);
    }
    assert!(matches!(rig.ledger().stored().read(0, &keys), Ok(Ok(_))));
}

#[test]
fn a_corrupt_footer_fails_the_start() {
    let mut rig = Rig::new(Filled(100), 100);
    rig.flip_table_byte(|length| length - 100);
    assert!(matches!(rig.restart(), Err(Error::Corrupt(_))));
}

#[test]
fn a_database_in_another_format_is_not_called_corrupt() {
    let mut rig = Rig::new(Filled(100), 100);
    let marker = rig.dir.join("store/history/version");
    assert_eq!(fs::read(&marker).unwrap(), b"FJL\x03");
    for other in [b"FJL\x02", b"FJL\x04"] {
        fs::write(&marker, other).unwrap();
        assert!(matches!(rig.restart(), Err(Error::DatabaseVersion(_))));
    }
    fs::write(&marker, b"FJL\x03").unwrap();
    rig.restart().unwrap();
}

#[test]
fn a_last_batch_that_is_torn_in_its_middle_is_dropped_and_an_earlier_one_is_corruption() {
    let mut rig = Rig::new(Filled(500), 1000);
    (0..7).for_each(|_| rig.advance(50).unwrap());
    rig.ledger = None;
    let path = rig.dir.join("store/history/0.jnl");
    let whole = fs::read(&path).unwrap();
    // Each slot's batch has its record's hash.
    let torn_in = |slot: usize| {
        let (mut bytes, record) = (whole.clone(), rig.headers[slot].hash());
        let at = bytes.windows(32).position(|hash| hash == record).unwrap();
        bytes[at..][..32].fill(0);
        bytes
    };
    let (earlier, last) = (torn_in(2), torn_in(3));
    fs::write(&path, &earlier).unwrap();
    assert!(matches!(rig.restart(), Err(Error::Corrupt(_))));
    assert!(fs::read(&path).unwrap() == earlier, "each start would drop one more batch");

    fs::write(&path, last).unwrap();
    rig.restart().unwrap();
    assert_eq!(rig.ledger().final_slot(), 2);
    rig.advance(50).unwrap();
    rig.restart().unwrap();
    let (keys, values) = rig.model.sample(3, 300);
    assert_eq!(rig.ledger().stored().read(3, &keys).unwrap(), Ok(values));
}

#[test]
fn a_table_that_is_older_than_the_database_fails_the_start() {
    let mut rig = Rig::new(Filled(2000), 20_000);
    let first_table = fs::read(rig.table()).unwrap();
    (0..60).for_each(|_| rig.advance(400).unwrap());
    rig.ledger = None;
    fs::write(rig.table(), first_table).unwrap();
    assert!(matches!(rig.restart(), Err(Error::Corrupt(_))));
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_is_an_error_and_loses_no_final_slot() {
    let mut rig = Rig::new(Filled(100), 100);
    (0..6).for_each(|_| rig.advance(50).unwrap());
    std::os::unix::fs::symlink("/dev/full", rig.dir.join("store/witnesses/draft")).unwrap();
    let full = rig.advance(50);
    assert!(
        matches!(full, Err(Error::Io { source, .. }) if source.kind() == std::io::ErrorKind::StorageFull)
    );
    rig.restart().unwrap();
    assert_eq!(rig.ledger().final_slot(), 2);
}

/// The process that is killed is this test again, told where to work.
#[test]
fn a_process_killed_at_any_moment_loses_no_stored_slot() {
    const WRITES: usize = 600;
    let seed = seed();
    let open = |dir: PathBuf| Rig::open(dir, Filled(500), 3000, seed, WRITES);
    if let Some(dir) = env::var_os("VICTIM_DIR") {
        let mut rig = open(dir.into());
        loop {
            rig.advance(WRITES).unwrap();
            println!("stored {}", rig.ledger().final_slot());
        }
    }

    let dir = TempDir::new().unwrap();
    for goal in (READ_WINDOW..).step_by(6).take(12) {
        let mut victim = Command::new(env::current_exe().unwrap());
        victim.args(["--nocapture", "a_process_killed_at_any_moment"]).stdout(Stdio::piped());
        let mut victim = victim.env("VICTIM_DIR", dir.path()).env("SEED", seed.to_string()).spawn().unwrap();
        let mut lines = BufReader::new(victim.stdout.take().unwrap()).lines().map(Result::unwrap);
        let reported = |line: String| line.strip_prefix("stored ")?.parse().ok().filter(|&slot| slot >= goal);
        let reported: Slot = lines.find_map(reported).expect("the victim failed by itself");
        std::thread::sleep(Duration::from_micros(rand::random_range(0..30_000)));
        victim.kill().unwrap();
        victim.wait().unwrap();

        let mut rig = open(dir.path().into());
        let stored = rig.ledger().stored();
        assert!(stored.slot >= reported);
        for slot in [stored.oldest_readable, stored.slot] {
            let (keys, values) = rig.model.sample(slot, 2000);
            assert_eq!(stored.read(slot, &keys).unwrap(), Ok(values));
        }
    }
}

/// Opens a stopped store's database as any other program would.
fn in_database(rig: &mut Rig, change: impl FnOnce(&dyn Fn(&str) -> fjall::Keyspace)) {
    rig.ledger = None;
    let database = fjall::Database::builder(rig.dir.join("store/history")).open().unwrap();
    change(&|name| database.keyspace(name, Default::default).unwrap());
}

#[test]
fn any_flipped_bit_in_the_indexs_list_of_tables_fails_the_start() {
    let mut rig = Rig::new(Filled(100), 100);
    (0..7).for_each(|_| rig.advance(50).unwrap());
    in_database(&mut rig, |keyspace| keyspace("index").rotate_memtable_and_wait().unwrap());
    let index = rig.dir.join("store/history/keyspaces/2");
    let version = u64::from_le_bytes(fs::read(index.join("current")).unwrap()[..8].try_into().unwrap());
    let list = index.join(format!("v{version}"));
    let whole = fs::read(&list).unwrap();
    for place in 0..whole.len() {
        let mut damaged = whole.clone();
        damaged[place] ^= 1;
        fs::write(&list, damaged).unwrap();
        assert!(matches!(rig.restart(), Err(Error::Corrupt(_))), "byte {place}");
    }
    fs::write(&list, whole).unwrap();
    rig.restart().unwrap();
}

#[test]
fn a_cut_in_an_older_journal_fails_every_start() {
    for is_damaged in [false, true] {
        let mut rig = Rig::new(Filled(100), 100);
        let [older, newer] = [0, 1].map(|number| rig.dir.join(format!("store/history/{number}.jnl")));
        // These slots write nothing, so no root shows their loss. A start trims the journal's padding.
        let [_, cut, end, _] = [5, 1, 1, 1].map(|slots| {
            (0..slots).for_each(|_| rig.advance(0).unwrap());
            rig.restart().unwrap();
            fs::read(&older).unwrap().len()
        });
        rig.ledger = None;
        let mut bytes = fs::read(&older).unwrap();
        fs::write(newer, bytes.split_off(end)).unwrap();
        if is_damaged {
            bytes[cut..][..32].fill(0);
        }
        fs::write(older, [bytes, vec![0; 4096]].concat()).unwrap();
        for _ in 0..2 {
            match rig.restart() {
                Ok(()) => assert!(!is_damaged && rig.ledger().final_slot() == 4),
                Err(error) => assert!(is_damaged && matches!(error, Error::Corrupt(_)), "{error}"),
            }
        }
    }
}
