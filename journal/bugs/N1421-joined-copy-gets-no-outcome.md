# N1421, N1531: a copy of a pending send did not get its outcome

- **Found by:** model testers of wallets and of clients' records.
- **Showed:** a resend that joined a send got code 4 when that was refused, with no fault. A plain send got `already known` at once, of a copy that was then refused.
- **Cause:** each had its own answer for a pending transaction, given to keep a gateway from refusing what it holds.
- **Fix:** every request that joins shares the outcome. By then the gateway holds nothing, so a refusal is true. A request with a later expiry is sent again.
- **Cost:** a plain copy waits as long as the first send.
- **Test:** "a copy shares the refusal of the one that it joins…" and `a_copy_that_joins_a_pending_send_shares_its_refusal_for_load`.
