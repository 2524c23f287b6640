//! A frame's way from the builder to voters and gateways.

use crate::{Target, cluster, records::FIXTURE};
use flotilla_commit::{Ack, Evidence, Item as _, Learner, Place, Record, Store};
use flotilla_log::{
    body::Body,
    ledger::{FrameRef, Item, Streamed},
    messages::{Accepted, Acked},
    shares::{Assembler, Share},
    testing::made_up_frame,
};
use flotilla_net::tagged;
use flotilla_protocol::{Extract, Frame, Origins, RecordHeader, Session, Tip, codec};
use std::sync::{Arc, LazyLock};
use tokio::time::Instant;

const SESSION: Session = 7;

pub static FRAME: LazyLock<Arc<Frame>> = LazyLock::new(|| {
    let params = cluster::params();
    let mut tip = Tip::open(RecordHeader::genesis(&params).child(0, 0), params.chains);
    let parts =
        params.all_chains().iter().zip(&FIXTURE.parts).map(|(chain, part)| (chain, part.encode().1.0));
    made_up_frame(&mut tip, 1, 0, parts)
});

/// One session sent all of the frame.
static ORIGINS: LazyLock<Arc<Origins>> = LazyLock::new(|| {
    let mut origins = Origins::default();
    FIXTURE.parts.iter().flat_map(|part| &part.entries).for_each(|_| origins.push(SESSION, &[]));
    origins.into()
});

/// Shares as they arrive. Whatever they make under the true frame's hash must be that frame.
pub const SHARES: Target = Target {
    name: "shares",
    seeds: || {
        let cut = |nodes| Share::coded(FRAME.header.hash(), &Body::pack(&FRAME).packed, nodes);
        let lists = [&cut(1)[..], &cut(3)[1..], &cut(5)[..3], &cut(5)[2..]].map(Vec::from);
        lists.iter().map(|shares| tagged::encode(shares).into()).collect()
    },
    run: |input| {
        let (shares, mut assembler) = (tagged::decode::<Vec<Share>>(input), Assembler::default());
        let make = |share| assembler.add(share, Instant::now()).ok()??.rebuild().ok();
        let Some(Body { frame, .. }) = shares.into_iter().flatten().find_map(make) else { return false };
        assert!(frame.header.hash() != FRAME.header.hash() || frame.body == FRAME.body);
        true
    },
};

/// The records of streams in a voter's journal, as a start applies them.
pub const STREAM_RECORDS: Target = Target {
    name: "stream-records",
    seeds: || {
        let item = Item::SentFrame { header: FRAME.header.clone().into(), origins: ORIGINS.clone() };
        let accepted = |stream| Record::Accepted(stream, Streamed::new(1, "builder-0", item.clone()));
        vec![codec::encode(&vec![Record::Started(1, Evidence::Proven), accepted(1), accepted(2)])]
    },
    run: |input| {
        let Ok(records) = codec::decode::<Vec<Record<Streamed>>>(input) else { return false };
        let mut store = Store::default();
        records.into_iter().for_each(|record| store.apply(record));
        store.keep_whole(|item| item.digest()[0] > 0);
        let items = Vec::from_iter(store.items(2, Place::default()));
        assert!(items.windows(2).all(|pair| pair[0].end() == pair[1].place()), "its items are consecutive");
        let stored = codec::encode(&store);
        assert_eq!(codec::encode(&codec::decode::<Store<Streamed>>(&stored).unwrap()), stored);
        true
    },
};

/// Voters' acknowledgements, as a gateway hears them.
pub const ACKS: Target = Target {
    name: "acks",
    seeds: || {
        let item = Accepted::Frame(
            FIRST,
            FrameRef::new(FRAME.header.hash(), &FRAME.header, Vec::new()),
            ORIGINS.clone(),
        );
        let ack = |process| {
            Acked(Ack { stream: 1, voters: 3, process, end: item.end(), items: vec![item.clone()] })
        };
        vec![tagged::encode(&vec![ack(1), ack(2)]).into()]
    },
    run: |input| {
        let mut learner = Learner::new(FIRST);
        tagged::decode::<Vec<Acked>>(input).into_iter().flatten().for_each(|Acked(ack)| learner.hear(ack));
        learner.take().inspect(|item| assert_eq!(item.place(), FIRST)).is_some()
    },
};
const FIRST: Place = Place { epoch: 1, branch: 0, slot: 1, index: 0 };

/// What a gateway that only sends gets of a frame, before compression.
pub const EXTRACT: Target = Target {
    name: "extract",
    seeds: || Extract::cut(&FRAME, &ORIGINS, &[SESSION]).iter().map(codec::encode).collect(),
    run: |input| {
        _ = Extract::decode(input);
        let Ok(extract) = codec::decode::<Extract>(input) else { return false };
        _ = ORIGINS.agree_with(&extract, SESSION);
        assert_eq!(Extract::decode(&extract.encode()), Ok(extract));
        true
    },
};
