// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.20;

interface Chains {
    function callOn(uint256 chainId, address to, bytes calldata data) external payable returns (bytes memory);
}

contract Counter {
    uint256 public count;
    mapping(uint256 => uint256) public cells;

    event Added(address indexed by, uint256 indexed amount, uint256 count);
    event Touched();

    error TooMuch(uint256 amount);

    function add(uint256 amount) public payable returns (uint256) {
        require(amount != 13, "unlucky");
        if (amount > 1000) revert TooMuch(amount);
        count += amount;
        emit Added(msg.sender, amount, count);
        emit Touched();
        return count;
    }

    /// Adds here, and then at `far` on another chain.
    function addBoth(uint256 chainId, address far, uint256 amount, uint256 farAmount) external returns (uint256) {
        add(amount);
        bytes memory result = Chains(address(0xf107)).callOn(chainId, far, abi.encodeCall(this.add, (farAmount)));
        return abi.decode(result, (uint256));
    }

    /// Each level keeps back a 64th of its gas, so this needs a higher limit than it uses.
    function nest(uint256 depth) external {
        if (depth == 0) for (uint256 i; i < 20; i++) cells[count++] = 1;
        else this.nest(depth - 1);
    }

    function store(uint256 key, uint256 value) external {
        cells[key] = value;
    }

    function divide(uint256 by) external view returns (uint256) {
        return count / by;
    }
}
