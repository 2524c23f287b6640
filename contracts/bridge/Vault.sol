// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

import {IERC20, SafeERC20} from "@openzeppelin/contracts/token/ERC20/utils/SafeERC20.sol";
import {Address} from "@openzeppelin/contracts/utils/Address.sol";
import {Math} from "@openzeppelin/contracts/utils/math/Math.sol";
import {COIN} from "./Protocol.sol";

/// How the portal takes and pays assets, whatever a token or a recipient does.
abstract contract Vault {
    using SafeERC20 for IERC20;

    /// A payment that fails with this much counts as refused.
    uint256 private constant PAYMENT_GAS = 1_000_000;
    uint256 private constant GAS_TO_CALL = 10_000;

    /// A token's deposits, less what has been settled. Coin is not counted.
    mapping(address token => uint256) public owed;

    event PaidShort(address indexed token, uint256 due, uint256 paid);
    event Redirected(address indexed token, address indexed refuser, address indexed to, uint256 amount);

    error UnsupportedToken();
    error Shortfall();
    error TooLittleGas();
    error NotAllowed();

    /// It is external only so that it can fail alone.
    function offer(address token, address to, uint256 amount) external {
        require(msg.sender == address(this), NotAllowed());
        _send(token, to, amount);
    }

    /// Refuses a token that charges its sender on top of the amount, because each payment would then cost other users.
    function _take(IERC20 token, uint128 amount) internal returns (uint128) {
        (uint256 ours, uint256 theirs) = (token.balanceOf(address(this)), token.balanceOf(msg.sender));
        require(ours >= owed[address(token)], Shortfall());
        token.safeTransferFrom(msg.sender, address(this), amount);
        uint256 arrived = token.balanceOf(address(this)) - ours;
        require(arrived <= amount && token.balanceOf(msg.sender) + amount >= theirs, UnsupportedToken());
        owed[address(token)] += arrived;
        return uint128(arrived);
    }

    /// Settles a debt. `standIn`, unless it is zero, gets what `to` refuses.
    function _pay(address token, address to, uint256 due, address standIn) internal {
        uint256 amount = token == COIN ? due : _share(token, due);
        // A shortfall may pass, so no stranger may settle for less.
        require(amount == due || msg.sender == to || standIn != address(0), Shortfall());
        if (standIn == address(0)) return _send(token, to, amount);
        require(gasleft() >= (PAYMENT_GAS * 64) / 63 + GAS_TO_CALL, TooLittleGas());
        try this.offer{gas: PAYMENT_GAS}(token, to, amount) {}
        catch {
            emit Redirected(token, to, standIn, amount);
            _send(token, standIn, amount);
        }
    }

    /// All holders bear a shortfall alike, whoever comes first.
    function _share(address token, uint256 due) private returns (uint256 amount) {
        (uint256 held, uint256 total) = (IERC20(token).balanceOf(address(this)), owed[token]);
        owed[token] = total - due;
        if (held >= total) return due;
        amount = Math.mulDiv(due, held, total);
        emit PaidShort(token, due, amount);
    }

    function _send(address token, address to, uint256 amount) private {
        if (token == COIN) Address.sendValue(payable(to), amount);
        else IERC20(token).safeTransfer(to, amount);
    }
}
