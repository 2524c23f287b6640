// Deploys a counter, and has it add to one on another chain.

const { buildModule } = require("@nomicfoundation/hardhat-ignition/modules");

module.exports = buildModule("Crossing", (m) => {
  const counter = m.contract("Counter", require("../../Counter.json"));
  m.call(counter, "addBoth", [Number(process.env.FAR_CHAIN), process.env.FAR_COUNTER, 1, 2]);
  return { counter };
});
