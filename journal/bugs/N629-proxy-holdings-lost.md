# N629: a freeze still lost what a contract held on another chain

**Found by** a model reviewer of the bridge's contracts.

**Cause.** `recover` took all code that starts with `0xef` for a delegation, and a proxy's starts with `0xeff1`.

**Fix.** It refuses only `0xef01`. A proxy that was never opened has no code, so `recoverProxy` derives its address instead, which shows that it has no key.

**Test.** `test_theTrusteeCollectsWhatAProxyHolds` and `test_theTrusteeCollectsWhatAnUnopenedProxyHolds`.
