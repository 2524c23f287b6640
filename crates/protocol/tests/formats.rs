//! Stored formats do not drift, and their decoders survive anything.

use alloy_primitives::{Address, B256, Bytes, U256, b256, keccak256};
use flotilla_protocol::{ChainIds, codec::DecodeError, *};
use proptest::{collection::vec, prelude::*, sample::Index};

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

/// Has what [`part`] lacks: signed bytes that are RLP and give the hash, and a balance that a log explains.
fn token_transfer() -> Part {
    let (mut part, holder) = (part(), Address::repeat_byte(7).into_word());
    let call = [&B256::with_last_byte(36)[..], &[0xa9, 0x05, 0x9c, 0xbb], &holder[..], &[0; 28]].concat();
    let raw = signed_bytes(&[vec![], vec![0], vec![0x80], vec![9; 20], call, vec![8; 32]]);
    let entry = &mut part.entries[0];
    entry.context.hash = keccak256(&raw);
    entry.kind = EntryKind::Home { raw, gas_used: 50_000, output: Bytes::new(), revisions: 0 };
    entry.logs[0].topics = vec![keccak256("Transfer(address,address,uint256)"), B256::ZERO, holder];
    let slot = keccak256([holder, B256::with_last_byte(3)].concat());
    part.changes.writes[0] = (Key::Storage(entry.logs[0].address, slot.into()), Value::word(U256::ONE));
    part
}

fn signed_bytes(fields: &[Vec<u8>]) -> Bytes {
    let mut raw = vec![2];
    alloy_rlp::encode_list::<_, [u8]>(fields, &mut raw);
    raw.into()
}

/// Mostly zeros and lengths, as ABI encodings are.
fn abi_like() -> impl Strategy<Value = Vec<u8>> {
    let piece = prop_oneof![
        vec(any::<u8>(), 0..6),
        Just(vec![0; 28]),
        (0..4u8).prop_map(|words| B256::with_last_byte(4 + 32 * words).to_vec()),
        any::<[u8; 32]>().prop_map(Vec::from),
        Just(vec![0; 32]),
    ];
    vec(piece, 0..8).prop_map(|pieces| pieces.concat())
}

fn first_slot() -> Tip {
    let params = Params { rules: flotilla_protocol::Rules::V1, ..Params::default() };
    Tip::open(RecordHeader::genesis(&params).child(0, 1_800_000_000), 64)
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
    let all = (part(), frame.hash(), record.hash(), tip.env().block_hash(HOME), Links::of([&part()]));
    assert_eq!(
        codec::digest("formats", &all),
        b256!("0xc266ca8d5fa581c3636eee344c58ed07c4dd95fe57764ac65e99eba69469500e")
    );
}

/// A short field of the signed bytes shares its word with a derived slot, so its length depends on that slot.
#[test]
fn senders_are_found_beside_a_field_that_equals_a_derived_slot() {
    let slot_of = |holder: &B256| keccak256([*holder, B256::with_last_byte(3)].concat());
    let holder =
        (1..).map(|n: u64| B256::from(U256::from(n))).find(|holder| slot_of(holder)[0] == 0).unwrap();
    let (mut part, slot) = (token_transfer(), slot_of(&holder));
    let raw = signed_bytes(&[vec![7], vec![1, 2], slot[1..].to_vec()]);
    let entry = &mut part.entries[0];
    entry.kind = EntryKind::Home { raw, gas_used: 50_000, output: Bytes::new(), revisions: 0 };
    entry.logs[0].topics[2] = holder;
    part.changes.writes[0].0 = Key::Storage(entry.logs[0].address, slot.into());
    let signer = entry.context.signer;
    assert_eq!(part.encode().1.decode_senders(), Ok((HOME, vec![(signer, Some(0x0102), false)])));
}

