# N1526, N1333: a payment with no payee or no amount succeeded

- **Found by:** model testers of wallets and of an exchange's launch.
- **Showed:** `to: null` with `data: "0x"` created an empty contract that held the coin. `value: null` paid nothing. Both gave `success`.
- **Cause:** `"0x"` passed for code, and `null` for an option that was left out.
- **Fix:** `amountOf` judges the amount of every call and leg, and `withdrawal` checks its own, where viem took `""` for zero. An empty `to` with coin is refused whatever the data, since a memo that begins with a zero byte is a constructor that succeeds.
- **Cost:** a creation with coin must leave `to` out, and a call with no data that pays nothing must leave `value` out.
- **Test,** in `scripted.test.mjs`: "a missing payee or amount is an error".
