//! Streams the accounts out of a dump.
//!
//! Geth writes one object with `root` and `accounts`, or else `{"root": …}` and then one account a line, each with its
//! `address`. An `alloc`, alone or in a genesis file, and anvil's dump are read as the first form.

use crate::{
    Error, Result,
    fields::{Balance, HexWord, Holder, holds_accounts, is_ambiguous},
    slots::Slots,
};
use alloy_primitives::{Address, B256, Bytes, U64, U256};
use serde::{
    Deserialize, Deserializer,
    de::{self, DeserializeSeed, IgnoredAny, MapAccess, Visitor},
};
use std::{
    fmt,
    io::{self, BufRead, BufReader, Read},
    path::Path,
};

/// The parser holds a whole string, and a level for each open bracket.
const LONGEST_RUN: usize = 16 << 20;
const READ_BYTES: usize = 1 << 20;

const FIELDS: &[&str] = &["balance", "nonce", "code", "storage", "codeHash", "root", "address", "key"];

const NO_PREIMAGE: &str = "has an account with no address, so geth lacks its preimage. Dump from a node that ran with \
                           --cache.preimages from genesis on";

#[derive(Default)]
pub struct Dumped {
    pub balance: U256,
    pub nonce: u64,
    pub code: Bytes,
    pub storage: Slots,
    /// Geth's hashes of the code, the storage and the address.
    pub code_hash: Option<B256>,
    pub root: Option<B256>,
    pub key: Option<B256>,
    /// A word of its storage that would be another number in decimal.
    pub ambiguous: Option<String>,
    address: Option<Address>,
    /// Which of [`FIELDS`] it has had.
    seen: [bool; FIELDS.len()],
}

/// What a dump says of itself.
#[derive(Default)]
pub struct Summary {
    pub root: Option<B256>,
    /// Whether it has one account a line. Only its root then shows that it is whole.
    pub is_lines: bool,
    /// The block of which it is the state, if it is anvil's.
    pub height: Option<u64>,
}

/// A dump's `block`.
#[derive(Deserialize)]
#[serde(untagged)]
enum Block {
    Anvil { number: U64 },
    Other(IgnoredAny),
}

pub struct Parser<'a> {
    pub scratch: &'a Path,
    /// An account's further slots go to a file.
    pub held_slots: usize,
    pub sink: &'a mut dyn FnMut(Address, Dumped) -> Result<()>,
}

/// A parser at work.
struct Reading<'a> {
    parser: Parser<'a>,
    summary: Summary,
    /// Objects at the top level.
    objects: u64,
    is_collected: bool,
    /// What stopped it, if that was not the JSON.
    failure: Option<Error>,
}

impl Parser<'_> {
    pub fn read(self, input: impl Read) -> Result<Summary> {
        let mut input = BufReader::with_capacity(READ_BYTES, Bounded { input, run: 0, is_escaped: false });
        match input.fill_buf().map_err(Error::Input)? {
            [0xef, 0xbb, 0xbf, ..] => input.consume(3),
            [0xff, 0xfe, ..] | [0xfe, 0xff, ..] | [b'{', 0, ..] | [0, b'{', ..] => {
                return Err(Error::Shape("is UTF-16; save it as UTF-8"));
            }
            [0x1f, 0x8b, ..]
            | [0x28, 0xb5, 0x2f, 0xfd, ..]
            | [0xfd, b'7', ..]
            | [b'B', b'Z', b'h', ..]
            | [b'P', b'K', ..] => {
                return Err(Error::Shape(
                    "is compressed; pipe it through its decompressor, and give - as the file",
                ));
            }
            [] => return Err(Error::Shape("is empty")),
            _ => {}
        }
        let mut json = serde_json::Deserializer::from_reader(input);
        let mut reading = Reading {
            parser: self,
            summary: Summary::default(),
            objects: 0,
            is_collected: false,
            failure: None,
        };
        // `end` takes nothing but white space, and fails at anything else.
        while let Err(more) = json.end() {
            if more.is_io() {
                return Err(more.into());
            }
            json.deserialize_map(Top(&mut reading))
                .map_err(|error| reading.failure.take().unwrap_or(error.into()))?;
            reading.objects += 1;
        }
        reading.summary.is_lines = !reading.is_collected;
        Ok(reading.summary)
    }
}

