// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

// OpenZeppelin ships its accounts as abstract contracts. These add only a choice of signer and EntryPoint.

import {AccountERC7579Hooked} from "@openzeppelin/contracts/account/extensions/draft-AccountERC7579Hooked.sol";
import {Mode} from "@openzeppelin/contracts/account/utils/draft-ERC7579Utils.sol";
import {IEntryPoint} from "@openzeppelin/contracts/interfaces/IERC4337.sol";
import {ECDSA} from "@openzeppelin/contracts/utils/cryptography/ECDSA.sol";

/// Signed for by `owner`, or, if that is zero, by the key of the EIP-7702 account that delegates to it.
contract ModularAccount is AccountERC7579Hooked {
    IEntryPoint private immutable chosenEntryPoint;
    address private immutable owner;

    constructor(IEntryPoint entryPoint_, address owner_) {
        (chosenEntryPoint, owner) = (entryPoint_, owner_);
    }

    function entryPoint() public view override returns (IEntryPoint) {
        return chosenEntryPoint;
    }

    function _rawSignatureValidation(bytes32 hash, bytes calldata signature) internal view override returns (bool) {
        (address signer, ECDSA.RecoverError problem,) = ECDSA.tryRecoverCalldata(hash, signature);
        return problem == ECDSA.RecoverError.NoError && signer == (owner == address(0) ? address(this) : owner);
    }
}

/// Installs the link while it is made, obeying `home` on every chain, that one included.
contract EarlyAccount is ModularAccount {
    constructor(address link, uint256 home) ModularAccount(IEntryPoint(address(0)), address(0)) {
        uint256[] memory chainIds = new uint256[](1);
        chainIds[0] = home;
        _installModule(4, link, "");
        _installModule(2, link, abi.encode(chainIds));
    }
}

/// Shows its hook only the first execution of a transaction.
contract ForgetfulAccount is ModularAccount {
    bool private transient hasExecuted;

    constructor(IEntryPoint entryPoint_, address owner_) ModularAccount(entryPoint_, owner_) {}

    function hook() public view override returns (address) {
        return hasExecuted && msg.sig != this.isModuleInstalled.selector ? address(0) : super.hook();
    }

    function _execute(Mode mode, bytes calldata execution) internal override returns (bytes[] memory results) {
        results = super._execute(mode, execution);
        hasExecuted = true;
    }
}

/// Stands for a validator that keeps each account's owner.
contract Owners {
    mapping(address account => address) public ownerOf;

    function setOwner(address owner) external {
        ownerOf[msg.sender] = owner;
    }

    function isModuleType(uint256 moduleTypeId) external pure returns (bool) {
        return moduleTypeId == 1;
    }

    function onInstall(bytes calldata) external {}

    function onUninstall(bytes calldata) external {}
}

/// Pays for every operation.
contract Sponsor {
    struct Operation { address sender; uint256 nonce; bytes initCode; bytes callData; bytes32 accountGasLimits;
        uint256 preVerificationGas; bytes32 gasFees; bytes paymasterAndData; bytes signature; }

    function validatePaymasterUserOp(Operation calldata, bytes32, uint256) external pure returns (bytes memory, uint256) {
        return ("", 0);
    }
}
