# Coin logs

On 0.3.0 a payment from another chain showed as a transaction of value 0 with no log. A model tester paid 64 chains in one `run`: Ponder showed 63 payments as zero, and missed the one at home.

| Option | Verdict |
|---|---|
| Give the visiting transaction a value | No. One transaction can pay many accounts on a chain, and a leg at home has no visiting transaction. |
| Have gateways make up logs from the journal | No. A leg at home is not in the journal, every log's index would shift in old blocks, and nobody would verify them. |
| All of EIP-7708 | No. Every plain payment's receipt would differ from Ethereum's at Osaka, and take more room. |
| **A real log for each payment by a crossing or leg, in EIP-7708's form** | Chosen. Reverts, replay, blooms, filters and the archive need nothing new. |

Only the last was built.

- **No extra gas,** so old gas limits still work. A payment nets at least 6,700 gas, and its log weighs 192 bytes. That is 35 gas a byte, against 8 for a log's data, so no budget changes.
- **`from` is what the target sees.** For a crossing that is the caller's proxy. The caller's own address could be another account on that chain.
- **A payment to oneself has a log,** unlike in EIP-7708. The rule is simpler, and the log nets to zero.
- **In a trace the log belongs to the target's frame.** Its caller's frame is on another chain, and a block's trace drops such frames' logs.
- **`traceTransfers` leaves coin logs out.** It already shows every payment, so a client would count these twice.

`deposits.test.mjs` works out two accounts' balances on 64 chains from logs, transactions and fees alone, and has Ponder list the 64 payments. The first fails on 0.3.0.
