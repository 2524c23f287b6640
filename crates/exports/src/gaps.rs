//! The order in which a publisher fills gaps. There is no I/O here.

use crate::Result;
use flotilla_protocol::Slot;

/// Oldest first. A gap that cannot be rebuilt holds up no later one, and its error comes at the end.
///
/// `store` takes witnesses from chain nodes, and gives the first slot whose are lost. `rebuild` stores at least its first.
pub(crate) async fn fill(
    missing: impl AsyncFn() -> Result<Vec<Slot>>,
    store: impl AsyncFn(Vec<Slot>) -> Result<Option<Slot>>,
    rebuild: impl AsyncFn(Vec<Slot>) -> Result<()>,
) -> Result<()> {
    let (mut from, mut outcome) = (0, Ok(()));
    loop {
        let mut slots = missing().await?;
        slots.retain(|slot| *slot >= from);
        let Some(lost) = store(slots.clone()).await? else { return outcome };
        slots.retain(|slot| *slot >= lost);
        let after_gap = lost + (lost..).zip(&slots).take_while(|(next, slot)| next == *slot).count() as u64;
        if let Err(error) = rebuild(slots).await {
            (from, outcome) = (after_gap, outcome.and(Err(error)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Error;
    use futures::FutureExt;
    use std::cell::RefCell;

    #[test]
    fn a_gap_that_cannot_be_rebuilt_holds_up_no_later_one() {
        // The archive begins at 10, and chain nodes' witnesses at 20.
        let missing = RefCell::new(vec![3, 4, 7, 12, 13, 15, 21]);
        let store = async |slots: Vec<Slot>| {
            let lost = slots.first().copied().filter(|slot| *slot < 20);
            missing.borrow_mut().retain(|slot| lost.is_some() || !slots.contains(slot));
            Ok(lost)
        };
        let rebuild = async |slots: Vec<Slot>| {
            missing.borrow_mut().retain(|slot| *slot != slots[0] || *slot < 10);
            if slots[0] < 10 { Err(Error::NotArchived(slots[0])) } else { Ok(()) }
        };
        let outcome = fill(async || Ok(missing.borrow().clone()), store, rebuild).now_or_never();
        assert!(matches!(outcome, Some(Err(Error::NotArchived(3)))));
        assert_eq!(missing.into_inner(), [3, 4, 7]);
    }
}
