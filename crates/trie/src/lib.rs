//! The binary Merkle trie and its witnesses.
