export * from "./bridge.mjs";
export * from "./errors.mjs";
export * from "./finality.mjs";
export * from "./lookups.mjs";
export * from "./network.mjs";
export * from "./send.mjs";
export * from "./system.mjs";
export { declareChains } from "./declare.mjs";
export { resend } from "./deliver.mjs";
