# N317: a call of over 600 ms that read a busy word was refused at every resend (fixed in part)

**Found by** a model tester of the [deadline](K33-late-outcomes.md): 16 refusals of 16.

**Cause.** Such a call reserves its keys, and is refused at its deadline while it still runs. The reservation lapses 200 ms after the call was last offered, and the refusal advised a resend after 1 s. By then the word had changed.

**Fix.** The refusal of the call that holds the reservation advises 10 ms. At most one call does, so a storm's refusals still advise 1 s.
Keeping the reservation until the resend would have let one send hold up the word's writers for twice as long, even if its sender had left. The engine's limits are unchanged: a client that resent at once could always do this.

**Test.** `a_call_that_outlasts_its_deadline_on_a_busy_word_executes_if_it_is_resent_as_advised` failed before. On a cluster, a call of 16.4 million gas was refused 12 times of 12 before, and ran at its fourth send after.
Of the word's writers, 81 of 462 were refused before and 18 of 148 after, and none waited over 0.64 s.

**Cost.** For a client that follows the advice, the word's writers wait for the whole run, once. They used to wait up to 800 ms, again and again.

**Left.** The refusal and the resend must together take under 200 ms, so a distant or slow client still loses the run (`known_n317_…`).
