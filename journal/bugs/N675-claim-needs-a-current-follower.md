# N675: `bridge claim` failed on a follower once the network had ended

- **Found by:** a model developer, while running the bridge's tests without their fixes on a busy machine. No release has it.
- **Showed:** ten seconds after the network stopped, every claim through a follower failed with "this follower has not caught up with its gateway". The test of that way out usually finished sooner.
- **Cause:** the claim read its proof at `latest`, which a stale follower now refuses.
- **Fix:** it reads at `finalized`. The withdrawal is in a checkpoint, so its slot is final.
- **Test:** "users leave after seven days, with only a follower's help" now first waits until the follower is stale. Without the fix it then failed in those words.
- **The package's `getClaims`** had the same mistake, which a model tester of this fix found. It has the same fix, and "a claim is made through a follower whose network has ended" failed without it.
- **Cost:** none.
