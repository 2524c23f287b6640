//! What a builder that takes over in a redo knows of its predecessors' frames.

use super::*;
use crate::{digest::Digest, redo::Loader, testing::sign_with_gas};
use alloy_primitives::{Address, bytes, keccak256};
use flotilla_log_server::testing::TestLog;
use flotilla_net::testing::specs;
use flotilla_protocol::{MAX_CODE_BYTES, cluster::Role};

/// Reads the code of 256 accounts, whose addresses follow from the value sent.
const BROWSER: Address = Address::repeat_byte(0xd0);
const BROWSE: Bytes = bytes!("3460081b" "5b803b50600101" "8060ff16600457");

fn library(key: &Key) -> Value {
    static LARGEST: [u8; MAX_CODE_BYTES as usize] = [0; _];
    let with = |hash| Value::account(Account { code_hash: Some(hash), ..Account::default() });
    match *key {
        Key::Account(BROWSER) => with(keccak256(BROWSE)),
        Key::Account(who) if who[..16] == [0; 16] && who[18] > 0 => with(who.into_word()),
        Key::Code(hash) if hash == keccak256(BROWSE) => Value::Code(BROWSE),
        Key::Code(_) => Value::Code((&LARGEST).into()),
        Key::Account(_) => rich(),
        Key::Storage(..) => Value::Absent,
    }
}

#[test]
fn a_takeover_gives_new_transactions_no_more_of_a_redone_slots_code() {
    let mut bench = Bench { commits: true, state: library, ..Bench::new() };
    bench.take_over();
    bench.abandon(&[frame_of(&[(sign(0, 0, address(0), 1), 21_000)])]);
    let served = [(); 2].map(|()| {
        bench.take_over();
        bench.read_owed_keys();
        for nonce in bench.executed.len() as u64.. {
            bench.submit([&sign_with_gas(2, nonce, BROWSER, nonce + 2, 900_000)]);
            (0..5).for_each(|_| bench.submit([]));
            if bench.executed.len() as u64 == nonce {
                break;
            }
        }
        bench.executed.len()
    });
    // Each reads 6 MiB.
    assert!((25..=32).contains(&served[0]) && served[1] == served[0], "{served:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_standby_that_takes_over_serves_strangers_without_reading_the_abandoned_frames() {
    let [payer, stranger, payee] = USERS;
    let frame = frame_of(&[(sign(payer, 0, address(payee), 1), 21_000)]);
    let mut bench = Bench::new();
    bench.reorg_with(vec![RedoSource::Abandoned { frame: frame.header.hash(), skip: 0, count: 1 }]);
    bench.take_over();

    // It never gives that frame.
    let log = TestLog::start(Params::default(), specs(Role::Builder, 1)).await;
    let loader = Loader {
        log: log.client("builder-0"),
        chain_ids: ChainIds::TEST,
        census: bench.sequencer.census(),
        kept: Default::default(),
        court: None,
    };
    Digest::keeping(&frame, &loader.kept, None);
    let owed = tokio::time::timeout(Duration::from_secs(60), loader.owed_keys(bench.start.clone().unwrap()));
    bench.handle(Input::Run(RunNews::OwedKeys(owed.await.unwrap())));
    let [unrelated, conflicting] =
        [(0, stranger), (1, payee)].map(|(nonce, to)| sign(stranger, nonce, address(to), 1));
    bench.submit([&unrelated, &conflicting]);
    assert_eq!(bench.executed, [unrelated.hash]);
}

#[test]
fn a_standby_is_warm_only_once_it_has_what_its_replay_read() {
    let key = Key::Account(address(0));
    let mut bench = Bench { unreadable: Some(key), ..Bench::new() };
    let changes = [(home(0), flotilla_protocol::Changes { reads: vec![key], writes: Vec::new() })].into();
    let tip = Tip::open(RecordHeader::genesis(&Params::default()).child(1, 0), Params::default().chains);
    let body = Batch { changes, ..Batch::default() }.into_parts(0).iter().map(Part::encode).collect();
    bench.reorg(0);
    bench.follow(Event::Frame(Linker { epoch: 1, tip }.frame(body, 0).into()));
    bench.follow(Event::CaughtUp { lease: Lease::default(), redo: None, redo_cursor: 0 });
    assert!(!bench.sequencer.standing(bench.now).is_warm);
    bench.unreadable = None;
    bench.warm(0);
    bench.wait(0);
    assert!(bench.sequencer.standing(bench.now).is_warm);
}
