//! A part's fields, in the order stored.

use super::{
    KEPT_BYTES,
    envelope::compress,
    flag,
    mappings::Mappings,
    source::{Body, Entries, EntrySource, Home, PartSource},
    words::limbs_of,
    writer::{Writer, put_integer},
};
use crate::{
    CallView, Chain, ChainSet, Changes, EncodedPart, Key, PartInfo, ReceiptDigest, StorageAccess, Totals,
    Value, origins::Digester,
};
use alloy_primitives::{B256, U256};
use std::cell::RefCell;

#[derive(Default)]
struct Buffers {
    writer: Writer,
    mappings: Mappings,
    digester: Digester,
    scratch: Vec<u8>,
}

thread_local! {
    static BUFFERS: RefCell<Buffers> = RefCell::default();
}

impl<'a, E: Entries<'a>> PartSource<'a, E> {
    /// The part's bytes, and what a frame's header says of them. It adds the `digests` of the entries at home.
    pub fn encode(self, mut digests: Option<&mut Vec<ReceiptDigest>>) -> (PartInfo, EncodedPart) {
        BUFFERS.with_borrow_mut(|buffers| {
            let (Buffers { writer, mappings, digester, scratch }, chain) = (&mut *buffers, self.chain);
            writer.out.clear();
            writer.words.start(4 * self.entries.len() + 2 * self.changes.writes.len());
            let (mut guessed, mut totals) = (mappings.guess(&self).into_iter().peekable(), Totals::default());
            // Entries go first, so that the words that they keep repeating get the short places.
            writer.integer(self.entries.len() as u64);
            for (number, entry) in self.entries.enumerate() {
                while let Some((slot, balance)) = guessed.next_if(|(_, balance)| balance.entry == number) {
                    writer.words.add_mapping(&slot, &balance.holder, &B256::with_last_byte(balance.base));
                }
                if let Body::Row(_, sheet, row) = entry.body {
                    sheet.mappings(row, chain, scratch, &mut |slot, preimage| {
                        writer.words.explain(limbs_of(slot), preimage)
                    });
                }
                let digests = digests.as_mut().filter(|_| entry.home.is_some());
                let own = writer.entry(chain, &entry, digests.is_some().then_some(&mut *digester), scratch);
                if let Some(digests) = digests {
                    digests.push(digester.finish(chain, totals, &entry));
                }
                totals += own;
            }
            writer.list(self.dropped, |writer, hash| writer.word(hash));
            let entries = writer.out.len();
            writer.changes(self.changes);

            scratch.clear();
            scratch.push(chain.number());
            put_integer(scratch, self.frame.into());
            put_integer(scratch, writer.words.stored() as u64);
            for section in [&writer.words.items, &writer.out[entries..], &writer.out[..entries]] {
                scratch.extend_from_slice(section);
            }
            let encoded = EncodedPart(compress(scratch).into());
            if scratch.capacity() > KEPT_BYTES {
                *buffers = Buffers::default();
            }
            (PartInfo { chain, hash: encoded.hash(), bytes: encoded.0.len() as u32, totals }, encoded)
        })
    }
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
                self.slot(*slot);
            }
            Key::Code(hash) => {
                self.byte(value_kind << 2 | 2);
                self.word(hash);
            }
        }
    }

    /// Gives the entry's totals. The `digester` gets its output and logs.
    fn entry(
        &mut self,
        chain: Chain,
        entry: &EntrySource,
        mut digester: Option<&mut Digester>,
        scratch: &mut Vec<u8>,
    ) -> Totals {
        let &EntrySource { rank, context, home, body } = entry;
        let (flags_at, mut flags) = (self.out.len(), if context.success { flag::SUCCESS } else { 0 });
        self.byte(0);
        self.integer(rank);
        if let Some(Home { raw, gas_used, revisions, took, charge }) = home {
            flags |= flag::HOME;
            if !self.rlp(raw) {
                self.bytes(raw);
            } else if entry.is_hash_of(raw) {
                flags |= flag::RLP | flag::HASHES;
            } else {
                flags |= flag::RLP;
            }
            self.integer(gas_used);
            let output = body.output(scratch);
            self.bytes(output);
            digester.iter_mut().for_each(|digester| digester.start(output));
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
        let mut logs = self.start_list();
        body.logs(scratch, |log| {
            logs.count += 1;
            self.address(&log.address);
            self.list(log.topics, |writer, topic| writer.word(topic));
            self.bytes(log.data);
            digester.iter_mut().for_each(|digester| digester.log(log));
        });
        let logs = self.end_list(logs);
        let mut calls = self.start_list();
        body.calls(scratch, |call| {
            calls.count += 1;
            self.call(call);
        });
        self.end_list(calls);
        Totals::of_entry(context, home.map(|home| home.gas_used), logs)
    }

    fn call(&mut self, call: &CallView) {
        self.byte(call.kind as u8 | (call.outcome as u8) << 2 | u8::from(call.undone.is_some()) << 4);
        self.out.extend(call.chains.map(Chain::number));
        self.address(&call.caller);
        self.address(&call.to);
        self.number(call.value);
        self.integer(call.gas);
        self.integer(call.depth);
        self.bytes(call.input);
        self.integer(call.gas_used);
        self.integer((call.gas_refunded << 1 ^ call.gas_refunded >> 63) as u64);
        self.bytes(call.output);
        [call.entered, call.exited].into_iter().chain(call.undone).for_each(|tick| self.integer(tick));
        for accesses in [call.reads, call.writes] {
            self.list(accesses, |writer, StorageAccess { address, slot, value }| {
                writer.address(address);
                writer.slot(*slot);
                writer.number(*value);
            });
        }
    }
}
