//! Reads a part's fields, as [`super::pack`] orders them.

use super::{
    HASHES_AT_ONCE, flag,
    reader::{Left, OUT_OF_RANGE, Read, Reader},
};
use crate::{
    Account, Call, CallEffects, CallKind, CallOutcome, CallRequest, CallResponse, ChainSet, Changes, Charge,
    Entry, EntryKind, HomeEntry, KeccakBatch, Key, Log, Results, SignedEntry, StorageAccess, Totals,
    TxContext, Value,
    signed::{SenderEntry, has_authorizations, nonce_of},
};
use alloy_primitives::{B256, Bytes, TxHash};
use std::{cell::Cell, time::Duration};

/// The flags of an entry whose hash is not stored.
const HASH_LEFT_OUT: u8 = flag::HOME | flag::RLP | flag::HASHES;

thread_local! {
    /// For the signed bytes of entries that are skimmed.
    static SCRATCH: Cell<Vec<u8>> = const { Cell::new(Vec::new()) };
}

impl<'b> Reader<'_, 'b> {
    pub fn changes(&mut self) -> Read<Changes> {
        Ok(Changes { reads: self.reads()?, writes: self.writes()? })
    }

    pub fn reads(&mut self) -> Read<Vec<Key>> {
        self.list(|reader| Ok(reader.key()?.0))
    }

    pub fn writes(&mut self) -> Read<Vec<(Key, Value)>> {
        self.list(|reader| {
            let (key, value_kind) = reader.key()?;
            let value = match value_kind {
                0 => Value::Absent,
                1 => Value::Word(reader.number()?),
                2 => Value::Code(reader.bytes()?),
                3 | 4 => Value::Account(Account {
                    nonce: reader.integer()?,
                    balance: reader.number()?,
                    code_hash: if value_kind == 4 { Some(*reader.word()?) } else { None },
                }),
                _ => return Err(OUT_OF_RANGE),
            };
            Ok((key, value))
        })
    }

    #[inline]
    fn key(&mut self) -> Read<(Key, u8)> {
        let kinds = self.byte()?;
        let key = match kinds & 3 {
            0 => Key::Account(self.address()?),
            1 => Key::Storage(self.address()?, self.number()?),
            2 => Key::Code(*self.word()?),
            _ => return Err(OUT_OF_RANGE),
        };
        Ok((key, kinds >> 2))
    }

    pub fn dropped(&mut self) -> Read<Vec<TxHash>> {
        self.list(|reader| reader.word().copied())
    }

    /// Reads all entries, and keeps what `item` makes of each, its number of logs and where it lies.
    /// The hashes that the part leaves out are then put in the items' contexts.
    pub fn entries<T>(
        &mut self,
        item: impl Fn(Entry, usize, Left) -> T,
        context: impl Fn(&mut T) -> &mut TxContext,
    ) -> Read<Vec<T>> {
        let count = self.count()?;
        let (mut items, mut raw) = (Vec::with_capacity(count.min(1 << 12)), Vec::new());
        if !self.keep {
            raw = SCRATCH.take();
        }
        let (mut unhashed, mut waiting, mut batch) = ([0; HASHES_AT_ONCE], 0, KeccakBatch::default());
        for place in 0..count {
            let rest = self.rest;
            let (entry, log_count) = self.entry_up_to_calls(&mut raw, TxHash::ZERO)?;
            if rest[0] & HASH_LEFT_OUT == HASH_LEFT_OUT {
                (unhashed[waiting], waiting) = (place, waiting + 1);
                batch.push(match &entry.kind {
                    EntryKind::Home { raw: kept, .. } if self.keep => kept,
                    _ => &raw,
                });
            }
            items.push(item(Entry { calls: self.calls()?, ..entry }, log_count, self.left));
            if waiting == HASHES_AT_ONCE || place + 1 == count {
                batch.finish_with(&mut |nth, hash| context(&mut items[unhashed[nth]]).hash = hash);
                waiting = 0;
            }
        }
        if !self.keep && raw.capacity() <= super::KEPT_BYTES {
            SCRATCH.set(raw);
        }
        items.shrink_to_fit();
        Ok(items)
    }

    /// Checks all entries, and returns those at home. Only those whose ranks are `wanted` have their logs and output.
    pub fn home_entries(&mut self, wanted: impl Fn(u32) -> bool) -> Read<Vec<HomeEntry>> {
        let (mut kept, mut totals, mut scratch) = (Vec::new(), Totals::default(), Vec::new());
        let (mut unhashed, mut batch) = (Vec::new(), KeccakBatch::default());
        for _ in 0..self.count()? {
            let mut ahead = self.table.reader(self.rest);
            let (flags, before) = (ahead.byte()?, totals);
            let is_wanted = flags & flag::HOME != 0 && wanted(ahead.integer()?);
            let mut read = |reader: &mut Self| reader.entry_up_to_calls(&mut scratch, TxHash::ZERO);
            let (mut entry, logs) = if is_wanted { read(self) } else { self.skim(read) }?;
            self.skim(Self::calls)?;
            totals += Totals { logs: logs as u64, ..entry.totals() };
            if let EntryKind::Home { raw, .. } = &mut entry.kind {
                if flags & HASH_LEFT_OUT == HASH_LEFT_OUT {
                    unhashed.push(kept.len());
                    batch.push(if is_wanted { raw } else { &scratch });
                }
                *raw = Bytes::new();
                kept.push(HomeEntry { chain: self.table.chain, before, entry });
            }
        }
        unhashed
            .into_iter()
            .zip(batch.finish())
            .for_each(|(place, hash)| kept[place].entry.context.hash = hash);
        Ok(kept)
    }

    /// Reads all entries, and returns those at home. It works out no hashes.
    pub fn signed_entries(&mut self) -> Read<Vec<SignedEntry>> {
        let (mut signed, mut scratch) = (Vec::new(), Vec::new());
        for _ in 0..self.count()? {
            let (entry, _) = self.entry_up_to_calls(&mut scratch, TxHash::ZERO)?;
            self.skim(Self::calls)?;
            if let EntryKind::Home { raw, gas_used, revisions, .. } = entry.kind {
                signed.push(SignedEntry {
                    rank: entry.rank,
                    signer: entry.context.signer,
                    raw,
                    gas_used,
                    revisions,
                    took: Duration::from_millis(self.took_millis.into()),
                });
            }
        }
        Ok(signed)
    }

    /// Skims all entries, and returns the signers and nonces of those at home. `sponsored` gets the signed bytes of
    /// those that carry authorizations.
    pub fn senders(&mut self, sponsored: &mut Vec<Bytes>) -> Read<Vec<SenderEntry>> {
        let (mut senders, mut raw) = (Vec::new(), Vec::new());
        for _ in 0..self.count()? {
            raw.clear();
            let (entry, _) = self.skim(|reader| reader.entry_up_to_calls(&mut raw, TxHash::ZERO))?;
            self.skim(Self::calls)?;
            if let EntryKind::Home { .. } = entry.kind {
                senders.push((entry.context.signer, nonce_of(&raw), false));
                sponsored.extend(has_authorizations(&raw).then(|| Bytes::copy_from_slice(&raw)));
            }
        }
        Ok(senders)
    }

    /// Also returns its number of logs. `left_out` stands for the hash, if the part does not store that.
    /// Signed bytes that are not kept are left in `scratch`.
    pub fn entry_up_to_calls(&mut self, scratch: &mut Vec<u8>, left_out: TxHash) -> Read<(Entry, usize)> {
        self.left = Left { entry: self.rest.len() as u32, ..Left::default() };
        let (flags, rank) = (self.byte()?, self.integer()?);
        let has = |flag| flags & flag != 0;
        let (mut kind, mut hash) = (EntryKind::Guest, None);
        if has(flag::HOME) {
            let raw = if has(flag::RLP) {
                scratch.clear();
                self.rlp(scratch)?;
                hash = has(flag::HASHES).then_some(left_out);
                if self.keep { std::mem::take(scratch).into() } else { Bytes::new() }
            } else {
                self.bytes()?
            };
            let gas_used = self.integer()?;
            self.left.output = self.rest.len() as u32;
            kind = EntryKind::Home { raw, gas_used, output: self.bytes()?, revisions: self.integer()? };
            self.has_stated_hash |= hash.is_none();
            self.took_millis = if has(flag::TIMED) { self.integer()? } else { 0 };
            if has(flag::CHARGED) {
                self.charge = Some(Charge { weight: self.integer()?, listings: self.integer()? });
            }
        }
        let hash = hash.map_or_else(|| self.take(32).map(TxHash::from_slice), Ok)?;
        let signer = self.address()?;
        let home = if has(flag::FOREIGN) { self.chain()? } else { self.table.chain };
        let declared = match has(flag::DECLARES) {
            true => (0..self.byte()?).map(|_| self.chain()).collect::<Read<_>>()?,
            false => ChainSet::only(home),
        };
        let gas_price = self.number()?.try_into().map_err(|_| OUT_OF_RANGE)?;
        let context = TxContext { hash, signer, home, declared, gas_price, success: has(flag::SUCCESS) };
        self.left.logs = self.rest.len() as u32;
        let (log_count, logs) = self.counted_list(|reader| {
            let address = reader.address()?;
            Ok(Log { address, topics: reader.list(|reader| reader.word().copied())?, data: reader.bytes()? })
        })?;
        Ok((Entry { rank, context, kind, logs, calls: Vec::new() }, log_count))
    }

    /// Reads an entry's output, if the reader is at that, and its logs, which are at the start of `logs`.
    pub fn results(&mut self, logs: &'b [u8], words: &mut Vec<B256>) -> Read<Results> {
        words.clear();
        let output_bytes = if self.rest.is_empty() { 0 } else { self.bytes_as_words(words)? };
        self.rest = logs;
        for _ in 0..self.count()? {
            let (head, address, topics) = (words.len(), self.address()?, self.count()?);
            words.push(B256::ZERO);
            for _ in 0..topics {
                words.push(*self.word()?);
            }
            words[head] = Results::head(address, topics, self.bytes_as_words(words)?);
        }
        Ok(Results::new(output_bytes, words))
    }

    pub fn calls(&mut self) -> Read<Vec<Call>> {
        self.list(Self::call)
    }

    fn call(&mut self) -> Read<Call> {
        const KINDS: [CallKind; 4] = [CallKind::Leg, CallKind::Call, CallKind::Static, CallKind::Sweep];
        const OUTCOMES: [CallOutcome; 3] =
            [CallOutcome::Success, CallOutcome::Failure, CallOutcome::Undeclared];
        let flags = usize::from(self.byte()?);
        let (from_chain, to_chain, origin_chain) = (self.chain()?, self.chain()?, self.chain()?);
        Ok(Call {
            from_chain,
            to_chain,
            request: CallRequest {
                kind: *KINDS.get(flags & 3).ok_or(OUT_OF_RANGE)?,
                origin_chain,
                caller: self.address()?,
                to: self.address()?,
                value: self.number()?,
                gas: self.integer()?,
                depth: self.integer()?,
                input: self.bytes()?,
            },
            response: CallResponse {
                outcome: *OUTCOMES.get(flags >> 2 & 3).ok_or(OUT_OF_RANGE)?,
                gas_used: self.integer()?,
                gas_refunded: self
                    .integer()
                    .map(|zigzag: u64| (zigzag >> 1) as i64 ^ -(zigzag as i64 & 1))?,
                output: self.bytes()?,
            },
            entered: self.integer()?,
            exited: self.integer()?,
            undone: if flags & 16 != 0 { Some(self.integer()?) } else { None },
            effects: CallEffects { reads: self.list(Self::access)?, writes: self.list(Self::access)? },
        })
    }

    fn access(&mut self) -> Read<StorageAccess> {
        Ok(StorageAccess { address: self.address()?, slot: self.number()?, value: self.number()? })
    }
}
