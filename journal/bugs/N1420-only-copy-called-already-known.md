# N1420, N1530: the only copy that ran was told `already known`

- **Found by:** model testers of wallets and of clients' records.
- **Showed:** a gateway skipped frames and refused a send. The same bytes were sent again and ran, and their payer was told that another copy had, so it paid again.
- **Cause:** one set meant both "may have executed" and "a request has succeeded", and it overruled a frame that named the gateway.
- **Fix:** under [the rule for copies](../which-copy-succeeds.md), only an earlier frame that ran the transaction does.
- **Cost:** see there.
- **Test:** `only_an_earlier_run_overrules_a_frame_that_names_the_gateway`, and the model.
