# N1523, N1330: the package said "not paid" of bytes that were stored

- **Found by:** model testers of wallets and of an exchange's launch.
- **Showed:** a signal that ended while `onSigned` wrote, or a write whose reply was lost, gave an ordinary error. A second worker resent the stored bytes, and the payee was paid twice. `resend` gave a parser's error for stored bytes with a line end, with the same result.
- **Cause:** the promise was kept error by error, and only from the first send on.
- **Fix:** `untilProved` surrounds all that follows `onSigned`, and all of `resend` and of a wait by hash. Only the three proved outcomes pass it. `resend` trims white space, and does not send bytes that are not exactly one RLP list: their hash is another, so its absence would pass for a drop.
- **The same kind, by reading:** a `fallback` member on another chain could prove a drop or an expiry, so the proof now begins with `eth_chainId`. A receipt that a proxy cached before a reorg passed as final, so one with revisions is compared with its block's hash. A signer or a store that hung kept the account's turn (N1524).
- **Cost:** one more read for each attempt at a proof, and one for a final transaction that a reorg touched.
- **What is left:** stored bytes with a changed digit may be a valid transaction of a signer with no coin, which is then refused.
- **Tests,** in `scripted.test.mjs`: "whatever goes wrong while the bytes are being stored…", "stored bytes that come back changed…", "another chain's URL…", "a cached receipt…" and "a signer that hangs…".
