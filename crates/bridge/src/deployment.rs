//! One portal and its network: deploying it, and reading both sides.

use crate::{
    Archived, BRIDGE, Config, Error, HOME, Key, Network, Node, Outbox, Result, Version,
    abi::{Bridge, Checkpoint, Portal, declaration},
    head::Header,
    rpc::{Receipt, calling},
};
use alloy_consensus::TxEip1559;
use alloy_eips::BlockNumberOrTag;
use alloy_primitives::{Address, B256, Bytes, TxKind, U256};
use alloy_sol_types::{SolCall, SolConstructor};
use flotilla_protocol::{Chain, Params, RecordHash, Slot};
use serde::Deserialize;
use serde_json::json;
use std::path::PathBuf;

/// What a portal is deployed with.
pub struct Terms {
    pub owner: Address,
    pub trustee: Address,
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
    let Terms { owner, trustee, attesters, chains, delay_s, daily_cap, genesis_coin } = terms;
    let ethereum_chain_id = ethereum.request("eth_chainId", json!([]))?;
    let arguments =
        Portal::constructorCall { owner, attesters, chains, delay: U256::from(delay_s), daily_cap, trustee };
    let input = [&portal_code[..], &arguments.abi_encode()].concat().into();
    let creation = TxEip1559 { to: TxKind::Create, value: genesis_coin, input, ..TxEip1559::default() };
    ethereum.send_then(ethereum.until_sure(), key, creation, |receipt| {
        let portal = receipt.contract_address.ok_or(Error::Reverted(receipt.transaction_hash))?;
        let arguments = Bridge::constructorCall { ethereum_chain_id, portal, attesters };
        record(portal, [&bridge_code[..], &arguments.abi_encode()].concat().into())
    })
}

pub struct Deployment {
    pub(crate) config: Config,
    pub(crate) ethereum: Node,
    pub(crate) home: Node,
    /// The folder that keeps the queue's messages.
    pub(crate) kept: Option<PathBuf>,
    /// It stands in for the gateway in claims, refunds and escapes.
    pub(crate) archived: Option<Archived>,
}

pub(crate) fn connect(gateway: &str, chain: Chain) -> Node {
    Node::new(Network::Flotilla, format!("{}/chain/{chain}", gateway.trim_end_matches('/')))
}

impl Deployment {
    pub fn new(config: Config) -> Self {
        Self {
            ethereum: Node::new(Network::Ethereum, config.ethereum.clone()),
            home: connect(&config.gateway, HOME),
            config,
            kept: None,
            archived: None,
        }
    }

    /// For a user's transactions, which must not be made twice. See [`Node::with_outbox`].
    pub fn with_outbox(self, outbox: PathBuf) -> Self {
        Self { ethereum: self.ethereum.with_outbox(Some(Outbox::new(outbox))), ..self }
    }

    /// For an attester, which must outlast its node's logs.
    pub fn keeping_messages(self, folder: PathBuf) -> Self {
        Self { kept: Some(folder), ..self }
    }

    pub fn with_archive(self, archived: Option<Archived>) -> Self {
        Self { archived, ..self }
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

    /// Fails if the contracts are older.
    pub(crate) fn require(&self, version: Version) -> Result<()> {
        if self.config.version >= version { Ok(()) } else { Err(Error::OldPortal(version)) }
    }

    /// Fails if Ethereum's node is behind.
    pub fn is_frozen(&self) -> Result<bool> {
        self.portal_at(self.ethereum.present()?, Portal::isFrozenCall {})
    }

    /// Fails if Ethereum's node is behind.
    pub fn checkpointed_record(&self) -> Result<Option<(Slot, RecordHash)>> {
        Ok(self.last_checkpoint_at(self.ethereum.present()?)?.record())
    }

    /// It may be out of date, so it is only for what the portal checks again.
    pub(crate) fn last_checkpoint(&self) -> Result<Checkpoint> {
        self.last_checkpoint_at(self.ethereum.head()?)
    }

    pub(crate) fn last_checkpoint_at(&self, at: Header) -> Result<Checkpoint> {
        let number = self.portal_at(at, Portal::lastCheckpointCall {})?;
        self.portal_at(at, Portal::checkpointsCall { number })
    }

    /// The number of the newest checkpoint that can no longer be dropped.
    pub(crate) fn last_payable(&self, at: Header) -> Result<U256> {
        let last = self.portal_at(at, Portal::lastCheckpointCall {})?;
        let is_payable = self.portal_at(at, Portal::isPayableCall { number: last })?;
        Ok(last - U256::from(!is_payable))
    }

    /// Its slot is 0 if there is none.
    pub(crate) fn payable_checkpoint(&self, at: Header) -> Result<(U256, Checkpoint)> {
        let number = self.last_payable(at)?;
        Ok((number, self.portal_at(at, Portal::checkpointsCall { number })?))
    }

    /// The slot whose state a freeze would pay out, unless a later checkpoint comes first. It is 0 if there is none.
    /// Fails if Ethereum's node is behind.
    pub fn payable_slot(&self) -> Result<Slot> {
        Ok(self.payable_checkpoint(self.ethereum.present()?)?.1.slot)
    }

    pub(crate) fn last_posted_at(&self, at: Header) -> Result<u64> {
        let number = self.portal_at(at, Portal::lastCheckpointCall {})?;
        self.portal_at(at, Portal::postedAtCall { number })
    }

    pub(crate) fn portal<C: SolCall>(&self, call: C) -> Result<C::Return> {
        self.portal_at(self.ethereum.head()?, call)
    }

    pub(crate) fn portal_at<C: SolCall>(&self, at: Header, call: C) -> Result<C::Return> {
        self.ethereum.read_at(self.config.portal, &call, at)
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
        connect(&self.config.gateway, chain).with_outbox(self.ethereum.outbox.clone())
    }

    /// Only a gateway gives them.
    pub(crate) fn params(&self) -> Result<Params> {
        #[derive(Deserialize)]
        struct Genesis {
            params: Params,
        }
        Ok(self.home.request::<Genesis>("flotilla_getGenesisBytes", json!(["0x0", "0x0"]))?.params)
    }
}
