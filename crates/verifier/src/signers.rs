//! Who signed each transaction, for a fraction of what libsecp256k1 takes to recover every signature.
//!
//! An entry names its signer. That address's public key is known from an earlier transaction, or is proposed by the
//! recovery in lanes that gateways use. Either way it proves nothing yet: the transaction is replayed on the entry's
//! word and leaves a [`Claim`]. Thousands of claims are then checked as one [`batch`], in which arkworks decides.
//! An address is the hash of its key, so nothing that is remembered here can be stale or depend on a branch.

use crate::{Fault, Invalid};
use alloy_primitives::{Address, Bytes, TxHash};
use flotilla_protocol::{
    Chain, ChainIds, EntryKind, KeccakBatch, Part, PublicKey, Refusal, Transaction, TxContext, recover_key,
};
use flotilla_signatures::{Signed, addresses, batch, propose_keys, scalar, signatures};
use quick_cache::sync::Cache;
use rayon::prelude::*;

/// What remembering one key takes, with the cache's own records.
const KEY_BYTES: usize = 160;
/// How many transactions one thread decodes together: enough to fill the lanes with unknown senders.
const CHUNK: usize = 256;
/// A larger batch costs hardly less for each signature, and would keep other threads idle.
pub(crate) const MOST_IN_BATCH: usize = 8_192;
/// Fewer are quicker to recover.
const LEAST_IN_BATCH: usize = 128;

pub struct Signers {
    keys: Cache<Address, PublicKey>,
}

/// That a transaction's signature gives the key which it was taken to.
pub struct Claim {
    home: Chain,
    transaction: TxHash,
    claim: batch::Claim,
}

/// A transaction's signed bytes, and what its entry says of them.
type Home<'a> = (&'a Bytes, &'a TxContext);

/// Checks the hash and the signer of each transaction that is at home in these parts, provided that the returned
/// claims hold. Without `known` signers, libsecp256k1 recovers every one, and there are no claims.
pub(crate) fn check_signers(
    parts: &[Part],
    known: Option<&Signers>,
    ids: ChainIds,
) -> Result<Vec<Claim>, Fault> {
    let entries = parts.iter().flat_map(|part| &part.entries);
    let homes = Vec::from_iter(entries.filter_map(|entry| match &entry.kind {
        EntryKind::Home { raw, .. } => Some((raw, &entry.context)),
        EntryKind::Guest => None,
    }));
    let check = |homes: &[Home]| match known {
        Some(signers) => signers.claims(homes, ids),
        None => homes.iter().try_for_each(|home| recover(home, ids)).map(|()| Vec::new()),
    };
    // Collected in order, so that the fault is always the same.
    let chunks: Vec<_> = homes.par_chunks(CHUNK).map(check).collect();
    chunks.into_iter().try_fold(Vec::with_capacity(known.map_or(0, |_| homes.len())), |mut all, claims| {
        all.append(&mut claims?);
        Ok(all)
    })
}

fn recover(&(raw, context): &Home, ids: ChainIds) -> Result<(), Fault> {
    let signed =
        Transaction::recover(raw.clone(), ids).map_err(|refusal| Fault::Refused(context.hash, refusal))?;
    check_hash(context, signed.hash)?;
    check_signer(context, signed.signer)
}

fn check_hash(context: &TxContext, hash: TxHash) -> Result<(), Fault> {
    (hash == context.hash)
        .then_some(())
        .ok_or_else(|| Fault::Diverged(context.hash, "its hash is misstated".into()))
}

fn check_signer(context: &TxContext, signer: Address) -> Result<(), Fault> {
    let other = || Fault::Diverged(context.hash, "another account signed it".into());
    (signer == context.signer).then_some(()).ok_or_else(other)
}

/// Takes the entry's word for the hash and the signer.
pub(crate) fn decode_trusting((raw, context): Home, ids: ChainIds) -> Result<Transaction, Fault> {
    Transaction::with_signer_and_hash(raw.clone(), context.signer, context.hash, ids)
        .map_err(|refusal| Fault::Refused(context.hash, refusal))
}

impl Signers {
    pub fn new(budget_bytes: usize) -> Self {
        Self { keys: Cache::new(budget_bytes / KEY_BYTES) }
    }

    fn claims(&self, homes: &[Home], ids: ChainIds) -> Result<Vec<Claim>, Fault> {
        let transactions =
            homes.iter().map(|home| decode_trusting(*home, ids)).collect::<Result<Vec<_>, _>>()?;
        let mut raws = KeccakBatch::default();
        homes.iter().for_each(|(raw, _)| raws.push(raw));
        homes.iter().zip(raws.finish()).try_for_each(|((_, context), hash)| check_hash(context, hash))?;

        let (mut claims, mut strangers) = (Vec::with_capacity(homes.len()), Vec::new());
        let mut claim = |context: &TxContext, signed, key| {
            claims.push(Claim {
                home: context.home,
                transaction: context.hash,
                claim: batch::Claim { signed, key },
            });
        };
        for (&(_, context), signed) in homes.iter().zip(signatures(&transactions)) {
            match self.keys.get(&context.signer) {
                Some(key) => claim(context, signed, key),
                None => strangers.push((context, signed)),
            }
        }
        let signed: Vec<Signed> = strangers.iter().map(|(_, signed)| *signed).collect();
        let proposed = Vec::from_iter(propose_keys(&signed).into_iter().map(|key| key.map(scalar::to_bytes)));
        for ((context, signed), (key, address)) in
            strangers.into_iter().zip(proposed.iter().zip(addresses(&proposed)))
        {
            let key = match key.filter(|_| address == Some(context.signer)) {
                Some(key) => {
                    claim(context, signed, key);
                    key
                }
                None => recover_named(context, signed)?,
            };
            self.keys.insert(context.signer, key);
        }
        Ok(claims)
    }
}

