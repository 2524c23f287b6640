// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Portal} from "../Portal.sol";
import {BRIDGE, COIN, Checkpoint, ROTATION, Rotation, Withdrawal} from "../Protocol.sol";
import {Token} from "./Awkward.sol";
import {Fixture} from "./Fixture.sol";

/// Random runs of both sides. Each step also works out by itself whether the portal must accept it.
contract Invariants is Fixture {
    struct Target {
        address addr;
        bytes4[] selectors;
    }

    struct Posted {
        uint256 time;
        Checkpoint checkpoint;
        uint256 delivered;
        uint256 withdrawals;
        /// The credit that its state can prove, if any.
        uint256 credit;
        /// By token.
        uint256[] credits;
        /// By holding.
        uint256[] balances;
        bytes32[] stateRoots;
    }

    /// The key that has an EIP-7702 delegate during deliveries.
    uint256 private constant DELEGATED = 2;

    Posted[] private posted;
    uint256[] private sentAt;
    mapping(uint256 message => bool) private isRefunded;
    mapping(uint256 holding => bool) private hasEscaped;
    mapping(uint256 withdrawal => uint256) private paid;
    mapping(uint256 withdrawal => address) private signers;
    /// The withdrawals that were claimed, in order, and what the caps have given each.
    uint256[] private line;
    mapping(uint256 withdrawal => bool) private isInLine;
    mapping(uint256 withdrawal => uint256) private released;
    mapping(address token => mapping(uint256 day => uint256)) private releasedOn;
    /// What a token has taken from the portal, less what holders have borne.
    mapping(address token => uint256) private missing;
    address private trustee = TRUSTEE;
    /// The attesters' keys at the start, and after each rotation that the queue has.
    uint256[][] private keySets;
    /// The announced rotation's new key, whose place among the attesters is its remainder by 5.
    uint256 private joiningKey = 1000;
    Rotation private announced;
    uint256 private rotatesAt;
    uint256 private nextPostAt;
    /// The key that has vetoed the waiting checkpoint, if any.
    uint256 private vetoer;
    bool private isGenesisRefunded;
    bool private wasFrozen;

    modifier step() {
        _;
        while (sentAt.length < messages.length) sentAt.push(block.timestamp);
        wasFrozen = wasFrozen || (isOverdue() && hasWaited(posted.length - 1));
    }

    function setUp() public override {
        super.setUp();
        vm.deal(pool, GENESIS_COIN);
        keySets.push(attesterKeys);
        Checkpoint memory empty;
        remember(empty);
    }

    function targetContracts() external view returns (address[] memory all) {
        all = new address[](1);
        all[0] = address(this);
    }

    function targetSelectors() external view returns (Target[] memory all) {
        bytes4[13] memory steps = [
            this.stepEnqueue.selector, this.stepDeliver.selector, this.stepCredit.selector, this.stepWithdraw.selector, this.stepPost.selector,
            this.stepClaim.selector, this.stepWait.selector, this.stepPause.selector, this.stepLeave.selector, this.stepRefund.selector,
            this.stepRotate.selector, this.stepVeto.selector, this.stepRebase.selector
        ];
        all = new Target[](1);
        all[0] = Target(address(this), new bytes4[](steps.length));
        for (uint256 i; i < steps.length; i++) all[0].selectors[i] = steps[i];
    }

    function stepEnqueue(uint256 seed) external step {
        if (isOverdue()) {
            attempt(address(this), abi.encodeCall(portal.exit, ("")), false);
            return;
        }
        if (portal.paused() || draw(seed, "exit", 8) == 0) return exit();
        if (draw(seed, "demand", 6) == 0) return demand(holderOf(draw(seed, "user", HOLDERS)), oldestCredit());
        address to = draw(seed, "refused", 4) == 0 ? address(refuser) : holderOf(draw(seed, "user", HOLDERS));
        address token = to == address(refuser) ? COIN : tokens[draw(seed, "token", tokens.length)];
        if (token == COIN && to == pool) to = address(refuser);
        if (missing[token] > 0) {
            attempt(address(this), abi.encodeCall(portal.deposit, (token, 1, 1, to)), false);
            return;
        }
        deposit(token, uint128(1 + draw(seed, "amount", 3 * CAP)), uint8(1 + draw(seed, "chain", 64)), to);
    }

    function stepDeliver(uint256 seed) external step {
        // It would take a payment, so it stays empty only if its code is not run.
        refuser.setOpen(true);
        vm.etch(vm.addr(DELEGATED), abi.encodePacked(hex"ef0100", address(refuser)));
        uint256[] storage keys = keysAfter(bridge.delivered());
        succeeds(BRIDGE, delivery(Math.min(messages.length, bridge.delivered() + 1 + draw(seed, "count", 6)), [keys[0], keys[2], keys[4]]));
        require(address(refuser).balance == 0, "a delivery ran its recipient's code");
        refuser.setOpen(false);
        vm.etch(vm.addr(DELEGATED), "");
        for (uint256 i; i < messages.length; i++) {
            assert(creditOf(i) == 0 || messages[i].to == address(refuser) || (messages[i].to == vm.addr(DELEGATED) && messages[i].token == COIN && messages[i].from != messages[i].to));
        }
    }

    function stepCredit(uint256 seed) external step {
        for (uint256 index; index < messages.length; index++) {
            if (creditOf(index) == 0) continue;
            refuser.setOpen(true);
            if (draw(seed, "retry", 2) == 0) bridge.retry(index);
            else bridge.sendBack(index);
            refuser.setOpen(false);
            // Only users hold coin, so that all of it can escape.
            vm.deal(vm.addr(1), vm.addr(1).balance + address(refuser).balance);
            return vm.deal(address(refuser), 0);
        }
    }

    function stepWithdraw(uint256 seed) external step {
        uint256 key = 1 + draw(seed, "user", HOLDERS);
        for (uint256 i; i < tokens.length; i++) {
            address token = tokens[(i + draw(seed, "token", tokens.length)) % tokens.length];
            uint256 held = bridged(token, holderOf(key - 1));
            address to = draw(seed, "refused", 3) == 0 ? address(refuser) : PAYEE;
            if (held == 0) continue;
            uint256 amount = 1 + draw(seed, "amount", held);
            if (key > USERS) {
                vm.prank(pool, vm.addr(1));
                bridge.withdraw{value: token == COIN ? amount : 0}(token, amount, to);
                return;
            }
            (,, uint256 index,) = bridge.summary();
            signers[index] = vm.addr(key);
            return withdraw(key, uint8(1 + draw(seed, "chain", 3)), token, amount, to);
        }
    }

    function stepPost(uint256 seed) external step {
        if (hasNoRelayer()) return;
        Checkpoint memory next = nextCheckpoint();
        // An exit is owed.
        if (draw(seed, "owed", 4) == 0) next.served = last().checkpoint.served;
        if (!attempt(address(this), posting(next), !isOverdue() && !portal.paused() && block.timestamp >= nextPostAt)) return;
        (nextPostAt, vetoer) = (block.timestamp + DELAY, 0);
        remember(next);
    }

    function stepVeto(uint256 seed) external step {
        uint256 key = keySets[draw(seed, "set", keySets.length)][draw(seed, "attester", 5)];
        if (!attempt(PAYEE, vetoing(key, last().checkpoint), !hasWaited(posted.length - 1) && has(attesterKeys, key) && key != vetoer)) return;
        if (vetoer == 0) vetoer = key;
        else posted.pop();
    }

    function stepClaim(uint256 seed) external step {
        uint256 number = posted.length - 1 - draw(seed, "age", Math.min(2, posted.length));
        if (posted[number].withdrawals == 0) return;
        uint256 index = draw(seed, "index", posted[number].withdrawals);
        address[4] memory callers = [PAYEE, TRUSTEE, vm.addr(1), vm.addr(2)];
        bool isReclaim = draw(seed, "reclaim", 2) == 0;
        for (uint256 i; i < callers.length; i++) claim(callers[(i + draw(seed, "caller", 4)) % 4], isReclaim, number, index);
    }

    function claim(address caller, bool isReclaim, uint256 number, uint256 index) private {
        (address token, address to, uint256 due) = bridge.withdrawals(index);
        if (!wasFrozen) due = released[index] + releasable(index, block.timestamp / 1 days);
        due -= paid[index];
        bool isDue = hasWaited(number) && (wasFrozen ? due > 0 : !portal.paused() && (due > 0 || !isInLine[index]));
        bool isRefused = token == COIN && to == address(refuser) && due > 0;
        if (isReclaim) isDue = isDue && (signers[index] == address(0) ? isTrustee(caller) : caller == signers[index]);
        else isDue = isDue && !isRefused && (caller == to || shareOf(token, due) == due);
        bytes memory data = claiming(isReclaim ? portal.reclaim.selector : portal.claim.selector, number, index);
        if (!settle(caller, data, isDue, Withdrawal(token, isRefused ? caller : to, due))) return;
        paid[index] += due;
        // Here its coin on Ethereum would count as coin on Flotilla.
        if (isRefused) vm.deal(caller, caller.balance - due);
        if (!isInLine[index]) line.push(index);
        isInLine[index] = true;
        release(index, block.timestamp / 1 days);
    }

    function stepWait(uint256 seed) external step {
        (uint256 kind, uint256 day) = (draw(seed, "kind", 24), block.timestamp / 1 days);
        wait(kind == 0 ? 7 days : kind < 4 ? 1 days : kind < 8 ? DELAY - 1 : DELAY);
        // Up to the last moments before a freeze or a rotation, which chance would seldom find.
        if (kind == 8 && last().checkpoint.served < sentAt.length) vm.warp(Math.max(block.timestamp, sentAt[last().checkpoint.served] + 7 days - DELAY / 2));
        if (kind > 20 && rotatesAt > DELAY && last().checkpoint.served == sentAt.length) vm.warp(Math.max(block.timestamp, rotatesAt - DELAY));
        while (day++ < block.timestamp / 1 days) for (uint256 i; i < line.length; i++) release(line[i], day);
    }

    function stepPause(uint256 seed) external step {
        if (portal.paused()) return portal.unpause();
        if (draw(seed, "pause", 4) > 0) return;
        portal.pause();
        if (!hasWaited(posted.length - 1)) posted.pop();
    }

    function stepRotate(uint256 seed) external step {
        if (attempt(PAYEE, abi.encodeCall(portal.finishRotation, ()), rotatesAt > 0 && block.timestamp >= rotatesAt)) {
            (attesterKeys[joiningKey % 5], trustee, rotatesAt) = (joiningKey, announced.trustee, 0);
            if (!hasWaited(posted.length - 1)) posted.pop();
            if (isOverdue()) return;
            messages.push(messageOf(announced));
            keySets.push(attesterKeys);
        } else if (rotatesAt == 0 || draw(seed, "another", 16) == 0) {
            joiningKey += 1 + draw(seed, "place", 5);
            announced = replacing(attesterKeys[joiningKey % 5], joiningKey, draw(seed, "trustee", 4) > 0 ? TRUSTEE : address(1));
            attempt(address(this), announcing(announced), true);
            rotatesAt = block.timestamp + 14 days;
        } else if (draw(seed, "cancel", 16) == 0) {
            portal.cancelRotation();
            rotatesAt = 0;
        }
    }

    function stepRebase(uint256 seed) external step {
        address token = tokens[1];
        Token(token).mint(address(portal), missing[token]);
        missing[token] = draw(seed, "loss", 3) == 0 ? draw(seed, "amount", 1 + balance(token, address(portal))) : 0;
        Token(token).burn(address(portal), missing[token]);
    }

    function stepLeave(uint256 seed) external step {
        uint256 i = draw(seed, "holding", last().balances.length);
        address holder = holderOf(i);
        (Portal.Holding memory it, Portal.Holding memory account) = holdingOf(i, last().balances[i], last().stateRoots);
        bool isDue = wasFrozen && posted.length > 1 && !hasEscaped[i] && isBridged(it.token);
        bytes memory recovery = abi.encodeCall(portal.recover, (holder, it, account, holder.code));
        if (settle(TRUSTEE, recovery, isDue && holder == pool && isTrustee(TRUSTEE), Withdrawal(it.token, TRUSTEE, it.amount))) hasEscaped[i] = true;
        if (settle(holder, escaping(it, 1 + (i % HOLDERS)), isDue && holder != pool, Withdrawal(it.token, holder, it.amount))) hasEscaped[i] = true;
    }

    function stepRefund(uint256 seed) external step {
        bool isDue = wasFrozen && posted.length == 1 && !isGenesisRefunded;
        if (settle(PAYEE, abi.encodeCall(portal.refundGenesis, ()), isDue, Withdrawal(COIN, address(this), GENESIS_COIN))) isGenesisRefunded = true;
        if (messages.length == 0) return;
        uint256 i = messages.length - 1 - draw(seed, "message", Math.min(4, messages.length));
        if (draw(seed, "credit", 2) == 0) i = Math.min(i, last().credit);
        Withdrawal memory debt = Withdrawal(messages[i].token, address(this), messages[i].amount);
        isDue = wasFrozen && messages[i].amount > 0 && !isRefunded[i];
        if (settle(address(this), refundingCredit(i, last().stateRoots), isDue && i == last().credit, debt)) {
            isRefunded[i] = true;
            last().credits[0] -= debt.amount;
        }
        if (settle(address(this), refunding(i), isDue && i >= last().delivered, debt)) isRefunded[i] = true;
    }

    function invariant_assetsEqualWhatIsBridgedAndOwed() external view {
        assert(portal.isFrozen() == wasFrozen && portal.lastCheckpoint() == posted.length - 1);
        uint256[] memory owed = debts();
        for (uint256 i; i < tokens.length; i++) assert(balance(tokens[i], address(portal)) + missing[tokens[i]] == owed[i]);
        checkEachSideCountsOnlyItsPresentAttesters();
    }

    /// It is no invariant of its own, which would repeat all the runs.
    function checkEachSideCountsOnlyItsPresentAttesters() private view {
        uint256[] storage known = keysAfter(bridge.delivered());
        for (uint256 i; i < 5 * keySets.length; i++) {
            uint256 key = keySets[i / 5][i % 5];
            assert(portal.isAttester(vm.addr(key)) == has(attesterKeys, key) && bridge.isAttester(vm.addr(key)) == has(known, key));
        }
    }

    /// By token. Before a freeze, what is owed follows Flotilla's newest state. After it, it follows the last checkpoint.
    function debts() private view returns (uint256[] memory owed) {
        (uint256 delivered,, uint256 withdrawals,) = bridge.summary();
        if (wasFrozen) (delivered, withdrawals) = (last().delivered, last().withdrawals);
        owed = wasFrozen ? last().credits : credits();
        for (uint256 i; i < HOLDERS * tokens.length; i++) {
            if (!wasFrozen) owed[i / HOLDERS] += bridged(tokens[i / HOLDERS], holderOf(i));
            else if (!hasEscaped[i]) owed[i / HOLDERS] += last().balances[i];
        }
        for (uint256 i = delivered; i < messages.length; i++) {
            if (!isRefunded[i]) owed[placeOf(messages[i].token)] += messages[i].amount;
        }
        for (uint256 i; i < withdrawals; i++) {
            (address token,, uint256 amount) = bridge.withdrawals(i);
            owed[placeOf(token)] += amount - paid[i];
        }
        if (isGenesisRefunded) owed[0] -= GENESIS_COIN;
    }

    /// An attempt that must pay this debt's share, if it succeeds.
    function settle(address caller, bytes memory data, bool mustSucceed, Withdrawal memory debt) private returns (bool) {
        uint256 before = balance(debt.token, debt.to);
        uint256 share = shareOf(debt.token, debt.amount);
        if (!attempt(caller, data, mustSucceed)) return false;
        uint256 fee = debt.token == tokens[1 + uint8(Token.Quirk.TakesFee)] ? share / 100 : 0;
        require(balance(debt.token, debt.to) == before + share - fee, "its payee did not get its share");
        missing[debt.token] -= debt.amount - share;
        return true;
    }

    /// A token that calls back repeats the call from within it.
    function attempt(address caller, bytes memory data, bool mustSucceed) private returns (bool success) {
        if (bytes4(data) != portal.post.selector) Token(tokens[tokens.length - 1]).callBackWith(data);
        vm.prank(caller, caller);
        (success,) = address(portal).call{gas: 10_000_000}(data);
        require(success == mustSucceed, mustSucceed ? "the portal refused" : "the portal accepted");
        Token(tokens[tokens.length - 1]).callBackWith("");
    }

    function shareOf(address token, uint256 due) private view returns (uint256) {
        uint256 held = balance(token, address(portal));
        return missing[token] == 0 ? due : (due * held) / (held + missing[token]);
    }

    function releasable(uint256 index, uint256 day) private view returns (uint256) {
        (address token,, uint256 amount) = bridge.withdrawals(index);
        return Math.min(amount - released[index], CAP - releasedOn[token][day]);
    }

    function release(uint256 index, uint256 day) private {
        (address token,,) = bridge.withdrawals(index);
        uint256 amount = releasable(index, day);
        released[index] += amount;
        releasedOn[token][day] += amount;
    }

    function isBridged(address token) private view returns (bool) {
        for (uint256 i; i < last().delivered; i++) if (messages[i].token == token) return true;
        return token == COIN;
    }

    function isTrustee(address account) private view returns (bool) {
        return account == trustee;
    }

    function isOverdue() private view returns (bool) {
        return last().checkpoint.served < sentAt.length && block.timestamp >= sentAt[last().checkpoint.served] + 7 days;
    }

    function keysAfter(uint256 count) private view returns (uint256[] storage) {
        uint256 rotations;
        for (uint256 i; i < count; i++) if (messages[i].chain == ROTATION) rotations++;
        return keySets[rotations];
    }

    function has(uint256[] storage keys, uint256 key) private view returns (bool found) {
        for (uint256 i; i < keys.length; i++) found = found || keys[i] == key;
    }

    function remember(Checkpoint memory checkpoint) private {
        Posted storage it = posted.push();
        it.checkpoint = checkpoint;
        (it.delivered,, it.withdrawals,) = bridge.summary();
        Portal.Holding[] memory all = holdings();
        (it.time, it.credits, it.stateRoots) = (block.timestamp, credits(), all[0].stateRoots);
        it.credit = oldestCredit();
        for (uint256 i; i < all.length; i++) it.balances.push(all[i].amount);
    }

    function credits() private view returns (uint256[] memory sums) {
        sums = new uint256[](tokens.length);
        for (uint256 i; i < messages.length; i++) sums[placeOf(messages[i].token)] += creditOf(i);
    }

    function placeOf(address token) private view returns (uint256 i) {
        while (tokens[i] != token) i++;
    }

    function hasNoRelayer() internal pure virtual returns (bool) {
        return false;
    }

    function last() private view returns (Posted storage) {
        return posted[posted.length - 1];
    }

    function hasWaited(uint256 number) private view returns (bool) {
        return number == 0 || block.timestamp >= posted[number].time + DELAY;
    }

    function draw(uint256 seed, string memory purpose, uint256 bound) private pure returns (uint256) {
        return uint256(keccak256(abi.encode(seed, purpose))) % bound;
    }
}

/// Other runs almost always get a checkpoint before they freeze.
/// forge-config: default.invariant.runs = 8
contract InvariantsWithNoCheckpoint is Invariants {
    function hasNoRelayer() internal pure override returns (bool) {
        return true;
    }
}
