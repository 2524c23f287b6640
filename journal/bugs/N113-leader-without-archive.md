# N113: a leader that could not reach the archive hid all history

**Found by** a model tester of the operator's tools. Two other voters could read it.

**Cause.** A lookup went to other voters only if the leader said that it lacked the slot, not if it timed out.

**Fix.** After 250 ms every voter is asked as well, and any that has the slot as final may answer.

**Tests.** None in the repository; the tester's script passes. A slow archive gets more reads of headers.
