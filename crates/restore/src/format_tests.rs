//! What a restore leaves in the archive is positional, and outlives its release. Any change needs a new version.

use crate::{plan::Plan, remains::Remains, round::Inventory};
use flotilla_log::ledger::Ledger;
use flotilla_protocol::codec::{self, DecodeError};
use serde::{Serialize, de::DeserializeOwned};

fn pinned<T: Serialize + DeserializeOwned>(stored: &[u8]) -> T {
    let value = codec::decode(stored).unwrap();
    assert!(codec::encode(&value) == stored, "release 0.4.0 would misread it");
    assert_eq!(codec::decode::<T>(&[&[2], &stored[1..]].concat()).err(), Some(DecodeError::Version(2)));
    value
}

#[test]
fn plans_inventories_and_pieces_have_the_bytes_of_release_0_4_0() {
    let plan: Plan = pinned(include_bytes!("stored_by_0.4.0/plan"));
    let history = Ledger::decode(plan.ledger().unwrap()).unwrap().history();
    assert_eq!((plan.mark.base.unwrap().slot, plan.mark.from, plan.newest_archived), (4, 9, 4));
    assert_eq!((plan.mark.history, &*history.id.to_string()), (Some(history), "f2d60cfb94c9dbe5"));

    let voter: Inventory = pinned(include_bytes!("stored_by_0.4.0/voter"));
    assert_eq!(voter.holdings.log.unwrap().voters, ["log-0", "log-1", "log-2"]);
    assert_eq!(Ledger::decode(&voter.ledger.unwrap()).unwrap().sealed_slot(), 8);

    let Inventory { holdings, .. } = pinned(include_bytes!("stored_by_0.4.0/chain-node"));
    assert_eq!((holdings.sealed, holdings.is_labelled, holdings.is_damaged), ((0, 8), true, false));
    assert_eq!(pinned::<Remains>(include_bytes!("stored_by_0.4.0/piece")).headers.len(), 1);
}
