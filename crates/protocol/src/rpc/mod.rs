//! Messages between roles. The log's own are private to it, behind its client.

pub mod builder;
pub mod shard;

use serde::{Serialize, de::DeserializeOwned};

/// A request that a node answers.
pub trait Request: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// Names the request on the wire. Unique among those that one role serves.
    const METHOD: &'static str;
    /// No receipt waits for it, so it keeps off the connections that other requests use.
    const BULK: bool = false;
    type Response: Serialize + DeserializeOwned + Send + 'static;
}

/// Names an ordered stream between two nodes, and begins each of its connections.
pub trait Opening: Serialize + DeserializeOwned + Send + 'static {
    const METHOD: &'static str;
    /// Each end's credit: how much it may send that the other has not taken.
    const WINDOW_BYTES: usize;
    /// The server sends something many times a second, so the caller replaces a silent connection within one.
    const IS_PULSED: bool = false;
    /// From the caller, and to it.
    type Up: Serialize + DeserializeOwned;
    type Down: Serialize + DeserializeOwned;
}

/// Implements [`Request`]: `request!(Read, "shard.read", Result<Values, ShardError>);`
/// End with `, bulk` for [`Request::BULK`].
#[macro_export]
macro_rules! request {
    ($request:ty, $method:literal, $response:ty) => {
        $crate::request!($request, $method, $response, false);
    };
    ($request:ty, $method:literal, $response:ty, bulk) => {
        $crate::request!($request, $method, $response, true);
    };
    ($request:ty, $method:literal, $response:ty, $bulk:literal) => {
        impl $crate::rpc::Request for $request {
            const METHOD: &'static str = $method;
            const BULK: bool = $bulk;
            type Response = $response;
        }
    };
}
