# N64: `plan --add` reused a removed node's name

**Found by** model testers of restore and of the manual. It saved two nodes with one name, or gave a new node a lost machine's key.

**Cause.** A name was the count of the role's nodes, and the config was saved unchecked. **Fix.** A name must have neither a node nor a key, and `save` validates first.

**Test.** `adding_nodes_changes_none_that_exists_and_reuses_no_name`.
