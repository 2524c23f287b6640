//! How a gateway that only sends follows the log. An event takes it so little work that one task does all.

use super::{ABANDONED_FRAMES_AHEAD, Events, abandoned_frame, frames_owed};
use crate::{
    Error,
    ledger::{Inherited, competing},
    mirror::Mirror,
    send::Sender,
};
use flotilla_log::Reached;
use flotilla_protocol::{Event, Extract, Origins, Redo};
use futures::{StreamExt, stream};
use std::sync::Arc;

pub async fn apply_all(mut events: Events, mirror: Arc<Mirror>, sender: Arc<Sender>) -> Result<(), Error> {
    let (mut of_next, mut reached) = (None::<Arc<Origins>>, Reached::default());
    while let Some((index, event)) = events.next().await {
        reached.pass(index, &event);
        let origins = of_next.take();
        match event {
            Event::Origins(origins) => of_next = Some(origins),
            Event::Extract(extract) => {
                let (slot, executed) = (extract.header.position.slot, extract.executed.clone());
                let receipts = mirror
                    .pass(Arc::unwrap_or_clone(extract))
                    .map_err(|cause| Error::Frame { slot, cause })?;
                sender.give(receipts.into_iter().map(Into::into).collect(), &origins.unwrap_or_default());
                sender.note_passed(executed);
            }
            event => {
                event.check_rules()?;
                match &event {
                    Event::Reorg(reorg) => note_competing(&reorg.redo, &sender),
                    Event::CaughtUp { redo: Some(redo), redo_cursor, .. } => {
                        note_competing(redo, &sender);
                        note_revoked(redo, *redo_cursor, &mirror, &sender).await;
                        mirror.inherit(Inherited::default(), redo.clone(), *redo_cursor);
                    }
                    _ => {}
                }
                mirror.observe(&event);
                sender.observe(&event);
            }
        }
        mirror.reached(reached);
    }
    Ok(())
}

fn note_competing(redo: &Redo, sender: &Sender) {
    competing(redo).for_each(|(hash, _)| sender.note_competing(&hash));
}

/// For a redo that began before the gateway followed the log.
async fn note_revoked(redo: &Redo, cursor: u64, mirror: &Mirror, sender: &Sender) {
    let note = |hash| async move {
        if let Some(frame) = abandoned_frame(mirror.log(), hash).await {
            sender.note_passed(
                Extract::cut(&frame, &Origins::default(), &[sender.session()]).remove(0).executed,
            );
        }
    };
    stream::iter(frames_owed(redo, cursor)).for_each_concurrent(ABANDONED_FRAMES_AHEAD, note).await;
}