#[test]
fn a_senders_nonce_is_that_of_its_signed_bytes() {
    use alloy_consensus::{SignableTransaction, TxEip1559, TxEip2930, TxEip7702, TxEnvelope, TxLegacy};
    let signature = alloy_primitives::Signature::test_signature();
    let nonce_in = |raw: Vec<u8>| {
        let mut part = part();
        part.entries[0].kind =
            EntryKind::Home { raw: raw.into(), gas_used: 0, output: Bytes::new(), revisions: 0 };
        part.encode().1.decode_senders().unwrap().1[0].1
    };
    for nonce in [0, 127, 128, u64::MAX] {
        let chain_id = HOME.id(ChainIds::TEST);
        let envelopes: [TxEnvelope; 4] = [
            TxLegacy { chain_id: Some(chain_id), nonce, ..Default::default() }.into_signed(signature).into(),
            TxEip2930 { chain_id, nonce, ..Default::default() }.into_signed(signature).into(),
            TxEip1559 { chain_id, nonce, ..Default::default() }.into_signed(signature).into(),
            TxEip7702 { chain_id, nonce, ..Default::default() }.into_signed(signature).into(),
        ];
        for envelope in envelopes {
            assert_eq!(nonce_in(alloy_eips::Encodable2718::encoded_2718(&envelope)), Some(nonce));
        }
    }
    assert_eq!(nonce_in(vec![2, 0xc5]), None);
}

#[test]
fn a_part_survives_encoding() {
    let (info, encoded) = part().encode();
    assert_eq!(encoded.decode().unwrap(), part());
    assert_eq!((info.hash, info.bytes as usize), (encoded.hash(), encoded.0.len()));
}

/// If this fails, stored parts no longer open: raise `PART_VERSION` and migrate.
#[test]
fn parts_of_version_2_are_unchanged() {
    let packed = [part(), token_transfer()].map(|part| zstd::decode_all(&part.encode().1.0[1..]).unwrap());
    assert_eq!(
        codec::digest("parts", &packed),
        b256!("0xe9bce07f37cc89212925cb102fef642126335cd9e04d522685b4fb009f45fd9c")
    );
    assert_eq!(EncodedPart(vec![1, 0].into()).decode(), Err(DecodeError::PartVersion(1)));
}

#[test]
fn hashes_that_can_be_derived_are_not_stored() {
    let part = token_transfer();
    let encoded = part.encode().1;
    assert_eq!(encoded.decode().unwrap(), part);
    let Key::Storage(_, slot) = part.changes.writes[0].0 else { panic!("a balance") };
    for hash in [part.entries[0].context.hash, slot.into()] {
        assert!(!encoded.0.windows(32).any(|stored| stored == hash));
    }
}

#[test]
fn a_part_of_many_distinct_words_survives_encoding() {
    let mut part = part();
    part.dropped = (0..20_000u32).map(|n| keccak256((n % 15_000).to_be_bytes())).collect();
    assert_eq!(part.encode().1.decode().unwrap(), part);
}

#[test]
fn an_entry_with_any_number_of_logs_and_calls_survives_encoding() {
    for count in [0, 127, 128, 20_000] {
        let mut part = part();
        let Entry { logs, calls, .. } = &mut part.entries[0];
        (*logs, *calls) = (vec![logs[0].clone(); count], vec![calls[0].clone(); count.min(200)]);
        let (info, encoded) = part.encode();
        assert_eq!((info.totals, encoded.decode().unwrap()), (part.totals(), part));
    }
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
    let mut redo = Redo { sources, after_invalid_record: false };
    assert!(redo.remaining(0).eq([0, 1, 6].into_iter().zip(redo.sources.clone())));
    assert!(redo.remaining(3).eq([(3, abandoned(2, 3)), (6, abandoned(2, 3))]));
    assert!(redo.remaining(8).eq([(8, abandoned(4, 1))]));
    assert_eq!(redo.remaining(9).count(), 0);

    redo.mark_done(&[2..3, 5..7]);
    redo.mark_done(&[0..1, 4..5, 20..30]);
    assert!(redo.remaining(0).eq([(1, abandoned(0, 1)), (3, abandoned(2, 1)), (7, abandoned(3, 2))]));
    assert_eq!((redo.transactions(), redo.sources.len()), (9, 6));
}

