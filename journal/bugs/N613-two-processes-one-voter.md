# N613: two processes with one voter's key fork final history (open)

**Found by** a model tester of the core, three times of three. A cut-off voter was replaced, with the same address and key, while its old process lived. A partition then left the leader with the old process, and the third voter with the new. Both sides gave receipts, and up to 16 final blocks differed. With the old process killed first, none did.

**Cause,** from reading. A voter is known only by name, and nothing shuts out an earlier boot once a later one is admitted. There is no fix or test yet.
