//! Parts of frames, records, witnesses and exports.

use crate::{Target, choose, choosing, cluster, fixture::Fixture};
use flotilla_protocol::{EncodedPart, PART_VERSION, Part, Record, Shard, codec};
use flotilla_verifier::{Block, Export, Segment, Trusted, Witnessed};
use std::sync::LazyLock;

pub static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| Fixture::new(cluster::workload(), None, 3, 10));
pub static EXPORT: LazyLock<Export> = LazyLock::new(|| FIXTURE.publish(&FIXTURE.parts));

/// Each true witness, with the block that it is for.
static WITNESSES: LazyLock<Vec<(Shard, Block, &[u8])>> = LazyLock::new(|| {
    let of_chains = EXPORT.witnesses.iter().flat_map(|(&chain, witnesses)| {
        let shards = Shard::all(chain, witnesses.len().ilog2() as u8).zip(witnesses);
        shards
            .map(move |(shard, witness)| (shard, Block::decode(&EXPORT.record, chain).unwrap(), &witness[..]))
    });
    of_chains.collect()
});

/// A part before compression. Every way of reading it must agree, and it must survive being stored again.
pub const PART: Target = Target {
    name: "part",
    seeds: || FIXTURE.parts.iter().map(uncompressed).collect(),
    run: |input| {
        _ = EncodedPart(input.to_vec().into()).decode();
        let stored = compressed(input);
        let (part, changes, outline) =
            (stored.decode(), stored.decode_changes(), stored.outline_with_reads());
        assert_eq!((outline.is_ok(), stored.outline().is_ok()), (part.is_ok(), part.is_ok()));
        let (signed, _) = (stored.decode_signed(), stored.decode_senders());
        let (Ok(part), Ok(outline)) = (part, outline) else { return false };
        assert_eq!(signed.map(|signed| signed.changes).as_ref(), Ok(&part.changes));
        assert_eq!(changes, Ok((part.chain, part.changes.clone())));
        assert_eq!((&outline.changes, &outline.dropped), (&part.changes, &part.dropped));
        assert_eq!(outline.entries.len(), part.entries.len());
        for (outlined, entry) in outline.entries.iter().zip(&part.entries) {
            assert_eq!(
                (outlined.rank, outlined.context, outlined.totals),
                (entry.rank, entry.context, entry.totals())
            );
            assert_eq!(
                outline.decode_without_calls(outlined).map(|entry| entry.logs).as_ref(),
                Ok(&entry.logs)
            );
            assert_eq!(outline.decode(outlined).as_ref(), Ok(entry));
            let output = match &entry.kind {
                flotilla_protocol::EntryKind::Home { output, .. } => &output[..],
                flotilla_protocol::EntryKind::Guest => &[],
            };
            let results = outline.results(outlined, &mut Vec::new()).unwrap();
            assert_eq!(results, flotilla_protocol::Results::of(output, &entry.logs));
            assert!(
                results.output() == output && results.logs().map(|log| log.to_log()).eq(entry.logs.clone())
            );
        }
        assert_eq!(part.encode().1.decode(), Ok(part));
        true
    },
};

/// One part of a record that a dishonest builder seals. Chains verified apart must agree with the whole.
pub const BLOCK: Target = Target {
    name: "block",
    seeds: || (0..).zip(&FIXTURE.parts).map(|(place, part)| choosing(place, &uncompressed(part))).collect(),
    run: |input| {
        let (place, part) = choose(input, FIXTURE.parts.len());
        let Ok(part) = compressed(part).decode() else { return false };
        let mut parts = FIXTURE.parts.clone();
        parts[place] = part;
        let export = FIXTURE.publish(&parts);
        let apart = FIXTURE.params.all_chains().iter().all(|chain| export.verify_chain(chain).is_ok());
        assert_eq!(apart, export.verify().is_ok());
        true
    },
};

/// An export's `record.bin`, with roots that name it.
pub const RECORD: Target = Target {
    name: "record",
    seeds: || vec![codec::encode(&EXPORT.record)],
    run: |input| {
        let Ok(record) = codec::decode::<Record>(input) else { return false };
        let trusted = Trusted::new(&record, FIXTURE.params.clone(), EXPORT.trusted.roots.clone());
        _ = Export { trusted, record, witnesses: EXPORT.witnesses.clone() }.verify();
        true
    },
};

/// Whatever proves the true root before a block must give the true values, and the true root after it.
pub const WITNESS: Target = Target {
    name: "witness",
    seeds: || (0..).zip(&*WITNESSES).map(|(place, (.., witness))| choosing(place, witness)).collect(),
    run: |input| {
        let (place, witness) = choose(input, WITNESSES.len());
        let (shard, block, true_witness) = &WITNESSES[place];
        let Ok(found) = flotilla_trie::verify(*shard, witness, &block.accesses) else { return false };
        let truth = flotilla_trie::verify(*shard, true_witness, &block.accesses).unwrap();
        assert!(found.before != truth.before || found == truth);
        true
    },
};

/// What one verifier asks another to replay.
pub const SEGMENT: Target = Target {
    name: "segment",
    seeds: || {
        let whole_block = |&chain| {
            let of_chain = WITNESSES.iter().filter(|(shard, ..)| shard.chain == chain);
            let shards = of_chain.map(|(shard, block, witness)| {
                flotilla_trie::verify(*shard, witness, &block.accesses).unwrap()
            });
            let witnessed = Witnessed::new(Block::decode(&EXPORT.record, chain).unwrap(), shards.collect());
            Some(codec::encode(&Segment::cut(
                &EXPORT.record.header,
                &witnessed,
                0..witnessed.block.parts.len(),
            )?))
        };
        EXPORT.witnesses.keys().filter_map(whole_block).collect()
    },
    run: |input| codec::decode(input).is_ok_and(|segment: Segment| segment.replays(&FIXTURE.params)),
};

/// An export's `roots.json`.
pub const ROOTS: Target = Target {
    name: "roots",
    seeds: || vec![serde_json::to_vec(&EXPORT.trusted).unwrap()],
    run: |input| {
        let Ok(trusted) = serde_json::from_slice(input) else { return false };
        _ = Export { trusted, ..EXPORT.clone() }.verify();
        true
    },
};

fn uncompressed(part: &Part) -> Vec<u8> {
    zstd::decode_all(&part.encode().1.0[1..]).unwrap()
}

fn compressed(packed: &[u8]) -> EncodedPart {
    EncodedPart([&[PART_VERSION], &zstd::bulk::compress(packed, -5).unwrap()[..]].concat().into())
}
