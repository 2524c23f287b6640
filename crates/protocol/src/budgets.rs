//! Every limit that a reader of frames and records applies, and the budgets that keep a builder within them.
//!
//! A builder cannot know a frame's bytes until it has encoded them, and by then it has built on the frame. So it
//! budgets [weight](crate::weight), which bounds them, as it executes. A budget only decides where a frame or a
//! slot ends. It never changes a result, and no reader checks one: older records may exceed the slot's.

use crate::{MAX_CHAINS, TX_GAS_CAP, weight};

// What readers refuse.

/// A signed transaction, as in geth.
pub const MAX_TX_BYTES: usize = 128 << 10;
/// A part once it is decompressed, and again once it is unpacked, counting 32 bytes for each item of a list.
pub const MAX_PART_BYTES: usize = 64 << 20;
/// A frame's header, its length included.
pub const MAX_FRAME_HEADER_BYTES: usize = 8 << 10;
/// A frame as the log stores it.
pub const MAX_FRAME_BYTES: usize = 128 << 20;
/// A request or response between nodes.
pub const MAX_MESSAGE_BYTES: usize = 256 << 20;
/// A record as one object in the archive. S3 takes no more in one upload.
pub const MAX_OBJECT_BYTES: u64 = 5_000_000_000;

/// How much of a record an outsider asks a gateway for at once. A larger block comes in pieces of this size.
pub const RECORD_PIECE_BYTES: usize = 16 << 20;

// What one transaction can do. Gas bounds these, so every transaction fits in an empty frame and an empty slot.

/// Its weight on all chains together. Crossings, which both of their chains record, weigh most for their gas.
pub const MAX_TX_WEIGHT: u64 = 34 << 20;
/// Its weight on any one chain.
pub const MAX_TX_CHAIN_WEIGHT: u64 = 20 << 20;
/// The code that it reads or writes.
pub const MAX_TX_CODE_BYTES: u64 = 160 << 20;
/// One contract that it deploys.
pub const MAX_CODE_BYTES: u64 = 24 << 10;
/// The keys that it reads or writes. An access that is paid for brings at most an account, a delegate and their code.
pub const MAX_TX_KEYS: u64 = TX_GAS_CAP / LEAST_GAS_PER_KEY;
/// The same for each unit of gas that its receipt shows, under the newest rules.
pub const MAX_WEIGHT_PER_GAS: u64 = 3;
pub const MAX_CODE_BYTES_PER_GAS: u64 = 12;
pub const LEAST_GAS_PER_KEY: u64 = 400;

// A frame takes no further transaction once it has this much, so it ends at most one transaction above.

pub const FRAME_WEIGHT: u64 = 16 << 20;
/// Counts each contract's code once for each chain.
pub const FRAME_CODE_BYTES: u64 = 32 << 20;
/// Hashes of dropped transactions.
pub const FRAME_DROPPED: usize = 1 << 16;

// What a builder never exceeds.

/// Verifiers replay frames in parallel, so this is the longest stretch of serial work.
pub const MAX_FRAME_GAS: u64 = 1 << 30;
/// One chain's parts in one slot, as stored.
pub const MAX_BLOCK_BYTES: u64 = 224 << 20;
/// All of a slot's parts, as stored.
pub const MAX_SLOT_BYTES: u64 = 512 << 20;
/// A slot's weight on all chains together.
pub const MAX_SLOT_WEIGHT: u64 = 4 << 30;
/// A slot's [footprint](weight::footprint) on all chains together, since a dispute is settled on all at once.
/// Of the 8 GiB that the manual gives a verifier, the rest is for stored records, and the parts that its threads have unpacked.
pub const MAX_SLOT_FOOTPRINT: u64 = 5 << 30;
/// The code that a slot reads or writes, all of which is in its witnesses. Counted once for each chain.
pub const MAX_SLOT_CODE_BYTES: u64 = 512 << 20;

// What follows from those.

pub const MAX_SLOT_FRAMES: u64 = MAX_SLOT_WEIGHT / weight::FRAME;
/// What a frame weighs besides its transactions. A dropped transaction is listed once for each receipt lost.
pub const MAX_FRAME_OVERHEAD: u64 = weight::frame(FRAME_DROPPED + u16::MAX as usize);

const _: () = {
    use weight::most_bytes;
    const CROSSING_GAS: u64 = 2_600;
    const COLD_ACCOUNT_GAS: u64 = 2_600;
    // The most that any release has let a crossing carry each way for no gas.
    const FREE_BYTES: usize = 1_024;
    // What a message adds to each part or frame that it carries.
    const ENVELOPE_BYTES: u64 = 128;

    let crossings = TX_GAS_CAP / CROSSING_GAS * weight::call(2 * FREE_BYTES, 0);
    // The longest output is that of a `run` with as many legs as its data has words.
    let output = MAX_TX_BYTES / 32 * (FREE_BYTES + 64);
    let rest = weight::signed(MAX_TX_BYTES) + weight::home(output) + MAX_CHAINS as u64 * weight::ENTRY;
    assert!(crossings + rest <= MAX_TX_WEIGHT);
    assert!(crossings / 2 + rest <= MAX_TX_CHAIN_WEIGHT);
    assert!(TX_GAS_CAP / COLD_ACCOUNT_GAS * MAX_CODE_BYTES <= MAX_TX_CODE_BYTES);
    // Refunds return at most a fifth of the gas.
    assert!(MAX_TX_WEIGHT <= TX_GAS_CAP * 4 / 5 * MAX_WEIGHT_PER_GAS);
    assert!(MAX_CODE_BYTES <= COLD_ACCOUNT_GAS * 4 / 5 * MAX_CODE_BYTES_PER_GAS);
    assert!(TX_GAS_CAP <= MAX_FRAME_GAS);

    let before_last = FRAME_WEIGHT + MAX_FRAME_OVERHEAD;
    assert!(most_bytes(before_last + MAX_TX_CHAIN_WEIGHT) <= MAX_PART_BYTES as u64);
    assert!(most_bytes(before_last + MAX_TX_WEIGHT) <= MAX_FRAME_BYTES as u64);
    assert!(MAX_FRAME_HEADER_BYTES as u64 <= weight::FRAME);
    assert!(MAX_FRAME_BYTES as u64 + ENVELOPE_BYTES <= MAX_MESSAGE_BYTES as u64);

    assert!(most_bytes(before_last + MAX_TX_CHAIN_WEIGHT) <= MAX_BLOCK_BYTES / 2);
    assert!(MAX_BLOCK_BYTES + MAX_SLOT_FRAMES * ENVELOPE_BYTES <= MAX_MESSAGE_BYTES as u64);
    assert!(most_bytes(before_last + MAX_TX_WEIGHT) <= MAX_SLOT_BYTES / 2);
    assert!(MAX_SLOT_BYTES + MAX_SLOT_FRAMES * weight::FRAME <= MAX_OBJECT_BYTES);
};
