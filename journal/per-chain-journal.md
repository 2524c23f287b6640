# Replaying one chain from the journal

## Problem

No verifier can replay 64 chains at the full rate, so each must check one chain from that chain's witness alone. Calls to other
chains then have to be answered from the record, which the builder wrote and may have got wrong. The goal: if every chain's
entry replays and the links join, a whole replay gives the same entries and writes.

## What the journal must hold

- **Calls and their results only** is not enough. In A→B→A, chain A must run the callback in the middle of its own call.
- **With nesting** is not enough either. B's call can succeed and be undone later by a revert on A, after which B is called
  again and must not see those writes. Whether B's second call comes before or after the rollback changes its result.
- **One clock for the transaction**, stamping each entry, exit and rollback, gives each chain its own events in order. Each call
  holds three ticks. The two calls of a two-leg payment encode to 134 bytes in all, measured before compression, and each
  is stored at both ends.

The natural place to charge for a cold or new account is the caller, as CALL does. But those costs depend on the far chain's
state. So the near side pays a flat amount and hands over all its gas, and the far side charges the rest. Nothing but a request and a
response crosses, and the builder and the verifier share all the code on both sides. Replay replaces one function.

## Checking it

Replay does not check claims one by one. It records a journal as any run does, and compares the whole. A field added later is
then checked without anyone remembering to. The argument that local checks add up to a global one is in
`crates/machine/src/replay.rs`: a chain may cause an event only at the tick after its last, so control passes like a token.

A chain cannot see calls between two others, so it was not obvious that it can tell whether its own revert takes a tick. It can:
any standing call under one of its frames is, or lies inside, a standing call that it made itself.

The tests generate three chains of random re-entrant contracts. Each transaction is replayed chain by chain, and 20 forgeries of it
must fail: the same lie at both ends of a call, a true run on false state, guests spliced in from another transaction, and missing or
uncalled guests. 20,000 seeds of 6 transactions passed, which is 2.4 million forgeries (some equal to the truth, which must pass).

## What the tests missed

- A test that counts the hard cases reached showed that the generator never produced a gas refund across chains, because storage
  started empty. It now starts with set slots.
- I planted nine faults, six of them in replay, and the tests caught eight. The survivor removed the check that ticks only move
  forward. That check is needed: links are hashed for each pair of chains, so without it a guest can swap two calls that came from
  different chains, and its logs with them. Random edits never built that, since it takes two matching changes at one end only. It is now a test
  of its own, beside a leg that nobody signed and a rollback that two guests agree to hide.

A false entry must also not cost the verifier more than a true one. Incoming calls share the gas of the call that they are nested in, and
depth must rise, so an entry can demand at most one transaction's gas.

The code cache is the one thing that outlives a transaction. A verifier that starts a segment from published writes could be given false code
under a true hash, so the cache hashes code before keeping it, and the state is asked for the code even on a hit, so that a witness
which lacks it still fails.
