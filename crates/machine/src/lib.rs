//! The combined EVM, in which one transaction spans many chains.
