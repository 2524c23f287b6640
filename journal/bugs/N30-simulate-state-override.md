# N30: a `state` override kept what earlier simulated blocks wrote

**Found by.** A model tester of the gateway, and a model's review of the design.

**How it showed.** Slot 1 still read 42 after an override with slot 2 alone.

**Cause.** Clearing an account's storage hid only the real state.

**Fix.** It also removes that account's earlier overrides and writes.

**Test.** `tests/clients/simulate.test.mjs`.

**Cost.** None.
