//! Where a reader of a history keeps each send, by its id.

use super::SendId;
use alloy_primitives::map::HashMap;

const PAGE: u64 = 1024;
const NOWHERE: u32 = u32::MAX;

/// Ids are dense and are met nearly in order, so pages of them stay in the CPU's cache, as a map of ids would not.
#[derive(Default)]
pub struct Places(HashMap<SendId, Box<[u32; PAGE as usize]>>);

impl Places {
    pub fn insert(&mut self, id: SendId, place: usize) {
        let page = self.0.entry(id / PAGE).or_insert_with(|| Box::new([NOWHERE; _]));
        page[(id % PAGE) as usize] = place as u32;
    }

    pub fn get(&self, id: SendId) -> Option<usize> {
        let place = self.0.get(&(id / PAGE))?[(id % PAGE) as usize];
        (place != NOWHERE).then_some(place as usize)
    }
}
