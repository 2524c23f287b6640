# N640: an estimate did not cover the next block

- **Found by:** a model tester of calls and estimates.
- **Showed:** calls keyed by `timestamp / 10`, or that store the last block's hash, ran out of gas.
- **Cause:** the next block was tried one second later, and with zero for the open block's hash.
- **Fix:** it is also tried at both times that a whole slot can give, with a hash that is not zero. A slot that a fault prolongs can still give a later time.
- **Test:** "an estimate allows for a whole slot's time, and for the open block's hash", which failed without it.
- **Cost:** up to two more executions for each estimate at `latest`.
