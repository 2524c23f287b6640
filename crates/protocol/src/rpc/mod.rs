//! Messages between roles. The log's own are private to it, behind its client.

pub mod builder;
pub mod shard;

use serde::{Serialize, de::DeserializeOwned};

/// A request that a node answers.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Names the request on the wire. Unique among those that one role serves.
    const METHOD: &'static str;
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// Implements [`Request`]: `request!(Read, "shard.read", Result<Values, ShardError>);`
#[macro_export]
macro_rules! request {
    ($request:ty, $method:literal, $response:ty) => {
        impl $crate::rpc::Request for $request {
            const METHOD: &'static str = $method;
            type Response = $response;
        }
    };
}
