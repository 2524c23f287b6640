# N572: `plan --add` gave a revoked node a working key

**Found by** a model tester of a launch. The node served again after an unrelated machine was added.

**Cause.** The command made every key that the directory lacked, at a generation that no revocation reached.

**Fix.** Adding machines makes keys only for their nodes. A bare `plan --add` leaves out any name that was revoked since its last reissue, even under a new authority, unless `--key` names it. `reissued.json` notes reissues. A first attempt only warned in that case.

**Test.** `adding_gives_no_key_to_a_revoked_node_and_no_name_of_a_removed_one` and `a_revoked_node_gets_a_key_only_by_name_even_from_a_new_authority`.

**Cost:** a new file, `reissued.json`, in the operator's directory. A revoked node's key now takes `--key`. Nodes do no extra work.
