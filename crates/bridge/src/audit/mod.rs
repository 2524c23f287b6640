//! An attester's history from exports, with none of the network's state.
//!
//! It watches a few keys: the bridge's storage, and the accounts that have signed exits. The first slot that touches one
//! shows what it has held since its watch began. If none does, a [proof](proofs) from anyone shows the same.

mod custody;
mod notes;
mod proofs;

pub use custody::Custody;

use crate::{
    BRIDGE, Deployment, Error, HOME, Result,
    contract::Contract,
    deployment::connect,
    exit,
    history::{Failure, History, Sealed},
    watch::repeat,
};
use alloy_eips::BlockNumberOrTag::Finalized;
use alloy_primitives::{Address, Bytes};
use flotilla_exports::{Feed, Published, Tip, Touched, Verified};
use flotilla_protocol::{
    Account, Chain, Key, Params, RecordHash, Slot, Transaction, Value, genesis::Genesis,
};
use notes::{Notes, Standing, Watched};
use parking_lot::Mutex;
use proofs::{Held, Proofs};
use std::{collections::BTreeSet, convert::Infallible, path::Path, sync::Arc, thread, time::Duration};

/// A wrong export stays until someone replaces it.
const WRONG_PAUSE: Duration = Duration::from_secs(3);

/// Its slots count from 0, apart from those of [`History`].
pub struct Audit {
    notes: Notes,
    params: Params,
    contract: Contract,
    witnesses: Witnesses,
    custody: Custody,
    first: Slot,
    tip: Mutex<Tip>,
    watches: Mutex<Watches>,
    standing: Mutex<Standing>,
    proofs: Mutex<Proofs>,
}

/// Whose word shows that a record is final. A bucket's does not, since whoever can write to it can make a valid fork.
pub struct Witnesses {
    /// It also gives proofs, which need no trust.
    pub gateway: String,
    /// Its signature counts while the gateway is silent.
    pub publisher: Option<Address>,
}

struct Watches {
    accounts: Arc<Watched>,
    /// The newest slot whose verification has begun. A new watch can begin only at its end.
    begun: Slot,
}

fn is_bridges(chain: Chain, key: &Key) -> bool {
    matches!((chain, key), (HOME, Key::Storage(BRIDGE, _)))
}

impl Deployment {
    /// What the portal's last payable checkpoint says of its slot. An attester that starts there trusts it.
    pub fn checkpointed_tip(&self, params: &Params, feed: &mut Feed) -> Result<Tip> {
        let (_, posted) = self.payable_checkpoint(self.ethereum.present()?)?;
        let (number, hash) = posted.record().ok_or(Error::NoStart("the portal has no payable checkpoint"))?;
        if posted.served < posted.delivered {
            return Err(Error::NoStart("it owes an exit, whose failed entry this attester would not see"));
        }
        let tip = Tip::claimed_by(&feed.wait_for(params.first_block.nearest_slot(number))?.export);
        let is_posted = tip.header.hash() == hash && tip.state_roots() == posted.state_roots;
        is_posted.then_some(tip).ok_or(Error::NoStart("the export of its slot differs from it"))
    }
}

impl Audit {
    /// `start` is asked for only if the store is new.
    pub fn open<E: From<Error>>(
        dir: &Path,
        genesis: &Genesis,
        params: Params,
        witnesses: Witnesses,
        custody: Custody,
        start: impl FnOnce() -> Result<Tip, E>,
    ) -> Result<Self, E> {
        let (notes, contract) = (Notes::open(dir, params.clone())?, Contract::of(genesis, &params));
        let (first, tip) = match notes.ends()? {
            Some(ends) => ends,
            None => {
                let (tip, mut batch) = (start()?, notes.batch());
                batch.reach(tip.slot(), &tip);
                batch.checked(&custody.first_check(tip.slot()));
                for (&place, &word) in contract.account.storage.iter().filter(|_| tip.slot() == 0) {
                    batch.value(HOME, &Key::Storage(BRIDGE, place), 0, &Value::word(word));
                }
                batch.commit().map(|()| (tip.slot(), tip))?
            }
        };
        let standing = Mutex::new(notes.standing()?);
        let watches = Mutex::new(Watches { accounts: notes.watched()?.into(), begun: tip.slot() });
        let tip = Mutex::new(tip);
        Ok(Self {
            notes,
            params,
            contract,
            witnesses,
            custody,
            first,
            tip,
            watches,
            standing,
            proofs: Mutex::default(),
        })
    }

