//! The index's decoders, for a fuzz target.

use crate::{
    rows::{Party, Sorted, Term, Transaction},
    run::{Run, Span},
    sorted::{self, Filter, Footer},
    store::Entry,
};
use alloy_primitives::{Address, B256};
use bytes::Bytes;
use flotilla_gateway::Listing;
use flotilla_protocol::{Chain, Params, codec};

/// A file of each sorted table without its seal, and a manifest without its envelope.
pub fn samples() -> [Vec<u8>; 4] {
    fn plain<R: Sorted>(row: impl Fn(u8) -> R) -> Vec<u8> {
        sorted::plain(&Vec::from_iter((0..40).map(row)), &Params::default()).expect("it is in memory")
    }
    let (chain, word) = (Chain::new(1).expect("it is one"), B256::repeat_byte);
    let term = |n: u8| Term { word: word(n / 4), position: 0, chain, slot: n.into() };
    let listing = |n: u8| Listing { hash: word(n), chain, slot: n.into(), frame: 1, rank: 2 };
    let file = sorted::encode(&[term(1)], &Params::default()).expect("it is in memory").1;
    let files = [(Term::TABLE.into(), Vec::from_iter(file))].into();
    [
        plain(|n| Transaction { hash: word(n), chain, slot: n.into(), frame: 3, is_dropped: n % 2 == 0 }),
        plain(term),
        plain(|n| Party::new(Address::repeat_byte(n / 4), listing(n))),
        codec::encode(&Run { span: Span { level: 1, last: 16 }, start: word(1), end: word(2), files }),
    ]
}

/// Whether the input passes for that one of the samples. A file is read as it is, and then with a seal that fits it.
pub fn accepts(kind: usize, input: &[u8]) -> bool {
    fn read<R: Sorted>(file: Bytes) -> Option<()> {
        let footer = Footer::decode::<R>(&file, B256::ZERO, &Params::default()).ok()??;
        for (nth, group) in footer.groups.iter().enumerate() {
            Filter::decode(&group.filter, &group.filter.cut(0, &file)?).ok()??.may_have::<R>(&B256::ZERO);
            footer.rows::<R>(nth, group.columns.cut(0, &file)?, &Params::default()).ok()??;
        }
        Some(())
    }
    let read = match kind {
        0 => read::<Transaction>,
        1 => read::<Term>,
        2 => read::<Party>,
        _ => {
            return codec::decode::<Run>(input).is_ok()
                | codec::decode::<Entry>(input).map(Entry::into_run).is_ok();
        }
    };
    let sealed = || read(sorted::sealed(input.into(), B256::ZERO).ok()?.0.into());
    read(Bytes::copy_from_slice(input)).or_else(sealed).is_some()
}
