// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.20;

interface Implementer {
    function canImplementInterfaceForAddress(bytes32 id, address account) external view returns (bytes32);
}

/// The registry of ERC-1820, at its address.
contract Registry {
    enum Support { Unknown, No, Yes }

    bytes4 private constant ERC165 = 0x01ffc9a7;

    mapping(address account => mapping(bytes32 id => address)) private implementers;
    /// Zero for an account that manages itself.
    mapping(address account => address) private managers;
    mapping(address account => mapping(bytes4 id => Support)) private cache;

    event InterfaceImplementerSet(address indexed addr, bytes32 indexed interfaceHash, address indexed implementer);
    event ManagerChanged(address indexed addr, address indexed newManager);

    function getInterfaceImplementer(address account, bytes32 id) external view returns (address) {
        if (account == address(0)) account = msg.sender;
        if (!isErc165(id)) return implementers[account][id];
        return implementsERC165Interface(account, bytes4(id)) ? account : address(0);
    }

    function setInterfaceImplementer(address account, bytes32 id, address implementer) external {
        if (account == address(0)) account = msg.sender;
        requireManager(account);
        require(!isErc165(id), "Must not be an ERC165 hash");
        if (implementer != address(0) && implementer != msg.sender) {
            bytes32 answer = Implementer(implementer).canImplementInterfaceForAddress(id, account);
            require(answer == keccak256("ERC1820_ACCEPT_MAGIC"), "Does not implement the interface");
        }
        implementers[account][id] = implementer;
        emit InterfaceImplementerSet(account, id, implementer);
    }

    function getManager(address account) public view returns (address manager) {
        manager = managers[account];
        if (manager == address(0)) manager = account;
    }

    function setManager(address account, address manager) external {
        requireManager(account);
        managers[account] = manager == account ? address(0) : manager;
        emit ManagerChanged(account, manager);
    }

    function interfaceHash(string calldata name) external pure returns (bytes32) {
        return keccak256(bytes(name));
    }

    function updateERC165Cache(address account, bytes4 id) external {
        cache[account][id] = implementsERC165InterfaceNoCache(account, id) ? Support.Yes : Support.No;
    }

    function implementsERC165Interface(address account, bytes4 id) public view returns (bool) {
        Support known = cache[account][id];
        return known == Support.Unknown ? implementsERC165InterfaceNoCache(account, id) : known == Support.Yes;
    }

    function implementsERC165InterfaceNoCache(address account, bytes4 id) public view returns (bool) {
        return answers(account, ERC165, 1) && answers(account, 0xffffffff, 0) && answers(account, id, 1);
    }

    function answers(address account, bytes4 id, uint256 expected) private view returns (bool) {
        (bool success, bytes memory output) = account.staticcall{gas: 30_000}(abi.encodeWithSelector(ERC165, id));
        return success && output.length >= 32 && uint256(bytes32(output)) == expected;
    }

    function requireManager(address account) private view {
        require(getManager(account) == msg.sender, "Not the manager");
    }

    function isErc165(bytes32 id) private pure returns (bool) {
        return id << 32 == 0;
    }
}
