//! Makes up a geth dump of any size, for `tests/real-chain.py`.
//!
//! `dump plan GB HOLDER` works out its roots, and `dump write` takes those on standard input and writes one account a line.
//! Accounts count from 1: one token with a fifth of the keys, large tokens, small ones, and then accounts with only coin.

use alloy_primitives::{Address, B256, U256, hex, keccak256, uint};
use alloy_trie::{EMPTY_ROOT_HASH, HashBuilder, Nibbles, TrieAccount};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use std::{
    error::Error,
    io::{self, BufWriter, Write},
};

/// As `--state-gb` counts.
const KEY_BYTES: f64 = 72.0;
const LARGE_SLOTS: u64 = 200_000;
const SMALL_SLOTS: u64 = 20;
/// Tokens of one size have this many different storages, so that their roots take little time.
const VARIANTS: u64 = 7;
const CODES: u64 = 100_000;
/// Account `n` is at `n * SPREAD`, and so is holder `n`'s slot. That holds `n * FILL` and its token's variant.
const SPREAD: U256 = uint!(0x9e3779b97f4a7c15f39cc0605cedc8341082276bf3a27251f86c6a11d0c18e95_U256);
const FILL: U256 = uint!(0x6a09e667f3bcc908b2fb1366ea957d3e3adec17512775099da2f590b0667322b_U256);
/// Half an ether.
const HOLDERS_WEI: u64 = 500_000_000_000_000_000;

/// Takes two holders' numbers, moves one unit from the first to the second, and logs a `Transfer`. Both must have some.
fn token_code(number: u64) -> Vec<u8> {
    // PUSH1 at, CALLDATALOAD, PUSH32 SPREAD, MUL, DUP1, SLOAD, then an invalid jump if it is zero, PUSH1 1, SWAP1, op, SWAP1, SSTORE.
    let change = |at, op| format!("60{at}357f{SPREAD:064x}02805480155f57600190{op}9055");
    let topic = keccak256("Transfer(address,address,uint256)");
    let (debit, credit, tail) = (change("00", "03"), change("20", "01"), number % CODES);
    hex::decode(format!("{debit}{credit}60015f526020355f357f{topic:x}60205fa300{tail:016x}"))
        .expect("it is hex")
}

#[derive(Serialize, Deserialize)]
struct Plan {
    huge_slots: u64,
    /// The last account of each kind. The holder follows.
    last_large: u64,
    last_small: u64,
    last_plain: u64,
    holder: Address,
    storage_roots: Vec<(u64, u64, B256)>,
    root: B256,
}

fn slots(count: u64, variant: u64) -> impl Iterator<Item = (B256, U256)> {
    (0..count).scan((U256::ZERO, U256::from(variant)), |(slot, word), _| {
        (*slot, *word) = (slot.wrapping_add(SPREAD), word.wrapping_add(FILL));
        Some(((*slot).into(), *word))
    })
}

/// Of leaves 1 to `count`.
fn root(count: u64, key: impl Fn(u64) -> B256 + Sync, value: impl Fn(u64) -> Vec<u8>) -> B256 {
    let mut keys: Vec<_> = (1..count + 1).into_par_iter().map(|number| (key(number), number)).collect();
    keys.par_sort_unstable();
    let mut builder = HashBuilder::default();
    keys.into_iter().for_each(|(key, number)| builder.add_leaf(Nibbles::unpack(key), &value(number)));
    builder.root()
}

fn storage_root(count: u64, variant: u64) -> B256 {
    let times = |number, factor| U256::from(number).wrapping_mul(factor);
    let word = |number| alloy_rlp::encode(times(number, FILL).wrapping_add(U256::from(variant)));
    root(count, |number| keccak256(B256::from(times(number, SPREAD))), word)
}

