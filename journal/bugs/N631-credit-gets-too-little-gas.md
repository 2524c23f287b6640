# N631: on 64 chains a credit's recipient got too little gas

**Found by** a model reviewer of the bridge's contracts. It got 179,000 to 217,000, which is about 18,000 less than in 0.4.0.

**Cause.** Declaring 64 chains takes about 120,000 of the relayer's 400,000.

**Fix.** The relayer gives that much more.

**Test.** "a credit's recipient gets over 250,000 gas…", in `tests/clients/bridge/cases.mjs`.

**Cost:** a recipient that burns all its gas costs the relayer 520,000 a try, where it cost 400,000. Not timed.

**Without the fix.** With 400,000 gas, the test failed because the recipient got 216,697.
