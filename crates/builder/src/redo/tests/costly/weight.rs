//! New transactions leave a redo the weight that its slot had.

use super::*;
use crate::{digest, redo::Loader};
use flotilla_log_server::testing::TestLog;
use flotilla_net::testing::specs;
use flotilla_protocol::{Charge, Grouped, MAX_SLOT_WEIGHT, cluster::Role};

const HEAVY: Charge = Charge { weight: (MAX_SLOT_WEIGHT / 16) as u32, listings: 0 };

/// So many frames that each have one payment, and state this charge.
fn frames(count: u64, charge: Charge) -> Vec<Arc<Frame>> {
    let frame = |nonce| {
        let batch = batch_of(&[(sign(10, nonce, address(10), 1), 21_000)]);
        let grouped = Grouped::new(Batch { charge: Some(charge), ..batch }, 0);
        linked(vec![grouped.encode(home(10))])
    };
    (0..count).map(frame).collect()
}

fn stranger_passes(bench: &mut Bench) -> bool {
    let stranger = sign(0, 0, address(2), 1);
    bench.submit([&stranger]);
    bench.executed.contains(&stranger.hash)
}

#[test]
fn a_frame_states_the_reads_that_its_slot_has_listed_before() {
    let mut bench = idle();
    (0..2).for_each(|nonce| _ = bench.seconds_to_answer(&sign(0, nonce, ORACLE, 0)));
    let [first, second] = [0, 1].map(|nth| digest::listed(&bench.frames[nth]).remove(0));
    let charge = second.charge.unwrap();
    assert!(second.changes.keys().count() < charge.listings as usize);
    assert_eq!(first.changes.keys().count(), charge.listings as usize);
    assert!(
        u64::from(charge.weight)
            >= flotilla_protocol::weight::part(&bench.frames[0].body[0].decode().unwrap())
    );
}

#[test]
fn a_stranger_waits_for_a_redo_that_needs_the_slots_weight_or_its_room_for_keys() {
    let rereading = Charge { weight: 0, listings: 1 << 20 };
    for (count, charge, expected) in
        [(4, HEAVY, true), (12, HEAVY, false), (4, rereading, true), (16, rereading, false)]
    {
        let mut bench = idle();
        bench.abandon(&frames(count, charge));
        assert_eq!(stranger_passes(&mut bench), expected, "{count} of {charge:?}");
    }
}

#[test]
fn a_takeover_gives_new_transactions_no_more_of_a_redone_slots_weight() {
    for (count, expected) in [(4, true), (12, false)] {
        let mut bench = idle();
        let (owed, open) = (frames(1, Charge::default()), frames(count, HEAVY));
        bench.abandoned.extend(owed.iter().chain(&open).cloned());
        bench.reorg_with(vec![RedoSource::Abandoned { frame: owed[0].header.hash(), skip: 0, count: 1 }]);
        bench.start.as_mut().unwrap().open_frames = open.iter().map(|frame| frame.header.hash()).collect();
        bench.read_owed_keys();
        assert_eq!(stranger_passes(&mut bench), expected, "{count}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_redos_first_frame_after_a_takeover_counts_the_weight_that_its_slot_has() {
    let log = TestLog::start(Params::default(), specs(Role::Builder, 1)).await;
    for (count, fits) in [(12, true), (16, false)] {
        let (mut bench, open, owed) = (idle(), frames(count, HEAVY), sign(0, 0, address(2), 1));
        bench.reorg_with(vec![RedoSource::Competing(owed.raw.clone())]);
        let loader = Loader {
            log: log.client("builder-0"),
            chain_ids: ChainIds::TEST,
            census: bench.sequencer.census(),
            kept: Default::default(),
            court: None,
        };
        open.iter().for_each(|frame| _ = digest::Digest::keeping(frame, &loader.kept, None));
        let open_frames = open.iter().map(|frame| frame.header.hash()).collect();
        let (chunks, mut loaded) = tokio::sync::mpsc::channel(1);
        loader.load(RedoStart { open_frames, ..bench.start.clone().unwrap() }, chunks).await;

        // The owed keys have not come yet.
        bench.handle(Input::Run(RunNews::Redo(loaded.recv().await.unwrap())));
        assert_eq!(bench.executed == [owed.hash], fits, "{count}");
        assert!(fits || bench.seals == 1, "it goes on in the next slot");
    }
}
