// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {CHAINS, Rejected, requirePeer} from "./Peer.sol";
import {Token} from "./Token.sol";

/// Debits the caller's tokens on this chain and credits recipients on others.
contract Payments {
    struct Credit { uint256 chainId; address to; uint256 amount; }

    function pay(Token token, Credit[] calldata credits, bool reject) external {
        uint256 total;
        for (uint256 i; i < credits.length; i++) total += credits[i].amount;
        token.debit(msg.sender, total);
        for (uint256 i; i < credits.length; i++) {
            Credit calldata credit = credits[i];
            bool rejectThis = reject && i == credits.length - 1;
            CHAINS.callOn(
                credit.chainId, address(this), abi.encodeCall(this.deliver, (block.chainid, token, credit.to, credit.amount, rejectThis))
            );
        }
    }

    function deliver(uint256 fromChain, Token token, address to, uint256 amount, bool reject) external {
        requirePeer(fromChain, address(this));
        token.credit(to, amount);
        if (reject) revert Rejected();
    }
}
