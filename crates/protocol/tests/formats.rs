//! Stored formats do not drift, and their decoders survive anything.

use alloy_primitives::{Address, B256, Bytes, U256, b256};
use flotilla_protocol::{codec::DecodeError, *};
use proptest::{prelude::*, sample::Index};

const HOME: Chain = Chain::new(7).unwrap();
const FAR: Chain = Chain::new(12).unwrap();

fn part() -> Part {
    let (address, word) = (Address::repeat_byte(1), U256::from(0x0203));
    let input = Bytes::from_static(&[4, 5]);
    let access = StorageAccess { address, slot: word, value: word };
    let call = Call {
        from_chain: FAR,
        to_chain: HOME,
        request: CallRequest {
            kind: CallKind::Call,
            caller: address,
            to: address,
            value: word,
            gas: 90_000,
            depth: 2,
            origin_chain: HOME,
            input: input.clone(),
        },
        response: CallResponse {
            outcome: CallOutcome::Success,
            gas_used: 9,
            gas_refunded: -3,
            output: input.clone(),
        },
        entered: 1,
        exited: 2,
        undone: Some(3),
        effects: CallEffects { reads: vec![access], writes: vec![access] },
    };
    let (hash, declared) = (B256::repeat_byte(6), [HOME, FAR].into_iter().collect());
    let entry = Entry {
        rank: 4,
        context: TxContext { hash, signer: address, home: HOME, declared, gas_price: 8, success: true },
        kind: EntryKind::Home { raw: input.clone(), gas_used: 21_000, output: input.clone(), revisions: 1 },
        logs: vec![Log { address, topics: vec![hash], data: input.clone() }],
        calls: vec![call],
    };
    let writes = vec![
        (Key::Account(address), Value::account(Account { nonce: 1, balance: word, code_hash: Some(hash) })),
        (Key::Storage(address, word), Value::word(word)),
        (Key::Code(hash), Value::Code(input)),
    ];
    let changes = Changes { reads: vec![Key::Storage(address, U256::ZERO)], writes };
    Part { chain: HOME, frame: 0, entries: vec![entry], changes, dropped: vec![hash] }
}

fn first_slot() -> Tip {
    Tip::open(RecordHeader::genesis(&Params::default()).child(0, 1_800_000_000), 64)
}

fn frame_at(tip: &Tip) -> FrameHeader {
    let info = PartInfo { chain: HOME, hash: B256::repeat_byte(9), bytes: 100, totals: part().totals() };
    FrameHeader { epoch: 1, position: tip.position(), redo_cursor: 0, parts: vec![info] }
}

/// If this fails, stored data no longer opens: raise `FORMAT_VERSION` and migrate.
#[test]
fn version_1_is_unchanged() {
    let mut tip = first_slot();
    let frame = frame_at(&tip);
    tip.extend(&frame).unwrap();
    let record = tip.seal(1_800_000_002);
    let paths: Vec<_> = part().changes.keys().map(Key::path).collect();
    let all = (part(), frame.hash(), record.hash(), tip.env().block_hash(HOME), Links::of([&part()]), paths);
    assert_eq!(
        codec::digest("formats", &all),
        b256!("0x559aeb5c4f3694582461872b23ed746abe016a85bc73db919ac2524fef5bbcb2")
    );
}

#[test]
fn a_part_survives_encoding() {
    let (info, encoded) = part().encode();
    assert_eq!(encoded.decode().unwrap(), part());
    assert_eq!((info.hash, info.bytes as usize), (encoded.hash(), encoded.0.len()));
}

#[test]
fn another_version_or_trailing_bytes_are_named() {
    let mut bytes = codec::encode(&part());
    bytes.push(0);
    assert_eq!(codec::decode::<Part>(&bytes), Err(DecodeError::Trailing(1)));
    bytes[0] = 2;
    assert_eq!(codec::decode::<Part>(&bytes), Err(DecodeError::Version(2)));
}

#[test]
fn a_part_that_would_expand_past_the_limit_is_refused() {
    let mut huge = part();
    huge.changes.writes.push((Key::Code(B256::ZERO), Value::Code(vec![0; MAX_PART_BYTES].into())));
    assert!(huge.encode().1.decode().unwrap_err().to_string().contains("over the limit"));
}

