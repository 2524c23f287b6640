// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {Ownable} from "@openzeppelin/contracts/access/Ownable.sol";
import {SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Pausable} from "@openzeppelin/contracts/utils/Pausable.sol";
import {ReentrancyGuardTransient} from "@openzeppelin/contracts/utils/ReentrancyGuardTransient.sol";
import {MerkleProof} from "@openzeppelin/contracts/utils/cryptography/MerkleProof.sol";
import {Chains} from "../../Chains.sol";
import {Blake3} from "../Blake3.sol";
import {Bridge} from "../Bridge.sol";
import {Portal} from "../Portal.sol";
import {Attested, BRIDGE, COIN, Checkpoint, Withdrawal, leafOf} from "../Protocol.sol";
import {StateProof} from "../StateProof.sol";
import {Vault} from "../Vault.sol";
import {Wrapped, balanceSlot} from "../Wrapped.sol";
import {Borrower, Lender, Token} from "./Awkward.sol";
import {Fixture} from "./Fixture.sol";

/// What each contract refuses. The invariant test makes only well-formed calls.
contract Rules is Fixture {
    address private immutable user = vm.addr(1);

    /// The user gets 10, and withdraws 4, in checkpoint 1.
    function bridgeAndWithdraw(address token) private {
        deposit(token, 10, 1, user);
        succeeds(BRIDGE, delivery(1));
        withdraw(1, 1, token, 4);
        succeeds(PORTAL, posting(nextCheckpoint()));
    }

    function test_blake3OfTheBytesFrom0To63() external pure {
        bytes memory input = new bytes(64);
        for (uint8 i; i < 64; i++) input[i] = bytes1(i);
        assert(Blake3.hash(input) == 0x4eed7141ea4a5cd4b788606bd23f46e212af9cacebacdc7d1f4c6dc7f2511b98);
    }

    function test_everyWithdrawalIsProvedAgainstEveryLaterRoot() external {
        vm.deal(user, 1 ether);
        bytes32[19] memory roots;
        for (uint256 count = 1; count < roots.length; count++) {
            withdraw(1, 1, COIN, count);
            (,,, roots[count]) = bridge.summary();
        }
        for (uint256 count = 1; count < roots.length; count++) {
            for (uint256 index; index < count; index++) {
                (Withdrawal memory withdrawal, bytes32[] memory proof) = bridge.prove(index, count);
                assert(withdrawal.amount == index + 1 && MerkleProof.verify(proof, roots[count], leafOf(index, withdrawal)));
            }
        }
    }

    function test_aQuorumIsThreeDifferentAttesters() external {
        Checkpoint memory next = nextCheckpoint();
        bytes[3] memory good = attest(digestOf(next));
        fails(PORTAL, abi.encodeCall(portal.post, (next, [good[0], good[1], good[1]])), Attested.NoQuorum.selector);
        fails(PORTAL, abi.encodeCall(portal.post, (next, [good[0], good[1], good[0]])), Attested.NoQuorum.selector);
        assert(user > vm.addr(attesterKeys[2]));
        fails(PORTAL, abi.encodeCall(portal.post, (next, [good[0], good[1], sign(1, digestOf(next))])), Attested.NoQuorum.selector);
        next.withdrawalRoot = "other";
        fails(PORTAL, abi.encodeCall(portal.post, (next, good)), Attested.NoQuorum.selector);
    }

    function test_aDeliveryCannotBeChangedOrRepeated() external {
        deposit(COIN, 10, 1, user);
        bytes memory honest = delivery(1);
        messages[0].amount++;
        fails(BRIDGE, delivery(1), Attested.NoQuorum.selector);
        fails(BRIDGE, abi.encodeCall(bridge.pay, (0, messages[0])), Bridge.NotAllowed.selector);
        succeeds(BRIDGE, honest);
        fails(BRIDGE, honest, Attested.NoQuorum.selector);
        assert(user.balance == 10);
    }

    function test_noGasLimitMakesACreditOfAGoodDelivery(uint24 gas, bool isCoin) external {
        address token = tokens[isCoin ? 0 : 1];
        deposit(token, 10, 1, user);
        bytes memory data = delivery(1);
        (bool success,) = BRIDGE.call{gas: gas % 3_000_000}(data);
        assert(bridged(token, user) == (success ? 10 : 0));
    }

    function test_aFailedDeliveryIsOneCreditAndBlocksNobody() external {
        deposit(COIN, 5, 7, address(refuser));
        deposit(COIN, 6, 1, address(refuser));
        deposit(COIN, 7, 1, user);
        (bool success,) = BRIDGE.call{gas: 1_200_000}(delivery(3));
        assert(success && user.balance == 7 && BRIDGE.balance == RESERVE - 7);
        vm.prank(user, user);
        fails(BRIDGE, abi.encodeCall(bridge.sendBack, (0)), Bridge.NotAllowed.selector);
        vm.prank(address(refuser), user);
        fails(BRIDGE, abi.encodeCall(bridge.sendBack, (0)), Bridge.NotAllowed.selector);
        vm.chainId(Chains.id(7));
        vm.prank(address(refuser), user);
        Chains.SYSTEM.callOn(Chains.id(1), BRIDGE, abi.encodeCall(bridge.sendBack, (0)));
        vm.chainId(Chains.id(1));
        refuser.setOpen(true);
        bridge.retry(1);
        for (uint256 index; index < 3; index++) {
            fails(BRIDGE, abi.encodeCall(bridge.retry, (index)), Bridge.NoCredit.selector);
            fails(BRIDGE, abi.encodeCall(bridge.sendBack, (index)), Bridge.NoCredit.selector);
        }
        (, address to, uint256 amount) = bridge.withdrawals(0);
        assert(address(refuser).balance == 6 && to == address(this) && amount == 5);
    }

    function test_aDelegateWithNoCodeMakesNoCredit() external {
        vm.etch(user, abi.encodePacked(hex"ef0100", PAYEE));
        deposit(COIN, 5, 1, user);
        deposit(COIN, 6, 7, user);
        succeeds(BRIDGE, delivery(2));
        assert(user.balance == 11);
    }

    function test_aCheckpointMustFollowTheLastAndMatchTheQueue() external {
        bridgeAndWithdraw(COIN);
        wait(DELAY);
        for (uint256 fault; fault < 6; fault++) {
            Checkpoint memory next = nextCheckpoint();
            if (fault == 0) next.slot = 1;
            if (fault == 1) next.withdrawals = 0;
            if (fault == 2) next.delivered = 2;
            if (fault == 3) next.served = 0;
            if (fault == 4) next.served = 2;
            if (fault == 5) next.queueHash = "invented";
            fails(PORTAL, posting(next), Portal.BadCheckpoint.selector);
        }
    }

    function test_aPauseVoidsAWaitingCheckpointAndUnusedSignatures() external {
        bridgeAndWithdraw(COIN);
        bytes memory unused = posting(nextCheckpoint());
        portal.pause();
        fails(PORTAL, abi.encodeCall(portal.deposit, (tokens[1], 1, 1, user)), Pausable.EnforcedPause.selector);
        portal.unpause();
        wait(DELAY);
        fails(PORTAL, claiming(1, 0), Portal.TooEarly.selector);
        fails(PORTAL, unused, Attested.NoQuorum.selector);
    }

    function test_aPauseVoidsSignaturesThatFollowedACheckpointWhichAReorgDropped() external {
        Checkpoint memory next = nextCheckpoint();
        bytes32 digest = keccak256(abi.encode("flotilla.checkpoint", portal.id(), portal.round() + 1, next));
        portal.pause();
        portal.unpause();
        fails(PORTAL, abi.encodeCall(portal.post, (next, attest(digest))), Attested.NoQuorum.selector);
    }

    function test_aClaimMustMatchItsLeaf() external {
        bridgeAndWithdraw(COIN);
        wait(DELAY);
        (, bytes32[] memory proof) = bridge.prove(0, 1);
        fails(PORTAL, abi.encodeCall(portal.claim, (1, 0, Withdrawal(COIN, PAYEE, 5), proof)), Portal.BadProof.selector);
        fails(PORTAL, abi.encodeCall(portal.claim, (1, 0, Withdrawal(COIN, user, 4), proof)), Portal.BadProof.selector);
        fails(PORTAL, abi.encodeCall(portal.claim, (1, 1, Withdrawal(COIN, PAYEE, 4), proof)), Portal.BadProof.selector);
        fails(PORTAL, abi.encodeCall(portal.claim, (0, 0, Withdrawal(COIN, PAYEE, 4), proof)), Portal.BadProof.selector);
        portal.claim(1, 0, Withdrawal(COIN, PAYEE, 4), proof);
        assert(PAYEE.balance == 4);
    }

    function test_aFrozenPortalTakesNothingAndPaysOnlyWhatIsProved() external {
        bridgeAndWithdraw(COIN);
        deposit(COIN, 3, 1, user);
        freeze();
        fails(PORTAL, abi.encodeCall(portal.deposit, (tokens[1], 1, 1, user)), Portal.Frozen.selector);
        messages[1].amount++;
        fails(PORTAL, refunding(1), Portal.BadProof.selector);
        for (uint256 fault; fault < 5; fault++) {
            Portal.Holding memory holding = holdings()[0];
            if (fault == 0) holding.amount++;
            if (fault == 1) holding.chain++;
            if (fault == 2) holding.token = tokens[1];
            if (fault == 3) (holding.chain, holding.stateRoots[2]) = (3, holding.stateRoots[1]);
            fails(PORTAL, escaping(holding, fault == 4 ? 2 : 1), Portal.BadProof.selector);
        }
        succeeds(PORTAL, escaping(holdings()[0], 1));
        assert(PORTAL.balance == GENESIS_COIN + 4 + 3);
    }

    function test_aCreditIsRefundedOnceAndOnlyByItsOwnProof() external {
        deposit(COIN, 5, 1, user);
        deposit(COIN, 5, 1, address(refuser));
        succeeds(BRIDGE, delivery(2));
        succeeds(PORTAL, posting(nextCheckpoint()));
        bytes32[] memory roots = holdings()[0].stateRoots;
        fails(PORTAL, refundingCredit(1, roots), Portal.NotFrozen.selector);
        freeze();
        fails(PORTAL, refundingCredit(0, roots), Portal.BadProof.selector);
        messages[1].from = user;
        fails(PORTAL, refundingCredit(1, roots), Portal.BadProof.selector);
        messages[1].from = address(this);
        succeeds(PORTAL, refundingCredit(1, roots));
        fails(PORTAL, refundingCredit(1, roots), Portal.AlreadyPaid.selector);
        assert(PORTAL.balance == GENESIS_COIN + 5);
    }

    function test_theGenesisCoinGoesBackIfAPauseDroppedTheOnlyCheckpoint() external {
        succeeds(PORTAL, posting(nextCheckpoint()));
        portal.pause();
        freeze();
        portal.refundGenesis();
        fails(PORTAL, abi.encodeCall(portal.refundGenesis, ()), Portal.AlreadyPaid.selector);
        fails(PORTAL, escaping(holdings()[0], 1), Portal.BadProof.selector);
        assert(PORTAL.balance == 0);
    }

    function test_noGasLimitTakesBackAWithdrawalThatIsWelcome(uint24 gas) external {
        bridgeAndWithdraw(tokens[1]);
        wait(DELAY);
        bytes memory data = claiming(portal.reclaim.selector, 1, 0);
        vm.prank(user, user);
        (bool success,) = PORTAL.call{gas: gas % 2_000_000}(data);
        assert(balance(tokens[1], user) == 0 && balance(tokens[1], PAYEE) == (success ? 4 : 0));
        fails(PORTAL, abi.encodeCall(portal.offer, (COIN, user, 1)), Vault.NotAllowed.selector);
    }

    function test_aSignerWithADelegateTakesNothingBack() external {
        bridgeAndWithdraw(COIN);
        wait(DELAY);
        bytes memory data = claiming(portal.reclaim.selector, 1, 0);
        vm.etch(user, abi.encodePacked(hex"ef0100", pool));
        vm.prank(user, user);
        fails(PORTAL, data, Vault.NotAllowed.selector);
    }

    function test_aTrusteeWithCodeCannotCauseTheRefusalThatPaysIt() external {
        Lender lender = new Lender();
        vm.etch(TRUSTEE, address(new Borrower()).code);
        bridge.withdraw{value: 4}(COIN, 4, address(lender));
        succeeds(PORTAL, posting(nextCheckpoint()));
        vm.deal(address(lender), 5);
        vm.prank(address(lender), user);
        deposit(COIN, 5, 1, user);
        messages[0].from = address(lender);
        freeze();
        bytes[3] memory calls = [claiming(portal.reclaim.selector, 1, 0), refunding(0), abi.encodeWithSignature("appoint(address)", TRUSTEE)];
        // The second time it is its own agent. A key with a delegate is the transaction's origin too.
        for (uint256 i; i < 6; i++) {
            vm.prank(TRUSTEE, TRUSTEE);
            Borrower(payable(TRUSTEE)).borrow(lender, PORTAL, calls[i % 3]);
        }
        assert(TRUSTEE.balance == 0 && portal.paid(0) == 0);
        succeeds(PORTAL, claiming(portal.claim.selector, 1, 0));
        succeeds(PORTAL, refunding(0));
        assert(address(lender).balance == 9);
    }

    function test_onlyAnAgentThatSendsTheTransactionGetsARefusedPaymentForTheTrustee() external {
        vm.etch(TRUSTEE, address(new Borrower()).code);
        bridge.withdraw{value: 4}(COIN, 4, address(refuser));
        succeeds(PORTAL, posting(nextCheckpoint()));
        wait(DELAY);
        bytes memory data = claiming(portal.reclaim.selector, 1, 0);
        vm.prank(PAYEE, PAYEE);
        fails(PORTAL, data, Vault.NotAllowed.selector);
        vm.prank(TRUSTEE, TRUSTEE);
        succeeds(PORTAL, abi.encodeWithSignature("appoint(address)", PAYEE));
        // As from a constructor, whose contract has no code yet.
        vm.prank(PAYEE, user);
        fails(PORTAL, data, Vault.NotAllowed.selector);
        vm.prank(PAYEE, PAYEE);
        succeeds(PORTAL, data);
        assert(TRUSTEE.balance == 4 && PAYEE.balance == 0);
    }

    function test_theTrusteeCollectsWhatAProxyHolds() external {
        bytes memory code = abi.encodePacked(hex"eff1", uint64(2), pool);
        Portal.Holding memory it = holdings()[0];
        (it.chain, it.amount, it.nonce, it.codeHash) = (1, 1, 1, keccak256(code));
        it.stateRoots[0] = StateProof.rootOfAccount(address(0xbeef), 1, 1, it.codeHash, it.siblings);
        Checkpoint memory next = nextCheckpoint();
        next.stateRoots = keccak256(abi.encodePacked(it.stateRoots));
        succeeds(PORTAL, posting(next));
        freeze();
        vm.prank(TRUSTEE, TRUSTEE);
        portal.recover(address(0xbeef), it, it, code);
        assert(TRUSTEE.balance == 1);
    }

    function test_theTrusteeCollectsWhatAnUnopenedProxyHolds() external {
        uint256 far = Chains.id(2);
        Portal.Holding[] memory all = holdings();
        Portal.Holding memory it = Portal.Holding(1, COIN, 3, 0, 0, all[0].stateRoots, all[0].siblings);
        it.stateRoots[0] = StateProof.rootOfAccount(Chains.proxyOf(far, user), 0, 3, 0, it.siblings);
        Checkpoint memory next = nextCheckpoint();
        next.stateRoots = keccak256(abi.encodePacked(it.stateRoots));
        succeeds(PORTAL, posting(next));
        bytes memory recovery = abi.encodeCall(portal.recoverProxy, (far, user, it));
        fails(PORTAL, recovery, Portal.NotFrozen.selector);
        freeze();
        fails(PORTAL, recovery, Vault.NotAllowed.selector);
        vm.startPrank(TRUSTEE, TRUSTEE);
        fails(PORTAL, abi.encodeCall(portal.recoverProxy, (far + 1, user, it)), Portal.BadProof.selector);
        fails(PORTAL, abi.encodeCall(portal.recoverProxy, (far, user, all[0])), Portal.BadProof.selector);
        succeeds(PORTAL, recovery);
        fails(PORTAL, recovery, Portal.AlreadyPaid.selector);
        assert(TRUSTEE.balance == 3);
    }

    function test_aKeyWithADelegateGetsItsOwnDepositAndACreditThatItDemands() external {
        vm.etch(PAYEE, abi.encodePacked(hex"ef0100", address(refuser)));
        vm.deal(PAYEE, 5);
        vm.prank(PAYEE, PAYEE);
        deposit(COIN, 5, 1, PAYEE);
        messages[0].from = PAYEE;
        deposit(COIN, 6, 1, PAYEE);
        demand(user, 1);
        succeeds(BRIDGE, delivery(3));
        assert(PAYEE.balance == 5 && creditOf(1) == 6);
        demand(PAYEE, 1);
        demand(PAYEE, 1);
        demand(PAYEE, 0);
        succeeds(BRIDGE, delivery(6));
        assert(PAYEE.balance == 11 && creditOf(1) == 0 && BRIDGE.balance == RESERVE - 11);
    }

    function test_aContractIsNeverPaidWithoutItsCode() external {
        vm.deal(pool, 5);
        vm.prank(pool, user);
        deposit(COIN, 5, 1, pool);
        messages[0].from = pool;
        demand(pool, 0);
        succeeds(BRIDGE, delivery(2));
        assert(pool.balance == 0 && creditOf(0) == 5);
    }

    function test_theTrusteeGetsARefundThatItsDepositorRefuses() external {
        vm.deal(pool, 5);
        vm.prank(pool, user);
        deposit(COIN, 5, 1, user);
        messages[0].from = pool;
        freeze();
        vm.prank(TRUSTEE, TRUSTEE);
        succeeds(PORTAL, refunding(0));
        assert(TRUSTEE.balance == 5);
    }

    function test_theTrusteeTakesNeitherAKeysBalanceNorTheReserve() external {
        vm.etch(user, abi.encodePacked(hex"ef0100", PAYEE));
        Portal.Holding[] memory all = holdings();
        Portal.Holding memory reserve = Portal.Holding(1, COIN, 1, 0, BRIDGE.codehash, all[0].stateRoots, all[0].siblings);
        reserve.stateRoots[0] = StateProof.rootOfAccount(BRIDGE, 0, 1, BRIDGE.codehash, reserve.siblings);
        Checkpoint memory next = nextCheckpoint();
        next.stateRoots = keccak256(abi.encodePacked(reserve.stateRoots));
        succeeds(PORTAL, posting(next));
        freeze();
        fails(PORTAL, abi.encodeCall(portal.recover, (pool, all[USERS], all[USERS], pool.code)), Vault.NotAllowed.selector);
        vm.startPrank(TRUSTEE, TRUSTEE);
        fails(PORTAL, abi.encodeCall(portal.recover, (BRIDGE, reserve, reserve, BRIDGE.code)), Vault.NotAllowed.selector);
        fails(PORTAL, abi.encodeCall(portal.recover, (user, all[0], all[0], user.code)), Vault.NotAllowed.selector);
        fails(PORTAL, abi.encodeCall(portal.recover, (user, all[0], all[0], pool.code)), Portal.BadProof.selector);
        fails(PORTAL, abi.encodeCall(portal.recover, (user, all[0], all[USERS], pool.code)), Portal.BadProof.selector);
        Portal.Holding memory invented = holdings()[0];
        (invented.codeHash, invented.stateRoots) = (pool.codehash, reserve.stateRoots);
        fails(PORTAL, abi.encodeCall(portal.recover, (user, all[0], invented, pool.code)), Portal.BadProof.selector);
        portal.recover(pool, all[USERS], all[USERS], pool.code);
    }

    function test_aTokensProofShowsNoCode() external {
        bridgeAndWithdraw(tokens[1]);
        freeze();
        vm.startPrank(TRUSTEE, TRUSTEE);
        Portal.Holding memory it = holdings()[HOLDERS];
        it.codeHash = pool.codehash;
        fails(PORTAL, abi.encodeCall(portal.recover, (user, it, it, pool.code)), Portal.BadProof.selector);
    }

    function test_aTokenPaysNothingBeforeACheckpointHasItsFirstDeposit() external {
        deposit(tokens[1], 10, 1, user);
        succeeds(BRIDGE, delivery(1));
        withdraw(1, 1, tokens[1], 4);
        Checkpoint memory next = nextCheckpoint();
        (next.delivered, next.served, next.queueHash) = (0, 0, portal.id());
        succeeds(PORTAL, posting(next));
        freeze();
        fails(PORTAL, claiming(1, 0), Portal.BadProof.selector);
        fails(PORTAL, escaping(holdings()[HOLDERS], 1), Portal.BadProof.selector);
        succeeds(PORTAL, refunding(0));
    }

    function test_aLaterWithdrawalCannotTakeTheCapFromOneThatWaits() external {
        deposit(COIN, 3 * CAP, 1, user);
        succeeds(BRIDGE, delivery(1));
        withdraw(1, 1, COIN, CAP);
        withdraw(1, 1, COIN, 7, vm.addr(2));
        withdraw(1, 1, COIN, CAP);
        succeeds(PORTAL, posting(nextCheckpoint()));
        wait(DELAY);
        succeeds(PORTAL, claiming(1, 0));
        succeeds(PORTAL, claiming(1, 1));
        fails(PORTAL, claiming(1, 1), Portal.CapReached.selector);
        wait(1 days);
        succeeds(PORTAL, claiming(1, 2));
        succeeds(PORTAL, claiming(1, 1));
        assert(vm.addr(2).balance == 7 && PAYEE.balance == 2 * CAP - 7);
        portal.raiseCap(COIN, CAP + 3);
        succeeds(PORTAL, claiming(1, 2));
        assert(PAYEE.balance == 2 * CAP - 4);
    }

    function test_aClosedTokenTakesNoDepositAndStillPays() external {
        bridgeAndWithdraw(tokens[1]);
        portal.setClosed(tokens[1], true);
        fails(PORTAL, abi.encodeCall(portal.deposit, (tokens[1], 1, 1, user)), Portal.NotListed.selector);
        deposit(tokens[2], 1, 1, user);
        wait(DELAY);
        succeeds(PORTAL, claiming(1, 0));
    }

    function test_badDepositsAndWithdrawalsAreRefused() external {
        fails(PORTAL, abi.encodeCall(portal.deposit, (address(refuser), 1, 1, user)), Portal.NotListed.selector);
        fails(PORTAL, abi.encodeCall(portal.deposit, (COIN, 1, 1, user)), Portal.BadArgument.selector);
        fails(PORTAL, abi.encodeCall(portal.deposit, (tokens[1], 0, 1, user)), Portal.BadArgument.selector);
        fails(PORTAL, abi.encodeCall(portal.deposit, (tokens[1], 1, 0, user)), Portal.BadArgument.selector);
        fails(PORTAL, abi.encodeCall(portal.deposit, (tokens[1], 1, 65, user)), Portal.BadArgument.selector);
        fails(PORTAL, abi.encodeCall(portal.deposit, (tokens[1], 1, 1, address(0))), Portal.BadArgument.selector);
        fails(PORTAL, abi.encodeCall(portal.exit, (new bytes(1025))), Portal.BadArgument.selector);
        fails(BRIDGE, abi.encodeCall(bridge.withdraw, (COIN, 1, user)), Bridge.BadArgument.selector);
        vm.expectRevert();
        bridge.withdraw(tokens[1], 1, user);
        bridgeAndWithdraw(tokens[1]);
        vm.expectRevert();
        bridge.withdraw(tokens[1], 1, user);
    }

    function test_tokensThatAddAFeeFailQuietlyOrReenterAreRefused() external {
        fails(PORTAL, abi.encodeCall(portal.deposit, (newToken(Token.Quirk.AddsFee), 1, 1, user)), Vault.UnsupportedToken.selector);
        address quiet = newToken(Token.Quirk.ReturnsFalse);
        fails(PORTAL, abi.encodeCall(portal.deposit, (quiet, 1, 1, user)), SafeERC20.SafeERC20FailedOperation.selector);
        Token token = Token(newToken(Token.Quirk.CallsBack));
        token.callBackWith(abi.encodeCall(portal.deposit, (address(token), 1, 1, user)));
        deposit(address(token), 10, 1, user);
        assert(bytes4(token.answer()) == ReentrancyGuardTransient.ReentrancyGuardReentrantCall.selector);
    }

    function test_onlyTheBridgeMintsAndBurns() external {
        bridgeAndWithdraw(tokens[1]);
        Wrapped token = Wrapped(bridge.wrapped(tokens[1]));
        assert(token.decimals() == 6 && bytes32(bytes(token.symbol())) == "USD");
        assert(uint256(vm.load(address(token), balanceSlot(user))) == 6);
        fails(address(token), abi.encodeCall(token.mint, (user, 1, messages[0].data)), Chains.WrongSender.selector);
        fails(address(token), abi.encodeCall(token.burn, (user, 1)), Chains.WrongSender.selector);
    }

    function test_onlyTheOwnerListsAndPausesAndNoCapFalls() external {
        bytes[6] memory calls = [
            abi.encodeCall(portal.cancelRotation, ()),
            abi.encodeCall(portal.setClosed, (COIN, true)),
            abi.encodeCall(portal.pause, ()),
            abi.encodeCall(portal.unpause, ()),
            abi.encodeCall(portal.raiseCap, (COIN, CAP + 1)),
            abi.encodeCall(portal.list, (address(refuser), 1, "", 0))
        ];
        for (uint256 i; i < calls.length; i++) {
            vm.prank(user, user);
            fails(PORTAL, calls[i], Ownable.OwnableUnauthorizedAccount.selector);
            succeeds(PORTAL, calls[i]);
        }
        fails(PORTAL, abi.encodeCall(portal.raiseCap, (COIN, CAP)), Portal.BadArgument.selector);
        fails(PORTAL, abi.encodeCall(portal.list, (tokens[1], 1, "", 0)), Portal.BadArgument.selector);
    }
}
