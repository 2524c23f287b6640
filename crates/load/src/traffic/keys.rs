//! Spreads one account's transactions over nonce keys, so that none waits for another.

use super::nonces::Nonces;
use crate::history::KeyNumber;

#[derive(Default)]
pub struct Keys {
    /// With each key's number in place of a user's.
    pub nonces: Nonces,
    /// For each key from 1, how many of its transactions have no outcome.
    waiting: Vec<u32>,
    /// Those with none.
    free: Vec<KeyNumber>,
    turn: usize,
}

impl Keys {
    /// A free key, or else a new one. Once there are `most`, the busy ones take turns.
    pub fn take(&mut self, most: KeyNumber) -> KeyNumber {
        let key = self.free.pop().unwrap_or_else(|| {
            if self.waiting.len() < most.into() {
                self.waiting.push(0);
                return self.waiting.len() as KeyNumber;
            }
            self.turn = self.turn % self.waiting.len() + 1;
            self.turn as KeyNumber
        });
        self.waiting[usize::from(key) - 1] += 1;
        key
    }

    /// One of the key's transactions has its outcome.
    pub fn give_back(&mut self, key: KeyNumber) {
        let waiting = &mut self.waiting[usize::from(key) - 1];
        *waiting -= 1;
        self.free.extend((*waiting == 0).then_some(key));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_shared_only_when_all_are_busy() {
        let mut keys = Keys::default();
        assert_eq!([3; 5].map(|most| keys.take(most)), [1, 2, 3, 1, 2]);
        [1, 3].into_iter().for_each(|key| keys.give_back(key));
        assert_eq!([4; 2].map(|most| keys.take(most)), [3, 4]);
    }
}
