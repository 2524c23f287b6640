# N621: one stalled read of the archive stopped every live follower

**Found by** a model tester of readers and feeds, in the fix of [N520](N520-large-block-stops-followers.md).

**How it showed.** While a new follower waited for an old large block from a stalled archive, `flotilla_getRecordPiece` refused a new one that the gateway had in memory.

**Cause.** All fetches shared one turn, and a fetch outlasts its request.

**Fix.** The gateway's memory, the log and the archive each have a turn. The log is tried first, since a gateway cannot know what that has trimmed.

| Option | Why it lost |
|---|---|
| Exempt only blocks in memory | Under large blocks a gateway holds two final slots, so a follower that lags a little would still stop. |
| A deadline for the fetch | A slow archive would never give a large block, and each retry would take the turn again. |

**Test.** "a stalled read of the archive holds up no piece…" in `known-archive.test.mjs`.

**Cost.** Up to three blocks are fetched at once. Old blocks still wait for each other, until the stalled read times out.
