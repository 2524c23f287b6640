# N1502: the long call of a stranger got priority calls refused

- **Found by:** a model tester of the core.
- **Showed as:** 5 to 14% of cancels were refused on an idle cluster, beside one call of 250 ms at a time that only read the book.
- **Cause:** a long call whose reads keep changing reserves them, and priority calls yielded to that like any other.
- **Fix:** while a reservation stands, the builder names the priority calls of each offer, and the engine lets them write.
- **Cost:** a long call that reads what priority calls keep writing is refused.
- **Test:** `a_preferred_transaction_waits_for_no_reservation`.
