# Early nonces

## The problem

`eth_sendRawTransaction` gave a hash for a nonce that was ahead of its turn, and the builder dropped the transaction 5 s later with no
sign. A relayer whose earlier broadcast was 8 s late lost the next one. Making the wait 60 s raises a second problem: early nonces are free
to send, since no balance is checked until their turn, and they shared the pool's and the gateways' room with everything else.

This entry is reasoning, not measurement. Only the option that won was built.

## Who keeps the time

| Option | Verdict |
|---|---|
| The builder waits 60 s for all | A sync send would hang for a minute, or be refused while the builder still holds it |
| A flag in the submission | The hash is given after forwarding, and a sync send can be followed by a plain one. So it needs a second message, and one more for each takeover |
| The builder waits 5 s, and the gateway offers the transaction again until 60 s have passed | Won. No new message, and the gateway already holds the bytes for takeovers. It costs up to 12 submissions, and the wait ends between 60 and 65 s |

## Whose room

Only the builder knows that a nonce is early, so the bound is there: 64 MiB in all. What it holds bounds what the gateways hold.
Refusing newcomers when it is full would let one sender shut out the rest, so the sender that takes the most loses its highest nonce.

That is fair among keys, not among clients. 65,000 keys with one early nonce each would cut an honest sender's 4,096 down to one. Geth
asks for a balance before it queues, which makes keys cost something. That is the next thing to try, but it refuses a transaction that is sent
together with the payment that funds it.
