# N301 to N304: four small faults of commands

**Found by** a model tester of operations.

| Id | How it showed | Cause | Fix | Cost |
|---|---|---|---|---|
| N301 | `restore` under `sudo` exited 0, and no voter could start. | Its files were root's. | It refuses any user but the owner of the node's lock file, or else of its data or the directory. | On a fresh machine, the directory must belong to the nodes' user. |
| N302 | `plan` on a full disk left an empty key, which the next run kept. | Keys were written in place. | A key gets its name only once it is synced. | None. |
| N303 | `verify` said `invalid` for an empty or UTF-16 `roots.json`. | Only I/O errors counted as unreadable. | Any failure to read that file is `not checked`. | None. |
| N304 | Two `up`s at once each ran some of the nodes. | Both looked before any node had its lock. | `up` holds `DIR/start.lock` until the nodes are ready. | The second waits up to 5 s before it fails. |

**Tests.** `only_the_owner_of_the_first_place_that_exists_may_restore`, `a_key_that_was_cut_short_is_not_kept_and_only_one_of_two_ups_starts` and
`an_export_verifies_offline_until_it_is_changed`. They fail without the fixes of N301 to N303. N304's was not undone.
On a cluster, root is now refused. The tester's script finds no empty key, and one `up` gives way in each of its six tries.
