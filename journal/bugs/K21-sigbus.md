# K21: a failing disk killed a chain node with SIGBUS

**Found by** reading the journal. A table that was cut short under a running node ended it with a signal, and nothing named the file.

**Cause.** Tables that fit the page cache are mapped, and a page that cannot be read raises SIGBUS.

**Fix.** A thread notes which map it is reading. A handler for SIGBUS prints that file's name, and exits with status 1. Going back to `pread` would need no handler, but [took a sixth of a chain node's time](../state-store.md).

**Test.** `a_chain_node_whose_tables_cannot_be_read_stops_with_an_error` in `crates/cli/tests/cluster/shards.rs`. **Cost.** Two thread-local stores for each read of a table.
