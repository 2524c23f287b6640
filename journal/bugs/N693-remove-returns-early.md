# N693: `remove` returned while the node still had its ports

- **Found by:** a model tester of clients. Two nodes from `plan --add` failed their first start.
- **Cause:** a node ends only when it hears of its revocation, and `plan --add` takes the lowest ports that the config leaves free.
- **Fix:** `remove` waits up to 10 s for the node's port to close, and says so if it has not.
- **Test:** `remove_waits_for_a_slow_node_to_free_its_ports`. It failed without the fix.
- **Cost:** that wait, or a second if the machine does not answer.
