//! Chain nodes: sharded final state, witnesses and history.
