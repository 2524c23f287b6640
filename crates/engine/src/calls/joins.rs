//! How finely each function's programs are cut, and the joins at which its paths meet again.
//!
//! A function starts as part of its callers' programs, which is fastest. If it proves to have many paths, or long ones, it
//! gets programs of its own. If they still multiply, its traces are cut at branches, and all that reach one branch with the
//! same kind of stack go on in one fragment. So a loop is learned once, and fragments add up as branches do. This is basic
//! block versioning.

use super::Entry;
use alloy_primitives::{B256, U256};
use foldhash::HashMap;

/// In the stacks of one function's joins.
const MAX_WORDS: usize = 16 << 10;

/// Its code's hash, and its selector.
pub type Function = (B256, [u8; 4]);
/// No two joins ever have the same.
pub type JoinId = u64;
/// For each word of a stack, its value if that is the same in every run.
pub type Stack = Vec<Option<U256>>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Grain {
    #[default]
    Inlined,
    Apart,
    Joined,
}

/// A branch in the code, and the return addresses of the internal functions that it is in.
#[derive(PartialEq, Eq, Hash)]
pub struct Site {
    pub pc: usize,
    pub height: usize,
    pub returns: Vec<usize>,
}

#[derive(Default)]
struct Cuts {
    grain: Grain,
    /// Each fixes fewer words than the one before.
    joins: HashMap<Site, Vec<(JoinId, Stack)>>,
    words: usize,
}

#[derive(Default)]
pub struct Split {
    /// That of a function which is new.
    pub first: Grain,
    functions: HashMap<Function, Cuts>,
    generation: usize,
    joins: JoinId,
    words: usize,
}

impl Split {
    pub fn grain(&self, entry: &Entry) -> Grain {
        self.functions.get(&entry.function()).map_or(self.first, |cuts| cuts.grain.max(self.first))
    }

    /// Cuts a function at least this finely from now on.
    pub fn refine(&mut self, entry: &Entry, grain: Grain) {
        if self.grain(entry) < grain {
            self.functions.entry(entry.function()).or_default().grain = grain;
            self.generation += 1;
        }
    }

    /// Traces of different generations may differ anywhere.
    pub fn generation(&self) -> usize {
        self.generation
    }

    /// The oldest join that serves this stack, so that a path which is traced again ends at the same one. Every word that
    /// the join fixes has that value in `stack`. `None` if the function has no room for more.
    pub fn join(&mut self, entry: &Entry, site: Site, mut stack: Stack) -> Option<(JoinId, Stack)> {
        let cuts = self.functions.entry(entry.function()).or_default();
        let serves =
            |known: &Stack| known.iter().zip(&stack).all(|(fixed, word)| fixed.is_none() || fixed == word);
        let versions = cuts.joins.get(&site).map_or(&[][..], Vec::as_slice);
        if let Some(join) = versions.iter().find(|(_, known)| serves(known)) {
            return Some(join.clone());
        } else if cuts.words + stack.len() > MAX_WORDS {
            return None;
        }
        for (word, fixed) in stack.iter_mut().zip(versions.last().into_iter().flat_map(|(_, known)| known)) {
            word.take_if(|word| Some(*word) != *fixed);
        }
        (cuts.words, self.words, self.joins) =
            (cuts.words + stack.len(), self.words + stack.len(), self.joins + 1);
        Some(cuts.joins.entry(site).or_default().push_mut((self.joins, stack)).clone())
    }

    /// Roughly how much memory it takes.
    pub fn bytes(&self) -> usize {
        2 * (self.words * size_of::<Option<U256>>() + self.functions.len() * size_of::<(Function, Cuts)>())
    }

    pub fn retain(&mut self, keeps: impl Fn(&Function) -> bool) {
        self.functions.retain(|function, _| keeps(function));
        self.words = self.functions.values().map(|cuts| cuts.words).sum();
        self.generation += 1;
    }
}
