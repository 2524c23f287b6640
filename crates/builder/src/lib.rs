//! The builder and its standbys.
