# K32: a takeover in a redo took up to 3.9 s (fixed in part)

**Found by** a model tester of the promises. Sponsors sent 100,000 EIP-7702 authorizations, and the builder was killed half a second after a reorg.

**Cause.** Nothing passes a redo until its signers are surveyed. The survey recovered each authorization by itself, on one thread for each 1,024 transactions, and a successor started it again.

**Fix.** The survey recovers no authorization. Executing one reads its signer's account, even if it has no effect, so every account that its part lists waits for that frame.
A part with authorizations now lists all accounts that it read, even those that its slot has listed. A standby also surveys each redo as it hears of it.

| Option | Why not |
|---|---|
| Recover in batches on all cores | The first fix. It took the first receipt from 2.23 s to 0.87 s, but still grew by a recovery for each authorization. |
| Only the accounts that the frames wrote | It misses an authorization that had no effect, and may have one now. |
| Name the authorities in the frame | A new format, for what the listed reads already say. |

**Tests.** `a_survey_takes_authorities_from_the_accounts_that_a_part_lists_and_recovers_no_signature` failed before, and `the_signer_of_an_authorization_that_had_no_effect_waits_though_its_slot_had_read_its_account`
fails if a part leaves such reads out. `a_redo_may_have_old_frames_only_if_it_began_under_old_rules` covers the exception below. The first case, with 36,000 authorizations on four busy cores, gave 0.48 s. The first fix gave 0.43 s with 40,000, so that case is too small to tell them apart.

**Cost.** Whoever was paid or read in a part with authorizations waits for its frame, as a sender does. Such a part repeats some reads, and every frame's transactions are looked at once more before it is encoded.
Each standby reads the abandoned frames from the log at every reorg.

**Second fix.** A standby decodes each frame anyway, so it keeps the fingerprints of its keys and its senders until the slot is final. A takeover merges those, and reads and decodes nothing.
`a_standby_that_takes_over_serves_strangers_without_reading_…` fails without that. It costs a standby about 100 bytes for each unfinal transaction, and the decoding of senders. One running index would save the merge too, but would add a hash table's work to a standby that is already behind.

**Left.** The merge still grows with the redo, and a builder must read the frames that it built itself (`known_k32_…`). Nothing bounds how far a standby lags. The overloaded case has not been timed again.
A frame that an earlier release built may leave out the read. So signatures are still recovered, on all cores, if the reorg forks before rules 3, or if the builder starts during the redo on a network that began before them.
