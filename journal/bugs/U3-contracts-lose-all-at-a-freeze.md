# U3: a freeze lost all that contracts held

- **Found by:** a model review of the manual's warnings.
- **Showed:** `escape` needs a key.
- **Cause:** the portal cannot know whose money a contract holds.
- **Fix:** a portal is deployed with a trustee, whom `recover` pays on proof that the holder has real code. The bridge's reserve and EIP-7702 accounts are shut out. Letting a contract name a beneficiary needs no trust, but lost on paper: no unchanged pool or wallet would call it. The price is a custodian, which is [a limit](../limits-of-the-bridge.md). At first three attesters named it by vote, so the loss stayed if none was named before three keys were gone.
- **Test:** `stepLeave` in the invariants, `test_aPortalNeedsATrustee`, and "the trustee collects what contracts and unopened proxies hold".
