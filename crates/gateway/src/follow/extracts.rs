//! How a gateway that only sends follows the log. An event takes it so little work that one task does all.

use super::Events;
use crate::{Error, ledger::Inherited, mirror::Mirror, send::Sender};
use flotilla_protocol::{Event, Origins};
use futures::StreamExt;
use std::sync::Arc;

pub async fn apply_all(mut events: Events, mirror: Arc<Mirror>, sender: Arc<Sender>) -> Result<(), Error> {
    let mut of_next = None::<Arc<Origins>>;
    while let Some((index, event)) = events.next().await {
        let origins = of_next.take();
        match event {
            Event::Origins(origins) => of_next = Some(origins),
            Event::Extract(extract) => {
                sender.note_passed(&extract.executed);
                let slot = extract.header.position.slot;
                let receipts = mirror
                    .pass(Arc::unwrap_or_clone(extract))
                    .map_err(|cause| Error::Frame { slot, cause })?;
                sender.give(receipts, &origins.unwrap_or_default());
            }
            event => {
                event.check_rules()?;
                if let Event::CaughtUp { redo: Some(redo), redo_cursor, .. } = &event {
                    mirror.inherit(Inherited::unread(), redo.clone(), *redo_cursor);
                }
                mirror.observe(&event);
                sender.observe(&event);
            }
        }
        mirror.reached(index);
    }
    Ok(())
}