#[test]
fn the_tip_takes_only_the_next_frame() {
    let mut tip = first_slot();
    let frame = frame_at(&tip);
    let twice = FrameHeader { parts: frame.parts.repeat(2), ..frame.clone() };
    assert_eq!(tip.extend(&twice), Err(ExtendError::BadParts));
    tip.extend(&frame).unwrap();
    assert_eq!(tip.extend(&frame), Err(ExtendError::NotAtTip));
    assert_eq!(tip.seal(0).transactions(), 1);
    assert_eq!(tip.env().timestamp, 1_800_000_000, "timestamps never decrease");
}

#[test]
fn block_hashes_name_their_slot_and_are_visible_for_256_slots() {
    let mut tip = first_slot();
    let first = tip.env().block_hash(HOME);
    assert_eq!(slot_of_block_hash(&first), 1);
    assert_ne!(first, tip.env().block_hash(FAR));
    assert_eq!(tip.env().ancestor_hash(HOME, 1), B256::ZERO);
    for _ in 0..BLOCK_HASH_WINDOW {
        tip.seal(0);
        assert_eq!(tip.env().ancestor_hash(HOME, 1), first);
    }
    tip.seal(0);
    assert_eq!(tip.env().ancestor_hash(HOME, 1), B256::ZERO);
}

#[test]
fn a_redo_resumes_from_its_cursor() {
    let abandoned = |skip, count| RedoSource::Abandoned { frame: B256::ZERO, skip, count };
    let sources = vec![RedoSource::Competing(Bytes::new()), abandoned(0, 5), abandoned(2, 3)];
    let redo = Redo { sources, after_invalid_record: false };
    assert_eq!(redo.remaining(0).collect::<Vec<_>>(), redo.sources);
    assert_eq!(redo.remaining(3).collect::<Vec<_>>(), [abandoned(2, 3), abandoned(2, 3)]);
    assert_eq!(redo.remaining(8).collect::<Vec<_>>(), [abandoned(4, 1)]);
    assert_eq!(redo.remaining(9).count(), 0);
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(4096))]

    #[test]
    fn damaged_parts_give_an_error_or_a_part_that_encodes(damage: Vec<(Index, u8)>, compressed: bool) {
        let mut bytes = if compressed { part().encode().1.0.to_vec() } else { codec::encode(&part()) };
        damage.iter().take(3).for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        let decoded = if compressed { EncodedPart(bytes.into()).decode() } else { codec::decode(&bytes) };
        if let Ok(part) = decoded {
            prop_assert_eq!(part.encode().1.decode().unwrap(), part);
        }
    }

    #[test]
    fn an_outline_agrees_with_a_full_decode(damage: Vec<(Index, u8)>, keep in 0..3usize) {
        let mut whole = part();
        let guest = |success| {
            let context = TxContext { success, ..whole.entries[0].context };
            Entry { kind: EntryKind::Guest, context, ..whole.entries[0].clone() }
        };
        whole.entries.extend([guest(true), guest(false)]);
        let mut plain = codec::encode(&whole);
        damage.iter().take(keep).for_each(|(at, byte)| *at.get_mut(&mut plain) = *byte);
        let encoded = EncodedPart([vec![codec::FORMAT_VERSION], zstd::bulk::compress(&plain, 1)?].concat().into());

        prop_assert_eq!(encoded.outline().is_ok(), encoded.decode().is_ok());
        if let (Ok(outline), Ok(part)) = (encoded.outline(), encoded.decode()) {
            prop_assert_eq!((outline.chain, outline.frame), (part.chain, part.frame));
            prop_assert_eq!((&outline.changes.writes, &outline.dropped), (&part.changes.writes, &part.dropped));
            prop_assert_eq!(outline.entries.len(), part.entries.len());
            for (brief, entry) in outline.entries.iter().zip(part.entries) {
                prop_assert_eq!((brief.context, brief.totals), (entry.context, entry.totals()));
                prop_assert_eq!(outline.decode(brief), Ok(entry));
            }
        }
    }

    #[test]
    fn random_bytes_are_no_transaction(kind in 0..6u8, rest: Vec<u8>) {
        prop_assert!(Transaction::recover([vec![kind], rest].concat().into()).is_err());
    }
}

#[test]
fn a_parts_changes_decode_alone() {
    assert_eq!(part().encode().1.decode_changes(), Ok((part().chain, part().changes)));
}
