// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {Portal} from "../Portal.sol";
import {BRIDGE, COIN, EXIT} from "../Protocol.sol";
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
        uint256 delivered;
        uint256 withdrawals;
        /// By token.
        uint256[] credits;
        /// By holding.
        uint256[] balances;
        bytes32[] stateRoots;
    }

    Posted[] private posted;
    uint256[] private sentAt;
    mapping(uint256 message => bool) private isRefunded;
    mapping(uint256 holding => bool) private hasEscaped;
    mapping(uint256 withdrawal => uint256) private paid;
    mapping(address token => mapping(uint256 day => uint256)) private paidOn;
    bool private wasFrozen;

    modifier step() {
        _;
        while (sentAt.length < messages.length) sentAt.push(block.timestamp);
        wasFrozen = wasFrozen || block.timestamp >= last().time + 7 days;
    }

    function setUp() public override {
        super.setUp();
        remember();
    }

    function targetContracts() external view returns (address[] memory all) {
        all = new address[](1);
        all[0] = address(this);
    }

    function targetSelectors() external view returns (Target[] memory all) {
        bytes4[9] memory steps = [
            this.stepEnqueue.selector, this.stepDeliver.selector, this.stepCredit.selector, this.stepWithdraw.selector, this.stepPost.selector,
            this.stepClaim.selector, this.stepWait.selector, this.stepPause.selector, this.stepLeave.selector
        ];
        all = new Target[](1);
        all[0] = Target(address(this), new bytes4[](steps.length));
        for (uint256 i; i < steps.length; i++) all[0].selectors[i] = steps[i];
    }

    function stepEnqueue(uint256 seed) external step {
        if (wasFrozen) return;
        if (portal.paused() || draw(seed, "exit", 8) == 0) return exit();
        address to = draw(seed, "refused", 4) == 0 ? address(refuser) : vm.addr(1 + draw(seed, "user", USERS));
        address token = to == address(refuser) ? COIN : tokens[draw(seed, "token", tokens.length)];
        deposit(token, uint128(1 + draw(seed, "amount", 3 * CAP)), uint8(1 + draw(seed, "chain", 64)), to);
    }

    function stepDeliver(uint256 seed) external step {
        // It would take a payment, so it stays empty only if its code is not run.
        refuser.setOpen(true);
        succeeds(BRIDGE, delivery(Math.min(messages.length, bridge.delivered() + 1 + draw(seed, "count", 6))));
        require(address(refuser).balance == 0, "a delivery ran its recipient's code");
        refuser.setOpen(false);
        for (uint256 i; i < messages.length; i++) assert(creditOf(i) == 0 || messages[i].to == address(refuser));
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
        uint256 key = 1 + draw(seed, "user", USERS);
        for (uint256 i; i < tokens.length; i++) {
            address token = tokens[(i + draw(seed, "token", tokens.length)) % tokens.length];
            uint256 held = bridged(token, vm.addr(key));
            if (held > 0) return withdraw(key, uint8(1 + draw(seed, "chain", 3)), token, 1 + draw(seed, "amount", held));
        }
    }

    function stepPost() external step {
        bool isOverdue = bridge.delivered() < sentAt.length && block.timestamp >= sentAt[bridge.delivered()] + 1 days;
        bool isDue = !wasFrozen && !portal.paused() && hasWaited(posted.length - 1) && !isOverdue;
        if (attempt(posting(nextCheckpoint()), isDue)) remember();
    }

    function stepClaim(uint256 seed) external step {
        uint256 number = posted.length - 1 - draw(seed, "age", Math.min(2, posted.length));
        if (posted[number].withdrawals == 0) return;
        uint256 index = draw(seed, "index", posted[number].withdrawals);
        (address token,, uint256 amount) = bridge.withdrawals(index);
        amount -= paid[index];
        if (!wasFrozen) amount = portal.paused() ? 0 : Math.min(amount, CAP - paidOn[token][block.timestamp / 1 days]);
        if (!attempt(claiming(number, index), amount > 0 && hasWaited(number))) return;
        paid[index] += amount;
        paidOn[token][block.timestamp / 1 days] += amount;
    }

    function stepWait(uint256 seed) external step {
        uint256 kind = draw(seed, "kind", 24);
        wait(kind == 0 ? 7 days : kind < 4 ? 1 days : kind < 8 ? DELAY - 1 : DELAY);
    }

    function stepPause(uint256 seed) external step {
        if (portal.paused()) return portal.unpause();
        if (draw(seed, "pause", 4) > 0) return;
        portal.pause();
        if (!hasWaited(posted.length - 1)) posted.pop();
    }

    function stepLeave(uint256 seed) external step {
        uint256 i = draw(seed, "holding", last().balances.length);
        Portal.Holding memory holding = Portal.Holding(uint8(i + 1), tokens[i / USERS], last().balances[i], 0, 0, last().stateRoots, new bytes32[](0));
        if (attempt(escaping(holding, 1 + (i % USERS)), wasFrozen && posted.length > 1 && !hasEscaped[i])) hasEscaped[i] = true;
        if (messages.length == 0) return;
        i = messages.length - 1 - draw(seed, "message", Math.min(4, messages.length));
        if (attempt(refunding(i), wasFrozen && i >= last().delivered && messages[i].chain != EXIT && !isRefunded[i])) isRefunded[i] = true;
    }

    /// Before a freeze, what is owed follows Flotilla's newest state. After it, it follows the last checkpoint.
    function invariant_assetsEqualWhatIsBridgedAndOwed() external view {
        assert(portal.isFrozen() == wasFrozen && portal.lastCheckpoint() == posted.length - 1);
        (uint256 delivered,, uint256 withdrawals,) = bridge.summary();
        if (wasFrozen) (delivered, withdrawals) = (last().delivered, last().withdrawals);
        uint256[] memory owed = wasFrozen ? last().credits : credits();
        for (uint256 i; i < USERS * tokens.length; i++) {
            if (!wasFrozen) owed[i / USERS] += bridged(tokens[i / USERS], vm.addr(1 + (i % USERS)));
            else if (!hasEscaped[i]) owed[i / USERS] += last().balances[i];
        }
        for (uint256 i = delivered; i < messages.length; i++) {
            if (!isRefunded[i]) owed[placeOf(messages[i].token)] += messages[i].amount;
        }
        for (uint256 i; i < withdrawals; i++) {
            (address token,, uint256 amount) = bridge.withdrawals(i);
            owed[placeOf(token)] += amount - paid[i];
        }
        for (uint256 i; i < tokens.length; i++) assert(balance(tokens[i], address(portal)) == owed[i]);
    }

    /// A token that calls back repeats the call from within it.
    function attempt(bytes memory data, bool mustSucceed) private returns (bool success) {
        if (bytes4(data) != portal.post.selector) Token(tokens[tokens.length - 1]).callBackWith(data);
        (success,) = address(portal).call(data);
        require(success == mustSucceed, mustSucceed ? "the portal refused" : "the portal accepted");
        Token(tokens[tokens.length - 1]).callBackWith("");
    }

    function remember() private {
        Posted storage it = posted.push();
        (it.delivered,, it.withdrawals,) = bridge.summary();
        Portal.Holding[] memory all = holdings();
        (it.time, it.credits, it.stateRoots) = (block.timestamp, credits(), all[0].stateRoots);
        for (uint256 i; i < all.length; i++) it.balances.push(all[i].amount);
    }

    function credits() private view returns (uint256[] memory sums) {
        sums = new uint256[](tokens.length);
        for (uint256 i; i < messages.length; i++) sums[placeOf(messages[i].token)] += creditOf(i);
    }

    function creditOf(uint256 index) private view returns (uint256 amount) {
        (,,,, amount,) = bridge.credits(index);
    }

    function placeOf(address token) private view returns (uint256 i) {
        while (tokens[i] != token) i++;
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
