# N1854: chain nodes' tests removed files while the node wrote them

- **Found by:** CI, once each, on a busy machine.
- **`a_wiped_node_rejects_a_copy_with_the_wrong_root`** could not remove a store: "Directory not empty". These tests stop a node by aborting its task, and the thread that writes its bookmark outlives that. They now move the store away in one step.
- **`known_n81_…`** found its node stopped. It empties the index's cache as soon as that has a file, which may be a draft, and the node stops if it cannot rename one. It now leaves drafts alone.
- Both causes come from reading the code. Neither failure was seen again.
