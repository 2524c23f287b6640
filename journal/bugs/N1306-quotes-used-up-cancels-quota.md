# N1306: a maker's quotes used up the quota of its cancels

- **Found by:** a model tester of public reports.
- **Cause:** a send is charged before it is read, so all of a client's sends shared one bucket.
- **Fix:** that stays, since invalid bytes must count. A priority call that is over the quota draws on a second bucket of the same size.
- **Cost:** a client can make twice its quota of priority calls. Sends within the quota pay one comparison.
- **Test:** the former expected failure in `known-operators.test.mjs`.
