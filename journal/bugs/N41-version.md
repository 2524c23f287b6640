# N41: the build called itself 0.1.0

**Found by** a model tester of the operator's tools, in `flotilla status`. The second release could not run beside the first, yet had its version.

**Fix.** This release is 0.3.0, and the manual calls the second 0.2.0. **Test.** `the_version_is_the_changelogs_newest`.
