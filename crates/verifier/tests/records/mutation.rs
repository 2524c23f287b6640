//! Every way to change one thing that a record claims.

use alloy_primitives::{Address, Bytes, U256};
use flotilla_protocol::{Account, Call, CallOutcome, Entry, EntryKind, Key, Part, Value};

/// Changes the record near the place that `pick` chooses, and says whether there was anything to change.
pub type Mutation = fn(&mut Vec<Part>, usize) -> bool;

fn nth<T>(items: impl Iterator<Item = T>, pick: usize) -> Option<T> {
    let mut items: Vec<_> = items.collect();
    Some(items.swap_remove(pick.checked_rem(items.len())?))
}

fn part(parts: &mut [Part], pick: usize, fits: fn(&Part) -> bool, change: impl FnOnce(&mut Part)) -> bool {
    nth(parts.iter_mut().filter(|part| fits(part)), pick).map(change).is_some()
}

fn entry(parts: &mut [Part], pick: usize, fits: fn(&Entry) -> bool, change: impl FnOnce(&mut Entry)) -> bool {
    let entries = parts.iter_mut().flat_map(|part| &mut part.entries);
    nth(entries.filter(|entry| fits(entry)), pick).map(change).is_some()
}

fn home(parts: &mut [Part], pick: usize, change: fn(&mut Bytes, &mut u64, &mut Bytes)) -> bool {
    entry(parts, pick, is_home, |entry| {
        if let EntryKind::Home { raw, gas_used, output, .. } = &mut entry.kind {
            change(raw, gas_used, output);
        }
    })
}

fn one_end(parts: &mut [Part], pick: usize, change: fn(&mut Call)) -> bool {
    let calls = parts.iter_mut().flat_map(|part| &mut part.entries).flat_map(|entry| &mut entry.calls);
    nth(calls, pick).map(change).is_some()
}

/// Both chains tell the same lie, so their links still join.
fn both_ends(parts: &mut [Part], pick: usize, change: fn(&mut Call)) -> bool {
    let entries = parts.iter().flat_map(|part| &part.entries);
    let calls = entries.flat_map(|entry| entry.calls.iter().map(|call| (entry.context.hash, call.entered)));
    let Some((hash, entered)) = nth(calls, pick) else { return false };
    let entries = parts.iter_mut().flat_map(|part| &mut part.entries).filter(|e| e.context.hash == hash);
    entries.flat_map(|entry| &mut entry.calls).filter(|call| call.entered == entered).for_each(change);
    true
}

fn is_home(entry: &Entry) -> bool {
    entry.kind != EntryKind::Guest
}

fn has_writes(part: &Part) -> bool {
    !part.changes.writes.is_empty()
}

fn lengthen(bytes: &mut Bytes) {
    *bytes = [bytes.as_ref(), &[1]].concat().into();
}

fn flip_outcome(call: &mut Call) {
    let failed = call.response.outcome != CallOutcome::Success;
    call.response.outcome = if failed { CallOutcome::Success } else { CallOutcome::Failure };
}

fn flip_undone(call: &mut Call) {
    call.undone = call.undone.xor(Some(call.exited + 1));
}

