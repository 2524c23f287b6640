// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Portal} from "../Portal.sol";
import {BRIDGE, COIN, Checkpoint} from "../Protocol.sol";
import {Fixture} from "./Fixture.sol";

/// When the portal freezes, and when it must not.
contract Freeze is Fixture {
    function owing() private returns (Checkpoint memory next) {
        next = nextCheckpoint();
        next.served = 0;
    }

    function test_timeAloneFreezesNothing() external {
        for (uint256 i; i < 2; i++) {
            wait(400 days);
            assert(!portal.isFrozen());
            deposit(COIN, 1, 1, PAYEE);
            succeeds(BRIDGE, delivery(i + 1));
            succeeds(PORTAL, posting(nextCheckpoint()));
        }
    }

    function test_checkpointsGoOnWhileAnExitIsOwedAndThenItFreezes() external {
        exit();
        succeeds(BRIDGE, delivery(1));
        for (uint256 day; day < 7; day++) {
            succeeds(PORTAL, posting(owing()));
            wait(day < 6 ? 1 days : 1 days - 1);
        }
        assert(!portal.isFrozen());
        wait(1);
        assert(portal.isFrozen() && portal.lastCheckpoint() == 7);
        fails(PORTAL, posting(nextCheckpoint()), Portal.Frozen.selector);
        fails(PORTAL, refunding(0), Portal.AlreadyPaid.selector);
    }

    function test_aMessageThatIsServedInItsLastSecondFreezesNothing() external {
        exit();
        wait(7 days - 1);
        succeeds(BRIDGE, delivery(1));
        succeeds(PORTAL, posting(nextCheckpoint()));
        wait(400 days);
        assert(!portal.isFrozen());
    }

    function test_theLastCheckpointPaysNoEscapeUntilItHasWaited() external {
        exit();
        wait(7 days - 1);
        Checkpoint memory forged = owing();
        succeeds(PORTAL, posting(forged));
        wait(DELAY - 1);
        fails(PORTAL, escaping(holdings()[0], 1), Portal.NotFrozen.selector);
        fails(PORTAL, abi.encodeCall(portal.deposit, (tokens[1], 1, 1, PAYEE)), Portal.Frozen.selector);
        for (uint256 i; i < 2; i++) succeeds(PORTAL, vetoing(attesterKeys[i], forged));
        assert(portal.isFrozen() && portal.lastCheckpoint() == 0);
        fails(PORTAL, escaping(holdings()[0], 1), Portal.BadProof.selector);
    }

    function test_aUserTurnsAPauseIntoAFreeze() external {
        portal.pause();
        freeze();
        portal.unpause();
        assert(portal.isFrozen());
        fails(PORTAL, refunding(0), Portal.BadProof.selector);
    }
}
