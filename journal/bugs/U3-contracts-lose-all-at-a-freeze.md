# U3: a freeze lost all that contracts held

- **Found by:** a model review of the manual's warnings.
- **Showed:** `escape` needs a key.
- **Cause:** the portal cannot know whose money a contract holds.
- **Fix:** three attesters name a trustee, whom `recover` pays on proof that the holder has real code. The bridge's reserve and EIP-7702 accounts are shut out. Letting a contract name a beneficiary needs no trust, but lost on paper: no unchanged pool or wallet would call it. The price is a custodian, and the loss stays if none is named before three keys are gone.
- **Test:** `stepLeave` and `stepVote` in the invariants, and "a trustee of three attesters collects what contracts hold".
