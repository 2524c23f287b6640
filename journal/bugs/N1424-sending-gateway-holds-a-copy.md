# N1424, N1528: a sending gateway held a copy for 8 s, and then viem counted it

- **Found by:** model testers of wallets and of clients' records.
- **Showed:** a second copy waited for the first one's outcome, which a sending gateway never noticed. With 3 s slots viem was still waiting when code 4 came.
- **Cause:** the wait read the ledger, which has no transactions there.
- **Fix:** under [the rule for copies](../which-copy-succeeds.md) nothing waits for a rival, and that wait is deleted.
- **Cost:** see there.
- **Test:** "a copy shares the refusal of the one that it joins, but not an earlier expiry", on both kinds of gateway.