    /// Blocks until the store fails, or an export that it needs is gone for good.
    pub fn follow(self: Arc<Self>, mut feed: Feed) -> Result<Infallible> {
        let audit = self.clone();
        thread::spawn(move || repeat("compare the exports with the gateway", || audit.compare()));
        let audit = self.clone();
        let check = move || {
            let tip = audit.tip.lock().clone();
            audit.custody.check_if_due(&audit.notes, &tip)
        };
        thread::spawn(move || repeat("make the state from the archive", check));
        let audit = self.clone();
        thread::spawn(move || repeat("prove a key from the archive", || audit.prove_from_archive()));
        loop {
            let slot = self.tip.lock().slot() + 1;
            match self.add(&feed.wait_for(slot)?) {
                // It stays up, to veto what others may sign.
                Err(error @ Error::WrongExport(..)) => {
                    tracing::error!(%error, "cannot go on");
                    thread::sleep(WRONG_PAUSE);
                }
                added => added?,
            }
        }
    }

    fn add(&self, Published { export, publisher }: &Published) -> Result<()> {
        let before = self.tip.lock().clone();
        let (slot, mut batch) = (before.slot() + 1, self.notes.batch());
        let watched = {
            let mut watches = self.watches.lock();
            watches.begun = slot;
            watches.accounts.clone()
        };
        let is_watched = |chain, key: &Key| self.since(&watched, chain, *key).is_some();
        let wrong = |wrong| Error::WrongExport(self.number(slot), Box::new(wrong));
        let Verified { tip, touched, failed } = before.verify(export, is_watched).map_err(wrong)?;
        for Touched { chain, key, before, after } in touched {
            let since = self.since(&watched, chain, key).expect("it is watched");
            match self.noted(chain, &key, since, slot - 1)? {
                Some(noted) if noted != before => return Err(Error::DamagedNotes),
                Some(_) => {}
                None => batch.value(chain, &key, since, &before),
            }
            if after != before {
                batch.value(chain, &key, slot, &after);
            }
        }
        failed.iter().for_each(|entry| batch.failure(slot, entry));
        if let Some(publisher) = publisher.filter(|it| Some(*it) == self.witnesses.publisher) {
            batch.signed(publisher, slot);
        }
        batch.reach(self.first, &tip);
        batch.commit()?;
        *self.tip.lock() = tip;
        Ok(())
    }

    /// The newest slot that the publisher has signed.
    fn signed(&self) -> Result<Slot> {
        let signed = self.notes.signed()?.filter(|(signer, _)| Some(*signer) == self.witnesses.publisher);
        Ok(signed.map_or(0, |(_, slot)| slot))
    }

    /// A slot is released once the gateway has it as final too. If that fails to answer, the publisher's word stands in.
    fn compare(&self) -> Result<()> {
        let (gateway, tip, before) =
            (connect(&self.witnesses.gateway, HOME), self.tip.lock().slot(), *self.standing.lock());
        let theirs = gateway.slot(Finalized).and_then(|newest| match self.number(tip) {
            own if own < newest.slot.to() => gateway.slot(own.into()),
            _ => Ok(newest),
        });
        let mut after = before;
        match &theirs {
            Ok(theirs) => {
                let slot = self.params.first_block.slot(theirs.slot.to());
                if let Some(slot) = slot.filter(|slot| (self.first..=tip).contains(slot)) {
                    // An older record that is the same does not settle a dispute.
                    let is_same = self.sealed(slot)?.hash == theirs.hash;
                    after.is_disputed = !is_same || before.is_disputed && slot < tip;
                    after.released = before.released.max(if after.is_disputed { 0 } else { slot });
                }
            }
            Err(_) if before.is_disputed => {}
            Err(_) => after.released = before.released.max(self.signed()?.min(tip)),
        }
        if after != before {
            let mut batch = self.notes.batch();
            batch.standing(after);
            batch.commit()?;
            *self.standing.lock() = after;
        }
        if after.is_disputed { Err(Error::Disputed) } else { theirs.map(drop) }
    }

    fn number(&self, slot: Slot) -> Slot {
        self.params.first_block.number(slot)
    }

    fn newest_released(&self) -> Result<Slot> {
        let Standing { released, is_disputed } = *self.standing.lock();
        let limit = self.custody.limit(&self.notes.checked()?);
        if is_disputed { Err(Error::Disputed) } else { Ok(released.clamp(self.first, limit)) }
    }

    /// The slot that has this number, if it may be signed.
    fn released(&self, number: Slot) -> Result<Slot> {
        let released = self.first..=self.newest_released()?;
        self.params
            .first_block
            .slot(number)
            .filter(|slot| released.contains(slot))
            .ok_or(Error::Unreached(number))
    }

    fn sealed(&self, slot: Slot) -> Result<Sealed> {
        self.notes.sealed(slot)?.ok_or(Error::DamagedNotes)
    }

