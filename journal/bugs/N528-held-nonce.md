# N528: a user kept their own exit owed

- **Found by:** a model tester of the bridge.
- **Showed:** other sends with its nonce waited and were refused, for free.
- **Cause:** the first to wait kept the nonce.
- **Fix:** an exit takes it, unless the other is an exit that is no larger and cannot expire. Voiding an exit whose nonce has a rival lost: a censored user has usually sent one.
- **Test:** `an_exit_takes_its_nonce_from_any_waiting_transaction_that_might_not_use_it`.
- **Cost:** a waiting transaction is refused when its sender's exit takes its nonce. The builder checks the form of an exit only when two transactions have one nonce. Not timed.
