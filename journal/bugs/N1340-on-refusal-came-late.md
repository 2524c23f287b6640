# N1340: `onRefusal` came only after the expiry

- **Found by:** a model tester who followed the manual as an exchange.
- **Showed as:** a refusal with `retryAfterMs` was reported 10 s late, as `expired`.
- **Cause:** one hook both told the caller and ended the send's turn, which must last while it is retried.
- **Fix:** they are two hooks.
- **Cost:** a caller that adds a send at each refusal now adds load in a surge. The manual and the order book example wait first.
- **Test:** "onRefusal hears once of a refusal for load, before the retry".
