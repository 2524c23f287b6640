//! Breadth-first search of all states. `stateright` would turn on random seeds in a hasher that the nodes link.

use foldhash::{HashMap, quality::FixedState};
use std::{
    collections::{VecDeque, hash_map::Entry},
    hash::{BuildHasher, Hash},
};

/// A flaw, and a shortest way there.
type Found<Move> = (&'static str, Vec<Move>);

pub trait Model {
    type State: Hash;
    type Move: Clone;

    fn first(&self) -> Self::State;
    fn moves(&self, state: &Self::State) -> Vec<Self::Move>;
    /// `None` if that cannot happen.
    fn after(&self, state: &Self::State, next: Self::Move) -> Option<Self::State>;
    fn flaw(&self, state: &Self::State) -> Option<&'static str>;

    /// How many states it saw, and the first flaw. It knows a state by 64 bits.
    fn search(&self) -> (usize, Option<Found<Self::Move>>) {
        let print = |state: &Self::State| FixedState::default().hash_one(state);
        // Each state's parent, and which of that one's moves led to it.
        let mut seen = HashMap::from_iter([(print(&self.first()), None)]);
        let mut queue = VecDeque::from([self.first()]);
        while let Some(state) = queue.pop_front() {
            let own = print(&state);
            if let Some(flaw) = self.flaw(&state) {
                let back = std::iter::successors(seen[&own], |(parent, _): &(u64, usize)| seen[parent]);
                let mut state = self.first();
                let replay = Vec::from_iter(back).into_iter().rev().map(|(_, turn)| {
                    let next = self.moves(&state).swap_remove(turn);
                    state = self.after(&state, next.clone()).expect("it happened before");
                    next
                });
                return (seen.len(), Some((flaw, replay.collect())));
            }
            for (turn, next) in self.moves(&state).into_iter().enumerate() {
                if let Some(next) = self.after(&state, next)
                    && let Entry::Vacant(unseen) = seen.entry(print(&next))
                {
                    unseen.insert(Some((own, turn)));
                    queue.push_back(next);
                }
            }
        }
        (seen.len(), None)
    }
}
