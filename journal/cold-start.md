# A builder's first second

A new or restarted cluster refused thousands of sends at a rate that it then served in full (K38, K40). [Earlier work](refusing-below-capacity.md) put that down to a new engine's lack of
programs. We logged each call of the engine (not kept) and profiled the first half second. There were two larger causes.

Two loads show them. **The list** is 4,000 calls a second on 16 chains, each of which walks its chain's linked list of 60 slots, with all nodes on four cores. **Tidewater** is `tidewater.toml` on 32.
Every figure is from a 2 s run of a development build, on a virtual machine that was also compiling and testing. Its load average was 14 to 450, so single runs say little.

## Where the time went

| Suspect | Measured | Verdict |
|---|---|---|
| First touches of memory | On Tidewater at 25,000, clearing pages took 49% of all CPU in the first 500 ms, and 12% a second later. It took 38% of the builder's, though that had touched 384 MiB ahead. The builder still grew by 91 to 195 MiB | **A cause** |
| Rounds of cold reads | The list took 1.3 s to arrive, or 22 ms a link. Each 100 ms had 400 arrivals and 5,000 to 8,500 runs that only missed. Tidewater's first swaps were learned 200 to 400 ms in, judging by when programs came | **A cause** |
| Prediction | Scouts covered two thirds of arrivals after 60 ms, and over 90% after 210. Most results came from programs from the start | It follows learning |
| Learning | The two learners were busy for 55 of the first 500 ms. They wait for a path's first transaction to get all its keys | It follows the rounds |
| Windows | They start with no limit | Not a cause, but see below |
| First connections | The first cold read was answered within 6 ms | Not a cause here |

## The changes

**Memory is touched in blocks of 1 MiB, not 32.** mimalloc gives a large block whole chunks of 32 MiB, and later spreads threads over every chunk that it has handed out, touched or not.
So the old blocks left holes, which the first load fell into. The builder now grows by 28 MiB. In the test, 32 of 128 MiB were fresh before.

**[Dependent keys are followed between frames.](../crates/builder/src/chase.rs)** All callers of a cold contract wait for the same key. Each used to run again when it came, only to miss the next. That filled
every frame, and a read sent after one frame was used two frames later. Now the first and the last of them run as soon as the key comes, and all wait for a key that both miss next. The read goes out before the next frame executes.
It knows nothing of contracts or of how long the builder has run, so it also serves a contract that is new to a warm builder.

| Safeguard | Why |
|---|---|
| If a run finishes, or the two miss different keys, all take their turns at once | Mints and private keys lose no frame |
| A sender takes a turn after 16, 64 and 256 rounds | Others' longer paths cannot hold it to its deadline |
| No run starts after 2 ms | A frame waits about 4 ms at most |

The limit of 64 rounds now counts only turns, so a list of 150 is served too. The cost is more and smaller reads while such a path is followed, and up to two more runs on the loop for each key that several wait for.
It adds about 190 lines and deletes about 10, apart from tests.

## Results

Sends refused, with old and new taken in turn. Both are one binary, with switches that were not kept. "Warm" is a second load on the same cluster.

| Load | Builder | Before | After |
|---|---|---|---|
| The list | New | 7,530; 7,427; 4,784 | 213; 0; 0 |
| | Restarted | 6,959; 3,283; 4,170 | 15; 0; 0 |
| | A standby takes over | 502; 0; 0 | 62; 0; 0 |
| | Warm | 0; 0; 0 | 0; 0; 0 |
| Tidewater at 25,000, with 300,000 users | New | 33,721; 44,064; 0 | 18,256; 0; 0 |
| | Restarted | 28,670; 595; 3,620 | 20,311; 0; 0 |
| | A standby takes over | 6,748; 0; 0 | 7,268; 0; 0 |
| | Warm | 7,171; 38,895; 0 | 4,204; 0; 0 |

The list's 213 and 62 were for `verification`, at a load average of 440. Where even a warm builder refused, the machine could not carry the rate, so only Tidewater's third pair is a fair one.
A standby already fetches what frames read, and rehearses them, so we saw no gain there.

| Tidewater at 40,000, new cluster, load average 14 to 70 | Refused | Slowest outcome, ms |
|---|---|---|
| Neither change | 0; 613; 4,408 | 163; 354; 458 |
| Memory alone | 0; 355; 0 | 202; 494; 154 |
| Following keys alone | 0; 17,014; 0 | 277; 917; 187 |
| Both | 0; 0; 0 | 112; 145; 219 |

We did not find the cause of the 17,014. Of those, 2,600 were for `signatures`, so gateways lacked CPU too.

## Tried and dropped

| Option | Result |
|---|---|
| Groups that the 2 ms do not reach take their turns (67471e8) | Their turns slowed the loop, so still fewer were reached. At a load average of 150 the list refused 2,648 to 3,921, against 7,253 to 7,411 with no change. Tidewater at 40,000 refused 15,189 and 426, against 8,827 and 6,283. Large groups now wait for the next 2 ms |
| Keeping freed memory | A wrong guess: nodes did already |
| No huge pages | One run refused 812, against 8,991. It would cost every warm node, and we did not measure that |
| Room for 65,536 requests for signposts, not 256 | Scouts covered arrivals no sooner |
| Chain nodes run the call and return all that it reads | Not built. It would take one round trip for any path within a node, but chain nodes would run users' code |

## What is left

- A path still takes a round trip for each dependent read. One that outlasts the deadline is refused for `cold_reads`, though a warm builder would serve it. Slow shards cause that, and so does a loop that waits for its core.
  `known_k40_…` and `known_k38_…` in `chase/tests.rs` show each, in simulated time. The next item has no test.
- A builder that is short of CPU can fall behind for 43 ms while every turn misses. Since [a miss is no service](bugs/N382-misses-counted-as-service.md), it then reports a wait of 300 ms. One run of the list refused 821 on arrival, probably so, though
  no outcome took over 434 ms. Counting shared misses as service might end that, and might bring late refusals back for mints. We did not try it.
- On a shared machine only builders touch memory ahead, and a gateway grows by 250 MiB in its first 2 s. A node is ready before it has finished touching.
- Nothing here was measured on a release build or on separate machines.
