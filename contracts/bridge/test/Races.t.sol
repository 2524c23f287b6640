// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Portal} from "../Portal.sol";
import {Attested, BRIDGE, COIN, Checkpoint} from "../Protocol.sol";
import {Vault} from "../Vault.sol";
import {Fixture} from "./Fixture.sol";

/// What a dropped checkpoint leaves behind, and drops, rotations and freezes that meet.
contract Races is Fixture {
    bytes private finishing = abi.encodeCall(portal.finishRotation, ());

    function drop(Checkpoint memory waiting) private {
        for (uint256 i = 1; i < 5; i += 2) succeeds(PORTAL, vetoing(attesterKeys[i], waiting));
    }

    function test_aDroppedCheckpointPaysNothingOnceItsNumberIsUsedAgain() external {
        Checkpoint memory honest = nextCheckpoint();
        vm.deal(vm.addr(1), 4);
        withdraw(1, 1, COIN, 4);
        Checkpoint memory forged = nextCheckpoint();
        succeeds(PORTAL, posting(forged));
        bytes memory theft = claiming(1, 0);
        drop(forged);
        wait(DELAY);
        succeeds(PORTAL, posting(honest));
        fails(PORTAL, theft, Portal.TooEarly.selector);
        wait(DELAY);
        fails(PORTAL, theft, Portal.BadProof.selector);
        freeze();
        fails(PORTAL, theft, Portal.BadProof.selector);
    }

    function test_aDropUndoesARescueAndEveryDepositSinceComesBackOnce() external {
        deposit(COIN, 5, 1, PAYEE);
        succeeds(BRIDGE, delivery(1));
        wait(7 days - 1);
        Checkpoint memory rescue = nextCheckpoint();
        succeeds(PORTAL, posting(rescue));
        wait(DELAY - 1);
        deposit(COIN, 7, 1, PAYEE);
        fails(PORTAL, refunding(1), Portal.NotFrozen.selector);
        drop(rescue);
        for (uint256 i; i < 2; i++) {
            succeeds(PORTAL, refunding(i));
            fails(PORTAL, refunding(i), Portal.AlreadyPaid.selector);
        }
        wait(DELAY);
        fails(PORTAL, posting(rescue), Portal.Frozen.selector);
        assert(PORTAL.balance == GENESIS_COIN);
    }

    function test_nothingDropsTheCheckpointOfAFrozenPortal() external {
        succeeds(PORTAL, announcing(replacing(attesterKeys[0], 77, TRUSTEE)));
        Checkpoint memory last = nextCheckpoint();
        succeeds(PORTAL, posting(last));
        freeze();
        fails(PORTAL, vetoing(attesterKeys[1], last), Portal.TooLate.selector);
        portal.pause();
        portal.unpause();
        wait(7 days);
        succeeds(PORTAL, finishing);
        assert(portal.isFrozen() && portal.lastCheckpoint() == 1);
    }

    function test_twoAttestersOutlastAForgerAndItsRotation() external {
        succeeds(PORTAL, announcing(replacing(attesterKeys[1], 77, PAYEE)));
        exit();
        succeeds(BRIDGE, delivery(1));
        Checkpoint memory forged = nextCheckpoint();
        for (uint256 i; i < 7 days / DELAY; i++) {
            succeeds(PORTAL, posting(forged));
            drop(forged);
            wait(DELAY);
        }
        assert(portal.isFrozen() && portal.lastCheckpoint() == 0 && portal.isTrustee(TRUSTEE));
    }

    function test_aWithdrawalIsPaidOnceAcrossCheckpointsItsCapAndAFreeze() external {
        deposit(COIN, 3 * CAP, 1, vm.addr(1));
        succeeds(BRIDGE, delivery(1));
        withdraw(1, 1, COIN, 3 * CAP);
        for (uint256 number = 1; number <= 2; number++) {
            succeeds(PORTAL, posting(nextCheckpoint()));
            wait(1 days);
            succeeds(PORTAL, claiming(number, 0));
        }
        freeze();
        succeeds(PORTAL, claiming(1, 0));
        fails(PORTAL, claiming(2, 0), Portal.AlreadyPaid.selector);
        fails(PORTAL, refunding(0), Portal.AlreadyPaid.selector);
        assert(PAYEE.balance == 3 * CAP && PORTAL.balance == GENESIS_COIN);
    }

    function test_signaturesCountAtNoOtherPortal() external {
        address[5] memory attesters;
        for (uint256 i; i < 5; i++) attesters[i] = vm.addr(attesterKeys[i]);
        createAt(PAYEE, "Portal.sol:Portal", abi.encode(this, attesters, 64, DELAY, CAP, TRUSTEE), 0);
        Checkpoint memory next = nextCheckpoint();
        next.queueHash = Portal(PAYEE).id();
        fails(PAYEE, posting(next), Attested.NoQuorum.selector);
        fails(PAYEE, announcing(replacing(attesterKeys[0], 77, TRUSTEE)), Attested.NoQuorum.selector);
        succeeds(PAYEE, abi.encodeCall(portal.post, (next, attest(keccak256(abi.encode("flotilla.checkpoint", next.queueHash, 0, next))))));
        fails(PAYEE, abi.encodeCall(portal.veto, (sign(attesterKeys[1], keccak256(abi.encode("flotilla.veto", portal.id(), 1, next))))), Vault.NotAllowed.selector);
    }
}
