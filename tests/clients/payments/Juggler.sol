// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {IChains} from "@flotilla/sdk/contracts/IChains.sol";

contract Doomed {
    function end(address payable heir) external {
        selfdestruct(heir);
    }

    constructor() payable {}

    receive() external payable {}
}

/// Moves coin and a token of its own in whatever way a seed says. It is at one address on `count` chains.
contract Juggler {
    event Transfer(address indexed from, address indexed to, uint256 value);

    IChains constant CHAINS = IChains(0x000000000000000000000000000000000000F107);
    address immutable self = address(this);
    uint256 immutable firstChain;
    uint256 immutable count;

    constructor(uint256 firstChain_, uint256 count_) {
        (firstChain, count) = (firstChain_, count_);
    }

    receive() external payable {}

    function play(uint256 seed, uint256 depth) external payable {
        for (uint256 step; step < 4; step++) {
            seed = uint256(keccak256(abi.encode(seed)));
            act(seed, depth);
        }
        require(seed % 5 != 0);
    }

    function act(uint256 seed, uint256 depth) private {
        address payable payee = payable(address(uint160(0xfee000 + (seed >> 16) % 4)));
        (uint256 amount, uint256 kind) = ((seed >> 32) % 9, (seed >> 64) % (depth == 0 ? 4 : 9));
        uint256 chain = firstChain + (seed >> 96) % count;
        bytes memory again = abi.encodeCall(this.play, (seed >> 1, depth == 0 ? 0 : depth - 1));
        bool done;
        if (kind == 0) payee.transfer(amount);
        else if (kind == 1) emit Transfer(self, amount == 1 ? self : payee, amount);
        else if (kind == 2) new Doomed{value: amount}().end(payee);
        else if (kind == 3) (done,) = address(CHAINS).call{value: amount}(abi.encodeCall(IChains.callOn, (chain, payee, "")));
        else if (kind == 4) (done,) = self.call{value: amount}(again);
        else if (kind == 5) (done,) = self.delegatecall(again);
        else (done,) = address(CHAINS).call{value: amount}(abi.encodeCall(IChains.callOn, (chain, self, again)));
    }

    /// Pays a contract 1, which it passes on, and then 2, which is burnt with it.
    function burn(address payable heir) external {
        Doomed doomed = new Doomed{value: 1}();
        doomed.end(heir);
        payable(doomed).transfer(2);
    }

    /// So many payments that they fill several pages.
    function spray(uint256 times) external {
        for (uint256 i = 1; i <= times; i++) emit Transfer(self, address(1), i);
    }
}
