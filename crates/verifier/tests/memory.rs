//! A verifier's memory stays within what it sets aside for a block. Alone in its process, which it measures.

use alloy_primitives::{Address, Bytes, U256};
use flotilla_protocol::{
    Call, CallEffects, CallKind, CallOutcome, CallRequest, CallResponse, Chain, ChainSet, Entry, EntryKind,
    Key, Log, Params, Part, Record, RecordHeader, Shard, Tip, TxContext, Value,
};
use flotilla_trie::{Accesses, MemoryState};
use flotilla_verifier::{Block, Export, RootPair, Trusted, footprint};
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const CHAIN: Chain = Chain::new(1).unwrap();

/// A record that reads or rewrites these keys, in frames of a thousand.
fn record(state: &MemoryState, keys: &[Key], writing: bool) -> Export {
    let params = Params { chains: 1, ..Params::default() };
    let mut header = Tip::open(RecordHeader::genesis(&params).child(0, 1), 1).record().clone();
    let (mut changes, mut encoded) = (Vec::new(), Vec::new());
    for keys in keys.chunks(1000) {
        let mut part = Part::new(CHAIN, header.frames);
        match writing {
            true => part.changes.writes.extend(keys.iter().map(|key| (*key, state.get(key)))),
            false => part.changes.reads.extend(keys),
        }
        let (info, bytes) = part.encode();
        header.blocks[0].add(&info);
        header.frames += 1;
        changes.push(part.changes);
        encoded.push(bytes);
    }
    let witness = state.witness(Shard { chain: CHAIN, bits: 0, index: 0 }, &Accesses::new(&changes));
    let record = Record { header: header.into(), blocks: [(CHAIN, encoded)].into() };
    let root = state.root();
    let roots = [(CHAIN, RootPair { before: root, after: root })].into();
    Export {
        trusted: Trusted::new(&record, params, roots),
        record,
        witnesses: [(CHAIN, vec![witness.into()])].into(),
    }
}

#[test]
fn blocks_stay_within_their_footprints() {
    of_many_keys_or_much_code();
    of_many_small_entries_logs_or_calls();
}

fn of_many_small_entries_logs_or_calls() {
    let (input, output, effects) = (Bytes::from([1]), Bytes::from([2]), CallEffects::default());
    let (caller, to, value) = Default::default();
    let request =
        CallRequest { kind: CallKind::Call, caller, to, value, gas: 0, depth: 0, origin_chain: CHAIN, input };
    let response = CallResponse { outcome: CallOutcome::Success, gas_used: 0, gas_refunded: 0, output };
    let call = Call {
        from_chain: CHAIN,
        to_chain: CHAIN,
        request,
        response,
        entered: 0,
        exited: 1,
        undone: None,
        effects,
    };
    let log = Log { address: to, topics: Vec::new(), data: [1].into() };
    let (hash, declared) = (Default::default(), ChainSet::only(CHAIN));
    let context = TxContext { hash, signer: to, home: CHAIN, declared, gas_price: 0, success: true };
    // A list that grows by doubling has just done so at this many.
    const MANY: usize = 4_097;
    for (entries, logs, calls) in [(MANY, 0, 1), (100, MANY, 0), (100, 0, MANY)] {
        let (logs, calls) = (vec![log.clone(); logs], vec![call.clone(); calls]);
        let entry = Entry { rank: 0, context, kind: EntryKind::Guest, logs, calls };
        let part = Part { entries: vec![entry; entries], ..Part::new(CHAIN, 0) };
        let (encoded, before) = (part.encode().1, HEAP.current_usage());
        let _unpacked = encoded.decode().unwrap();
        let (used, allowed) = (HEAP.current_usage().saturating_sub(before) as u64, footprint(&part));
        assert!(used <= allowed, "{entries} entries take {used} bytes, of {allowed}");
    }
}

fn of_many_keys_or_much_code() {
    let words = Vec::from_iter((0..1_000_000).map(|number| Key::Storage(Address::ZERO, U256::from(number))));
    let code = Vec::from_iter((0..2_000).map(|number| Key::Code(U256::from(number).into())));
    let state = words.iter().map(|key| (*key, Value::word(key.path().into())));
    let state: MemoryState =
        state.chain(code.iter().map(|key| (*key, Value::Code(vec![1; 24 << 10].into())))).collect();
    // Hash tables have just doubled at this many, and few keys of a large state have long proofs.
    let (many, few) = (&words[..(1 << 18) / 8 * 7 + 1], &words[..(1 << 14) / 8 * 7 + 1]);
    for (keys, writing) in [(many, false), (many, true), (few, true), (&code[..], false)] {
        let export = record(&state, keys, writing);
        let allowed =
            Block::decode(&export.record, CHAIN).unwrap().parts.iter().map(footprint).sum::<u64>() as usize;
        let before = HEAP.current_usage() - export.witnesses[&CHAIN][0].len();
        HEAP.reset_peak_usage();
        export.verify_chain(CHAIN).unwrap();
        export.verify().unwrap();
        let used = HEAP.peak_usage() - before;
        println!(
            "{} keys, writing {writing}: {} bytes each, of {}",
            keys.len(),
            used / keys.len(),
            allowed / keys.len()
        );
        assert!(used <= allowed);
    }
}
