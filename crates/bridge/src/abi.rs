//! The contracts' interfaces, and what attesters sign.

use alloy_primitives::{B256, U256, keccak256};
use alloy_sol_types::{SolValue, sol};
pub use flotilla_machine::exit::{BRIDGE, COIN, HOME, declaration};

/// The bridge's balance at genesis, which is more than all ETH.
pub const RESERVE: U256 = U256::ONE.wrapping_shl(128);

sol! {
    struct Message { uint8 chain; address token; address from; address to; uint128 amount; bytes data; }
    struct Withdrawal { address token; address to; uint256 amount; }
    struct Checkpoint {
        uint64 slot; uint64 delivered; uint64 served; uint64 withdrawals;
        bytes32 record_hash; bytes32 state_roots; bytes32 queue_hash; bytes32 withdrawal_root;
    }
    struct Rotation { address[] leaving; address[] joining; address trustee; }
    struct Holding {
        uint8 chain; address token; uint256 amount; uint64 nonce; bytes32 code_hash;
        bytes32[] state_roots; bytes32[] siblings;
    }

    contract Portal {
        constructor(address owner, address[5] attesters, uint8 chains, uint256 delay, uint128 daily_cap, address trustee);

        event Enqueued(uint256 indexed index, Message message);
        event PaidShort(address indexed token, uint256 due, uint256 paid);
        event Redirected(address indexed token, address indexed refuser, address indexed to, uint256 amount);

        error BadArgument();
        error BadAttesters();
        error NotListed();
        error UnsupportedToken();
        error EnforcedPause();
        error Frozen();
        error NotFrozen();
        error TooEarly();
        error TooLate();
        error NoQuorum();
        error BadCheckpoint();
        error Overdue(uint256 index);
        error BadProof();
        error AlreadyPaid();
        error CapReached();
        error Shortfall();
        error NotAllowed();
        error FailedCall();
        error OwnableUnauthorizedAccount(address account);

        function id() returns (bytes32);
        function genesisCoin() returns (uint256);
        function chains() returns (uint8);
        function isAttester(address signer) returns (bool);
        function queue(uint256 index) returns (bytes32 hash, uint64 time, uint64 block, bool is_refunded);
        function queueLength() returns (uint64);
        function queueHash(uint256 count) returns (bytes32);
        function lastCheckpoint() returns (uint256);
        function checkpoints(uint256 number) returns (Checkpoint);
        function postedAt(uint256 number) returns (uint64);
        function delay() returns (uint64);
        function paused() returns (bool);
        function round() returns (uint256);
        function isPayable(uint256 number) returns (bool);
        function isFrozen() returns (bool);
        function isTrustee(address account) returns (bool);
        function paid(uint256 index) returns (uint256);
        function trustee() returns (address);
        function owner() returns (address);
        function firstAttesters(uint256 place) returns (address);
        function vetoedBy(bytes32 digest) returns (address);
        function rotationNonce() returns (uint256);
        function rotatesAt() returns (uint64);
        function announced() returns (bytes);

        function deposit(address token, uint128 amount, uint8 chain, address to);
        function exit(bytes transaction);
        function post(Checkpoint next, bytes[3] signatures);
        function claim(uint256 number, uint256 index, Withdrawal withdrawal, bytes32[] proof);
        function refund(uint256 index, Message message);
        function escape(Holding holding, bytes signature);
        function reclaim(uint256 number, uint256 index, Withdrawal withdrawal, bytes32[] proof);
        function refundCredit(uint256 index, Message message, bytes32[] state_roots, bytes32[] siblings);
        function refundGenesis();
        function nominate(address nominee);
        function recover(address holder, Holding it, Holding account, bytes code);
        function recoverProxy(uint256 chain_id, address target, Holding it);
        function veto(bytes signature);
        function announceRotation(Rotation next, bytes[3] approvals);
        function cancelRotation();
        function finishRotation();
    }

    contract Bridge {
        constructor(uint256 ethereum_chain_id, address portal, address[5] attesters);

        event Withdrawn(uint256 indexed index, address indexed token, address indexed to, uint256 amount);

        function summary() returns (uint64 delivered, bytes32 queue_hash, uint64 withdrawals, bytes32 withdrawal_root);
        function prove(uint256 index, uint256 count) returns (Withdrawal withdrawal, bytes32[] proof);
        function isAttester(address signer) returns (bool);
        function wrapped(address token) returns (address);
        function credits(uint256 index) returns (uint8 chain, address token, address from, address to, uint128 amount);

        function retry(uint256 index);
        function deliver(Message[] messages, bytes[3] signatures);
    }

    function allowance(address owner, address spender) returns (uint256);
    function approve(address spender, uint256 amount);
}

impl Message {
    pub fn is_exit(&self) -> bool {
        self.chain == 0
    }
}

impl Checkpoint {
    /// `None` for the empty one that a portal starts with.
    pub fn record(&self) -> Option<(u64, B256)> {
        (self.slot > 0).then_some((self.slot, self.record_hash))
    }

    pub fn digest(&self, portal_id: B256, round: U256) -> B256 {
        keccak256(("flotilla.checkpoint", portal_id, round, self.clone()).abi_encode_params())
    }

    pub fn veto_digest(&self, portal_id: B256, round: U256) -> B256 {
        keccak256(("flotilla.veto", portal_id, round, self.clone()).abi_encode_params())
    }
}

impl Rotation {
    pub fn digest(&self, portal_id: B256, nonce: U256) -> B256 {
        keccak256(("flotilla.rotation", portal_id, nonce, keccak256(self.abi_encode())).abi_encode_params())
    }
}

pub fn queue_digest(queue_hash: B256) -> B256 {
    keccak256(("flotilla.queue", queue_hash).abi_encode_params())
}
