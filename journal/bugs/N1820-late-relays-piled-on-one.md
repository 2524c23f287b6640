# N1820: after a few stalls, one relay got all of a group's reads

**Found by** a model engineer, in [a model of 512 machines](../wide-groups.md). It was not seen on real ones. No answer was wrong.

**How it showed.** With wide groups a cold read's p99 went from 20 ms to over 100 in some runs. With the old groups and dear packets, its p90 was 41 ms.

**Cause.** A late relay is shunned for 2 s, and relays were ranked by that before anything else. Once all were shunned, the one that was shunned longest ago got every request, was late in its turn, and passed them to the next. A relay also looked free after any one reply.

**Fix.** Relays are ranked by the requests that they owe, and a shunned or silent one counts as owing three more.

**Test.** `relays_that_have_all_been_late_still_share_the_load` in `crates/view/tests/relays.rs`.

**Cost:** a dead relay that no poll has found yet gets a request when every other owes three.
