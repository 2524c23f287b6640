# U30: an honest reorg left an exit owed

- **Found by:** a model review of the manual's warnings.
- **Showed:** checkpoints stopped until attesters had `--excuse`.
- **Cause:** a failed entry was judged by the slot before, though its signer's code can spend in between. A redo could also fail an exit for its cost.
- **Fix:** attesters ask their follower's trace whether it could pay at its own place, and a redo never fails an exit for cost. Excusing failed entries that came before the posting lost, since a builder can see a posting coming. A second reorg could then give the coin back to an entry that stayed failed, which attesters cannot tell from censorship. So each redo judges a failed exit afresh. Doing so for every failed entry lost: its signer was told to sign a new one, and would pay twice.
- **Test:** "an exit that a reorg left without funds is not owed", `a_redo_never_fails_an_exit_for_its_cost` and `each_redo_judges_a_failed_exit_afresh_but_no_other_failed_entry`.
- **After a crash:** an exit that stopped a builder in a redo got a failed entry, which attesters cannot tell from one made on purpose. From rules 7 the builder's plain machine runs it, and [verifiers reject the failed entry](U27-planted-failed-entry.md). If the plain machine crashes on it too, the redo stops until that is mended, as verifiers would. `an_exit_that_crashes_builders_in_a_redo_runs_…` plants the crash, for both kinds of attester.
- **Lost:** counting an equal later withdrawal as service. It needs the signer's help, so a silent one would still need `--excuse`.
