# N681: `restore` took what a moved node had left behind for its disk

- **Found by:** a model tester of the operator's tools.
- **Showed:** no round of gathering and restoring finished, and the errors named other nodes. With a moved voter, most machines wrote a log that lacked its unfinal transaction.
- **Cause:** any data directory counted, and a node has one inventory. So two machines kept replacing each other's.
- **Fix:** a machine refuses, and names the directory, if it has neither that node's key nor the key of any other on its host.
- **Second fix,** for a key that stayed behind too: an inventory is named for its place, which is the data's path and the inode and birth time of the cluster's directory. All of a node's disks are witnesses, and the decision relies only on what each of them has.
- **Not chosen:** naming a disk by its own inode, since data that is moved aside must stop counting. A host name changes with each container. Naming it by its contents lets the later of two disks void the earlier.
- **Third fix,** for machines that were cloned block by block: the place includes a number that each machine draws once for each round, and keeps in `run/`. The kernel's boot id would also part them, but after a reboot a disk that has changed would no longer void the older gatherings. Test: `a_clone_of_a_machine_takes_the_place_of_no_gathering`.
- **Fourth fix,** for a clone that is made after its machine has gathered: each gathering notes the kernel's boot id. One that is replaced from another boot still voids the older gatherings, but stays a witness. So data that is moved aside across a reboot can call for `--to` or `--force`. Test: `a_gathering_that_a_clone_replaces_is_still_a_witness`.
- **Test:** `what_a_moved_node_left_behind_is_not_taken_for_its_disk`. Without the fix it failed, because the old data counted. So did the tester's case.
- **Tests of the second:** `what_a_moved_node_left_behind_with_its_key_takes_the_place_of_no_gathering`, `what_only_one_of_a_nodes_disks_has_is_not_counted_on`.
- **Cost:** a disk that is brought to another machine needs its key, or `--name`.
