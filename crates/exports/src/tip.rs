//! All that an auditor keeps of a network, and how one export moves it on. There is no I/O here.

use crate::{Error, envelope};
use alloy_primitives::{B256, TxHash, keccak256};
use flotilla_machine::{Access, Machine};
use flotilla_protocol::{Account, Chain, Entry, Key, Params, RecordHash, RecordHeader, Shard, Slot, Value};
use flotilla_verifier::{Export, ExportError, Recovery, Witnessed, replay_chain_observed};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The last record that was verified, and each chain's root after it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tip {
    pub header: Arc<RecordHeader>,
    pub roots: Vec<B256>,
}

pub struct Verified {
    pub tip: Tip,
    pub touched: Vec<Touched>,
    pub failed: Vec<FailedEntry>,
}

/// A key that a slot read or wrote, with its values at the slot's start and end.
pub struct Touched {
    pub chain: Chain,
    pub key: Key,
    pub before: Value,
    pub after: Value,
}

/// With its signer's account at the slot's start, and at the entry's turn.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct FailedEntry {
    pub hash: TxHash,
    pub at_start: Account,
    pub at_turn: Account,
}

#[derive(Debug, thiserror::Error)]
pub enum Wrong {
    #[error("it does not extend the record before it, so it is of another network or history")]
    Unlinked,
    #[error("chain {0}: it does not start from the root that the slot before left")]
    Root(Chain),
    #[error(transparent)]
    Export(#[from] ExportError),
}

impl Tip {
    /// See [`genesis_roots`](crate::genesis_roots).
    pub fn genesis(params: &Params, roots: Vec<B256>) -> Self {
        Self { header: RecordHeader::genesis(params).into(), roots }
    }

    /// What an export claims to leave. It is for the caller to trust or check.
    pub fn claimed_by(export: &Export) -> Self {
        let roots = export.trusted.roots.values().map(|roots| roots.after).collect();
        Self { header: export.record.header.clone(), roots }
    }

    pub fn slot(&self) -> Slot {
        self.header.slot()
    }

    /// The hash of every chain's root, as a checkpoint has it. The record's hash does not cover them.
    pub fn state_roots(&self) -> B256 {
        keccak256(self.roots.concat())
    }

    /// Replays the next slot, and reports the keys in it that are `watched`.
    pub fn verify(
        &self,
        export: &Export,
        watched: impl Fn(Chain, &Key) -> bool + Sync,
    ) -> Result<Verified, Wrong> {
        let (params, header) = (&export.trusted.params, &export.record.header);
        header.env.rules.check().map_err(ExportError::from)?;
        if !header.extends(&self.header) {
            return Err(Wrong::Unlinked);
        }
        // The replay holds the witnesses to the roots that the export names.
        if let Some(chain) = params.all_chains().iter().find(|chain| {
            export.trusted.roots.get(chain).map(|roots| &roots.before) != self.roots.get(chain.index())
        }) {
            return Err(Wrong::Root(chain));
        }
        let (touched, failed) = (Mutex::new(Vec::new()), Mutex::new(Vec::new()));
        export.verify_chains(|witnessed: &Witnessed| {
            let chain = witnessed.block.chain;
            let ends = |key| witnessed.ends_of(key).expect("the block lists it");
            let note = |_, entry: &Entry, _: &Machine, access: &Access| {
                if entry.is_failed_entry() {
                    let signer = &access.touches[0];
                    let at_start = witnessed.ends_of(&signer.key).expect("it was read")[0].as_account();
                    let at_turn = signer.before.as_account();
                    failed.lock().push(FailedEntry { hash: entry.context.hash, at_start, at_turn });
                }
            };
            let links = replay_chain_observed(params, header, witnessed, Recovery::Lanes, Some(&note))?;
            let keys = witnessed.block.accesses.keys(Shard { chain, bits: 0, index: 0 });
            for key in keys.iter().filter(|key| watched(chain, key)) {
                let [before, after] = ends(key).map(Value::clone);
                touched.lock().push(Touched { chain, key: *key, before, after });
            }
            Ok(links)
        })?;
        Ok(Verified {
            tip: Self::claimed_by(export),
            touched: touched.into_inner(),
            failed: failed.into_inner(),
        })
    }

    pub fn to_bytes(&self, params: &Params) -> Vec<u8> {
        envelope::wrap(&(RecordHeader::genesis(params).hash(), self))
    }

    pub fn from_bytes(bytes: &[u8], params: &Params) -> crate::Result<Self> {
        match envelope::unwrap::<(RecordHash, Self)>(bytes) {
            Some(Ok((network, tip))) if network == RecordHeader::genesis(params).hash() => Ok(tip),
            Some(Err(cause)) => Err(Error::Format("the saved progress".into(), cause)),
            _ => Err(Error::Progress),
        }
    }
}
