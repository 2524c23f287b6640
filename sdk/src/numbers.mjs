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
