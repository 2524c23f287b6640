/**
 * A number that may have come from JSON or a database. viem's `toHex` would encode the characters of a string.
 * @param {string} name @param {unknown} value
 */
export function wholeNumber(name, value) {
  const isExact = typeof value === "bigint" || typeof value === "string" || Number.isSafeInteger(value);
  if (!isExact || !/^(\d+|0x[\da-f]+)$/i.test(`${value}`)) throw new TypeError(`${name} must be a whole number, such as a bigint`);
  return BigInt(`${value}`);
}

/** @param {string} name @param {unknown} value */
export const optionalNumber = (name, value) => (value === undefined || value === null ? undefined : wholeNumber(name, value));

/**
 * The coin that a call pays. It may name none, but `null`, or `undefined` with nothing else to do, is an amount that is missing.
 * @param {{ value?: unknown, data?: string, authorizationList?: unknown }} call
 */
export function amountOf(call) {
  const hasPurpose = (call.data ?? "0x") !== "0x" || call.authorizationList !== undefined;
  return call.value === undefined && (hasPurpose || !("value" in call)) ? undefined : wholeNumber("value", call.value);
}

/** A misspelt field would leave an amount or a token at its default. @param {object} rest @param {string} owner */
export function refuseSurplus(rest, owner) {
  const surplus = Object.entries(rest).find(([, given]) => given !== undefined);
  if (surplus) throw new TypeError(`${surplus[0]} is not a parameter of ${owner}`);
}

/**
 * viem takes any first two characters for `0x` when it signs, so it would sign other bytes than were simulated.
 * @param {unknown} data
 */
export function checkData(data) {
  if (data === undefined || data === null) return;
  if (typeof data !== "string" || !/^0x[\da-fA-F]*$/.test(data) || data.length % 2 > 0) throw new TypeError("data must be whole bytes in hex, after 0x");
}
