//! A verifier's memory stays within what it sets aside for a block. Alone in its process, which it measures.

use alloy_primitives::{Address, Bytes, U256};
use flotilla_protocol::{
    Call, CallEffects, CallKind, CallOutcome, CallRequest, CallResponse, Chain, ChainSet, Entry, EntryKind,
    Key, Log, Params, Part, Record, RecordHeader, Shard, Tip, TxContext, Value, weight::footprint,
};
use flotilla_trie::{Accesses, MemoryState};
use flotilla_verifier::{Block, Export, RootPair, Trusted};
use peak_alloc::PeakAlloc;

#[global_allocator]
static HEAP: PeakAlloc = PeakAlloc;

const CHAIN: Chain = Chain::new(1).unwrap();

/// Parts that read or rewrite these keys, a thousand each.
fn listing(state: &MemoryState, keys: &[Key], writing: bool) -> impl Iterator<Item = Part> {
    keys.chunks(1000).map(move |keys| {
        let mut part = Part::new(CHAIN, 0);
        match writing {
            true => part.changes.writes.extend(keys.iter().map(|key| (*key, state.get(key)))),
            false => part.changes.reads.extend(keys),
        }
        part
    })
}

fn peak_of(work: impl FnOnce()) -> usize {
    let before = HEAP.current_usage();
    HEAP.reset_peak_usage();
    work();
    HEAP.peak_usage() - before
}

fn record(state: &MemoryState, parts: impl Iterator<Item = Part>) -> Export {
    let params = Params { chains: 1, ..Params::default() };
    let mut header = Tip::open(RecordHeader::genesis(&params).child(0, 1), 1).record().clone();
    let (mut changes, mut encoded) = (Vec::new(), Vec::new());
    for part in parts {
        let part = Part { frame: header.frames, ..part };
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

/// Those count for nothing, so a thread must hold only one large part's at a time.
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
    let context =
        TxContext { hash, signer: to, home: Chain::new(2).unwrap(), declared, gas_price: 0, success: true };
    let one_thread = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    // A list that grows by doubling has just done so at this many.
    const MANY: usize = 4_097;
    for (entries, logs, calls) in [(MANY, 0, 1), (10, MANY, 0), (10, 0, MANY)] {
        let (logs, calls) = (vec![log.clone(); logs], vec![call.clone(); calls]);
        let entry = Entry { rank: 0, context, kind: EntryKind::Guest, logs, calls };
        let part = Part {
            entries: (0..entries as u32).map(|rank| Entry { rank, ..entry.clone() }).collect(),
            ..Part::new(CHAIN, 0)
        };
        let weight = flotilla_protocol::weight::part(&part) as usize;
        let export = record(&MemoryState::default(), vec![part; 8].into_iter());
        let check = || drop(Block::decode(&export.record, CHAIN).unwrap().links().unwrap());
        let used = peak_of(|| one_thread.install(check));
        assert!(used <= 5 * weight, "eight parts that each weigh {weight} take {used} bytes");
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
    let repeated = words[..1000].repeat(263);
    for (keys, writing) in [(many, false), (many, true), (few, true), (&repeated, true), (&code[..], false)] {
        let export = record(&state, listing(&state, keys, writing));
        let Block { parts, accesses, .. } = Block::decode(&export.record, CHAIN).unwrap();
        let code_bytes = keys.iter().map(|key| state.get(key).as_code().len() as u64).sum();
        let allowed =
            footprint(parts.len() as u64, keys.len() as u64, accesses.all().len() as u64, code_bytes)
                as usize;
        let verify = || export.verify_chain(CHAIN).and_then(|()| export.verify()).unwrap();
        let used = peak_of(verify) + export.witnesses[&CHAIN][0].len();
        println!(
            "{} keys, writing {writing}: {} bytes each, of {}",
            keys.len(),
            used / keys.len(),
            allowed / keys.len()
        );
        assert!(used <= allowed);
    }
}
