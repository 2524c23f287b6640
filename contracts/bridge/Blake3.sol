// SPDX-License-Identifier: MIT OR Apache-2.0
pragma solidity ^0.8.28;

/// BLAKE3 of exactly 64 bytes, which is one compression. A row of its state is one word: four 32-bit lanes, 64 bits apart.
library Blake3 {
    uint256 private constant LANES = 0xffffffff_00000000ffffffff_00000000ffffffff_00000000ffffffff;
    uint256 private constant IV_FIRST = 0x6a09e667_00000000bb67ae85_000000003c6ef372_00000000a54ff53a;
    uint256 private constant IV_SECOND = 0x510e527f_000000009b05688c_000000001f83d9ab_000000005be0cd19;
    /// A counter of 0, a length of 64, and the flags CHUNK_START, CHUNK_END and ROOT.
    uint256 private constant PARAMETERS = (64 << 64) | 1 | 2 | 8;

    function hash(bytes memory input) internal pure returns (bytes32) {
        assert(input.length == 64);
        uint256[16] memory m = _words(abi.decode(input, (uint256[2])));
        (uint256 a, uint256 b, uint256 c, uint256 d) = (IV_FIRST, IV_SECOND, IV_FIRST, PARAMETERS);
        for (uint256 round; round < 7; round++) {
            (a, b, c, d) = _mix(a, b, c, d, _row(m, 0), _row(m, 1));
            (b, c, d) = (_turn(b, 64), _turn(c, 128), _turn(d, 192));
            (a, b, c, d) = _mix(a, b, c, d, _row(m, 8), _row(m, 9));
            (b, c, d) = (_turn(b, 192), _turn(c, 128), _turn(d, 64));
            m = [m[2], m[6], m[3], m[10], m[7], m[0], m[4], m[13], m[1], m[11], m[12], m[5], m[9], m[14], m[15], m[8]];
        }
        return bytes32((_bytes(a ^ c) << 128) | _bytes(b ^ d));
    }

    /// The function G, on all four columns.
    function _mix(uint256 a, uint256 b, uint256 c, uint256 d, uint256 x, uint256 y) private pure returns (uint256, uint256, uint256, uint256) {
        unchecked {
            a = (a + b + x) & LANES;
            d = _rotate(d ^ a, 16);
            c = (c + d) & LANES;
            b = _rotate(b ^ c, 12);
            a = (a + b + y) & LANES;
            d = _rotate(d ^ a, 8);
            c = (c + d) & LANES;
            return (a, _rotate(b ^ c, 7), c, d);
        }
    }

    /// Rotates each lane right.
    function _rotate(uint256 row, uint256 bits) private pure returns (uint256) {
        return ((row | (row << 32)) >> bits) & LANES;
    }

    /// Rotates a whole row left, which makes columns of the diagonals.
    function _turn(uint256 row, uint256 bits) private pure returns (uint256) {
        unchecked {
            return (row << bits) | (row >> (256 - bits));
        }
    }

    /// Every second word from `first`.
    function _row(uint256[16] memory m, uint256 first) private pure returns (uint256) {
        unchecked {
            return (m[first] << 192) | (m[first + 2] << 128) | (m[first + 4] << 64) | m[first + 6];
        }
    }

    function _words(uint256[2] memory halves) private pure returns (uint256[16] memory m) {
        unchecked {
            for (uint256 i; i < 16; i++) m[i] = _swap(halves[i / 8] >> (224 - 32 * (i % 8)));
        }
    }

    function _bytes(uint256 row) private pure returns (uint256) {
        return (_swap(row >> 192) << 96) | (_swap(row >> 128) << 64) | (_swap(row >> 64) << 32) | _swap(row);
    }

    /// The low four bytes, reversed.
    function _swap(uint256 x) private pure returns (uint256) {
        return ((x & 0xff) << 24) | ((x & 0xff00) << 8) | ((x >> 8) & 0xff00) | ((x >> 24) & 0xff);
    }
}
