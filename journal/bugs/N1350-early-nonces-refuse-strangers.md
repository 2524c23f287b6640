# N1350: one account's early nonces made a gateway refuse everyone

- **Found by:** a model tester of the limits.
- **Showed:** an account with no coin sent 300 a second after a gap in its nonces. From the fifth second, that gateway refused 50 to 80% of other accounts' payments as `execution`, on an idle network.
- **Cause:** the builder counted early nonces only while their sender waited for one. Each that ran out of time gave the sender a turn, and a report made then said that none was parked. The gateway took 1,500 waiting sends for a backlog 5 s old.
- **The same mistake elsewhere:** the builder stops counting a send before the gateway has its answer. So a gap that closed, or many early nonces that ended together, looked like a backlog for that time too.
- **Fix:** a transaction that has waited for a nonce counts as parked until it leaves the pool. A gateway's count falls only as its sends end, whatever the builder reports.
- **Tests:** `early_nonces_are_no_backlog_during_their_senders_turn`, and `and_are_no_backlog_between_their_leaving_the_builder_and_their_answers`. The tester's case refused 224 of 500 payments before, and none after, with priority calls too.
- **Left:** the builder gives one count for all gateways and lines. So early nonces in one let the others hold that many more before they refuse.
