# N681: `restore` took what a moved node had left behind for its disk (fixed in part)

- **Found by:** a model tester of the operator's tools.
- **Showed:** no round of gathering and restoring finished, and the errors named other nodes. With a moved voter, most machines wrote a log that lacked its unfinal transaction.
- **Cause:** any data directory counted, and a node has one inventory. So two machines kept replacing each other's.
- **Fix:** a machine refuses, and names the directory, if it has neither that node's key nor the key of any other on its host.
- **Not chosen:** weighing both disks needs another format of inventories. Ignoring the directory would lose a disk that was brought from a dead machine.
- **Left:** if the node's key stays behind too, the old data still counts (`known_n681_…`, which gathers it by `--data-dir`). The manual now says to remove both.
- **Test:** `what_a_moved_node_left_behind_is_not_taken_for_its_disk`. Without the fix it failed, because the old data counted. So did the tester's case.
- **Cost:** a disk that is brought to another machine needs its key, or `--name`.
