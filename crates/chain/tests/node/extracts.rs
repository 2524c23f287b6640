//! Nodes that store only some of their chain's blocks.

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_holder_has_every_key_and_row_with_two_readers_one_or_none() {
    let mut rig = Rig::started(&["whole", "left", "right"], 4).await;
    for reader in ["whole", "left"] {
        rig.expect_witnesses("right", rig.model.newest()).await;
        rig.stop(reader).await;
        rig.advance(4).await;
    }
    rig.advance(FINALITY_DEPTH).await;
    let (last, shard, mut listed) = (rig.wait_for_final("right").await, all_shards()[3], 0);
    for slot in 1..=last {
        rig.expect_witnesses("right", slot).await;
        for part in rig.model.at(slot).block(shard.chain) {
            let hashes = part.entries.iter().map(|entry| entry.context.hash).chain([part.dropped[0]]);
            for hash in hashes.filter(|hash| shard.contains(hash)) {
                let found = rig.ask("right", Locate(vec![Sought::new(shard.chain, hash, last)])).await;
                assert_eq!(found.unwrap()[0].location, Some(Location { slot, frame: part.frame }));
            }
            listed += 2;
        }
    }
    let dropped = Locate(vec![Sought::drops(shard.chain, OFTEN_DROPPED, last)]);
    assert_eq!(rig.ask("right", dropped).await.unwrap()[0].drops, listed);
}
