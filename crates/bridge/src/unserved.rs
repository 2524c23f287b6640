//! The relayer sends each exit from when it is posted, again and again, until it has run or a checkpoint serves it.

use crate::{Deployment, Result, abi::Portal, exit};
use alloy_eips::BlockNumberOrTag::Latest;
use alloy_primitives::{B256, TxHash};
use flotilla_protocol::Transaction;
use serde_json::json;

#[derive(Default)]
pub(crate) struct Unserved {
    /// Ethereum's block when it last looked.
    block: B256,
    served: u64,
    /// How many messages it has read, and the queue's hash after them.
    read: (u64, B256),
    exits: Vec<(u64, Transaction)>,
}

impl Unserved {
    pub fn send_all(&mut self, deployment: &Deployment) -> Result<()> {
        // Those that it knows need no Ethereum node.
        let updated = self.update(deployment);
        for (_, exit) in &self.exits {
            let chain = deployment.chain(exit.home);
            let send = || chain.request::<TxHash>("eth_sendRawTransaction", json!([exit.raw]));
            let signer = chain.account(exit.signer, Latest);
            if let Err(error) = signer.and_then(|it| exit::can_run(exit, it).then(send).transpose()) {
                tracing::warn!(%error, transaction = %exit.hash, "cannot send an exit");
            }
        }
        updated
    }

    fn update(&mut self, deployment: &Deployment) -> Result<()> {
        let head = deployment.ethereum.head()?;
        if head.hash == self.block {
            return Ok(());
        }
        let served = deployment.last_checkpoint_at(head)?.served;
        let count = deployment.portal_at(head, Portal::queueLengthCall {})?;
        // A checkpoint may have been dropped, or Ethereum may have had a reorg.
        if served < self.served
            || count < self.read.0
            || deployment.queue_hash(head, self.read.0)? != self.read.1
        {
            *self = Self::default();
        }
        self.served = served;
        self.exits.retain(|(index, _)| *index >= served);
        let (new, hash) = (served.max(self.read.0)..count, deployment.queue_hash(head, count)?);
        if !new.is_empty() {
            self.exits.extend(deployment.exits(&deployment.params()?, new)?);
        }
        (self.block, self.read) = (head.hash, (count, hash));
        Ok(())
    }
}
