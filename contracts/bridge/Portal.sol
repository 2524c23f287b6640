// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Ownable, Ownable2Step} from "@openzeppelin/contracts/access/Ownable2Step.sol";
import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Pausable} from "@openzeppelin/contracts/utils/Pausable.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {MessageHashUtils} from "@openzeppelin/contracts/utils/cryptography/MessageHashUtils.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {SafeCast} from "@openzeppelin/contracts/utils/math/SafeCast.sol";
import {Attested, COIN, Checkpoint, EXIT, Message, Withdrawal, extend, leafOf} from "./Protocol.sol";
import {StateProof} from "./StateProof.sol";
import {Wrapped, balanceSlot, wrappedAddress} from "./Wrapped.sol";

/// Holds, on Ethereum, all that is bridged to one network. Its owner lists tokens and pauses, and can move no money.
contract Portal is Attested, Ownable2Step, Pausable, ReentrancyGuardTransient {
    using SafeERC20 for IERC20;

    struct Queued {
        /// The queue's hash after this message.
        bytes32 hash;
        uint64 time;
        uint64 blockNumber;
        bool isRefunded;
    }

    struct Listing {
        uint128 dailyCap;
        uint128 paidOnDay;
        uint256 day;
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

    uint256 public constant SERVE_WITHIN = 1 days;
    uint256 public constant FREEZE_AFTER = 7 days;
    uint256 private constant MAX_EXIT_BYTES = 1024;
    uint256 private constant MAX_SYMBOL_BYTES = 32;

    /// The hash of the empty queue. It ties all that attesters sign to this portal.
    bytes32 public immutable id = keccak256(abi.encode(block.chainid, address(this)));
    /// The ETH that backs the coin of the network's genesis.
    uint256 public immutable genesisCoin = msg.value;
    uint8 public immutable chains;
    /// How long a checkpoint waits before it pays, and before the next can follow. Until then a pause drops it.
    uint256 public immutable delay;
    bytes32 private immutable wrappedCodeHash = keccak256(type(Wrapped).creationCode);

    mapping(address token => Listing) public listings;
    Queued[] public queue;
    /// Number 0 is empty, and dates from the deployment.
    mapping(uint256 number => Checkpoint) public checkpoints;
    mapping(uint256 number => uint256) public postedAt;
    uint256 public lastCheckpoint;
    /// Each checkpoint and each pause raises it, which voids all earlier signatures of checkpoints.
    uint256 public round;
    mapping(uint256 withdrawal => uint256) public paid;
    mapping(uint8 chain => mapping(address token => mapping(address holder => bool))) public hasEscaped;

    event Listed(address indexed token, uint128 dailyCap);
    event Enqueued(uint256 indexed index, Message message);
    event Checkpointed(uint256 indexed number, Checkpoint checkpoint);
    event Claimed(uint256 indexed index, uint256 amount);
    event Refunded(uint256 indexed index);
    event Escaped(uint8 chain, address indexed token, address indexed holder, uint256 amount);

    error BadArgument();
    error NotListed();
    error UnsupportedToken();
    error Frozen();
    error NotFrozen();
    error TooEarly();
    error BadCheckpoint();
    error Overdue(uint256 index);
    error BadProof();
    error AlreadyPaid();
    error CapReached();

    modifier whenFrozen() {
        require(isFrozen(), NotFrozen());
        _;
    }

    constructor(address owner_, address[5] memory attesters, uint8 chains_, uint256 delay_, uint128 dailyCap)
        payable
        Attested(attesters)
        Ownable(owner_)
    {
        require(chains_ >= 1 && chains_ <= 64 && delay_ > 0 && delay_ <= SERVE_WITHIN && dailyCap > 0, BadArgument());
        (chains, delay) = (chains_, delay_);
        listings[COIN].dailyCap = dailyCap;
        postedAt[0] = block.timestamp;
    }

    // The owner

    function list(address token, uint128 dailyCap, string calldata symbol, uint8 decimals) external onlyOwner {
        require(listings[token].dailyCap == 0 && token.code.length > 0, BadArgument());
        require(dailyCap > 0 && bytes(symbol).length <= MAX_SYMBOL_BYTES, BadArgument());
        listings[token] = Listing(dailyCap, 0, 0, abi.encode(symbol, decimals));
        emit Listed(token, dailyCap);
    }

    /// A cap never falls, or the owner could hold money for ever.
    function raiseCap(address token, uint128 dailyCap) external onlyOwner {
        require(listings[token].dailyCap > 0, NotListed());
        require(dailyCap > listings[token].dailyCap, BadArgument());
        listings[token].dailyCap = dailyCap;
        emit Listed(token, dailyCap);
    }

    /// Stops deposits, claims and checkpoints. So a pause that lasts ends in a freeze, which lets users leave.
    function pause() external onlyOwner {
        _pause();
        round++;
        if (!isPayable(lastCheckpoint)) lastCheckpoint--;
    }

    function unpause() external onlyOwner {
        _unpause();
    }

    // The queue

    /// Deposits ETH if `token` is zero. Of a token, it counts what arrives.
    function deposit(address token, uint128 amount, uint8 chain, address to) external payable nonReentrant whenNotPaused {
        require(listings[token].dailyCap > 0, NotListed());
        require(chain >= 1 && chain <= chains && to != address(0), BadArgument());
        require(msg.value == (token == COIN ? amount : 0), BadArgument());
        if (token != COIN) amount = _take(IERC20(token), amount);
        require(amount > 0, BadArgument());
        _enqueue(Message(chain, token, msg.sender, to, amount, listings[token].label));
    }

    /// Demands that the network run a signed withdrawal. Attesters judge whether it is owed.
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
        require(!isFrozen(), Frozen());
        require(isPayable(lastCheckpoint), TooEarly());
        _requireQuorum(keccak256(abi.encode("flotilla.checkpoint", id, round++, next)), signatures);
        Checkpoint storage last = checkpoints[lastCheckpoint];
        require(next.slot > last.slot && next.withdrawals >= last.withdrawals, BadCheckpoint());
        require(next.delivered >= last.delivered && next.delivered <= queue.length, BadCheckpoint());
        require(next.served >= last.served && next.served <= next.delivered, BadCheckpoint());
        require(next.queueHash == queueHash(next.delivered), BadCheckpoint());
        require(next.served == queue.length || block.timestamp < queue[next.served].time + SERVE_WITHIN, Overdue(next.served));
        uint256 number = ++lastCheckpoint;
        checkpoints[number] = next;
        postedAt[number] = block.timestamp;
        emit Checkpointed(number, next);
    }

    /// Pays as much of a withdrawal as today's cap allows. Anyone may call it. A frozen portal has no pause and no cap.
    function claim(uint256 number, uint256 index, Withdrawal calldata withdrawal, bytes32[] calldata proof) external nonReentrant {
        require(isPayable(number), TooEarly());
        require(MerkleProof.verifyCalldata(proof, checkpoints[number].withdrawalRoot, leafOf(index, withdrawal)), BadProof());
        require(paid[index] < withdrawal.amount, AlreadyPaid());
        uint256 amount = withdrawal.amount - paid[index];
        if (!isFrozen()) {
            _requireNotPaused();
            amount = _spendCap(listings[withdrawal.token], amount);
        }
        paid[index] += amount;
        emit Claimed(index, amount);
        _pay(withdrawal.token, withdrawal.to, amount);
    }

    /// Once true, it stays true.
    function isPayable(uint256 number) public view returns (bool) {
        return number == 0 || (number <= lastCheckpoint && block.timestamp >= postedAt[number] + delay);
    }

    // After a freeze

    /// Once true, it stays true, and the last checkpoint never changes again.
    function isFrozen() public view returns (bool) {
        return block.timestamp >= postedAt[lastCheckpoint] + FREEZE_AFTER;
    }

    /// Gives its sender a deposit that the last checkpoint had not taken. Anyone may call it.
    function refund(uint256 index, Message calldata message) external nonReentrant whenFrozen {
        require(index >= checkpoints[lastCheckpoint].delivered && !queue[index].isRefunded, AlreadyPaid());
        require(message.chain != EXIT && extend(queueHash(index), message) == queue[index].hash, BadProof());
        queue[index].isRefunded = true;
        emit Refunded(index);
        _pay(message.token, message.from, message.amount);
    }

    /// Pays a balance to the same address here. The signature shows only that the address has a key. A contract's balance
    /// is not paid, since it may be its users' money, and its deployer could take the same address on Ethereum.
    function escape(Holding calldata it, bytes calldata signature) external nonReentrant whenFrozen {
        address holder = ECDSA.recover(MessageHashUtils.toEthSignedMessageHash(bytes("flotilla.escape")), signature);
        bytes32 root = it.token == COIN
            ? StateProof.rootOfAccount(holder, it.nonce, SafeCast.toUint128(it.amount), it.codeHash, it.siblings)
            : StateProof.rootOfWord(wrappedAddress(it.token, wrappedCodeHash), balanceSlot(holder), it.amount, it.siblings);
        require(keccak256(abi.encodePacked(it.stateRoots)) == checkpoints[lastCheckpoint].stateRoots, BadProof());
        require(root == it.stateRoots[it.chain - 1], BadProof());
        require(!hasEscaped[it.chain][it.token][holder], AlreadyPaid());
        hasEscaped[it.chain][it.token][holder] = true;
        emit Escaped(it.chain, it.token, holder, it.amount);
        _pay(it.token, holder, it.amount);
    }

    function _enqueue(Message memory message) private {
        require(!isFrozen(), Frozen());
        uint256 index = queue.length;
        queue.push(Queued(extend(queueHash(index), message), uint64(block.timestamp), uint64(block.number), false));
        emit Enqueued(index, message);
    }

    /// Refuses a token that charges its sender on top of the amount, because each payment would then cost other users.
    function _take(IERC20 token, uint128 amount) private returns (uint128) {
        (uint256 ours, uint256 theirs) = (token.balanceOf(address(this)), token.balanceOf(msg.sender));
        token.safeTransferFrom(msg.sender, address(this), amount);
        uint256 arrived = token.balanceOf(address(this)) - ours;
        require(arrived <= amount && token.balanceOf(msg.sender) + amount >= theirs, UnsupportedToken());
        return uint128(arrived);
    }

    function _spendCap(Listing storage listing, uint256 wanted) private returns (uint128 amount) {
        uint256 today = block.timestamp / 1 days;
        if (listing.day != today) (listing.day, listing.paidOnDay) = (today, 0);
        amount = uint128(Math.min(wanted, listing.dailyCap - listing.paidOnDay));
        require(amount > 0, CapReached());
        listing.paidOnDay += amount;
    }

    function _pay(address token, address to, uint256 amount) private {
        if (token == COIN) Address.sendValue(payable(to), amount);
        else IERC20(token).safeTransfer(to, amount);
    }
}
