//! The headers that make a node's blocks whole records again.

use super::*;
use flotilla_log::GetFinalHeader;

#[tokio::test(flavor = "multi_thread")]
async fn headers_outlive_the_loss_of_every_disk_that_they_were_written_to() {
    let names = ["left", "right", "whole"];
    let mut rig = Rig::started(&names, 45).await;
    // Stores of earlier releases have none to give.
    for name in names {
        rig.stop(name).await;
        fs::remove_dir_all(rig.store(name).join("records")).unwrap();
        rig.start(name, GENESIS).await;
    }
    for name in names {
        rig.wipe(name).await;
        // Only a copy can give this node the right roots.
        rig.start(name, Filled(0)).await;
        for slot in 1..=rig.wait_for_final(name).await {
            let info = rig.ask(name, GetFinalHeader(slot)).await;
            let info = info.unwrap_or_else(|| panic!("{name} lacks the header of slot {slot}"));
            assert_eq!(info.header.hash(), rig.records[slot as usize]);
            assert_eq!(info.roots.as_deref(), Some(&rig.model.at(slot).roots[..]));
        }
    }
}
