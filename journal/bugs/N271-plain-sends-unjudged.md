# N271: `check` never judged a stock wallet's send

**Found by** a model reviewer of the design, by reading.

**Cause.** `load` used only `eth_sendRawTransactionSync`. And `check` skipped a send that had code 4 behind a nonce gap and never an outcome, even after the gap had closed.

**Fix.** About twenty sends a second are plain. The history has the hash as an answer that is no outcome, and `load` asks that gateway for the receipt and the status until there is one.
The usual rules then find a hash with no outcome, a late outcome, and a refusal that executes. The skip is gone. This found [N270](N270-deferred-past-the-limit.md).

**Rejected.** A fixed share would add thousands of reads a second to a benchmark. Waiting for a hash whose gap never closes would add a minute to a run.

**Tests.** `a_hash_is_no_outcome` and `a_send_that_had_code_4_or_its_hash_behind_a_gap_is_due_an_outcome_once_that_closes` in `check`, and three in `load` with "hash" in their names.

**Cost.** One more round trip for each plain send, which is one send in 2,000 at 40,000 tx/s. The generator looks through a lane's sends in flight for each.
