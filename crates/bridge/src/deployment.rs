//! One portal and its network: deploying it, and reading both sides.

use crate::{
    BRIDGE, Config, Error, HOME, Key, Node, Result,
    abi::{Bridge, Checkpoint, Message, Portal, declaration},
    rpc::{Receipt, calling},
};
use alloy_consensus::TxEip1559;
use alloy_eips::BlockNumberOrTag::{self, Finalized, Latest};
use alloy_primitives::{Address, B256, Bytes, Log, TxKind, U64, U256};
use alloy_sol_types::{SolCall, SolConstructor, SolEvent};
use flotilla_protocol::{Chain, Params, RecordHash, Slot};
use serde::Deserialize;
use serde_json::json;
use std::{collections::BTreeMap, ops::Range, path::PathBuf};

/// One request for logs stays within what hosted nodes allow.
const BLOCKS_AT_ONCE: u64 = 500;
const MESSAGES_AT_ONCE: u64 = 500;

/// What a portal is deployed with.
pub struct Terms {
    pub owner: Address,
    pub attesters: [Address; 5],
    pub chains: u8,
    pub delay_s: u64,
    pub daily_cap: u128,
    pub genesis_coin: U256,
}

/// Takes both contracts' creation code. `record` gets the portal's address, and the code that creates its bridge at
/// genesis. Until it has succeeded, another call with the same outbox goes on with the same portal.
pub fn deploy<T, E: From<Error>>(
    ethereum: &Node,
    key: &Key,
    terms: Terms,
    [portal_code, bridge_code]: [Bytes; 2],
    record: impl FnOnce(Address, Bytes) -> Result<T, E>,
) -> Result<T, E> {
    let Terms { owner, attesters, chains, delay_s, daily_cap, genesis_coin } = terms;
    let ethereum_chain_id = ethereum.request("eth_chainId", json!([]))?;
    let arguments =
        Portal::constructorCall { owner, attesters, chains, delay: U256::from(delay_s), daily_cap };
    let input = [&portal_code[..], &arguments.abi_encode()].concat().into();
    let creation = TxEip1559 { to: TxKind::Create, value: genesis_coin, input, ..TxEip1559::default() };
    ethereum.send_then(key, creation, |receipt| {
        let portal = receipt.contract_address.ok_or(Error::Reverted(receipt.transaction_hash))?;
        let arguments = Bridge::constructorCall { ethereum_chain_id, portal, attesters };
        record(portal, [&bridge_code[..], &arguments.abi_encode()].concat().into())
    })
}

pub struct Deployment {
    pub(crate) config: Config,
    pub(crate) ethereum: Node,
    pub(crate) home: Node,
}

fn connect(config: &Config, chain: Chain) -> Node {
    Node::new("Flotilla", format!("{}/chain/{chain}", config.gateway.trim_end_matches('/')))
}

impl Deployment {
    pub fn new(config: Config) -> Self {
        Self {
            ethereum: Node::new("Ethereum", config.ethereum.clone()),
            home: connect(&config, HOME),
            config,
        }
    }

    /// For a user's transactions, which must not be made twice. See [`Node::with_outbox`].
    pub fn with_outbox(self, outbox: PathBuf) -> Self {
        Self { ethereum: self.ethereum.with_outbox(Some(outbox)), ..self }
    }

    /// The hash of the empty queue, which the bridge's storage has at genesis.
    pub fn id(&self) -> Result<B256> {
        self.portal(Portal::idCall {})
    }

    /// How much coin a genesis may have, besides the reserve.
    pub fn genesis_coin(&self) -> Result<U256> {
        self.portal(Portal::genesisCoinCall {})
    }

    pub fn chains(&self) -> Result<u8> {
        self.portal(Portal::chainsCall {})
    }

    pub fn is_attester(&self, signer: Address) -> Result<bool> {
        self.portal(Portal::isAttesterCall { signer })
    }

    /// Fails if Ethereum's node is behind.
    pub fn is_frozen(&self) -> Result<bool> {
        self.ethereum.read(self.config.portal, &Portal::isFrozenCall {}, self.ethereum.present()?)
    }

