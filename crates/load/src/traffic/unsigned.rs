//! A transaction before and after signing.

use crate::{
    contracts::{Leg, runCall},
    history::{Class, Item, Micros, Plan, SendId, Sent},
    keys::{Signer, Wallet},
};
use alloy_consensus::{SignableTransaction, TxEip1559, transaction::RlpEcdsaEncodableTx};
use alloy_eips::eip2930::{AccessList, AccessListItem};
use alloy_primitives::{Address, B256, Bytes, TxHash, TxKind, U256, keccak256};
use alloy_sol_types::SolCall;
use flotilla_protocol::{
    Chain, ChainIds, ChainSet, EXPIRY_ADDRESS, SYSTEM_ADDRESS, TX_GAS_CAP, Transaction,
    genesis::CREATE2_FACTORY, naming_nonce_key,
};

/// In wei a gas. Transactions offer this, unless the base fee is over half of it.
const FEE_CAP: u128 = 10_000_000_000;
const TIP: u128 = 1_000;
/// An address in an access list, with one storage key.
const ITEM_GAS: u64 = 4_300;
const NEW_KEY_GAS: u64 = 20_000;

#[derive(Clone, Debug)]
pub struct Unsigned {
    pub home: Chain,
    /// One leg at home is a plain transaction. Any more make a `run`.
    legs: Vec<(Chain, Leg)>,
    /// The leg to the CREATE2 factory holds bare init code.
    creates: bool,
    is_run: bool,
    /// Chains that the access list declares.
    pub listed: ChainSet,
    /// The rest of the access list.
    terms: Vec<AccessListItem>,
    pub gas: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Signed {
    pub raw: Bytes,
    pub hash: TxHash,
    pub signer: Address,
    pub home: Chain,
    pub nonce: u64,
    pub declared: ChainSet,
    pub gas_limit: u64,
    pub chain_ids: ChainIds,
}

impl Signed {
    /// The history's item for it.
    pub fn sent(&self, id: SendId, class: Class, plan: Plan, scheduled: Micros, sent: Micros) -> Item {
        let Self { hash, signer, home, nonce, declared, .. } = *self;
        Item::Sent(Sent {
            id,
            hash,
            signer: signer.into(),
            home,
            nonce,
            declared,
            class,
            plan,
            scheduled,
            sent,
        })
    }

    /// Decodes it, taking the signer on trust.
    pub fn transaction(&self) -> Transaction {
        Transaction::with_signer(self.raw.clone(), self.signer, self.chain_ids)
            .expect("generated transactions decode")
    }
}

/// Signing fills in its chain id.
fn leg(chain: Chain, to: Address, value: u128, data: Vec<u8>) -> (Chain, Leg) {
    (chain, Leg { chainId: U256::ZERO, to, value: U256::from(value), data: data.into() })
}

impl Unsigned {
    pub fn new(home: Chain, to: Address, value: u128, data: Vec<u8>, gas: u64) -> Self {
        Self {
            home,
            legs: vec![leg(home, to, value, data)],
            creates: false,
            is_run: false,
            listed: ChainSet::EMPTY,
            terms: Vec::new(),
            gas,
        }
    }

    pub fn transfer(home: Chain, to: Address, value: u128) -> Self {
        Self::new(home, to, value, Vec::new(), 60_000)
    }

    pub fn call(home: Chain, to: Address, call: impl SolCall, gas: u64) -> Self {
        Self::new(home, to, 0, call.abi_encode(), gas)
    }

    pub fn create(home: Chain, init_code: Vec<u8>, gas: u64) -> Self {
        Self { creates: true, ..Self::new(home, CREATE2_FACTORY, 0, init_code, gas) }
    }

    pub fn declaring(self, listed: ChainSet) -> Self {
        Self { listed, ..self }
    }

    /// Names a nonce key, and adds gas for a new one.
    pub fn with_key(mut self, key: B256) -> Self {
        self.terms.push(naming_nonce_key(key));
        Self { gas: self.gas + ITEM_GAS + NEW_KEY_GAS, ..self }
    }

    pub fn expiring_at(mut self, unix_ms: u64) -> Self {
        self.terms
            .push(AccessListItem { address: EXPIRY_ADDRESS, storage_keys: vec![U256::from(unix_ms).into()] });
        Self { gas: self.gas + ITEM_GAS, ..self }
    }

    /// Adds a last leg, and gas for it.
    pub fn then(&mut self, chain: Chain, to: Address, value: u128, call: impl SolCall) {
        self.legs.push(leg(chain, to, value, call.abi_encode()));
        self.gas += 50_000;
    }

    /// Adds a first leg at home, which runs even if a later one fails.
    pub fn after(&mut self, to: Address, call: impl SolCall) {
        self.then(self.home, to, 0, call);
        self.legs.rotate_right(1);
    }

    /// Makes it a `run` even if it has one leg.
    pub fn into_run(self) -> Self {
        Self { is_run: true, ..self }
    }

    pub fn sign(self, wallet: Wallet, nonce: u64, signer: &mut Signer, ids: ChainIds) -> Signed {
        self.sign_for(0, wallet, nonce, signer, ids)
    }

    pub(super) fn sign_for(
        mut self,
        base_fee: u64,
        wallet: Wallet,
        nonce: u64,
        signer: &mut Signer,
        ids: ChainIds,
    ) -> Signed {
        let declared = self.listed.union(self.legs.iter().map(|(chain, _)| *chain).collect());
        let (to, value, input) = if self.legs.len() == 1 && !self.is_run {
            let (_, Leg { to, value, data, .. }) = self.legs.remove(0);
            (if self.creates { TxKind::Create } else { TxKind::Call(to) }, value, data)
        } else {
            let mut legs: Vec<Leg> = self
                .legs
                .into_iter()
                .map(|(chain, leg)| Leg { chainId: U256::from(chain.id(ids)), ..leg })
                .collect();
            // A leg cannot create, so it hands its init code to the factory.
            for leg in legs.iter_mut().filter(|leg| self.creates && leg.to == CREATE2_FACTORY) {
                let salt = keccak256([wallet.address.as_slice(), &nonce.to_be_bytes()].concat());
                leg.data = [salt.as_slice(), &leg.data].concat().into();
            }
            (TxKind::Call(SYSTEM_ADDRESS), U256::ZERO, runCall { legs }.abi_encode().into())
        };
        let storage_keys: Vec<B256> =
            self.listed.iter().map(|chain| U256::from(chain.id(ids)).into()).collect();
        let declaration =
            (!storage_keys.is_empty()).then_some(AccessListItem { address: SYSTEM_ADDRESS, storage_keys });
        let transaction = TxEip1559 {
            chain_id: self.home.id(ids),
            nonce,
            gas_limit: self.gas.min(TX_GAS_CAP),
            max_fee_per_gas: FEE_CAP.max(2 * u128::from(base_fee)),
            max_priority_fee_per_gas: TIP,
            to,
            value,
            access_list: AccessList(declaration.into_iter().chain(self.terms).collect()),
            input,
        };
        let signature = signer.sign(wallet.secret, transaction.signature_hash());
        let mut raw = Vec::with_capacity(transaction.eip2718_encoded_length(&signature));
        transaction.eip2718_encode(&signature, &mut raw);
        Signed {
            hash: keccak256(&raw),
            raw: raw.into(),
            signer: wallet.address,
            home: self.home,
            nonce,
            declared,
            gas_limit: transaction.gas_limit,
            chain_ids: ids,
        }
    }
}
