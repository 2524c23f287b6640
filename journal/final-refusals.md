# What "refused" and "succeeded" mean

## The problem

An exchange pays again after a refusal, and books a payment after a success. Model testers broke both with ordinary proxies and libraries:

- Behind a proxy that repeats sends, the package reported a refusal and the payment executed ([U11](bugs/U11-refused-here-waiting-there.md), [N700](bugs/N700-proxy-error-taken-for-refusal.md)).
- viem reported 40 payments for 20 ([N544](bugs/N544-equal-payments-in-viem.md)).
- A busy or cut-off gateway refused the resend of a final payment ([N542](bugs/N542-final-payment-refused.md)).

## Only a final block refuses

No reply can speak for a copy that is on its way elsewhere. So the package signs an expiry, and throws `RefusedError` only when a final block has passed that or used the nonce, and a gateway has no receipt after it.

| Choice | Why |
|---|---|
| The default is 30 s | It outlasts promise 8's 10 s near a fault. With finality the verdict comes after about 45 s, within the default signal. |
| It counts from the later of the machine's clock and the newest block | With the clock alone, a client that is a minute slow could send nothing. |
| A send that can pay only without the expiry's 4,300 gas signs none | Otherwise sweeping a whole balance would stop working. Its refusal stays unknown until its nonce is used. |
| An account's turn ends at the first refusal that is not for load | Otherwise one expired order would hold up the account for 15 s. Two sends with one nonce cannot both execute. |

| Not chosen | Why |
|---|---|
| Remember refused calls, as 0.5.0 did | A retry in another process does not share that memory. |
| Cancel by using the nonce | It costs gas, and cannot get through the overload or pause that refused the first. |
| Short expiries, signed again with one nonce | `onSigned` promises one set of bytes for each payment. |

The price is that the package's refusal of signed bytes is never prompt. The gateway's still is, and so are the package's checks before it signs.

## One success

Two equal payments and one payment with its resend are the same requests, so the client must say which it means. The standard call now means a new payment, as in geth, and `resend` asks for the receipt. The frame already named one gateway for the plain send's hash, and that gateway picks the first request that still waits.

A stock client whose transport repeats a send after a lost reply now gets `already known`, where it got the receipt. That errs towards a payment that looks failed, as on Ethereum, so the error carries the hash. Its code was at first geth's -32000. But a client that sorts errors by code, as 0.5.0's package does, took that for a refusal of a final payment. Code 4 was tried next, and brought back 40 reported payments for 20, because viem answers it by fetching the receipt. So it has a code of its own, -32010. If the first copy only timed out, the next on that gateway takes its success, which keeps 0.5.0's advice for code 4 working there.

Giving every copy the receipt once it is final would have kept all old retry loops working. It was rejected because a nonce that a follower gave is stale for just that long.

## Screening what is turned away

[The earlier design](definite-refusals.md) feared a lookup for each shed send, and chose between a false refusal and doubt for all. But a search was costly mostly for its task, its wait for the log and its fetch. A screen has none of those. Hashes gather for 2 ms, a sending gateway passes the batch to a full one, and that asks its ledger and the chain nodes' index. Only a hit gets a search.

At first it did not wait for the log ([it now does, briefly](bugs/N542-final-payment-refused.md)), since in a surge that would add the follower's lag to every refusal. So it can miss what executed through another gateway within the last second, which a client cannot tell from a copy that still waits there. A gateway that is further behind, or gets no answer in 1 s, says code 4 with `retryAfterMs`. `check` reports that as `slow-outcome` unless a fault is near.

The load generator knows its own earlier sends, so it takes that answer for a refusal of this one, and `check` still demands that it never executes. It also resends final transactions to a gateway other than the one that showed them.

It was measured only roughly, with `workloads/surges/overload.toml` in a development build on four cores that other work shared. Each row is one pair of runs.

| Run | Median refusal before | After | Left in doubt |
|---|---|---|---|
| Default slots, so the ledger alone answered | 5.9 ms | 11.9 ms | 0 of 39,842 |
| Slots of 400 ms and a sending gateway, so chain nodes answered too | 10.1 ms | 19.8 ms | 0 of 30,827 |

The change in CPU for each transaction was within the noise. Another run of the second kind broke the limit of 100 ms in one second, and the cause was not found. A history whose index is only in the archive was not tried, and there each lookup can cost a read.

**A gateway that load had put behind** at first left every shed send in doubt. The simulation found that in seed 103, with 1,387 sends and no fault. Such a gateway now asks the log for the final slot once a batch, and has the chain nodes answer through it. Waiting to catch up instead would have made each refusal over a second late.

**Its cost broke `tests/gateway-bound`.** At three times a one-core gateway's capacity, a quarter of the refusals took 137 to 219 ms in some seconds. A profile showed a large future for each hash, and a third look in the ledger. A batch now joins the lookups' lines directly.
