//! Ethereum JSON-RPC for every chain.
