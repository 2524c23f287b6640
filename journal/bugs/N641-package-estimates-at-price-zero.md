# N641: the package estimated at a gas price of zero

- **Found by:** a model tester of calls and estimates.
- **Showed:** a Safe's call with a relayer's refund ran out of gas every time.
- **Cause:** its simulations offered no fee. N168 had fixed that only in the gateway.
- **Fix:** both simulations offer the fee that will be signed, or the gas price. A sender who cannot pay is now found there, and still gets `RefusedError`.
- **Test:** "a call is estimated at the price that it will pay", which failed without it.
- **Cost:** the gas price is read before the simulations, not beside them, which adds a round trip.
