//! Makes a store's exports those of the log's history, before a publisher adds any.
//!
//! The invariant is that no export of the log's history is above one of another. So the search goes down from the newest
//! and ends at the first true one, and it may stop or fail anywhere. It removes only what it has read whole.

use crate::{Error, Result};
use flotilla_archive::ArchiveError;
use flotilla_protocol::Slot;
use std::collections::BTreeSet;

/// More in a row that cannot be read are taken for an outage of the store.
const MOST_DOUBTED: usize = 3;

/// The store and the log.
pub(crate) trait Shelf {
    type Export;

    fn number(&self, slot: Slot) -> u64;
    async fn read(&self, slot: Slot) -> Result<Option<Self::Export>>;
    async fn is_own(&self, export: &Self::Export) -> Result<bool>;
    async fn set_aside(&self, export: Self::Export) -> Result<()>;
    /// Overwrites it with the log's own, if that can be had.
    async fn replace(&self, slot: Slot) -> Result<()>;
}

/// `may_give_up` if the log may have gone back, and the store is known to be this network's.
pub(crate) async fn settle(shelf: &impl Shelf, stored: BTreeSet<Slot>, may_give_up: bool) -> Result<()> {
    let mut doubted = Vec::new();
    for slot in stored.into_iter().rev() {
        match shelf.read(slot).await {
            Ok(None) => {}
            Ok(Some(export)) if shelf.is_own(&export).await? => break,
            Ok(Some(export)) if may_give_up => shelf.set_aside(export).await?,
            Ok(Some(_)) => return Err(Error::Foreign(shelf.number(slot))),
            Err(Error::Damaged(_) | Error::Store(ArchiveError::BadSector(_)))
                if doubted.len() < MOST_DOUBTED =>
            {
                doubted.push(slot);
            }
            Err(error) => return Err(error),
        }
    }
    for slot in doubted.into_iter().rev() {
        let doubtful = |cause| Error::Doubtful { slot: shelf.number(slot), cause: Box::new(cause) };
        shelf.replace(slot).await.map_err(doubtful)?;
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use futures::FutureExt;
    use std::cell::{Cell, RefCell};

    const SLOTS: usize = MOST_DOUBTED + 2;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Held {
        Nothing,
        Own,
        Other,
    }

    /// Each of the masks has a bit for a slot.
    #[derive(Debug)]
    struct Model {
        held: RefCell<[Held; SLOTS]>,
        unreadable: u32,
        replaceable: u32,
        may_give_up: bool,
        set_aside: Cell<u32>,
    }

    impl Model {
        fn is_layered(&self) -> bool {
            self.held.borrow().iter().skip_while(|held| **held != Held::Other).all(|held| *held != Held::Own)
        }

        /// A publisher may stop after any change.
        fn change(&self, slot: Slot, held: Held) {
            self.held.borrow_mut()[slot as usize] = held;
            assert!(self.is_layered(), "{self:?}");
        }
    }

    impl Shelf for Model {
        type Export = (Slot, Held);

        fn number(&self, slot: Slot) -> u64 {
            slot
        }

        async fn read(&self, slot: Slot) -> Result<Option<Self::Export>> {
            match (self.unreadable >> slot & 1, slot % 2) {
                (0, _) => Ok(Some((slot, self.held.borrow()[slot as usize]))),
                (_, 0) => Err(Error::Damaged(String::new())),
                _ => Err(ArchiveError::BadSector(String::new()).into()),
            }
        }

        async fn is_own(&self, (_, held): &Self::Export) -> Result<bool> {
            Ok(*held == Held::Own)
        }

        async fn set_aside(&self, (slot, _): Self::Export) -> Result<()> {
            self.set_aside.set(self.set_aside.get() | 1 << slot);
            self.change(slot, Held::Nothing);
            Ok(())
        }

        async fn replace(&self, slot: Slot) -> Result<()> {
            if self.replaceable >> slot & 1 == 0 {
                return Err(Error::NotFinal(slot));
            }
            self.change(slot, Held::Own);
            Ok(())
        }
    }

    fn check(model: &Model) {
        let before = *model.held.borrow();
        let stored = (0..SLOTS as Slot).filter(|slot| before[*slot as usize] != Held::Nothing).collect();
        let outcome = settle(model, stored, model.may_give_up).now_or_never().unwrap();
        let after = *model.held.borrow();
        for slot in 0..SLOTS {
            let is_set_aside = model.set_aside.get() >> slot & 1 == 1;
            let is_known_other = before[slot] == Held::Other && model.unreadable >> slot & 1 == 0;
            assert!(!is_set_aside || is_known_other && model.may_give_up, "{before:?} became {model:?}");
            assert!(before[slot] != Held::Own || after[slot] == Held::Own, "{before:?} became {model:?}");
        }
        assert!(outcome.is_err() || !after.contains(&Held::Other), "{before:?} became {model:?}");
        let can_mend = model.unreadable.count_ones() as usize <= MOST_DOUBTED
            && model.unreadable & !model.replaceable == 0;
        let is_foreign = !model.may_give_up && before.contains(&Held::Other);
        assert!(outcome.is_ok() || !can_mend || is_foreign, "{before:?} became {model:?}");
    }

    #[test]
    fn no_failure_costs_a_true_export_or_leaves_a_false_one_hidden() {
        let masks = || 0..1 << SLOTS;
        for number in 0..3usize.pow(SLOTS as u32) {
            let kind = |slot| [Held::Nothing, Held::Own, Held::Other][number / 3usize.pow(slot as u32) % 3];
            for (unreadable, replaceable) in masks().flat_map(|one| masks().map(move |other| (one, other))) {
                for may_give_up in [false, true] {
                    let held = RefCell::new(std::array::from_fn(kind));
                    let model = Model { held, unreadable, replaceable, may_give_up, set_aside: Cell::new(0) };
                    if model.is_layered() {
                        check(&model);
                    }
                }
            }
        }
    }
}
