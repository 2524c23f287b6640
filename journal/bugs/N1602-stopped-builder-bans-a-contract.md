# N1602: a builder that was stopped refused one contract's calls afterwards

- **Found by:** a model tester of the core.
- **Showed as:** a builder was stopped for 45 s amid calls to a factory. When it next built, it refused all of those for 28 s.
- **Cause:** the committer charges contracts by the wall clock, so the stop became one transaction's time, and a debt with no bound.
- **Fix:** a contract owes at most ten calls' time. The committer gives a transaction two.
- **Not chosen:** the thread's own clock, which costs a system call for each rerun.
- **Test:** `a_stop_in_one_transaction_does_not_bar_its_contract_for_long`.
