//! Consecutive parts of a block that can be replayed by themselves, on another machine.
//!
//! The verifier that owns the block has checked the parts against the header, and the starting state against the
//! witnesses. What is left is most of the work: signatures and execution.

use crate::{Block, Recovery, Witnessed, assignment, chain_replay::Frames, room::Room, versions::Versions};
use alloy_primitives::map::HashSet;
use flotilla_machine::Env;
use flotilla_protocol::{
    Chain, EncodedPart, Key, MAX_SLOT_FOOTPRINT, Params, RecordHeader, SlotEnv, Value, codec, request,
};
use serde::{Deserialize, Serialize};
use std::{ops::Range, time::Duration};

/// A segment that needs more keys or code than these is not sent, so a helper's memory is bounded.
const MOST_KEYS: usize = 1 << 18;
const MOST_CODE_BYTES: usize = 16 << 20;

/// Asks another verifier whether these parts replay. Only a yes counts: after anything else, the owner replays them.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Segment {
    env: SlotEnv,
    chain: Chain,
    parts: Vec<EncodedPart>,
    /// Every key that the parts may read, with its value before the first.
    #[serde(with = "codec::packed")]
    start: Vec<(Key, Value)>,
}
request!(Segment, "verifier.segment", bool, bulk);

/// Cuts a block into segments. Each but the last takes one core about `work` or more.
pub fn segments(Block { parts, totals, .. }: &Block, work: Duration) -> Vec<Range<usize>> {
    let bytes: u128 = parts.iter().map(|part| part.encoded.0.len() as u128).sum();
    let (mut runs, mut start, mut held) = (Vec::new(), 0, 0);
    for (end, part) in (1..).zip(parts) {
        held += part.encoded.0.len() as u128 * u128::from(assignment::execution_cost(totals));
        if held >= work.as_micros() * bytes || end == parts.len() {
            runs.push(start..end);
            (start, held) = (end, 0);
        }
    }
    runs
}

impl Segment {
    /// `None` if it is too large to send.
    pub fn cut(header: &RecordHeader, witnessed: &Witnessed, places: Range<usize>) -> Option<Self> {
        let frames = witnessed.frames();
        let (parts, mut writes) = (&frames.parts[places.clone()], 0);
        let earlier = (1..).zip(&frames.parts[..places.start]);
        let run =
            earlier.filter(|(_, part)| part.changes.ends_run(&mut writes)).last().map_or(0, |(next, _)| next);
        let first_frame = parts.first()?.frame;
        let listed = || frames.parts[run..places.end].iter().flat_map(|part| part.changes.keys());
        let keys: HashSet<_> = (listed().count() <= MOST_KEYS).then(|| listed().collect())?;
        let value = |key: &Key| Some((*key, frames.before_frame(first_frame, key)?.clone()));
        let start: Vec<_> = keys.into_iter().map(value).collect::<Option<_>>()?;
        let code = start.iter().map(|(_, value)| if let Value::Code(code) = value { code.len() } else { 0 });
        let (env, parts) = (header.env.clone(), parts.iter().map(|part| part.encoded.clone()).collect());
        (code.sum::<usize>() <= MOST_CODE_BYTES).then_some(Self { env, chain: frames.chain, parts, start })
    }

    pub fn replays(self, params: &Params) -> bool {
        self.replays_in(&Room::new(MAX_SLOT_FOOTPRINT), params)
    }

    /// It does not wait for room, since the blocks that hold that may be waiting for their own helpers.
    pub(crate) fn replays_in(self, room: &Room, params: &Params) -> bool {
        let (Ok(Ok((parts, _held))), Ok(())) = (room.unpack(&self.parts), self.env.rules.check()) else {
            return false;
        };
        let versions = Versions::new(&parts, self.start.len(), self.start.into_iter());
        let frames = Frames { chain: self.chain, parts: &parts, versions: &versions, observer: None };
        frames.replay(&Env::new(params, &self.env), 0..parts.len(), Recovery::Lanes).is_ok()
    }
}