    /// Fails if Ethereum's node is behind. It names the block, so a balancer cannot pass the reads to one that is.
    pub fn checkpointed_record(&self) -> Result<Option<(Slot, RecordHash)>> {
        let Checkpoint { slot, record_hash, .. } = self.last_checkpoint_at(self.ethereum.present()?)?;
        Ok((slot > 0).then_some((slot, record_hash)))
    }

    /// It may be out of date, so it is only for what the portal checks again.
    pub(crate) fn last_checkpoint(&self) -> Result<Checkpoint> {
        self.last_checkpoint_at(Latest)
    }

    fn last_checkpoint_at(&self, at: BlockNumberOrTag) -> Result<Checkpoint> {
        let number = self.ethereum.read(self.config.portal, &Portal::lastCheckpointCall {}, at)?;
        self.ethereum.read(self.config.portal, &Portal::checkpointsCall { number }, at)
    }

    pub(crate) fn portal<C: SolCall>(&self, call: C) -> Result<C::Return> {
        self.ethereum.read(self.config.portal, &call, Latest)
    }

    pub(crate) fn finalized_portal<C: SolCall>(&self, call: C) -> Result<C::Return> {
        self.ethereum.read(self.config.portal, &call, Finalized)
    }

    pub(crate) fn send_to_portal(&self, key: &Key, call: impl SolCall) -> Result<Receipt> {
        let receipt = self.ethereum.send(key, calling(self.config.portal, &call))?;
        let short = receipt.events::<Portal::PaidShort>(self.config.portal).next();
        short.map_or(Ok(receipt), |it| Err(Error::PaidShort { due: it.due, paid: it.paid }))
    }

    /// It declares every chain, since a recipient's code could defeat an estimate.
    pub(crate) fn send_to_bridge(&self, key: &Key, call: impl SolCall, gas_limit: u64) -> Result<Receipt> {
        let params = self.params()?;
        let access_list = declaration(params.all_chains(), params.chain_ids);
        self.home.send(key, TxEip1559 { gas_limit, access_list, ..calling(BRIDGE, &call) })
    }

    pub(crate) fn summary(&self, at: BlockNumberOrTag) -> Result<Bridge::summaryReturn> {
        self.home.read(BRIDGE, &Bridge::summaryCall {}, at)
    }

    pub(crate) fn chain(&self, chain: Chain) -> Node {
        connect(&self.config, chain).with_outbox(self.ethereum.outbox.clone())
    }

    /// Only a gateway gives them.
    pub(crate) fn params(&self) -> Result<Params> {
        #[derive(Deserialize)]
        struct Network {
            params: Params,
        }
        Ok(self.home.request::<Network>("flotilla_getGenesisBytes", json!(["0x0", "0x0"]))?.params)
    }

    pub(crate) fn messages(&self, Range { start, end }: Range<u64>) -> Result<Vec<Message>> {
        let block_of =
            |index| self.portal(Portal::queueCall { index: U256::from(index) }).map(|queued| queued.block);
        let (mut messages, mut fetched) = (Vec::new(), BTreeMap::new());
        for index in start..end {
            if !fetched.contains_key(&U256::from(index)) {
                let first = block_of(index)?;
                let last = block_of(end.min(index + MESSAGES_AT_ONCE) - 1)?.min(first + BLOCKS_AT_ONCE - 1);
                let filter = json!({
                    "address": self.config.portal, "topics": [Portal::Enqueued::SIGNATURE_HASH],
                    "fromBlock": U64::from(first), "toBlock": U64::from(last),
                });
                let logs: Vec<Log> = self.ethereum.request("eth_getLogs", json!([filter]))?;
                let events = logs.iter().filter_map(|log| Portal::Enqueued::decode_log_data(log).ok());
                fetched = events.map(|event| (event.index, event.message)).collect();
            }
            messages.push(fetched.remove(&U256::from(index)).ok_or(Error::NoMessage(index))?);
        }
        Ok(messages)
    }
}
