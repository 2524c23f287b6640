//! Well-formed requests to a log node, for a fuzzer to start from.

use bytes::Bytes;
use flotilla_log::{body::Body, ledger::Command, ledger::Item, messages::*, shares::Share};
use flotilla_net::tagged;
use flotilla_protocol::{ChainSet, Frame, rpc::Request};

/// Each with its method.
pub fn sample_requests(frame: &Frame) -> Vec<(&'static str, Bytes)> {
    let (hash, body) = (frame.header.hash(), Body::pack(frame).packed);
    let chains = ChainSet::from_iter(frame.header.parts.iter().map(|part| part.chain));
    let shares = Share::coded(hash, &body, 3).into_iter().map(|share| sample(RelayShare(share, None)));
    let mark = tagged::decode(&tagged::encode(&hash)).expect("a mark is a hash");
    let item = Item::SentFrame { header: frame.header.clone().into(), origins: Default::default() };
    let offer = Offer(frame.header.epoch, item);
    let others = [
        sample(offer.clone()),
        sample(GetCommitted),
        sample(PutShare {
            share: Share::whole(hash, &body),
            offer: offer.clone(),
            relay_to: vec![0, 1],
            is_for_followers: true,
            cuts: true,
        }),
        sample(PutBody(body.clone())),
        sample(Propose { command: Command::Append { epoch: 1, items: Vec::new() }, after: None }),
        sample(Propose { command: Command::Reject { slot: 1, record: hash, whole: false }, after: None }),
        sample(RoundTrips {
            to_voters: [("log-0".into(), Default::default())].into(),
            valid_for: Default::default(),
        }),
        sample(CompareBuilders { epoch: 1, delays: Default::default(), cores: Some(Default::default()) }),
        sample(GetWork { seen_version: None, cores: 1, workload: Default::default() }),
        sample(Subscribe { with_frames: true }),
        sample(AwaitLead(Some(Cursor { index: 0, mark }), Default::default())),
        sample(ListUnfinal(Some(hash))),
        sample(Lookup { slot: 1, with_frames: true }),
        sample(GetBody(hash)),
        sample(GetExtract { frame: hash, origins: Default::default(), session: 1 }),
        sample(GetParts { frames: vec![hash], chains }),
        sample(ReadArchive { slot: 1, chains, offset: 0, source: Source::Any }),
    ];
    shares.chain(others).collect()
}

fn sample<R: Request>(request: R) -> (&'static str, Bytes) {
    (R::METHOD, tagged::encode(&request))
}
