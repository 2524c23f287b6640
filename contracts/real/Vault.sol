// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {ERC20, ERC4626, IERC20} from "@openzeppelin/contracts/token/ERC20/extensions/ERC4626.sol";

/// OpenZeppelin's ERC-4626, which is abstract.
contract Vault is ERC4626 {
    constructor(IERC20 asset) ERC20("Vault", "VAULT") ERC4626(asset) {}
}
