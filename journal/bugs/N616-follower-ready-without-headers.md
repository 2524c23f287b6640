# N616: a damaged follower was ready without most of its headers

**Found by** a model tester of N548's fix. After one changed byte, 37 of 50 slots gave errors for good.

**Cause.** That fix marked every table but `headers`, and took the newest header for all.

**Fix.** A start checks that their keys have no gap.

**Test.** `a_store_that_has_lost_older_headers_is_refused`.

**Cost.** A start scans that table too.
