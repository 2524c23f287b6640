# N557: only one request waited for a revoked receipt

**Found by** a model tester of clients' records. Of three requests, two got `null` at once.

**Cause.** Each hash had room for one waiter.

**Fix.** They share the place.

**Test.** `each_waiter_gets_its_own_entry_at_home_or_learns_that_there_is_none`.

**Cost:** a place stays taken until its transaction is redone or dropped, or the redo ends, even if all its requests have given up. Each request gets its own copy of the entry. Not timed.

**Without the fix.** With one waiter for a hash, the test failed because the second request got no place.
