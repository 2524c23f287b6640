# U30: an honest reorg left an exit owed

- **Found by:** a model review of the manual's warnings.
- **Showed:** checkpoints stopped until attesters had `--excuse`.
- **Cause:** a failed entry was judged by the slot before, though its signer's code can spend in between. A redo could also fail an exit for its cost.
- **Fix:** attesters ask their follower's trace whether it could pay at its own place, and a redo never fails an exit for cost. Excusing failed entries that came before the posting lost, since a builder can see a posting coming. After a second reorg, a failed entry stays failed though it could pay. Attesters cannot tell that from censorship, so it still needs `--excuse`.
- **Test:** "an exit that a reorg left without funds is not owed", and `a_redo_never_fails_an_exit_for_its_cost`.
