// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {Portal} from "../Portal.sol";
import {Attested, BRIDGE, COIN, Checkpoint, Rotation} from "../Protocol.sol";
import {Vault} from "../Vault.sol";
import {Fixture} from "./Fixture.sol";

/// Vetoes, and rotations of the attesters and the trustee.
contract Keys is Fixture {
    uint256 private constant NEW_KEY = 77;
    bytes private finishing = abi.encodeCall(portal.finishRotation, ());

    function test_twoAttestersDropAWaitingCheckpoint() external {
        vm.deal(vm.addr(1), 4);
        withdraw(1, 1, COIN, 4);
        Checkpoint memory forged = nextCheckpoint();
        succeeds(PORTAL, posting(forged));
        wait(DELAY - 1);
        fails(PORTAL, vetoing(NEW_KEY, forged), Vault.NotAllowed.selector);
        fails(PORTAL, vetoing(attesterKeys[1], nextCheckpoint()), Vault.NotAllowed.selector);
        (bytes memory first, bytes memory unused) = (vetoing(attesterKeys[1], forged), posting(nextCheckpoint()));
        succeeds(PORTAL, first);
        fails(PORTAL, first, Vault.NotAllowed.selector);
        assert(portal.lastCheckpoint() == 1);
        succeeds(PORTAL, vetoing(attesterKeys[3], forged));
        fails(PORTAL, posting(forged), Portal.TooEarly.selector);
        wait(1);
        fails(PORTAL, claiming(1, 0), Portal.TooEarly.selector);
        fails(PORTAL, unused, Attested.NoQuorum.selector);

        // No veto carries over, even to the same checkpoint.
        succeeds(PORTAL, posting(forged));
        fails(PORTAL, first, Vault.NotAllowed.selector);
        succeeds(PORTAL, vetoing(attesterKeys[3], forged));
        wait(DELAY);
        fails(PORTAL, vetoing(attesterKeys[1], forged), Portal.TooLate.selector);
        succeeds(PORTAL, claiming(1, 0));
    }

    function test_anOldKeyCountsOnNeitherSide() external {
        Rotation memory rotation = replacing(attesterKeys[0], NEW_KEY, TRUSTEE);
        succeeds(PORTAL, announcing(rotation));
        wait(14 days - 1);
        fails(PORTAL, finishing, Portal.TooEarly.selector);
        succeeds(PORTAL, posting(nextCheckpoint()));
        wait(1);
        succeeds(PORTAL, finishing);
        fails(PORTAL, finishing, Portal.TooEarly.selector);
        assert(portal.lastCheckpoint() == 0 && portal.firstAttesters(0) == vm.addr(attesterKeys[0]));
        messages.push(messageOf(rotation));
        succeeds(BRIDGE, delivery(1));

        wait(DELAY);
        deposit(COIN, 5, 1, PAYEE);
        fails(BRIDGE, delivery(2), Attested.NoQuorum.selector);
        fails(PORTAL, posting(nextCheckpoint()), Attested.NoQuorum.selector);
        fails(PORTAL, announcing(replacing(attesterKeys[1], 78, TRUSTEE)), Attested.NoQuorum.selector);
        uint256 oldKey = attesterKeys[0];
        attesterKeys[0] = NEW_KEY;
        succeeds(BRIDGE, delivery(2));
        Checkpoint memory next = nextCheckpoint();
        succeeds(PORTAL, posting(next));
        fails(PORTAL, vetoing(oldKey, next), Vault.NotAllowed.selector);
        succeeds(PORTAL, vetoing(NEW_KEY, next));
        assert(PAYEE.balance == 5 && creditOf(0) == 0);
    }

    function test_aRotationNeedsTheOwnerAndFreshApprovalsOfItself() external {
        Rotation memory rotation = replacing(attesterKeys[0], NEW_KEY, TRUSTEE);
        bytes memory good = announcing(rotation);
        vm.prank(PAYEE, PAYEE);
        fails(PORTAL, good, Ownable.OwnableUnauthorizedAccount.selector);
        bytes[3] memory approvals = attest(approvalOf(rotation));
        fails(PORTAL, abi.encodeCall(portal.announceRotation, (replacing(attesterKeys[0], NEW_KEY, PAYEE), approvals)), Attested.NoQuorum.selector);
        succeeds(PORTAL, good);
        fails(PORTAL, good, Attested.NoQuorum.selector);
        bytes memory unused = announcing(rotation);
        portal.cancelRotation();
        fails(PORTAL, unused, Attested.NoQuorum.selector);
        wait(14 days);
        fails(PORTAL, finishing, Portal.TooEarly.selector);
    }

    function test_aRotationLeavesFiveAttestersOfWhomThreeStay() external {
        for (uint256 fault; fault < 9; fault++) {
            uint256 count = fault == 0 ? 3 : 2;
            Rotation memory it = Rotation(new address[](count), new address[](count), TRUSTEE);
            for (uint256 i; i < count; i++) (it.leaving[i], it.joining[i]) = (vm.addr(attesterKeys[i]), vm.addr(NEW_KEY + i));
            if (fault == 1) it.joining = new address[](1);
            if (fault == 2) it.trustee = address(0);
            if (fault == 3) it.leaving[1] = PAYEE;
            if (fault == 4) it.leaving[1] = it.leaving[0];
            if (fault == 5) it.joining[1] = it.joining[0];
            if (fault == 6) it.joining[1] = it.leaving[0];
            if (fault == 7) it.joining[1] = address(0);
            if (fault == 8) succeeds(PORTAL, announcing(it));
            else fails(PORTAL, announcing(it), fault < 3 ? Portal.BadArgument.selector : Attested.BadAttesters.selector);
        }
    }

    function test_aTrusteeIsReplacedEvenAfterAFreeze() external {
        succeeds(PORTAL, posting(nextCheckpoint()));
        freeze();
        succeeds(PORTAL, announcing(Rotation(new address[](0), new address[](0), PAYEE)));
        assert(portal.isTrustee(TRUSTEE) && !portal.isTrustee(PAYEE));
        wait(14 days);
        succeeds(PORTAL, finishing);
        assert(!portal.isTrustee(TRUSTEE) && portal.isTrustee(PAYEE));
        assert(portal.isFrozen() && portal.lastCheckpoint() == 1 && portal.queueLength() == 1);
    }

    function test_aPortalNeedsATrustee() external {
        address[5] memory attesters = [address(1), address(2), address(3), address(4), address(5)];
        vm.etch(PAYEE, bytes.concat(vm.getCode("Portal.sol:Portal"), abi.encode(this, attesters, 64, DELAY, CAP, address(0))));
        fails(PAYEE, "", Portal.BadArgument.selector);
    }
}
