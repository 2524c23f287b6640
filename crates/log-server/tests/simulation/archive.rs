//! An archive whose every request takes time.

use crate::{for_seeds, seeds, world::World};
use flotilla_log_server::server::Archive;
use object_store::{
    memory::InMemory,
    throttle::{ThrottleConfig, ThrottledStore},
};
use std::{sync::Arc, time::Duration};
use tokio::time::sleep;

#[test]
fn the_archive_keeps_up_with_a_store_that_takes_most_of_a_slot_for_each_record() {
    for_seeds(seeds(0..4), async |dice| {
        let mut world = World::new(dice.clone(), dice.pick(&[3, 5]), 0);
        world.oracle.lock().careful = true;
        let delays = ThrottleConfig {
            wait_get_per_call: Duration::from_millis(40),
            wait_put_per_call: Duration::from_millis(140),
            ..ThrottleConfig::default()
        };
        let store = Arc::new(ThrottledStore::new(InMemory::new(), delays));
        world.archive = Some(Archive::new(store, "".into(), &world.cluster.params));
        for name in Vec::from_iter(world.disks.keys().cloned()) {
            world.cut_power(&name);
            world.start(&name);
        }
        sleep(Duration::from_secs(40)).await;
        let status = world.wait_for("the leader", |_| true).await;
        assert!(status.finalized > 150 && status.finalized - status.archived <= 10, "{status:?}");
    });
}
