# N1980: the bridge's commands reported a success that a reorg could undo

- **Found by:** a model fixer of the same commands' reverts.
- **Showed as:** `withdraw` printed a hash, and a reorg then gave its nonce to another transaction. `claim`, `refund`, `escape`, `rotate`, `deploy` and the trustee's commands could do the same on Ethereum.
- **Cause:** each caller chose how long to wait, and only those whose result could change chose finality.
- **Fix:** whatever has an outbox waits for finality. Only a token's approval, of which nobody is told, does not. `rotate` also waits if it finds its announcement made already.
- **Cost:** about 15 minutes for each transaction on Ethereum, and four slots for `withdraw`.
- **Test:** "a command reports no success that a reorg undoes", in `tests/clients/bridge/outcomes.mjs`.
