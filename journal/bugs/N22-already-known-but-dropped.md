# N22: `already known` for a transaction that never ran

**Found by.** Model testers of the gateway and of the promises.

**How it showed.** A dropped transaction was resent to a gateway with no builder. It was told `already known`, and stayed dropped.

**Cause.** `eth_sendRawTransaction` turned every "cannot refuse" and every failed lookup into `already known`.

**Fix.** One function, `methods/verdict.rs`, chooses every answer that is not a receipt or a hash. `already known` needs the transaction to be pending
there, or executed on a gateway that is up with the log. The rest is code 4.

**Test.** The table in `methods/verdict.rs`, and `tests/clients/sends.test.mjs`.

**Cost.** Some resends that got `already known` get code 4.
