//! Slots that do not fit in one answer.

use super::*;
use alloy_primitives::{B256, U256};
use rand::{Rng, SeedableRng, rngs::SmallRng};

/// The chain with one shard.
const CHAIN: Chain = CHAINS[1].0;
const FRAMES: usize = 8;

/// Over 16 MiB of code that does not compress, under paths that share their first 10 bits.
fn crowded_code() -> Vec<(Key, Value)> {
    let mut random = SmallRng::seed_from_u64(seed());
    let keys = (0..).map(|number: u64| Key::Code(B256::from(U256::from(number))));
    let code = |key| {
        let mut code = vec![0; 24_576];
        random.fill_bytes(&mut code);
        (key, Value::Code(code.into()))
    };
    keys.filter(|key| key.path()[0] == 0 && key.path()[1] < 64).take(100 * FRAMES).map(code).collect()
}

impl Rig {
    async fn advance_with(&mut self, code: &[(Key, Value)], writing: bool) {
        self.model.grow_with(FRAMES as u32, 10, |part| {
            let share =
                code.chunks(100).nth(part.frame as usize).filter(|_| part.chain == CHAIN).unwrap_or_default();
            match writing {
                true => part.changes.writes.extend_from_slice(share),
                false => part.changes.reads.extend(share.iter().map(|(key, _)| *key)),
            }
        });
        self.seal_newest(|part| part).await;
        self.post_verdicts(self.model.at(self.model.newest()).roots.clone()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_records_witness_is_made_by_one_copy_and_by_another_when_asked() {
    let (mut rig, code) = (Rig::started(&["whole"], 1).await, crowded_code());
    for _ in 2..=3 {
        rig.advance_with(&code[..400], true).await;
    }
    rig.advance(flotilla_chain::MIN_WITNESS_SLOTS as u64 + 1).await;
    rig.advance_with(&code[400..], true).await;
    rig.advance(1).await;
    assert_eq!(rig.wait_for_final("whole").await, 18);
    rig.stop("whole").await;
    rig.start("whole", GENESIS).await;

    let bytes =
        |rig: &Rig, slot| fs::metadata(rig.store("whole").join(format!("witnesses/{slot}"))).unwrap().len();
    let makes_more = async |rig: &Rig, slot| {
        let before = bytes(rig, slot);
        rig.expect_witnesses("whole", slot).await;
        bytes(rig, slot) > before
    };
    assert_eq!(
        rig.ask("whole", rig.witness(all_shards()[4], 2)).await,
        Err(ShardError::Pruned { oldest: 3 })
    );
    assert!(makes_more(&rig, 3).await && makes_more(&rig, 21).await);

    // Finality waited for the last, so it now makes them all at once.
    rig.advance_with(&code[..400], true).await;
    rig.advance(FINALITY_DEPTH).await;
    rig.expect_everything().await;
    assert!(!makes_more(&rig, 23).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_block_its_witness_and_its_state_are_served_and_copied_in_pieces() {
    let mut rig = Rig::started(&["left", "right"], 1).await;
    let code = crowded_code();
    for writing in [true, false] {
        rig.advance_with(&code, writing).await;
    }
    rig.advance(FINALITY_DEPTH).await;
    rig.wait_for_final("left").await;
    rig.wait_for_final("right").await;
    // Only a copy can give this node the right roots.
    rig.start("whole", Filled(0)).await;
    rig.expect_everything().await;

    for name in ["right", "whole"] {
        let first = rig.ask(name, rig.witness(all_shards()[4], 3)).await.unwrap();
        assert_eq!((first.bytes.len(), first.count), (PIECE_BYTES, 5));
        rig.expect_witnesses(name, 3).await;
        let page = rig.ask(name, Parts::of(CHAIN, 2, None)).await.unwrap();
        assert_eq!((page.parts.len(), page.next), (1, Some(1)));
    }
}
