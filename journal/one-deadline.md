# One deadline

**Problem.** Near a fault a refusal is due in 2.1 s, and a receipt in 10. So at 1.7 s the builder forecast whether a redo would end in time, and if so let the send wait for 8 s. The next fault overturned that, and the refusal came at 8 s. Refusals also left only through the execution thread, and none until a redo's keys were read. The builder enforced a deadline in four places: the lobby, the docket, the pool and the outbox. In `pile-up.toml` the slowest 1% of refusals took over 8 s.

**Rule.** A send has a seat in the lobby from when it is read until its outcome. The lobby refuses whatever is not on offer or in a frame by its deadline, on a thread of its own. The execution thread only tells it the deadline, what each sender waits for, and who waits for an earlier nonce.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| A redo of 2 to 7 s | Refuse what has waited for 1.4 s | Allow refusals 10 s, which weakens promise 8. A better forecast cannot foresee the next fault |
| Copies | They share a seat, found by hash. None is refused while one is in an unconfirmed frame, and otherwise all are refused together | A seat for each. A resend would be refused while its first copy was on its way to the log |
| A send that is on offer at its deadline | It is marked, and gets no further turn | Leaving it. One that every frame throttles is nearly always on offer |
| Telling the pool | A list of each sender's lowest refused nonce, and a check wherever a nonce is contested | Only the list. A sender that is on offer misses it, and the client's new transaction would get `replacement transaction underpriced` |
| A resend of a revoked transaction | The builder refuses it for load, and the gateway, which knows it by hash, answers that a redo may run it | `AwaitsRedo` from the builder. It cannot know until the redo's keys are read, which may take longer than the deadline |
| A send that a fault has held for 2 s | Its clock starts again, since no refusal can be in time | Refusing it, which breaks the promise for sure |
| What gateways hear in a redo | The true backlog, but no more than the time since the fault | No backlog while the forecast held |

The forecast is gone, since `retryAfterMs` never used it. Gateways still refuse what they have not forwarded, because only they have it.

## Measured

f08e8c05 and c6abafa0 took turns on 32 cores that ran nothing else, with three seeds. No answer was wrong, and all twelve runs still failed `check`.

| | Before | After |
|---|---|---|
| `pile-up.toml`: outcomes' p99 | 7.2, 8.2 and 4.5 s | 1.9, 1.8 and 1.9 s |
| `slow-refusal` | 4, 3 and 1 | None |
| `slow-outcome` | 37, 1,839 and 0 | 0, 126 and 14,597 |
| `collapsed` | 0, 1 and 1 | 1 in each |
| Final tx/s | 26,300, 32,200 and 33,100 | 30,000, 30,200 and 29,300 |
| `makers.toml`: the redo | 3.5 to 3.8 s | 4.0 to 4.8 s |
| Final tx/s | 49,300 to 49,500 | 46,800 to 48,300 |
| `priority-shed`, all of them expiries | 189, 1,792 and 1,893 | 22, 2,094 and 160 |
| `slow-refusal` | 1, 6 and 8 | 6, 5 and 4 |
| `slow-outcome` | 0, 0 and 16 | 400,591, 0 and 0 ([N1864](bugs/N1864-late-outcomes-at-twice-capacity.md)) |

The deadline in a redo was then 1.7 s, and in `makers.toml` a quarter of its refusals reached their clients after 2.15 to 2.32 s. So it is now 1.4 s, which these runs do not show. The redo is probably slower because a long queue no longer gives it turns of a second.

## Cost

- A redo of over 1.4 s refuses sends that it used to serve, and so does a takeover whose trial ends after that.
- Each send takes an allocation and an entry in a table off the execution thread, and two uncontended locks on it.

## What it does not mend

- **A long redo still takes nearly all of the service.** In `pile-up.toml` most senders or their payees are in the abandoned slots, so few can pass. Only a faster redo ends `collapsed` there.
- **A builder that dies while sends wait for a redo** makes their refusals late, since nobody else can refuse them until the next epoch.
- **K44.** A builder whose machine is suddenly far slower reads the log late, takes that for a lost leader, and so uses the longer deadline. I guessed that its sends would show it by coming late too, and had that veto the longer deadline. Five seeds of `--provoke K44` were no better, so it was removed. They had 757 late outcomes before this change, and 1,578 after.
- **A send whose frame is revoked before its gateway has seen it** waits for the redo (K38).
