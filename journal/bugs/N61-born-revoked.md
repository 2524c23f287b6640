# N61: a new authority's keys could be born revoked

**Found by** a model tester of the manual. A key had been reissued from another copy of the directory, as a thief of the authority would.

**Cause.** Revocations were kept by name alone, so the old authority's reached the new one's keys.

**Fix.** An authority that replaces another has a tag, which its certificates carry. Revocations list its keys as `name@tag`. A first authority has none, so nothing that is stored changes.

**Rejected.** Starting the new keys at a high generation. The log limits a revocation's step, and its old entries must apply as they did.

**Test.** `a_new_authoritys_keys_are_revoked_only_under_it`, which began as an expected failure. **Cost.** None.
