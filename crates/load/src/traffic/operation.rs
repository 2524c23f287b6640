//! Signed ERC-4337 operations, for EntryPoint 0.8, from users who delegate to an account contract.

use crate::keys::{Signer, Wallet};
use alloy_dyn_abi::DynSolValue;
use alloy_primitives::{Address, B256, U256, aliases::U192};
use alloy_sol_types::{SolStruct, eip712_domain, sol};
use flotilla_protocol::{Chain, ChainIds};

sol! {
    /// What is signed: the operation without its signature.
    struct PackedUserOperation {
        address sender;
        uint256 nonce;
        bytes initCode;
        bytes callData;
        bytes32 accountGasLimits;
        uint256 preVerificationGas;
        bytes32 gasFees;
        bytes paymasterAndData;
    }
}

const VERIFICATION_GAS: u128 = 150_000;
const CALL_GAS: u128 = 200_000;
const BUNDLING_GAS: u64 = 30_000;
/// In wei a gas.
const FEE: u128 = 1_000_000_000;

fn halves(high: u128, low: u128) -> B256 {
    (U256::from(high) << 128usize | U256::from(low)).into()
}

/// An operation with the first nonce of `key`, so that operations with different keys can run in any order.
pub fn sign(
    (chain, entry_point): (Chain, Address),
    (wallet, key): (Wallet, U192),
    call_data: Vec<u8>,
    signer: &mut Signer,
    ids: ChainIds,
) -> DynSolValue {
    let operation = PackedUserOperation {
        sender: wallet.address,
        nonce: U256::from(key) << 64usize,
        initCode: Default::default(),
        callData: call_data.into(),
        accountGasLimits: halves(VERIFICATION_GAS, CALL_GAS),
        preVerificationGas: U256::from(BUNDLING_GAS),
        gasFees: halves(FEE, FEE),
        paymasterAndData: Default::default(),
    };
    let domain = eip712_domain! { name: "ERC4337", version: "1", chain_id: chain.id(ids), verifying_contract: entry_point, };
    let signature = signer.sign(wallet.secret, operation.eip712_signing_hash(&domain));
    DynSolValue::Tuple(vec![
        operation.sender.into(),
        operation.nonce.into(),
        DynSolValue::Bytes(operation.initCode.into()),
        DynSolValue::Bytes(operation.callData.into()),
        DynSolValue::FixedBytes(operation.accountGasLimits, 32),
        operation.preVerificationGas.into(),
        DynSolValue::FixedBytes(operation.gasFees, 32),
        DynSolValue::Bytes(operation.paymasterAndData.into()),
        DynSolValue::Bytes(signature.as_bytes().into()),
    ])
}
