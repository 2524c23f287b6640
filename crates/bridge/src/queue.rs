//! Reading the portal's queue. The portal stores only its hashes, and nodes may prune the logs that have its messages.

use crate::{
    Deployment, Error, Result, Version,
    abi::{Message, Portal},
    head::Header,
    quorum::ask,
};
use alloy_primitives::{B256, Bytes, Log, U64, U256, keccak256};
use alloy_sol_types::{SolEvent, SolValue};
use serde_json::json;
use std::{collections::HashMap, fs, ops::Range};

/// The portal counts a message's seven days even while Ethereum does not finalize, so a long stall would freeze it. After
/// this long, depth stands in for finality. See journal/bridge-reads-and-sends.md.
pub(crate) const DEEP_S: u64 = 4 * 86_400;
/// An older portal takes no checkpoint once a message has waited for a day, so there it takes this depth, and this long
/// without a checkpoint.
const OLD_DEEP_S: u64 = 12 * 3600;
const OLD_LAST_RESORT_S: u64 = 3 * 86_400;

/// What the queue's hash after a message is the hash of: the hash before it, and the message. So it needs no trust, and
/// no reorg makes it wrong.
type Link = (B256, Message);

impl Deployment {
    /// The end of those among these messages that the bridge may take, and the block that shows them.
    pub(crate) fn settled(&self, indexes: Range<u64>) -> Result<(u64, Header)> {
        let (finalized, head) = self.ethereum.finality()?;
        let age = |time: u64| head.timestamp.to::<u64>().saturating_sub(time);
        let end = indexes.end.min(self.portal_at(head, Portal::queueLengthCall {})?);
        for index in indexes.start..end {
            let queued = self.portal_at(head, Portal::queueCall { index: U256::from(index) })?;
            let is_settled = queued.block <= finalized
                || match self.config.version {
                    Version::V3 => age(queued.time) >= DEEP_S,
                    _ => {
                        age(queued.time) >= OLD_DEEP_S && age(self.last_posted_at(head)?) >= OLD_LAST_RESORT_S
                    }
                };
            if !is_settled {
                return Ok((index, head));
            }
        }
        Ok((end, head))
    }

    /// The queue's hash after so many messages, if the bridge may take them.
    pub(crate) fn settled_queue_hash(&self, count: u64) -> Result<B256> {
        match self.settled(count.saturating_sub(1)..count)? {
            (end, head) if end == count => self.queue_hash(head, count),
            _ => Err(Error::NotFinalized(count)),
        }
    }

    pub(crate) fn queue_hash(&self, at: Header, count: u64) -> Result<B256> {
        self.portal_at(at, Portal::queueHashCall { count: U256::from(count) })
    }

    /// Each is from this program's own folder, Ethereum's logs or an attester, and is checked against the portal.
    pub(crate) fn messages(&self, indexes: Range<u64>) -> Result<Vec<Message>> {
        if indexes.is_empty() {
            return Ok(Vec::new());
        }
        let head = self.ethereum.head()?;
        let mut hash = self.queue_hash(head, indexes.end)?;
        let (mut messages, mut logged) = (Vec::new(), HashMap::new());
        for index in indexes.rev() {
            let link = match logged.remove(&hash).or_else(|| self.kept_link(hash)) {
                Some(link) => link,
                None => (self.logged_links(head, index))
                    .and_then(|links| {
                        logged = links;
                        logged.remove(&hash).ok_or(Error::NoLog(index))
                    })
                    .or_else(|error| self.attesters_link(hash).ok_or(error))?,
            };
            let (before, message) = Link::abi_decode_params(&link).or(Err(Error::NoLog(index)))?;
            messages.push(message);
            hash = before;
        }
        messages.reverse();
        Ok(messages)
    }

    /// All of this message's block, by their hashes. One block is within every provider's limit on ranges.
    fn logged_links(&self, at: Header, index: u64) -> Result<HashMap<B256, Bytes>> {
        let block = U64::from(self.portal_at(at, Portal::queueCall { index: U256::from(index) })?.block);
        let filter = json!({
            "address": self.config.portal, "topics": [Portal::Enqueued::SIGNATURE_HASH],
            "fromBlock": block, "toBlock": block,
        });
        let logs: Vec<Log> = self.ethereum.request("eth_getLogs", json!([filter]))?;
        let events =
            Vec::from_iter(logs.iter().filter_map(|log| Portal::Enqueued::decode_log_data(log).ok()));
        let mut hash =
            self.queue_hash(at, events.first().ok_or(Error::NoLog(index))?.index.saturating_to())?;
        let links = events.into_iter().map(|event| {
            let link = Bytes::from((hash, event.message).abi_encode_params());
            hash = self.keep(&link);
            (hash, link)
        });
        Ok(links.collect())
    }

    fn attesters_link(&self, hash: B256) -> Option<Bytes> {
        let replies = ask::<Option<Bytes>>(&self.config.attesters, &format!("message/{hash}"));
        let link = replies.into_iter().flatten().flatten().find(|link| keccak256(link) == hash)?;
        self.keep(&link);
        Some(link)
    }

    pub(crate) fn kept_link(&self, hash: B256) -> Option<Bytes> {
        let link = fs::read(self.kept.as_ref()?.join(format!("{hash:x}"))).ok()?;
        (keccak256(&link) == hash).then(|| link.into())
    }

    /// Gives its hash. A file that is lost or torn is only fetched again.
    fn keep(&self, link: &[u8]) -> B256 {
        let hash = keccak256(link);
        if let Some(folder) = self.kept.as_ref().filter(|_| self.kept_link(hash).is_none())
            && let Err(error) =
                fs::create_dir_all(folder).and_then(|()| fs::write(folder.join(format!("{hash:x}")), link))
        {
            tracing::warn!(%error, "cannot keep a message");
        }
        hash
    }
}
