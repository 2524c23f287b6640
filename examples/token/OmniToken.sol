// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {Chains} from "@flotilla/sdk/contracts/Chains.sol";
import {ERC20} from "../../contracts/tidewater/ERC20.sol";

/// One token with a copy on every chain. Tokens move by burning here and minting there in one transaction, so
/// none are ever in flight.
///
/// Each copy trusts its own address on other chains. That is safe only if it was deployed through the CREATE2
/// factory, where the address commits to the code and the constructor's arguments.
contract OmniToken is ERC20 {
    string public constant name = "Omni";
    string public constant symbol = "OMNI";

    error NoCopyOn(uint256 chainId);

    constructor(uint256 issuingChain, address holder, uint256 supply) {
        if (block.chainid == issuingChain) _mint(holder, supply);
    }

    function transferTo(uint256 chainId, address to, uint256 amount) external {
        _burn(msg.sender, amount);
        bytes memory answer = Chains.callOn(chainId, address(this), 0, abi.encodeCall(this.arrive, (block.chainid, to, amount)));
        // Before version 4 of the rules, a crossing to an address with no code succeeds. The tokens would be lost.
        if (answer.length == 0) revert NoCopyOn(chainId);
    }

    function arrive(uint256 fromChain, address to, uint256 amount) external returns (bool) {
        Chains.requireSender(fromChain, address(this));
        _mint(to, amount);
        return true;
    }

    /// The supply on these chains together, all read at one instant.
    function supplyOn(uint256[] calldata chainIds) external view returns (uint256 sum) {
        for (uint256 i; i < chainIds.length; i++) {
            sum += abi.decode(Chains.readOn(chainIds[i], address(this), abi.encodeCall(this.totalSupply, ())), (uint256));
        }
    }
}
