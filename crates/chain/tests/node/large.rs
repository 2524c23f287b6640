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

#[tokio::test(flavor = "multi_thread")]
async fn a_large_block_its_witness_and_its_state_are_served_and_copied_in_pieces() {
    let mut rig = Rig::started(&["left", "right"], 1).await;
    let code = crowded_code();
    for writing in [true, false] {
        rig.model.grow_with(FRAMES as u32, 10, |part| {
            let share =
                code.chunks(100).nth(part.frame as usize).filter(|_| part.chain == CHAIN).unwrap_or_default();
            match writing {
                true => part.changes.writes.extend_from_slice(share),
                false => part.changes.reads.extend(share.iter().map(|(key, _)| *key)),
            }
        });
        rig.seal_newest(|part| part).await;
        rig.post_verdicts(rig.model.at(rig.model.newest()).roots.clone()).await;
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
