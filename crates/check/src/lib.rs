//! The independent judge of a client history.
