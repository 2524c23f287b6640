# N1242: in a surge, a one-core gateway serves under half of its capacity, or refuses slowly

- **Found by:** `tests/gateway-bound`, in both full runs of CI before 0.6.0.
- **Showed:** 11,537 served a second of 24,116, or refusals that took 125 ms.
- **Cause:** a refusal cost about 8 µs, against 35 to 45 for a served send. At three times its capacity a gateway refuses five sends for each that it serves, so reading and refusing took 55 to 60% of the core. The test's limit lay at the middle of that range. The better the ramp's best second, the worse the result: after one of 29,645 the surge served 27%, with 16,132 late outcomes.
- **Wrong guesses:** that the extra threads cost it. One runtime worker instead of two changed nothing. Nor could refusals be given a fixed share of the core, since what is left unread is refused late.
- **Fix:** [cheaper refusals](../cheaper-refusals.md). The test is unchanged.
- **Tests:** `tests/gateway-bound`. `a_form_reads_what_the_parser_would_whatever_is_changed` and `a_peek_agrees_with_every_transaction_that_decodes` hold the two short cuts to the full parsers.
- **Cost:** a refusal's median rose by about 4 ms. While a socket is being refused, invalid bytes may be refused for load before they get their own error.