    /// `None` if no slot has touched the key since its watch began, and nothing has proved it.
    fn noted(&self, chain: Chain, key: &Key, since: Slot, slot: Slot) -> Result<Option<Value>> {
        let is_known_whole = self.first == 0 && is_bridges(chain, key);
        Ok(self.notes.value(chain, key, since..=slot)?.or(is_known_whole.then_some(Value::Absent)))
    }

    /// The slot since whose end a key has been watched.
    fn since(&self, watched: &Watched, chain: Chain, key: Key) -> Option<Slot> {
        if is_bridges(chain, &key) { Some(self.first) } else { watched.get(&(chain, key)).copied() }
    }

    /// A watched key at the end of a verified slot.
    fn value(&self, chain: Chain, key: Key, slot: Slot) -> Result<Held> {
        // In this order, a key that has nothing noted has been watched, and not touched, up to this tip.
        let tip = self.tip.lock().clone();
        let since = self.since(&self.watches.lock().accounts, chain, key).filter(|since| *since <= slot);
        let since = since.ok_or(Error::Unwatched(self.number(slot)))?;
        match self.noted(chain, &key, since, slot)? {
            Some(value) => Ok(Held::Proved(value)),
            None => self.prove(chain, key, since, &tip),
        }
    }

    /// Watches these accounts and no others.
    fn watch(&self, keys: &BTreeSet<(Chain, Key)>) -> Result<Arc<Watched>> {
        let (Watches { accounts, begun }, mut batch) = (&mut *self.watches.lock(), self.notes.batch());
        accounts.keys().filter(|key| !keys.contains(key)).for_each(|key| batch.unwatch(*key));
        keys.iter().filter(|key| !accounts.contains_key(key)).for_each(|key| batch.watch(*key, *begun));
        batch.commit()?;
        *accounts = Arc::new(keys.iter().map(|key| (*key, *accounts.get(key).unwrap_or(begun))).collect());
        Ok(accounts.clone())
    }
}

impl History for Audit {
    fn first(&self) -> Slot {
        self.number(self.first)
    }

    fn newest(&self) -> Result<Sealed> {
        self.sealed(self.newest_released()?)
    }

    /// It goes on verifying and releasing slots with no node.
    fn furthest(&self) -> Result<(Slot, RecordHash)> {
        let tip = self.tip.lock().header.clone();
        let unverified = Error::Unverified(self.number(tip.slot()));
        let last = self.custody.horizon.after(tip)?.ok_or(unverified)?;
        Ok((self.number(last.slot()), last.hash()))
    }

    fn slot(&self, number: Slot) -> Result<Sealed> {
        self.sealed(self.released(number)?)
    }

    fn call(&self, input: Bytes, number: Slot) -> Result<Bytes> {
        let slot = self.released(number)?;
        // It goes on with a claim, so that all the proofs that it needs are awaited together.
        let mut awaited = None;
        let output =
            self.contract.call(input, |place| match self.value(HOME, Key::Storage(BRIDGE, place), slot)? {
                Held::Proved(value) => Ok(value.as_word()),
                Held::Claimed(value, until) => {
                    awaited = awaited.max(Some(until));
                    Ok(value.as_word())
                }
            });
        awaited.map_or(output, |until| Err(Error::Unproved(until)))
    }

    fn signer(&self, exit: &Transaction, number: Slot) -> Result<Account> {
        Ok(self.value(exit.home, Key::Account(exit.signer), self.released(number)?)?.proved()?.as_account())
    }

    fn failure(&self, exit: &Transaction, number: Slot) -> Result<Option<Failure>> {
        let slot = self.released(number)?;
        let entry = self.notes.failure(exit.hash)?.filter(|(failed_in, _)| *failed_in <= slot);
        Ok(entry.map(|(_, entry)| Failure {
            signer: entry.at_start,
            was_funded: entry.at_turn.balance >= exit::cost(&exit.envelope),
        }))
    }

    fn needs_notice(&self) -> bool {
        true
    }

    /// Gateways prove only recent slots, and may be gone when a checkpoint is asked for. So it asks for proofs now.
    fn expect(&self, signers: BTreeSet<(Chain, Address)>) -> Result<bool> {
        let keys =
            BTreeSet::from_iter(signers.into_iter().map(|(chain, signer)| (chain, Key::Account(signer))));
        let watched = self.watch(&keys)?;
        let tip = self.tip.lock().slot();
        let mut is_ready = watched.values().all(|since| *since <= tip);
        for (&(chain, key), &since) in watched.iter().filter(|(_, since)| **since <= tip) {
            is_ready &= self.value(chain, key, since)?.proved().is_ok();
        }
        Ok(is_ready)
    }

    fn is_disputed(&self) -> bool {
        self.standing.lock().is_disputed
    }
}
