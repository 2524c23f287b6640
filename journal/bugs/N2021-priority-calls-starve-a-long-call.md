# N2021: a trickle of priority calls keeps a long call from ever running (open)

- **Found by:** a model tester of [the fix of N1502](N1502-long-call-held-up-priority-calls.md), which caused it.
- **Showed as:** a call of 300 ms that read the book landed in 0 tries of 18, beside 20 cancels a second. So did one that only shared their signer. Before, most did.
- **Cause:** a result counts only if its reads are still current, and priority calls no longer wait for that.
- **Why the fix stays:** one of the two must yield. Promise 8 protects priority calls, and anyone can send a long call.
- **Left:** treating the signer's balance as a sum in side runs would spare the second kind.
- **Test:** `known_n2021_…`.
