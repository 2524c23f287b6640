# N62: `up` did not resume once a node was revoked

**Found by** a model tester of shards. The revoked node stopped, `up` gave up, and `revoke --reissue` needs a running log.

**Cause.** `up` started every node of the config, and took any stop for a failure.

**Fix.** It leaves out, and names, each node whose key `revoked.json` shuts out.

**Left.** If that is a voter, the log waits for it after a full stop, as for any absent one. For a voter of three that is N60.

**Test.** `up_resumes_without_a_revoked_node_and_with_it_once_it_has_a_new_key`. **Cost.** None.
