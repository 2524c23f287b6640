//! A part's fields, in the order stored.

use super::{
    flag,
    mappings::Mappings,
    writer::{Writer, put_integer},
};
use crate::{Call, CallEffects, Chain, ChainSet, Changes, Key, Log, StorageAccess, Totals, TxContext, Value};
use alloy_primitives::{TxHash, U256, keccak256};
use std::cell::RefCell;

/// A thread keeps its buffers for the next part, unless this one took more bytes than this.
const KEPT_BYTES: usize = 1 << 20;

thread_local! {
    static BUFFERS: RefCell<(Writer, Mappings)> = RefCell::default();
}

/// An [`Entry`](crate::Entry), borrowed from wherever its fields are.
pub(crate) struct EntryView<'a, L, C> {
    pub rank: u32,
    pub context: &'a TxContext,
    pub home: Option<HomeView<'a>>,
    pub logs: L,
    /// Each with its effects, unless those are left out.
    pub calls: C,
}

pub(crate) struct HomeView<'a> {
    pub raw: &'a [u8],
    pub gas_used: u64,
    pub output: &'a [u8],
    pub revisions: u16,
}

/// Also returns the part's totals.
pub(crate) fn pack<'a, L, C>(
    (chain, frame): (Chain, u32),
    changes: &Changes,
    entries: impl ExactSizeIterator<Item = EntryView<'a, L, C>>,
    dropped: &[TxHash],
) -> (Vec<u8>, Totals)
where
    L: Iterator<Item = &'a Log> + Clone,
    C: Iterator<Item = (&'a Call, Option<&'a CallEffects>)> + Clone,
{
    BUFFERS.with_borrow_mut(|(writer, mappings)| {
        writer.out.clear();
        writer.words.start(4 * entries.len() + 2 * changes.writes.len());
        mappings.start(changes);
        // Entries go first, so that the words that they keep repeating get the short places.
        writer.integer(entries.len() as u64);
        let mut totals = Totals::default();
        for EntryView { rank, context, home, logs, calls } in entries {
            let log_count = logs.clone().count();
            totals += Totals::of_entry(context, home.as_ref().map(|home| home.gas_used), log_count);
            logs.clone().for_each(|log| mappings.explain(&mut writer.words, log.address, &log.topics));
            writer.entry_head(chain, rank, context, home);
            writer.integer(log_count as u64);
            logs.for_each(|log| writer.log(log));
            writer.integer(calls.clone().count() as u64);
            calls.for_each(|(call, effects)| writer.call(call, effects));
        }
        writer.list(dropped, |writer, hash| writer.word(hash));
        let entries = writer.out.len();
        writer.changes(changes);

        let mut packed = Vec::with_capacity(16 + writer.words.items.len() + writer.out.len());
        packed.push(chain.number());
        put_integer(&mut packed, frame.into());
        put_integer(&mut packed, writer.words.stored() as u64);
        for section in [&writer.words.items, &writer.out[entries..], &writer.out[..entries]] {
            packed.extend_from_slice(section);
        }
        if packed.len() > KEPT_BYTES {
            (*writer, *mappings) = Default::default();
        }
        (packed, totals)
    })
}

impl Writer {
    fn changes(&mut self, changes: &Changes) {
        self.list(&changes.reads, |writer, key| writer.key(key, 0));
        self.list(&changes.writes, |writer, (key, value)| match value {
            Value::Absent => writer.key(key, 0),
            Value::Word(word) => {
                writer.key(key, 1);
                writer.number(*word);
            }
            Value::Code(code) => {
                writer.key(key, 2);
                writer.bytes(code);
            }
            Value::Account(account) => {
                writer.key(key, 3 + u8::from(account.code_hash.is_some()));
                writer.integer(account.nonce);
                writer.number(account.balance);
                account.code_hash.iter().for_each(|hash| writer.word(hash));
            }
        });
    }

    /// Its first byte also says what kind of value follows.
    fn key(&mut self, key: &Key, value_kind: u8) {
        match key {
            Key::Account(address) => {
                self.byte(value_kind << 2);
                self.address(address);
            }
            Key::Storage(address, slot) => {
                self.byte(value_kind << 2 | 1);
                self.address(address);
                self.number(*slot);
            }
            Key::Code(hash) => {
                self.byte(value_kind << 2 | 2);
                self.word(hash);
            }
        }
    }

    fn entry_head(&mut self, chain: Chain, rank: u32, context: &TxContext, home: Option<HomeView>) {
        let (flags_at, mut flags) = (self.out.len(), if context.success { flag::SUCCESS } else { 0 });
        self.byte(0);
        self.integer(rank);
        if let Some(HomeView { raw, gas_used, output, revisions }) = home {
            flags |= flag::HOME;
            if !self.rlp(raw) {
                self.bytes(raw);
            } else if keccak256(raw) == context.hash {
                flags |= flag::RLP | flag::HASHES;
            } else {
                flags |= flag::RLP;
            }
            self.integer(gas_used);
            self.bytes(output);
            self.integer(revisions);
        }
        if flags & flag::HASHES == 0 {
            self.out.extend_from_slice(&context.hash.0);
        }
        self.address(&context.signer);
        if context.home != chain {
            flags |= flag::FOREIGN;
            self.byte(context.home.number());
        }
        if context.declared != ChainSet::only(context.home) {
            flags |= flag::DECLARES;
            self.byte(context.declared.len() as u8);
            context.declared.iter().for_each(|chain| self.byte(chain.number()));
        }
        self.number(U256::from(context.gas_price));
        self.out[flags_at] = flags;
    }

    fn log(&mut self, log: &Log) {
        self.address(&log.address);
        self.list(&log.topics, |writer, topic| writer.word(topic));
        self.bytes(&log.data);
    }

    fn call(&mut self, call: &Call, effects: Option<&CallEffects>) {
        let Call { from_chain, to_chain, request, response, entered, exited, undone, effects: _ } = call;
        self.byte(request.kind as u8 | (response.outcome as u8) << 2 | u8::from(undone.is_some()) << 4);
        self.out.extend([from_chain, to_chain, &request.origin_chain].map(|chain| chain.number()));
        self.address(&request.caller);
        self.address(&request.to);
        self.number(request.value);
        self.integer(request.gas);
        self.integer(request.depth);
        self.bytes(&request.input);
        self.integer(response.gas_used);
        self.integer((response.gas_refunded << 1 ^ response.gas_refunded >> 63) as u64);
        self.bytes(&response.output);
        [entered, exited].into_iter().chain(undone).for_each(|tick| self.integer(*tick));
        for accesses in effects.map_or([&[][..]; 2], |effects| [&effects.reads, &effects.writes]) {
            self.list(accesses, |writer, StorageAccess { address, slot, value }| {
                writer.address(address);
                writer.number(*slot);
                writer.number(*value);
            });
        }
    }
}
