//! Checks that each transaction was signed by the account that its record names.
//!
//! Recovering a signer costs half as much again as the rest of the check. A history makes it needless: it
//! says whose key signed the bytes with each hash. So where there is a history, the replay takes the record's
//! word, and only the transactions that no send vouches for are fetched again and recovered.

use crate::{
    Error, Evidence,
    findings::{Tally, report},
    ledger::{FateId, Ledger},
    record::{self, Published},
};
use flotilla_protocol::{ChainIds, Transaction};
use rayon::prelude::*;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Signer {
    Recovered,
    AsPublished,
}

/// Decodes the signed bytes, which must be what the record says that they are.
pub fn decode(published: &Published, signer: Signer, ids: ChainIds) -> Result<Transaction, String> {
    let (listed, raw, ..) = published.at_home();
    let context = &listed.entry.context;
    let signed = match signer {
        Signer::Recovered => Transaction::recover(raw.clone(), ids),
        Signer::AsPublished => Transaction::with_signer(raw.clone(), context.signer, ids),
    };
    let signed = signed.map_err(|refusal| refusal.to_string())?;
    let Transaction { hash, signer, home, .. } = &signed;
    if (hash, signer, home) != (&context.hash, &context.signer, &listed.chain) {
        return Err(format!("{hash} is {signer}'s for chain {home}, not {context:?}"));
    }
    Ok(signed)
}

/// Takes the transactions in ascending order.
pub fn recover(
    evidence: &Evidence<'_>,
    ledger: &Ledger,
    unvouched: &[FateId],
    tally: &Tally,
) -> Result<(), Error> {
    let fates = &ledger.fates;
    for in_slot in unvouched.chunk_by(|one, other| fates[*one].slot == fates[*other].slot) {
        let slot = fates[in_slot[0]].slot;
        let Some(frames) = record::fetch_again(evidence, ledger, slot, tally)? else { continue };
        let start = ledger.slots[slot as usize - 1].end;
        in_slot.par_iter().map(|id| &fates[*id]).for_each(|fate| {
            let frame = frames.get((fate.before - start) as usize);
            let published = frame.and_then(|frame| frame.transactions.get(fate.rank as usize));
            let recovered =
                published.map(|published| decode(published, Signer::Recovered, evidence.params.chain_ids));
            if let Err(cause) = recovered.unwrap_or_else(|| Err("its record no longer has it".into())) {
                report!(tally, InvalidTransaction, "slot {slot}, {}…: {cause}", fate.hash);
            }
        });
    }
    Ok(())
}
