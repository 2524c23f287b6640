# Nonce keys

## The problem

One account has one sequence of nonces on a chain. A maker whose quote expired had every later send refused, so a taker filled an order a second after its cancel was sent. The package waited for each receipt, and made 77 sends a second.

The form was given: a key in the access list, so that stock signers work. This entry covers the rest. The builder's queues have their own.

## Where a key's nonce lives

| Option | Verdict |
|---|---|
| In the account's leaf | The portal pins that leaf's form. |
| A new kind of `Key` | Every store, witness, packer and proof would change. |
| Storage of `0x…f10a` | That address has no account, and a genesis or an import could give it code that writes there. |
| An address derived from the signer, with the key as the slot | It saves a hash. But one who chooses both a signer and a contract finds a collision in 2^80 steps, and can then reset nonces. |
| **Storage of the system contract, at `keccak256(signer, key)`** | Its code never runs, genesis always installs it, and standing declarations use only slots under 2^160. Chain nodes, verifiers, followers, exports and restores needed no change. |

## Bytes that ran under older rules

Under rules 1 to 5, bytes that name a key ran with the account's nonce. With keys that count from 0, any such bytes with nonce 0 would run again at once, and later ones once their key had got that far. Old and new bytes have the same form, so no rule that sees only the bytes tells them apart.

| Option | Verdict |
|---|---|
| Require a near expiry | The signer can have signed any expiry in advance. |
| Look each keyed hash up in history | It costs a search for each send, and verifiers cannot check it. |
| List the old hashes at the cutover | That reads all history during a full stop, and puts the result in every slot's rules. |
| Record each account's nonce at the cutover | Every ordinary transaction would read one more key. |
| **Start a new key at the account's own nonce, on networks that began before rules 6** | Old bytes are all below it. It is a rule of validity, and costs nothing. |

Networks that begin under rules 6 count from 0. The price on the others is that an unused key's start moves with the account's nonce, so a second transaction of a key can run without its first (N1026). From rules 7 such a key [starts at 2^40](bugs/N1026-key-moved-with-its-account.md).

## The engine

A keyed transaction's programs read the key's slot second, after the signer's account. So missing keys, scouts, stale drafts and hops treat it as any other key, and the committer only picks another cell for the nonce. Keyed programs are a family of their own, and ordinary ones are as they were.

Two things were easy to miss. Programs took the signer never to be empty, since its nonce had just gone up, which a keyed one's has not. And a worker's guess pretends that the nonce is next, which would skip the fee for a key that starts above 0.

## The package's sender

No error reply proves that bytes never run, since a proxy may hold another copy.

| After a refusal | Verdict |
|---|---|
| Use the nonce again at once | It never pays twice. But if the refused bytes do run, the next call fails because of them. |
| Drop the key | Each refusal would leave 20,000 gas of storage behind. |
| **Hold the key until a final block rules the bytes out** | The pool grows by about 15 s of refusals, and those keys are then used again. |

`resend` judged stored bytes by the account's nonce. For keyed bytes that would have said "dropped" of a payment that could still run, so it now reads the key's.

Over one WebSocket on a host with four times as much work as cores, `send` made 21 a second and the sender 606, or 243 while it was opening 1,024 keys. Each took 9.4 and 1.3 ms of the client's CPU, and viem's signature alone takes 0.7. These are single runs.

## The maker's workload

It has not run at full size. At 5,000 a second on that host, through a crash and a reorg, 75,000 of 139,000 sends were refused or expired, and `check` found no wrong result and none held up by another's nonce.

Four simulator seeds at first reported `held-up`. Their networks began under rules 1, where a key does not start at 0 as the generator assumes. `check` now excuses a key's first use there, and those seeds use no keys. So the machine's, the engine's and `check`'s own tests cover that rule, but no simulated cluster does.