impl Reading<'_> {
    fn pass<T, E: de::Error>(&mut self, outcome: Result<T>) -> Result<T, E> {
        outcome.map_err(|error| {
            self.failure = Some(error);
            E::custom("stopped")
        })
    }

    fn emit<E: de::Error>(&mut self, address: Option<Address>, account: Dumped) -> Result<(), E> {
        // Before May 2023, geth left this address out.
        let zero = (account.key == Some(alloy_primitives::keccak256(Address::ZERO))).then_some(Address::ZERO);
        let outcome = match address.or(account.address).or(zero) {
            Some(address) if account.address.is_some_and(|own| own != address) => {
                Err(Error::Account(address, "its `address` is another"))
            }
            Some(address) => (self.parser.sink)(address, account),
            None if account.key.is_some() => Err(Error::Shape(NO_PREIMAGE)),
            None => return Err(E::missing_field("address")),
        };
        self.pass(outcome)
    }

    /// Reads the value of a field that an account may have, and says whether it is one.
    fn field<'de, M: MapAccess<'de>>(
        &mut self,
        name: &str,
        map: &mut M,
        account: &mut Dumped,
    ) -> Result<bool, M::Error> {
        if let Some(nth) = FIELDS.iter().position(|field| *field == name)
            && std::mem::replace(&mut account.seen[nth], true)
        {
            return Err(de::Error::duplicate_field(FIELDS[nth]));
        }
        match name {
            "balance" => account.balance = map.next_value::<Balance>()?.0,
            "nonce" => account.nonce = map.next_value::<Option<U64>>()?.unwrap_or_default().to(),
            "code" => account.code = map.next_value::<Option<Bytes>>()?.unwrap_or_default(),
            "storage" => map.next_value_seed(Storage(self, account))?,
            "codeHash" => account.code_hash = map.next_value()?,
            "root" => account.root = map.next_value()?,
            "key" => account.key = map.next_value()?,
            "address" => account.address = map.next_value::<Option<Holder>>()?.map(|holder| holder.0),
            "comment" | "privateKey" | "secretKey" => _ = map.next_value::<IgnoredAny>()?,
            _ => return Ok(false),
        }
        Ok(true)
    }

    fn listed<'de, M: MapAccess<'de>>(&mut self, key: String, map: &mut M) -> Result<(), M::Error> {
        if key.starts_with("pre(") {
            return self.pass(Err(Error::Shape(NO_PREIMAGE)));
        }
        let Holder(address) = key.try_into().map_err(de::Error::custom)?;
        let account = map.next_value_seed(Account(self))?;
        self.emit(Some(address), account)
    }
}

fn unknown<E: de::Error>(name: &str) -> E {
    E::unknown_field(name, FIELDS)
}

/// A whole dump, its first line, or one account.
struct Top<'r, 'a>(&'r mut Reading<'a>);

impl<'de> Visitor<'de> for Top<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a dump: an object with `root` and `accounts`, or one account a line")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        let Self(reading) = self;
        if reading.is_collected {
            return Err(de::Error::custom("there is more after the dump's end"));
        }
        let (mut account, mut is_account, mut stray, mut is_wrapped) =
            (Dumped::default(), false, None, false);
        let is_first = reading.objects == 0;
        while let Some(name) = map.next_key::<String>()? {
            match &*name {
                _ if reading.field(&name, &mut map, &mut account)? => is_account |= name != "root",
                _ if !is_first => return Err(unknown(&name)),
                "accounts" | "alloc" if !reading.is_collected => {
                    (reading.is_collected, is_wrapped) = (true, true);
                    map.next_value_seed(Accounts(reading))?;
                }
                "block" | "best_block_number" => {
                    let height = match &*name {
                        "block" => match map.next_value()? {
                            Block::Anvil { number } => Some(number),
                            Block::Other(_) => None,
                        },
                        _ => map.next_value()?,
                    };
                    reading.summary.height = reading.summary.height.max(height.map(|it| it.to()));
                    stray.get_or_insert(name);
                }
                "next" | "chainAlloc" => {
                    if map.next_value::<Option<IgnoredAny>>()?.is_some() {
                        return Err(de::Error::custom(format!(
                            "it has a `{name}`, so its `accounts` are only a part"
                        )));
                    }
                }
                _ if matches!(&*name, "accounts" | "alloc") || holds_accounts(&name) => {
                    if is_wrapped {
                        return Err(de::Error::custom(format!(
                            "{name} is beside `alloc` or `accounts`, not under it"
                        )));
                    }
                    reading.is_collected = true;
                    reading.listed(name, &mut map)?;
                }
                _ => {
                    map.next_value::<IgnoredAny>()?;
                    stray.get_or_insert(name);
                }
            }
        }
        match stray {
            Some(name) if !is_wrapped => Err(unknown(&name)),
            _ if reading.is_collected || is_first && !is_account => {
                reading.summary.root = account.root;
                Ok(())
            }
            _ => reading.emit(None, account),
        }
    }
}

