# What is left to cut in chain nodes and verifiers

The aim was 0.6 of their CPU. **It is missed:** I estimate that they save about 5%.

## The profile

A release build of 0f9468a4 ran `tidewater.toml` at 10,000 tx/s for 13 s, on a crowded machine with IFMA. So fixed costs weigh too much. These are shares of each role's samples.

| Verifiers | % | Chain nodes | % |
|---|---|---|---|
| Execution | 36 | The trie, with its buckets | 26 |
| Signatures | 20 | Serving requests | 24 |
| A part's overlay, and the index of writes | 11 | The database and tallies | 14 |
| Unpacking parts | 11 | Reading blocks | 11 |
| Witnesses | 6 | Writing witnesses and blocks | 9 |
| | | Asking whether the index needs a rebuild | 3 |

I had expected a verifier's second decoding of each part's table and keys to matter. It is under 2%.

## What changed

None of these was timed. The counts are the simulation's, from one seed at optimisation level 1, with all three together.

| Change | Gain |
|---|---|
| A verifier's overlay keeps only writes, and is compared with the part's in place | With the next row, 7% of verifiers' allocations and 11% of their copied bytes |
| A trie's plan is sized once | 8% of chain nodes' copied bytes |
| A shard's tallies are read in one scan | Most of the last row above, which does not grow with the load |

## What was not built

| Option | Why not |
|---|---|
| Offsets and hash prefixes in a part | Entries are 5% of a chain node. Every link would carry more bytes, and verifiers would have more to check. |
| Index rows that skip the database's journal and memory table | At most 10% of a chain node, and the rows would no longer commit with the head. |
| A profile-guided release archive | It gains [about 9%](cpu-by-role.md) in every role, which is more than all of these. It needs an `llvm-profdata` of the compiler's version, and CI would test another binary than the one that ships. |

What remains is mostly the work that makes two copies and a verifier independent.

## A test that took 886 s

`a_wiped_node_copies_from_two_others_while_slots_go_on` looked like a starved copy. On two crowded cores the copy ended in under 3 s. But the test sealed about five slots a second, and even the sources fell 40 behind, so the new node was rightly never ready. The tests now wait for the nodes after each slot.
