//! One chain's genesis under construction, in plain revm.

use super::{NATIVE_GRANT, deploy::DeployError};
use crate::contracts::{Contract, DEPLOYER, init_code};
use alloy_primitives::{Address, TxKind, U64, U256};
use alloy_sol_types::{Revert, SolCall, SolError, SolEvent, sol};
use flotilla_protocol::{
    Chain, ChainIds, SYSTEM_ADDRESS,
    genesis::{Alloc, CREATE2_FACTORY, CREATE2_FACTORY_CODE, GenesisAccount},
};
use revm::{
    Context, ExecuteCommitEvm, MainBuilder, MainContext,
    bytecode::Bytecode,
    context::{TxEnv, result::ExecutionResult},
    database::InMemoryDB,
    state::AccountInfo,
};

sol! {
    event Opened(address proxy, uint64 chainId, address target);
}

/// A proxy's code is this, then its chain id and its target.
const PROXY_PREFIX: [u8; 2] = [0xef, 0xf1];

pub(super) struct Site {
    pub chain: Chain,
    ids: ChainIds,
    timestamp: u64,
    db: InMemoryDB,
}

impl Site {
    pub fn new(chain: Chain, ids: ChainIds) -> Self {
        Self { chain, ids, timestamp: 1, db: InMemoryDB::default() }
    }

    /// Provides what other people's contracts may expect: the time, the CREATE2 factory and the system contract.
    pub fn admit_strangers(&mut self, timestamp: u64) -> Result<(), DeployError> {
        self.timestamp = timestamp;
        self.create(Contract::GenesisChains, init_code("GenesisChains"), Vec::new())?;
        let stand_in = self.db.cache.accounts.remove(&Contract::GenesisChains.address());
        self.db.cache.accounts.extend(stand_in.map(|account| (SYSTEM_ADDRESS, account)));
        self.install(CREATE2_FACTORY, CREATE2_FACTORY_CODE.to_vec());
        Ok(())
    }

    pub fn has_code(&self, address: Address) -> bool {
        self.db.cache.accounts.get(&address).is_some_and(|account| !account.info.is_empty_code_hash())
    }

    pub fn create(&mut self, contract: Contract, code: &[u8], arguments: Vec<u8>) -> Result<(), DeployError> {
        let (step, creator) = (format!("creating {contract:?}"), (DEPLOYER, contract.nonce() as u64));
        self.transact(&step, creator, TxKind::Create, U256::ZERO, [code, &arguments].concat())
    }

    pub fn call<C: SolCall>(&mut self, to: Address, call: C) -> Result<(), DeployError> {
        self.transact(C::SIGNATURE, (DEPLOYER, 0), TxKind::Call(to), U256::ZERO, call.abi_encode())
    }

    /// The caller has whatever coin it sends, and keeps nothing of the transaction.
    pub fn transact(
        &mut self,
        step: &str,
        (caller, nonce): (Address, u64),
        kind: TxKind,
        value: U256,
        data: Vec<u8>,
    ) -> Result<(), DeployError> {
        let balance = value.saturating_add(U256::from(NATIVE_GRANT));
        self.db.insert_account_info(caller, AccountInfo::default().with_nonce(nonce).with_balance(balance));
        let chain_id = self.chain.id(self.ids);
        let transaction =
            TxEnv::builder().caller(caller).nonce(nonce).kind(kind).value(value).data(data.into());
        let context = Context::mainnet()
            .with_db(&mut self.db)
            .modify_cfg_chained(|cfg| cfg.chain_id = chain_id)
            .modify_block_chained(|block| block.timestamp = U256::from(self.timestamp));
        let result =
            context.build_mainnet().transact_commit(transaction.chain_id(Some(chain_id)).build_fill());
        let cause = match result {
            Ok(ExecutionResult::Success { logs, .. }) => {
                let system = logs.iter().filter(|log| log.address == SYSTEM_ADDRESS);
                for Opened { proxy, chainId, target } in system.flat_map(|log| Opened::decode_log_data(log)) {
                    self.install(
                        proxy,
                        [&PROXY_PREFIX[..], &chainId.to_be_bytes(), target.as_slice()].concat(),
                    );
                }
                return Ok(());
            }
            Ok(ExecutionResult::Revert { output, .. }) => match Revert::abi_decode(&output) {
                Ok(revert) => format!("it reverted: {:?}", revert.reason),
                Err(_) => format!("it reverted with {output}"),
            },
            Ok(ExecutionResult::Halt { reason, .. }) => format!("it halted: {reason:?}"),
            Err(error) => error.to_string(),
        };
        Err(DeployError::Failed { step: step.to_owned(), cause })
    }

    fn install(&mut self, address: Address, code: Vec<u8>) {
        let balance = self.db.cache.accounts.get(&address).map_or(U256::ZERO, |account| account.info.balance);
        let info = AccountInfo::default().with_code(Bytecode::new_legacy(code.into()));
        self.db.insert_account_info(address, info.with_nonce(1).with_balance(balance));
    }

    /// The accounts that have code, but for those that every genesis has.
    pub fn into_alloc(self) -> Alloc {
        let cache = self.db.cache;
        let contracts = cache.accounts.into_iter().filter(|(address, account)| {
            !account.info.is_empty_code_hash() && ![SYSTEM_ADDRESS, CREATE2_FACTORY].contains(address)
        });
        let listed = contracts.filter_map(|(address, account)| {
            let AccountInfo { balance, nonce, code_hash, .. } = account.info;
            let code = cache.contracts.get(&code_hash)?.original_bytes();
            let storage = account.storage.into_iter().filter(|(_, word)| !word.is_zero()).collect();
            Some((address, GenesisAccount { balance, nonce: U64::from(nonce), code, storage }))
        });
        listed.collect()
    }
}
