//! Stateless verification of records.
