//! The notices that take a new follower from the newest final slot to the present.

use super::{LogClient, LogError};
use crate::{
    ledger::Notice,
    messages::{Cursor, Pages, Subscribe},
};
use flotilla_protocol::Event;
use std::time::Duration;

/// A page has about 10 MB.
const PAGE_TIMEOUT: Duration = Duration::from_secs(30);

impl LogClient {
    /// Also gives where they lead.
    pub(super) async fn replay(&self, with_frames: bool) -> Result<(Vec<Notice>, Cursor), LogError> {
        let request = Subscribe { with_frames };
        match self.0.leader.call(&request, Duration::ZERO).await? {
            (notices, _) if notices.is_empty() => self.pages(with_frames).await.ok_or(LogError::Unavailable),
            whole => Ok(whole),
        }
    }

    async fn pages(&self, with_frames: bool) -> Option<(Vec<Notice>, Cursor)> {
        let (leader, mut notices) = (self.0.leader.last_known(), Vec::new());
        let mut pages = leader.subscribe(&Pages { with_frames }, PAGE_TIMEOUT).await.ok()?;
        loop {
            let (page, reached) = pages.next(PAGE_TIMEOUT).await.ok()??.ok()?;
            notices.extend(page);
            if let Some(Notice::Other(Event::CaughtUp { .. })) = notices.last() {
                return Some((notices, reached));
            }
        }
    }
}
