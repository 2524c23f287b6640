# N1750: in a surge, sends with `resend` are refused more slowly

- **Found by:** a model tester of [the rule for copies](../which-copy-succeeds.md).
- **Showed as:** marked refusals took 1.6 to 1.8 times as long. On a busy one-core gateway 11 to 30% took over 100 ms, against 1 to 4% of unmarked ones.
- **Cause:** N542's fix has a marked send wait up to 1 s for the log, on the guess that those are few. The package marks every send, and `flotilla load` does not.
- **A second cause:** the wait for the log was a lazy future, so it began only once the screen had answered. A marked refusal took two trips in a row.
- **Fix:** the two waits overlap, and the package marks only its repeats. A first try that is told of another copy asks again with `resend`.
- **Cost:** a gateway that is over 40 ms behind still refuses a marked send later, which is N542's fix. If a fault hides whose copy ran, the package's first try through a lone gateway gets its code 4 only after 7.6 s.
- **Tests:** `a_resend_waits_for_the_log_while_it_is_screened`, and "one signature outlasts every kind of passing failure".
