//! A part's fields, in the order stored.

use super::{
    flag,
    mappings::Mappings,
    source::{EntrySource, Home, PartSource},
    writer::{Writer, put_integer},
};
use crate::{Call, CallEffects, Chain, ChainSet, Changes, Key, StorageAccess, Value};
use alloy_primitives::{B256, U256};
use std::cell::RefCell;

/// A thread keeps its buffers for the next part, unless this one took more bytes than this.
const KEPT_BYTES: usize = 1 << 20;

thread_local! {
    static BUFFERS: RefCell<(Writer, Mappings)> = RefCell::default();
}

pub(crate) fn pack(part: &PartSource<impl EntrySource>) -> Vec<u8> {
    BUFFERS.with_borrow_mut(|(writer, mappings)| {
        writer.out.clear();
        writer.words.start(4 * part.entries.len() + 2 * part.changes.writes.len());
        let mut explained = mappings.explain(part).into_iter().peekable();
        // Entries go first, so that the words that they keep repeating get the short places.
        writer.list(part.entries.iter().enumerate(), |writer, (number, entry)| {
            while let Some((slot, balance)) = explained.next_if(|(_, balance)| balance.entry == number) {
                writer.words.add_mapping(&slot, &balance.holder, &B256::with_last_byte(balance.base));
            }
            writer.entry(part.chain, entry);
        });
        writer.list(part.dropped, |writer, hash| writer.word(hash));
        let entries = writer.out.len();
        writer.changes(part.changes);

        let mut packed = Vec::with_capacity(16 + writer.words.items.len() + writer.out.len());
        packed.push(part.chain.number());
        put_integer(&mut packed, part.frame.into());
        put_integer(&mut packed, writer.words.stored() as u64);
        for section in [&writer.words.items, &writer.out[entries..], &writer.out[..entries]] {
            packed.extend_from_slice(section);
        }
        if packed.len() > KEPT_BYTES {
            (*writer, *mappings) = Default::default();
        }
        packed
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

    fn entry(&mut self, chain: Chain, entry: &impl EntrySource) {
        let context = entry.context();
        let (flags_at, mut flags) = (self.out.len(), if context.success { flag::SUCCESS } else { 0 });
        self.byte(0);
        self.integer(entry.rank());
        if let Some(Home { raw, gas_used, output, revisions, took, charge }) = entry.home() {
            flags |= flag::HOME;
            if !self.rlp(raw) {
                self.bytes(raw);
            } else if entry.is_hash_of(raw) {
                flags |= flag::RLP | flag::HASHES;
            } else {
                flags |= flag::RLP;
            }
            self.integer(gas_used);
            self.bytes(output);
            self.integer(revisions);
            if let Some(took) = took {
                flags |= flag::TIMED;
                self.integer(u16::try_from(took.as_millis()).unwrap_or(u16::MAX));
            }
            if let Some(charge) = charge {
                flags |= flag::CHARGED;
                self.integer(charge.weight);
                self.integer(charge.listings);
            }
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
        self.list(entry.logs(), |writer, log| {
            writer.address(&log.address);
            writer.list(&log.topics, |writer, topic| writer.word(topic));
            writer.bytes(&log.data);
        });
        self.list(entry.calls(), Self::call);
    }

    fn call(&mut self, (call, effects): (&Call, &CallEffects)) {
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
        for accesses in [&effects.reads, &effects.writes] {
            self.list(accesses, |writer, StorageAccess { address, slot, value }| {
                writer.address(address);
                writer.number(*slot);
                writer.number(*value);
            });
        }
    }
}
