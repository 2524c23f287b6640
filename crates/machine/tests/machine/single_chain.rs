//! On one chain the machine is Ethereum. The state tests show that for Cancun; this compares Osaka, with
//! EIP-7702 and the calldata floor, against revm's own handler and journal.

use crate::{
    network::*,
    random::{CONTRACTS, Generator},
};
use alloy_consensus::{SignableTransaction, Transaction as _, TxEip1559, TxEip7702};
use alloy_eips::{
    eip2930::AccessListItem,
    eip7702::{Authorization, SignedAuthorization},
};
use alloy_primitives::{Address, B256, Signature, TxKind, U256};
use flotilla_machine::{MemoryState, SpecId};
use flotilla_protocol::{Account, ChainIds, Key, Transaction, Value};
use proptest::{prop_assert_eq, proptest};
use rand::RngExt;
use revm::{
    Context, DatabaseRef, ExecuteEvm, MainBuilder, MainContext,
    bytecode::Bytecode,
    context::{CfgEnv, TxEnv, result::ExecutionResult},
    state::AccountInfo,
};
use secp256k1::{Message, PublicKey, SecretKey, ecdsa::RecoverableSignature};
use std::{convert::Infallible, sync::LazyLock};

static AUTHORITY_KEY: LazyLock<SecretKey> = LazyLock::new(|| SecretKey::from_secret_bytes([7; 32]).unwrap());

/// An account that signs EIP-7702 authorizations.
pub fn authority() -> Address {
    static ADDRESS: LazyLock<Address> = LazyLock::new(|| {
        Address::from_raw_public_key(
            &PublicKey::from_secret_key(&AUTHORITY_KEY).serialize_uncompressed()[1..],
        )
    });
    *ADDRESS
}

pub fn authorize(chain_id: u64, address: Address, nonce: u64) -> SignedAuthorization {
    let authorization = Authorization { chain_id: U256::from(chain_id), address, nonce };
    let digest = Message::from_digest(authorization.signature_hash().0);
    let (parity, bytes) =
        RecoverableSignature::sign_ecdsa_recoverable(digest, &AUTHORITY_KEY).serialize_compact();
    authorization
        .into_signed(Signature::from_bytes_and_parity(&bytes, parity == secp256k1::ecdsa::RecoveryId::One))
}

pub fn with_authorizations(tx: TxEip1559, authorization_list: Vec<SignedAuthorization>) -> Transaction {
    let TxEip1559 {
        chain_id,
        nonce,
        gas_limit,
        max_fee_per_gas,
        max_priority_fee_per_gas,
        to,
        value,
        access_list,
        input,
    } = tx;
    let to = to.into_to().unwrap();
    let tx = TxEip7702 {
        chain_id,
        nonce,
        gas_limit,
        max_fee_per_gas,
        max_priority_fee_per_gas,
        to,
        value,
        access_list,
        authorization_list,
        input,
    };
    signed_by(USER, tx.into_signed(Signature::test_signature()))
}

proptest! {
    #[test]
    fn results_equal_those_of_stock_revm(seed: u64) {
        let mut random = Generator::new(seed, &[A]);
        let mut network = random.network();
        for _ in 0..10 {
            let transaction = random_transaction(&mut random, &network);
            let Some((expected, expected_state)) = run_on_revm(&network, &transaction) else {
                prop_assert_eq!(network.execute(&transaction).ok(), None);
                continue;
            };
            let executed = network.include(&transaction).executed;
            prop_assert_eq!(executed.context.success, expected.is_success());
            prop_assert_eq!(executed.gas_used, expected.tx_gas_used());
            let output = expected.output().cloned().unwrap_or_default();
            prop_assert_eq!(&executed.output, &flotilla_protocol::kept_output(network.env.rules, output));
            let logs = executed.logs.iter().map(|(_, log)| (log.address, &log.topics[..], &log.data));
            let expected_logs = expected.logs().iter().map(|log| (log.address, log.topics(), &log.data.data));
            prop_assert_eq!(Vec::from_iter(logs), Vec::from_iter(expected_logs));
            prop_assert_eq!(&network.state, &expected_state);
        }
    }
}

