require("@nomicfoundation/hardhat-ignition");

/** @type {import("hardhat/config").HardhatUserConfig} */
module.exports = {
  defaultNetwork: "flotilla",
  networks: { flotilla: { url: process.env.RPC_URL, accounts: [process.env.KEY] } },
  ignition: { requiredConfirmations: 1, blockPollingInterval: 200 },
};
