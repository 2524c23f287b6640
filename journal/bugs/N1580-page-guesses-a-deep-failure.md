# N1580: the status page guessed why a deep crossing had failed

- **Found by:** a model tester of the status page.
- **Showed as:** an invalid opcode two crossings deep read as a lack of gas.
- **Cause:** only the legs of a `run` were looked up in the trace.
- **Fix:** a crossing that failed with no data is sought at any depth, by its target and input. If frames that look alike disagree, the page still gives both causes.
- **Cost:** a trace is also fetched for such a crossing in a transaction that succeeded.
- **Test:** "the status page names an invalid opcode that is two crossings deep" in `tests/clients/known-clients.test.mjs`.
