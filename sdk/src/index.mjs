/** @typedef {import("./errors.mjs").Receipt} Receipt */
/** @typedef {import("./errors.mjs").Revert} Revert */

export * from "./bridge.mjs";
export * from "./finality.mjs";
export * from "./lookups.mjs";
export * from "./network.mjs";
export * from "./payments.mjs";
export * from "./send.mjs";
export * from "./sender.mjs";
export * from "./system.mjs";
export { declareChains } from "./declare.mjs";
export { resend } from "./deliver.mjs";
export { DroppedError, RefusedError, RevertedError, UnknownOutcomeError, decodeRevert } from "./errors.mjs";
export { throughProxy } from "./proxies.mjs";
