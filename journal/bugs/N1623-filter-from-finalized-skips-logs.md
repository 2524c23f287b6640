# N1623: a filter from `finalized` skipped logs after `eth_getFilterLogs`

- **Found by:** a model tester of clients.
- **Showed as:** web3.py's `get_all_entries()`, two slots after the filter was made, and then `get_new_entries()`. Two blocks' logs never came.
- **Cause:** `eth_getFilterLogs` resolved the tag again, and then moved the cursor past a backlog that began at the tag's old block.
- **Fix:** it starts where the backlog does.
- **Test:** "`eth_getFilterLogs` starts where a filter from `finalized` did", in `tests/clients/resuming.test.mjs`.