/// Makes a visitor of objects its own seed.
macro_rules! seed {
    ($visitor:ident, $value:ty, $how:ident) => {
        impl<'de> DeserializeSeed<'de> for $visitor<'_, '_> {
            type Value = $value;

            fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<$value, D::Error> {
                deserializer.$how(self)
            }
        }
    };
}

struct Accounts<'r, 'a>(&'r mut Reading<'a>);
seed!(Accounts, (), deserialize_map);

impl<'de> Visitor<'de> for Accounts<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("accounts by address")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        while let Some(key) = map.next_key()? {
            self.0.listed(key, &mut map)?;
        }
        Ok(())
    }
}

struct Account<'r, 'a>(&'r mut Reading<'a>);
seed!(Account, Dumped, deserialize_map);

impl<'de> Visitor<'de> for Account<'_, '_> {
    type Value = Dumped;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("an account")
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<Dumped, M::Error> {
        let mut account = Dumped::default();
        while let Some(name) = map.next_key::<String>()? {
            if !self.0.field(&name, &mut map, &mut account)? {
                return Err(unknown(&name));
            }
        }
        Ok(account)
    }
}

struct Storage<'r, 'a>(&'r mut Reading<'a>, &'r mut Dumped);
seed!(Storage, (), deserialize_any);

impl<'de> Visitor<'de> for Storage<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("words by slot")
    }

    fn visit_unit<E>(self) -> Result<(), E> {
        Ok(())
    }

    fn visit_map<M: MapAccess<'de>>(self, mut map: M) -> Result<(), M::Error> {
        let Self(reading, Dumped { storage, ambiguous, .. }) = self;
        while let Some(slot) = map.next_key_seed(Word(ambiguous))? {
            storage.push(slot, map.next_value_seed(Word(ambiguous))?);
            if storage.held.len() >= reading.parser.held_slots {
                let spilled = storage.spill(reading.parser.scratch);
                reading.pass(spilled.map_err(Error::from))?;
            }
        }
        Ok(())
    }
}

/// Notes the first that is ambiguous.
struct Word<'r>(&'r mut Option<String>);

impl<'de> DeserializeSeed<'de> for Word<'_> {
    type Value = B256;

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<B256, D::Error> {
        deserializer.deserialize_str(self)
    }
}

impl Visitor<'_> for Word<'_> {
    type Value = B256;

    fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("a word, as a string of hex")
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<B256, E> {
        if self.0.is_none() && is_ambiguous(text) {
            *self.0 = Some(text.into());
        }
        text.parse().map(|HexWord(word)| word.into()).map_err(E::custom)
    }
}

/// Fails once too many bytes have come with no start or end of a string among them.
struct Bounded<R> {
    input: R,
    run: usize,
    /// Whether the last byte was a backslash.
    is_escaped: bool,
}

impl<R: Read> Read for Bounded<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.input.read(buffer)?;
        let bytes = &buffer[..count];
        let is_escaped =
            |at: usize| at.checked_sub(1).map_or(self.is_escaped, |before| bytes[before] == b'\\');
        let last_quote = (0..count).rfind(|&at| bytes[at] == b'"' && !is_escaped(at));
        self.run = last_quote.map_or(self.run + count, |at| count - at);
        self.is_escaped = is_escaped(count);
        if self.run > LONGEST_RUN {
            return Err(io::Error::other(format!("it has a value of over {} MiB", LONGEST_RUN >> 20)));
        }
        Ok(count)
    }
}
