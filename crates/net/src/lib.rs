//! Mutually authenticated transport between nodes.
