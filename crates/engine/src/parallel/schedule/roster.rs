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
            sources.extend((!sources.contains(&source)).then_some(source));
        }
        (sources, written <= 1)
    }
}
