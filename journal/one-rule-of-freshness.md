# One rule of freshness

## The problem

Model testers found six ways in which a follower or a history server answered as if it were current (N1331, N1423, N1464, N1470, N1471, N1629). Each method had to remember a check, whose name did not say which answers need it. A history server's doubt about its own blocks reached only payments.

## The rule

A history reports two facts: when it last had every final slot, and whether a restore may have given its slots up. An answer makes one of two claims. `Freshness::allows`, in the gateway's `mirror/freshness.rs`, decides:

| The answer claims | Current | Behind | In doubt |
|---|---|---|---|
| That some blocks are final | Yes | Yes | No |
| Also that there are no later ones | Yes | No | No |

The first is checked in `Mirror::ledger`, so no cache can pass it by. The second is made by `latest`, `safe` and `pending`, by the end of a list or a poll, and by a subscription's silence. `finalized`, and a `null` for a later block or hash, keep their documented meaning of "as far as this node has come".

## When is a history server current?

Two stores that lack the next slot show nothing, since both may have stopped. But a network seals on the clock, so the next slot is due one slot after the last.

| Option | Outcome |
|---|---|
| The newest block's timestamp alone, at the usual delay | **Chosen.** A server is behind once finality, publishing and indexing together are 10 s late. |
| The time since a slot last arrived, alone | It needs no right clock. But a new server has seen none arrive, and two stores that drain a backlog together would pass as current. |
| Both | Built first. A slot that was seen to arrive could be as old as the window of unfinal slots, so slow stores passed for current while 67 s behind ([N1880](bugs/N1880-slow-store-passes-for-current.md)). |
