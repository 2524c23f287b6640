// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.24;

import {ERC721A} from "erc721a/contracts/ERC721A.sol";

/// A public sale of ERC721A tokens, with a price, a supply and a limit for each wallet.
contract Drop is ERC721A("Drop", "DROP") {
    uint256 public immutable price;
    uint256 public immutable supply;
    uint256 public immutable perWallet;

    error Underpaid();
    error SoldOut();
    error OverLimit();

    constructor(uint256 price_, uint256 supply_, uint256 perWallet_) {
        (price, supply, perWallet) = (price_, supply_, perWallet_);
    }

    function mint(uint256 quantity) external payable {
        if (msg.value < price * quantity) revert Underpaid();
        if (_totalMinted() + quantity > supply) revert SoldOut();
        if (_numberMinted(msg.sender) + quantity > perWallet) revert OverLimit();
        _safeMint(msg.sender, quantity);
    }
}
