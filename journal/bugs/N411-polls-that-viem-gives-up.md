# N411, N412 and N420: stock viem lost a filter's logs when it gave up a poll

**Found by** a model tester of the clients. viem repeats a failed poll unseen, so its user cannot make a new filter, as the manual says to after N18.

| Id | What happened | Fix | Cost |
|---|---|---|---|
| N411 | viem discards a reply of over 10 MiB. Behind nginx it heard 1 of 24,001 logs, with no error. | A poll gives at most 10 MB, not 64 MiB. | At one poll in 4 s, a filter keeps up with about 4,000 small logs a second. Beyond that it lags, and skips nothing. |
| N412 | A gateway stood still for 16 s. viem gave up a poll on its WebSocket after 10 s, and the gateway then answered it. | For 3 s after a pause of 5 s or more, polls on sockets fail and move nothing. | Those errors. |
| N420 | A model tester of that fix had the poll wait over 10 s for its turn, behind the socket's other reads. | A socket's poll fails after 8 s, and moves nothing. In a batch it ends the filter. | Those errors. |

**Not chosen.** Ending a filter whose polls overlap on one socket. ethers overlaps its polls, and never makes a new filter.

**Left.** A batch of polls can still pass 10 MiB. A poll can also be held up on its way, behind other replies, or by a pause that begins while it runs. The gateway cannot tell those from a poll that is still awaited (N18).

**Tests.** "a poll stops within a block…", "a poll that waited on a socket…" and the next in `streams.test.mjs`. They failed without the fixes.
Two tests that fill a batch or a socket with polls now need more filters to do so.
The first cases of N18 and N19 poll only four times and twice, so they now stop before the filter's end and report a skip. Polled until the reply is empty, both get every log.
