# N503: the reorg after a rejected record failed honest long calls

**Found by** a model tester of execution.

**How it showed.** After a rejected record, the next reorg failed 81 of 136 confirmed calls, with no competitor.

**Cause.** A checked frame calls the engine several times, and each call forgot the times of the one before. So the redone frames gave no times, and the next redo took slow calls for ones that had turned slow.

**Fix.** The executor gathers the times of every call. Since [N502](N502-strangers-fail-a-revoked-call.md), an unchanged call does not depend on them either.

**Test.** `a_checked_redo_gives_the_time_of_every_long_call`.

**Cost.** None.

**Without the fix.** With only the last call's times kept, that test still passed. So `a_checked_frame_keeps_the_times_of_all_its_calls_to_the_engine` was added, which then had 8 times of 200.
