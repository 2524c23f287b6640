# U30: an honest reorg left an exit owed

- **Found by:** a model review of the manual's warnings.
- **Showed:** checkpoints stopped until attesters had `--excuse`.
- **Cause:** a failed entry was judged by the slot before, though its signer's code can spend in between. A redo could also fail an exit for its cost.
- **Fix:** attesters ask their follower's trace whether it could pay at its own place, and a redo never fails an exit for cost. Excusing failed entries that came before the posting lost, since a builder can see a posting coming. A second reorg could then give the coin back to an entry that stayed failed, which attesters cannot tell from censorship. So each redo judges a failed exit afresh. Doing so for every failed entry lost: its signer was told to sign a new one, and would pay twice.
- **Test:** "an exit that a reorg left without funds is not owed", `a_redo_never_fails_an_exit_for_its_cost` and `each_redo_judges_a_failed_exit_afresh_but_no_other_failed_entry`.
- **Left:** an exit that fails in a builder's crash stays owed, because attesters cannot tell that from a builder that fails it on purpose. `known_u30_…` plants such a crash, for both kinds of attester. Counting an equal later withdrawal as service was not built: it needs the signer's help, so a silent one would still need `--excuse`.
