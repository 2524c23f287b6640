//! Snapshots of releases before 0.4.0, which are positional. So the types that they hold may gain no field.

use super::{FrameRef, Ledger, Sealed, StoreAddress, reorg::Recovery};
use flotilla_protocol::{
    Lease, LogIndex, Params, Slot, Tip,
    codec::{self, DecodeError},
};
use std::collections::{BTreeSet, VecDeque};

type Building = (Params, Vec<StoreAddress>, Lease, u64, VecDeque<Sealed>, Tip, Vec<FrameRef>);
type Progress = (Slot, Slot, Slot, BTreeSet<Slot>, Recovery, LogIndex, LogIndex, u64);

pub(super) fn decode(snapshot: &[u8]) -> Result<Ledger, DecodeError> {
    // The placement and the revocations follow only if there are any.
    let ((building, progress), (placement, revocations)) =
        match codec::decode::<(Building, Progress)>(snapshot) {
            Err(DecodeError::Trailing(_)) => codec::decode(snapshot)?,
            plain => (plain?, Default::default()),
        };
    let (params, stores, lease, lease_nonce, sealed, tip, open_frames) = building;
    let (verified, finalized, archived, archived_ahead, recovery, index, changed, work_version) = progress;
    Ok(Ledger {
        lease,
        lease_nonce,
        sealed,
        tip,
        open_frames,
        verified,
        finalized,
        archived,
        archived_ahead,
        recovery,
        index,
        changed,
        work_version,
        placement,
        revocations,
        ..Ledger::genesis(params, stores)
    })
}
