//! permessage-deflate (RFC 7692), which tungstenite lacks, for gateways and the load generator.
//!
//! tungstenite still does the framing, and flate2 the compression. A sender chooses for each message whether to compress it.

mod deflate;
mod inflow;
mod offer;

pub use deflate::{Deflater, InflateError, Inflater};
pub use inflow::Inflow;
pub use offer::{ACCEPTANCE, OFFER, is_acceptable};
