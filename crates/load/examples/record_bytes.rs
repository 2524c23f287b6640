//! Measures the bytes that a transaction adds to a record, and the time to encode and decode them.
//!
//! `cargo run --release -p flotilla-load --example record_bytes -- WORKLOAD NODE_MODULES`

use flotilla_load::offline::Offline;
use flotilla_protocol::{Batch, EncodedPart, Grouped, Part};
use std::{collections::HashSet, error::Error, hint::black_box, path::Path, time::Instant};

const USERS: u32 = 200_000;
const TRANSACTIONS: usize = 40_000;
const PASSES: usize = 5;

fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [workload, modules] = &arguments[..] else { return Err("usage: WORKLOAD NODE_MODULES".into()) };
    let mut offline = Offline::new(Path::new(workload), Path::new(modules), USERS)?;

    println!("tx/frame  bytes  encode  decode  outline  changes (a transaction; times in us)");
    for size in [100, 400, 1_000] {
        let batches =
            (0..TRANSACTIONS / size).map(|_| offline.execute(size)).collect::<Result<Vec<_>, _>>()?;
        let parts = (0..).zip(&batches).flat_map(|(frame, batch)| batch.clone().into_parts(frame));
        let mut slot = Vec::from_iter(parts);
        list_reads_once(&mut slot);
        let encoded: Vec<_> = slot.iter().map(|part| part.encode().1).collect();
        let decoded = encoded.iter().map(|part| part.decode()).collect::<Result<Vec<_>, _>>()?;
        assert!(decoded == slot, "parts did not survive encoding");
        println!(
            "{size:8}  {:5}  {:6.2}  {:6.2}  {:7.2}  {:7.2}",
            encoded.iter().map(|part| part.0.len()).sum::<usize>() / TRANSACTIONS,
            micros(&slot, Part::encode),
            micros(&encoded, EncodedPart::decode),
            micros(&encoded, EncodedPart::outline),
            micros(&encoded, EncodedPart::decode_changes),
        );
        by_field(&slot);
        from_batches(&batches);
    }
    Ok(())
}

fn micros<T, R>(parts: &[T], work: impl Fn(&T) -> R) -> f64 {
    fastest(0..PASSES, |_| parts.iter().for_each(|part| drop(black_box(work(part)))))
}

/// Microseconds for each transaction, in the fastest pass.
fn fastest<T>(passes: impl IntoIterator<Item = T>, pass: impl Fn(T)) -> f64 {
    let time = |input| {
        let started = Instant::now();
        pass(input);
        started.elapsed().as_secs_f64() * 1e6 / TRANSACTIONS as f64
    };
    passes.into_iter().map(time).fold(f64::MAX, f64::min)
}

/// Prints the times from a batch to its encoded parts, with and without a copy in between. Freeing is included.
fn from_batches(batches: &[Batch]) {
    let copied = |batch: Batch| Vec::from_iter(batch.into_parts(0).iter().map(Part::encode));
    let direct = |batch: Batch| {
        let grouped = Grouped::new(batch, 0);
        Vec::from_iter(grouped.chains().iter().map(|chain| grouped.encode(chain)))
    };
    let [copied, direct] = [copied, direct].map(|encode| {
        let copies = Vec::from_iter((0..PASSES).map(|_| batches.to_vec()));
        fastest(copies, |batches| batches.into_iter().for_each(|batch| drop(black_box(encode(batch)))))
    });
    println!("          from a batch: {copied:.2} through parts, {direct:.2} directly");
}

/// Removes one field after another, and prints the bytes that each removal saves.
fn by_field(slot: &[Part]) {
    type Removal = fn(&mut Part);
    let fields: [(&str, Removal); 8] = [
        ("reads", |part| part.changes.reads.clear()),
        ("call effects", |part| {
            let calls = part.entries.iter_mut().flat_map(|entry| &mut entry.calls);
            calls.for_each(|call| call.effects = Default::default());
        }),
        ("writes", |part| part.changes.writes.clear()),
        ("logs", |part| part.entries.iter_mut().for_each(|entry| entry.logs.clear())),
        ("calls at home", |part| {
            let home = part.entries.iter_mut().filter(|entry| entry.totals().home > 0);
            home.for_each(|entry| entry.calls.clear());
        }),
        ("calls away", |part| part.entries.iter_mut().for_each(|entry| entry.calls.clear())),
        ("guest entries", |part| part.entries.retain(|entry| entry.totals().home > 0)),
        ("home entries", |part| part.entries.clear()),
    ];
    let size = |slot: &[Part]| slot.iter().map(|part| part.encode().1.0.len()).sum::<usize>();
    let mut slot = slot.to_vec();
    let saved = fields.map(|(field, remove)| {
        let before = size(&slot);
        slot.iter_mut().for_each(remove);
        format!("{field} {}", (before - size(&slot)) / TRANSACTIONS)
    });
    println!("          {}", saved.join(", "));
}

/// As the builder does within a slot.
fn list_reads_once(slot: &mut [Part]) {
    let mut listed = HashSet::new();
    for Part { chain, changes, .. } in slot {
        listed.extend(changes.writes.iter().map(|(key, _)| (*chain, *key)));
        changes.reads.retain(|key| listed.insert((*chain, *key)));
    }
}
