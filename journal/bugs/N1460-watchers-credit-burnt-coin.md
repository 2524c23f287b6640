# N1460, N1468, N1336: what counts as a payment was decided in four places

- **Found by:** model testers of the index and of an exchange's steps.
- **Showed as:** a customer destroyed a one-shot forwarder and then paid it, in one transaction. `getCoinPayments`, the manual's trace recipe and the coin log each credited the 5 burnt coins (N1460). The index knew of burning, but one burnt wei hid a real payment (N1468). The manual did not mention a crossing's row on the chain that it leaves (N1336).
- **Cause:** the index read the machine's notes, while the tracer, `traceTransfers` and coin logs each had a rule of their own.
- **Fix:** `machine/src/state/payments.rs` works the payments out once, and all four have them from there. A burn is taken off what its account received last. `check` has its own version, from revm's journal. N1336's row is a true debit, so it stays, and the manual describes it.
- **Not chosen:** failing a crossing that pays a destroyed account, which would break a forwarder that is flushed twice. A `Burn` log, as in EIP-7708, which a watcher that adds up `Transfer` logs would miss. Removing the log, which would shift the indexes that traces have.
- **Cost:** coin logs are results, so this needs rules 7. Stored cursors count payments, so older slots keep the index's old rule, and their coin logs. Each run of the machine reads its undo log once more.
- **Tests:** `payments_add_up_to_balances_however_a_forwarder_is_paid_and_destroyed`, which tries 2,401 orders, `traces_and_the_list_agree_on_random_programs`, and `both_implementations_take_burnt_coin_off_coin_logs_from_version_7_of_the_rules`.
