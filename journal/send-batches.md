# A socket's sends, in batches

## The problem

A refusal cost a gateway about 12 µs against 39 for a served send, so three times its capacity filled its core with refusals ([N725](bugs/N725-refusals-fill-a-gateway.md)). No function was large. Each send had a future that was sized for every way of ending, a timer, one or two channels, a hash of its own, three looks in the ledger and an error built through serde.

## The choice

[`SendBatches`](../crates/gateway/src/methods/send_batches.rs) takes the sync sends that a socket reads in one round.

| For each send | For each batch |
|---|---|
| A Keccak permutation at a time | Four in a vector's lanes |
| The pending lock | One |
| A future and a timer | An entry in a table, and one timer for the socket |
| A channel for its outcome | One inbox for the socket |
| A channel for its screen, and a look in the ledger after that | One question, whose answer covers the newest frames |
| An error rendered, and a labelled counter looked up | One of each for a run of equal refusals |
| A B-tree entry for its deadline | A place in a queue. Only one that outlives its first deadline enters the tree |

Only a receipt and a refusal for load end there. Anything else is handed to the code that serves HTTP, at the step that it has reached, so each verdict is still chosen in one place.

It was measured only roughly: one pair of runs of `workloads/gateway-bound/surge.toml --rate 30000`, in development builds on a machine that other work had overloaded. Both refused about 95% of 400,000 sends. The gateway's runtime took 8,632 samples before and 5,364 after, though it also served 12,000 fewer. What is left is flat: copying has 7%, allocation 4%, hashing 4% and scanning JSON 3%.

| Not done | Why |
|---|---|
| Render into the socket's buffer | A receipt is checked against its lease as it is written, and replies are counted and ordered as separate pieces. |
| Drop the B-tree of nonces | A sender may have 16,384 waiting, so its own list would cost more. |
| Refuse before decoding | The lane is needed to choose a window, and invalid bytes must get their own error. |
| Batch plain sends, sends with a timeout, and HTTP | They take the old way. |
