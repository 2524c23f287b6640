// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Ownable, Ownable2Step} from "@openzeppelin/contracts/access/Ownable2Step.sol";
import {IERC20} from "@openzeppelin/contracts/token/ERC20/IERC20.sol";
import {Pausable} from "@openzeppelin/contracts/utils/Pausable.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Cap} from "./Cap.sol";
import {Attested, BRIDGE, COIN, Checkpoint, EXIT, Message, ROTATION, Rotation, Withdrawal, creditSlot, extend, leafOf} from "./Protocol.sol";
import {StateProof} from "./StateProof.sol";
import {Vault} from "./Vault.sol";
import {Wrapped, balanceSlot, wrappedAddress} from "./Wrapped.sol";

/// Holds, on Ethereum, all that is bridged to one network. Its owner lists tokens and pauses, and can move no money.
/// It freezes, and lets everyone leave, once a message has been unserved for seven days.
contract Portal is Attested, Ownable2Step, Pausable, ReentrancyGuardTransient, Vault {
    using Cap for Cap.Line;

    struct Queued {
        /// The queue's hash after this message.
        bytes32 hash;
        uint64 time;
        uint64 blockNumber;
        bool isRefunded;
    }

    struct Listing {
        Cap.Line cap;
        /// The queue's length after the token's first deposit.
        uint64 bridgedSince;
        bool isClosed;
        bytes label;
    }

    /// A balance in the last checkpoint's state. `nonce` and `codeHash` complete the account, for coin only.
    struct Holding {
        uint8 chain;
        address token;
        uint256 amount;
        uint64 nonce;
        bytes32 codeHash;
        bytes32[] stateRoots;
        bytes32[] siblings;
    }

    uint256 public constant FREEZE_AFTER = 7 days;
    /// It is longer than a freeze takes, so two attesters can end the bridge before a rotation takes their veto.
    uint256 public constant NOTICE = 14 days;
    uint256 private constant MAX_DELAY = 1 days;
    uint256 private constant MAX_EXIT_BYTES = 1024;
    uint256 private constant MAX_SYMBOL_BYTES = 32;

    /// The hash of the empty queue. It ties all that attesters sign to this portal.
    bytes32 public immutable id = keccak256(abi.encode(block.chainid, address(this)));
    /// The ETH that backs the coin of the network's genesis.
    uint256 public immutable genesisCoin = msg.value;
    address private immutable deployer = msg.sender;
    uint8 public immutable chains;
    /// How long a checkpoint waits before it pays, and before the next can follow. Until then it can be dropped.
    uint256 public immutable delay;
    bytes32 private immutable wrappedCodeHash = keccak256(type(Wrapped).creationCode);

    mapping(address token => Listing) public listings;
    Queued[] public queue;
    /// Number 0 is empty, and dates from the deployment.
    mapping(uint256 number => Checkpoint) public checkpoints;
    mapping(uint256 number => uint256) public postedAt;
    uint256 public lastCheckpoint;
    /// A checkpoint that is dropped still uses up its turn, so a forger cannot outspend those who veto.
    uint256 private nextPostAt;
    /// Each checkpoint, pause, drop and rotation raises it, which voids all earlier signatures of checkpoints.
    uint256 public round;
    mapping(uint256 withdrawal => uint256) public paid;
    mapping(uint8 chain => mapping(address token => mapping(address holder => bool))) public hasEscaped;
    /// Where each withdrawal ends in its cap's line.
    mapping(uint256 withdrawal => uint256) private ends;
    /// The first attester to have signed each veto.
    mapping(bytes32 digest => address) public vetoedBy;
    /// It collects, for its owners, the money that no key can claim.
    address public trustee;
    /// Those that the network's genesis must name.
    address[5] public firstAttesters;
    /// Each announcement and cancellation raises it, which voids all earlier approvals.
    uint256 public rotationNonce;
    /// When the announced rotation may be finished, or 0 if there is none.
    uint256 public rotatesAt;
    /// The last `Rotation` that was announced, ABI-encoded.
    bytes public announced;
    bool private isGenesisRefunded;
    /// The key that may ask for refused payments on an account's behalf.
    mapping(address principal => address) public agents;

    event Listed(address indexed token, uint128 dailyCap);
    event Closed(address indexed token, bool isClosed);
    event RotationAnnounced(bytes rotation, uint256 rotatesAt);
    event RotationCancelled();
    event Rotated();
    event Enqueued(uint256 indexed index, Message message);
    event Checkpointed(uint256 indexed number, Checkpoint checkpoint);
    event Vetoed(uint256 indexed number, address indexed attester);
    event Dropped(uint256 indexed number);
    event Claimed(uint256 indexed index, uint256 amount);
    event Refunded(uint256 indexed index);
    event Escaped(uint8 chain, address indexed token, address indexed holder, uint256 amount);

    error BadArgument();
    error NotListed();
    error Frozen();
    error NotFrozen();
    error TooEarly();
    error BadCheckpoint();
    error TooLate();
    error BadProof();
    error AlreadyPaid();
    error CapReached();

    modifier whenFrozen() {
        require(isFrozen(), NotFrozen());
        _;
    }

    constructor(address owner_, address[5] memory attesters, uint8 chains_, uint256 delay_, uint128 dailyCap, address trustee_)
        payable
        Attested(attesters)
        Ownable(owner_)
    {
        require(chains_ >= 1 && chains_ <= 64 && delay_ > 0 && delay_ <= MAX_DELAY && dailyCap > 0, BadArgument());
        require(trustee_ != address(0), BadArgument());
        (chains, delay, trustee, firstAttesters) = (chains_, delay_, trustee_, attesters);
        listings[COIN].cap.raise(dailyCap);
        postedAt[0] = block.timestamp;
    }

    // The owner

    function list(address token, uint128 dailyCap, string calldata symbol, uint8 decimals) external onlyOwner {
        require(listings[token].cap.daily == 0 && token.code.length > 0, BadArgument());
        require(dailyCap > 0 && bytes(symbol).length <= MAX_SYMBOL_BYTES, BadArgument());
        listings[token].cap.raise(dailyCap);
        listings[token].label = abi.encode(symbol, decimals);
        emit Listed(token, dailyCap);
    }

    /// A cap never falls, or the owner could hold money for ever.
    function raiseCap(address token, uint128 dailyCap) external onlyOwner {
        require(listings[token].cap.daily > 0, NotListed());
        require(dailyCap > listings[token].cap.daily, BadArgument());
        listings[token].cap.raise(dailyCap);
        emit Listed(token, dailyCap);
    }

    /// Stops or resumes one token's deposits, and nothing else.
    function setClosed(address token, bool isClosed) external onlyOwner {
        listings[token].isClosed = isClosed;
        emit Closed(token, isClosed);
    }

    /// Stops deposits, claims and checkpoints. Exits go on, so a user can turn a pause that lasts into a freeze.
    function pause() external onlyOwner {
        _pause();
        _endRound();
    }

    function unpause() external onlyOwner {
        _unpause();
    }

    // Rotations

    /// Gives notice of a rotation that three attesters approve, in place of any other. Three attesters must stay, because
    /// the bridge learns of it only from a delivery that the old ones sign.
    function announceRotation(Rotation memory next, bytes[3] calldata approvals) external onlyOwner {
        bytes memory encoded = abi.encode(next);
        _requireQuorum(keccak256(abi.encode("flotilla.rotation", id, rotationNonce++, keccak256(encoded))), approvals);
        uint256 count = next.leaving.length;
        require(count <= 2 && next.joining.length == count && next.trustee != address(0), BadArgument());
        for (uint256 i; i < count; i++) {
            require(isAttester[next.leaving[i]] && !isAttester[next.joining[i]] && next.joining[i] != address(0), BadAttesters());
        }
        require(count < 2 || (next.leaving[0] != next.leaving[1] && next.joining[0] != next.joining[1]), BadAttesters());
        announced = encoded;
        rotatesAt = block.timestamp + NOTICE;
        emit RotationAnnounced(encoded, rotatesAt);
    }

    function cancelRotation() external onlyOwner {
        rotationNonce++;
        delete rotatesAt;
        emit RotationCancelled();
    }

    /// Anyone may call it. It works after a freeze too, so that a trustee's lost key can be replaced.
    function finishRotation() external nonReentrant {
        require(rotatesAt != 0 && block.timestamp >= rotatesAt, TooEarly());
        delete rotatesAt;
        bytes memory encoded = announced;
        Rotation memory next = abi.decode(encoded, (Rotation));
        _replaceAttesters(next);
        trustee = next.trustee;
        _endRound();
        if (!_isOverdue()) _enqueue(Message(ROTATION, COIN, address(0), address(0), 0, encoded));
        emit Rotated();
    }

    function isTrustee(address account) public view returns (bool) {
        return account == trustee;
    }

    // The queue

    /// Deposits ETH if `token` is zero. Of a token, it counts what arrives.
    function deposit(address token, uint128 amount, uint8 chain, address to) external payable nonReentrant whenNotPaused {
        require(listings[token].cap.daily > 0 && !listings[token].isClosed, NotListed());
        require(chain >= 1 && chain <= chains && to != address(0), BadArgument());
        require(msg.value == (token == COIN ? amount : 0), BadArgument());
        if (token != COIN) amount = _take(IERC20(token), amount);
        require(amount > 0, BadArgument());
        _enqueue(Message(chain, token, msg.sender, to, amount, listings[token].label));
        if (listings[token].bridgedSince == 0) listings[token].bridgedSince = uint64(queue.length);
    }

    /// Demands that the network run a signed withdrawal. Attesters judge whether it is owed. Any other bytes need only be
    /// delivered, so anyone can freeze the portal of a network that has ended.
    function exit(bytes calldata transaction) external nonReentrant {
        require(transaction.length <= MAX_EXIT_BYTES, BadArgument());
        _enqueue(Message(EXIT, COIN, msg.sender, address(0), 0, transaction));
    }

    function queueLength() external view returns (uint256) {
        return queue.length;
    }

    function queueHash(uint256 count) public view returns (bytes32) {
        return count == 0 ? id : queue[count - 1].hash;
    }

    // Checkpoints and withdrawals

    function post(Checkpoint calldata next, bytes[3] calldata signatures) external nonReentrant whenNotPaused {
        require(!_isOverdue(), Frozen());
        require(block.timestamp >= nextPostAt, TooEarly());
        _requireQuorum(keccak256(abi.encode("flotilla.checkpoint", id, round++, next)), signatures);
        Checkpoint storage last = checkpoints[lastCheckpoint];
        require(next.slot > last.slot && next.withdrawals >= last.withdrawals, BadCheckpoint());
        require(next.delivered >= last.delivered && next.delivered <= queue.length, BadCheckpoint());
        require(next.served >= last.served && next.served <= next.delivered, BadCheckpoint());
        require(next.queueHash == queueHash(next.delivered), BadCheckpoint());
        uint256 number = ++lastCheckpoint;
        checkpoints[number] = next;
        postedAt[number] = block.timestamp;
        nextPostAt = block.timestamp + delay;
        emit Checkpointed(number, next);
    }

    /// Takes one attester's signature against the waiting checkpoint, from anyone. A second attester's drops it.
    function veto(bytes calldata signature) external {
        require(!isPayable(lastCheckpoint), TooLate());
        bytes32 digest = keccak256(abi.encode("flotilla.veto", id, round, checkpoints[lastCheckpoint]));
        (address first, address signer) = (vetoedBy[digest], ECDSA.recover(digest, signature));
        require(isAttester[signer] && signer != first, NotAllowed());
        emit Vetoed(lastCheckpoint, signer);
        if (first == address(0)) vetoedBy[digest] = signer;
        else _endRound();
    }

    /// Pays as much of a withdrawal as the cap has released. The first claim takes a place in the cap's line, so it succeeds
    /// even if it pays nothing. Anyone may call it. A frozen portal has no pause and no cap.
    function claim(uint256 number, uint256 index, Withdrawal calldata withdrawal, bytes32[] calldata proof) external nonReentrant {
        _claim(number, index, withdrawal, proof, address(0));
    }

    /// The same, but what the recipient refuses goes to the withdrawal's signer, or to the trustee if it has none. Only that
    /// account or its agent may call it.
    function reclaim(uint256 number, uint256 index, Withdrawal calldata withdrawal, bytes32[] calldata proof) external nonReentrant {
        require(proof.length > 0, BadProof());
        address standIn = _actingFor(proof[0] == 0 ? trustee : address(uint160(uint256(proof[0]))));
        require(standIn != address(0), NotAllowed());
        _claim(number, index, withdrawal, proof, standIn);
    }

    /// An account with code needs an agent to get a refused payment. The agent gets nothing itself.
    function appoint(address agent) external {
        agents[msg.sender] = agent;
    }

    /// Once true, it stays true.
    function isPayable(uint256 number) public view returns (bool) {
        return number == 0 || (number <= lastCheckpoint && block.timestamp >= postedAt[number] + delay);
    }

    // After a freeze

    /// Once true, it stays true, and the last checkpoint never changes again. Even the last waits out its delay first.
    function isFrozen() public view returns (bool) {
        return _isOverdue() && isPayable(lastCheckpoint);
    }

    /// Gives its sender a deposit that the last checkpoint had not taken. Anyone may call it.
    function refund(uint256 index, Message calldata message) external nonReentrant whenFrozen {
        require(index >= checkpoints[lastCheckpoint].delivered, AlreadyPaid());
        _refund(index, message);
    }

    /// The same for one that was a credit then, by a proof of the bridge's storage.
    function refundCredit(uint256 index, Message calldata message, bytes32[] calldata stateRoots, bytes32[] calldata siblings)
        external
        nonReentrant
        whenFrozen
    {
        _requireState(1, StateProof.rootOfWord(BRIDGE, creditSlot(index), message.amount, siblings), stateRoots);
        _refund(index, message);
    }

    /// Gives the genesis coin back if no checkpoint ever gave it to anyone. Anyone may call it.
    function refundGenesis() external nonReentrant whenFrozen {
        require(lastCheckpoint == 0, NotAllowed());
        require(!isGenesisRefunded, AlreadyPaid());
        isGenesisRefunded = true;
        _pay(COIN, deployer, genesisCoin, _actingFor(trustee));
    }

    /// Pays a balance to the same address here. The signature shows only that the address has a key. A contract's balance
    /// is not paid, since it may be its users' money, and its deployer could take the same address on Ethereum.
    function escape(Holding calldata it, bytes calldata signature) external nonReentrant whenFrozen {
        address holder = ECDSA.recover(MessageHashUtils.toEthSignedMessageHash(bytes("flotilla.escape")), signature);
        _escape(holder, it, holder);
    }

    /// Pays a contract's balance to the trustee. `account` is its coin on that chain, which with `code` shows that it has no key.
    function recover(address holder, Holding calldata it, Holding calldata account, bytes calldata code) external nonReentrant whenFrozen {
        // Nothing backs the bridge's reserve. Only an EIP-7702 delegation starts with 0xef01.
        require(isTrustee(msg.sender) && holder != BRIDGE && code.length > 0 && bytes2(code) != 0xef01, NotAllowed());
        require(account.token == COIN && account.chain == it.chain && account.codeHash == keccak256(code), BadProof());
        _requireHolding(holder, account);
        _escape(holder, it, msg.sender);
    }

    /// Pays the trustee what a proxy holds, opened or not. Its address, as in `Chains.proxyOf`, shows that it has no key.
    function recoverProxy(uint256 chainId, address target, Holding calldata it) external nonReentrant whenFrozen {
        require(isTrustee(msg.sender), NotAllowed());
        _escape(address(uint160(uint256(keccak256(abi.encodePacked("flotilla.proxy", chainId, target))))), it, msg.sender);
    }

    /// Once true, it stays true: no checkpoint follows, and the one before a dropped one served no more.
    function _isOverdue() private view returns (bool) {
        uint256 served = checkpoints[lastCheckpoint].served;
        return served < queue.length && block.timestamp >= queue[served].time + FREEZE_AFTER;
    }

    /// `principal` if this call is the whole of a transaction of its own or its agent's, and otherwise zero. Code that ran
    /// first could call from within a recipient, which may refuse only because of that. A constructor has no code yet.
    function _actingFor(address principal) private view returns (address) {
        bool isOutermost = msg.sender == tx.origin && msg.sender.code.length == 0;
        return isOutermost && (msg.sender == principal || msg.sender == agents[principal]) ? principal : address(0);
    }

    /// Voids all signatures of checkpoints, and drops one that is waiting.
    function _endRound() private {
        // Past any round that attesters saw in a block that a reorg then dropped.
        round += 1 << 64;
        if (!isPayable(lastCheckpoint)) emit Dropped(lastCheckpoint--);
    }

    function _enqueue(Message memory message) private {
        require(!_isOverdue(), Frozen());
        uint256 index = queue.length;
        queue.push(Queued(extend(queueHash(index), message), uint64(block.timestamp), uint64(block.number), false));
        emit Enqueued(index, message);
    }

    function _claim(uint256 number, uint256 index, Withdrawal calldata withdrawal, bytes32[] calldata proof, address standIn) private {
        require(isPayable(number), TooEarly());
        require(MerkleProof.verifyCalldata(proof, checkpoints[number].withdrawalRoot, leafOf(index, withdrawal)), BadProof());
        _requireBridged(withdrawal.token, number);
        require(paid[index] < withdrawal.amount, AlreadyPaid());
        bool isNew = ends[index] == 0;
        uint256 amount = (isFrozen() ? withdrawal.amount : _released(index, withdrawal)) - paid[index];
        require(amount > 0 || isNew, CapReached());
        if (amount == 0) return;
        paid[index] += amount;
        emit Claimed(index, amount);
        _pay(withdrawal.token, withdrawal.to, amount, standIn);
    }

    /// How much of a withdrawal the cap has released so far. It joins the line unless it has a place.
    function _released(uint256 index, Withdrawal calldata withdrawal) private whenNotPaused returns (uint256) {
        Cap.Line storage line = listings[withdrawal.token].cap;
        if (ends[index] == 0) ends[index] = line.join(withdrawal.amount);
        return Math.saturatingSub(withdrawal.amount, Math.saturatingSub(ends[index], line.advance()));
    }

    function _escape(address holder, Holding calldata it, address to) private {
        _requireHolding(holder, it);
        _requireBridged(it.token, lastCheckpoint);
        require(!hasEscaped[it.chain][it.token][holder], AlreadyPaid());
        hasEscaped[it.chain][it.token][holder] = true;
        emit Escaped(it.chain, it.token, holder, it.amount);
        _pay(it.token, to, it.amount, address(0));
    }

    function _refund(uint256 index, Message calldata message) private {
        require(!queue[index].isRefunded, AlreadyPaid());
        require(message.amount > 0 && extend(queueHash(index), message) == queue[index].hash, BadProof());
        queue[index].isRefunded = true;
        emit Refunded(index);
        _pay(message.token, message.from, message.amount, _actingFor(trustee));
    }

    function _requireHolding(address holder, Holding calldata it) private view {
        bytes32 root = it.token == COIN
            ? StateProof.rootOfAccount(holder, it.nonce, SafeCast.toUint128(it.amount), it.codeHash, it.siblings)
            : StateProof.rootOfWord(wrappedAddress(it.token, wrappedCodeHash), balanceSlot(holder), it.amount, it.siblings);
        _requireState(it.chain, root, it.stateRoots);
    }

    function _requireState(uint8 chain, bytes32 root, bytes32[] calldata stateRoots) private view {
        require(keccak256(abi.encodePacked(stateRoots)) == checkpoints[lastCheckpoint].stateRoots, BadProof());
        require(root == stateRoots[chain - 1], BadProof());
    }

    /// Before its first deposit, a token can have come only from genesis. Attesters check that as they pass the deposit.
    function _requireBridged(address token, uint256 number) private view {
        uint256 since = listings[token].bridgedSince;
        require(token == COIN || (since > 0 && since <= checkpoints[number].delivered), BadProof());
    }
}
