//! What a node tells voters that doubt their disks.

use super::*;
use flotilla_log::GetProgress;

#[tokio::test(flavor = "multi_thread")]
async fn a_running_node_tells_of_the_seals_and_events_since_its_start() {
    let mut rig = Rig::started(&["whole"], 2).await;
    rig.advance(1).await;
    rig.expect_witnesses("whole", 3).await;
    let status = rig.builder.status().await.unwrap();
    assert_eq!(rig.ask("whole", GetProgress).await.sealed, (status.branch, 3));
    let told = async {
        while rig.ask("whole", GetProgress).await.bookmark < (status.branch, status.index) {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(PATIENCE, told).await.expect("the newest bookmark");
}
