// Checks a reply of flotilla_getProof from the documented formats alone.
// @ts-check

import assert from "node:assert/strict";
import { blake3 } from "@noble/hashes/blake3";
import { bytesToBigInt, concat, hexToBytes, keccak256, pad, toHex } from "viem";

/** @import { Hex } from "viem" */
/** @typedef {{ path: Uint8Array, value?: Uint8Array }} Key */

const EMPTY = new Uint8Array(32);
const [TAG_EMPTY, TAG_SUBTREE, TAG_LISTED] = [0, 1, 2];

/** @param {Uint8Array[]} parts */
const hash = (...parts) => blake3(concat(parts));
/** @param {Uint8Array} node @param {boolean} isLeaf */
const mark = (node, isLeaf) => node.map((byte, at) => (at > 0 ? byte : isLeaf ? byte | 0x80 : byte & 0x7f));
/** @param {Uint8Array} value */
const padded = (value) => concat([value, value.length < 64 ? Uint8Array.of(...Array(63 - value.length).fill(0), value.length) : Uint8Array.of(0)]);
/** Whether a path begins with `place`, a string of bits. @param {Uint8Array} path @param {string} place */
const isUnder = (path, place) => [...place].every((bit, depth) => ((path[depth >> 3] >> (7 - (depth & 7))) & 1) === Number(bit));

/** A leaf with no sibling moves up. @param {Uint8Array[]} pair */
function join(pair) {
  const filled = pair.filter((node) => node.some(Boolean));
  return filled.length === 2 || filled[0]?.[0] < 0x80 ? mark(hash(...pair), false) : (filled[0] ?? EMPTY);
}

/** Reads bytes and varints in turn. @param {Uint8Array} bytes @param {number} at */
function reader(bytes, at) {
  function take(/** @type {number} */ length) {
    assert.ok(at + length <= bytes.length, "it ends early");
    return bytes.subarray(at, (at += length));
  }
  /** @returns {bigint} */
  const varint = (byte = BigInt(take(1)[0])) => (byte < 0x80n ? byte : byte - 0x80n + 0x80n * varint());
  return { take, varint, sized: () => take(Number(varint())) };
}

/** One shard's root. It gives each key that is present its value. @param {Uint8Array} witness @param {Key[]} keys @param {string} shard */
function shardRoot(witness, keys, shard) {
  const { take, varint, sized } = reader(witness, 1);
  const tags = sized();
  let count = 0;
  /** @param {string} place @returns {Uint8Array} */
  function visit(place) {
    const [tag, under] = [(tags[count >> 2] >> (2 * (count++ & 3))) & 3, keys.filter(({ path }) => isUnder(path, place))];
    if (tag === TAG_EMPTY) return EMPTY;
    if (tag === TAG_SUBTREE && under.length > 0) return mark(hash(visit(`${place}0`), visit(`${place}1`)), false);
    if (tag === TAG_SUBTREE) {
      const node = take(32);
      // It would move up, so only its path can show which shard it is in.
      assert.ok(place !== shard || node[0] < 0x80, "a shard's only leaf is hidden");
      return node;
    }
    if (tag !== TAG_LISTED) {
      const path = take(32);
      assert.ok(isUnder(path, place), "a leaf is out of place");
      assert.ok(under.every((key) => toHex(key.path) !== toHex(path)), "a key's value is hidden");
      return mark(hash(path, take(32)), true);
    }
    const key = under[under.length > 1 ? Number(varint()) : 0];
    key.value = sized();
    return mark(hash(key.path, hash(padded(key.value))), true);
  }
  return visit(shard);
}

/** @param {Uint8Array} bytes */
const number = (bytes) => bytesToBigInt(pad(bytes));

/** A value's fields follow a format version and a kind. @param {Key} key */
function account({ value }) {
  if (!value) return [0n, 0n, keccak256("0x")];
  const { take, varint, sized } = reader(value, 2);
  return [varint(), number(sized()), take(1)[0] ? toHex(sized()) : keccak256("0x")];
}

/** The root that a reply's proof leads to, and its storage words. It throws unless the proof shows all that the reply says.
 * Compare the root with one that you trust, and the reply's address and keys with those that you asked for.
 * @param {{ address: Hex, nonce: Hex, balance: Hex, codeHash: Hex, storage: { key: Hex, value: Hex }[], proof: Hex[] }} reply */
export function openProof({ address, nonce, balance, codeHash, storage, proof }) {
  const [bits, witnesses] = [Math.log2(proof.length), [...proof]];
  assert.ok(Number.isInteger(bits) && bits <= 8, "no chain has that many shards");
  /** @param {bigint} slot @param {number} kind @returns {Key} */
  const key = (slot, kind) => ({ path: hash(pad(hexToBytes(address), { size: 20 }), hexToBytes(toHex(slot, { size: 32 })), new Uint8Array(11), Uint8Array.of(kind)) });
  const [own, words] = [key(0n, 0), new Map(storage.map((item) => [BigInt(item.key), key(BigInt(item.key), 1)]))];
  // A witness counts keys in the order of their paths.
  const keys = [own, ...words.values()].sort((one, other) => Buffer.compare(one.path, other.path));
  /** @param {string} place @returns {Uint8Array} */
  const root = (place) => (place.length < bits ? join([root(`${place}0`), root(`${place}1`)]) : shardRoot(hexToBytes(witnesses.shift() ?? "0x"), keys, place));
  const stateRoot = toHex(root(""));
  const values = storage.map((item) => words.get(BigInt(item.key))?.value).map((value) => (value ? number(reader(value, 2).sized()) : 0n));
  assert.deepEqual(account(own), [BigInt(nonce), BigInt(balance), codeHash], "the proof shows another account");
  assert.deepEqual(values, storage.map((item) => BigInt(item.value)), "the proof shows other words");
  return { stateRoot, values: values.map((value) => toHex(value)) };
}