fn signed(Part { chain, changes, entries, dropped, .. }: Part) -> SignedPart {
    let at_home = |Entry { rank, context, kind, .. }| match kind {
        EntryKind::Home { raw, gas_used, revisions, .. } => Some(SignedEntry {
            rank,
            signer: context.signer,
            raw,
            gas_used,
            revisions,
            took: Default::default(),
        }),
        EntryKind::Guest => None,
    };
    SignedPart {
        chain,
        changes,
        transactions: entries.into_iter().filter_map(at_home).collect(),
        dropped,
        charge: None,
    }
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
    fn any_bytes_survive_encoding(fields in vec(abi_like(), 1..5), cut: Option<Index>, gas_refunded: i64) {
        let mut part = part();
        let mut raw = signed_bytes(&fields);
        let length = cut.map_or(usize::MAX, |cut| cut.index(raw.len()));
        raw.truncate(length);
        part.entries[0].kind = EntryKind::Home { raw, gas_used: u64::MAX, output: fields.concat().into(), revisions: 0 };
        part.entries[0].calls[0].response.gas_refunded = gas_refunded;
        prop_assert_eq!(part.encode().1.decode().unwrap(), part);
    }

    #[test]
    fn an_outline_agrees_with_a_full_decode(damage: Vec<(Index, u8)>, keep in 0..3usize) {
        let mut whole = part();
        let guest = |success| {
            let context = TxContext { success, ..whole.entries[0].context };
            Entry { kind: EntryKind::Guest, context, ..whole.entries[0].clone() }
        };
        whole.entries.extend([guest(true), guest(false), token_transfer().entries.remove(0)]);
        let mut plain = zstd::decode_all(&whole.encode().1.0[1..])?;
        damage.iter().take(keep).for_each(|(at, byte)| *at.get_mut(&mut plain) = *byte);
        let encoded = EncodedPart([vec![PART_VERSION], zstd::bulk::compress(&plain, 1)?].concat().into());

        prop_assert_eq!(encoded.outline().is_ok(), encoded.decode().is_ok());
        // Damage can give an entry a CPU time or a charge, for which a `Part` has no field.
        let mut timeless = encoded.decode_signed().ok();
        timeless.iter_mut().flat_map(|part| &mut part.transactions).for_each(|it| it.took = Default::default());
        timeless.iter_mut().for_each(|part| part.charge = None);
        prop_assert_eq!(timeless, encoded.decode().ok().map(signed));
        if let (Ok(outline), Ok(part)) = (encoded.outline(), encoded.decode()) {
            let signers = signed(part.clone()).transactions.iter().map(|entry| entry.signer).collect();
            let (chain, senders) = encoded.decode_senders().unwrap();
            prop_assert_eq!((chain, Vec::from_iter(senders.iter().map(|(signer, ..)| *signer))), (part.chain, signers));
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
        prop_assert!(Transaction::recover([vec![kind], rest].concat().into(), ChainIds::TEST).is_err());
    }
}

#[test]
fn a_parts_changes_decode_alone() {
    assert_eq!(part().encode().1.decode_changes(), Ok((part().chain, part().changes)));
    assert_eq!(part().encode().1.outline_with_reads().unwrap().changes, part().changes);
}

#[test]
fn a_record_under_the_second_rules_keeps_its_hash() {
    let params = Params { rules: flotilla_protocol::Rules::V2, ..Params::default() };
    let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 1_800_000_000), 64);
    tip.extend(&frame_at(&tip)).unwrap();
    assert_eq!(
        tip.record().hash().to_string(),
        "0x2d4d38ac5dff2a2bb4a59665108395f40296ace3e64173187b9d5df7baa4fe79"
    );
}
