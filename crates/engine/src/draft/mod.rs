//! Drafts: all that the committer needs of the transactions that workers have run on whole programs.
//!
//! They are three flat arrays of numbers, with no pointers, keys or signed bytes. A draft names its path, whose
//! [slice](crate::program::Slice) says what its words mean.

mod commit;

pub use commit::{Standing, apply_hop};

use crate::{
    facts::Terms,
    found::Found,
    library::PathId,
    mark::Mark,
    prefetch::prefetch,
    program::{Field, Program, Registers, Slice},
};
use alloy_primitives::U256;

#[derive(Default)]
pub struct Drafts {
    pub heads: Vec<Head>,
    /// For each draft, one for each access.
    pub marks: Vec<Mark>,
    /// For each draft: the signer's balance, the watched values as found, the values written, and the slice's inputs.
    words: Vec<U256>,
}

pub struct Head {
    pub terms: Terms,
    pub path: PathId,
    /// Of the transaction's entries.
    pub weight: u64,
    /// Where its marks start, and its words.
    pub keys: u32,
    words: u32,
    /// The sender's next, as found.
    nonce: u64,
    /// `None` if the run was not on the values found, so that only a redo gives a result.
    gas_used: Option<u64>,
}

impl Drafts {
    pub fn clear(&mut self) {
        self.heads.clear();
        self.marks.clear();
        self.words.clear();
    }

    /// Drafts the run that is in `regs`. `found` has the values from before the call, which it read if it `is_faithful`.
    pub fn push(
        &mut self,
        (id, program, slice): (PathId, &Program, &Slice),
        (terms, weight): (Terms, u64),
        regs: &Registers,
        found: &[Found],
        is_faithful: bool,
    ) {
        let (access, field) = terms.nonce_place();
        self.heads.push(Head {
            terms,
            path: id,
            weight,
            keys: self.marks.len() as u32,
            words: self.words.len() as u32,
            nonce: found[usize::from(access)].field(field).saturating_to(),
            gas_used: is_faithful.then(|| program.effects.gas_used(&terms, regs)),
        });
        self.marks.extend_from_slice(&regs.marks);
        self.words.push(found[0].field(Field::Balance));
        self.words.extend(slice.watched.iter().map(|seen| found[usize::from(seen.access)].field(seen.field)));
        self.words.extend(program.effects.writes.iter().map(|write| regs[write.value]));
        self.words.extend(slice.inputs.iter().map(|reg| regs[*reg]));
    }

    pub fn prefetch(&self) {
        _ = (prefetch(&*self.heads), prefetch(&*self.marks), prefetch(&*self.words));
    }
}
