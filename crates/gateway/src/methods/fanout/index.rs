//! Finds the filters that a log may match, in a time that does not depend on how many there are. No I/O.
//!
//! This is tuple space search. A filter's shape is the set of fields by which it is listed, and a log is looked up once
//! for each shape that is in use.

use alloy_primitives::B256;
use alloy_rpc_types_eth::Filter;
use flotilla_protocol::Log;
use foldhash::{HashMap, HashSet, fast::RandomState};
use std::hash::BuildHasher;

/// The address, and then the topics.
const FIELDS: usize = 5;
/// An event's arguments say most about it, and its signature least: most logs are a `Transfer`.
const BY_RARITY: [usize; FIELDS] = [4, 3, 2, 0, 1];

type Shape = [bool; FIELDS];

#[derive(Default)]
pub struct FilterIndex {
    /// Filters' ids, by a hash of the values in their shape's fields.
    shapes: HashMap<Shape, HashMap<u64, HashSet<usize>>>,
    hasher: RandomState,
}

impl FilterIndex {
    pub fn insert(&mut self, filter: &Filter, id: usize) {
        let (shape, keys) = self.keys(filter);
        let listed = self.shapes.entry(shape).or_default();
        keys.into_iter().for_each(|key| _ = listed.entry(key).or_default().insert(id));
    }

    pub fn remove(&mut self, filter: &Filter, id: usize) {
        let (shape, keys) = self.keys(filter);
        let listed = self.shapes.get_mut(&shape).expect("it was inserted");
        for key in keys {
            if listed.get_mut(&key).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
                listed.remove(&key);
            }
        }
        if listed.is_empty() {
            self.shapes.remove(&shape);
        }
    }

    /// Every filter that matches, once. Others may come too if they have many values in more than one field.
    pub fn candidates(&self, log: &Log) -> impl Iterator<Item = usize> {
        let value = |field: usize| match field {
            0 => Some(log.address.into_word()),
            _ => log.topics.get(field - 1).copied(),
        };
        let listed = self.shapes.iter().filter_map(move |(shape, listed)| {
            let mut fields = (0..FIELDS).filter(|field| shape[*field]);
            listed.get(&fields.try_fold(0, |key, field| Some(self.extend(key, value(field)?)))?)
        });
        listed.flatten().copied()
    }

    /// A key for each combination of values, in as many fields as keep that within two for each term.
    fn keys(&self, filter: &Filter) -> (Shape, Vec<u64>) {
        let values: [Vec<B256>; FIELDS] = std::array::from_fn(|field| match field {
            0 => filter.address.iter().map(|address| address.into_word()).collect(),
            _ => filter.topics[field - 1].iter().copied().collect(),
        });
        let (mut shape, mut count, most) =
            ([false; FIELDS], 1, 2 * values.iter().map(Vec::len).sum::<usize>());
        for field in BY_RARITY {
            if (1..=most).contains(&(count * values[field].len())) {
                (shape[field], count) = (true, count * values[field].len());
            }
        }
        let keys = (0..FIELDS).filter(|field| shape[*field]).fold(vec![0], |keys, field| {
            let with = |key| values[field].iter().map(move |value| self.extend(key, *value));
            keys.into_iter().flat_map(with).collect()
        });
        (shape, keys)
    }

    fn extend(&self, key: u64, value: B256) -> u64 {
        self.hasher.hash_one((key, value))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use alloy_primitives::Address;
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    #[test]
    fn it_finds_every_filter_that_matches_and_few_others() {
        let mut random = StdRng::seed_from_u64(1);
        let mut values = |most| {
            let count = random.random_range(0..=most);
            Vec::from_iter((0..count).map(|_| B256::with_last_byte(random.random_range(0..3))))
        };
        let mut filters = Vec::from_iter((0..600).map(|_| Filter {
            address: values(2).into_iter().map(Address::from_word).collect(),
            topics: [(); 4].map(|()| values(2).into()),
            ..Filter::default()
        }));
        let mut index = FilterIndex::default();
        filters.iter().enumerate().for_each(|(id, filter)| index.insert(filter, id));
        while let Some(last) = filters.pop() {
            index.remove(&last, filters.len());
            let address = Address::with_last_byte(filters.len() as u8 % 3);
            let log = Log { address, topics: values(4), data: Default::default() };
            let found = Vec::from_iter(index.candidates(&log));
            for (id, filter) in filters.iter().enumerate() {
                let matches = filter.matches_address(address) && filter.matches_topics(&log.topics);
                let sizes = filter.topics.iter().map(|topics| topics.len()).chain([filter.address.len()]);
                if matches || sizes.filter(|size| *size > 1).count() <= 1 {
                    assert_eq!(found.iter().filter(|it| **it == id).count(), usize::from(matches));
                }
            }
        }
        assert!(index.shapes.is_empty());
    }

    #[test]
    fn a_common_event_is_not_tried_on_those_who_follow_several_events_of_other_contracts() {
        let (mut index, words) = (FilterIndex::default(), |count| (0..count).map(B256::with_last_byte));
        for (id, count) in [2, 3, 100].into_iter().enumerate() {
            let filter = Filter::new().address(Vec::from_iter(words(count).map(Address::from_word)));
            index.insert(&filter.event_signature(Vec::from_iter(words(count))), id);
        }
        let log = |byte| Log {
            address: Address::with_last_byte(byte),
            topics: vec![B256::ZERO],
            data: Default::default(),
        };
        assert_eq!([1, 200].map(|byte| index.candidates(&log(byte)).count()), [3, 0]);
    }

    #[test]
    #[should_panic(expected = "N657:")]
    fn known_n657_a_log_is_not_tried_on_a_wide_filter_for_other_contracts() {
        let (mut index, words) = (FilterIndex::default(), Vec::from_iter((0..10).map(B256::with_last_byte)));
        let filter = Filter::new().address(Vec::from_iter(words.iter().copied().map(Address::from_word)));
        index.insert(&filter.topic1(words), 0);
        let tried = |byte| {
            let address = Address::with_last_byte(byte);
            index.candidates(&Log { address, topics: vec![B256::ZERO; 2], data: Default::default() }).count()
        };
        assert_eq!(tried(1), 1);
        assert!(tried(200) == 0, "N657: it is listed by its topic alone");
    }
}