/// By libsecp256k1, since only that may find a signer false.
fn recover_named(context: &TxContext, (signature, hash): Signed) -> Result<PublicKey, Fault> {
    let key = recover_key(&signature, hash).ok_or(Fault::Refused(context.hash, Refusal::InvalidSender))?;
    check_signer(context, Address::from_raw_public_key(&key)).map(|()| key)
}

/// Finds a false claim. A batch can only accept: each signature of one that fails is recovered.
pub fn check_claims(claims: &[Claim]) -> Result<(), Invalid> {
    metrics::counter!("flotilla_verifier_batched_signatures_total").increment(claims.len() as u64);
    // A batch pays for each key once, so a sender's claims go together.
    let mut claims = Vec::from_iter(claims);
    claims.sort_by_cached_key(|Claim { claim, .. }| [claim.key[0], claim.key[1]]);
    let even_size = claims.len().div_ceil(claims.len().div_ceil(MOST_IN_BATCH).max(1));
    let false_claim = claims.par_chunks(even_size.max(1)).find_map_first(|claims| {
        if claims.len() >= LEAST_IN_BATCH && batch::all_hold(claims.iter().map(|claim| &claim.claim)) {
            return None;
        }
        claims.iter().find(|claim| !claim.claim.holds())
    });
    false_claim
        .map_or(Ok(()), |claim| Err(Fault::Refused(claim.transaction, Refusal::InvalidSender).on(claim.home)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use flotilla_load::{Population, Traffic, Workload};
    use flotilla_protocol::ChainSet;

    fn transactions(count: usize) -> Vec<(Bytes, TxContext)> {
        let text = format!(
            "name = 'few'\nseed = 3\nchains = 2\nusers = 9\n\
             [[phase]]\nseconds = 2\nrate = {count}\nmix = [{{ kind = 'transfer', share = 1.0 }}]"
        );
        let workload = Workload::parse(&text).unwrap();
        let population = Population::of(&workload, false);
        let traffic = Traffic::new(workload, population).unwrap().lane(0, 1);
        let entry = |Transaction { raw, hash, signer, home, .. }| {
            (
                raw,
                TxContext { hash, signer, home, declared: ChainSet::only(home), gas_price: 0, success: true },
            )
        };
        traffic
            .take(count)
            .map(|generated| entry(Transaction::recover(generated.signed.raw, ChainIds::TEST).unwrap()))
            .collect()
    }

    fn claims(signers: &Signers, all: &[(Bytes, TxContext)]) -> Result<Vec<Claim>, Fault> {
        signers.claims(&Vec::from_iter(all.iter().map(|(raw, context)| (raw, context))), ChainIds::TEST)
    }

    #[test]
    fn a_transaction_that_names_another_known_signer_is_found_out() {
        for count in [LEAST_IN_BATCH / 2, LEAST_IN_BATCH * 2] {
            let (signers, mut all) = (Signers::new(1 << 20), transactions(count));
            assert_eq!(check_claims(&claims(&signers, &all).unwrap()), Ok(()));
            let again = claims(&signers, &all).unwrap();
            assert_eq!((again.len(), check_claims(&again)), (count, Ok(())));

            let victim = all[0].1.signer;
            let (_, forged) = all.iter_mut().find(|(_, other)| other.signer != victim).unwrap();
            forged.signer = victim;
            let refused = Fault::Refused(forged.hash, Refusal::InvalidSender).on(forged.home);
            assert_eq!(check_claims(&claims(&signers, &all).unwrap()), Err(refused));
        }
    }

    #[test]
    fn a_false_name_teaches_no_key() {
        let (signers, mut all) = (Signers::new(1 << 20), transactions(9));
        all[0].1.signer = [7; 20].into();
        for _ in 0..2 {
            assert!(matches!(claims(&signers, &all), Err(Fault::Diverged(hash, _)) if hash == all[0].1.hash));
        }
    }

    #[test]
    fn every_key_from_the_lanes_is_left_to_be_checked() {
        let all = transactions(9);
        let decoded = Vec::from_iter(
            all.iter().map(|(raw, context)| decode_trusting((raw, context), ChainIds::TEST).unwrap()),
        );
        let proposed = propose_keys(&signatures(&decoded)).into_iter().flatten().count();
        assert_eq!(claims(&Signers::new(1 << 20), &all).unwrap().len(), proposed);
    }

    #[test]
    fn a_misstated_hash_is_found_with_and_without_lanes() {
        let mut all = transactions(9);
        all[4].1.hash[0] ^= 1;
        let misstated = Some(Fault::Diverged(all[4].1.hash, "its hash is misstated".into()));
        assert_eq!(claims(&Signers::new(1 << 20), &all).err(), misstated);
        assert_eq!(recover(&(&all[4].0, &all[4].1), ChainIds::TEST).err(), misstated);
    }
}
