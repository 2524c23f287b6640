# N288: accounts after an `--alloc` file's first JSON value were dropped

**Found by** a model tester of the operator's tools, with two files joined by `cat`, one object a line, and a brace too many. The later accounts had nothing, for good.

**Cause.** `read_json` never asked the deserializer whether the text had ended. Every JSON file that the commands read goes through it.

**Fix.** It asks, and names the file and line.

**Test.** `accounts_after_a_files_first_value_are_not_dropped_silently`, which failed without the fix. **Cost.** None.

**Two more of the kind (N381),** found by a model tester of the operator's tools: accounts beside an `alloc` key, and those under the first of two, were dropped silently. Both are refused now.
The table of refusals in `alloc/tests.rs` has them, and fails without the fix.

**And two more (N418),** found by another: `Accounts` beside `alloc`, and the `chainAlloc` of a network's own `genesis.json`. That table has them too, and failed without the fix.
The first fix also refused a `chainAlloc` that lists no account (N421), as a model tester of it found. `a_networks_own_genesis_is_read_…` failed until that was mended.
