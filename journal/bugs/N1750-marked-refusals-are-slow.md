# N1750: in a surge, sends with `resend` are refused more slowly (open)

- **Found by:** a model tester of [the rule for copies](../which-copy-succeeds.md).
- **Showed as:** marked refusals took 1.6 to 1.8 times as long. On a busy one-core gateway 11 to 30% took over 100 ms, against 1 to 4% of unmarked ones.
- **Cause:** N542's fix has a marked send wait up to 1 s for the log, on the guess that those are few. The package marks every send, and `flotilla load` does not.
- **Kept,** because the wait prevents a wrong answer.
- **To try:** let the package say that a send is its first, and give a workload a way to mark all.
