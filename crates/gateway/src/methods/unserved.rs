//! Ethereum's methods that are not served, and why.

use crate::error::RpcError;

pub fn not_found(method: &str) -> RpcError {
    let advice = match method {
        "eth_getProof" => ": state is not in Ethereum's trie, so use flotilla_getProof",
        "eth_capabilities" => ": use flotilla_getStatus, flotilla_getSlot and flotilla_getGenesis",
        "txpool_content" | "txpool_contentFrom" | "txpool_status" => {
            ": there is no public pool, so use flotilla_getTransactionStatus"
        }
        "debug_getRawBlock" | "debug_getRawHeader" | "debug_getRawReceipts" => {
            ": blocks are not encoded or hashed as Ethereum's are, so use flotilla_getRecord"
        }
        "eth_getBlockAccessList" | "debug_getRawBlockAccessList" => {
            ": blocks have no access lists, but flotilla_getRecord has their writes"
        }
        "debug_getBadBlocks" => ": a bad record causes a reorg, which flotilla_getStatus lists",
        _ if method.starts_with("trace_") => ": use the debug_trace methods with callTracer",
        _ => "",
    };
    RpcError::MethodNotFound(method.chars().take(64).collect(), advice)
}
