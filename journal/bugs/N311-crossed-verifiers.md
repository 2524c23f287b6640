# N311: two verifiers that each lacked a different shard did not cover for each other

**Found by** a model tester of the core. One chain node was down, and each verifier was cut off from another. Between them they reached every shard, but finality fell behind until sends were refused.

**Cause.** A verifier took others' shares only while it had no task, and one that lacks a shard always has one. A task's verdicts also waited for its last chain, for up to 20 s.

**Fix.** A verifier that has lacked a shard in the last minute takes others' overdue shares too. A witness that is only late does not count. Verdicts are posted once none has come for 1 s.

**Rejected.** Going by the polls of the chain nodes' progress: those are relayed, and witnesses are not.

**Test.** `a_verifier_that_is_stuck_on_a_shard_covers_…` fails without the fix. Early posting has no test of its own. The finder's script, with 64 chains, now stays at 4 unfinal slots. It had reached 32.

**Cost.** For a minute after such a failure, a busy verifier may repeat others' overdue work. A slow record can take more posts to the log.
