// Checks a reply of flotilla_getProof from the documented formats alone.
// @ts-check

import assert from "node:assert/strict";
import { blake3 } from "@noble/hashes/blake3";
import { bytesToBigInt, concat, hexToBytes, toHex } from "viem";

/** @typedef {{ path: Uint8Array, value?: Uint8Array }} Key */

const EMPTY = new Uint8Array(32);
const [TAG_EMPTY, TAG_SUBTREE, TAG_LISTED] = [0, 1, 2];

/** @param {Uint8Array[]} parts */
const hash = (...parts) => blake3(concat(parts));
/** @param {Uint8Array} node @param {boolean} isLeaf */
const mark = (node, isLeaf) => node.map((byte, at) => (at > 0 ? byte : isLeaf ? byte | 0x80 : byte & 0x7f));
/** @param {Uint8Array} value */
const padded = (value) => concat([value, value.length < 64 ? Uint8Array.of(...Array(63 - value.length).fill(0), value.length) : Uint8Array.of(0)]);
/** @param {Key[]} keys @param {number} depth */
const split = (keys, depth) => [0, 1].map((side) => keys.filter(({ path }) => ((path[depth >> 3] >> (7 - (depth & 7))) & 1) === side));

/** A leaf with no sibling moves up. @param {Uint8Array[]} pair */
function join(pair) {
  const filled = pair.filter((node) => node.some(Boolean));
  return filled.length === 2 || filled[0]?.[0] < 0x80 ? mark(hash(...pair), false) : (filled[0] ?? EMPTY);
}

/** One shard's root. It gives each key that is present its value. @param {Uint8Array} witness @param {Key[]} keys @param {number} bits */
function shardRoot(witness, keys, bits) {
  let [at, count] = [1, 0];
  const take = (/** @type {number} */ length) => witness.subarray(at, (at += length));
  /** @returns {number} */
  const varint = (byte = take(1)[0]) => (byte < 0x80 ? byte : byte - 0x80 + 0x80 * varint());
  const tags = take(varint());
  /** @param {Key[]} under @param {number} depth @returns {Uint8Array} */
  function visit(under, depth) {
    const tag = (tags[count >> 2] >> (2 * (count++ & 3))) & 3;
    if (tag === TAG_EMPTY) return EMPTY;
    if (tag === TAG_SUBTREE) return under.length === 0 ? take(32) : mark(hash(...split(under, depth).map((side) => visit(side, depth + 1))), false);
    if (tag !== TAG_LISTED) {
      const path = take(32);
      assert.ok(under.every((key) => toHex(key.path) !== toHex(path)), "a key's value is hidden");
      return mark(hash(path, take(32)), true);
    }
    const key = under[under.length > 1 ? varint() : 0];
    key.value = take(varint());
    return mark(hash(key.path, hash(padded(key.value))), true);
  }
  return visit(keys, bits);
}

/** The root that a reply's proof leads to, and the storage words that it shows.
 * @param {{ address: import("viem").Hex, storage: { key: import("viem").Hex }[], proof: import("viem").Hex[] }} reply */
export function openProof({ address, storage, proof }) {
  /** @param {Uint8Array} slot @param {number} kind @returns {Key} */
  const key = (slot, kind) => ({ path: hash(hexToBytes(address), slot, new Uint8Array(11), Uint8Array.of(kind)) });
  const distinct = new Map(storage.map((item) => [item.key, key(hexToBytes(item.key), 1)]));
  const [words, bits, witnesses] = [storage.flatMap((item) => distinct.get(item.key) ?? []), Math.log2(proof.length), [...proof]];
  /** @param {Key[]} keys @param {number} depth @returns {Uint8Array} */
  const root = (keys, depth) =>
    depth < bits ? join(split(keys, depth).map((side) => root(side, depth + 1))) : shardRoot(hexToBytes(witnesses.shift() ?? "0x"), keys, bits);
  // A witness counts keys in the order of their paths.
  const keys = [key(EMPTY, 0), ...distinct.values()].sort((one, other) => Buffer.compare(one.path, other.path));
  const stateRoot = toHex(root(keys, 0));
  // A word follows a format version, a kind and its length.
  return { stateRoot, values: words.map(({ value }) => toHex(value ? bytesToBigInt(value.subarray(3)) : 0)) };
}
