//! Finds, from their first runs, which transactions read from which.

use crate::{mark::Mark, parallel::shares::Contract};
use flotilla_protocol::Key;
use foldhash::{HashMap, HashSet};

const USUAL_WRITES: usize = 4;

/// Something that a transaction reads.
#[derive(Clone, Copy)]
pub struct Use {
    pub hash: u64,
    pub is_storage: bool,
    pub writes: bool,
}

#[derive(Default)]
pub struct Roster {
    /// Of the transactions so far.
    pub targets: Vec<Contract>,
    /// Targets whose transactions share storage with another's.
    pub entangled: HashSet<Contract>,
    /// The last transaction that is expected to write each thing.
    writers: HashMap<u64, usize>,
    /// For each transaction, how many in a row it has to wait for.
    depths: Vec<usize>,
}

impl Roster {
    pub fn with_capacity(transactions: usize) -> Self {
        let writers = HashMap::with_capacity_and_hasher(USUAL_WRITES * transactions, Default::default());
        Self { targets: Vec::with_capacity(transactions), writers, ..Self::default() }
    }

    /// Takes the next transaction. Gives the earlier ones that it reads from, and whether it writes only its sender's account.
    ///
    /// One to an erratic target is taken to write all the storage that it reads, and the target itself.
    pub fn add(&mut self, target: Contract, uses: &[Use], is_erratic: bool) -> (Vec<usize>, bool) {
        let (index, mut sources, mut written) = (self.targets.len(), Vec::new(), 0);
        self.targets.push(target);
        let itself = || Use {
            hash: !Mark::new(target.0, &Key::Account(target.1)).hash(),
            is_storage: false,
            writes: true,
        };
        for Use { hash, is_storage, writes } in uses.iter().copied().chain(is_erratic.then(itself)) {
            let writes = writes || (is_storage && is_erratic);
            written += usize::from(writes);
            let last =
                if writes { self.writers.insert(hash, index) } else { self.writers.get(&hash).copied() };
            let Some(source) = last.filter(|last| *last != index) else { continue };
            if is_storage && self.targets[source] != target {
                self.entangled.extend([self.targets[source], target]);
            }
            sources.push(source);
        }
        sources.sort_unstable();
        sources.dedup();
        self.depths.push(sources.iter().map(|source| self.depths[*source] + 1).max().unwrap_or(0));
        (sources, written <= 1)
    }

    /// Whether most of the transactions that wait do so in one line.
    pub fn is_one_chain(&self) -> bool {
        let waiting = self.depths.iter().filter(|depth| **depth > 0).count();
        self.depths.iter().any(|depth| 3 * depth > 2 * waiting)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn writers_of_one_key_are_one_chain_unless_many_only_read_it_or_use_others() {
        let is_one_chain = |keys: u64, writer_every: u64| {
            let (mut roster, target) =
                (Roster::default(), (flotilla_protocol::Chain::new(1).unwrap(), Default::default()));
            for at in 0..100 {
                roster.add(
                    target,
                    &[Use { hash: at % keys, is_storage: true, writes: at % writer_every == 0 }],
                    false,
                );
            }
            roster.is_one_chain()
        };
        assert_eq!([is_one_chain(1, 1), is_one_chain(2, 1), is_one_chain(1, 3)], [true, false, false]);
    }
}
