//! `eth_config`, of EIP-7910.

use super::{Api, Reply};
use crate::render::Json;
use alloy_eips::{eip2124::ForkHash, eip7840::BlobParams};
use alloy_primitives::{Bytes, U64};
use flotilla_protocol::{Chain, HISTORY_ADDRESS, RecordHeader};
use serde_json::json;
use std::collections::BTreeMap;

impl Api {
    /// Every chain has run Osaka since genesis, and takes no blobs. A change of the rules is not one of Ethereum's forks.
    pub(super) fn config(&self, chain: Chain) -> Reply {
        let genesis = RecordHeader::genesis(&self.mirror.params).env.block_hash(chain);
        let current = json!({
            "activationTime": 0,
            "blobSchedule": {"baseFeeUpdateFraction": BlobParams::osaka().update_fraction, "max": 0, "target": 0},
            "chainId": U64::from(chain.id(self.chain_ids())),
            "forkId": Bytes::from(ForkHash::from(genesis).0),
            "precompiles": BTreeMap::from_iter(flotilla_machine::Machine::precompiles()),
            "systemContracts": {"HISTORY_STORAGE_ADDRESS": HISTORY_ADDRESS},
        });
        Ok(Json::of(&json!({"current": current, "next": null, "last": null})))
    }
}
