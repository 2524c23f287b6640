# N626: takeovers in a redo let a slot exceed its budget for code (open)

**Found by** a model tester of the core. After three takeovers in one redo, a slot read 586 MiB of code, against 512. It became final.

**Cause.** `Budget::in_redo` counts another builder's frames as no code, since the log does not say how much they read.

**Not tried yet.** Counting them as the most that they could be would stop every send after a takeover, until the redo ends. The new builder should measure those frames, as it does the owed ones.

**Test.** `known_n626_…`, an expected failure.
