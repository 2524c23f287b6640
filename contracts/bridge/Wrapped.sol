// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {ERC20} from "@openzeppelin/contracts/token/ERC20/ERC20.sol";
import {Create2} from "@openzeppelin/contracts/utils/Create2.sol";
import {Chains} from "../Chains.sol";
import {BRIDGE} from "./Protocol.sol";

address constant CREATE2_FACTORY = 0x4e59b44847b379578588920cA78FbF26c0B4956C;

/// The same on every chain. The salt is the token's address on Ethereum.
function wrappedAddress(address token, bytes32 creationCodeHash) pure returns (address) {
    return Create2.computeAddress(bytes32(uint256(uint160(token))), creationCodeHash, CREATE2_FACTORY);
}

/// Where `Wrapped` stores a balance.
function balanceSlot(address holder) pure returns (bytes32) {
    return keccak256(abi.encode(holder, 0));
}

/// A token of Ethereum on one chain. Whoever deploys it, only the bridge can name, mint or burn it.
contract Wrapped is ERC20("", "") {
    string private label;
    uint8 private digits;

    modifier onlyBridge() {
        Chains.requireSender(Chains.id(1), BRIDGE);
        _;
    }

    function mint(address to, uint256 amount, bytes calldata symbolAndDecimals) external onlyBridge {
        (label, digits) = abi.decode(symbolAndDecimals, (string, uint8));
        _mint(to, amount);
    }

    function burn(address from, uint256 amount) external onlyBridge {
        _burn(from, amount);
    }

    function name() public view override returns (string memory) {
        return string.concat("Bridged ", label);
    }

    function symbol() public view override returns (string memory) {
        return label;
    }

    function decimals() public view override returns (uint8) {
        return digits;
    }
}
