//! Batch execution whose results equal plain serial execution.
