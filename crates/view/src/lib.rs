//! The head state of all chains: unfinal layers over a cache over shard reads.