fn random_transaction(random: &mut Generator, network: &Network) -> Transaction {
    let mut tx = TxEip1559 { to: random.target().into(), ..random.transaction(network) };
    for _ in 0..random.pick(&[0, 0, 1, 3]) {
        tx.access_list
            .0
            .push(AccessListItem { address: random.target(), storage_keys: vec![B256::with_last_byte(1)] });
    }
    match random.rng.random_range(0..8) {
        0 => sign(TxEip1559 { input: vec![1; random.rng.random_range(0..3_000)].into(), ..tx }),
        1 => sign(TxEip1559 {
            to: TxKind::Create,
            input: crate::asm::asm().set(1, 2).deployer().0.into(),
            ..tx
        }),
        2..5 => {
            let (count, nonce) = (random.pick(&[0, 1, 1, 1, 2]), network.account(A, authority()).nonce);
            let authorizations = (0..count).map(|_| {
                let delegate = random.pick(&[
                    CONTRACTS[0],
                    CONTRACTS[1],
                    Address::ZERO,
                    Address::with_last_byte(4),
                    authority(),
                ]);
                authorize(
                    random.pick(&[0, A.id(ChainIds::TEST), A.id(ChainIds::TEST), B.id(ChainIds::TEST)]),
                    delegate,
                    nonce + random.pick(&[0, 0, 1]),
                )
            });
            with_authorizations(tx, authorizations.collect())
        }
        _ => sign(tx),
    }
}

/// The result and the new state, or `None` if revm refuses the transaction.
fn run_on_revm(network: &Network, transaction: &Transaction) -> Option<(ExecutionResult, MemoryState)> {
    let tx = &transaction.envelope;
    let mut tx_env = TxEnv {
        tx_type: tx.tx_type() as u8,
        caller: USER,
        gas_limit: tx.gas_limit(),
        gas_price: tx.max_fee_per_gas(),
        gas_priority_fee: tx.max_priority_fee_per_gas(),
        kind: tx.kind(),
        value: tx.value(),
        data: tx.input().clone(),
        nonce: tx.nonce(),
        chain_id: tx.chain_id(),
        access_list: tx.access_list().cloned().unwrap_or_default(),
        ..TxEnv::default()
    };
    tx_env.set_signed_authorization(tx.authorization_list().unwrap_or_default().to_vec());
    let context = Context::mainnet()
        .with_ref_db(Database(&network.state))
        .with_cfg(CfgEnv::new_with_spec(SpecId::OSAKA).with_chain_id(A.id(ChainIds::TEST)))
        .modify_block_chained(|block| (block.basefee, block.beneficiary) = (BASE_FEE, network.env.coinbase));
    let result = context.build_mainnet().transact(tx_env).ok()?;

    let mut state = network.state.clone();
    for (address, account) in
        result.state.into_iter().filter(|(_, account)| account.is_touched() && !account.is_selfdestructed())
    {
        let AccountInfo { nonce, balance, code_hash, .. } = account.info;
        let code = account.info.code.as_ref().filter(|code| !code.is_empty());
        code.inspect(|code| state.set(A, Key::Code(code_hash), Value::Code(code.original_bytes())));
        let code_hash = (!account.info.is_empty_code_hash()).then_some(code_hash);
        state.set(A, Key::Account(address), Value::account(Account { nonce, balance, code_hash }));
        for (slot, cell) in account.storage {
            state.set(A, Key::Storage(address, slot), Value::word(cell.present_value));
        }
    }
    Some((result.result, state))
}

struct Database<'a>(&'a MemoryState);

impl DatabaseRef for Database<'_> {
    type Error = Infallible;

    fn basic_ref(&self, address: Address) -> Result<Option<AccountInfo>, Infallible> {
        let Value::Account(account) = self.0.value(A, &Key::Account(address)) else { return Ok(None) };
        let hash = account.evm_code_hash();
        Ok(Some(AccountInfo::new(account.balance, account.nonce, hash, self.code_by_hash_ref(hash)?)))
    }

    fn code_by_hash_ref(&self, hash: B256) -> Result<Bytecode, Infallible> {
        Ok(Bytecode::new_raw(self.0.value(A, &Key::Code(hash)).as_code()))
    }

    fn storage_ref(&self, address: Address, slot: U256) -> Result<U256, Infallible> {
        Ok(self.0.value(A, &Key::Storage(address, slot)).as_word())
    }

    fn block_hash_ref(&self, _: u64) -> Result<B256, Infallible> {
        unreachable!("random programs do not use BLOCKHASH")
    }
}
