//! Checks that each transaction is signed by the account, and has the hash, that its entry names.

use crate::Fault;
use flotilla_protocol::{ChainIds, Entry, EntryKind, KeccakBatch, Refusal, Transaction, recover_signer};
use flotilla_signatures::{addresses, propose_keys, scalar, signatures};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recovery {
    /// Several signatures at once. These can only accept: libsecp256k1 decides on any that they do not.
    Lanes,
    /// By libsecp256k1 alone, which shares no code with a gateway's recovery.
    Reference,
}

/// The transactions of the entries that are at home, in order. Their hashes may go unchecked only if decoding worked them out.
pub(crate) fn transactions<'a>(
    entries: impl Iterator<Item = &'a Entry>,
    (recovery, checks_hashes): (Recovery, bool),
    ids: ChainIds,
) -> Result<Vec<Transaction>, Fault> {
    let (mut transactions, mut raws) = (Vec::new(), KeccakBatch::default());
    for Entry { kind, context, .. } in entries {
        let EntryKind::Home { raw, .. } = kind else { continue };
        let decoded = Transaction::with_signer_and_hash(raw.clone(), context.signer, context.hash, ids);
        transactions.push(decoded.map_err(|refusal| Fault::Refused(context.hash, refusal))?);
        if checks_hashes {
            raws.push(raw);
        }
    }
    let signed = signatures(&transactions);
    let keys = match recovery {
        Recovery::Lanes => propose_keys(&signed).into_iter().map(|key| key.map(scalar::to_bytes)).collect(),
        Recovery::Reference => vec![None; signed.len()],
    };
    let mut true_hashes = raws.finish().into_iter();
    for (&Transaction { hash, signer, .. }, (proposed, (signature, signed))) in
        transactions.iter().zip(addresses(&keys).into_iter().zip(signed))
    {
        if checks_hashes && true_hashes.next() != Some(hash) {
            return Err(Fault::Diverged(hash, "its hash is misstated".into()));
        }
        if proposed != Some(signer) && recover_signer(&signature, signed) != Some(signer) {
            return Err(Fault::Refused(hash, Refusal::InvalidSender));
        }
    }
    Ok(transactions)
}
