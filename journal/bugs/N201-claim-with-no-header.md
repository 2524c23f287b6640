# N201: a second restore demanded `--force` for slots that were already given up

**Found by** a model reviewer of restore, by reading. After `restore --force`, and until the network had passed the lost slots, the next restore named them as lost again.

**Cause.** A disk's claim stays in `salvage/`, and counts until a later branch supersedes it. A store of 0.2.0 has no headers, so its claim has no branch.

**Fix.** A restore that gives such a claim up notes it in `salvage/forgone/`, with the branch of the newest slot that it keeps. It still counts until the restored log has made a slot final.

**Test.** `slots_that_a_store_with_no_headers_claimed_are_given_up_only_once`. **Cost.** None.
