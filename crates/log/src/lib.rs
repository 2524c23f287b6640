//! The settlement log and its client.