pub const MUTATIONS: &[(&str, Mutation)] = &[
    ("a written value", |parts, pick| {
        part(parts, pick, has_writes, |part| {
            let (_, value) = nth(part.changes.writes.iter_mut(), pick / 7).unwrap();
            *value = match value {
                Value::Account(account) => Value::Account(Account { nonce: account.nonce + 1, ..*account }),
                _ => Value::word(value.as_word().wrapping_add(U256::ONE)),
            };
        })
    }),
    ("a write left out", |parts, pick| {
        let writes_account = |part: &Part| matches!(part.changes.writes.first(), Some((Key::Account(_), _)));
        part(parts, pick, writes_account, |part| {
            let (key, _) = part.changes.writes.remove(0);
            part.changes.reads.push(key);
        })
    }),
    ("an extra write", |parts, pick| {
        let write = (Key::Storage(Address::repeat_byte(7), U256::ONE), Value::word(U256::ONE));
        part(parts, pick, |_| true, |part| part.changes.writes.push(write))
    }),
    ("a key written twice", |parts, pick| {
        part(parts, pick, has_writes, |part| {
            part.changes.writes.push((part.changes.writes[0].0, Value::Absent))
        })
    }),
    ("unlisted reads", |parts, pick| {
        let chain = parts[pick % parts.len()].chain;
        parts.iter_mut().filter(|part| part.chain == chain).for_each(|part| part.changes.reads.clear());
        true
    }),
    ("a signature", |parts, pick| {
        home(parts, pick, |raw, _, _| {
            let mut bytes = raw.to_vec();
            *bytes.last_mut().unwrap() ^= 1;
            *raw = bytes.into();
        })
    }),
    ("gas used", |parts, pick| home(parts, pick, |_, gas_used, _| *gas_used -= 1)),
    ("an output", |parts, pick| home(parts, pick, |_, _, output| lengthen(output))),
    ("a status", |parts, pick| entry(parts, pick, |_| true, |entry| entry.context.success ^= true)),
    ("a signer", |parts, pick| entry(parts, pick, |_| true, |entry| entry.context.signer[0] ^= 1)),
    ("a hash", |parts, pick| entry(parts, pick, |_| true, |entry| entry.context.hash[0] ^= 1)),
    ("a gas price", |parts, pick| entry(parts, pick, |_| true, |entry| entry.context.gas_price += 1)),
    ("a log", |parts, pick| entry(parts, pick, |e| !e.logs.is_empty(), |e| lengthen(&mut e.logs[0].data))),
    ("a log left out", |parts, pick| entry(parts, pick, |e| !e.logs.is_empty(), |e| _ = e.logs.pop())),
    ("one chain's place for a transaction", |parts, pick| {
        entry(parts, pick, |entry| !entry.calls.is_empty(), |entry| entry.rank += 1)
    }),
    ("one chain's order", |parts, pick| part(parts, pick, |p| p.entries.len() > 1, |p| p.entries.swap(0, 1))),
    ("the order of two swaps, on all chains alike", |parts, pick| {
        let pool = nth(parts.iter().filter(|part| part.chain.number() == 2), pick).unwrap();
        let swaps = pool.entries.iter().filter(|entry| is_home(entry) && entry.logs.len() > 3);
        let (frame, ranks) = (pool.frame, swaps.map(|entry| entry.rank).collect::<Vec<_>>());
        let [first, second, ..] = ranks[..] else { return false };
        for part in parts.iter_mut().filter(|part| part.frame == frame) {
            for entry in part.entries.iter_mut().filter(|entry| [first, second].contains(&entry.rank)) {
                entry.rank = first + second - entry.rank;
            }
            part.entries.sort_by_key(Entry::order);
        }
        true
    }),
    ("a transaction left out", |parts, pick| {
        part(parts, pick, |p| !p.entries.is_empty(), |p| _ = p.entries.pop())
    }),
    ("a transaction repeated", |parts, pick| {
        part(
            parts,
            pick,
            |part| !part.entries.is_empty(),
            |part| {
                part.entries.push(Entry { rank: 1000, ..part.entries[0].clone() });
            },
        )
    }),
    ("a guest that made no call", |parts, pick| {
        part(
            parts,
            pick,
            |part| !part.entries.iter().all(is_home),
            |part| {
                let guest = part.entries.iter().find(|entry| !is_home(entry)).unwrap();
                part.entries.push(Entry { rank: 1000, logs: Vec::new(), calls: Vec::new(), ..guest.clone() });
            },
        )
    }),
    ("a part left out", |parts, pick| !parts.remove(pick % parts.len()).entries.is_empty()),
    ("a call left out", |parts, pick| entry(parts, pick, |e| !e.calls.is_empty(), |e| _ = e.calls.pop())),
    ("a call's reads", |parts, pick| {
        let reads = |entry: &Entry| entry.calls.first().is_some_and(|call| !call.effects.reads.is_empty());
        entry(parts, pick, reads, |entry| entry.calls[0].effects.reads[0].value ^= U256::ONE)
    }),
    ("one end's input", |parts, pick| one_end(parts, pick, |call| lengthen(&mut call.request.input))),
    ("one end's output", |parts, pick| one_end(parts, pick, |call| lengthen(&mut call.response.output))),
    ("one end's value", |parts, pick| one_end(parts, pick, |call| call.request.value += U256::ONE)),
    ("one end's outcome", |parts, pick| one_end(parts, pick, flip_outcome)),
    ("one end's rollback", |parts, pick| one_end(parts, pick, flip_undone)),
    ("both ends' input", |parts, pick| both_ends(parts, pick, |call| lengthen(&mut call.request.input))),
    ("both ends' output", |parts, pick| both_ends(parts, pick, |call| lengthen(&mut call.response.output))),
    ("both ends' caller", |parts, pick| both_ends(parts, pick, |call| call.request.caller[0] ^= 1)),
    ("both ends' gas", |parts, pick| both_ends(parts, pick, |call| call.request.gas += 1)),
    ("both ends' gas used", |parts, pick| both_ends(parts, pick, |call| call.response.gas_used += 1)),
    ("both ends' depth", |parts, pick| both_ends(parts, pick, |call| call.request.depth += 1)),
    ("both ends' ticks", |parts, pick| both_ends(parts, pick, |call| call.exited += 1)),
    ("both ends' outcome", |parts, pick| both_ends(parts, pick, flip_outcome)),
    ("both ends' rollback", |parts, pick| both_ends(parts, pick, flip_undone)),
];