impl Plan {
    fn new(gigabytes: f64, holder: Address) -> Self {
        let share = |percent: u64| (gigabytes * 1e9 / KEY_BYTES) as u64 * percent / 100;
        let (huge_slots, last_large) = (share(20), 1 + share(30).div_ceil(LARGE_SLOTS));
        let last_small = last_large + share(35).div_ceil(SMALL_SLOTS);
        let variants = (0..VARIANTS).flat_map(|variant| [(LARGE_SLOTS, variant), (SMALL_SLOTS, variant)]);
        let storages = Vec::from_iter(variants.chain([(huge_slots, 1)]));
        let storage_roots =
            storages.into_par_iter().map(|(count, variant)| (count, variant, storage_root(count, variant)));
        let (storage_roots, last_plain) = (storage_roots.collect(), last_small + share(15));
        let plan =
            Self { huge_slots, last_large, last_small, last_plain, holder, storage_roots, root: B256::ZERO };
        let leaf = |number| alloy_rlp::encode(plan.account(number).0);
        Self { root: root(last_plain + 1, |number| keccak256(plan.address(number)), leaf), ..plan }
    }

    fn address(&self, number: u64) -> Address {
        let spread = Address::from_word(U256::from(number).wrapping_mul(SPREAD).into());
        if number > self.last_plain { self.holder } else { spread }
    }

    fn slot_count(&self, number: u64) -> u64 {
        let kinds = [(1, self.huge_slots), (self.last_large, LARGE_SLOTS), (self.last_small, SMALL_SLOTS)];
        kinds.into_iter().find(|(last, _)| number <= *last).map_or(0, |(_, count)| count)
    }

    fn account(&self, number: u64) -> (TrieAccount, Vec<u8>) {
        let storage = (self.slot_count(number), number % VARIANTS);
        let found = self.storage_roots.iter().find(|(count, variant, _)| (*count, *variant) == storage);
        let storage_root = found.map_or(EMPTY_ROOT_HASH, |(.., root)| *root);
        let code = if found.is_some() { token_code(number) } else { Vec::new() };
        let balance = U256::from(if number > self.last_plain { HOLDERS_WEI } else { number });
        (
            TrieAccount { nonce: found.is_some().into(), balance, storage_root, code_hash: keccak256(&code) },
            code,
        )
    }

    fn write(&self, out: &mut impl Write) -> io::Result<()> {
        writeln!(out, r#"{{"root":"{}"}}"#, self.root)?;
        for number in 1..=self.last_plain + 1 {
            let (TrieAccount { nonce, balance, storage_root, code_hash }, code) = self.account(number);
            write!(
                out,
                r#"{{"balance":"{balance}","nonce":{nonce},"root":"{storage_root}","codeHash":"{code_hash}""#
            )?;
            if !code.is_empty() {
                write!(out, r#","code":"{}","storage":"#, hex::encode_prefixed(code))?;
                let (mut lead, mut digits) = (&b"{\"0x"[..], hex::Buffer::<32>::new());
                for (slot, word) in slots(self.slot_count(number), number % VARIANTS) {
                    out.write_all(std::mem::replace(&mut lead, b",\"0x"))?;
                    out.write_all(digits.format(&slot.0).as_bytes())?;
                    out.write_all(b"\":\"")?;
                    out.write_all(
                        &digits.format(&word.to_be_bytes()).as_bytes()[64 - 2 * word.byte_len()..],
                    )?;
                    out.write_all(b"\"")?;
                }
                out.write_all(b"}")?;
            }
            let address = self.address(number);
            writeln!(out, r#","address":"{address:#x}","key":"{}"}}"#, keccak256(address))?;
        }
        out.flush()
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    match Vec::from_iter(arguments.iter().map(String::as_str))[..] {
        ["plan", gigabytes, holder] => {
            Ok(serde_json::to_writer(io::stdout(), &Plan::new(gigabytes.parse()?, holder.parse()?))?)
        }
        ["write"] => {
            let plan: Plan = serde_json::from_reader(io::stdin())?;
            Ok(plan.write(&mut BufWriter::with_capacity(1 << 20, io::stdout().lock()))?)
        }
        _ => Err("give `plan GB HOLDER`, or `write`".into()),
    }
}
